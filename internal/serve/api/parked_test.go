package api

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// parkedCount is how many calls are on the node's lists.
func (n *testNode) parkedCount() (calls int) {
	n.server.parked.mu.Lock()
	defer n.server.parked.mu.Unlock()
	for _, l := range n.server.parked.lists {
		calls += len(l.jobs) + len(l.bookJobs)
	}
	return calls
}

// park sends a request, and returns once it is on a list.
func (n *testNode) park(t *testing.T, path, token string, area client.Area) net.Conn {
	body, err := json.Marshal(client.QueryRequest{Area: area})
	require.NoError(t, err)
	before, conn := n.parkedCount(), n.begin(t, "POST "+path, token, len(body))
	_, err = conn.Write(body)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return n.parkedCount() > before }, time.Minute, time.Millisecond)
	return conn
}

func TestEachCallOnAListGetsItsOwnFreshAnswerAndNoneHoldsUpAnother(t *testing.T) {
	h := newHolder(t)
	far, operator := h.far, h.far.Credentials.Operator
	file(t, h.Client, "long", plan(slices.Repeat([]client.Volume{pad(1)}, 4000)...))
	revoked, err := h.near.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: "gone"})
	require.NoError(t, err)
	require.NoError(t, errOf(far.owner.WithToken(revoked.Token).QueryPage(t.Context(), everywhere))) // The node now remembers the token.
	stuck, unstick := context.WithCancel(t.Context())
	defer unstick()
	for path, rest := range map[string]func(){"/stuck": func() { <-stuck.Done() }, "/panic": func() { panic(providertest.OnPurpose) }} {
		far.server.Handle("POST "+path, Route{Access: Public, Parks: true, Serve: func(ctx context.Context, c *Call) error {
			return c.AfterRound(ctx, func(context.Context, *Call) error { rest(); return nil })
		}})
	}
	far.IndexLog.Lag(true)
	late := file(t, h.near.operator, "late", plan(pad(2)))

	release := far.IndexLog.HoldRound()
	refused := far.park(t, "/v1/query", revoked.Token, pad(2).Area())
	waiting := far.park(t, "/stuck", operator, pad(2).Area())
	broken := far.park(t, "/panic", operator, pad(2).Area())
	slowReader := far.park(t, "/v1/query", operator, pad(1).Area())
	require.NoError(t, far.park(t, "/v1/query", operator, pad(2).Area()).Close())
	last := far.park(t, "/v1/query", operator, pad(2).Area())
	require.NoError(t, h.near.owner.RevokeCredential(t.Context(), revoked.ID))
	release()

	response, err := http.ReadResponse(bufio.NewReader(last), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(answer), late.Reservation)
	require.Equal(t, http.StatusUnauthorized, statusAt(t, refused))
	nothing, _ := io.ReadAll(broken)
	require.Empty(t, nothing)
	require.Equal(t, http.StatusOK, statusAt(t, slowReader))
	require.NoError(t, slowReader.Close())
	unstick()
	require.Equal(t, http.StatusOK, statusAt(t, waiting))
	require.Eventually(t, func() bool { return far.server.scheduler.InProgress(Read) == 0 }, time.Minute, time.Millisecond)
}

func TestAParkedCallWhoseRoundNeverEndsIsRefusedAtItsOwnDeadline(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	n := serveOne(t)
	defer n.IndexLog.HoldRound()()
	first := n.park(t, "/v1/query", n.Credentials.Operator, pad(0).Area())
	time.Sleep(10 * deadlineStep)
	began := time.Now()
	second := n.park(t, "/v1/query", n.Credentials.Operator, pad(0).Area())
	require.Equal(t, http.StatusTooManyRequests, statusAt(t, first))
	require.Equal(t, http.StatusTooManyRequests, statusAt(t, second))
	require.GreaterOrEqual(t, time.Since(began), requestWait-deadlineStep)
}

// A report with a pass is such a call.
func TestAParkedCallThatNeedsNoBookWaitsForNone(t *testing.T) {
	n := serveOne(t)
	n.server.Handle("POST /bookless", Route{Access: Public, Parks: true, Serve: func(ctx context.Context, c *Call) error {
		return c.AfterRound(ctx, func(context.Context, *Call) error { return nil })
	}})
	stalled, resume := context.WithCancel(t.Context())
	defer resume()
	n.server.Handle("POST /stalled", Route{Access: Public, Parks: true, Serve: func(ctx context.Context, c *Call) error {
		c.unconfirmed = func(context.Context) error { <-stalled.Done(); return nil }
		return c.AfterRound(ctx, func(context.Context, *Call) error { return nil })
	}})

	release := n.IndexLog.HoldRound()
	waiting := n.park(t, "/stalled", "", pad(0).Area())
	beside := n.park(t, "/bookless", "", pad(0).Area())
	releaseNext := n.IndexLog.HoldRound()
	behind := n.park(t, "/bookless", "", pad(0).Area())
	release()
	releaseNext()
	for _, conn := range []net.Conn{beside, behind} {
		require.Equal(t, http.StatusOK, statusAt(t, conn))
	}
	resume()
	require.Equal(t, http.StatusOK, statusAt(t, waiting))
}

func TestASmallQueryIsReadWithNoTurnAndNeverSearchesWithoutOne(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	n := serveOne(t)
	page, err := n.operator.QueryPage(t.Context(), everywhere)
	require.NoError(t, err)
	var holders []*admission.Ticket
	for full := false; !full; {
		holder := &admission.Ticket{Context: t.Context()}
		require.NoError(t, holder.Enter(n.server.scheduler, admission.Caller{Name: fmt.Sprint(len(holders))}, Read))
		holders, full = append(holders, holder), holder.Work() != nil
	}
	ask := func() []net.Conn {
		release := n.IndexLog.HoldRound()
		defer release()
		body, err := json.Marshal(client.QueryRequest{Area: pad(0).Area(), AtLeast: page.Cursor})
		require.NoError(t, err)
		needsNoRound := n.begin(t, "POST /v1/query", n.Credentials.Operator, len(body))
		_, err = needsNoRound.Write(body)
		require.NoError(t, err)
		return []net.Conn{needsNoRound, n.park(t, "/v1/query", n.Credentials.Operator, pad(0).Area())}
	}
	for _, conn := range ask() {
		require.Equal(t, http.StatusTooManyRequests, statusAt(t, conn))
	}
	for _, holder := range holders {
		holder.Leave()
	}
	for _, conn := range ask() {
		require.Equal(t, http.StatusOK, statusAt(t, conn))
	}
}
