package e2e

// These tests put a real node between a standard USS and an authorisation server.

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rules/charter"
)

type object = map[string]any

// authorisationServer publishes its one key, and gives tokens to the client "node".
type authorisationServer struct {
	*httptest.Server
	key  atomic.Pointer[rsa.PrivateKey]
	down atomic.Bool
}

func newAuthorisationServer(t *testing.T) *authorisationServer {
	a := new(authorisationServer)
	a.rotate(t)
	a.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		id, secret, _ := r.BasicAuth()
		switch n := a.modulus(); {
		case a.down.Load():
			w.WriteHeader(http.StatusBadGateway)
		case r.URL.Path == "/keys":
			fmt.Fprintf(w, `{"keys":[{"kty":"RSA","kid":%q,"e":"AQAB","n":%q}]}`, n[:16], n)
		case id == "node" && secret == "secret" && r.FormValue("grant_type") == "client_credentials":
			fmt.Fprintf(w, `{"access_token":%q,"token_type":"Bearer","expires_in":600}`, a.mint(id, r.FormValue("audience"), r.FormValue("scope")))
		default:
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	t.Cleanup(a.Close)
	return a
}

func (a *authorisationServer) rotate(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	a.key.Store(key)
}

func (a *authorisationServer) modulus() string {
	return base64.RawURLEncoding.EncodeToString(a.key.Load().N.Bytes())
}

func (a *authorisationServer) mint(subject, audience, scope string) string {
	token := jwt.NewWithClaims(jwt.SigningMethodRS256, jwt.MapClaims{
		"iss": "ecosystem", "sub": subject, "aud": audience, "scope": scope, "exp": time.Now().Add(10 * time.Minute).Unix(),
	})
	token.Header["kid"] = a.modulus()[:16]
	text, _ := token.SignedString(a.key.Load())
	return text
}

func (a *authorisationServer) issued(r *http.Request) bool {
	_, err := jwt.Parse(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "),
		func(*jwt.Token) (any, error) { return a.key.Load().Public(), nil }, jwt.WithAudience("127.0.0.1"))
	return err == nil
}

// standardUSS tells its DSS no priority, and answers only callers that it trusts.
type standardUSS struct {
	*httptest.Server
	t        *testing.T
	dss      *pool.Node
	details  sync.Map
	notified atomic.Int64
}

func newStandardUSS(t *testing.T, dss *pool.Node, trusts func(*http.Request) bool) *standardUSS {
	u := &standardUSS{t: t, dss: dss}
	u.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch details, known := u.details.Load(path.Base(r.URL.Path)); {
		case !trusts(r):
			w.WriteHeader(http.StatusUnauthorized)
		case r.Method == http.MethodPost:
			u.notified.Add(1)
			w.WriteHeader(http.StatusNoContent)
		case known:
			fmt.Fprint(w, details)
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	t.Cleanup(u.Close)
	return u
}

func (u *standardUSS) call(bearer, method, path string, body object) (int, gjson.Result) {
	text, err := json.Marshal(body)
	require.NoError(u.t, err)
	request, err := http.NewRequest(method, u.dss.URL+path, bytes.NewReader(text))
	require.NoError(u.t, err)
	request.Header.Set("Authorization", "Bearer "+bearer)
	answer, err := http.DefaultClient.Do(request)
	require.NoError(u.t, err)
	defer answer.Body.Close()
	text, err = io.ReadAll(answer.Body)
	require.NoError(u.t, err)
	return answer.StatusCode, gjson.ParseBytes(text)
}

func extentOf(plan client.FlightRequest) object {
	v := plan.Volumes[0]
	altitude := func(m float64) object { return object{"value": m, "units": "M", "reference": "W84"} }
	return object{
		"time_start": object{"format": "RFC3339", "value": v.Start.UTC()}, "time_end": object{"format": "RFC3339", "value": v.End.UTC()},
		"volume": object{"altitude_lower": altitude(v.FloorM), "altitude_upper": altitude(v.CeilingM), "outline_circle": object{
			"center": object{"lng": v.Circle.Center[0], "lat": v.Circle.Center[1]}, "radius": object{"value": v.Circle.RadiusM, "units": "M"},
		}},
	}
}

// file returns the new intent's OVN.
func (u *standardUSS) file(bearer string, plan client.FlightRequest, priority int, key ...string) string {
	id := uuid.NewString()
	status, answer := u.call(bearer, http.MethodPut, "/dss/v1/operational_intent_references/"+id,
		object{"extents": []object{extentOf(plan)}, "state": "Accepted", "uss_base_url": u.URL, "key": key})
	require.Equal(u.t, http.StatusCreated, status, answer.Raw)
	reference := answer.Get("operational_intent_reference")
	u.details.Store(id, fmt.Sprintf(`{"operational_intent":{"reference":%s,"details":{"priority":%d}}}`, reference.Raw, priority))
	return reference.Get("ovn").String()
}

func (u *standardUSS) subscribe(bearer string, plan client.FlightRequest) {
	status, answer := u.call(bearer, http.MethodPut, "/dss/v1/subscriptions/"+uuid.NewString(),
		object{"extents": extentOf(plan), "uss_base_url": u.URL, "notify_for_operational_intents": true})
	require.Equal(u.t, http.StatusOK, status, answer.Raw)
}

func TestAnUnmodifiedUSSInAnEcosystem(t *testing.T) {
	t.Parallel()
	a := newAuthorisationServer(t)
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1], Edit: func(c *charter.Charter) {
		c.Standard.Issuers = []charter.Issuer{{
			Name: "ecosystem", Provider: c.Providers[0].ID, KeysURL: a.URL + "/keys", Priorities: map[string]int{"ambulance": 100},
		}}
	}})
	n := p.Nodes[0]
	require.NoError(t, os.WriteFile(filepath.Join(n.Dir, "token-server.json"),
		fmt.Appendf(nil, `{"token_url":%q,"client_id":"node","client_secret":"secret"}`, a.URL+"/token"), 0o600))
	require.NoError(t, p.Start(patient(t)))
	u := newStandardUSS(t, n, a.issued)
	as := func(subject string) string { return a.mint(subject, "127.0.0.1", "utm.strategic_coordination") }
	judged := func(bearer string) int {
		status, _ := u.call(bearer, http.MethodGet, "/aux/v1/validate_oauth", nil)
		return status
	}

	// Keys are fetched, change with no amendment, and outlast their server.
	a.down.Store(true)
	require.Equal(t, http.StatusServiceUnavailable, judged(as("uss")))
	a.down.Store(false)
	accepted := func() bool { return judged(as("uss")) == http.StatusOK }
	require.Eventually(t, accepted, time.Minute, 100*time.Millisecond)
	withdrawn := as("late")
	a.rotate(t)
	require.Eventually(t, accepted, time.Minute, 100*time.Millisecond)
	a.down.Store(true)
	require.Equal(t, http.StatusUnauthorized, judged(withdrawn))
	require.Equal(t, http.StatusOK, judged(as("other")))
	a.down.Store(false)

	// A priority is learned, and only a higher one goes over it.
	contested := plan(1)
	u.file(as("uss"), contested, 50)
	emergency := oneTry(t, n, n.Credentials().Provider)
	contested.Priority = 51
	eventually(t, "a higher priority is cleared", func() error {
		_, err := emergency.File(patient(t), "higher", contested)
		return err
	})
	_, err := emergency.Cancel(patient(t), "higher")
	require.NoError(t, err)
	contested.Priority = 50
	_, err = emergency.File(patient(t), "equal", contested)
	require.Equal(t, http.StatusConflict, client.StatusOf(err))

	// A native flight is notified, and a subject with a priority goes over it.
	u.subscribe(as("uss"), plan(2))
	flight := file(t, nodeClient(t, n), 2)
	require.Eventually(t, func() bool { return u.notified.Load() > 0 }, time.Minute, 10*time.Millisecond)
	_, details := u.call(as("ambulance"), http.MethodGet, "/uss/v1/operational_intents/"+flight.Reservation, nil)
	u.file(as("ambulance"), plan(2), 100, details.Get("*.reference.ovn").String())
	flight, err = nodeClient(t, n).Flight(patient(t), flight.ID)
	require.NoError(t, err)
	require.Len(t, flight.Flags, 1)
}

func TestASubjectHoldsNoMoreSkyThanItsLimit(t *testing.T) {
	t.Parallel()
	a := newAuthorisationServer(t)
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1], Edit: func(c *charter.Charter) {
		c.Standard.Issuers = []charter.Issuer{{Name: "ecosystem", Provider: c.Providers[0].ID, KeysURL: a.URL + "/keys"}}
	}})
	require.NoError(t, p.Start(patient(t)))
	n, start := p.Nodes[0], time.Now().Add(time.Hour)
	u := newStandardUSS(t, n, a.issued)
	// Each intent holds 3,142 km²·h, and the default limit is 5,000.
	put := func(subject string, lng float64) (int, gjson.Result) {
		v := client.Volume{Circle: &client.Circle{Center: client.LngLat{lng, 0}, RadiusM: 10_000}, CeilingM: 100, Start: start, End: start.Add(10 * time.Hour)}
		return u.call(a.mint(subject, "127.0.0.1", "utm.strategic_coordination"), http.MethodPut, "/dss/v1/operational_intent_references/"+uuid.NewString(),
			object{"extents": []object{extentOf(client.FlightRequest{Volumes: []client.Volume{v}})}, "state": "Accepted", "uss_base_url": u.URL})
	}
	require.Eventually(t, func() bool { status, _ := put("greedy", 1); return status == http.StatusCreated }, 10*time.Second, 50*time.Millisecond)
	status, answer := put("greedy", 2)
	require.Equal(t, http.StatusForbidden, status)
	require.Contains(t, answer.Get("message").String(), "held_km2_hours")
	status, _ = put("modest", 3)
	require.Equal(t, http.StatusCreated, status)

	admin, err := n.Client(n.Credentials().Provider)
	require.NoError(t, err)
	defer admin.Close()
	raised, err := admin.SetOperator(patient(t), "f3548:greedy", client.OperatorSettings{Limits: client.Limits{HeldKm2Hours: 7000}})
	require.NoError(t, err)
	require.InDelta(t, 3142, raised.Usage.HeldKm2Hours, 5)
	status, _ = put("greedy", 2)
	require.Equal(t, http.StatusCreated, status)
}
