package f3548

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

func twoRivals(r *rig) (one, two client) {
	return r.client("alpha", "one", allScopes), r.client("bravo", "two", allScopes)
}

func TestAnIntentsLife(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	f := one.create(with(r.intent(spot{}), "unknown_field", 1))
	require.Equal(t, []any{"one", 1.0, "Accepted", "Unknown", noSubscription}, f.Get("[manager,version,state,uss_availability,subscription_id]").Value())
	require.JSONEq(t, f.Raw, one.at("bravo").call(200, http.MethodGet, f.path, nil).Get("*").Raw)
	require.Equal(t, hiddenOVN, two.call(200, http.MethodGet, f.path, nil).Get("*.ovn").String())
	require.Equal(t, hiddenOVN, r.client("bravo", "one", allScopes).search(intents, spot{}).Get("0.ovn").String(), "a namesake at a rival")

	one.call(409, http.MethodPut, f.path, r.intent(spot{}))
	one.call(409, http.MethodPut, f.path+"/"+strings.Repeat("0", 32), r.intent(spot{}))
	two.call(403, http.MethodPut, f.next, r.intent(spot{}))
	r.client("alpha", "other", allScopes).call(403, http.MethodDelete, f.next, nil)
	r.client("bravo", "one", allScopes).call(403, http.MethodDelete, f.next, nil)
	one.call(404, http.MethodGet, constraints+f.id, nil)
	one.call(404, http.MethodDelete, constraints+f.id+"/"+f.ovn(), nil)

	moved := one.write(200, f.next, r.intent(spot{eastM: 5000}))
	require.EqualValues(t, 2, moved.Get("version").Int())
	require.Empty(t, idsOf(two.search(intents, spot{})))
	one.call(409, http.MethodDelete, f.next, nil)
	one.call(200, http.MethodDelete, moved.next, nil)
	one.call(404, http.MethodGet, f.path, nil)
	one.call(404, http.MethodDelete, moved.next, nil)
	one.call(400, http.MethodPut, moved.next, r.intent(spot{}))
	require.EqualValues(t, 1, one.write(201, f.path, r.intent(spot{})).Get("version").Int())
}

func TestAWriteAtARivalsNodeIsSignedByItsOwnProvider(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	f := one.at("bravo").create(r.intent(spot{}))
	require.Equal(t, "alpha", r.nodes["bravo"].machine.Index().Get(index.ID(uuid.MustParse(f.id))).Owner)
	one.at("bravo").refused(409, r.intent(spot{}))

	// A token for a rival's host, which that rival has seen, cannot write unless its issuer allows that host.
	leaked, err := issuerKeys()["alpha"].Mint("one", "bravo.example", allScopes, time.Now().Add(time.Minute))
	require.NoError(t, err)
	client{r, "bravo", leaked}.call(200, http.MethodGet, f.path, nil)
	client{r, "bravo", leaked}.call(401, http.MethodDelete, f.next, nil)

	r.mu.Lock()
	r.nodes["alpha"].cut = true
	r.mu.Unlock()
	one.at("bravo").call(503, http.MethodDelete, f.next, nil)
	one.call(503, http.MethodGet, f.path, nil)
	one.at("bravo").call(200, http.MethodGet, f.path, nil)
}

func TestKeysMatchCoarselyAndConflictsExactly(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	f := one.create(r.intent(spot{}, spot{eastM: 2000, floorM: 100, minute: 20}))
	for _, near := range []spot{{eastM: 212}, {floorM: 100}, {minute: 15}} {
		missing := two.refused(409, r.intent(near)).Get("missing_operational_intents")
		require.Equal(t, []string{f.id}, idsOf(missing))
		require.Equal(t, hiddenOVN, missing.Get("0.ovn").String())
		require.Equal(t, []string{f.id}, idsOf(two.search(intents, near)))
		beside := two.create(with(r.intent(near), "key", []string{"an OVN that nobody has", f.ovn()}))
		two.call(200, http.MethodDelete, beside.next, nil)
	}
	for _, far := range []spot{{eastM: 1000}, {floorM: 131}, {minute: 31}} {
		require.Empty(t, idsOf(two.search(intents, far)))
		two.create(r.intent(far))
	}
	refusal := two.refused(409, with(r.intent(spot{eastM: 199}), "key", []string{f.ovn()}))
	require.Equal(t, []string{f.id}, idsOf(refusal.Get("conflicting_operational_intents")))
	require.False(t, refusal.Get("missing_operational_intents").Exists())
	two.refused(403, with(r.intent(spot{}), "key", []string{f.ovn()}, "priority", 101))
	two.refused(409, with(r.intent(spot{}), "key", []string{f.ovn()}, "priority", 100))
}

func TestPlainOverlapNeedsACompleteKeyAndNoDeclaredPriority(t *testing.T) {
	atBothVersions(t, checkPlainOverlap, plainOverlap)
}

func checkPlainOverlap(r *rig, gated bool) {
	t := r.T
	one, two := twoRivals(r)
	f := one.create(r.intent(spot{}))
	two.refused(409, r.intent(spot{}))
	two.refused(409, with(r.intent(spot{}), "key", []string{f.ovn()}, "priority", 0))
	two.create(with(r.intent(spot{}), "key", []string{f.ovn()}))
	require.Len(t, r.reserve(spot{}, 0).Conflicts, 2)

	declared, native := one.create(with(r.intent(spot{eastM: 1000}), "priority", 0)), r.reserve(spot{eastM: 2000}, 0).Entry
	for eastM, ovn := range map[float64]string{1000: declared.ovn(), 2000: native.Token.String()} {
		require.Len(t, two.refused(409, r.intent(spot{eastM: eastM})).Get("missing_operational_intents").Array(), 1)
		keyed := with(r.intent(spot{eastM: eastM}), "key", []string{ovn}, "priority", 0)
		require.Len(t, two.refused(409, keyed).Get("conflicting_operational_intents").Array(), 1)
		if gated {
			require.Len(t, two.refused(409, with(keyed, "priority", nil)).Get("conflicting_operational_intents").Array(), 1)
		} else {
			two.create(with(keyed, "priority", nil))
		}
	}
}

func TestPlainOverlapClearsNoIntentOntoANativeDrone(t *testing.T) {
	atBothVersions(t, func(r *rig, gated bool) {
		one, _ := twoRivals(r)
		drone := r.activate(r.reserve(spot{}, 0).Entry).Entry
		elsewhere := one.create(r.intent(spot{eastM: 5000}))
		require.Equal(r, !gated, one.changes(elsewhere, with(r.intent(spot{}), "key", []string{drone.Token.String()})))
	}, plainOverlap)
}

func TestDownWaivesTokensAndFreesNothing(t *testing.T) {
	r := newRig(t, plainOverlap)
	one, two := twoRivals(r)
	f := one.create(r.intent(spot{}))
	const path = "/dss/v1/uss_availability/one"
	require.JSONEq(t, `{"version":"","status":{"uss":"one","availability":"Unknown"}}`, two.call(200, http.MethodGet, path, nil).Raw)
	two.call(400, http.MethodPut, path, object{"availability": "asleep"})
	two.refused(409, r.intent(spot{eastM: 212}))
	down := r.client("alpha", "arbiter", allScopes).call(200, http.MethodPut, path, object{"availability": "down"})
	two.call(409, http.MethodPut, path, object{"availability": "Normal"})
	require.Equal(t, "Down", one.search(intents, spot{}).Get("0.uss_availability").String())

	require.Equal(t, []string{f.id}, idsOf(two.refused(409, r.intent(spot{})).Get("missing_operational_intents")))
	two.create(r.intent(spot{eastM: 212}))
	one.call(200, http.MethodPut, path, object{"availability": "Normal", "old_version": down.Get("version").String()})
	two.refused(409, r.intent(spot{eastM: -212}))
}

func TestOffNominalIsAHazardAndComingBackIsACommit(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	state := func(name string, at spot) object {
		return with(r.intent(at), "state", name, "new_subscription", implicit)
	}
	one.refused(400, state("Nonconforming", spot{}))
	one.refused(400, state("Contingent", spot{}))
	f, other := one.create(r.intent(spot{})), two.create(with(r.intent(spot{eastM: 1000}), "priority", 0))
	one.call(400, http.MethodPut, f.next, with(r.intent(spot{}), "state", "Activated"))
	r.client("alpha", "one", token.StrategicCoordination).call(403, http.MethodPut, f.next, state("Nonconforming", spot{}))

	f = one.write(200, f.next, state("Nonconforming", spot{eastM: 1000}))
	require.Equal(t, index.Hazard, r.reserve(spot{eastM: 1000}, 100).Conflicts[0].Kind)
	one.call(409, http.MethodPut, f.next, state("Activated", spot{eastM: 1000}))
	one.call(409, http.MethodPut, f.next, with(state("Activated", spot{eastM: 1000}), "key", []string{other.ovn()}))

	f = one.write(200, f.next, state("Contingent", spot{eastM: 4000}))
	one.call(400, http.MethodPut, f.next, state("Contingent", spot{eastM: 8000}))
	one.call(400, http.MethodPut, f.next, state("Contingent", spot{minute: 70}))
	require.Equal(t, "Activated", one.write(200, f.next, state("Activated", spot{})).Get("state").String())
}

func TestConstraints(t *testing.T) {
	for _, plain := range []bool{false, true} {
		r := newRig(t)
		if plain {
			r = newRig(t, plainOverlap)
		}
		one, two := twoRivals(r)
		sub := two.subscribe(with(r.watch(spot{}, ussURL), "notify_for_constraints", true))
		two.subscribe(r.watch(spot{}, ussURL))
		body := object{"extents": []any{r.volume(spot{})}, "uss_base_url": ussURL}
		two.call(403, http.MethodPut, constraints+uuid.NewString(), body) // bravo vouches for no authority
		c := one.write(201, constraints+uuid.NewString(), body)
		require.Equal(t, []string{sub.id + "=1"}, c.notified())
		require.Equal(t, []string{c.id}, idsOf(two.search(constraints, spot{})))
		require.Empty(t, idsOf(two.search(intents, spot{})))
		require.Equal(t, index.Restriction, r.reserve(spot{}, 100).Conflicts[0].Kind)

		attached := with(r.intent(spot{}), "subscription_id", sub.id)
		require.Equal(t, []string{c.id}, idsOf(two.refused(409, attached).Get("missing_constraints")))
		require.Equal(t, []string{c.id}, idsOf(two.refused(409, with(attached, "key", []string{c.ovn()})).Get("conflicting_constraints")))
		require.Equal(t, []string{c.id}, idsOf(two.refused(409, r.intent(spot{})).Get("conflicting_constraints")))
		one.call(200, http.MethodDelete, one.write(200, c.next, body).next, nil)
		one.call(409, http.MethodPut, c.next, body)
	}
}

func TestARequestedOVN(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	for _, bad := range []string{"", "abc", uuid.NewString(), "0192b9ff-793a-7a18-9b61-552a7ed277b3"} {
		one.refused(400, with(r.intent(spot{}), "requested_ovn_suffix", bad))
	}
	suffix := uuid.Must(uuid.NewV7()).String()
	f := one.create(with(r.intent(spot{}), "requested_ovn_suffix", suffix))
	require.Equal(t, f.id+"_"+suffix, f.ovn())
	two.create(with(r.intent(spot{eastM: 212}), "key", []string{f.ovn()}))
	one.call(200, http.MethodDelete, f.next, nil)
}

func TestARequestedOVNCannotComeBack(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	first := uuid.Must(uuid.NewV7()).String()
	f := one.create(with(r.intent(spot{}), "requested_ovn_suffix", first))
	f = one.write(200, f.next, r.intent(spot{eastM: 5}))
	one.call(400, http.MethodPut, f.next, with(r.intent(spot{eastM: 10}), "requested_ovn_suffix", first))
	one.write(200, f.next, with(r.intent(spot{eastM: 10}), "requested_ovn_suffix", uuid.Must(uuid.NewV7()).String()))
}

func TestARequestedOVNCannotComeBackAfterADeletion(t *testing.T) {
	t.Parallel()
	for edition := uint8(charter.StandardEdition); edition <= charter.LatestEdition; edition++ {
		r := newRig(t, func(c *charter.Charter) { c.Edition = edition })
		one, two := twoRivals(r)
		first := uuid.Must(uuid.NewV7()).String()
		f := one.create(with(r.intent(spot{}), "requested_ovn_suffix", first))
		path, stale := intents+f.id, f.ovn()
		one.call(200, http.MethodDelete, f.next, nil)
		one.call(400, http.MethodPut, path, with(r.intent(spot{eastM: 5}), "requested_ovn_suffix", first))

		f = one.write(201, path, r.intent(spot{eastM: 5}))
		one.call(400, http.MethodPut, f.next, with(r.intent(spot{eastM: 5}), "requested_ovn_suffix", first))
		one.call(200, http.MethodDelete, f.next, nil)
		one.call(400, http.MethodPut, path, with(r.intent(spot{eastM: 5}), "requested_ovn_suffix", first))

		one.write(201, path, with(r.intent(spot{eastM: 5}), "requested_ovn_suffix", uuid.Must(uuid.NewV7()).String()))
		two.refused(409, with(r.intent(spot{eastM: 217}), "key", []string{stale}))
	}
}

func TestBadInputIsRefusedByName(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	good, _ := json.Marshal(r.intent(spot{}))
	for old, bad := range map[string][2]string{
		`"M"`: {`"FT"`, "outline_circle"}, `"W84"`: {`"SFC"`, "altitude_lower"}, `"lat":0`: {`"lat":91`, "outline_circle"},
		`"RFC3339"`: {`"ISO"`, "time_start"}, `"value":30`: {`"value":-5`, "altitude_upper"},
		`"time_end"`: {`"x"`, "time_end"}, `"altitude_upper"`: {`"x"`, "altitude_upper"}, `"Accepted"`: {`"Ended"`, "state"},
		`https:`: {`http:`, "uss_base_url"}, `"state"`: {`"key":1,"state"`, "key"}, `{"extents"`: {`{{`, "body"},
		`"outline_circle"`: {`"outline_polygon":{"vertices":[]},"outline_circle"`, "either"},
	} {
		body := strings.Replace(string(good), old, bad[0], 1)
		require.Contains(t, one.call(400, http.MethodPut, intents+uuid.NewString(), []byte(body)).Get("message").String(), bad[1], body)
	}
	for _, ring := range []string{`[[0,0],[0,0.01],[0.01,0],[0,0]]`, `[[0,0],[0.01,0.01],[0,0.01],[0.01,0]]`} {
		var points [][2]float64
		var vertices []object
		require.NoError(t, json.Unmarshal([]byte(ring), &points))
		for _, p := range points {
			vertices = append(vertices, object{"lng": p[0], "lat": p[1]})
		}
		one.call(400, http.MethodPost, intents+"query", object{"area_of_interest": object{"volume": object{"outline_polygon": object{"vertices": vertices}}}})
	}
	one.refused(400, r.intent(spot{minute: -120}))
	one.refused(400, with(r.intent(), "extents", []any{}))
	one.call(400, http.MethodPost, intents+"query", object{})
	one.call(400, http.MethodGet, intents+"not-an-id", nil)
	one.call(404, http.MethodGet, "/dss/v1/nothing", nil)
	one.call(413, http.MethodPost, intents+"query", make([]byte, 5<<20))
}

func TestThePoleAndTheAntimeridian(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	for _, pair := range [][2]geo.LngLat{{{Lat: 90}, {Lng: 100, Lat: 89.9995}}, {{Lng: 179.9995}, {Lng: -179.9995}}} {
		body := func(center geo.LngLat) object {
			v := r.geo(spot{})
			v.Center = center
			return with(r.intent(), "extents", []json.RawMessage{appendVolume(nil, v)}, "new_subscription", implicit)
		}
		f := one.create(body(pair[0]))
		require.Len(t, f.notified(), 1)
		require.Equal(t, []string{f.id}, idsOf(two.refused(409, body(pair[1])).Get("missing_operational_intents")))
	}
}
