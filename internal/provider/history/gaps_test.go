package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestANodeTakesItsSiblingsDrafts(t *testing.T) {
	inWorldWith(t, providertest.Options{Nodes: 2}, func(w *world) {
		w.Weaken()
		w.file(8, 0, time.Hour)
		w.wait(time.Second)
		s := w.sample()
		w.wait(70 * time.Second)
		w.start("alpha-2", w.TempDir())
		w.keeper("bravo-1").stop()
		w.start("bravo-1", w.TempDir())
		w.wait(2 * time.Minute)
		answer, err := w.ask("alpha-2", s.at)
		require.NoError(t, err)
		require.Len(t, answer.Holdings, 1)
		require.Empty(t, answer.Proof.Signatures)
		_, err = w.ask("bravo-1", s.at)
		require.ErrorIs(t, err, history.ErrMissing, "a rival is sent none")
		w.Certify()
		w.wait(2 * time.Minute)
		w.requireShows("alpha-2", s)
	})
}

// skipToPresent stands for a node that has caught up from a peer's snapshot.
func (w *world) skipToPresent(name string) {
	old := w.keeper(name)
	old.stop()
	w.start(name, old.dir)
}

func TestProvidersThatReturnTwiceInAMinuteLoseNoHistory(t *testing.T) {
	inWorld(t, func(w *world) {
		w.wait(62 * time.Second)
		var samples []sample
		for i := range 2 * len(names) {
			name := names[i%len(names)]
			w.Node(name).Kill()
			w.Node(name).Restart(t)
			w.skipToPresent(name)
			w.wait(3 * time.Second)
			w.file(i+4, 0, time.Hour)
			samples = append(samples, w.sample())
			w.wait(3 * time.Second)
		}
		w.wait(3 * time.Minute)
		for _, s := range samples {
			for _, name := range names {
				w.requireShows(name, s)
			}
		}
	})
}

func TestAMissingPageTakesNoLaterOneWithIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file(8, 0, time.Hour)
		w.wait(70 * time.Second)
		w.skipToPresent("alpha-1")
		w.skipToPresent("bravo-1") // Only charlie signs this minute.
		var samples []sample
		for flight := range 2 {
			w.wait(time.Minute)
			w.skipToPresent("alpha-1")
			w.file(flight+9, 0, time.Hour)
			samples = append(samples, w.sample())
		}
		w.wait(3 * time.Minute)
		for _, s := range samples {
			w.requireShows("alpha-1", s)
		}
	})
}
