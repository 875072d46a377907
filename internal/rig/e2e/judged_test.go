package e2e

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rig/check"
)

// judgedLoad has every provider's operator compete for a few places, through
// all of its nodes, and records each exchange for the checker.
type judgedLoad struct {
	recorder *check.Recorder
	clients  map[string]*client.Client
	rounds   map[string]*atomic.Int64 // finished, by provider
	retries  atomic.Int64
	stopping atomic.Bool
	running  sync.WaitGroup
	options  check.Options
}

func startJudgedLoad(t *testing.T, p *pool.Pool, leftOut ...string) *judgedLoad {
	load := &judgedLoad{recorder: check.NewRecorder(), clients: map[string]*client.Client{}, rounds: map[string]*atomic.Int64{}}
	names := map[string]string{}
	for _, n := range p.Nodes {
		names[n.URL] = n.Name
	}
	t.Cleanup(load.stop)
	for _, provider := range p.Describe().Providers {
		if slices.Contains(leftOut, provider.ID) {
			continue
		}
		connections := &http.Transport{TLSClientConfig: provider.TLS()}
		t.Cleanup(connections.CloseIdleConnections)
		c, err := client.New(client.Config{
			URLs: provider.URLs(), Token: provider.Credentials.Operator,
			OnAttempt: func(_ context.Context, a client.Attempt) { load.retries.Add(int64(min(a.Number-1, 1))) },
			Transport: load.recorder.Transport(connections, func(r *http.Request) check.Caller {
				return check.Caller{Provider: provider.ID, Operator: "operator", Node: names[r.URL.Scheme+"://"+r.URL.Host]}
			}),
		})
		require.NoError(t, err)
		rounds := new(atomic.Int64)
		load.clients[provider.ID], load.rounds[provider.ID] = c, rounds
		load.running.Go(func() {
			for ; !load.stopping.Load(); time.Sleep(20 * time.Millisecond) {
				if err := compete(t.Context(), c, provider.ID, rounds.Add(1)); err != nil && t.Context().Err() == nil {
					t.Errorf("a request failed at %s: %v", provider.ID, err)
				}
			}
		})
	}
	return load
}

// compete files a flight, looks at it, and cancels it. One in four is filed in
// a place of its own, and stays to the end.
func compete(ctx context.Context, c *client.Client, provider string, round int64) error {
	id, stays := fmt.Sprint("flight-", round), round%4 == 0
	random := rand.New(rand.NewPCG(uint64(round), uint64(crc32.ChecksumIEEE([]byte(provider)))))
	request := plan(random.IntN(3))
	if stays {
		request = plan(3 + random.IntN(9000))
	}
	request.Details = fmt.Appendf(nil, `{"payload":"%s%d"}`, check.Marker(provider), round)
	_, err := c.File(ctx, id, request)
	if client.Refusal(err) != nil {
		return nil
	} else if err != nil {
		return err
	}
	_, readErr := c.Flight(ctx, id)
	_, queryErr := c.Query(ctx, request.Volumes[0].Area())
	if !stays {
		_, err = c.Cancel(ctx, id)
	}
	return errors.Join(readErr, queryErr, err)
}

// awaitMore waits until every provider has had more of its requests answered.
func (load *judgedLoad) awaitMore(t *testing.T, rounds int64) {
	t.Helper()
	want := map[string]int64{}
	for id, done := range load.rounds {
		want[id] = done.Load() + rounds
	}
	for id, done := range load.rounds {
		eventually(t, id+" serves its operator", func() error {
			if done.Load() < want[id] {
				return fmt.Errorf("it is at round %d of %d", done.Load(), want[id])
			}
			return nil
		})
	}
}

func (load *judgedLoad) stop() {
	load.stopping.Store(true)
	load.running.Wait()
}

// judge stops the load, reads every flight back, and checks every answer.
func (load *judgedLoad) judge(t *testing.T) *check.Report {
	load.stop()
	for id, c := range load.clients {
		for round := int64(4); round <= load.rounds[id].Load(); round += 4 {
			if _, err := c.Flight(patient(t), fmt.Sprint("flight-", round)); client.StatusOf(err) != http.StatusNotFound {
				require.NoError(t, err)
			}
		}
	}
	report := check.Judge(load.recorder.History(), load.options)
	require.True(t, report.OK(), "%v", report)
	require.Positive(t, min(report.Writes, report.Reads, report.Queries), "%v", report)
	t.Logf("%d retries; %v", load.retries.Load(), report)
	return report
}

// requireHealthy waits until each node is ready and has seen every provider
// sign its own state, and checks that none has raised an alarm.
func requireHealthy(t *testing.T, nodes ...*pool.Node) {
	t.Helper()
	for _, n := range nodes {
		status := awaitNode(t, n, "is ready, and agrees with every provider", func(s *client.Status) bool {
			healthy := s.Ready && s.Index.Waiting == "" && s.Book.Waiting == ""
			for _, peer := range s.Index.Peers {
				healthy = healthy && peer.Agrees
			}
			return healthy
		})
		require.Empty(t, status.Index.Alarms, n.Name)
		require.Empty(t, status.Book.Alarms, n.Name)
	}
}

// awaitNode returns the first status of a node for which holds is true.
func awaitNode(t *testing.T, n *pool.Node, what string, holds func(*client.Status) bool) (status *client.Status) {
	t.Helper()
	awaitStatus(t, oneTry(t, n, ""), n.Name+" "+what, func(s *client.Status) bool {
		status = s
		return holds(s)
	})
	return status
}

// oneTry returns a client of one node, which never retries.
func oneTry(t *testing.T, n *pool.Node, token string) *client.Client {
	c, err := n.Client(token)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}
