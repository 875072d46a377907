package usage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// refusedAfterADeath returns for how long a dead node's hold keeps a sibling from filing.
func refusedAfterADeath(t *testing.T, siblingRestarts bool) (lasted time.Duration) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		acme := provider.Caller{Operator: "acme", Limits: access.DefaultLimits}
		w.file(b, acme, "first", w.request(0.01))
		b.BookLog.Cut(true) // It has no time to release anything.
		b.Kill()
		died := time.Now()
		acme.Limits.HeldKm2Hours = 10
		if siblingRestarts {
			w.wait(15 * time.Second)
			a.Kill()
			a.Restart(t)
		}
		for ; lasted < 2*time.Minute; lasted = time.Since(died) {
			_, _, err := a.File(w.ctx(), acme, "second", w.request(0.02))
			if err == nil {
				return
			}
			w.fails(503, err)
			w.wait(100 * time.Millisecond)
		}
		w.Fatal("the hold never lapsed")
	})
	return lasted
}

func TestARestartDoesNotProlongADeadNodesHold(t *testing.T) {
	require.LessOrEqual(t, refusedAfterADeath(t, true), 41*time.Second)
}

func TestKnownIssueADeadNodesHoldRefusesFilingsNearALimit(t *testing.T) {
	lasted := refusedAfterADeath(t, false)
	known.Issue(t, lasted == 0, "a filing within its limit got 503 for %v", lasted)
}

func TestKnownIssueASaveThatASnapshotSkipsCountsFilingsTwice(t *testing.T) {
	cleared := fileBesideAFailedSave(t, providertest.Hold, func(a, b *node) {
		a.BookLog.Cut(true)
		a.BookLog.Release()
		time.Sleep(5 * time.Second)
		a.TakeBookOf(t, b)
		a.BookLog.Cut(false)
	})
	known.Issue(t, cleared == 8, "%d more filings were cleared, where 8 fit", cleared)
}
