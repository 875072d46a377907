package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/node"
)

func startThreeInVersion4(t *testing.T) (p *pool.Pool, dirs []string) { return startThreeIn(t, 4, 1) }

// startThreeIn starts three providers in a pool version. It also returns the folders of the first two.
func startThreeIn(t *testing.T, version versions.Pool, nodesEach int) (p *pool.Pool, dirs []string) {
	effort.NeedsFull(t)
	t.Parallel()
	p = newPool(t, pool.Options{Nodes: nodesEach, Regions: pool.Larkmoor()[:3]})
	p.Charter.SetInForce(version)
	for _, n := range p.Nodes {
		dirs = append(dirs, filepath.Dir(n.Dir))
		for _, dir := range []string{n.Dir, filepath.Dir(n.Dir)} {
			require.NoError(t, node.WriteJSON(filepath.Join(dir, node.FirstCharterFile), p.Charter))
		}
	}
	require.NoError(t, p.Start(patient(t)))
	awaitAssurance(t, client.Certified, p.Nodes...)
	return p, slices.Compact(dirs)[:2]
}

func hasBookInVersion5(s *client.Status) bool { return s.Ready && s.Upgrade.BookVersion == 5 }

func TestABookThatIsFoundedOnABareMajorityStartsPastTheGate(t *testing.T) {
	p, dirs := startThreeInVersion4(t)
	n, c := p.Nodes[0], nodeClient(t, p.Nodes[0])
	amend(t, dirs, "--pool-version", "5")
	awaitStatus(t, c, "the book has passed its gate", hasBookInVersion5)
	n.Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, node.DataDir)))
	require.NoError(t, n.Start())
	awaitStatus(t, c, "its seat votes again", func(s *client.Status) bool { return s.Voter && s.Assurance == client.Certified })
	p.Nodes[2].Stop()

	foundBook(t, dirs[0], c)
	awaitStatus(t, c, "the new book is ready", func(s *client.Status) bool {
		require.Equal(t, s.Ready, hasBookInVersion5(s), "it is ready in version 4")
		return s.Ready
	})
}

func TestABookPassesTheGateOfAPoolThatHasForfeited(t *testing.T) {
	p, dirs := startThreeInVersion4(t)
	p.Nodes[2].Kill()
	awaitAssurance(t, client.Majority, p.Nodes[:2]...)
	airpact(t, "charter", "apply", "--dir", dirs[0], "--forfeit", signedAmendment(t, dirs, "--remove", p.Nodes[2].Provider))
	amend(t, dirs, "--pool-version", "5")
	awaitStatus(t, nodeClient(t, p.Nodes[0]), "the book has passed its gate", hasBookInVersion5)
}

func TestABookPassesTheGateWhileOneOfItsNodesIsDown(t *testing.T) {
	p, signers := startThreeIn(t, versions.Newest-1, 3)
	staying, away := p.Nodes[6:8], p.Nodes[8]
	requireHealthy(t, p.Nodes...)
	away.Stop()
	for _, n := range staying { // As at an upgrade, each forgets which program its sibling ran.
		n.Stop()
		require.NoError(t, n.Start())
		awaitNode(t, n, "is ready", func(s *client.Status) bool { return s.Ready })
	}
	amend(t, signers, "--pool-version", fmt.Sprint(versions.Newest))
	hasPassed := func(s *client.Status) bool { return s.Ready && s.Upgrade.BookVersion == int(versions.Newest) }
	for _, n := range staying {
		awaitNode(t, n, "has passed the book's gate", hasPassed)
	}
	flight := file(t, nodeClient(t, staying[0]), 1)

	require.NoError(t, away.Start())
	awaitNode(t, away, "has passed the book's gate", hasPassed)
	require.NoError(t, errOf(nodeClient(t, away).Flight(patient(t), flight.ID)))
}
