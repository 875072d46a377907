package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/core"
)

// outages is a pool of five providers with three nodes each, and the flights that it has cleared.
type outages struct {
	*pool.Pool
	ids     []string
	clients map[string]*client.Client
	flights []*client.Flight
}

func startOutages(t *testing.T) *outages {
	o := &outages{Pool: startPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()})}
	o.clients = operators(t, o.Describe())
	for _, p := range o.Describe().Providers {
		o.ids = append(o.ids, p.ID)
	}
	return o
}

func (o *outages) clear(t *testing.T) {
	o.flights = append(o.flights, file(t, o.clients[o.ids[0]], len(o.flights)))
}

// requireService checks that a flight is cleared, and that none of those before it is lost.
func (o *outages) requireService(t *testing.T) {
	o.clear(t)
	for _, flight := range o.flights {
		requireBlocks(t, flight, o.clients[o.ids[1]])
	}
}

// seat waits until one of a provider's nodes votes, and returns it.
func (o *outages) seat(t *testing.T, provider int) (seat *pool.Node) {
	require.Eventually(t, func() bool {
		for _, seat = range o.NodesOf(o.ids[provider]) {
			if s, err := seat.Status(t.Context()); err == nil && votes(s) {
				return true
			}
		}
		return false
	}, patience, 50*time.Millisecond)
	return seat
}

func (o *outages) running() []*pool.Node {
	return slices.DeleteFunc(slices.Clone(o.Nodes), func(n *pool.Node) bool { return !n.Running() })
}

func (o *outages) restore(t *testing.T) {
	boot(t, o.Nodes...)
	require.NoError(t, pool.WaitReady(patient(t), o.Nodes...))
	for i := range o.ids {
		o.seat(t, i)
	}
	o.requireService(t)
}

// lose kills a provider, and waits until the others have vacated its seat.
func (o *outages) lose(t *testing.T, provider int) {
	killProvider(o.Pool, o.ids[provider])
	require.Eventually(t, func() bool {
		s, err := o.Nodes[0].Status(t.Context())
		return err == nil && slices.ContainsFunc(s.Index.Peers, func(seat client.Peer) bool { return seat.Node == "" })
	}, 3*core.VacateAfter, time.Second, "the seat is vacated")
	o.clear(t)
}

func boot(t *testing.T, nodes ...*pool.Node) {
	for _, n := range nodes {
		if !n.Running() {
			require.NoError(t, n.Start())
		}
	}
}

// blackOut cuts the power of nodes in one moment.
func blackOut(t *testing.T, nodes ...*pool.Node) {
	for _, n := range nodes {
		n.Pause()
	}
	cutPower(t, nodes...)
}

func rebootCleanly(t *testing.T, nodes ...*pool.Node) {
	var stopping sync.WaitGroup
	for _, n := range nodes {
		stopping.Go(n.Stop)
	}
	stopping.Wait()
	cutPower(t, nodes...)
	boot(t, nodes...)
}

func TestOutagesEndUnaided(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	o := startOutages(t)
	run := func(name string, outage func(t *testing.T)) {
		require.True(t, t.Run(name, func(t *testing.T) {
			o.restore(t)
			outage(t)
			o.requireService(t)
		}))
	}
	run("two providers are down, and a third's seat reboots cleanly", func(t *testing.T) {
		killProvider(o.Pool, o.ids[3])
		killProvider(o.Pool, o.ids[4])
		o.clear(t)
		rebootCleanly(t, o.seat(t, 2))
	})
	run("a provider has just gone down, and two seats reboot cleanly together", func(t *testing.T) {
		killProvider(o.Pool, o.ids[4])
		o.clear(t)
		rebootCleanly(t, o.seat(t, 1), o.seat(t, 2))
	})
	run("power fails everywhere, and a mirror stays down", func(t *testing.T) {
		seat, siblings := o.seat(t, 3), o.NodesOf(o.ids[3])
		mirror := siblings[(slices.Index(siblings, seat)+1)%len(siblings)]
		blackOut(t, o.Nodes...)
		boot(t, slices.DeleteFunc(slices.Clone(o.Nodes), func(n *pool.Node) bool { return n == mirror })...)
	})
	run("power fails just after a seat's node is retired", func(t *testing.T) {
		seat := o.seat(t, 3)
		airpact(t, "charter", "retire-node", "--dir", filepath.Join(o.Dir, seat.Provider), seat.Name)
		blackOut(t, o.Nodes...)
		boot(t, slices.DeleteFunc(slices.Clone(o.Nodes), func(n *pool.Node) bool { return n == seat })...)
	})
}

func TestOutagesEndUnaidedOnceASeatIsVacant(t *testing.T) {
	effort.NeedsLong(t)
	t.Parallel()
	o := startOutages(t)
	o.restore(t)
	o.lose(t, 4)
	t.Run("two seats lose power together", func(t *testing.T) {
		seats := []*pool.Node{o.seat(t, 1), o.seat(t, 2)}
		blackOut(t, seats...)
		boot(t, seats...)
		o.requireService(t)
	})
	t.Run("the other four providers lose power", func(t *testing.T) {
		ran := o.running()
		require.NoError(t, pool.WaitReady(patient(t), ran...))
		for i := range 4 {
			o.seat(t, i)
		}
		o.clear(t)
		blackOut(t, ran...)
		boot(t, ran...)
		o.requireService(t)
	})
	o.restore(t)
}

func TestTwoHarmedDisksWaitForTheThirdHolderOfAClearance(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	o := startOutages(t)
	o.restore(t)
	restored, wiped, absent := o.seat(t, 0), o.seat(t, 1), o.seat(t, 2)
	harmed := slices.Concat(o.NodesOf(restored.Provider), o.NodesOf(wiped.Provider))
	backup, data := t.TempDir(), func(n *pool.Node) string { return filepath.Join(n.Dir, node.IndexDir) }
	restored.Pause()
	require.NoError(t, os.CopyFS(backup, os.DirFS(data(restored))))
	restored.Resume()
	killProvider(o.Pool, o.ids[3])
	killProvider(o.Pool, o.ids[4])
	o.clear(t)
	blackOut(t, o.Nodes...)

	for _, n := range harmed {
		require.NoError(t, os.RemoveAll(data(n)))
	}
	require.NoError(t, os.CopyFS(data(restored), os.DirFS(backup)))
	boot(t, slices.DeleteFunc(slices.Clone(o.Nodes), func(n *pool.Node) bool { return n.Provider == absent.Provider })...)
	witness := o.NodesOf(o.ids[3])[0]
	awaitStatus(t, nodeClient(t, witness), "a seat waits for the third holder", func(s *client.Status) bool {
		return strings.Contains(s.Index.Waiting, "an answer from "+absent.Name)
	})
	require.Never(t, func() bool {
		s, err := witness.Status(t.Context())
		return err == nil && (s.Index.Ready || s.Index.Voter)
	}, 5*time.Second, 100*time.Millisecond)
	requireNoMajority(t, witness)
	o.restore(t)
}
