package history_test

import (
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
