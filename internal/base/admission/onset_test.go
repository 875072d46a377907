package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThoseWhoJoinedAsAnOverloadBeganAreRefusedOnceItShows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		var plans, cancellations tally
		for i := range 5000 {
			time.Sleep(500 * time.Microsecond)
			plans.send(s, "one", Write, 5*time.Millisecond)
			for burst := 0; i == 3000 && burst < 60; burst++ {
				cancellations.send(s, "one", Urgent, 5*time.Millisecond)
			}
		}
		plans.all.Wait()
		cancellations.all.Wait()
		require.LessOrEqual(t, plans.longest("over_share"), standsAfter+shortPatience+3*sweepInterval)
		require.Len(t, cancellations.waits["served"], 60)
	})
}

func TestALongBurstThatNobodyFollowsIsServedWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		var plans tally
		for range 1800 {
			plans.send(s, "one", Write, time.Millisecond)
		}
		plans.all.Wait()
		require.Len(t, plans.waits["served"], 1800)
	})
}

// The node is slow for half a second just as the load falls to a quarter of what it can do.
func TestOnceAnOverloadHasPassedAHiccupRefusesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		var during, after tally
		for range 9000 {
			time.Sleep(time.Second / 3000)
			during.send(s, "one", Write, time.Millisecond)
		}
		for i := range 750 {
			time.Sleep(time.Second / 250)
			cost := time.Millisecond
			if i < 50 {
				cost = 10 * time.Millisecond
			}
			after.send(s, "one", Write, cost)
		}
		during.all.Wait()
		after.all.Wait()
		require.NotEmpty(t, during.waits["over_share"])
		require.Len(t, after.waits["served"], 750)
	})
}

func TestAnOverloadThatOnlyEasesSoonGetsQuickRefusalsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		var stages [3]tally
		for stage, perSecond := range []int{3000, 200, 200} {
			for range 8 * perSecond {
				time.Sleep(time.Second / time.Duration(perSecond))
				stages[stage].send(s, "one", Write, 10*time.Millisecond)
			}
		}
		for stage := range stages {
			stages[stage].all.Wait()
		}
		require.LessOrEqual(t, stages[2].longest("over_share"), shortPatience+3*sweepInterval)
	})
}

// The client's connections fill in a third of a second. It then sends only as fast as the node serves.
func TestAClientThatHasRunOutOfConnectionsStillGetsQuickRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections = 1024
		s := New(2)
		var plans tally
		for range 12_000 {
			time.Sleep(time.Second / 3000)
			if synctest.Wait(); s.InProgress(Write) < connections {
				plans.send(s, "one", Write, 20*time.Millisecond)
			}
		}
		plans.all.Wait()
		require.LessOrEqual(t, plans.longest("over_share"), standsAfter+shortPatience+6*sweepInterval)
	})
}
