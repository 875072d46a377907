package provider_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAHazardFollowsADroneThatWasCancelledInTheAir(t *testing.T) {
	for name, send := range map[string]func(world, *provider.Flight, provider.Position) error{
		"with a credential": func(w world, _ *provider.Flight, at provider.Position) error {
			return errorOf(w.Node("alpha-1").Report(w.ctx(), operator, "f", at))
		},
		"giving back": func(w world, _ *provider.Flight, at provider.Position) error {
			return errorOf(w.Node("alpha-1").GiveBack(w.ctx(), operator, "f", at, 0))
		},
		"with its pass at a rival": func(w world, f *provider.Flight, at provider.Position) error {
			return errorOf(w.Node("bravo-1").ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at))
		},
	} {
		t.Run(name+", before its first report", func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				f := w.launch(a, w.plan(0, time.Hour, 0.01))
				w.cancel(a, operator, "f")
				w.wait(time.Minute) // That outlasts the tombstone.
				require.Zero(w, a.Index.OpenHazards(), "it may never have left")
				w.fails(http.StatusGone, send(w, f, at(0.02)))
				require.True(w, w.rivalIsRefused(0.02))
			})
		})
		t.Run(name+", when its record is lost", func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				f := w.launch(a, w.plan(0, time.Hour, 0.01))
				w.report(a, at(0.01))
				w.cancel(a, operator, "f")
				w.loseBook(a, "")
				w.wait(time.Minute)
				w.fails(http.StatusGone, send(w, f, at(0.025)))
				require.True(w, w.rivalIsRefused(0.025))
			})
		})
		t.Run(name, func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				f := w.launch(a, w.plan(0, time.Hour, 0.01))
				require.NoError(w, errorOf(a.Report(w.ctx(), operator, "f", at(0.01))))
				w.cancel(a, operator, "f")
				require.True(w, w.rivalIsRefused(0.01))
				for step := range 10 { // It flies on at 22 m/s.
					w.wait(10 * time.Second)
					w.fails(http.StatusGone, send(w, f, at(0.012+0.002*float64(step))))
				}
				require.True(w, w.rivalIsRefused(0.03))
				require.False(w, w.rivalIsRefused(0.01), "it has left that place")
			})
		})
	}
}

func TestARevocationReachesAFlightThatWasCancelledBeforeItsFirstReport(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		inPool(t, options{}, func(w world) {
			a, rival, acme := w.Node("alpha-1"), w.Node("bravo-1"), provider.Caller{Operator: "acme"}
			issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
			require.NoError(w, err)
			w.file(a, acme, "f", w.request(0.01))
			f, err := a.Activate(w.ctx(), acme, "f", "")
			require.NoError(w, err)
			w.cancel(a, acme, "f")
			w.wait(time.Minute)
			if revoked {
				require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
			}
			w.fails(http.StatusGone, errorOf(rival.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)))
			w.fails(http.StatusGone, errorOf(rival.ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at(0.01))))
			require.Zero(w, rival.Index.OpenHazards(), "either the flight has ended, or its pass is revoked")
			w.fails(http.StatusGone, errorOf(a.Report(w.ctx(), acme, "f", at(0.01))))
			require.Equal(w, revoked, w.rivalIsRefused(0.01), "a revoked secret ends nothing")
		})
	}
}

func TestAReportThatNeedsAWriteWaitsForRoomInTheLogUntilItsDeadline(t *testing.T) {
	for fullFor, taken := range map[time.Duration]bool{2 * time.Second: true, 5 * time.Second: false} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			w.launch(a, w.plan(0, time.Hour, 0.01))
			w.report(a, at(0.01))
			roomAt := time.Now().Add(fullFor)
			a.IndexLog.Intercept(on(func(*index.Sight) providertest.Fate {
				if time.Now().Before(roomAt) {
					return providertest.Shed
				}
				return providertest.Deliver
			}))
			if err := errorOf(a.Report(w.ctx(), operator, "f", at(0.013))); taken {
				require.NoError(w, err)
			} else {
				w.fails(http.StatusTooManyRequests, err)
			}
			w.wait(time.Second)
			require.Equal(w, taken, w.rivalIsRefused(0.013))
		})
	}
}

func TestARoughReportKeepsTheSkyRoundIt(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, rough := w.Node("alpha-1"), at(0.01)
		w.launch(a, w.plan(0, time.Hour, 0.01))
		rough.AccuracyM, rough.SurfaceErrorM = provider.Measure{Value: 450, Known: true}, 501
		w.fails(http.StatusBadRequest, errorOf(a.Report(w.ctx(), operator, "f", rough)))
		rough.SurfaceErrorM = 0
		require.NoError(w, errorOf(a.Report(w.ctx(), operator, "f", rough)))
		require.True(w, w.rivalIsRefused(0.014))
	})
}
