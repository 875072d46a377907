package webhooks_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

var (
	acme      = provider.Caller{Operator: "acme"}
	owner     = provider.Caller{Operator: "@provider", Provider: true}
	emergency = provider.Caller{Operator: "@emergency", MaxPriority: 100}
)

// hangs is the status of a receiver that never answers.
const hangs = -1

// receiver follows the manual: it verifies each message, and ignores one whose sequence is not the highest yet.
type receiver struct {
	status   atomic.Int64
	verifier atomic.Pointer[standard.Webhook]
	// busy, if set, is run once before the next message is answered.
	busy atomic.Pointer[func()]

	mu       sync.Mutex
	tries    []string // their ids
	taken    []client.WebhookData
	sequence int64
	known    map[string]string
}

// world is a pool on a fake clock, whose network holds nothing but receivers. acme has the webhook "w" there.
type world struct {
	*testing.T
	*providertest.Pool
	*receiver
	// leader delivers unless a test says otherwise, and requests go to other.
	leader, other *providertest.Node
	credential    *client.Credential
	receivers     sync.Map // by host
}

func inPool(t *testing.T, test func(w *world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t}
		w.startPool()
		var err error
		w.credential, err = w.other.Issue(w.ctx(), owner, client.Credential{Operator: "acme"})
		require.NoError(t, err)
		w.allow("w.test", "second.test")
		w.receiver = w.register("w", acme, w.credential.Token)
		test(w)
	})
}

func (w *world) startPool() {
	outrankFreely := func(c *charter.Charter) { // Some tests make many flags with one huge emergency.
		c.Quotas.RivalQuotas = charter.RivalQuotas{OutrankingKm2: 1e6, OutrankingMinutes: 1e6, OutrankedFlights: 1e6}
	}
	w.Pool = providertest.New(w.T, providertest.Options{Nodes: 3, Charter: outrankFreely})
	w.leader, w.other = w.Node("alpha-1"), w.Node("alpha-3")
	for _, name := range []string{"alpha-1", "alpha-2", "alpha-3"} {
		w.Node(name).Reconfigure(w.T, func(c *provider.Config) { c.WebhookTransport = w })
	}
}

func (w *world) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(5 * time.Millisecond)
	found, _ := w.receivers.Load(request.URL.Host)
	r := found.(*receiver)
	body, _ := io.ReadAll(request.Body)
	var message client.WebhookMessage
	assert.NoError(w, r.verifier.Load().Verify(body, request.Header))
	assert.NoError(w, json.Unmarshal(body, &message))
	assert.Less(w, len(body), 100_000, "some web frameworks take no more")
	if busy := r.busy.Swap(nil); busy != nil {
		(*busy)()
	}
	status := int(r.status.Load())
	r.note(request.Header.Get("webhook-id"), message.Data, status == http.StatusOK)
	if status == hangs {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: status, Body: http.NoBody, Header: http.Header{"Location": {"https://second.test/"}}}, nil
}

func (r *receiver) note(id string, data client.WebhookData, takes bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tries = append(r.tries, id); !takes || data.Sequence <= r.sequence {
		return
	}
	r.sequence, r.taken = data.Sequence, append(r.taken, data)
	for _, f := range data.Flights {
		r.known[f.ID] = f.State
		for _, flag := range f.Flags {
			r.known[f.ID] += " " + flag.Reason
		}
	}
}

// since returns the ids of the tries, and the messages that were taken, since it was last called.
func (r *receiver) since() (tries []string, taken []client.WebhookData) {
	r.mu.Lock()
	defer r.mu.Unlock()
	tries, taken, r.tries, r.taken = r.tries, r.taken, nil, nil
	return tries, taken
}

func (r *receiver) heardOfAGap() bool {
	_, taken := r.since()
	return slices.ContainsFunc(taken, func(d client.WebhookData) bool { return d.Gap })
}

type flights = map[string]string

func (w *world) knows(r *receiver, want flights) {
	w.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	require.Equal(w, want, r.known)
}

// truth is what acme would read of its flights.
func (w *world) truth() flights {
	list, _, err := w.other.Flights(w.ctx(), acme, provider.Listing{})
	require.NoError(w, err)
	all := flights{}
	for _, f := range list {
		all[f.ID] = f.Entry.State.String()
		for _, flag := range f.Flags {
			all[f.ID] += " " + news.FlagReason(flag)
		}
	}
	return all
}

func (w *world) register(id string, c provider.Caller, token string) *receiver {
	r := &receiver{known: flights{}}
	r.status.Store(http.StatusOK)
	w.receivers.Store(id+".test", r)
	put, _, err := w.other.Webhooks.Put(w.ctx(), c, token, id, "https://"+id+".test/")
	require.NoError(w, err)
	verifier, err := standard.NewWebhook(put.Secret)
	require.NoError(w, err)
	r.verifier.Store(verifier)
	w.wait(2 * time.Second)
	require.True(w, r.heardOfAGap(), "it has heard nothing of the time before")
	return r
}

func (w *world) allow(hosts ...string) {
	w.ok(w.other.Webhooks.SetHosts(w.ctx(), owner, append([]string{}, hosts...)))
}

func (w *world) inspect() client.Webhook {
	shown, err := w.other.Webhooks.Get(w.ctx(), acme, "w")
	require.NoError(w, err)
	return shown
}

func (w *world) ok(_ any, err error) {
	w.Helper()
	require.NoError(w, err)
}

func (w *world) ctx() context.Context {
	ctx, cancel := context.WithTimeout(attempts.AsDuty(w.Context()), 4500*time.Millisecond)
	w.Cleanup(cancel)
	return ctx
}

func (w *world) wait(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// request is for an hour on one of a row of pads.
func (w *world) request(pad, priority int) *provider.Request {
	plan, err := geo.NewPlan([]geo.Volume{{
		Center: geo.LngLat{Lng: 0.05, Lat: 0.001 * float64(pad)}, RadiusM: 20, FloorM: 100, CeilingM: 150,
		Start: time.Now().UnixMicro(), End: time.Now().Add(time.Hour).UnixMicro(),
	}})
	require.NoError(w, err)
	return &provider.Request{Plan: plan, Priority: priority}
}

func (w *world) file(c provider.Caller, id string, pad int) {
	w.Helper()
	_, _, err := w.other.File(w.ctx(), c, id, w.request(pad, c.MaxPriority))
	require.NoError(w, err)
}

func (w *world) cancel(c provider.Caller, id string) {
	w.Helper()
	w.ok(w.other.Cancel(w.ctx(), c, id, ""))
}
