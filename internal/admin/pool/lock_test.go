package pool

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A folder whose key is kept offline may be read-only.
func TestLockingAFolderWritesNothingInIt(t *testing.T) {
	p, err := Create(Options{Dir: t.TempDir(), Nodes: 1, Regions: Larkmoor()[:1]})
	require.NoError(t, err)
	dir := filepath.Join(p.Dir, "skyledger")
	before, err := os.ReadDir(dir)
	require.NoError(t, err)
	_, unlock, err := ChangeMember(t.Context(), dir, nil)
	require.NoError(t, err)
	defer unlock()
	after, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, after, len(before))
}
