package f3548

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestASubscriptionCountsEachChangeOnce(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	before := one.create(r.intent(spot{floorM: 500}))
	sub := two.subscribe(r.watch(spot{}, ussURL))
	require.Equal(t, []string{before.id}, idsOf(sub.answer.Get("operational_intent_references")))
	require.False(t, sub.answer.Get("constraint_references").Exists())
	two.subscribe(r.watch(spot{eastM: 10_000}, ussURL))
	two.subscribe(r.watch(spot{minute: 30}, ussURL))

	f := one.create(r.intent(spot{eastM: 212}))
	require.Equal(t, []string{sub.id + "=1"}, f.notified())
	one.refused(409, r.intent(spot{eastM: 212}))
	f = one.write(200, f.next, r.intent(spot{eastM: 3000}))
	require.Equal(t, []string{sub.id + "=2"}, f.notified(), "it is told of what leaves")
	require.Empty(t, one.write(200, f.next, r.intent(spot{eastM: 4000})).notified())
	r.reserve(spot{}, 0)

	updated := two.at("alpha").write(200, sub.next, r.watch(spot{minute: 1}, ussURL))
	require.EqualValues(t, 3, updated.Get("notification_index").Int())
	require.Equal(t, []string{sub.id}, idsOf(two.search(subscriptions, spot{})))
	require.Empty(t, idsOf(one.search(subscriptions, spot{})))
	one.call(403, http.MethodGet, sub.path, nil)
	one.call(403, http.MethodDelete, updated.next, nil)
	two.call(409, http.MethodPut, sub.path, r.watch(spot{}, ussURL))
	two.call(409, http.MethodDelete, sub.next, nil)
	two.call(400, http.MethodDelete, sub.path+"/", nil)
	require.EqualValues(t, 3, two.call(200, http.MethodDelete, updated.next, nil).Get("*.notification_index").Int())
	two.call(404, http.MethodGet, sub.path, nil)
}

func TestSubscriptionTimes(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	path := subscriptions + uuid.NewString()
	extents := gjson.ParseBytes(r.volume(spot{})).Value().(object)
	one.call(400, http.MethodPut, path, with(r.watch(spot{}, ussURL), "notify_for_operational_intents", false))
	one.call(400, http.MethodPut, path, r.watch(spot{minute: -66}, ussURL))
	extents["time_end"] = object{"format": "RFC3339", "value": r.start.Add(25 * time.Hour)}
	one.call(400, http.MethodPut, path, with(r.watch(spot{}, ussURL), "extents", extents))

	sub := one.subscribe(with(r.watch(spot{}, ussURL), "extents", with(extents, "time_start", nil, "time_end", nil)))
	start := sub.Get("time_start.value").Time()
	require.True(t, start.Before(r.start))
	require.Equal(t, start.Add(24*time.Hour), sub.Get("time_end.value").Time())
	r.setClock(start.Add(25 * time.Hour))
	one, _ = twoRivals(r) // Its token has expired.
	one.call(404, http.MethodGet, sub.path, nil)
}

func TestAttachedSubscriptions(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	sub := one.subscribe(r.watch(spot{}, ussURL))
	on := func(id string, at spot) object { return with(r.intent(at), "subscription_id", id) }
	one.refused(400, on(sub.id, spot{eastM: 500}))
	one.refused(400, on(sub.id, spot{minute: 1}))
	one.refused(400, on(uuid.NewString(), spot{}))
	one.refused(400, with(on(sub.id, spot{}), "new_subscription", implicit))
	two.refused(403, on(sub.id, spot{}))
	f := one.create(on(sub.id, spot{}))
	require.Equal(t, f.id, one.call(200, http.MethodGet, sub.path, nil).Get("*.dependent_operational_intents.0").String())
	one.call(400, http.MethodDelete, sub.next, nil)
	for _, uncovering := range []spot{{eastM: 500}, {floorM: 10}, {minute: -1}, {minute: 6}} {
		one.call(400, http.MethodPut, sub.next, r.watch(uncovering, ussURL))
	}
	sub = one.write(200, sub.next, r.watch(spot{minute: 1}, ussURL))

	f = one.write(200, f.next, with(r.intent(spot{}), "new_subscription", implicit))
	one.call(200, http.MethodDelete, sub.next, nil)
	shared := f.Get("subscription_id").String()
	require.ElementsMatch(t, []string{shared + "=1"}, f.notified()[1:])
	later := one.create(on(shared, spot{eastM: 3000, minute: 30}))
	require.Equal(t, []string{shared + "=2"}, later.notified(), "it has grown")
	one.write(200, f.next, r.intent(spot{}))
	require.True(t, one.call(200, http.MethodGet, subscriptions+shared, nil).Get("*.implicit_subscription").Bool())

	r.setClock(r.start.Add(41 * time.Minute))
	one, _ = twoRivals(r) // Its token has expired.
	one.call(404, http.MethodGet, later.path, nil)
	one.call(404, http.MethodGet, subscriptions+shared, nil)
}

func TestAnUpdateMakesAnImplicitSubscriptionExplicit(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	f := one.create(with(r.intent(spot{}), "new_subscription", implicit))
	path := subscriptions + f.Get("subscription_id").String()
	one.write(200, path+"/"+one.call(200, http.MethodGet, path, nil).Get("*.version").String(), r.watch(spot{}, ussURL))
	one.call(200, http.MethodDelete, f.next, nil)
	require.False(t, one.call(200, http.MethodGet, path, nil).Get("*.implicit_subscription").Bool())
}

func TestAStandardClientPlansRoundANativeFlight(t *testing.T) {
	r := newRig(t)
	one, _ := twoRivals(r)
	e := r.reserve(spot{}, 7).Entry
	found := one.search(intents, spot{eastM: 212}).Get("0")
	require.Equal(t, []any{e.ID.String(), "airpact:bravo", hiddenOVN, "https://alpha.example"}, found.Get("[id,manager,ovn,uss_base_url]").Value())
	one.refused(409, r.intent(spot{eastM: 212}))

	path := "/uss/v1/operational_intents/" + e.ID.String()
	flight := one.call(200, http.MethodGet, path, nil).Get("operational_intent")
	require.JSONEq(t, `{"priority":7,"volumes":[`+string(r.volume(spot{}))+`]}`, flight.Get("details").Raw)
	require.JSONEq(t, strings.Replace(found.Raw, hiddenOVN, e.Token.String(), 1), flight.Get("reference").Raw)
	one.call(409, http.MethodGet, path+"/telemetry", nil)
	one.call(403, http.MethodDelete, intents+e.ID.String()+"/"+e.Token.String(), nil)

	f := one.create(with(r.intent(spot{eastM: 212}), "key", []string{flight.Get("reference.ovn").String()}))
	one.call(404, http.MethodGet, "/uss/v1/operational_intents/"+f.id, nil)
	require.Equal(t, f.id, r.reserve(spot{eastM: 300}, 0).Conflicts[0].ID.String())
}

func TestNativeChangesAreNotifiedAtListedHostsOnly(t *testing.T) {
	type post struct {
		*http.Request
		body gjson.Result
	}
	posts, stuck := make(chan post, 16), make(chan struct{})
	receiver := func() *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if strings.HasPrefix(r.URL.Path, "/stuck") {
				<-stuck
				return
			}
			posts <- post{r, gjson.ParseBytes(body)}
			w.WriteHeader(http.StatusNoContent)
		}))
		t.Cleanup(server.Close)
		return server
	}
	listed, unlisted := receiver(), receiver()
	defer close(stuck)
	r := newRig(t, func(c *charter.Charter) {
		c.Standard.NotificationHosts = map[string][]string{"alpha": {listed.Listener.Addr().String()}}
	})
	one, two := twoRivals(r)
	one.subscribe(r.watch(spot{}, unlisted.URL))
	two.subscribe(r.watch(spot{}, listed.URL+"/rival"))
	one.subscribe(r.watch(spot{}, listed.URL+"/stuck"))
	sub := one.subscribe(r.watch(spot{}, listed.URL+"/mine"))

	e := r.reserve(spot{}, 0).Entry
	r.native(func(basis uint64) index.Command { return &index.Activate{ID: e.ID, Basis: basis} })
	r.native(func(basis uint64) index.Command {
		return &index.Close{ID: e.ID, Basis: basis, State: index.Cancelled, Source: index.FromRaw}
	})
	for i, want := range []any{[]any{"Accepted", 1.0}, []any{"Activated", 2.0}, nil} {
		p := <-posts
		require.Equal(t, "/mine/uss/v1/operational_intents", p.URL.Path)
		require.True(t, strings.HasPrefix(p.Header.Get("Authorization"), "Bearer ey"))
		require.Equal(t, e.ID.String(), p.body.Get("operational_intent_id").String())
		require.Equal(t, want, p.body.Get("operational_intent.reference.[state,version]").Value())
		require.Equal(t, []any{object{"subscription_id": sub.id, "notification_index": float64(i + 1)}}, p.body.Get("subscriptions").Value())
	}
	require.Empty(t, posts)
}
