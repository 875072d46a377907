package f3548

// These hold the API to what the standard's definition, and its other implementations, lead a USS to expect.

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

func TestOnlyThoseWhoMayReadIntentsSubscribeToThem(t *testing.T) {
	r := newRig(t)
	viewer := r.client("alpha", "map", token.ConstraintProcessing)
	viewer.call(403, http.MethodPut, subscriptions+uuid.NewString(), r.watch(spot{}, ussURL))
	sub := viewer.subscribe(with(r.watch(spot{}, ussURL), "notify_for_operational_intents", false, "notify_for_constraints", true))
	viewer.call(403, http.MethodPut, sub.next, r.watch(spot{}, ussURL))
	both := with(r.watch(spot{}, ussURL), "notify_for_constraints", true)
	r.client("alpha", "map", token.StrategicCoordination).call(403, http.MethodPut, sub.next, both)
	r.client("alpha", "map", token.StrategicCoordination+" "+token.ConstraintProcessing).write(200, sub.next, both)
}

func (c client) mark(uss, availability string) {
	path := "/dss/v1/uss_availability/" + uss
	version := c.call(200, http.MethodGet, path, nil).Get("version").String()
	c.call(200, http.MethodPut, path, object{"availability": availability, "old_version": version})
}

func TestADownManagerOnlyReportsAndKeepsItsSky(t *testing.T) {
	for _, through := range providers { // An authority acts through alpha, and bravo is the manager's own.
		r := newRig(t)
		uss, arbiter := r.client("bravo", "uss", allScopes), r.client(through, "arbiter", allScopes)
		state := func(name string) object { return with(r.intent(spot{}), "state", name, "new_subscription", implicit) }
		f := uss.create(state("Accepted"))
		arbiter.mark("uss", "Down")
		uss.refused(412, r.intent(spot{eastM: 5000}))
		uss.call(412, http.MethodPut, f.next, state("Accepted"))
		uss.call(412, http.MethodPut, f.next, state("Activated"))
		uss.call(412, http.MethodDelete, f.next, nil)
		arbiter.refused(409, with(r.intent(spot{}), "key", []string{f.ovn()}))
		require.Len(t, r.reserve(spot{}, 0).Conflicts, 1)
		f = uss.write(200, f.next, state("Nonconforming"))
		arbiter.mark("uss", "Normal")
		uss.call(200, http.MethodDelete, f.next, nil)
	}
}

func TestARivalCannotGroundAManager(t *testing.T) {
	r := newRig(t)
	r.client("bravo", "arbiter", allScopes).mark("uss", "Down")
	r.client("alpha", "uss", allScopes).create(r.intent(spot{}))
}

func TestAnIntentMayStartActivated(t *testing.T) {
	r := newRig(t)
	one, two := twoRivals(r)
	one.refused(400, with(r.intent(spot{}), "state", "Activated"))
	activated := func() object { return with(r.intent(spot{}), "state", "Activated", "new_subscription", implicit) }
	f := one.create(activated())
	require.Equal(t, "Activated", two.search(intents, spot{}).Get("0.state").String())
	require.Equal(t, []string{f.id}, idsOf(two.refused(409, activated()).Get("missing_operational_intents")))
	require.Equal(t, []string{f.id}, idsOf(two.refused(409, with(activated(), "key", []string{f.ovn()})).Get("conflicting_operational_intents")))
	one.write(200, f.next, with(activated(), "state", "Nonconforming"))
}

func TestAnOutlineThatIsTooLargeGets413(t *testing.T) {
	r := newRig(t)
	uss := r.client("alpha", "uss", allScopes)
	circle, pastAnyRadius, pastAnyReach := r.geo(spot{}), r.geo(spot{}), r.geo(spot{})
	circle.RadiusM, pastAnyRadius.RadiusM = 60_000, 2*geo.MaxRadiusM
	pastAnyReach.Polygon = []geo.LngLat{{}, {Lng: 30}, {Lat: 30}}
	for _, v := range []geo.Volume{circle, pastAnyRadius, pastAnyReach} {
		wide := json.RawMessage(appendVolume(nil, v))
		for _, collection := range []string{intents, constraints, subscriptions} {
			uss.call(413, http.MethodPost, collection+"query", object{"area_of_interest": wide})
		}
		for _, collection := range []string{intents, constraints} {
			uss.call(413, http.MethodPut, collection+uuid.NewString(), with(r.intent(), "extents", []any{wide}))
		}
		uss.call(400, http.MethodPut, subscriptions+uuid.NewString(), with(r.watch(spot{}, ussURL), "extents", wide))
	}
}

// withClientCredentials gives alpha's node a token server, whose tokens name an account and not the client.
func withClientCredentials(t *testing.T, edits ...func(*charter.Charter)) *rig {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		text, err := issuerKeys()["alpha"].Mint("account-7", "127.0.0.1", token.StrategicCoordination, time.Now().Add(time.Hour))
		assert.NoError(t, err)
		w.Header().Set("Content-Type", "application/json")
		assert.NoError(t, json.NewEncoder(w).Encode(object{"access_token": text, "expires_in": 3600}))
	}))
	t.Cleanup(server.Close)
	source := &token.Server{URL: server.URL, ClientID: "node"}
	r := newRigWith(t, map[string]token.Source{"alpha": source}, func(c *charter.Charter) {
		c.Standard.NotificationHosts = map[string][]string{"alpha": {"127.0.0.1"}}
		c.Standard.Senders = map[string]string{"alpha": "account-7"}
		for _, edit := range edits {
			edit(c)
		}
	})
	require.Eventually(t, func() bool { _, learned := source.Subject(); return learned }, time.Minute, time.Millisecond)
	return r
}

func TestNativeNewsComesFromTheManagerOnRecord(t *testing.T) {
	senders := make(chan [2]string, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var said jwt.RegisteredClaims
		_, _, err := jwt.NewParser().ParseUnverified(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), &said)
		assert.NoError(t, err)
		body, _ := io.ReadAll(r.Body)
		senders <- [2]string{said.Subject, gjson.GetBytes(body, "operational_intent.reference.manager").String()}
	}))
	defer receiver.Close()
	for manager, r := range map[string]*rig{
		"account-7":     withClientCredentials(t),
		"airpact:bravo": newRig(t, func(c *charter.Charter) { c.Standard.NotificationHosts = map[string][]string{"alpha": {"127.0.0.1"}} }),
	} {
		uss := r.client("alpha", "uss", allScopes)
		id := r.reserve(spot{}, 0).Entry.ID.String()
		require.Equal(t, manager, uss.search(intents, spot{}).Get("0.manager").String())
		details := uss.call(200, http.MethodGet, "/uss/v1/operational_intents/"+id, nil)
		require.Equal(t, manager, details.Get("operational_intent.reference.manager").String())
		uss.subscribe(r.watch(spot{floorM: 100}, receiver.URL))
		r.reserve(spot{floorM: 100}, 0)
		for _, name := range <-senders {
			require.Equal(t, manager, name)
		}
	}
}

func TestARivalsNodeNamesTheSenderThatTheCharterLists(t *testing.T) {
	r := withClientCredentials(t)
	r.reserve(spot{}, 0)
	managerAtBravo := func(home string) string {
		return r.client(home, "uss", allScopes).at("bravo").search(intents, spot{}).Get("0.manager").String()
	}
	require.Equal(t, "account-7", managerAtBravo("alpha"))
	require.Equal(t, "airpact:bravo", managerAtBravo("bravo"))
}

func TestARivalsNodeAsksForASenderThatTheCharterLacks(t *testing.T) {
	r := withClientCredentials(t, func(c *charter.Charter) { c.Standard.Senders = nil })
	r.reserve(spot{}, 0)
	uss := r.client("alpha", "uss", allScopes).at("bravo")
	require.Eventually(t, func() bool { return r.nodes["bravo"].server.senderOf("alpha") != "" }, time.Minute, time.Millisecond)
	require.Equal(t, "account-7", uss.search(intents, spot{}).Get("0.manager").String())
}

func TestASubscriptionThatIsUpdatedWithNoStartBeginsNow(t *testing.T) {
	atBothVersions(t, func(r *rig, gated bool) {
		one, _ := twoRivals(r)
		var extents object
		require.NoError(r, json.Unmarshal(r.volume(spot{}), &extents))
		delete(extents, "time_start")
		updated := one.write(200, one.subscribe(r.watch(spot{}, ussURL)).next, with(r.watch(spot{}, ussURL), "extents", extents))
		require.Equal(r, gated, updated.Get("time_start.value").Time().Before(r.start))
	})
}

func TestTomorrowsSubscriptionCanBeUpdatedWithNoTimes(t *testing.T) {
	atBothVersions(t, func(r *rig, _ bool) {
		one, _ := twoRivals(r)
		var extents object
		require.NoError(r, json.Unmarshal(r.volume(spot{}), &extents))
		tomorrow := r.watch(spot{minute: 26 * 60}, ussURL)
		one.write(200, one.subscribe(tomorrow).next, with(tomorrow, "extents", object{"volume": extents["volume"]}))
	})
}
