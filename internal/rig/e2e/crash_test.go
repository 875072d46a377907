package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

// traffic files flights at every provider without a pause, and keeps those acknowledged.
type traffic struct {
	stop    map[string]context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	filed    int
	cleared  map[string][]*client.Flight // by provider
	failures []error
}

func startTraffic(t *testing.T, clients map[string]*client.Client) *traffic {
	return startTrafficAfter(t, clients, 0)
}

// startTrafficAfter leaves the plans up to a number to its caller.
func startTrafficAfter(t *testing.T, clients map[string]*client.Client, number int) *traffic {
	load := &traffic{filed: number, stop: map[string]context.CancelFunc{}, cleared: map[string][]*client.Flight{}}
	for id, c := range clients {
		ctx, stop := context.WithCancel(t.Context())
		load.stop[id] = stop
		load.running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				load.fileOne(ctx, id, c)
			}
		})
	}
	return load
}

func (load *traffic) fileOne(ctx context.Context, provider string, c *client.Client) {
	load.mu.Lock()
	load.filed++
	number := load.filed
	load.mu.Unlock()
	flight, err := c.File(ctx, fmt.Sprint("flight-", number), plan(number))
	load.mu.Lock()
	defer load.mu.Unlock()
	if err == nil {
		load.cleared[provider] = append(load.cleared[provider], flight)
	} else if ctx.Err() == nil {
		load.failures = append(load.failures, fmt.Errorf("%s: %w", provider, err))
	}
}

// awaitMore waits until each of the providers has cleared ten more flights.
func (load *traffic) awaitMore(t *testing.T, providers []string) {
	count := func(id string) int {
		load.mu.Lock()
		defer load.mu.Unlock()
		return len(load.cleared[id])
	}
	want := map[string]int{}
	for _, id := range providers {
		want[id] = count(id) + 10
	}
	for _, id := range providers {
		eventually(t, id+" clears flights", func() error {
			if got := count(id); got < want[id] {
				return fmt.Errorf("it has cleared %d of %d", got, want[id])
			}
			return nil
		})
	}
}

func (load *traffic) finish(t *testing.T) map[string][]*client.Flight {
	for _, stop := range load.stop {
		stop()
	}
	load.running.Wait()
	require.NoError(t, errors.Join(load.failures...))
	return load.cleared
}

func killProvider(p *pool.Pool, id string) {
	for _, n := range p.NodesOf(id) {
		n.Pause() // so that none outlives the others long enough to take the seat
	}
	for _, n := range p.NodesOf(id) {
		n.Kill()
	}
}

func TestTwoProvidersMayDieAndAThirdStopsThePool(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{})
	clients := operators(t, p.Describe())
	all := slices.Sorted(maps.Keys(clients))
	load := startTraffic(t, clients)
	load.awaitMore(t, all)

	var leader *pool.Node
	eventually(t, "find the leader", func() error {
		if leader = p.Leader(t.Context()); leader == nil {
			return errors.New("no node leads")
		}
		return nil
	})
	others := slices.DeleteFunc(slices.Clone(all), func(id string) bool { return id == leader.Provider })
	dead, alive := []string{leader.Provider, others[0]}, others[1:]
	for _, id := range dead {
		killProvider(p, id)
		load.stop[id]()
	}
	load.awaitMore(t, alive)
	cleared := load.finish(t)

	for _, flights := range cleared {
		for i, flight := range flights {
			requireBlocks(t, flight, clients[alive[i%len(alive)]])
		}
	}

	killProvider(p, alive[0])
	for _, n := range slices.Concat(p.NodesOf(alive[1]), p.NodesOf(alive[2])) {
		requireNoMajority(t, n)
	}

	for _, id := range append(dead, alive[0]) {
		for _, n := range p.NodesOf(id) {
			require.NoError(t, n.Start())
		}
	}
	require.NoError(t, pool.WaitReady(patient(t), p.Nodes...))
	for id, flights := range cleared {
		for _, flight := range flights {
			got, err := clients[id].Flight(patient(t), flight.ID)
			require.NoError(t, err)
			require.Equal(t, flight.Token, got.Token)
		}
	}
	file(t, clients[leader.Provider], 9000)
}

// requireNoMajority checks that a node clears nothing and answers no query: at
// first it may not know the outcome, and then it must refuse outright.
func requireNoMajority(t *testing.T, n *pool.Node) {
	c, err := n.Client(n.Credentials().Operator)
	require.NoError(t, err)
	defer c.Close()
	eventually(t, n.Name+" refuses writes", func() error {
		_, err := c.File(t.Context(), "without-a-majority", plan(8000))
		if client.StatusOf(err) == http.StatusServiceUnavailable {
			return nil
		}
		require.Equal(t, http.StatusGatewayTimeout, client.StatusOf(err), "%s answered %v", n.Name, err)
		return err
	})
	_, err = c.Query(t.Context(), plan(1).Volumes[0].Area())
	require.Equal(t, http.StatusServiceUnavailable, client.StatusOf(err), "%s answered %v", n.Name, err)
}

func TestPowerLossWaitsForEverySeatUnlessDisksAreTrusted(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	clients := operators(t, p.Describe())
	flight := file(t, clients["halden"], 1)
	for _, n := range p.Nodes {
		n.Kill()
		require.NoError(t, node.RemoveMarks(n.Dir))
	}

	back := p.Nodes[:2]
	for _, n := range back {
		require.NoError(t, n.Start())
	}
	for _, n := range back {
		awaitStatus(t, clients[n.Provider], n.Name+" names what it waits for", func(s *client.Status) bool {
			require.False(t, s.Ready)
			return strings.Contains(s.Index.Waiting, "halden-1")
		})
		requireNoMajority(t, n)
	}

	for _, n := range back {
		n.Args = []string{"--trust-disk"}
		require.NoError(t, n.Restart())
	}
	require.NoError(t, pool.WaitReady(patient(t), back...))
	requireBlocks(t, flight, clients["corvid"])
}
