package f3548

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

func TestOnlyGoodTokensAreTaken(t *testing.T) {
	r := newRig(t, func(c *charter.Charter) { c.Standard.Issuers[1].Subjects = []string{"two"} })
	sign := func(method jwt.SigningMethod, key any, pairs ...any) client {
		claims := object{"iss": "alpha", "sub": "one", "aud": "alpha.example", "scope": allScopes, "exp": time.Now().Add(time.Minute).Unix()}
		text, err := jwt.NewWithClaims(method, jwt.MapClaims(with(claims, pairs...))).SignedString(key)
		require.NoError(t, err)
		return client{r, "alpha", text}
	}
	rs256, alpha, bravo := jwt.SigningMethodRS256, issuerKeys()["alpha"], issuerKeys()["bravo"]
	for _, bad := range []client{
		{r, "alpha", ""}, {r, "alpha", "a.b.c"}, sign(rs256, bravo.Key), sign(jwt.SigningMethodHS256, []byte(alpha.public)),
		sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType), sign(rs256, alpha.Key, "iss", "nobody"),
		sign(rs256, alpha.Key, "aud", "bravo.example"), sign(rs256, alpha.Key, "exp", nil),
		sign(rs256, alpha.Key, "exp", time.Now().Add(-time.Minute).Unix()), sign(rs256, alpha.Key, "exp", time.Now().Add(2*time.Hour).Unix()),
		sign(rs256, alpha.Key, "sub", ""), sign(rs256, alpha.Key, "sub", "airpact:alpha"), sign(rs256, alpha.Key, "sub", "two"),
		sign(rs256, bravo.Key, "iss", "bravo"),
	} {
		bad.refused(401, r.intent(spot{}))
	}
	sign(rs256, alpha.Key).create(r.intent(spot{}))

	verifier, text := token.NewVerifier(r.nodes["alpha"].machine.Index().Charter(), "alpha", nil), sign(rs256, alpha.Key).bearer
	_, err := verifier.Verify(text, time.Now())
	require.NoError(t, err)
	_, err = verifier.Verify(text, time.Now().Add(2*time.Minute))
	require.ErrorIs(t, err, jwt.ErrTokenExpired, "a remembered token still expires")
}

func TestOneWrongClockMisjudgesNoToken(t *testing.T) {
	const day = 24 * time.Hour
	r := newRig(t)
	expired, err := issuerKeys()["alpha"].Mint("one", "pool.example", allScopes, time.Now().Add(time.Minute-day))
	require.NoError(t, err)
	good, stale := r.client("alpha", "one", allScopes), client{r, "alpha", expired}

	r.nodes["alpha"].ahead.Store(int64(-day))
	stale.refused(401, r.intent(spot{}))
	good.create(with(r.intent(spot{}), "requested_ovn_suffix", uuid.Must(uuid.NewV7()).String()))

	r.nodes["alpha"].ahead.Store(int64(day))
	stale.refused(401, r.intent(spot{}))
	good.refused(503, r.intent(spot{}))

	// A node that is cut off may be far behind the pool's time, as it is after losing its disk.
	later, err := issuerKeys()["alpha"].Mint("one", "pool.example", allScopes, time.Now().Add(day/2))
	require.NoError(t, err)
	client{r, "alpha", later}.refused(401, r.intent(spot{}))
	r.mu.Lock()
	r.nodes["alpha"].cut = true
	r.mu.Unlock()
	client{r, "alpha", later}.refused(503, r.intent(spot{}))
}

func TestAFastClockHidesNoSubscriptionAndCallsNoIntentPast(t *testing.T) {
	r := newRig(t)
	r.start = time.Now().Truncate(time.Second)
	one, area := r.client("alpha", "one", allScopes), r.volume(spot{})
	bearer, err := issuerKeys()["alpha"].Mint("one", "pool.example", allScopes, time.Now().Add(50*time.Minute))
	require.NoError(t, err)
	one.bearer = bearer
	one.call(200, "PUT", "/dss/v1/subscriptions/"+uuid.NewString(),
		map[string]any{"extents": area, "uss_base_url": "https://one.example", "notify_for_operational_intents": true})

	r.nodes["alpha"].ahead.Store(int64(20 * time.Minute))
	found := one.call(200, "POST", "/dss/v1/subscriptions/query", map[string]any{"area_of_interest": area})
	require.Len(t, found.Get("subscriptions").Array(), 1)
	one.create(r.intent(spot{}))
}

func TestEachCallNeedsItsScope(t *testing.T) {
	r, id := newRig(t), uuid.NewString()
	scopes := map[string]string{
		"SC": token.StrategicCoordination, "SA": token.ConformanceMonitoring, "CM": token.ConstraintManagement,
		"CP": token.ConstraintProcessing, "AA": token.Arbitration,
	}
	for name, scope := range scopes {
		c := r.client("alpha", "one", scope)
		for _, call := range []struct {
			method, path, scopes string
			status               int
		}{
			{"GET", intents + id, "SC SA", 404}, {"PUT", intents + id, "SC SA", 400}, {"DELETE", intents + id + "/x", "SC SA", 404},
			{"POST", constraints + "query", "CM CP", 400}, {"PUT", constraints + id, "CM", 400}, {"DELETE", constraints + id + "/x", "CM", 404},
			{"GET", subscriptions + id, "SC CP", 404}, {"PUT", subscriptions + id, "SC CP", 400},
			{"GET", "/dss/v1/uss_availability/x", "AA SC SA", 200}, {"PUT", "/dss/v1/uss_availability/x", "AA", 400},
			{"POST", "/dss/v1/reports", "SC SA CM CP AA", 400}, {"GET", "/uss/v1/operational_intents/" + id, "SC SA", 404},
			{"GET", "/aux/v1/pool", "", 0},
		} {
			if !strings.Contains(call.scopes, name) {
				call.status = http.StatusForbidden
			}
			c.call(call.status, call.method, call.path, object{})
		}
	}
}

func TestReportsVersionsAndThePool(t *testing.T) {
	r := newRig(t)
	c := r.client("alpha", "one", allScopes+" "+token.ReadPool+" "+token.ReadVersions)
	exchange := object{
		"url": ussURL, "method": "GET", "recorder_role": "Client", "request_source": "one",
		"request_time": object{"format": "RFC3339", "value": "2027-01-01T00:00:00Z"},
	}
	report := c.call(201, http.MethodPost, "/dss/v1/reports", object{"exchange": exchange})
	require.Equal(t, exchange, report.Get("exchange").Value())
	require.NotEmpty(t, report.Get("report_id").String())
	require.Equal(t, "airpact/v1", client{r, "alpha", ""}.call(200, http.MethodGet, "/aux/v1/version", nil).Get("version").String())
	require.Equal(t, "airpact/v1", c.call(200, http.MethodGet, "/versions/dss", nil).Get("system_version").String())
	require.Equal(t, "test", c.at("bravo").call(200, http.MethodGet, "/aux/v1/pool", nil).Get("dar_id").String())
	c.call(200, http.MethodGet, "/aux/v1/validate_oauth?owner=one", nil)
	c.call(403, http.MethodGet, "/aux/v1/validate_oauth?owner=two", nil)
}

func TestANodeThatHasJustStartedWaitsForTheTimeToJudgeAToken(t *testing.T) {
	r := newRig(t)
	uss, n := r.client("alpha", "uss", allScopes), r.nodes["alpha"]
	n.server.Proposer.FollowPresent(t.Context())
	var readings sync.WaitGroup
	defer readings.Wait()
	ownClock, first := n.server.Now, sync.OnceFunc(func() {
		readings.Go(func() {
			for range 2 {
				for _, id := range providers {
					r.apply(id, index.Encode(&index.Clock{Now: time.Now().UnixMicro(), Heard: n.machine.Index().Present()}))
				}
			}
		})
	})
	n.server.Now = func() time.Time { // The readings come while the token is being judged.
		first()
		return ownClock()
	}
	uss.search(intents, spot{})
}
