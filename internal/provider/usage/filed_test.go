package usage_test

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// fileUntilRefused files flights of one operator in places of their own, and returns how many were cleared.
func (w world) fileUntilRefused(n *node, c provider.Caller, limit string, request func(lng float64) *provider.Request, then func(id string)) int {
	for i := range 100 {
		if _, _, err := n.File(w.ctx(), c, fmt.Sprint(i), request(0.003*float64(i))); err != nil {
			require.Contains(w, w.fails(http.StatusForbidden, err).Message, "operator's limit "+limit)
			return i
		}
		then(fmt.Sprint(i))
	}
	w.Fatal("no limit was reached")
	return 0
}

func TestOneOperatorCannotUseUpItsProvidersRoomForPlans(t *testing.T) {
	smaller := func(c *charter.Charter) { c.Quotas.StoredMiB /= int64(access.DefaultLimits.StoredMiB) } // So that 1 MiB stands for the default.
	inPool(t, options{Charter: smaller}, func(w world) {
		n, acme := w.Node("alpha-1"), provider.Caller{Operator: "acme", Limits: client.Limits{StoredMiB: 1}}
		long := func(lng float64) *provider.Request {
			return &provider.Request{Plan: w.plan(time.Hour, time.Second, slices.Repeat([]float64{lng}, 4000)...)}
		}
		cleared := w.fileUntilRefused(n, acme, "stored_mib", long, func(string) {})
		w.file(n, acme, "0", long(0)) // A repeat takes no more.
		w.file(n, operator, "other", long(-0.01))
		w.cancel(n, acme, "0")
		w.file(n, acme, fmt.Sprint(cleared), long(0))
	})
}

func TestClosedFlightsCountAgainstWhatAnOperatorMayFileInADay(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, acme := w.Node("alpha-1"), provider.Caller{Operator: "acme", MaxPriority: 1, Limits: client.Limits{FiledMiBPerDay: 1}}
		heavy := func(lng float64) *provider.Request {
			return &provider.Request{Plan: w.plan(0, time.Hour, lng), Details: fmt.Appendf(nil, `{"a":%q}`, strings.Repeat("x", 60<<10))}
		}
		w.file(n, acme, "flying", w.request(-0.01))
		flying, err := n.Activate(w.ctx(), acme, "flying", "")
		require.NoError(t, err)
		w.file(n, acme, "kept", heavy(-0.02))
		require.Equal(t, 16, w.fileUntilRefused(n, acme, "filed_mib_per_day", heavy, func(id string) { w.cancel(n, acme, id) }))

		w.file(n, acme, "kept", heavy(-0.02))
		w.file(n, acme, "flying", replacing(flying, w.request(-0.0101)))
		w.file(n, acme, "ambulance", &provider.Request{Plan: w.plan(0, time.Hour, -0.03), Priority: 1})
		w.file(n, operator, "other", heavy(-0.04))
		w.refused(http.StatusForbidden, n, acme, "later", w.request(-0.05))
		w.wait(50 * time.Minute)
		w.file(n, acme, "later", w.request(-0.05))
	})
}

func TestALowerLimitOnFilingsLeavesADroneInTheAirItsRoom(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, acme := w.Node("alpha-1"), provider.Caller{Operator: "acme", Limits: client.Limits{FiledMiBPerDay: 100}}
		w.file(n, acme, "flying", w.request(-0.01))
		flying, err := n.Activate(w.ctx(), acme, "flying", "")
		require.NoError(t, err)
		for i := range 40 {
			w.file(n, acme, fmt.Sprint(i), &provider.Request{Plan: w.plan(0, time.Hour, 0.003*float64(i)), Details: fmt.Appendf(nil, `{"a":%q}`, strings.Repeat("x", 60<<10))})
			if i == 20 { // The book has the first half.
				w.wait(2 * time.Second)
			}
		}
		acme.Limits.FiledMiBPerDay = 1
		w.refused(http.StatusForbidden, n, acme, "later", w.request(-0.05))
		flying = w.file(n, acme, "flying", replacing(flying, w.request(-0.0101)))
		w.wait(2 * time.Second)
		w.file(n, acme, "flying", replacing(flying, w.request(-0.0102)))
	})
}

func TestAnOperatorWithMoreFlightsGetsMoreRoomForThem(t *testing.T) {
	inPool(t, options{}, func(w world) {
		usual := access.DefaultLimits
		large, err := w.Node("alpha-1").SetOperator(w.ctx(), admin, "acme", client.OperatorSettings{Limits: client.Limits{Flights: 3 * usual.Flights}})
		require.NoError(t, err)
		require.Equal(t, []int{3 * usual.StoredMiB, 3 * usual.FiledMiBPerDay}, []int{large.Limits.StoredMiB, large.Limits.FiledMiBPerDay})
	})
}

func TestWhatAnOperatorHasFiledCountsAtEveryNodeAndAfterARestart(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		nodes, acme := []*node{w.Node("alpha-1"), w.Node("alpha-2")}, provider.Caller{Operator: "acme", Limits: client.Limits{FiledMiBPerDay: 1}}
		for i := range 17 {
			w.file(nodes[i%2], acme, fmt.Sprint(i), &provider.Request{Plan: w.plan(0, time.Hour, 0.003*float64(i)), Details: fmt.Appendf(nil, `{"a":%q}`, strings.Repeat("x", 60<<10))})
			w.wait(time.Duration(i/15) * 2 * time.Second)
		}
		for _, n := range nodes {
			w.refused(http.StatusForbidden, n, acme, "later", w.request(-0.05))
			n.Kill()
			n.Restart(t)
			w.wait(2 * time.Second)
			w.refused(http.StatusForbidden, n, acme, "later", w.request(-0.05))
		}
		w.wait(30 * time.Minute)
		w.file(nodes[1], acme, "later", w.request(-0.05))
	})
}

func TestAFilingWithNoVerdictCountsAsFiled(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		c := provider.Caller{Operator: "acme", Limits: client.Limits{FiledMiBPerDay: 1}}
		a.IndexLog.Intercept(on(always[*index.Commit](providertest.LoseAnswer)))
		for i := range 17 {
			r := w.request(0.003 * float64(i))
			r.Details = []byte(`{"a":"` + strings.Repeat("a", 60<<10) + `"}`)
			_, _, err := a.File(w.asked(), c, strconv.Itoa(i), r)
			w.fails(504, err)
		}
		a.IndexLog.Intercept(nil)
		require.Contains(w, w.refused(403, a, c, "more", w.request(0.09)).Message, "filed_mib_per_day")
	})
}

// fileAtOnce sends 60 filings of 60 kB together, by turns to some nodes, and returns how many bytes of details were cleared.
func (w world) fileAtOnce(c provider.Caller, nodes ...*node) int {
	details := fmt.Appendf(nil, `{"manifest":"%060000d"}`, 0)
	var filings sync.WaitGroup
	for i := range 60 {
		n, r := nodes[i%len(nodes)], w.slot(i)
		n.IndexLog.SlowCommands(500 * time.Millisecond)
		r.Details = details
		filings.Go(func() { _, _, _ = n.File(w.asked(), c, fmt.Sprint(i), r) })
	}
	filings.Wait()
	return flightsAt(nodes[0]) * len(details)
}

var mayFileOneMiB = provider.Caller{Operator: "acme", Limits: client.Limits{FiledMiBPerDay: 1}}

func TestFilingsThatAreUnderWayCountAgainstWhatMayBeFiledInADay(t *testing.T) {
	inPool(t, options{}, func(w world) {
		require.InDelta(w, 1<<20, w.fileAtOnce(mayFileOneMiB, w.Node("alpha-1")), 64<<10)
	})
}

func TestABurstAtSeveralNodesKeepsToTheDailyLimit(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		require.InDelta(w, 1<<20, w.fileAtOnce(mayFileOneMiB, w.Node("alpha-1"), w.Node("alpha-2")), 64<<10)
	})
}

// Filings of this size draw on standing holds, until the limit is near.
func TestSmallFilingsAtSeveralNodesReachTheDailyLimitAndNoMore(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		nodes, details := []*node{w.Node("alpha-1"), w.Node("alpha-2")}, fmt.Appendf(nil, `{"a":"%06000d"}`, 0)
		each := 1024 + int(index.Stored(w.slot(0).Plan)) + len(details)
		cleared := 0
		for i := range 200 {
			r := w.slot(i)
			r.Details = details
			if _, _, err := nodes[i%2].File(w.asked(), mayFileOneMiB, fmt.Sprint(i), r); err == nil {
				cleared++
			} else {
				w.fails(http.StatusForbidden, err)
			}
		}
		require.InDelta(w, 1<<20/each+1, cleared, 1)
	})
}
