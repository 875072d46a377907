package f3548

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAnOffNominalNativeFlightIsOneIntent(t *testing.T) {
	t.Run("from the log", func(t *testing.T) { offNominalFlight(t, false) })
	t.Run("from snapshots", func(t *testing.T) { offNominalFlight(t, true) })
}

func offNominalFlight(t *testing.T, reloads bool) {
	posts := make(chan gjson.Result, 16)
	uss := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		posts <- gjson.ParseBytes(body)
	}))
	defer uss.Close()
	r := newRig(t, func(c *charter.Charter) { c.Standard.NotificationHosts = map[string][]string{"alpha": {"127.0.0.1"}} })
	r.start = time.Now().Add(-time.Minute).Truncate(time.Second)
	one, _ := twoRivals(r)
	planOf := func(at spot) *geo.Plan {
		p, err := geo.NewPlan([]geo.Volume{r.geo(at)})
		require.NoError(t, err)
		return p
	}
	do := func(build func(uint64) index.Command) {
		v := r.native(build)
		require.True(t, v.Outcome.OK(), v.Reason)
		if reloads {
			r.reload()
		}
	}
	id, planned, astray := index.NewID(make([]byte, 16)), spot{}, spot{eastM: 800, minute: 0.5}
	stray := func(state index.State, at spot) {
		do(func(basis uint64) index.Command {
			return &index.Stray{ID: id, Basis: basis, State: state, Plan: planOf(at)}
		})
	}
	do(func(basis uint64) index.Command {
		return &index.Commit{ID: id, Basis: basis, Plan: planOf(planned), Priority: 7}
	})
	do(func(basis uint64) index.Command { return &index.Activate{ID: id, Basis: basis} })
	one.subscribe(r.watch(planned, uss.URL))

	// next passes over no post but a repeat after a snapshot, which bears no new index.
	told, heard := int64(0), &subscriber{posts: posts}
	indexOf := func(post gjson.Result) int64 { return post.Get("subscriptions.0.notification_index").Int() }
	next := func() gjson.Result {
		post := heard.post(t)
		for reloads && indexOf(post) <= told {
			post = heard.post(t)
		}
		return post
	}
	// shown requires one notification, which agrees with the details at both nodes, and returns the OVN.
	version, ovns := int64(2), map[string]bool{}
	shown := func(state string, nominal, offNominal int) string {
		post := next()
		told++
		require.Equal(t, told, indexOf(post), post.Raw)
		got := post.Get("operational_intent")
		for _, node := range providers {
			details := one.at(node).call(200, http.MethodGet, "/uss/v1/operational_intents/"+id.String(), nil).Get("operational_intent")
			const same = "[details,reference.id,reference.ovn,reference.version,reference.time_end]"
			require.JSONEq(t, got.Get(same).Raw, details.Get(same).Raw)
		}
		require.Equal(t, []any{state, 7.0}, got.Get("[reference.state,details.priority]").Value())
		require.Len(t, got.Get("details.volumes").Array(), nominal)
		require.Len(t, got.Get("details.off_nominal_volumes").Array(), offNominal)
		require.Greater(t, got.Get("reference.version").Int(), version)
		version = got.Get("reference.version").Int()
		ovn := got.Get("reference.ovn").String()
		require.False(t, ovns[ovn])
		ovns[ovn] = true
		return ovn
	}
	stray(index.Nonconforming, spot{eastM: 600})
	stale := shown("Nonconforming", 1, 1)
	stray(index.Nonconforming, astray)
	ovn := shown("Nonconforming", 1, 1)
	for _, at := range []spot{planned, astray} {
		found := one.search(intents, at)
		require.Equal(t, []string{id.String()}, idsOf(found))
		require.Equal(t, r.geo(astray).End, found.Get("0.time_end.value").Time().UnixMicro())
	}
	beside := r.intent(spot{eastM: 1012}, spot{eastM: -212})
	flightToken := r.nodes["alpha"].machine.Index().Get(id).Token.String()
	refusal := one.refused(409, with(beside, "key", []string{stale, flightToken}))
	require.Equal(t, []string{id.String()}, idsOf(refusal.Get("missing_operational_intents")))
	one.create(with(beside, "key", []string{ovn}))
	told++ // That counts too, though its own USS tells of it.
	refusal = one.refused(409, with(r.intent(spot{eastM: 700}, spot{eastM: 50}), "key", []string{ovn}))
	require.Equal(t, []string{id.String()}, idsOf(refusal.Get("conflicting_operational_intents")))

	do(func(basis uint64) index.Command { return &index.Recover{ID: id, Basis: basis} })
	shown("Activated", 1, 0)
	stray(index.Contingent, astray)
	shown("Contingent", 0, 2)

	// A drone that is cancelled in the air leaves its hazards, as intents of their own.
	x := r.nodes["bravo"].machine.Index()
	do(func(uint64) index.Command {
		sight, _ := x.Judge(x.Get(id), index.Report{Point: r.geo(astray).Center, AltitudeM: 10, Time: x.Present()})
		return sight
	})
	shown("Contingent", 0, 3)
	do(func(basis uint64) index.Command { return &index.Close{ID: id, Basis: basis, State: index.Cancelled} })
	gone := next()
	require.Equal(t, told+1, indexOf(gone), gone.Raw)
	require.Equal(t, id.String(), gone.Get("operational_intent_id").String())
	require.False(t, gone.Get("operational_intent").Exists())
	left := one.search(intents, spot{eastM: 700})
	require.Equal(t, []any{"Contingent", "Contingent"}, left.Get("#.state").Value())
	require.NotContains(t, idsOf(left), id.String())
}
