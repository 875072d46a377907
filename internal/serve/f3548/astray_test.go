package f3548

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// atBothVersions runs a test of a rule that version 5 changed. Version 4 must go on giving the earlier answers.
func atBothVersions(t *testing.T, test func(r *rig, gated bool), edits ...func(*charter.Charter)) {
	for _, v := range []versions.Pool{4, 5} {
		t.Run(fmt.Sprint("version ", v), func(t *testing.T) {
			test(newRig(t, append(edits, func(c *charter.Charter) { c.SetInForce(v) })...), v >= 5)
		})
	}
}

func either[T any](gated bool, after, before T) T {
	if gated {
		return after
	}
	return before
}

func (r *rig) entry(f filed) *index.Entry {
	id, _ := index.ParseID(f.id)
	return r.nodes["alpha"].machine.Index().Get(id)
}

func lasting(v geo.Volume, d time.Duration) geo.Volume {
	v.End = v.Start + d.Microseconds()
	return v
}

func TestAStrayWhosePlannedVolumesLieAheadIsInTheAir(t *testing.T) {
	atBothVersions(t, func(r *rig, gated bool) {
		r.start = time.Now().Add(-time.Minute).Truncate(time.Second)
		one, _ := twoRivals(r)
		ahead := r.geo(spot{eastM: 500, minute: 10})
		f := one.create(r.intentIn("Activated", r.geo(spot{}), ahead))
		for _, volumes := range [][]geo.Volume{{r.geo(spot{eastM: -500}), ahead}, {ahead}} {
			f = one.write(200, f.next, r.intentIn("Nonconforming", volumes...))
			r.reload()
			require.Equal(r, gated, r.entry(f).InAir(r.start.Add(time.Minute).UnixMicro()))
		}
	})
}

func TestASilentStrayKeepsItsLastSky(t *testing.T) {
	for name, c := range map[string]struct {
		// planned is how long the cleared volume lasts, and sent how long it does in the off-nominal write.
		planned, sent time.Duration
		movedM        float64
		cancelled     bool
	}{
		"beside its plan":        {planned: 20 * time.Minute, sent: 20 * time.Minute},
		"whose plan ends soon":   {planned: 2 * time.Minute, sent: 2 * time.Minute},
		"whose plan is extended": {planned: 20 * time.Minute, sent: 30 * time.Minute},
		"whose plan has moved":   {planned: 20 * time.Minute, sent: 20 * time.Minute, movedM: 10},
		"that is cancelled":      {planned: 20 * time.Minute, sent: 20 * time.Minute, cancelled: true},
	} {
		t.Run(name, func(t *testing.T) {
			atBothVersions(t, func(r *rig, gated bool) {
				one, _ := twoRivals(r)
				f := one.create(r.intentIn("Activated", lasting(r.geo(spot{}), c.planned)))
				f = one.write(200, f.next, r.intentIn("Nonconforming", lasting(r.geo(spot{eastM: c.movedM}), c.sent), lasting(r.geo(spot{eastM: 1000}), time.Minute)))
				if r.setClock(r.start); c.cancelled {
					require.NoError(r, r.nodes["alpha"].server.Cancel(attempts.AsDuty(r.Context()), r.entry(f).ID, f.token()))
				}
				heldAt := func(minute float64) bool {
					r.setClock(r.start.Add(time.Duration(minute * float64(time.Minute))))
					r.reload()
					conflicts := r.reserve(spot{eastM: 1000, minute: minute}, 0).Conflicts
					return len(conflicts) > 0 && conflicts[0].Kind == index.Hazard
				}
				for _, minute := range []float64{1.05, 3, 5.9} {
					require.Equal(r, gated, heldAt(minute), minute)
				}
				require.False(r, heldAt(6.1))
			})
		})
	}
}

func TestAStrayWithNoReferenceIsPublished(t *testing.T) {
	atBothVersions(t, func(r *rig, gated bool) {
		r.start = time.Now().Truncate(time.Second)
		one, two := twoRivals(r)
		found := r.geo(spot{})
		if !gated {
			one.refused(400, r.intentIn("Contingent", found))
			return
		}
		two.create(r.intent(spot{eastM: 150}))
		f := one.create(r.intentIn("Contingent", found))
		r.reload()
		require.Equal(r, index.Hazard, r.reserve(spot{eastM: -150}, 100).Conflicts[0].Kind)

		city, far := found, r.geo(spot{eastM: 25_000})
		city.RadiusM = 2000
		for _, volumes := range [][]geo.Volume{{city}, {found, far}, {lasting(found, 2*time.Hour)}} {
			one.refused(400, r.intentIn("Contingent", volumes...))
		}
		one.call(400, http.MethodPut, f.next, r.intentIn("Contingent", far))
		f = one.write(200, f.next, r.intentIn("Contingent", r.geo(spot{eastM: -1000})))
		one.call(200, http.MethodDelete, f.next, nil)
		require.Equal(r, index.Created, r.reserve(spot{eastM: -1000}, 0).Outcome)
	})
}

func TestANeighboursSubscriptionsRefuseNoStray(t *testing.T) {
	atBothVersions(t, func(r *rig, gated bool) {
		small := r.client("alpha", "small", allScopes)
		route := func(state string, eastM, lengthM float64, more ...geo.Volume) object {
			return r.intentIn(state, append(more, r.geo(spot{eastM: eastM}), r.geo(spot{eastM: eastM + lengthM}))...)
		}
		long, short := small.create(route("Activated", -50_000, 12_000)), small.create(route("Activated", -30_000, 9000))
		r.fillWideSubscriptions()

		strayed := func(f filed, eastM, lengthM float64) string {
			body := route("Contingent", eastM, lengthM, r.geo(spot{eastM: eastM - 1500}))
			return small.call(either(gated, 200, 403), http.MethodPut, f.next, body).Get("*.subscription_id").String()
		}
		small = r.client("alpha", "small", allScopes)
		replaced, kept := strayed(long, -50_000, 12_000), strayed(short, -30_000, 9000)
		if gated {
			require.NotEqual(r, long.Get("subscription_id").String(), replaced)
			require.Equal(r, short.Get("subscription_id").String(), kept, "a wide one would pass the limit")
			require.Equal(r, index.Refused, r.reserve(spot{eastM: -31_500}, 100).Outcome)
		}
	})
}

// fillWideSubscriptions activates long intents until their provider may have no more wide subscriptions.
func (r *rig) fillWideSubscriptions() {
	var c client
	const most = 2200 - 1 // The neighbour has one.
	began := time.Now()
	for i := range most + 1 {
		if i%50 == 0 { // The provider's rate needs time to pass.
			r.setClock(began.Add(time.Duration(i) * 2 * time.Millisecond))
			c = r.client("alpha", "busy", allScopes)
		}
		from := spot{eastM: float64(i), minute: float64(11 * i)}
		to := spot{eastM: from.eastM + 12_000, minute: from.minute}
		c.call(either(i < most, 200, 403), http.MethodPut, c.create(r.intent(from, to)).next, r.intentIn("Activated", r.geo(from), r.geo(to)))
	}
}
