package usage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

// afterADeath runs a test once a node has died with a standing hold that is larger than its operator's limit.
func afterADeath(t *testing.T, version versions.Pool, test func(w world, survivor *node, acme provider.Caller)) {
	inPool(t, options{Nodes: 2, BookVersion: version}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		acme := provider.Caller{Operator: "acme", Limits: access.DefaultLimits}
		w.file(b, acme, "first", w.request(0.01))
		b.BookLog.Cut(true) // It has no time to release anything.
		b.Kill()
		acme.Limits.HeldKm2Hours = 10
		test(w, a, acme)
	})
}

func TestADeadNodesHoldRefusesNoFilingNearALimit(t *testing.T) {
	afterADeath(t, 6, func(w world, a *node, acme provider.Caller) {
		began := time.Now()
		for i := range 3 {
			w.file(a, acme, fmt.Sprint(i), w.slot(10+i))
		}
		require.Less(w, time.Since(began), 1500*time.Millisecond, "only the first waits")
		w.refused(403, a, acme, "past-the-limit", &provider.Request{Plan: w.plan(0, 500*time.Hour, 0.02)})
	})
}

// A node of the last release says nothing while it lives.
func TestBeforeTheGateASilentNodesHoldCountsUntilItLapses(t *testing.T) {
	afterADeath(t, 5, func(w world, a *node, acme provider.Caller) {
		lapses := time.Now().Add(41 * time.Second)
		w.refused(503, a, acme, "second", w.slot(10))
		require.NoError(w, errorOf(a.Check(w.ctx(), acme, "", w.slot(10))))
		w.wait(15 * time.Second)
		a.Kill()
		a.Restart(t)
		w.refused(503, a, acme, "second", w.slot(10))
		w.wait(time.Until(lapses))
		w.file(a, acme, "second", w.slot(10))
	})
}

func TestARestartDoesNotProlongADeadNodesHold(t *testing.T) {
	afterADeath(t, 6, func(w world, a *node, _ provider.Caller) {
		w.wait(15 * time.Second)
		a.Kill()
		a.Restart(t)
		require.Equal(w, 1, w.records(a, "q1h"))
		w.wait(26 * time.Second)
		require.Zero(w, w.records(a, "q1h"))
	})
}

// The hold counts because its node says that it is in use, or before the gate because that node is silent.
func TestAStandingHoldThatCountsStopsNoEmergencyAndNoDroneInTheAir(t *testing.T) {
	for _, c := range []struct {
		urgency string
		version versions.Pool
	}{{"emergency", 6}, {"in the air", 6}, {"emergency", 5}, {"in the air", 5}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inPool(t, options{Nodes: 2, BookVersion: c.version}, func(w world) {
				a, b := w.Node("alpha-1"), w.Node("alpha-2")
				acme := provider.Caller{Operator: "acme", MaxPriority: 1, Limits: access.DefaultLimits}
				w.file(b, acme, "flying", w.request(0.01))
				flying, err := b.Activate(w.ctx(), acme, "flying", "")
				require.NoError(w, err)
				if c.version < 6 {
					b.Kill()
				} else {
					b.IndexLog.Intercept(on(always[*index.Commit](providertest.GiveUp)))
					_, _, err = b.File(w.asked(), acme, "no-verdict", w.request(0.03))
					w.fails(504, err)
				}
				acme.Limits.HeldKm2Hours = 10 // The standing hold alone is now past the room for emergencies.
				w.refused(503, a, acme, "ordinary", w.request(0.02))
				b.Kill()

				id, asked := "flying", replacing(flying, &provider.Request{})
				if c.urgency == "emergency" {
					id, asked = "rescue", &provider.Request{Priority: 1}
				}
				asked.Plan = w.plan(0, 500*time.Hour, 0.01)
				w.refused(403, a, acme, id, asked)
				asked.Plan = w.plan(0, 2*time.Hour, 0.01)
				w.file(a, acme, id, asked)
			})
		})
	}
}

func TestAWriteThatIsSparedALimitSetsNoneOfItAside(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		limits := client.Limits{Flights: 1000, HeldKm2Hours: 20_000}
		require.NoError(w, errorOf(a.SetOperator(w.ctx(), admin, "f3548:uss", client.OperatorSettings{Limits: limits})))
		release, err := b.CountOffNominal(w.ctx(), "uss", index.ID{1}, w.plan(0, 4000*time.Hour, 0.01))
		require.NoError(w, err)
		release()
		b.Kill()
		require.NoError(w, errorOf(a.CountIntent(w.ctx(), "uss", index.ID{2}, index.Accepted, 0, w.plan(0, time.Hour, 0.02))))
	})
}

func TestANodeThatSkipsHoldsByASnapshotStillCountsTheirFlights(t *testing.T) {
	for _, c := range []provider.Caller{mayHaveTwo, mayHaveMany} {
		t.Run(fmt.Sprint(c.Limits.Flights), func(t *testing.T) {
			inPool(t, twoNodes, func(w world) {
				a, b := w.Node("alpha-1"), w.Node("alpha-2")
				w.wait(5 * time.Second)
				w.file(b, provider.Caller{Operator: "other", Limits: c.Limits}, "f", w.request(0.05))
				b.IndexLog.Lag(true)
				b.BookLog.Lag(true)
				for i := range c.Limits.Flights {
					w.file(a, c, fmt.Sprint(i), w.slot(i))
				}
				w.wait(60 * time.Millisecond)
				b.TakeBookOf(w, a)
				w.refused(403, b, c, "more", w.slot(300))
			})
		})
	}
}
