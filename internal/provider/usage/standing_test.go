package usage_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

// mayHaveMany gets standing holds of four flights.
var mayHaveMany = provider.Caller{Operator: "acme", Limits: client.Limits{Flights: 256}}

// slot is a request that meets no other slot.
func (w world) slot(i int) *provider.Request {
	return &provider.Request{Plan: w.plan(time.Hour+time.Duration(i)*time.Minute, time.Minute, 0.01)}
}

func flightsAt(n *node) int { return n.HeldBy([]string{"acme"})[0].Flights }

func TestStandingHoldsLetAnOperatorReachItsLimitAndNoMore(t *testing.T) {
	effort.EachSeed(t, 4, func(t *testing.T, seed uint64) {
		inPool(t, options{Nodes: 3}, func(w world) {
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(d time.Duration) time.Duration { return time.Duration(1 + random.Int64N(int64(d))) }
			nodes := []*node{w.Node("alpha-1"), w.Node("alpha-2"), w.Node("alpha-3")}
			w.wait(5 * time.Second)
			var filings sync.WaitGroup
			for i := range 300 {
				n := nodes[random.IntN(len(nodes))]
				n.IndexLog.SlowCommands(upTo(400 * time.Millisecond))
				n.BookLog.SlowCommands(upTo(10 * time.Millisecond))
				n.BookLog.Lag(random.IntN(2) == 0)
				filings.Go(func() { _, _, _ = n.File(w.asked(), mayHaveMany, fmt.Sprint(i), w.slot(i)) })
				w.wait(upTo(3 * time.Millisecond))
			}
			for _, n := range nodes {
				n.BookLog.Lag(false)
			}
			filings.Wait()
			w.wait(time.Second)
			require.Equal(w, 256, flightsAt(nodes[0]))
			require.Zero(w, w.records(nodes[0], "q1h"))
		})
	})
}

func TestTheStandingHoldOfANodeThatIsCutOffRefusesNothing(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		w.file(b, mayHaveMany, "0", w.slot(0))
		b.BookLog.Depose(true)
		for i := 1; i < 256; i++ {
			w.file(a, mayHaveMany, fmt.Sprint(i), w.slot(i))
		}
		var filings sync.WaitGroup
		for i := 300; i < 310; i++ { // It has heard of no other filing, and has room for three.
			filings.Go(func() { _, _, _ = b.File(w.asked(), mayHaveMany, fmt.Sprint(i), w.slot(i)) })
		}
		filings.Wait()
		require.Equal(w, 256, flightsAt(a), "it cannot see their drafts saved")
		w.refused(403, a, mayHaveMany, "256", w.slot(256))
	})
}

func TestALowerLimitTakesBackStandingHolds(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		w.file(b, mayHaveMany, "1", w.slot(1))
		w.file(a, mayHaveTwo, "2", w.slot(2))
		w.refused(403, b, mayHaveTwo, "3", w.slot(3))
	})
}

func TestAStandingHoldOutlastsAFilingWithNoVerdict(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		w.file(b, mayHaveMany, "1", w.slot(1))
		w.wait(9 * time.Second)
		b.IndexLog.Intercept(on(always[*index.Commit](providertest.GiveUp)))
		_, _, err := b.File(w.asked(), mayHaveMany, "2", w.slot(2))
		w.fails(504, err)
		w.refused(503, a, mayHaveTwo, "3", w.slot(3))
		b.IndexLog.Release()
		w.refused(403, a, mayHaveTwo, "3", w.slot(3))
	})
}

func TestANodeThatStopsOrIdlesReleasesItsStandingHolds(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		w.file(a, mayHaveMany, "1", w.slot(1))
		w.file(b, mayHaveMany, "2", w.slot(2))
		require.Equal(w, 2, w.records(a, "q1h"))
		b.Close()
		require.Equal(w, 1, w.records(a, "q1h"))
		w.wait(21 * time.Second)
		require.Zero(w, w.records(a, "q1h"))
	})
}
