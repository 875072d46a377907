package e2e

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rig/link"
)

// awaitParting waits until one of some nodes has stopped for another pool.
func awaitParting(t *testing.T, nodes ...*pool.Node) {
	t.Helper()
	var stopped int
	eventually(t, "a node stops", func() error {
		if stopped = slices.IndexFunc(nodes, func(n *pool.Node) bool { return !n.Running() }); stopped < 0 {
			return errors.New("all run")
		}
		return nil
	})
	refused(t, "go on clearing flights", "node", "--dir", nodes[stopped].Dir)
}

func foldersOf(nodes []*pool.Node) (dirs []string) {
	for _, n := range nodes {
		dirs = append(dirs, filepath.Dir(n.Dir))
	}
	return dirs
}

// replaceKeys replaces the key of each node's provider, and then the node's.
func replaceKeys(t *testing.T, nodes ...*pool.Node) {
	for i, dir := range foldersOf(nodes) {
		airpact(t, "charter", "rotate-key", "--dir", dir)
		airpact(t, "charter", "rotate-key", "--dir", dir, nodes[i].Name)
		file(t, nodeClient(t, nodes[i]), 100+i)
		awaitStatus(t, nodeClient(t, nodes[i]), "it votes again", votes)
	}
}

// Nobody lies, and each side follows its runbook.
func TestASuccessorStopsBesideAPoolThatRemovedItsFoundersAndTheyRejoin(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	f := startForkable(t)
	three, two := f.Nodes[:3], f.Nodes[3:]
	isOfTwo := map[string]bool{two[0].Name: true, two[1].Name: true}
	f.links.SetAll(func(from, to string) link.Condition { return link.Condition{Cut: isOfTwo[from] != isOfTwo[to]} })
	awaitAssurance(t, client.Majority, three...)
	airpact(t, f.removal(three[2], three[:2], two)...)
	for _, n := range two {
		n.Stop()
	}
	foundSuccessor(t, foldersOf(two)...)
	boot(t, two...)
	lost := file(t, nodeClient(t, two[0]), 1)
	file(t, nodeClient(t, three[0]), 1)

	f.links.SetAll(func(_, _ string) link.Condition { return link.Condition{} })
	awaitParting(t, two...)
	for _, n := range two {
		n.Stop()
	}
	for i, n := range three {
		file(t, nodeClient(t, n), 2+i)
	}
	back := joinAgain(t, filepath.Dir(two[0].Dir), foldersOf(three[:2]), "--stopped")
	require.True(t, isUndone(readFlight(t, back, lost.ID).Flags))
}

func TestTwoSidesOfAForkThatRemoveEachOtherAndReplaceTheirKeysStop(t *testing.T) {
	f, liar, first, second, _ := partBothWays(t, 5)
	replaceKeys(t, slices.Concat(first, second)...)
	f.joinHonest(liar, slices.Concat(first, second))
	awaitOneSide(t, first, second)
}

func TestOfTwoSuccessorsToAForkOnlyOneStops(t *testing.T) {
	f, liar, first, second, _ := partBothWays(t, 5)
	for _, side := range [][]*pool.Node{first, second} {
		for _, n := range side {
			n.Stop()
		}
		foundSuccessor(t, foldersOf(side)...)
		boot(t, side...)
		awaitAssurance(t, client.Certified, side...)
	}
	liar.Kill()
	f.links.SetAll(func(from, to string) link.Condition { return link.Condition{Cut: from == copied || to == copied} })
	awaitParting(t, slices.Concat(first, second)...)
	if slices.ContainsFunc(first, func(n *pool.Node) bool { return !n.Running() }) {
		first = second
	}
	for i, n := range first {
		require.Equal(t, client.Certified, file(t, nodeClient(t, n).WithCertified(), 2+i).Assurance)
	}
}

// The old nodes dial only addresses that the successor has left.
func TestASuccessorThatHasMovedStopsTheStalePoolThatReturns(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1})
	two, old := p.Nodes[:2], p.Nodes[2:]
	file(t, nodeClient(t, two[0]), 0)
	for _, n := range p.Nodes {
		n.Stop()
	}
	foundSuccessor(t, foldersOf(two)...)
	boot(t, two...)
	for i, dir := range foldersOf(two) {
		airpact(t, "charter", "move-node", "--dir", dir, newPlace(t, two[i].Name))
		two[i].Stop()
		require.NoError(t, two[i].Start())
		file(t, operator(t, memberOf(t, dir)), 1+i)
	}
	for _, n := range old {
		requireStops(t, n)
	}
	for i, dir := range foldersOf(two) {
		file(t, operator(t, memberOf(t, dir)), 3+i)
	}
}
