package provider_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/writes"
)

func TestASuspendedOperatorReplansOnlyTheFlightThatItsDroneIsOn(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		f := w.launch(a, w.plan(0, time.Hour, 0.01))
		w.report(a, at(0.01))
		w.refused(http.StatusForbidden, a, barred, "f", replacing(f, &provider.Request{Plan: w.plan(24*time.Hour, time.Hour, 0.02)}))
		f = w.file(a, barred, "f", replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, 0.01, 0.02)}))

		w.wait(time.Second)
		parked := at(0.01)
		parked.OnGround, parked.Parked = true, true
		w.report(a, parked)
		w.wait(time.Minute)
		w.refused(http.StatusForbidden, a, barred, "f", replacing(f, w.request(0.03)))
	})
}

func TestAFlightThatIsActivatedForTomorrowIsOnTheGround(t *testing.T) {
	for from, want := range map[time.Duration]provider.Situation{0: provider.InTheAir, 24 * time.Hour: provider.OnTheGround} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			w.launch(a, w.plan(from, time.Hour, 0.01))
			situation, _, err := provider.SituationOf(w.ctx(), a.Provider, writes.Call{}, operator, "f", w.request(0.02))
			require.NoError(w, err)
			require.Equal(w, want, situation)
		})
	}
}
