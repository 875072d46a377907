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
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
)

// These tests are of clients that are slow to send or to read.

// begin sends the head of a request, with a body of some length to follow, and reads nothing.
func (n *testNode) begin(t *testing.T, line, token string, length int) net.Conn {
	conn, err := net.Dial("tcp", n.web.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.(*net.TCPConn).SetReadBuffer(4<<10))
	_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", line, token, length)
	require.NoError(t, err)
	return conn
}

func statusAt(t *testing.T, conn net.Conn) int {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // Its connection is closed.
	require.NoError(t, err)
	return response.StatusCode
}

func TestAnAnswerIsCountedUntilItsReaderHasTakenIt(t *testing.T) {
	t.Parallel()
	n, long := serveOne(t), strings.Repeat("x", 900<<10) // Package web sends it after its handler has returned.
	n.server.Handle("GET /long", Route{Serve: func(ctx context.Context, c *Call) error {
		socket, err := ctx.Value(connKey{}).(syscall.Conn).SyscallConn()
		if err == nil { // Otherwise the kernel could take it all.
			err = socket.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 4<<10) })
		}
		return c.answer(long, err)
	}})
	var slow []net.Conn
	for status := http.StatusOK; status != http.StatusTooManyRequests; status = statusAt(t, slow[len(slow)-1]) {
		require.Less(t, len(slow), 64)
		slow = append(slow, n.begin(t, "GET /long", n.Credentials.Operator, 0))
	}
	require.Equal(t, http.StatusOK, statusAt(t, n.begin(t, "GET /long", n.Credentials.Emergency, 0)))
	for _, conn := range slow {
		require.NoError(t, conn.Close())
	}
	require.Eventually(t, func() bool { return n.server.scheduler.InProgress(Read) <= 1 }, time.Minute, time.Millisecond)
}

func TestSmallAnswersInAViewTakeLittleMemory(t *testing.T) {
	t.Parallel()
	n := serveOne(t)
	const burst = 40
	var arrived, answered sync.WaitGroup
	arrived.Add(burst)
	n.server.Handle("GET /together", Route{Serve: func(ctx context.Context, c *Call) error {
		arrived.Done()
		arrived.Wait()
		return answerEmpty(ctx, c)
	}})
	for range burst {
		answered.Go(func() {
			if !assert.NoError(t, n.operator.Do(t.Context(), client.Request{Method: "GET", Path: "/together?above=sea_level"}, nil)) {
				arrived.Done()
			}
		})
	}
	answered.Wait()
}

func TestMeetingsEndAPage(t *testing.T) {
	t.Parallel()
	const flights, tiles = 30, 2000
	n := serveOne(t)
	for i := range flights {
		brief := pad(0)
		brief.Start, brief.End = departure.Add(time.Duration(i)*time.Second), departure.Add(time.Duration(i+1)*time.Second)
		file(t, n.operator, fmt.Sprint(i), plan(brief))
	}
	survey := plan(slices.Repeat([]client.Volume{pad(0)}, tiles)...)
	var text []byte
	require.NoError(t, n.owner.Do(t.Context(), client.Request{Method: "POST", Path: "/v1/check", Body: survey}, &text))
	var first client.Obstacles
	require.NoError(t, json.Unmarshal(text, &first))
	require.Less(t, len(text), listBytes+listBytes/4)
	require.Len(t, first.Meetings, tiles*len(first.Conflicts))
	all, err := n.owner.Check(t.Context(), survey)
	require.NoError(t, err)
	require.Equal(t, []int{flights, flights * tiles}, []int{len(all.Conflicts), len(all.Meetings)})
}

func TestABodyThatNeverStartsIsAnswered(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	n := serveOne(t)
	require.Equal(t, http.StatusTooManyRequests, statusAt(t, n.begin(t, "PUT /v1/flights/f", n.Credentials.Operator, 99)))
}

func TestAnUploadDoesNotOutliveItsCredential(t *testing.T) {
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	body := zonesOver(0)
	conn := n.begin(t, "PUT /v1/geozones/land", n.Credentials.Provider, len(body))
	_, err := conn.Write(body[:len(body)-1])
	require.NoError(t, err)
	require.Eventually(t, func() bool { return n.server.scheduler.InProgress(Write) == 1 }, time.Minute, time.Millisecond)
	token, r := rotation("provider", "alpha")
	require.NoError(t, n.owner.Rotate(ctx, r))
	_, _ = conn.Write(body[len(body)-1:]) // It may have been refused already.
	require.Equal(t, http.StatusUnauthorized, statusAt(t, conn))
	file(t, n.owner.WithToken(token), "f", plan(pad(0)))
}

func TestAStreamThatIsNotReadEndsWithItsCredential(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	issued, err := n.owner.IssueCredential(ctx, client.CredentialRequest{Operator: "acme"})
	require.NoError(t, err)
	require.NoError(t, subscribeAt(0)(ctx, n.owner.WithToken(issued.Token)))
	require.Equal(t, http.StatusOK, statusAt(t, n.begin(t, "GET /v1/events", issued.Token, 0)))
	for i := range 30 { // Their events are more than the kernel will hold.
		later := pad(0)
		later.Start, later.End = departure.Add(time.Duration(i)*time.Minute), departure.Add(time.Duration(i+1)*time.Minute)
		file(t, n.operator, fmt.Sprint(i), plan(slices.Repeat([]client.Volume{later}, 4000)...))
	}
	require.NoError(t, n.owner.RevokeCredential(ctx, issued.ID))
	require.Eventually(t, func() bool { return n.server.config.Feed.Stats().Streams == 0 }, stalledWait/5, 10*time.Millisecond)
}

func TestBytesThatAreNotReadDoNotCostALongAnswerItsEnd(t *testing.T) {
	t.Parallel()
	n, long := serveOne(t), strings.Repeat("x", 3<<20)
	begun, sent := make(chan struct{}), make(chan struct{})
	n.server.Handle("GET /long", Route{Serve: func(_ context.Context, c *Call) error {
		close(begun)
		<-sent
		return c.JSON(http.StatusOK, long)
	}})
	conn, err := net.Dial("tcp", n.web.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	request := fmt.Appendf(nil, "GET /long HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", n.Credentials.Operator)
	require.NoError(t, errOf(conn.Write(request)))
	<-begun
	require.NoError(t, errOf(conn.Write(request))) // It is pipelined, and a long answer ends its connection.
	close(sent)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	for size := int64(0); size < int64(len(long)); size += 64 << 10 {
		time.Sleep(2 * time.Millisecond) // The node finishes first.
		require.NoError(t, errOf(io.CopyN(io.Discard, response.Body, 64<<10)))
	}
}
