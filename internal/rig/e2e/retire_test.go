package e2e

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/rules/charter"
)

const insulin = `{"payload":"insulin"}`

// startKeeping starts a pool of three in which skyledger has a flight with details, and returns that provider's folder.
func startKeeping(t *testing.T, nodes int) (*pool.Pool, string) {
	p := startPool(t, pool.Options{Nodes: nodes, Regions: pool.Larkmoor()[:3]})
	t.Cleanup(func() { forgetMarks(t, p.Dir) })
	sky, request := filepath.Join(p.Dir, "skyledger"), plan(1)
	request.Details = json.RawMessage(insulin)
	_, err := operator(t, memberOf(t, sky)).File(patient(t), "kept", request)
	require.NoError(t, err)
	return p, sky
}

// requireBook checks that a node has the flight's details, and can write to the book.
func requireBook(t *testing.T, c *client.Client) {
	t.Helper()
	got, err := c.Flight(patient(t), "kept")
	require.NoError(t, err)
	require.JSONEq(t, insulin, string(got.Details))
	file(t, c, 2)
}

// retirement returns a call that posts a provider's signed retirement of a node, once, to one node of any provider.
func retirement(t *testing.T, dir, name string, through client.PoolProvider, at int) func() error {
	return relisting(t, dir, func(nodes []charter.Node) []charter.Node {
		return slices.DeleteFunc(nodes, func(n charter.Node) bool { return n.Name == name })
	}, through, at)
}

func relisting(t *testing.T, dir string, edit func([]charter.Node) []charter.Node, through client.PoolProvider, at int) func() error {
	m, err := pool.OpenMember(dir)
	require.NoError(t, err)
	c, err := client.New(client.Config{URLs: through.URLs()[at : at+1], Token: through.Credentials.Provider, TLS: through.TLS(), NoRetry: true})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	present, err := m.Charter(patient(t))
	require.NoError(t, err)
	key, err := m.Key(present)
	require.NoError(t, err)
	u := present.ProposeUpdate(present.Provider(m.ID))
	u.Nodes = edit(u.Nodes)
	u.Sign(key)
	return func() error {
		return c.Do(patient(t), client.Request{Method: http.MethodPost, Path: "/v1/charter/updates", Body: u, KeyProof: access.NewKeyProof(present.Pool, m.ID, time.Now(), key)}, new([]byte))
	}
}

func TestNoNodeRetiresTheOnlyCopyOfABook(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, through := range []string{"itself", "a rival", "its successor"} {
		t.Run(through, func(t *testing.T) {
			p, sky := startKeeping(t, 1)
			only := p.Node("skyledger-1")
			airpact(t, "charter", "add-node", "--dir", sky, newPlace(t, "skyledger-2"))
			successor := operator(t, memberOf(t, sky)).At(1)
			if through != "its successor" {
				via, why := sky, "skyledger-2 has no seat"
				if through == "a rival" {
					via, why = filepath.Join(p.Dir, "corvid"), "a node of skyledger"
				}
				require.ErrorContains(t, retirement(t, sky, only.Name, memberOf(t, via), 0)(), why)
			}
			only.Kill()
			background(t, "node", "--dir", filepath.Join(sky, "skyledger-2"))
			awaitStatus(t, successor, "the successor has the index alone", func(s *client.Status) bool { return s.Index.Ready })
			require.ErrorContains(t, retirement(t, sky, only.Name, memberOf(t, sky), 1)(), "no copy of the book")

			require.NoError(t, only.Start())
			awaitStatus(t, successor, "the successor has the book", func(s *client.Status) bool { return s.Ready && s.Book.Voter })
			airpact(t, "charter", "retire-node", "--dir", sky, only.Name)
			only.Kill() // The book needed its vote, so the command must have waited for that.
			requireBook(t, successor)
		})
	}
}

func TestABookNodeIsNotRetiredWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	p, sky := startKeeping(t, 3)
	first := operator(t, memberOf(t, sky)).At(0)
	p.Node("skyledger-3").Kill()
	awaitStatus(t, first, "the third node is missed", func(s *client.Status) bool {
		return s.Ready && slices.ContainsFunc(s.Book.Peers, func(seat client.Peer) bool { return !seat.Heard })
	})
	refused(t, "skyledger-3 does not vote", "charter", "retire-node", "--dir", sky, "skyledger-2")
	airpact(t, "charter", "retire-node", "--dir", sky, "skyledger-3")
	airpact(t, "charter", "retire-node", "--dir", sky, "skyledger-2")
	p.Node("skyledger-2").Kill()
	requireBook(t, first)
}

// The first try's last request took effect, and its answer never came.
func TestARetirementThatTheCharterHasTakenCanBeFinished(t *testing.T) {
	t.Parallel()
	p, sky := startKeeping(t, 3)
	before, err := pool.OpenMember(sky)
	require.NoError(t, err)
	airpact(t, "charter", "retire-node", "--dir", sky, "skyledger-3")
	p.Node("skyledger-3").Kill()
	require.NoError(t, before.Save())
	airpact(t, "charter", "retire-node", "--dir", sky, "skyledger-3")
	require.Len(t, memberOf(t, sky).Nodes, 2)
	refused(t, "has no node named", "charter", "retire-node", "--dir", sky, "skyledger-3")
}

func TestOfTwoRetirementsAtOnceOneApplies(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, sky := startKeeping(t, 2)
	nodes, outcomes := p.NodesOf("skyledger"), make([]error, 2)
	var calls []func() error
	for i, n := range nodes {
		awaitStatus(t, operator(t, memberOf(t, sky)).At(i), "the book is whole", func(s *client.Status) bool { return s.Ready && s.Book.Voter })
		calls = append(calls, relisting(t, sky, func(listed []charter.Node) []charter.Node {
			listed[slices.IndexFunc(listed, func(m charter.Node) bool { return m.Name == n.Name })].Leaving = true
			return listed
		}, memberOf(t, sky), 1-i))
	}
	var both sync.WaitGroup
	for i, call := range calls {
		both.Go(func() { outcomes[i] = call() })
	}
	both.Wait()
	gone := slices.Index(outcomes, nil)
	require.NotEqual(t, -1, gone, outcomes)
	require.Error(t, outcomes[1-gone])
	nodes[gone].Kill()
	requireBook(t, operator(t, memberOf(t, sky)).At(1-gone))
}

func TestASeatOfTheBookIsNotRetiredInOneUpdate(t *testing.T) {
	t.Parallel()
	_, sky := startKeeping(t, 3)
	awaitStatus(t, operator(t, memberOf(t, sky)).At(0), "the book is whole", func(s *client.Status) bool {
		return s.Ready && s.Book.Voter && len(s.Book.Peers) == 3
	})
	require.ErrorContains(t, retirement(t, sky, "skyledger-3", memberOf(t, sky), 0)(), `"leaving": true`)
}

func TestAChangeRetiresOneNodeAndAddsNone(t *testing.T) {
	t.Parallel()
	_, sky := startKeeping(t, 3)
	swap := func(nodes []charter.Node) []charter.Node {
		nodes[2].Name = "skyledger-4"
		return nodes
	}
	for _, edit := range []func([]charter.Node) []charter.Node{swap, func(nodes []charter.Node) []charter.Node { return nodes[:1] }} {
		require.ErrorContains(t, relisting(t, sky, edit, memberOf(t, sky), 0)(), "one node at a time")
	}
}
