package provider_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/reports"
)

func (w world) isClosed(lng float64) bool {
	found, err := w.Node("bravo-1").Check(w.ctx(), operator, "", w.here(lng))
	require.NoError(w, err)
	return len(found.Conflicts) > 0
}

func TestACancelledDroneKeepsItsSkyUntilItsFlightIsEnded(t *testing.T) {
	for _, withPass := range []bool{false, true} {
		for _, heardBefore := range []bool{false, true} {
			inPool(t, options{}, func(w world) {
				a, other := w.Node("alpha-1"), w.Node("charlie-1")
				f := w.launch(a, w.plan(0, time.Hour, 0.01))
				if heardBefore {
					w.report(a, at(0.01))
				}
				require.NoError(w, errorOf(a.Cancel(w.ctx(), operator, "f", "")))
				require.Equal(w, heardBefore, w.isClosed(0.01))
				flyTo := func(lng float64) {
					if withPass {
						w.fails(410, errorOf(other.Reports.ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at(lng))))
					} else {
						w.fails(410, errorOf(a.Reports.Report(w.ctx(), operator, "f", at(lng))))
					}
					w.wait(20 * time.Second) // The tombstone goes meanwhile.
				}
				for lng := 0.02; lng < 0.1; lng += 0.01 {
					flyTo(lng)
					require.True(w, w.isClosed(lng), lng)
				}
				require.False(w, w.isClosed(0.02))
				if withPass {
					w.fails(410, errorOf(other.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)))
				} else {
					w.fails(410, errorOf(a.End(w.ctx(), operator, "f", "")))
				}
				flyTo(0.09)
				require.False(w, w.isClosed(0.09))
			})
		}
	}
}

func TestARevokedPassKeepsACancelledDronesSkyAndFreesNone(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
		require.NoError(w, err)
		acme, err := a.Authenticate(w.ctx(), issued.Token)
		require.NoError(w, err)
		w.file(a, acme, "f", &provider.Request{Plan: w.plan(0, time.Hour, 0.01)})
		f, err := a.Activate(w.ctx(), acme, "f", "")
		require.NoError(w, err)
		require.NoError(w, errorOf(a.Cancel(w.ctx(), acme, "f", "")))
		w.wait(20 * time.Second)
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		rival := w.Node("charlie-1")
		isHeld := func(at reports.Position) bool {
			refusal, _ := errors.AsType[*provider.Error](errorOf(rival.Reports.ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at)))
			require.Equal(w, http.StatusGone, refusal.Status)
			return refusal.PlaceHeld
		}
		require.True(w, isHeld(at(0.02)))
		w.wait(time.Second)
		parked := at(0.02)
		parked.OnGround, parked.Parked = true, true
		require.False(w, isHeld(parked))
		require.Error(w, errorOf(rival.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)))
		require.True(w, w.isClosed(0.02), "a thief frees nothing")

		w.fails(http.StatusGone, errorOf(a.End(w.ctx(), provider.Caller{Operator: "acme"}, "f", "")))
		require.False(w, isHeld(at(0.02)))
		require.False(w, w.isClosed(0.02))
	})
}

func TestADroneThatTakesOffAfterItsPlanHasRunOutGetsAHazard(t *testing.T) {
	for _, withPass := range []bool{false, true} {
		for _, heardBefore := range []bool{false, true} {
			inPool(t, options{}, func(w world) {
				a, other := w.Node("alpha-1"), w.Node("charlie-1")
				f := w.launch(a, w.plan(0, time.Minute, 0.01))
				send := func(at reports.Position) {
					if withPass {
						w.fails(410, errorOf(other.Reports.ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at)))
					} else {
						w.fails(410, errorOf(a.Reports.Report(w.ctx(), operator, "f", at)))
					}
				}
				w.wait(40 * time.Second)
				beforeTheStop := at(0.01)
				if heardBefore {
					w.report(a, beforeTheStop)
					for range 6 {
						w.wait(time.Second)
						down := at(0.01)
						down.OnGround = true
						w.report(a, down)
					}
				}
				w.wait(30 * time.Second)
				if heardBefore {
					send(beforeTheStop)
				}
				require.False(w, w.isClosed(0.01))
				for _, lng := range []float64{0.01, 0.02, 0.03} {
					send(at(lng))
					require.True(w, w.isClosed(lng), lng)
					w.wait(20 * time.Second)
				}
				require.NoError(w, errorOf(a.End(w.ctx(), operator, "f", "")))
				send(at(0.03))
				require.False(w, w.isClosed(0.03))
			})
		}
	}
}
