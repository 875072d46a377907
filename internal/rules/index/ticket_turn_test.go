package index

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// work starts a survey that takes so long alone, and gives how long it took in its turn.
func (t *turn) work(patience context.Context, priority int, number uint64, alone time.Duration) <-chan time.Duration {
	took, began := make(chan time.Duration, 1), time.Now()
	go func() {
		t.run(patience, priority, number, func(pause func()) {
			for range alone / time.Millisecond {
				time.Sleep(time.Millisecond)
				pause()
			}
		})
		took <- time.Since(began)
	}()
	synctest.Wait()
	return took
}

func TestALongSurveyGivesWayToShortOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q turn
		long := q.work(t.Context(), 100, 1, 20*time.Second)
		time.Sleep(5 * time.Second)
		first, second := q.work(t.Context(), 0, 2, 100*time.Millisecond), q.work(t.Context(), 0, 3, 100*time.Millisecond)
		urgent := q.work(t.Context(), 100, 4, 100*time.Millisecond)
		for k, took := range []<-chan time.Duration{urgent, first, second} {
			require.InDelta(t, time.Duration(k+1)*200*time.Millisecond, <-took, float64(3*turnSlice))
		}
		require.InDelta(t, 2*(20300*time.Millisecond-turnBurst), <-long, float64(3*turnSlice), "they have half a core in all")
	})
}

func TestASurveyThatIsNeededWaitsForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q turn
		other := q.work(t.Context(), 100, 1, 200*time.Millisecond)
		patience, hurry := context.WithCancel(t.Context())
		needed := q.work(patience, 0, 2, 5*time.Second)
		hurry()
		require.Equal(t, 200*time.Millisecond, <-other)
		require.Equal(t, 5*time.Second, <-needed)
		require.Equal(t, time.Second, <-q.work(t.Context(), 0, 3, time.Second), "the turn is free")
	})
}

func TestASurveyPausesWhileTheSkyCanChange(t *testing.T) {
	p := newPool(t)
	p.thicket()
	pauses := 0
	v := &survey{request: request{purpose: forListing, asked: plan(pad(0, 8*hour))}}
	v.search(p.state.Load(), geo.PausingMeter(t.Context(), func() {
		pauses++
		if pauses <= 3 {
			p.see(Created, "a", flight(pauses, disc(1044.6, 1044.6, 1, int64(pauses)*hour, int64(pauses)*hour+minute)).priority(1).with(func(c *Commit) { c.Key = p.Key(c) }))
			p.state.Load().sky.settle()
		}
	}))
	require.Greater(t, pauses, 10)
}

func TestShortOrdinarySurveysDoNotStarveAnEmergencys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q turn
		urgent := q.work(t.Context(), 100, 1, time.Second)
		var ordinary []<-chan time.Duration
		for n := range uint64(40) {
			ordinary = append(ordinary, q.work(t.Context(), 0, n+2, 200*time.Millisecond))
			time.Sleep(150 * time.Millisecond)
		}
		for _, took := range ordinary {
			<-took
		}
		require.Equal(t, time.Second, <-urgent)
	})
}

func TestAnEmergencysHopelessSurveyHoldsUpOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q turn
		hopeless := q.work(t.Context(), 100, 1, 5*time.Second)
		took := <-q.work(t.Context(), 0, 2, 100*time.Millisecond)
		<-hopeless
		require.LessOrEqual(t, took, turnUseful+100*time.Millisecond+turnSlice)
	})
}
