package history_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueClocksThatAreWrongAlikeMisdateHistory(t *testing.T) {
	var listed int
	inWorld(t, func(w *world) {
		for _, name := range names {
			w.Node(name).Kill()
			w.Node(name).SetClock(10 * time.Minute)
			w.Node(name).Restart(t)
		}
		w.wait(70 * time.Second)
		w.file(8, 0, time.Minute)
		w.wait(time.Second)
		truly, dated := time.Now(), w.sample()
		w.wait(2 * time.Minute)
		require.Len(t, w.requireShows(names[0], dated).Holdings, 1)
		if answer, err := w.ask(names[0], truly.UnixMicro()); err == nil {
			listed = len(answer.Holdings)
		}
	})
	known.Issue(t, listed == 1, "a flight is proved to have held its sky ten minutes after it did, and is not listed at the true time")
}

// v0.4.0 saved nothing of the present minute beside a snapshot, which removing that folder stands for.
func TestKnownIssueASnapshotOfV040LosesItsMinuteUpToTheUpgrade(t *testing.T) {
	var err error
	inWorld(t, func(w *world) {
		w.file(8, 0, time.Hour)
		w.wait(time.Minute - time.Duration(w.now())*time.Microsecond%time.Minute + 5*time.Second)
		before := w.sample()
		w.wait(time.Second)
		for _, name := range names {
			n := w.Node(name)
			n.IndexLog.Cut(true)
			var snapshot bytes.Buffer
			write, _ := n.Index.Snapshot()
			require.NoError(w, write(&snapshot))
			require.NoError(w, os.RemoveAll(filepath.Join(w.keeper(name).dir, "minutes")))
			require.NoError(w, n.Index.Restore(&snapshot, n.Index.Hash()))
			n.IndexLog.Cut(false)
		}
		w.wait(3 * time.Minute)
		_, err = w.ask(names[0], before.at)
	})
	known.Issue(t, err == nil, "history lacks the part of a minute that came before a snapshot of v0.4.0")
}

// A keeper that starts in an empty folder stands for a node that has lost its disk. No seat restarts, so the log shows nothing.
func TestKnownIssueAMinuteThatNoNodeSawWholeIsLost(t *testing.T) {
	var err error
	inWorld(t, func(w *world) {
		w.file(8, 0, time.Hour)
		w.wait(70 * time.Second)
		for _, name := range names {
			w.keeper(name).stop()
			w.start(name, w.TempDir())
			w.wait(10 * time.Second)
		}
		after := w.now()
		w.wait(3 * time.Minute)
		_, err = w.ask(names[0], after)
	})
	known.Issue(t, err == nil, "history lacks the whole minute, although some node saw each moment of it")
}
