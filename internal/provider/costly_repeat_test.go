package provider_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// holdSurveys makes every node's background search take so long.
func (w world) holdSurveys(search time.Duration) {
	for _, name := range []string{"alpha-1", "bravo-1", "charlie-1"} {
		log := w.Node(name).IndexLog
		log.Intercept(on(func(*index.Surveyed) providertest.Fate {
			time.AfterFunc(search, log.Release) // A search takes no simulated time of its own.
			return providertest.Hold
		}))
	}
}

func TestAPlanThatIsOnlyHeldUpIsToldToTryAgain(t *testing.T) {
	inPool(t, options{Charter: outrankFreely}, func(w world) {
		_, blanket := w.fill(w.Node("bravo-1"))
		blanket.Priority = 100
		w.holdSurveys(6 * time.Second)
		w.refused(http.StatusTooManyRequests, w.Node("alpha-1"), emergency, "f", blanket)
		w.wait(12 * time.Second)
		w.holdSurveys(time.Second)
		w.file(w.Node("alpha-1"), emergency, "f", blanket)
	})
}

func TestAPlanWhoseSearchOutlastsARequestIsRefusedWithTheLimit(t *testing.T) {
	effort.NeedsFull(t)
	inPool(t, options{}, func(w world) {
		// Each is a bundle of thin diagonals, so every box meets every other, and no outline does.
		diagonals := func(west float64) *provider.Request {
			volumes := slices.Repeat(w.plan(0, time.Hour, inAlpha).Volumes(), 2000)
			for i := range volumes {
				at := west + float64(i)*1e-6
				volumes[i].Center, volumes[i].RadiusM = geo.LngLat{}, 0
				volumes[i].Polygon = []geo.LngLat{{Lng: at}, {Lng: at + 1e-5}, {Lng: at + 0.04001, Lat: 0.04}, {Lng: at + 0.04, Lat: 0.04}}
			}
			plan, err := geo.NewPlan(volumes)
			require.NoError(w, err)
			return &provider.Request{Plan: plan}
		}
		w.file(w.Node("bravo-1"), operator, "held", diagonals(0.01))
		w.holdSurveys(6 * time.Second)
		refusal := w.refused(http.StatusBadRequest, w.Node("alpha-1"), operator, "f", diagonals(0.015))
		require.Contains(w, refusal.Message, "the limit is 1 s")
		w.wait(12 * time.Second)
		require.Zero(w, w.Node("alpha-1").Index.Usage("alpha").Entries)
	})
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
	inPool(t, options{Charter: outrankFreely}, func(w world) {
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
