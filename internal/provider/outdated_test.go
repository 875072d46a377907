package provider_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// heldUp runs a test for each kind of report that only its basis shows to be older than what has happened since first.
// late returns the context of such a report, and dates it.
func heldUp(t *testing.T, test func(w world, a *node, late func(first uint64, at *provider.Position) context.Context)) {
	for name, c := range map[string]struct{ dated, repeat bool }{
		"a late try": {dated: true}, "a repeat": {dated: true, repeat: true}, "an undated repeat": {repeat: true},
	} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				test(w, a, func(first uint64, at *provider.Position) context.Context {
					if c.dated {
						at.Time = time.Now().UnixMicro()
					}
					origin := attempts.Origin{Basis: first, Stated: true, Call: "report"}
					if c.repeat {
						origin.Basis, origin.Repeats = a.Index.Seq(), first
					}
					return attempts.WithOrigin(w.ctx(), origin)
				})
			})
		})
	}
}

func TestAReportThatWasSentBeforeAChangeOfPlanGivesNothingBack(t *testing.T) {
	heldUp(t, func(w world, a *node, late func(uint64, *provider.Position) context.Context) {
		plan := func(lasts time.Duration) *geo.Plan {
			volumes := w.plan(0, lasts, 0.01, 0.02).Volumes()
			volumes[1].Start = volumes[0].Start + 1
			plan, err := geo.NewPlan(volumes)
			require.NoError(w, err)
			return plan
		}
		w.launch(a, plan(time.Minute))
		w.report(a, at(0.01))
		first, position := a.Index.Seq(), at(0.02)
		f := w.file(a, operator, "f", &provider.Request{Plan: plan(time.Hour), IfMatch: "*"})
		w.wait(time.Second)
		ctx := late(first, &position)
		tracking, err := a.Report(ctx, operator, "f", position)
		require.NoError(w, err)
		e, err := a.GiveBack(w.ctx(), tracking, 0)
		require.NoError(w, err)
		require.Equal(w, f.Entry.Token, e.Token)

		e, err = a.GiveBack(w.ctx(), w.report(a, at(0.02)), 0)
		require.NoError(w, err)
		require.NotEqual(w, f.Entry.Token, e.Token)
	})
}

func TestAReportThatWasSentBeforeADeclarationDoesNotLiftIt(t *testing.T) {
	heldUp(t, func(w world, a *node, late func(uint64, *provider.Position) context.Context) {
		w.launch(a, w.plan(0, time.Hour, 0.01))
		w.report(a, at(0.01))
		first, position := a.Index.Seq(), at(0.01)
		_, err := a.Declare(w.ctx(), operator, "f", index.Nonconforming, nil)
		require.NoError(w, err)
		w.wait(time.Second)
		ctx := late(first, &position)
		tracking, err := a.Report(ctx, operator, "f", position)
		require.NoError(w, err)
		require.Equal(w, index.Nonconforming, tracking.Entry.State)
		require.Equal(w, index.Activated, w.report(a, at(0.01)).Entry.State)
	})
}

// stateAfterAHeldUpReport has a drone make a report, and its operator then declare it nonconforming. The report comes last.
// The log has by then been stalled for so long, and goes on being so for two seconds.
func stateAfterAHeldUpReport(t *testing.T, clockLead, stalled time.Duration) (state index.State) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, time.Hour, 0.01))
		reportNow := func() provider.Position {
			position := at(0.01)
			position.Time = time.Now().Add(clockLead).UnixMicro()
			return position
		}
		w.report(a, reportNow())
		w.wait(2 * time.Second)
		resume, declared := w.stall(), make(chan error)
		w.wait(stalled)
		late := reportNow()
		w.wait(10 * time.Millisecond)
		go func() { declared <- errorOf(a.Declare(w.ctx(), operator, "f", index.Nonconforming, nil)) }()
		w.wait(2 * time.Second)
		resume()
		require.NoError(w, <-declared)
		w.wait(time.Second)
		state = w.report(a, late).Entry.State
	})
	return state
}

func TestAStallLetsNoEarlierReportByARightClockLiftADeclaration(t *testing.T) {
	for stalled := time.Duration(0); stalled < 2*time.Second; stalled += 200 * time.Millisecond {
		require.Equal(t, index.Nonconforming, stateAfterAHeldUpReport(t, 0, stalled), stalled)
	}
}

func TestKnownIssueAStallLetsAReportByAClockThatIsJustAheadLiftALaterDeclaration(t *testing.T) {
	const lead = 600 * time.Millisecond
	require.Equal(t, index.Nonconforming, stateAfterAHeldUpReport(t, lead, 0))
	known.Issue(t, stateAfterAHeldUpReport(t, lead, 600*time.Millisecond) == index.Nonconforming, "a report that was made before a declaration lifted it")
}
