package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rig/link"
)

func startThree(t *testing.T) (p *pool.Pool, staying []*pool.Node, dirs []string) {
	effort.NeedsFull(t)
	t.Parallel()
	p = startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	awaitAssurance(t, client.Certified, p.Nodes...)
	return p, p.Nodes[:2], []string{filepath.Join(p.Dir, "skyledger"), filepath.Join(p.Dir, "corvid")}
}

func TestAPoolThatRemovesARunningProviderStillCertifies(t *testing.T) {
	p, staying, dirs := startThree(t)
	amend(t, dirs, "--remove", "halden")
	p.Node("halden-1").Kill()
	for i, n := range staying {
		c := nodeClient(t, n)
		awaitStatus(t, c, "two seats certify", func(s *client.Status) bool { return len(s.Index.Peers) == 2 && s.Assurance == client.Certified })
		require.Equal(t, client.Certified, file(t, c.WithCertified(), i).Assurance)
	}

	for _, n := range staying {
		n.Stop()
	}
	for _, dir := range dirs {
		airpact(t, "successor", "export", "--dir", dir)
	}
	refused(t, "these providers are a majority", "successor", "found", "--dir", dirs[0], filepath.Join(dirs[1], "export"))
}

func TestAPoolThatRemovesTooManyDeadProvidersCertifiesAgainAsASuccessor(t *testing.T) {
	p, staying, dirs := startThree(t)
	p.Node("halden-1").Kill()
	awaitAssurance(t, client.Majority, staying...)
	removal := signedAmendment(t, dirs, "--remove", "halden")
	refused(t, "--forfeit", "charter", "apply", "--dir", dirs[0], removal)
	airpact(t, "charter", "apply", "--dir", dirs[0], "--forfeit", removal)
	c := nodeClient(t, staying[0])
	awaitStatus(t, c, "the seat is dropped", func(s *client.Status) bool { return len(s.Index.Peers) == 2 })
	weak := file(t, c, 1)
	require.Equal(t, client.Majority, weak.Assurance)
	awaitStatus(t, c, "it says why", func(s *client.Status) bool { return strings.Contains(s.Index.Waiting, "a successor") })

	for _, n := range staying {
		n.Stop()
	}
	require.NotContains(t, foundSuccessor(t, dirs...), "Missing")
	for _, n := range staying {
		require.NoError(t, n.Start())
	}
	awaitAssurance(t, client.Certified, staying...)
	require.Equal(t, client.Certified, readFlight(t, c, weak.ID).Assurance)
	require.Equal(t, client.Certified, file(t, c, 2).Assurance)
}

func TestARemovalJustAfterAnotherProviderHasDiedIsRefused(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:4]})
	awaitAssurance(t, client.Certified, p.Nodes...)
	var dirs []string
	for _, n := range p.Nodes[:3] {
		dirs = append(dirs, filepath.Join(p.Dir, n.Provider))
	}
	removal, c := signedAmendment(t, dirs, "--remove", p.Nodes[2].Provider), nodeClient(t, p.Nodes[0])
	awaitStatus(t, c, "all four sign", func(s *client.Status) bool {
		return !slices.ContainsFunc(s.Index.Peers, func(seat client.Peer) bool { return !seat.Agrees })
	})
	p.Nodes[3].Kill()
	refused(t, "first bring back or remove", "charter", "apply", "--dir", dirs[0], removal)
	file(t, c, 1)
}

// removal returns the command by which one side of a fork, with the liar, removes the other.
func (f forkable) removal(liar *pool.Node, removers, removed []*pool.Node) []string {
	var dirs, changes []string
	for _, n := range append(slices.Clone(removers), liar) {
		dirs = append(dirs, filepath.Join(f.Dir, n.Provider))
	}
	for _, n := range removed {
		changes = append(changes, "--remove", n.Provider)
	}
	return []string{"charter", "apply", "--dir", dirs[0], "--forfeit", signedAmendment(f.t, dirs, changes...)}
}

// awaitForfeit waits until one side of a fork has only its own seats and the liar's.
func awaitForfeit(t *testing.T, side []*pool.Node) {
	for _, n := range side {
		awaitStatus(t, nodeClient(t, n), "it forfeits", func(s *client.Status) bool {
			return len(s.Index.Peers) == len(side)+1 && strings.Contains(s.Index.Waiting, "a successor")
		})
	}
}

// joinHonest has the honest providers reach each other again, while the liar goes on serving both sides.
func (f forkable) joinHonest(liar *pool.Node, honest []*pool.Node) {
	withCopy := sideOfCopy(honest)
	f.links.SetAll(func(from, to string) link.Condition {
		if withCopy[from] && to == liar.Name {
			return link.Condition{Divert: copied}
		}
		return link.Condition{Cut: (from == copied || from == liar.Name) && withCopy[from] != withCopy[to]}
	})
}

func TestTheSideOfAForkThatRemovesTheOtherStopsAndCanRejoin(t *testing.T) { partAndRejoin(t, 5) }

func TestTheSideOfAForkOfThreeThatRemovesTheOtherStopsAndCanRejoin(t *testing.T) { partAndRejoin(t, 3) }

func partAndRejoin(t *testing.T, providers int) {
	effort.NeedsFull(t)
	t.Parallel()
	f := startForkableOf(t, providers)
	liar, honest, _ := f.fork()
	removers, removed := honest[:providers/2], honest[providers/2:]
	awaitAssurance(t, client.Majority, honest...)
	airpact(t, f.removal(liar, removers, removed)...)
	awaitForfeit(t, removers)
	lost := file(t, nodeClient(t, removers[0]), 1)
	file(t, nodeClient(t, removed[0]), 1)

	f.joinHonest(liar, honest)
	for _, n := range removers {
		eventually(t, n.Name+" stops", func() error {
			if n.Running() {
				return errors.New("it runs")
			}
			return nil
		})
		refused(t, "go on clearing flights", "node", "--dir", n.Dir)
	}

	liar.Kill()
	f.links.SetAll(func(_, to string) link.Condition {
		if to == liar.Name {
			return link.Condition{Divert: copied}
		}
		return link.Condition{}
	})
	for _, n := range removers { // The other side's charter is still the first.
		for _, name := range []string{"parted.json", "uncertified-removal.json", "charter-standing.json", "charter-changes", node.CharterFile, node.IndexDir} {
			require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, name)))
		}
		require.NoError(t, n.Start())
	}
	awaitAssurance(t, client.Certified, honest...)
	require.True(t, isUndone(readFlight(t, nodeClient(t, removers[0]), lost.ID).Flags))
}

// partBothWays forks a pool, and has each side remove the other and clear the same sky.
func partBothWays(t *testing.T, providers int) (f forkable, liar *pool.Node, first, second []*pool.Node, flights map[*pool.Node]*client.Flight) {
	effort.NeedsFull(t)
	t.Parallel()
	f = startForkableOf(t, providers)
	liar, honest, _ := f.fork()
	first, second = honest[:providers/2], honest[providers/2:]
	awaitAssurance(t, client.Majority, honest...)
	for _, removal := range [][]string{f.removal(liar, first, second), f.removal(liar, second, first)} {
		airpact(t, removal...)
	}
	awaitForfeit(t, first)
	awaitForfeit(t, second)
	flights = map[*pool.Node]*client.Flight{}
	for _, n := range []*pool.Node{first[0], second[0]} {
		flights[n] = file(t, nodeClient(t, n), 1)
	}
	return f, liar, first, second, flights
}

// awaitOneSide waits until all the nodes of a side have stopped. Whether the other stops too depends on who asks first.
func awaitOneSide(t *testing.T, first, second []*pool.Node) {
	eventually(t, "a side stops", func() error {
		if slices.ContainsFunc(first, (*pool.Node).Running) && slices.ContainsFunc(second, (*pool.Node).Running) {
			return errors.New("both run")
		}
		return nil
	})
	for _, n := range slices.Concat(first, second) {
		if !n.Running() {
			refused(t, "go on clearing flights", "node", "--dir", n.Dir)
		}
	}
}

func TestTwoSidesOfAForkThatRemoveEachOtherStopAndOneIsChosen(t *testing.T) { partAndChoose(t, 5) }

func TestTwoSidesOfAForkOfThreeThatRemoveEachOtherStopAndOneIsChosen(t *testing.T) {
	partAndChoose(t, 3)
}

// partAndChoose follows the manual: a side that still runs founds a successor, and a provider of the other joins that.
func partAndChoose(t *testing.T, providers int) {
	f, liar, first, second, flights := partBothWays(t, providers)
	f.joinHonest(liar, slices.Concat(first, second))
	awaitOneSide(t, first, second)
	if slices.ContainsFunc(second, (*pool.Node).Running) {
		first, second = second, first
	}

	for _, n := range f.Nodes {
		n.Stop()
	}
	f.links.SetAll(func(from, to string) link.Condition { return link.Condition{Cut: from == copied || to == copied} })
	var dirs []string
	for _, n := range first {
		dirs = append(dirs, filepath.Join(f.Dir, n.Provider))
	}
	foundSuccessor(t, dirs...)
	for _, n := range first {
		require.NoError(t, n.Start())
	}
	awaitAssurance(t, client.Certified, first...)

	back := joinAgain(t, filepath.Join(f.Dir, second[0].Provider), dirs)
	require.True(t, isUndone(readFlight(t, back, flights[second[0]].ID).Flags))
}

// joinAgain takes a provider whose nodes have stopped into the pool of some members, by the steps for a lost key.
func joinAgain(t *testing.T, old string, members []string, backupOptions ...string) *client.Client {
	id, home := filepath.Base(old), t.TempDir()
	t.Cleanup(func() { forgetMarks(t, home) })
	again, backup := filepath.Join(home, id), filepath.Join(home, "book.backup")
	airpact(t, append([]string{"backup", "--dir", old, backup}, backupOptions...)...)
	airpact(t, "init", "provider", "--dir", again, "--id", id, "--node", newPlace(t, id+"-a"), "--secret-from", old)
	amend(t, members, "--admit", filepath.Join(again, pool.CardFile))
	airpact(t, "charter", "export", "--dir", members[0], home)
	airpact(t, "init", "join", "--dir", again, filepath.Join(home, node.FirstCharterFile), filepath.Join(home, node.CharterFile))
	background(t, "node", "--dir", filepath.Join(again, id+"-a"))
	awaitStatus(t, operator(t, memberOf(t, again)), "the provider is back", votes)
	airpact(t, "restore", "--dir", again, backup)
	return operator(t, memberOf(t, again))
}

// The first node of each side may have stopped for the fork a moment earlier. Each of the others is still a majority with the liar.
func TestTheLastNodesOfTwoSidesThatRemoveEachOtherStop(t *testing.T) {
	f, liar, first, second, _ := partBothWays(t, 5)
	first[0].Kill()
	second[0].Kill()
	f.joinHonest(liar, slices.Concat(first, second))
	awaitOneSide(t, first[1:], second[1:])
}

// Without those files, the node is as one that has joined since the removal.
func TestANodeThatNeverKnewTheOtherSideOfAForkStops(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	f := startForkableOf(t, 3)
	liar, honest, _ := f.fork()
	remover := honest[0]
	awaitAssurance(t, client.Majority, honest...)
	airpact(t, f.removal(liar, honest[:1], honest[1:])...)
	awaitForfeit(t, honest[:1])
	remover.Stop()
	for _, name := range []string{"uncertified-removal.json", "removed-providers.json", "charter-standing.json", "charter-changes"} {
		require.NoError(t, os.RemoveAll(filepath.Join(remover.Dir, name)))
	}
	require.NoError(t, remover.Start())
	f.joinHonest(liar, honest)
	awaitOneSide(t, honest[:1], honest[1:])
	require.False(t, remover.Running())
}
