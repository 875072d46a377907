package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

// startThreeInVersion4 also returns the folders of the first two providers.
func startThreeInVersion4(t *testing.T) (p *pool.Pool, dirs []string) {
	effort.NeedsFull(t)
	t.Parallel()
	p = newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	p.Charter.SetInForce(4)
	for _, n := range p.Nodes {
		dirs = append(dirs, filepath.Dir(n.Dir))
		for _, dir := range []string{n.Dir, filepath.Dir(n.Dir)} {
			require.NoError(t, node.WriteJSON(filepath.Join(dir, node.FirstCharterFile), p.Charter))
		}
	}
	require.NoError(t, p.Start(patient(t)))
	awaitAssurance(t, client.Certified, p.Nodes...)
	return p, dirs[:2]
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
