package provider_test

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestKnownIssueAnUndoneEndAtARivalIsNotFlagged(t *testing.T) {
	var flagged bool
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		f := w.launch(a, w.plan(0, time.Hour, inAlpha))
		w.Weaken()
		a.IndexLog.Lag(true)
		require.NoError(w, w.endAtRival(f))
		w.Undo()
		a.IndexLog.Lag(false)
		w.wait(time.Second)
		f = w.read(a, "f")
		require.Equal(w, index.Activated, f.Entry.State)
		flagged = f.Undone
	})
	known.Issue(t, flagged, "a flight that was answered as ended is activated again, with no flag")
}

func TestKnownIssueABounceThatOnlyADeadNodeHeardRaisesNoAlarm(t *testing.T) {
	var alarmed bool
	inPool(t, options{Nodes: 3}, func(w world) {
		w.loseShares(w.Node("alpha-2"))
		alarmed = w.touchDown(true, w.Node("alpha-2").Kill)
	})
	known.Issue(t, alarmed, "a silent drone whose newest report is from the air has no hazard")
}

func TestKnownIssueAGroundWithTheLastAirborneDateRaisesAFalseAlarm(t *testing.T) {
	alarms := func(later int64) (alarmed bool) {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			f := w.launch(a, w.plan(0, time.Minute, 0.01))
			w.wait(2 * time.Second)
			last := at(0.01)
			w.report(a, last)
			w.wait(time.Second / 5)
			last.OnGround, last.Time = true, last.Time+later
			w.report(a, last)
			w.wait(90 * time.Second)
			alarmed = len(a.Index.Hazards(f.Entry.ID)) > 0
		})
		return alarmed
	}
	require.False(t, alarms(time.Millisecond.Microseconds()))
	known.Issue(t, !alarms(0), "a drone that landed and was switched off has a hazard")
}

func TestKnownIssueAFullQuotaRefusesACustodiansJoinedVolumes(t *testing.T) {
	declares := func(quota int64) (err error) {
		inPool(t, options{Charter: func(c *charter.Charter) { c.Quotas.Hazards = quota }}, func(w world) {
			a := w.Node("alpha-1")
			f := w.launch(a, w.plan(0, time.Hour, 0.01))
			w.file(a, operator, "other", w.request(0.05))
			require.NoError(w, errorOf(a.Activate(w.ctx(), operator, "other", "")))
			large, _ := geo.NewPlan(append(w.ring(0.05).Volumes(), w.ring(0.051).Volumes()...))
			require.NoError(w, errorOf(a.Declare(w.ctx(), operator, "other", index.Contingent, large)))
			require.NoError(w, errorOf(a.Declare(w.ctx(), operator, "f", index.Contingent, w.ring(0.01))))
			if err = errorOf(a.DeclareInCustody(w.ctx(), admin, f.Entry.ID, index.Contingent, w.ring(0.012))); err != nil {
				w.fails(http.StatusForbidden, err)
			}
		})
		return err
	}
	require.NoError(t, declares(2))
	known.Issue(t, declares(1) == nil, "a quota refuses a custodian 100 vertices for a drone that has strayed")
}

func TestKnownIssueAHeldUpBounceRaisesAFalseAlarm(t *testing.T) {
	var alarmed bool
	inPool(t, options{Nodes: 3}, func(w world) {
		w.wait(20 * time.Second) // A node that has just started vouches for no late `ground`.
		a := w.Node("alpha-1")
		alarmed = w.touchDown(false, func() {
			w.wait(time.Second / 2)
			bounce := at(0.01)
			w.wait(time.Second / 2)
			ground := at(0.01)
			ground.OnGround = true
			w.report(a, ground)
			w.wait(time.Second / 2)
			w.report(a, bounce)
		})
	})
	known.Issue(t, !alarmed, "a drone whose newest report is from the ground has a hazard")
}

func TestKnownIssueAWrongClockDatesAChangeALittleEarly(t *testing.T) {
	var conforms bool
	inPool(t, options{Providers: 5}, func(w world) {
		for _, name := range []string{"alpha-1", "bravo-1", "charlie-1", "delta-1", "echo-1"} {
			w.Node(name).IndexLog.SlowCommands(100 * time.Millisecond)
		}
		w.wait(time.Second)
		a := w.Node("alpha-1")
		a.SetClock(-time.Hour)
		a.Kill()
		a.Restart(w)
		w.wait(5 * time.Second)
		conforms = w.overtakes(a, time.Millisecond)
	})
	known.Issue(t, conforms, "a report from inside the plan of its time raises an alarm")
}

func TestKnownIssueARivalsFastClockAdmitsAMisdatedReport(t *testing.T) {
	var freed bool
	inPool(t, options{Providers: 5}, func(w world) {
		a := w.Node("alpha-1")
		f := w.launch(a, w.plan(0, time.Minute, 0.01))
		w.Node("echo-1").SetClock(10 * time.Minute)
		w.wait(5 * time.Second)
		w.report(a, at(0.01))
		ahead := at(0.01)
		ahead.Time += (5 * time.Minute).Microseconds()
		if _, err := a.Report(w.ctx(), operator, "f", ahead); err != nil {
			w.fails(http.StatusBadRequest, err)
		}
		for range 20 {
			w.wait(time.Second)
			ground := at(0.01)
			ground.OnGround = true
			w.report(a, ground)
		}
		freed = len(a.Index.Get(f.Entry.ID).Places) == 0
	})
	known.Issue(t, freed, "a report that is dated five minutes ahead is taken, and its place outlasts the landing")
}
