package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/backlog"
)

var threeNodes = []string{"https://a.invalid", "https://b.invalid", "https://c.invalid"}

func answerAfter(r *http.Request, takes time.Duration) (*http.Response, error) {
	select {
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	case <-time.After(takes):
		return asNodes(&http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}), nil
	}
}

// offer makes calls at a steady rate, and tells note how long each took. calls waits for them.
func offer(t *testing.T, c *client.Client, calls *sync.WaitGroup, perSecond int, lasts time.Duration, note func(took time.Duration)) {
	for began := time.Now(); time.Since(began) < lasts; time.Sleep(time.Second / time.Duration(perSecond)) {
		calls.Go(func() {
			sent := time.Now()
			assert.NoError(t, c.Do(t.Context(), client.Request{Method: http.MethodGet, Path: "/v1/status"}, nil))
			note(time.Since(sent))
		})
	}
}

// starved is three nodes that each run for 200 ms in every 600, one after another. A node may also freeze for good.
type starved struct {
	began  time.Time
	frozen atomic.Value // its host
	cutOff atomic.Int32
}

func (s *starved) RoundTrip(r *http.Request) (*http.Response, error) {
	const runs, round = 200 * time.Millisecond, 600 * time.Millisecond
	takes := time.Millisecond
	if at := (time.Since(s.began) + time.Duration(r.URL.Host[0]-'a')*runs) % round; at >= runs {
		takes += round - at
	}
	if s.frozen.Load() == r.URL.Host {
		takes = time.Hour
	}
	answer, err := answerAfter(r, takes)
	if err != nil && r.URL.Path != "/healthz" {
		s.cutOff.Add(1)
	}
	return answer, err
}

func TestCallsKeepTheirConnectionsWhileEveryNodeStalls(t *testing.T) {
	oneThread(t)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // A probe may outlast its call.
		nodes := &starved{began: time.Now()}
		c, err := client.New(client.Config{URLs: threeNodes, Transport: nodes})
		require.NoError(t, err)
		var calls sync.WaitGroup
		offer(t, c, &calls, 100, 2*time.Second, func(time.Duration) {})
		nodes.cutOff.Store(0)
		offer(t, c, &calls, 100, 25*time.Second, func(time.Duration) {})
		calls.Wait()
		require.Zero(t, nodes.cutOff.Load())

		nodes.frozen.Store("a.invalid")
		offer(t, c, &calls, 100, 3*time.Second, func(took time.Duration) { assert.Less(t, took, 2*time.Second, "a frozen node is still left") })
		calls.Wait()
	})
}

// restarting is a provider that answers 500 calls a second, in their order, unless it is down.
type restarting struct {
	down atomic.Bool

	mu       sync.Mutex
	busyTill time.Time
	// most is the most calls that have been in progress, each of which needs a connection.
	inProgress, most int
}

func (p *restarting) RoundTrip(r *http.Request) (*http.Response, error) {
	const work, round = 2 * time.Millisecond, 40 * time.Millisecond
	if p.down.Load() {
		return nil, syscall.ECONNRESET
	} else if r.URL.Path == "/healthz" {
		return answerAfter(r, 0)
	}
	p.mu.Lock()
	queued := max(0, time.Until(p.busyTill)) + work
	p.busyTill, p.inProgress = time.Now().Add(queued), p.inProgress+1
	p.most = max(p.most, p.inProgress)
	p.mu.Unlock()
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.inProgress--
	}()
	return answerAfter(r, queued+round)
}

func TestNewCallsPassThoseThatAnOutageLeftBehind(t *testing.T) {
	oneThread(t)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		provider := new(restarting)
		c, err := client.New(client.Config{URLs: threeNodes, Transport: &backlog.Transport{Next: provider, Connections: 1024}})
		require.NoError(t, err)
		var calls sync.WaitGroup
		offer(t, c, &calls, 250, time.Second, func(time.Duration) {})
		provider.down.Store(true)
		var latest atomic.Int64
		offer(t, c, &calls, 250, 8*time.Second, func(time.Duration) { latest.Store(time.Now().UnixNano()) })
		provider.down.Store(false)
		back := time.Now()
		offer(t, c, &calls, 250, 10*time.Second, func(took time.Duration) { assert.Less(t, took, 400*time.Millisecond) })
		calls.Wait()
		require.Less(t, provider.most, 200)
		require.Less(t, time.Unix(0, latest.Load()).Sub(back), 10*time.Second, "the spare capacity needs 8 s for them")
	})
}
