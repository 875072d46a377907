package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestABackupFromARestartedNodeWithNoPoolHasItsLastClearance(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	t.Cleanup(func() { forgetMarks(t, p.Dir) })
	own := operators(t, p.Describe())["corvid"].WithCertified() // Of three seats, every one has then synced it.
	file(t, own, 1)
	last := file(t, own, 2)
	for _, n := range p.Nodes {
		n.Kill()
	}
	require.NoError(t, p.Node("corvid-1").Start())
	path := filepath.Join(t.TempDir(), "book.backup")
	airpact(t, "backup", "--dir", filepath.Join(p.Dir, "corvid"), path)
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	id, err := index.ParseID(last.Reservation)
	require.NoError(t, err)
	require.True(t, bytes.Contains(saved, append([]byte("z1"), id[:]...)), "the backup has the flight's entry")
}
