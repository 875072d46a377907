package f3548

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func (r *rig) intentIn(state string, volumes ...geo.Volume) object {
	var extents []json.RawMessage
	for _, v := range volumes {
		extents = append(extents, appendVolume(nil, v))
	}
	return with(r.intent(), "extents", extents, "state", state, "new_subscription", implicit)
}

// reload puts one node's state through a snapshot. The next write compares the two nodes.
func (r *rig) reload() {
	m := r.nodes["alpha"].machine
	var saved bytes.Buffer
	write, release := m.Snapshot()
	defer release()
	require.NoError(r, write(&saved))
	require.NoError(r, m.Restore(&saved, m.Hash()))
	r.awaitNotifiers()
}

func TestAnActivatedIntentThatOverstaysKeepsItsSky(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	planned := r.geo(spot{})
	f := one.write(200, one.create(r.intent(spot{})).next, r.intentIn("Activated", planned))
	grounded := one.create(r.intent(spot{eastM: 5000}))
	r.setClock(time.UnixMicro(planned.End).Add(time.Second))
	r.reload()
	require.Equal(t, index.Refused, r.reserve(spot{minute: 10}, 100).Outcome)

	one, _ = twoRivals(r)
	one.call(404, http.MethodGet, grounded.path, nil)
	later := planned
	later.End += (2 * time.Minute).Microseconds()
	f = one.write(200, f.next, r.intentIn("Nonconforming", later))
	r.setClock(time.UnixMicro(later.End).Add(time.Second))
	require.Equal(t, index.Refused, r.reserve(spot{minute: 12}, 0).Outcome)

	r.setClock(time.UnixMicro(later.End).Add(6 * time.Minute))
	one, _ = twoRivals(r)
	one.call(404, http.MethodGet, f.path, nil)
	require.Equal(t, index.Created, r.reserve(spot{minute: 12}, 0).Outcome)
}

func TestOnlyTheAddedVolumesOfAnOffNominalIntentAreAHazard(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	near, far, astray := spot{}, spot{eastM: 19_000, minute: 19}, spot{eastM: -1000, minute: -5}
	f := one.create(with(r.intent(near, far), "priority", 0))
	f = one.write(200, f.next, with(r.intentIn("Nonconforming", r.geo(near), r.geo(far), r.geo(astray)), "priority", 0))
	r.reload()

	require.Equal(t, index.Hazard, r.reserve(astray, 100).Conflicts[0].Kind)
	require.Equal(t, []string{f.id}, idsOf(two.search(intents, astray)))
	require.Equal(t, f.Get("time_start").Raw, one.call(200, http.MethodGet, f.path, nil).Get("*.time_start").Raw)
	refusal := two.refused(409, with(r.intent(astray, near), "key", []string{f.ovn()}))
	require.Equal(t, []string{f.id}, idsOf(refusal.Get("conflicting_operational_intents")))
	require.NotEmpty(t, r.reserve(far, 0).Conflicts)
	emergency := r.reserve(far, 100)
	require.Empty(t, emergency.Conflicts)
	require.Equal(t, index.Created, r.reserve(far, 100, emergency.Missed[0].Token).Outcome)

	wide := r.geo(near)
	wide.RadiusM, wide.Start = 4900, time.Now().UnixMicro()
	one.call(400, http.MethodPut, f.next, r.intentIn("Contingent", wide))
	one.call(200, http.MethodDelete, f.next, nil)
	require.Equal(t, index.Created, r.reserve(astray, 0).Outcome)
}

func TestNothingOutranksAnIntentOfUnknownPriority(t *testing.T) {
	for _, r := range []*rig{newRig(t), newRig(t, plainOverlap)} {
		one, two := twoRivals(r)
		f := one.create(r.intent(spot{}))
		for _, priority := range []int{1, 100} {
			require.Equal(t, index.Refused, r.reserve(spot{}, priority, index.ParseToken(f.ovn())).Outcome)
			two.refused(409, with(r.intent(spot{}), "priority", priority, "key", []string{f.ovn()}))
		}
		f = one.write(200, f.next, with(r.intent(spot{}), "priority", 0))
		require.Equal(t, index.Created, r.reserve(spot{}, 1, index.ParseToken(f.ovn())).Outcome)
	}
}

func TestAnIDThatWasRefusedOrDeletedStaysItsProviders(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	f := one.create(r.intent(spot{}))
	const refused = intents + "7b0c1f0e-5a52-4c55-9a0b-3d6f0a1c2e4f"
	two.call(409, http.MethodPut, refused, r.intent(spot{}))
	one.call(200, http.MethodDelete, f.next, nil)
	one.call(403, http.MethodPut, refused, r.intent(spot{eastM: 5000}))
	two.call(403, http.MethodPut, f.path, r.intent(spot{eastM: 5000}))
	two.write(201, refused, r.intent(spot{}))
}

func TestANativeFlightChoosesAndGivesBackAmongStandardIntents(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	one.create(r.intent(spot{}))
	x, id := r.nodes["bravo"].machine.Index(), index.ID(uuid.New())
	planOf := func(volumes ...geo.Volume) *geo.Plan {
		p, err := geo.NewPlan(volumes)
		require.NoError(t, err)
		return p
	}
	pad, lane := r.geo(spot{eastM: 5000}), r.geo(spot{eastM: 10_000})
	v := r.native(func(basis uint64) index.Command {
		return &index.Commit{ID: id, Basis: basis, Plan: planOf(r.geo(spot{})), Alternatives: []index.Alternative{{Plan: planOf(pad, lane)}}}
	})
	require.Equal(t, 1, v.Alternative)
	f := r.native(func(basis uint64) index.Command { return &index.Activate{ID: id, Basis: basis} }).Entry

	r.setClock(time.UnixMicro(pad.Start).Add(time.Second))
	r.nodes["alpha"].ahead.Store(int64(time.Until(time.UnixMicro(x.Now()))))
	one, _ = twoRivals(r)
	pad.Start += (2 * time.Second).Microseconds()
	one.call(409, http.MethodPut, intents+uuid.NewString(), r.intentIn("Accepted", pad))
	at := lane.Center
	if lane.Polygon != nil {
		at = lane.Polygon[0]
	}
	sight, _ := x.Judge(f, index.Report{Point: at, AltitudeM: lane.FloorM, Time: x.Present(), Cuts: []index.Cut{{Sooner: pad.End - pad.Start}, {}}})
	require.True(t, r.native(func(uint64) index.Command { return sight }).Entry.GivenBack)
	one.create(r.intentIn("Accepted", pad))
}
