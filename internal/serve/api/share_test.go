package api

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/base/backlog"
	"github.com/airpact/airpact/internal/base/compact"
)

// exhaust has an operator hold all that it may of what take takes, until the test ends.
func (n *testNode) exhaust(t *testing.T, token string, take func(*admission.Ticket) error) {
	caller, err := n.Authenticate(t.Context(), token)
	require.NoError(t, err)
	for err == nil {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		ticket := &admission.Ticket{Context: ctx}
		t.Cleanup(cancel)
		t.Cleanup(ticket.Leave)
		require.NoError(t, ticket.Enter(n.server.scheduler, admission.Caller{Name: caller.Operator}, Write))
		err = take(ticket)
	}
}

func emergencyAt(number int) client.FlightRequest {
	return client.FlightRequest{Volumes: []client.Volume{pad(number)}, Priority: 1}
}

func TestOnlyAnOperatorsOwnOrdinaryPlansWaitBehindItsWrites(t *testing.T) {
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	file(t, n.emergency, "old", plan(pad(0)))
	n.exhaust(t, n.Credentials.Emergency, (*admission.Ticket).Place)
	refusal := failure(t, 429, errOf(n.emergency.File(ctx, "new", plan(pad(1)))))
	require.Equal(t, []any{"over_share", time.Second}, []any{refusal.Code, refusal.RetryAfter})
	undecodable := client.Request{Method: http.MethodPut, Path: "/v1/flights/new", Body: []byte(`{"volumes":7,"details":{"priority":1}}`)}
	failure(t, 429, n.emergency.Do(ctx, undecodable, nil)) // So an ordinary plan is not decoded ahead of its place.
	file(t, n.emergency, "new", emergencyAt(1))
	long := emergencyAt(4) // It is sent in the compact form.
	long.Volumes = slices.Repeat(long.Volumes, compact.LeastVolumes)
	file(t, n.emergency, "long", long)
	require.NoError(t, errOf(n.emergency.Activate(ctx, "new")))
	require.NoError(t, errOf(n.emergency.Cancel(ctx, "old")))
	require.NoError(t, errOf(n.emergency.Query(ctx, pad(0).Area())))
	file(t, n.operator, "new", plan(pad(2)))
	n.IndexLog.Cut(true)
	failure(t, 503, errOf(n.emergency.File(ctx, "newer", plan(pad(3)))))
}

func TestCostlyRequestsHoldUpOnlyTheirOperatorsCostlyOnes(t *testing.T) {
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	corridor, wide := plan(slices.Repeat([]client.Volume{pad(0)}, 1000)...), client.Area{Circle: &client.Circle{RadiusM: 50_000}}
	n.exhaust(t, n.Credentials.Operator, (*admission.Ticket).WorkLong)
	failure(t, 429, errOf(n.operator.File(ctx, "corridor", corridor)))
	failure(t, 429, errOf(n.operator.Query(ctx, wide)))
	file(t, n.operator, "hop", plan(pad(1)))
	require.NoError(t, errOf(n.operator.Query(ctx, pad(0).Area())))
	file(t, n.owner, "corridor", corridor)
	require.NoError(t, errOf(n.owner.Query(ctx, wide)))
}

func TestStalledUploadsHoldNoTurn(t *testing.T) {
	t.Parallel()
	n := serveOne(t)
	lengths := slices.Concat(slices.Repeat([]int{MaxBodyBytes}, 4), slices.Repeat([]int{1000}, 300))
	// All must be open before the first one's time is up. In turn, each dial could wait 10 ms for a busy program to look at the network.
	var opening sync.WaitGroup
	for i, length := range lengths {
		opening.Go(func() {
			conn, err := net.Dial("tcp", n.web.Listener.Addr().String())
			if !assert.NoError(t, err) {
				return
			}
			t.Cleanup(func() { _ = conn.Close() })
			_, err = fmt.Fprintf(conn, "PUT /v1/flights/%d HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n{ ",
				i, n.Credentials.Operator, length)
			assert.NoError(t, err)
		})
	}
	opening.Wait()
	stalled := func() bool { return n.server.scheduler.InProgress(Write) == len(lengths) }
	require.Eventually(t, stalled, 3*time.Second, time.Millisecond)
	file(t, n.operator, "hop", plan(pad(0)))
	file(t, n.operator, "corridor", plan(slices.Repeat([]client.Volume{pad(1)}, 1000)...))
}

func TestAnOperatorIsHeldToItsRateAndStreams(t *testing.T) {
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	issued, err := n.owner.IssueCredential(ctx, client.CredentialRequest{Operator: "acme", MaxPriority: 1})
	require.NoError(t, err)
	require.NoError(t, errOf(n.owner.SetOperator(ctx, "acme", client.OperatorSettings{Limits: client.Limits{RequestsPerSecond: 2, Streams: 1}})))
	acme := n.owner.WithToken(issued.Token)
	file(t, acme, "old", plan(pad(0)))
	require.NoError(t, subscribeAt(0)(ctx, acme))
	stream, err := acme.Events(ctx, client.EventOptions{})
	require.NoError(t, err)
	defer stream.Close()
	require.Contains(t, failure(t, 429, errOf(acme.Events(ctx, client.EventOptions{}))).Message, "limit")

	for err == nil {
		_, err = acme.Query(ctx, pad(0).Area())
	}
	require.Contains(t, failure(t, 429, err).Message, "requests_per_second")
	file(t, acme, "emergency", emergencyAt(1))
	require.NoError(t, errOf(acme.Cancel(ctx, "old")))
}

func TestAnAnswerSaysWhetherItWaitedForItsTurn(t *testing.T) {
	t.Parallel()
	n := serveOne(t)
	n.server.Handle("GET /waits/{for}", Route{Access: Public, Serve: func(ctx context.Context, c *Call) error {
		wait, err := time.ParseDuration(c.Request.PathValue("for"))
		c.ticket.Add(admission.Turn, wait)
		return cmp.Or(err, answerEmpty(ctx, c))
	}})
	for wait, want := range map[string]string{"1ms": "", "20ms": "1"} {
		w := httptest.NewRecorder()
		n.server.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/waits/"+wait, nil))
		require.Equal(t, want, w.Header().Get(backlog.WaitedHeader), wait)
	}
}

func TestOnlyAPlainWriteIsToldOfItsOperatorsBookedRepeats(t *testing.T) {
	t.Parallel()
	n := serveOne(t)
	n.server.Handle("PUT /full", Route{Class: Write, Serve: func(_ context.Context, c *Call) error {
		for range 100_000 {
			c.ticket.BookRepeat()
		}
		return admission.ErrOverloaded
	}})
	plain, err := http.ReadResponse(bufio.NewReader(n.begin(t, "PUT /full", n.Credentials.Operator, 0)), nil)
	require.NoError(t, err)
	defer plain.Body.Close()
	require.Equal(t, http.StatusTooManyRequests, plain.StatusCode)
	require.NotContains(t, []string{"", "1"}, plain.Header.Get("Retry-After"))
	stated := failure(t, 429, n.operator.Do(t.Context(), client.Request{Method: http.MethodPut, Path: "/full"}, nil))
	require.Equal(t, time.Second, stated.RetryAfter)
}
