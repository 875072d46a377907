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
)

func TestANodeCatchesUpAfterEveryOtherKeyHasChanged(t *testing.T) {
	effort.NeedsFull(t)
	for _, disk := range []string{"whole", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Setenv("AIRPACT_SNAPSHOT_BYTES", "65536")
			p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:5]})
			away, clients := p.Nodes[4], operators(t, p.Describe())
			away.Kill()
			if disk == "empty" {
				require.NoError(t, os.RemoveAll(filepath.Join(away.Dir, node.IndexDir)))
			}
			var dirs []string
			for _, n := range p.Nodes[:4] {
				dirs = append(dirs, filepath.Dir(n.Dir))
				airpact(t, "charter", "rotate-key", "--dir", filepath.Dir(n.Dir))
				airpact(t, "charter", "rotate-key", "--dir", filepath.Dir(n.Dir), n.Name)
				file(t, clients[n.Provider], len(dirs))
			}
			removal := signedAmendment(t, dirs[:3], "--remove", p.Nodes[3].Provider)
			require.Contains(t, airpact(t, "charter", "apply", "--dir", dirs[0], "--forfeit", removal), "is in force")
			p.Nodes[3].Kill()
			var last *client.Flight
			for i := range 300 { // enough to compact the log
				last = file(t, clients[p.Nodes[0].Provider], 10+i)
			}
			for _, n := range p.Nodes[:3] { // what they serve must outlast them
				require.NoError(t, n.Restart())
			}

			require.NoError(t, away.Start())
			awaitStatus(t, clients[away.Provider], "it votes again", func(s *client.Status) bool { return votes(s) && len(s.Index.Alarms) == 0 })
			requireBlocks(t, last, clients[away.Provider])
		})
	}
}

func TestAnOldFolderFindsABookWhoseOtherNodesAreAllNew(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, sky := startKeeping(t, 3)
	old := p.Node("skyledger-3")
	for _, name := range []string{"skyledger-1", "skyledger-2"} {
		for i := range 3 {
			awaitStatus(t, operator(t, memberOf(t, sky)).At(i), "the book is whole", func(s *client.Status) bool { return s.Ready && s.Book.Voter })
		}
		airpact(t, "charter", "retire-node", "--dir", sky, name)
		p.Node(name).Stop()
		airpact(t, "charter", "add-node", "--dir", sky, newPlace(t, name+"b"))
		background(t, "node", "--dir", filepath.Join(sky, name+"b"))
	}
	awaitStatus(t, operator(t, memberOf(t, sky)).At(2), "the last has joined", func(s *client.Status) bool { return s.Ready && s.Book.Voter })
	old.Kill()
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(old.Dir, node.DataDir)), os.Remove(filepath.Join(old.Dir, node.CharterFile))))
	require.NoError(t, old.Start())
	returned := operator(t, memberOf(t, sky)).At(0)
	awaitStatus(t, returned, "it votes in the book", func(s *client.Status) bool { return s.Node == old.Name && s.Ready && s.Book.Voter })
	requireBook(t, returned)
}

func TestABookOfTwoSaysHowToReplaceItsLostNode(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, sky := startKeeping(t, 2)
	lost, survivor := p.Node("skyledger-2"), operator(t, memberOf(t, sky)).At(0)
	lost.Kill()
	require.NoError(t, errors.Join(os.RemoveAll(lost.Dir), node.RemoveMarks(lost.Dir)))
	airpact(t, "charter", "retire-node", "--dir", sky, lost.Name)
	awaitStatus(t, survivor, "it says what to do", func(s *client.Status) bool {
		return strings.Contains(s.Book.Waiting, "skyledger-2 (retired: add a node of that name")
	})
	airpact(t, "charter", "add-node", "--dir", sky, newPlace(t, lost.Name))
	require.NoError(t, lost.Start())
	requireBook(t, operator(t, memberOf(t, sky)).At(1))
}

// No rival runs, so the node cannot learn of the key from the log.
func TestANodeThatWasAwayHearsASiblingWhoseKeyHasChanged(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, sky := startKeeping(t, 3)
	renewed, away := p.Node("skyledger-1"), p.Node("skyledger-2")
	away.Kill()
	airpact(t, "charter", "rotate-key", "--dir", sky, renewed.Name)
	awaitNode(t, renewed, "has its new key", func(s *client.Status) bool {
		_, err := os.Stat(filepath.Join(renewed.Dir, node.KeyFile+node.NextSuffix))
		return errors.Is(err, os.ErrNotExist) && s.Ready
	})
	for _, n := range p.Nodes {
		if n != renewed {
			n.Kill()
		}
	}
	require.NoError(t, away.Start())
	// With the pool and the third node both down, nobody can vouch for its disk, so its book does not serve.
	commit := awaitNode(t, renewed, "hears its sibling", hearsInBook(away.Name)).Book.Commit
	awaitNode(t, away, "has its sibling's book", func(s *client.Status) bool { return hearsInBook(renewed.Name)(s) && s.Book.Commit >= commit })
}

func hearsInBook(name string) func(*client.Status) bool {
	return func(s *client.Status) bool {
		return slices.ContainsFunc(s.Book.Peers, func(p client.Peer) bool { return p.Node == name && p.Heard })
	}
}
