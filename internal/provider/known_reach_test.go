package provider_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestKnownIssueAFarDroneThatIsDeclaredActivatedKeepsNoSkyForAWhile(t *testing.T) {
	kept := false
	inPool(t, options{}, func(w world) {
		a, lng := w.Node("alpha-1"), 0.01
		w.launch(a, w.plan(0, time.Hour, lng))
		flyOn := func(steps int) (err error) { // It flies at 44 m/s.
			for range steps {
				w.wait(10 * time.Second)
				lng += 0.004
				err = errorOf(a.Report(w.ctx(), operator, "f", at(lng)))
			}
			return err
		}
		require.NoError(w, flyOn(20))
		require.True(w, w.rivalIsRefused(lng))
		require.NoError(w, errorOf(a.Declare(w.ctx(), operator, "f", index.Activated, nil)))
		err := flyOn(3)
		if kept = w.rivalIsRefused(lng); !kept {
			w.fails(http.StatusBadRequest, err)
		}
		require.NoError(w, flyOn(15), "the flight's reach has grown again")
		w.refused(http.StatusConflict, w.Node("bravo-1"), operator, "later", w.here(lng))
	})
	known.Issue(t, kept, "a report from 10 km off the plan got 400, and a rival was cleared onto its drone")
}

func TestKnownIssueFalseStepsAfterAChangeOfPlanLeadAHazardAnywhere(t *testing.T) {
	closed := false
	inPool(t, options{}, func(w world) {
		a, lng := w.Node("alpha-1"), 0.01
		f := w.launch(a, w.plan(0, time.Hour, lng))
		w.report(a, at(lng))
		w.file(a, operator, "f", replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, -0.06)}))
		for range 30 {
			w.wait(40 * time.Second)
			lng += 0.04
			require.NoError(w, errorOf(a.Declare(w.ctx(), operator, "f", index.Activated, nil))) // So the reach is 5 km.
			if err := errorOf(a.Report(w.ctx(), operator, "f", at(lng))); err != nil {
				w.fails(http.StatusBadRequest, err)
			}
		}
		closed = w.rivalIsRefused(lng)
	})
	known.Issue(t, !closed, "false reports closed sky over 130 km from both of their flight's plans")
}
