package provider_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// fill files four flights of many volumes, each with an outline of its own. It returns
// their entries, and a plan of a few volumes that covers them, which is too costly to judge in line.
func (w world) fill(n *node) (held []*index.Entry, blanket *provider.Request) {
	ragged := func(lng, radiusM float64, count int) *provider.Request {
		volumes := slices.Repeat(w.plan(0, time.Hour, lng).Volumes(), count)
		for i := range volumes {
			volumes[i].RadiusM = radiusM + float64(i)/1000
		}
		plan, err := geo.NewPlan(volumes)
		require.NoError(w, err)
		return &provider.Request{Plan: plan}
	}
	for i, id := range []string{"w", "x", "y", "z"} {
		held = append(held, w.file(n, operator, id, ragged(inAlpha+0.01*float64(i), 30, 3000)).Entry)
	}
	slices.SortFunc(held, func(a, b *index.Entry) int { return a.ID.Compare(b.ID) })
	return held, ragged(inAlpha, 5000, 4)
}

// tickets counts the commits proposed at n that ask every node for a survey.
func tickets(n *node) *int {
	count := new(int)
	n.IndexLog.Intercept(on(func(c *index.Commit) providertest.Fate {
		if c.OutOfLine {
			*count++
		}
		return providertest.Deliver
	}))
	return count
}

func TestACostlyPlanIsRefusedByItsOwnNode(t *testing.T) {
	inPool(t, options{Providers: 1, Nodes: 2}, func(w world) {
		a, stale := w.Node("alpha-1"), w.Node("alpha-2")
		held, blanket := w.fill(a)
		w.file(a, operator, "closed", w.request(inCharlie))
		w.cancel(a, operator, "closed")
		w.wait(time.Minute) // The book archives it, and the index forgets it.
		asked := tickets(a)

		refusal := w.refused(http.StatusConflict, a, operator, "f", blanket)
		require.Equal(t, ids(held), ids(refusal.Obstacles.Conflicts))
		require.Equal(t, ids(held), ids(refusal.Obstacles.Missed))
		w.refused(http.StatusGone, a, operator, "closed", blanket)
		w.refused(http.StatusPreconditionRequired, a, operator, "x", &provider.Request{Plan: blanket.Plan, WindowUS: 1})
		_, _, err := a.Commit(w.ctx(), admin, index.ID{1}, &provider.Request{Plan: blanket.Plan, Key: []string{held[0].Token.String()}})
		require.Equal(t, ids(held[1:]), ids(w.fails(http.StatusConflict, err).Obstacles.Missed))
		require.Zero(t, *asked)

		stale.IndexLog.Lag(true)
		for _, id := range []string{"w", "x", "y", "z"} {
			w.cancel(a, operator, id)
		}
		w.file(stale, operator, "f", blanket)
	})
}

func TestADelayedTryCannotLandAfterACostlyPlanIsRefused(t *testing.T) {
	inPool(t, options{Providers: 1, Nodes: 2}, func(w world) {
		a, slow := w.Node("alpha-1"), w.Node("alpha-2")
		_, blanket := w.fill(a)
		slow.IndexLog.Intercept(on(always[*index.Commit](providertest.Hold)))
		w.refused(http.StatusGatewayTimeout, slow, operator, "f", w.request(inCharlie))
		w.refused(http.StatusConflict, a, operator, "f", blanket)
		slow.IndexLog.Release()
		w.fails(http.StatusNotFound, errorOf(a.Flight(w.ctx(), operator, "f")))
	})
}

func TestACostlyPlanIsClearedAndActivatedOutOfLine(t *testing.T) {
	inPool(t, options{Charter: outrankFreely}, func(w world) {
		held, blanket := w.fill(w.Node("bravo-1"))
		a, urgent := w.Node("alpha-1"), provider.Caller{Operator: "rescue", MaxPriority: 100}
		asked := tickets(a)

		later := w.file(a, operator, "later", &provider.Request{Plan: blanket.Plan, WindowUS: (2 * time.Hour).Microseconds()})
		require.Equal(t, time.Hour.Microseconds(), later.Entry.Delay)
		*asked = 0

		now := w.file(a, urgent, "now", &provider.Request{Plan: blanket.Plan, Priority: 100})
		require.Equal(t, ids(held), ids(now.Outranks))
		require.Equal(t, 2, *asked)
		flying, err := a.Activate(w.ctx(), urgent, "now", "")
		require.NoError(t, err)
		require.Equal(t, ids(held), ids(flying.Outranks))
	})
}

func TestACostlyChoiceIsSeenThrough(t *testing.T) {
	inPool(t, options{Charter: outrankFreely}, func(w world) {
		held, blanket := w.fill(w.Node("bravo-1"))
		a, hour := w.Node("alpha-1"), time.Hour.Microseconds()
		twice := []*geo.Plan{blanket.Plan.Shift(hour / 2)}
		refusal := w.refused(http.StatusConflict, a, operator, "none", &provider.Request{Plan: blanket.Plan, Alternatives: twice})
		require.Equal(t, ids(held), ids(refusal.Obstacles.Conflicts))
		later := w.file(a, operator, "later", &provider.Request{Plan: blanket.Plan, Alternatives: twice, WindowUS: 2 * hour}).Entry
		require.Equal(t, [2]int64{1, hour / 2}, [2]int64{int64(later.Alternative), later.Delay})
		away := w.file(a, operator, "away", &provider.Request{Plan: blanket.Plan, Alternatives: []*geo.Plan{w.request(inCharlie).Plan}})
		require.EqualValues(t, 1, away.Entry.Alternative)
		urgent := w.file(a, emergency, "urgent", &provider.Request{Plan: blanket.Plan, Alternatives: twice, Priority: 100})
		require.Equal(t, ids(held), ids(urgent.Outranks))
	})
}

func TestAPlanThatCannotBeJudgedInTimeIsRefusedAsSuch(t *testing.T) {
	inPool(t, options{Charter: outrankFreely}, func(w world) {
		_, blanket := w.fill(w.Node("bravo-1"))
		for _, name := range []string{"alpha-1", "bravo-1", "charlie-1"} { // No node finishes its search.
			w.Node(name).IndexLog.Intercept(on(always[*index.Surveyed](providertest.Hold)))
		}
		a := w.Node("alpha-1")
		blanket.Priority = 100
		require.Equal(t, *fail.ErrTooLong, w.refused(http.StatusTooManyRequests, a, emergency, "f", blanket))
		w.fails(http.StatusNotFound, errorOf(a.Flight(w.ctx(), emergency, "f")))
	})
}
