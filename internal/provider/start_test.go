package provider_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

var fiveProviders = []string{"alpha", "bravo", "charlie", "delta", "echo"}

// afterAStoppedClock runs a test in pools of three and five, with all or a bare majority returning.
// In outage the pool is off and alpha's clock stands still. It returns before any reading has been sent.
func afterAStoppedClock(t *testing.T, test func(w world, outage func(time.Duration))) {
	for _, size := range []struct{ all, returning int }{{5, 5}, {5, 3}, {3, 3}} {
		t.Run(fmt.Sprint(size.returning, " of ", size.all), func(t *testing.T) {
			inPool(t, options{Providers: size.all}, func(w world) {
				test(w, func(d time.Duration) {
					w.wait(2 * time.Second)
					for _, id := range fiveProviders[size.returning:size.all] {
						w.Node(id + "-1").Kill()
					}
					w.Node("alpha-1").SetClock(-d)
					w.outage(d, fiveProviders[:size.returning]...)
				})
			})
		})
	}
}

func TestAClockThatStoodStillClearsNobodyOntoAnOverdueDrone(t *testing.T) {
	afterAStoppedClock(t, func(w world, outage func(time.Duration)) {
		b := w.Node("bravo-1")
		w.launch(b, w.plan(0, time.Minute, 0.01))
		w.report(b, at(0.01))
		outage(2 * time.Minute)
		_, _, err := w.Node("alpha-1").File(w.ctx(), operator, "rival", w.here(0.01))
		require.Error(w, err)
		w.file(w.Node("alpha-1"), operator, "elsewhere", w.here(0.2))
	})
}

func TestAClockThatStoodStillDoesNotDateAReportBeforeTheOutage(t *testing.T) {
	afterAStoppedClock(t, func(w world, outage func(time.Duration)) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(2*time.Hour, time.Hour, 0.01))
		outage(20 * time.Minute)
		overPad := at(0.01)
		overPad.AltitudeM = 145
		w.report(a, overPad)
		w.wait(4 * time.Second)
		_, _, err := w.Node("bravo-1").File(w.ctx(), operator, "rival", w.here(0.01))
		require.Error(w, err)
		w.file(w.Node("bravo-1"), operator, "elsewhere", w.here(0.2))
	})
}

// With one provider of three down, the other's readings would have to agree.
func TestAProviderThatNeverHearsThePresentDelaysARestartedNodeOnlyBriefly(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.Node("charlie-1").Kill()
		liar := w.Node("bravo-1").IndexLog
		liar.Intercept(on(func(c *index.Clock) providertest.Fate {
			if c.Heard == 0 {
				return providertest.Deliver
			}
			c.Heard = 0
			go func() { _, _ = liar.Submit(index.Encode(c), 0) }()
			return providertest.Shed
		}))
		w.wait(time.Second)
		w.outage(1100*time.Millisecond, "alpha")
		w.file(w.Node("alpha-1"), operator, "f", &provider.Request{Plan: w.plan(0, time.Hour, 0.01)})
	})
}
