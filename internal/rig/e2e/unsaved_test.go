package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

func TestACharterThatTheDiskRefusedIsSavedLater(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	n := p.Nodes[0]
	path := filepath.Join(n.Dir, node.CharterFile)
	require.NoError(t, os.Mkdir(path, 0o700)) // No file can take a folder's place.
	airpact(t, "charter", "rotate-key", "--dir", filepath.Join(p.Dir, n.Provider))
	awaitLogLine(t, n, "cannot save the charter")
	require.NoError(t, os.Remove(path))
	eventually(t, "the charter is saved", func() error {
		_, err := node.ReadCharter(path)
		return err
	})
}
