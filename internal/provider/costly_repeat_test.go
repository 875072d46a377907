package provider_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

// clearsOnARepeat files a plan whose search takes every node so long, up to five times.
func clearsOnARepeat(t *testing.T, search time.Duration) (cleared bool) {
	inPool(t, options{}, func(w world) {
		_, blanket := w.fill(w.Node("bravo-1"))
		blanket.Priority = 100
		for _, name := range []string{"alpha-1", "bravo-1", "charlie-1"} {
			log := w.Node(name).IndexLog
			log.Intercept(on(func(*index.Surveyed) providertest.Fate {
				time.AfterFunc(search, log.Release) // A search takes no simulated time of its own.
				return providertest.Hold
			}))
		}
		for try := 0; try < 5 && !cleared; try++ {
			_, _, err := w.Node("alpha-1").File(w.ctx(), emergency, "f", blanket)
			if cleared = err == nil; !cleared {
				w.fails(http.StatusTooManyRequests, err)
			}
			w.wait(2 * search)
		}
	})
	return cleared
}

func TestARepeatUsesTheSearchThatOutlastedItsFirstTry(t *testing.T) {
	require.True(t, clearsOnARepeat(t, time.Second))
	require.True(t, clearsOnARepeat(t, 6*time.Second))
}

func TestKnownIssueAPlanWhoseSearchOutlastsItsTicketIsNeverCleared(t *testing.T) {
	known.Issue(t, clearsOnARepeat(t, 61*time.Second), "a valid plan got 429 on each of five tries")
}
