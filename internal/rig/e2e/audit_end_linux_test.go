package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

func TestAnAuditOnANodesMachineFindsThatItsLogHasLostItsEnd(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	n, old := p.Nodes[0], t.TempDir()
	log := filepath.Join(n.Dir, node.IndexDir)
	n.Kill()
	require.NoError(t, os.CopyFS(old, os.DirFS(log)))
	require.NoError(t, n.Start())
	_, err := operator(t, p.Describe().Providers[0]).File(patient(t), "last", plan(1))
	require.NoError(t, err)
	require.Contains(t, airpact(t, "audit", "--dir", n.Dir), "The log is sound", "it runs")
	n.Kill()
	require.Contains(t, airpact(t, "audit", "--dir", n.Dir), "The log is sound", "it was killed")

	require.NoError(t, os.RemoveAll(log))
	require.NoError(t, os.CopyFS(log, os.DirFS(old)))
	refused(t, "the log's end is missing", "audit", "--dir", n.Dir)
}
