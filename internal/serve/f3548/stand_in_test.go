package f3548

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

func atVersion(v versions.Pool) func(*charter.Charter) {
	return func(c *charter.Charter) { c.SetInForce(v) }
}

func (r *rig) cutAlpha(cut bool) {
	r.mu.Lock()
	r.nodes["alpha"].cut = cut
	r.mu.Unlock()
	r.nodes["bravo"].server.relay.transport.CloseIdleConnections()
}

// failedOver returns an intent of alpha's in the air, and its USS, which has turned to bravo since alpha is down.
func failedOver(t *testing.T, v versions.Pool) (r *rig, uss client, f filed) {
	r = newRig(t, atVersion(v))
	r.start = time.Now().Add(-time.Minute).Truncate(time.Second)
	one, _ := twoRivals(r)
	f = one.create(r.intentIn("Activated", r.geo(spot{})))
	r.cutAlpha(true)
	return r, one.at("bravo"), f
}

func (r *rig) strayingTo(at spot) object {
	return r.intentIn("Nonconforming", r.geo(spot{}), r.geo(at))
}

// isClosed reports whether a hazard refuses the highest priority there. It leaves nothing behind.
func (r *rig) isClosed(at spot) bool {
	v := r.reserve(at, 100)
	if v.Outcome.OK() {
		r.native(func(basis uint64) index.Command {
			return &index.Close{ID: v.Entry.ID, Basis: basis, State: index.Cancelled, Source: index.FromRaw}
		})
	}
	return len(v.Conflicts) > 0 && v.Conflicts[0].Kind == index.Hazard
}

func TestAStrayIsHeldAtARivalWhileItsProviderIsDown(t *testing.T) {
	r, uss, f := failedOver(t, 6)
	watching := r.client("bravo", "two", allScopes).subscribe(r.watch(spot{eastM: 600}, ussURL))
	told := func() int64 {
		return r.client("bravo", "two", allScopes).call(200, http.MethodGet, watching.path, nil).Get("subscription.notification_index").Int()
	}
	for range 2 {
		hazard := uss.call(504, http.MethodPut, f.next, r.strayingTo(spot{eastM: 600})).Get("hazard_id").String()
		require.Equal(t, []string{hazard}, idsOf(uss.search(intents, spot{eastM: 600})))
		require.EqualValues(t, 1, told(), "a repeat changes nothing")
	}
	uss.call(504, http.MethodPut, f.next, r.strayingTo(spot{eastM: 1200}))
	r.cutAlpha(false)
	r.reload()
	r.cutAlpha(true)
	require.True(t, r.isClosed(spot{eastM: 600}), "a later write frees nothing")
	require.True(t, r.isClosed(spot{eastM: 1200}))
	require.True(t, r.isClosed(spot{eastM: 1200, minute: 14}), "a silent stray keeps its last sky")
	require.False(t, r.isClosed(spot{}), "the cleared volume stays a reservation")
	require.Equal(t, f.Raw, uss.call(200, http.MethodGet, f.path, nil).Get("operational_intent_reference").Raw)

	uss.call(503, http.MethodDelete, f.next, nil)
	uss.call(503, http.MethodPut, f.next, r.intentIn("Activated", r.geo(spot{})))
	require.True(t, r.isClosed(spot{eastM: 600}))
	r.setClock(r.start.Add(16 * time.Minute))
	require.Empty(t, idsOf(r.client("bravo", "two", allScopes).search(intents, spot{eastM: 600, minute: 10})))
}

func TestAStandInGoesWithNewerWordThroughItsOwnProvider(t *testing.T) {
	elsewhere := func(r *rig) object { return r.strayingTo(spot{eastM: -600}) }
	back := func(r *rig) object { return r.intentIn("Activated", r.geo(spot{})) }
	// The first write names the OVN that the stand-in's did, so it may have been made earlier.
	writes := func(times int, body func(*rig) object) func(*rig, client, filed) {
		return func(r *rig, uss client, f filed) {
			for range times {
				f = uss.write(200, f.next, body(r))
			}
		}
	}
	for name, c := range map[string]struct {
		then  func(r *rig, uss client, f filed)
		stays bool
	}{
		"a deletion":         {then: func(_ *rig, uss client, f filed) { uss.call(200, http.MethodDelete, f.next, nil) }},
		"a new place":        {then: writes(2, elsewhere)},
		"a return":           {then: writes(2, back)},
		"only the route":     {writes(2, func(r *rig) object { return r.intentIn("Nonconforming", r.geo(spot{})) }), true},
		"an older place":     {writes(1, elsewhere), true},
		"an older Activated": {writes(1, back), true},
		"a refused write":    {func(_ *rig, uss client, f filed) { uss.call(409, http.MethodDelete, f.path+"/stale", nil) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, uss, f := failedOver(t, 6)
			uss.call(504, http.MethodPut, f.next, r.strayingTo(spot{eastM: 600}))
			r.cutAlpha(false)
			c.then(r, uss, f)
			require.Equal(t, c.stays, r.isClosed(spot{eastM: 600}))
		})
	}
}

func TestAStandInIsBoundedAsItsIntentIs(t *testing.T) {
	r, uss, f := failedOver(t, 6)
	far := uss.call(503, http.MethodPut, f.next, r.strayingTo(spot{eastM: 9000}))
	require.Contains(t, far.Get("message").String(), "must stay within")
	r.client("alpha", "another", allScopes).at("bravo").call(503, http.MethodPut, f.next, r.strayingTo(spot{eastM: 600}))
	r.client("alpha", "one", token.StrategicCoordination).at("bravo").call(503, http.MethodPut, f.next, r.strayingTo(spot{eastM: 600}))
	require.False(t, r.isClosed(spot{eastM: 9000}))
	require.False(t, r.isClosed(spot{eastM: 600}))

	found := func(i int) spot { return spot{eastM: 20_000 + 4000*float64(i)} }
	for i := range 20 { // Each is 7 km², and none was ever cleared.
		v := r.geo(found(i))
		v.RadiusM = 1500
		uss.refused(504, r.intentIn("Contingent", v))
		require.True(t, r.isClosed(found(i)))
	}
	require.True(t, r.isClosed(found(6)))
	require.False(t, r.isClosed(found(5)), "one subject's made-up drones close at most 100 km²")
}

func TestAStrayIsHeldWhileItsProviderHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, uss, f := failedOver(t, 6)
		r.cutAlpha(false)
		r.slowDials(2 * time.Second)
		uss.call(504, http.MethodPut, f.next, r.strayingTo(spot{eastM: 600}))
		require.True(t, r.isClosed(spot{eastM: 600}))
	})
}

func TestVersion5HasNoStandIns(t *testing.T) {
	r, uss, f := failedOver(t, 5)
	uss.call(503, http.MethodPut, f.next, r.strayingTo(spot{eastM: 600}))

	plan, err := geo.NewPlan([]geo.Volume{r.geo(spot{eastM: 600})})
	require.NoError(t, err)
	m, id := r.nodes["bravo"].machine, uuid.MustParse(f.id)
	command := registry.StandInFor("alpha", &wire.PutReference{Plan: plan.AppendBinary(nil), State: uint32(index.Nonconforming)})
	command.Id, command.Manager, command.Nonce, command.Basis = id[:], "one", make([]byte, 16), m.Seq()
	require.Equal(t, registry.Invalid, r.apply("bravo", m.Encode(command)).(*registry.Result).Outcome)
	require.False(t, r.isClosed(spot{eastM: 600}))
}

func TestAStrayIsHeldWithinASecondWhileItsProviderHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, uss, f := failedOver(t, versions.Newest)
		r.cutAlpha(false)
		r.slowDials(2 * time.Second)
		var write sync.WaitGroup
		write.Go(func() { uss.call(504, http.MethodPut, f.next, r.strayingTo(spot{eastM: 600})) })
		defer write.Wait()
		time.Sleep(800 * time.Millisecond)
		require.True(t, r.isClosed(spot{eastM: 600}))
	})
}

func TestAStraysReachCountsFromItsFirstStandInAtItsOwnProviderToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, uss, f := failedOver(t, versions.Newest)
		r.setClock(time.Now())
		uss.call(504, http.MethodPut, f.next, r.strayingTo(spot{eastM: 600}))
		time.Sleep(100 * time.Second)
		r.setClock(time.Now())
		r.cutAlpha(false)
		uss, _ = twoRivals(r) // with a new token
		far := r.intentIn("Nonconforming", r.geo(spot{}), r.geo(spot{eastM: 3000}), r.geo(spot{eastM: 3300}))
		for range 3 { // The second withdraws the stand-in.
			f = uss.write(200, f.next, far)
			r.reload()
		}
		require.True(t, r.isClosed(spot{eastM: 3300}))
	})
}

func TestAnIntentsOwnStandInDoesNotRefuseItsReturn(t *testing.T) {
	for _, ownWritesFirst := range []int{0, 1} {
		r, uss, f := failedOver(t, versions.Newest)
		astray := r.intentIn("Nonconforming", r.geo(spot{eastM: 50}))
		hazard := uss.call(504, http.MethodPut, f.next, astray).Get("hazard_id").String()
		r.cutAlpha(false)
		for range ownWritesFirst {
			f = uss.write(200, f.next, astray)
		}
		id, err := index.ParseID(hazard)
		require.NoError(t, err)
		key := []string{r.nodes["bravo"].machine.Index().Get(id).Token.String()}
		uss.write(200, f.next, with(r.intentIn("Activated", r.geo(spot{})), "key", key))
		require.Equal(t, ownWritesFirst == 0, r.isClosed(spot{eastM: 230}), "only a write that is surely newer withdraws it")
	}
}

// writeStack sends a write of so many volumes, one above another.
func (r *rig) writeStack(uss client, f filed, status, count int, at spot) {
	var volumes []geo.Volume
	for i := range count {
		at.floorM = 30 * float64(i)
		volumes = append(volumes, r.geo(at))
	}
	uss.call(status, http.MethodPut, f.next, r.intentIn("Nonconforming", volumes...))
}

func (r *rig) isStackClosed(count int, eastM float64) bool {
	return r.isClosed(spot{eastM: eastM, minute: 5}) && r.isClosed(spot{eastM: eastM, floorM: 30 * float64(count-1), minute: 5})
}

func TestALargeWriteThatMayHaveBeenHeldUpPushesNothingOutOfAStandIn(t *testing.T) {
	r, uss, f := failedOver(t, versions.Newest)
	r.setClock(time.Now())
	r.writeStack(uss, f, 504, 150, spot{eastM: 600, minute: 0.5})
	r.writeStack(uss, f, 503, 150, spot{eastM: 300})
	r.writeStack(uss, f, 503, 150, spot{eastM: 300, minute: 0.5})
	require.True(t, r.isStackClosed(150, 600))
	r.writeStack(uss, f, 504, 150, spot{eastM: 900, minute: 0.75})
	require.True(t, r.isStackClosed(150, 900), "it starts later than all that is held")
}

func TestAStandInFollowsAStrayWhoseWritesAllHaveTheSameTimes(t *testing.T) {
	r, uss, f := failedOver(t, versions.Newest)
	r.setClock(time.Now())
	for n := range 6 {
		r.writeStack(uss, f, 504, 100, spot{eastM: 300 + 250*float64(n)})
		require.True(t, r.isStackClosed(100, 300+250*float64(n)))
		require.True(t, r.isStackClosed(100, 300+250*float64(max(0, n-1))), "the write before may be the newer")
	}
}

func TestASlowRelayLeavesNoStandInBeforeVersion7(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, uss, f := failedOver(t, 6)
		r.cutAlpha(false)
		r.slowDials(300 * time.Millisecond)
		f = uss.write(200, f.next, r.intentIn("Nonconforming", r.geo(spot{eastM: 50})))
		uss.write(200, f.next, r.intentIn("Activated", r.geo(spot{})))
	})
}

func TestAStandInThatLandsAfterItsRelayedWriteHoldsNothing(t *testing.T) {
	r, uss, f := failedOver(t, versions.Newest)
	r.cutAlpha(false)
	plan, err := geo.NewPlan([]geo.Volume{r.geo(spot{eastM: 600})})
	require.NoError(t, err)
	m, id := r.nodes["bravo"].machine, uuid.MustParse(f.id)
	late := registry.StandInFor("alpha", &wire.PutReference{Plan: plan.AppendBinary(nil), State: uint32(index.Nonconforming)})
	late.Id, late.Manager, late.Nonce, late.Version = id[:], "one", make([]byte, 16), f.Get("ovn").String()

	f = uss.write(200, f.next, r.strayingTo(spot{eastM: 600}))
	uss.call(200, http.MethodDelete, f.next, nil)
	late.Basis = m.Seq()
	require.Equal(t, registry.Conflict, r.apply("bravo", m.Encode(late)).(*registry.Result).Outcome)
	require.False(t, r.isClosed(spot{eastM: 600}))
}
