package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

func TestTheCopyOfAMovedNodesFolderHasTheCharterWithItsNewAddress(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:1]})
	moved, office := p.Nodes[2], filepath.Join(t.TempDir(), "office")
	require.NoError(t, os.CopyFS(office, os.DirFS(filepath.Dir(moved.Dir))))
	require.NoError(t, p.Start(patient(t)))
	port, err := pool.FreeRange(0, 2)
	require.NoError(t, err)
	airpact(t, "charter", "move-node", "--dir", office, fmt.Sprintf("%s=127.0.0.1:%d", moved.Name, port))
	for _, n := range p.Nodes {
		charters, err := node.ReadCharters(filepath.Join(office, n.Name))
		require.NoError(t, err)
		listed, _ := charters.Present.Node(moved.Name)
		require.Equal(t, fmt.Sprint("http://127.0.0.1:", port), listed.URL, n.Name)
	}
}
