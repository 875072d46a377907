package provider_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestNewsIsNotCurrentUntilANodeThatBecameReadyHasFoundItsFlags(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(0.01))
		a.IndexLog.Cut(true)
		w.outrank(w.Node("bravo-1"), 0.01)
		w.wait(time.Second + time.Millisecond)
		a.IndexLog.Cut(false)
		for range 100 {
			if a.News.IsCurrent() {
				require.Len(w, w.watch(a, operator).Take(), 1)
			}
			w.wait(10 * time.Millisecond)
		}
		require.True(w, a.News.IsCurrent())
	})
}

// openByHand takes turns until a new stream may begin, and returns the news that it begins with.
func (w world) openByHand(n *node, c provider.Caller, turn func()) []news.News {
	opened := make(chan error, 1)
	go func() { opened <- n.News.Await(w.ctx(), c) }()
	for w.wait(100 * time.Millisecond); len(opened) == 0; synctest.Wait() {
		turn()
		time.Sleep(time.Millisecond)
	}
	require.NoError(w, <-opened)
	return w.watch(n, c).Take()
}

func TestANewStreamBeginsWithEveryFlagThatWasAcknowledged(t *testing.T) {
	const flights = 300
	for _, slow := range []bool{false, true} {
		t.Run(fmt.Sprint("slow searches: ", slow), func(t *testing.T) {
			if slow {
				provider.MissEveryDeadline(t)
			}
			inPool(t, options{Charter: outrankFreely}, func(w world) {
				a := w.Node("alpha-1")
				w.stopTrackers("alpha-1")
				var lngs []float64
				for i := range flights {
					lngs = append(lngs, 0.01*float64(i+1))
					w.file(a, operator, fmt.Sprint(i), &provider.Request{Plan: w.plan(time.Hour+time.Duration(i)*time.Second, time.Second, lngs[i])})
				}
				turn := a.TrackByHand(w.T)
				turn()
				require.True(w, a.News.IsCurrent())
				w.file(w.Node("bravo-1"), emergency, "e", &provider.Request{Plan: w.plan(time.Hour, time.Second, lngs...), Priority: 50})
				require.Len(w, w.openByHand(a, operator, turn), flights)
			})
		})
	}
}

func TestANewStreamWaitsForNobodyElsesFlags(t *testing.T) {
	const drones = 300
	inPool(t, twoNodes, func(w world) {
		a, b, show := w.Node("alpha-1"), w.Node("alpha-2"), provider.Caller{Operator: "show"}
		w.stopTrackers("alpha-1", "alpha-2", "bravo-1", "bravo-2", "charlie-1", "charlie-2")
		w.swarm(a, show, drones)
		w.file(a, operator, "parcel", w.request(0.08))
		w.file(a, emergency, "urgent", &provider.Request{Plan: w.request(0.08).Plan, Priority: 100})
		require.Len(w, w.openByHand(b, operator, b.TrackByHand(w.T)), 1)
		require.Less(w, len(w.watch(b, show).Take()), drones)
	})
}

func TestAWaitForSomeFlightsIsNoWaitForTheRestOfTheirSwarm(t *testing.T) {
	const drones = 300
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.stopTrackers("alpha-1", "bravo-1", "charlie-1")
		w.swarm(a, operator, drones)
		wanted := []index.ID{w.read(a, "7").Entry.ID, w.read(a, "77").Entry.ID, w.read(a, "177").Entry.ID}
		turn, done := a.TrackByHand(w.T), make(chan error, 1)
		go func() { done <- a.News.AwaitFlights(w.ctx(), wanted) }()
		for w.wait(100 * time.Millisecond); len(done) == 0; synctest.Wait() {
			turn()
			time.Sleep(time.Millisecond)
		}
		require.NoError(w, <-done)
		for _, id := range wanted {
			latest, _ := a.News.Latest(id)
			require.Len(w, latest.Flags, drones-1)
		}
		require.Less(w, len(a.News.IDs()), drones/4)
	})
}

func TestASwarmHasOnlyAFewSlowSearchesUnderWay(t *testing.T) {
	provider.MissEveryDeadline(t)
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.stopTrackers("alpha-1", "bravo-1", "charlie-1")
		w.swarm(a, operator, 40)
		turn := a.TrackByHand(w.T)
		begun := a.SlowSearchesBegunBy(func() {
			for range 100 {
				turn()
			}
		})
		require.Equal(w, 4, begun)
	})
}
