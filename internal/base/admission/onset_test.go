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
