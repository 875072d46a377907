package f3548

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func (r *rig) plan(volumes ...geo.Volume) *geo.Plan {
	p, err := geo.NewPlan(volumes)
	require.NoError(r, err)
	return p
}

// fly files an intent and activates it.
func (c client) fly(body object) filed {
	c.Helper()
	return c.write(200, c.create(with(body, "state", "Accepted")).next, with(body, "state", "Activated", "new_subscription", implicit))
}

// replan changes a raw reservation of bravo's.
func (r *rig) replan(e *index.Entry, at spot, priority int, key ...index.Token) *index.Verdict {
	return r.native(func(basis uint64) index.Command {
		return &index.Commit{ID: e.ID, IfMatch: e.Token, Basis: basis, Source: index.FromRaw, Plan: r.plan(r.geo(at)), Priority: priority, Key: key}
	})
}

func (r *rig) activate(e *index.Entry) *index.Verdict {
	return r.native(func(basis uint64) index.Command { return &index.Activate{ID: e.ID, Basis: basis} })
}

func (r *rig) amend(edit func(*charter.Charter)) {
	pact := r.nodes["alpha"].machine.Index().Charter()
	a := pact.Propose()
	edit(a.Charter)
	for _, p := range pact.Providers {
		a.Sign(p.ID, providertest.Key(p.ID))
	}
	v := r.apply("alpha", index.Encode(&index.Amend{Amendment: a, JudgedOn: pact.Version})).(*index.Verdict)
	require.Equal(r, index.Done, v.Outcome, v.Reason)
}

func (c client) constrain(at spot) filed {
	return c.write(201, constraints+uuid.NewString(), object{"extents": []any{c.volume(at)}, "uss_base_url": ussURL})
}

func (f filed) token() index.Token { return index.ParseToken(f.ovn()) }

// emergencyOverAnIntent returns an intent in the air whose priority was learned, and a cleared reservation of 50 over it.
func emergencyOverAnIntent(t *testing.T, learned int) (r *rig, u *testUSS, body object, f filed, emergency *index.Entry) {
	u = newTestUSS(t)
	r = newRig(t, u.list)
	body = with(r.intent(spot{}), "uss_base_url", u.URL)
	f = r.client("alpha", "one", allScopes).fly(body)
	u.state(f, learned)
	r.awaitLearning("learned", 1)
	v := r.reserve(spot{}, 50, f.token())
	require.Equal(t, index.Created, v.Outcome)
	return r, u, body, f, v.Entry
}

func TestAFlightOverAnIntentCannotComeDownToItsPriority(t *testing.T) {
	for _, learned := range []int{0, 10} {
		r, _, body, f, emergency := emergencyOverAnIntent(t, learned)
		emergency = r.activate(emergency).Entry
		require.Equal(t, index.Refused, r.replan(emergency, spot{}, 0, f.token()).Outcome, "it would equal the intent's once that is off nominal")
		f = r.client("alpha", "one", allScopes).write(200, f.next, with(body, "key", []string{emergency.Token.String()}))
		r.reload()
		for _, priority := range []int{0, 10} {
			require.Equal(t, index.Refused, r.replan(emergency, spot{}, priority, f.token()).Outcome)
		}
		require.Equal(t, index.Done, r.replan(emergency, spot{}, 50, f.token()).Outcome)
		require.NoError(t, r.nodes["alpha"].machine.Index().Verify())
	}
}

func TestARewrittenIntentIsLearnedAgainUnderAnEmergency(t *testing.T) {
	r, u, body, f, emergency := emergencyOverAnIntent(t, 10)
	one := r.client("alpha", "one", allScopes)
	with(body, "key", []string{emergency.Token.String()})
	f = one.write(200, f.next, body)
	u.state(f, 50)
	r.awaitLearning("failed", 1)
	require.Equal(t, index.Refused, r.activate(emergency).Outcome, "the intent now says that it is an equal")

	u.state(one.write(200, f.next, body), 10)
	r.awaitLearning("learned", 2)
	require.Equal(t, index.Done, r.activate(emergency).Outcome)
}

func TestWithPlainOverlapAHazardStillBlocks(t *testing.T) {
	r := newRig(t, plainOverlap)
	one, two := twoRivals(r)
	astray := spot{eastM: 600}
	for _, volumes := range [][]geo.Volume{{r.geo(astray)}, {r.geo(spot{}), r.geo(astray)}} {
		f := one.write(200, one.fly(r.intent(spot{})).next, r.intentIn("Nonconforming", volumes...))
		refusal := two.refused(409, with(r.intent(astray), "key", []string{f.ovn()}))
		require.Equal(t, []string{f.id}, idsOf(refusal.Get("conflicting_operational_intents")))
		one.call(200, http.MethodDelete, f.next, nil)
	}
}

func TestOnlyAnIntentThatWasActivatedKeepsAnOverlap(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	ground, air := r.geo(spot{}), r.geo(spot{eastM: 5000})
	grounded, flying := two.create(r.intent(spot{})), two.fly(r.intent(spot{eastM: 5000}))
	one.constrain(spot{})
	one.constrain(spot{eastM: 5000})
	for _, state := range []string{"Nonconforming", "Contingent"} {
		grounded = two.write(200, grounded.next, r.intentIn(state, ground))
		flying = two.write(200, flying.next, r.intentIn(state, air))
		r.reload()
		two.call(409, http.MethodPut, grounded.next, r.intentIn("Accepted", ground))
		two.call(409, http.MethodPut, grounded.next, r.intentIn("Activated", ground))
	}
	two.call(409, http.MethodPut, flying.next, r.intentIn("Accepted", air))
	two.write(200, flying.next, r.intentIn("Activated", air))
}

func TestAnOverstayKeepsEveryLegAndIsListed(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	var legs []spot
	for i := range 40 {
		legs = append(legs, spot{eastM: 300 * float64(i)})
	}
	f := one.fly(r.intent(legs...))
	r.setClock(time.UnixMicro(r.geo(spot{}).End).Add(time.Second))
	_, two := twoRivals(r)
	for _, leg := range legs {
		leg.minute = 10.5
		require.Equal(t, index.Refused, r.reserve(leg, 0).Outcome, leg)
		require.Equal(t, []string{f.id}, idsOf(two.search(intents, leg)))
	}
	beside := r.intent(spot{eastM: -212, minute: 10.5})
	require.Equal(t, []string{f.id}, idsOf(two.refused(409, beside).Get("missing_operational_intents")))
	two.create(with(beside, "key", []string{f.ovn()}))
}

func TestAnIntentAboveItsProvidersPriorityCanStillGoOffNominal(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	f := one.fly(with(r.intent(spot{}), "priority", 50))
	r.amend(func(c *charter.Charter) { c.Providers[0].MaxPriority = 10 })
	f = one.write(200, f.next, with(r.intentIn("Contingent", r.geo(spot{eastM: 600})), "priority", 50))
	require.Equal(t, index.Hazard, r.reserve(spot{eastM: 600}, 100).Conflicts[0].Kind)
	one.call(403, http.MethodPut, f.next, with(r.intentIn("Activated", r.geo(spot{})), "priority", 50))
}

// changes reports whether a write that is sent for a moment is granted in that time.
func (c client) changes(f filed, body object) bool {
	ctx, cancel := context.WithTimeout(c.Context(), 200*time.Millisecond)
	defer cancel()
	text, _ := json.Marshal(body)
	request, w := httptest.NewRequestWithContext(ctx, http.MethodPut, f.next, bytes.NewReader(text)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+c.bearer)
	c.nodes[c.node].api.ServeHTTP(w, request)
	return w.Code == http.StatusOK
}

func TestAnEmergencyThatOnlyLacksOVNsHoldsItsNeighboursStill(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	under, beside := r.reserve(spot{eastM: 100}, 0).Entry, r.reserve(spot{eastM: -212}, 0).Entry
	// Only its envelope meets the emergency.
	passing := with(r.intent(spot{minute: -30}, spot{eastM: 9000, minute: 30}), "key", []string{under.Token.String(), beside.Token.String()})
	f := two.create(passing)
	blocked := spot{eastM: 20_000}
	equal, low := r.reserve(blocked, 100).Entry, r.reserve(spot{eastM: 20_212}, 0).Entry

	one.refused(409, with(r.intent(blocked), "priority", 100, "key", []string{equal.Token.String()}))
	require.Equal(t, index.Done, r.replan(low, spot{eastM: 20_213}, 0).Outcome, "an intent that no key would clear has no claim")

	path, emergency := intents+uuid.NewString(), with(r.intent(spot{}), "priority", 100)
	require.Len(t, one.call(409, http.MethodPut, path, emergency).Get("missing_operational_intents").Array(), 3)
	r.reload()
	require.Equal(t, index.Deferred, r.replan(under, spot{eastM: 101}, 0).Outcome)
	require.Equal(t, index.Deferred, r.replan(beside, spot{eastM: -213}, 0).Outcome)
	require.False(t, two.changes(f, passing))
	one.write(201, path, with(emergency, "key", []string{under.Token.String(), beside.Token.String(), f.ovn()}))
	require.Equal(t, index.Done, r.replan(beside, spot{eastM: -213}, 0).Outcome)
}

func TestAClosureLeavesAGrantedIntentAlone(t *testing.T) {
	r := newRig(t, func(c *charter.Charter) { c.Providers[1].Region = [][2]float64{{9, -1}, {11, -1}, {11, 1}, {9, 1}} })
	one, _ := twoRivals(r)
	f := one.create(r.intent(spot{}))
	high := one.create(with(r.intent(spot{eastM: 5000}), "priority", 50))
	r.native(func(basis uint64) index.Command {
		return &index.Terms{Basis: basis, Closures: []index.Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 10}}}
	})
	one.call(409, http.MethodPut, high.next, with(r.intent(spot{eastM: 5000}), "priority", 0))
	for _, more := range []spot{{eastM: 1}, {minute: 1}, {floorM: 1}} {
		one.call(409, http.MethodPut, f.next, r.intentIn("Activated", r.geo(more)))
	}
	one.write(200, f.next, r.intentIn("Activated", r.geo(spot{})))
}

func TestAnIntentWhosePastWasCutCanRepeatItsPlanOffNominal(t *testing.T) {
	r := newRig(t)
	r.start = time.Now().Add(-15 * time.Minute).Truncate(time.Second)
	one, _ := twoRivals(r)
	first, last := spot{}, spot{eastM: 9000, minute: 10}
	earlier := r.geo(first)
	rival := r.native(func(basis uint64) index.Command {
		return &index.Commit{ID: index.ID{1}, Basis: basis, Source: index.FromRaw, Plan: r.plan(earlier, r.geo(spot{eastM: -9000, minute: 10}))}
	}).Entry
	f := one.create(with(r.intent(first, last), "key", []string{rival.Token.String()}))
	require.Greater(t, f.Get("time_start.value").Time().UnixMicro(), earlier.End)
	one.write(200, f.next, r.intentIn("Nonconforming", r.geo(first), r.geo(last), r.geo(spot{eastM: 9300, minute: 10})))
}

func TestAnActivatedIntentNeedsASubscriptionToIntents(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	watching := func(intents bool) object {
		v := r.geo(spot{})
		v.RadiusM = 500
		return object{"extents": json.RawMessage(appendVolume(nil, v)), "uss_base_url": ussURL, "notify_for_operational_intents": intents, "notify_for_constraints": true}
	}
	sub := one.subscribe(watching(false))
	body := with(r.intent(spot{}), "subscription_id", sub.id)
	f := one.create(body)
	one.call(400, http.MethodPut, f.next, with(body, "state", "Activated"))
	sub = one.write(200, sub.next, watching(true))
	one.write(200, f.next, body)
	one.call(400, http.MethodPut, sub.next, watching(false))
}

func TestAnIntentOverAnotherCannotDropItsDeclaredPriority(t *testing.T) {
	u := newTestUSS(t)
	r := newRig(t, u.list)
	one, two := twoRivals(r)
	f := one.fly(with(r.intent(spot{}), "uss_base_url", u.URL))
	u.state(f, 10)
	r.awaitLearning("learned", 1)
	body := with(r.intent(spot{}), "priority", 100, "key", []string{f.ovn()})
	over := two.fly(body)
	two.call(409, http.MethodPut, over.next, with(body, "priority", nil))
}

func TestSlicesThatOverlapInTimeStayAReservationOffNominal(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	early, late := spot{}, spot{minute: 9}
	f := one.fly(with(r.intent(early, late), "priority", 0))
	f = one.write(200, f.next, r.intentIn("Nonconforming", r.geo(early), r.geo(late), r.geo(spot{eastM: 600})))
	require.Equal(t, index.Created, r.reserve(spot{minute: 12}, 100, f.token()).Outcome)
}

func TestNoQuotaRefusesAnIntentInTheAirItsHazard(t *testing.T) {
	r := newRig(t, func(c *charter.Charter) { c.Quotas.Hazards = 1 })
	r.start = time.Now().Add(-time.Minute).Truncate(time.Second)
	one, _ := twoRivals(r)
	contingent := func(status int, f filed, eastM float64) {
		one.call(status, http.MethodPut, f.next, r.intentIn("Contingent", r.geo(spot{eastM: eastM + 600})))
	}
	contingent(200, one.create(r.intent(spot{})), 0)
	contingent(403, one.create(r.intent(spot{eastM: 5000})), 5000)
	contingent(200, one.fly(r.intent(spot{eastM: 10_000})), 10_000)
}

func TestASubscriptionCanBeRenewedUnderAnIntentAtAnotherAltitude(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	sub := one.subscribe(r.watch(spot{}, ussURL))
	one.create(with(r.intent(spot{floorM: 20}), "subscription_id", sub.id))
	sub = one.write(200, sub.next, r.watch(spot{}, ussURL))
	one.call(400, http.MethodPut, sub.next, r.watch(spot{floorM: -5}, ussURL))
}

func TestAnIntentForTomorrowClosesNoSkyToday(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	const day = 24 * 60
	f := one.create(r.intent(spot{minute: day}))
	one.call(400, http.MethodPut, f.next, r.intentIn("Contingent", r.geo(spot{})))
	one.write(200, f.next, r.intentIn("Contingent", r.geo(spot{minute: day - 59})))
}
