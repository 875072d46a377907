package provider_test

import (
	"context"
	"net/http"
	"sync/atomic"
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

func TestKnownIssueAPlanWhoseSearchOutlastsARequestIsNeverCleared(t *testing.T) {
	require.True(t, clearsOnARepeat(t, time.Second))
	known.Issue(t, clearsOnARepeat(t, 6*time.Second), "a valid plan got 429 on each of five tries")
}

// hasty says once, when it is due, that it has no time left. A search takes no simulated time of its own.
type hasty struct {
	context.Context //nolint:containedctx // It is one.
	due             *atomic.Bool
}

func (h hasty) Deadline() (time.Time, bool) {
	if h.due.Swap(false) {
		return time.Now(), true
	}
	return h.Context.Deadline()
}

func TestAnEmergencyIsClearedIfFindingItsKeyTakesTooLong(t *testing.T) {
	inPool(t, options{}, func(w world) {
		held, blanket := w.fill(w.Node("bravo-1"))
		a, keys := w.Node("alpha-1"), []int{}
		a.IndexLog.Intercept(on(func(c *index.Commit) providertest.Fate {
			keys = append(keys, len(c.Key))
			return providertest.Deliver
		}))
		ctx := hasty{w.ctx(), new(atomic.Bool)}
		a.BookLog.Intercept(func([]byte) providertest.Fate { // Each attempt saves its draft, and then looks for its key.
			ctx.due.Store(len(keys) == 0)
			return providertest.Deliver
		})
		blanket.Priority = 100
		f, _, err := a.File(ctx, emergency, "f", blanket)
		require.NoError(w, err)
		require.Equal(w, ids(held), ids(f.Outranks))
		require.Zero(w, keys[0], "it does not wait for its key")
		require.Equal(w, len(held), keys[len(keys)-1])
	})
}
