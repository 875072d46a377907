package f3548

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/golang-jwt/jwt/v5"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

const (
	intents       = "/dss/v1/operational_intent_references/"
	constraints   = "/dss/v1/constraint_references/"
	subscriptions = "/dss/v1/subscriptions/"
	ussURL        = "https://uss.example"
	allScopes     = token.StrategicCoordination + " " + token.ConformanceMonitoring + " " + token.ConstraintManagement + " " + token.Arbitration
)

var providers = []string{"alpha", "bravo"}

type issuerKey struct {
	*token.Signer
	public string
}

var issuerKeys = sync.OnceValue(func() map[string]issuerKey {
	keys := map[string]issuerKey{}
	for _, id := range providers {
		private, public, _ := token.NewKey()
		key, _ := jwt.ParseRSAPrivateKeyFromPEM(private)
		keys[id] = issuerKey{&token.Signer{Issuer: id, Key: key}, public}
	}
	return keys
})

// definition is the standard's OpenAPI file, if AIRPACT_F3548_OPENAPI names it. Answers are then held to it.
var definition = sync.OnceValues(func() (routers.Router, error) {
	path := os.Getenv("AIRPACT_F3548_OPENAPI")
	if path == "" {
		return nil, nil
	}
	doc, err := openapi3.NewLoader().LoadFromFile(path)
	if err != nil {
		return nil, err
	}
	doc.Servers = nil
	return legacy.NewRouter(doc, openapi3.DisableExamplesValidation(), openapi3.DisableSchemaDefaultsValidation())
})

// rig is a pool of two providers with one node each, whose log applies every command at once.
type rig struct {
	*testing.T
	mu    sync.Mutex
	nodes map[string]*testNode
	// start is when the test's volumes begin.
	start time.Time
}

type testNode struct {
	rig      *rig
	provider string
	machine  *registry.Machine
	api      *api.Server
	server   *Server
	book     testBook
	onStream func(string, net.Conn)
	cut      bool
	// dialing, if set, runs before each dial.
	dialing func()
	// unapplied, if set, runs once before the next barrier or command, as if the node had lagged behind its writes.
	unapplied func()
	// uncertified holds up whatever waits for a fourth provider.
	uncertified atomic.Bool
	// ahead is how fast its clock is.
	ahead atomic.Int64
	// undos counts the times that it has undone entries.
	undos atomic.Int64
	// forkedAt, if set, is the position from which the log is another than it was.
	forkedAt atomic.Uint64
	// offDuty says that a sibling notifies, and leaderless that the pool is electing a leader.
	offDuty, leaderless atomic.Bool
	// stop ends the server's Run.
	stop func()
}

func newRig(t *testing.T, edits ...func(*charter.Charter)) *rig {
	return newRigWith(t, nil, edits...)
}

// newRigWith gives some providers' nodes another source of tokens than their own key.
func newRigWith(t *testing.T, tokens map[string]token.Source, edits ...func(*charter.Charter)) *rig {
	r := &rig{T: t, nodes: map[string]*testNode{}, start: time.Now().Add(time.Hour).Truncate(time.Second)}
	var members []charter.Provider
	var standard charter.Standard
	for _, id := range providers {
		members = append(members, charter.Provider{ID: id, Key: providertest.Key(id).Public().(ed25519.PublicKey), MaxPriority: 100, Nodes: []charter.Node{{
			Name: id, PeerAddr: "127.0.0.1:1", URL: "https://" + id + ".example", Key: providertest.Key(id + "-1").Public().(ed25519.PublicKey),
		}}})
		standard.Issuers = append(standard.Issuers, charter.Issuer{Name: id, Provider: id, PublicKeyPEM: issuerKeys()[id].public, Audiences: []string{"pool.example"}})
	}
	pact, err := charter.New("test", time.Millisecond, members)
	require.NoError(t, err)
	pact.Standard, pact.Authorities = standard, []charter.Authority{{ID: "fire", Provider: "alpha"}}
	for _, edit := range edits {
		edit(pact)
	}
	listed := pact.Standard.NotificationHosts
	pact.Standard.NotificationHosts = map[string][]string{}
	for _, id := range providers { // As in a local pool.
		pact.Standard.NotificationHosts[id] = append([]string{charter.OthersUntold}, listed[id]...)
	}
	for _, id := range providers {
		x, err := index.New(pact)
		require.NoError(t, err)
		n := &testNode{rig: r, provider: id, machine: registry.New(x, id)}
		logger := providertest.Logger(t)
		n.api, r.nodes[id] = api.New(api.Config{Index: x, IndexLog: n, BookLog: n, Logger: logger}), n
		now := func() time.Time { return time.Now().Add(time.Duration(n.ahead.Load())) }
		frozen := func() time.Time { return time.UnixMicro(x.Present()) } // Only setClock moves this pool's time.
		s := New(Config{
			Node: id, Provider: id, Version: "v1", Registry: n.machine, Log: n, Network: n, Notifies: func() bool { return !n.offDuty.Load() },
			Undos: n.Undos, Book: &n.book,
			Tokens: cmp.Or[token.Source](tokens[id], issuerKeys()[id].Signer), Now: now, Logger: logger, Proposer: &attempts.Proposer{Provider: id, Index: x, Log: n, Now: frozen},
		}, n.api)
		n.server = s
	}
	for _, n := range r.nodes { // They call each other.
		s := n.server
		var running sync.WaitGroup
		life, stop := context.WithCancel(t.Context())
		n.stop = stop
		running.Go(func() { s.Run(life) })
		running.Go(func() { s.Proposer.Run(t.Context()) })
		t.Cleanup(running.Wait)
	}
	r.setClock(time.Now())
	r.awaitNotifiers()
	return r
}

func (r *rig) awaitNotifiers() {
	for _, n := range r.nodes {
		require.Eventually(r, n.machine.HasListener, time.Minute, time.Millisecond)
	}
}

func plainOverlap(c *charter.Charter) { c.Standard.PlainOverlap = true }

// apply returns the result at the party's own node, once all nodes agree.
func (r *rig) apply(party string, command []byte) (result any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, n := range r.nodes {
		if got := n.machine.Apply(party, n.machine.Prepare(party, command)); id == party {
			result = got
		}
	}
	if r.nodes["alpha"].machine.Hash() != r.nodes["bravo"].machine.Hash() {
		r.Error("the nodes' states differ")
	}
	return result
}

func (r *rig) setClock(now time.Time) {
	for range 2 { // Clocks that have jumped are read again before pool time follows.
		for _, id := range providers {
			r.apply(id, index.Encode(&index.Clock{Now: now.UnixMicro()}))
		}
	}
}

// native applies a command of bravo's to the index.
func (r *rig) native(build func(basis uint64) index.Command) *index.Verdict {
	return r.apply("bravo", index.Encode(build(r.nodes["bravo"].machine.Index().Seq()))).(*index.Verdict)
}

func (r *rig) reserve(at spot, priority int, key ...index.Token) *index.Verdict {
	plan, err := geo.NewPlan([]geo.Volume{r.geo(at)})
	require.NoError(r, err)
	return r.native(func(basis uint64) index.Command {
		return &index.Commit{ID: index.ID(uuid.New()), Basis: basis, Source: index.FromRaw, Plan: plan, Priority: priority, Key: key}
	})
}

type applied struct{ result any }

func (a applied) Wait(context.Context) (any, error) { return a.result, nil }

func (n *testNode) Submit(command []byte, _ replica.Class) (replica.Pending, error) {
	n.catchUp()
	return applied{n.rig.apply(n.provider, command)}, nil
}

func (n *testNode) SubmitSince(_ int, command []byte, class replica.Class) (replica.Pending, error) {
	return n.Submit(command, class)
}

func (n *testNode) Undos() int { return int(n.undos.Load()) }

func (n *testNode) Relieve(string) {}
func (n *testNode) Resets() int    { return 0 }

func (n *testNode) Branch(seq uint64) (uint64, bool) {
	from := n.forkedAt.Load()
	return either(from != 0 && seq >= from, ^seq, seq), true
}

func (n *testNode) Available() error {
	n.rig.mu.Lock()
	defer n.rig.mu.Unlock()
	if n.cut {
		return replica.ErrNoMajority
	}
	return nil
}

// Barrier and Dial end the request's turn, as real waits do. A node with two processors
// gives an operator one turn, which the requests of unapplied and dialing need.
func (n *testNode) Barrier(ctx context.Context) error {
	admission.Of(ctx).Rest()
	n.catchUp()
	return n.Available()
}

// JoinRound makes the node its own round, whose barrier begins only with the wait.
func (n *testNode) JoinRound() replica.Round { return n }

func (n *testNode) Wait(ctx context.Context) error { return n.Barrier(ctx) }

func (n *testNode) catchUp() {
	if writes := n.unapplied; writes != nil {
		n.unapplied = nil
		writes()
	}
}

func (n *testNode) Status() replica.Status { return replica.Status{Ready: !n.leaderless.Load()} }
func (n *testNode) Post(string, []byte)    {}
func (n *testNode) Push(string)            {}

func (n *testNode) Listen(_ func(string, string, []byte), _ func(string), onStream func(string, net.Conn)) {
	n.onStream = onStream
}

func (n *testNode) Dial(ctx context.Context, to string) (net.Conn, error) {
	admission.Of(ctx).Rest()
	if n.rig.nodes[to].Available() != nil {
		return nil, errors.New("unreachable")
	}
	n.rig.mu.Lock()
	dialing := n.dialing
	n.rig.mu.Unlock()
	if dialing != nil {
		dialing()
	}
	near, far := net.Pipe()
	go n.rig.nodes[to].onStream(n.provider, far)
	return near, nil
}

// client is a subject with a token, at one node.
type client struct {
	*rig
	node, bearer string
}

func (r *rig) client(provider, subject, scopes string) client {
	now := time.UnixMicro(max(time.Now().UnixMicro(), r.nodes[provider].machine.Index().Now()))
	bearer, err := issuerKeys()[provider].Mint(subject, "pool.example", scopes, now.Add(time.Minute))
	require.NoError(r, err)
	return client{r, provider, bearer}
}

func (c client) at(node string) client {
	c.node = node
	return c
}

// call requires the status, and returns the answer.
func (c client) call(status int, method, path string, body any) gjson.Result {
	c.Helper()
	text, ok := body.([]byte)
	if !ok && body != nil {
		text, _ = json.Marshal(body)
	}
	request, w := httptest.NewRequest(method, path, bytes.NewReader(text)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+c.bearer)
	c.nodes[c.node].api.ServeHTTP(w, request)
	require.Equal(c, status, w.Code, "%s %s: %s", method, path, w.Body)
	require.True(c, json.Valid(w.Body.Bytes()), w.Body.String())
	answer := gjson.ParseBytes(w.Body.Bytes())
	require.Equal(c, status >= 400, answer.Get("message").String() != "")

	router, err := definition()
	require.NoError(c, err)
	if router != nil {
		if route, _, err := router.FindRoute(request); err == nil {
			output := &openapi3filter.ResponseValidationInput{
				RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: route}, Status: w.Code, Header: w.Header(),
			}
			require.NoError(c, openapi3filter.ValidateResponse(c.Context(), output.SetBodyBytes(w.Body.Bytes())))
		}
	}
	return answer
}

// spot is a circle of 100 m, so many metres east, with a floor and a start in minutes. It is 30 m high and lasts ten.
type spot struct{ eastM, floorM, minute float64 }

func (r *rig) geo(at spot) geo.Volume {
	start := r.start.Add(time.Duration(at.minute * float64(time.Minute)))
	return geo.Volume{
		Center: geo.LngLat{Lng: 10 + at.eastM/111_320}, RadiusM: 100, FloorM: at.floorM, CeilingM: at.floorM + 30,
		Start: start.UnixMicro(), End: start.Add(10 * time.Minute).UnixMicro(),
	}
}

func (r *rig) volume(at spot) json.RawMessage { return appendVolume(nil, r.geo(at)) }

func (r *rig) intent(spots ...spot) object {
	var extents []json.RawMessage
	for _, at := range spots {
		extents = append(extents, r.volume(at))
	}
	return object{"extents": extents, "state": "Accepted", "uss_base_url": ussURL}
}

func with(o object, pairs ...any) object {
	for i := 0; i < len(pairs); i += 2 {
		o[pairs[i].(string)] = pairs[i+1]
	}
	return o
}

var implicit = object{"uss_base_url": ussURL}

// filed is a reference or a subscription, as its last write left it.
type filed struct {
	gjson.Result
	answer         gjson.Result
	path, id, next string // next is the path of its next change
}

func (c client) write(status int, path string, body object) filed {
	c.Helper()
	answer := c.call(status, http.MethodPut, path, body)
	own := answer.Get("*_reference")
	version := own.Get("ovn")
	if !own.Exists() {
		own = answer.Get("subscription")
		version = own.Get("version")
	}
	id := own.Get("id").String()
	path = path[:strings.Index(path, id)+len(id)]
	return filed{own, answer, path, id, path + "/" + version.String()}
}

func (c client) create(body object) filed {
	c.Helper()
	return c.write(http.StatusCreated, intents+uuid.NewString(), body)
}

func (c client) refused(status int, body object) gjson.Result {
	c.Helper()
	return c.call(status, http.MethodPut, intents+uuid.NewString(), body)
}

func (f filed) ovn() string { return f.Get("ovn").String() }

func (r *rig) watch(at spot, url string) object {
	return object{"extents": r.volume(at), "uss_base_url": url, "notify_for_operational_intents": true}
}

func (c client) subscribe(body object) filed {
	c.Helper()
	return c.write(http.StatusOK, subscriptions+uuid.NewString(), body)
}

func (c client) search(collection string, at spot) gjson.Result {
	c.Helper()
	return c.call(http.StatusOK, http.MethodPost, collection+"query", object{"area_of_interest": c.volume(at)}).Get("*s")
}

func idsOf(list gjson.Result) []string {
	ids := []string{}
	for _, item := range list.Array() {
		ids = append(ids, item.Get("id").String())
	}
	return ids
}

// notified gives "subscription=index" for all those that an answer says to notify.
func (f filed) notified() (all []string) {
	for _, s := range f.answer.Get("subscribers.#.subscriptions|@flatten").Array() {
		all = append(all, fmt.Sprint(s.Get("subscription_id"), "=", s.Get("notification_index")))
	}
	return all
}

func (n *testNode) IsCertified(uint64) bool { return !n.uncertified.Load() }
func (n *testNode) AwaitCertified(ctx context.Context, _ uint64) error {
	for n.uncertified.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}
