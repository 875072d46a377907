package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAReportThatAChangeOvertakesIsJudgedByThePlanOfItsTime(t *testing.T) {
	for lng, conforms := range map[float64]bool{0.01: true, 0.006: false} {
		for _, ahead := range []time.Duration{time.Millisecond, time.Second} {
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				f := w.launch(a, w.plan(0, time.Hour, 0.01))
				w.report(a, at(0.01))
				w.wait(1100 * time.Millisecond)
				overtaken := at(lng)
				w.wait(ahead)
				w.file(a, operator, "f", replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, 0.014)}))
				answer := w.report(a, overtaken)
				require.Equal(w, conforms, answer.Conforming, "%v, %v ahead", lng, ahead)
				require.Equal(w, conforms, answer.Entry.State == index.Activated, "%v, %v ahead", lng, ahead)
				require.False(w, w.report(a, at(0.01)).Conforming, "the old plan is over")
			})
		}
	}
}

// overtakes has a change overtake a report from the old plan, and reports whether that conforms.
func (w world) overtakes(a *node, ahead time.Duration) bool {
	f := w.launch(a, w.plan(0, time.Hour, 0.01))
	w.wait(1200 * time.Millisecond)
	overtaken := at(0.01)
	w.wait(ahead)
	w.file(a, operator, "f", replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, 0.014)}))
	conforms := w.report(a, overtaken).Conforming
	require.False(w, w.report(a, at(0.01)).Conforming, "the old plan is over")
	return conforms
}

func TestAChangeIsDatedTrulyWhileThePresentTrails(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.wait(2 * time.Second)
		w.Node("bravo-1").IndexLog.SlowCommands(3 * time.Second)
		w.Node("charlie-1").IndexLog.SlowCommands(3 * time.Second)
		w.wait(10 * time.Second)
		require.True(w, w.overtakes(w.Node("alpha-1"), time.Millisecond))
	})
}

// overtakesWithClock is overtakes at a node whose clock is wrong.
func overtakesWithClock(t *testing.T, skew, ahead time.Duration) (conforms bool) {
	inPool(t, options{Providers: 5}, func(w world) {
		w.wait(2 * time.Second)
		w.Node("alpha-1").SetClock(skew)
		w.wait(5 * time.Second)
		conforms = w.overtakes(w.Node("alpha-1"), ahead)
	})
	return conforms
}

func TestAWrongClockNeitherEndsNorProlongsAReplacedPlan(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -3 * time.Second, 3 * time.Second, 9 * time.Second, time.Hour} {
		require.True(t, overtakesWithClock(t, skew, time.Second/2), skew)
	}
}
