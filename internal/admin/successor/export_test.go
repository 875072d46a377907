package successor

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
)

func TestASuccessorsNewKeysAreSealed(t *testing.T) {
	p, err := pool.Create(pool.Options{Dir: t.TempDir()})
	require.NoError(t, err)
	m, err := pool.OpenMember(filepath.Dir(p.Nodes[0].Dir))
	require.NoError(t, err)
	update, err := newKeys(m, p.Charter)
	require.NoError(t, err)
	require.Len(t, update.Nodes, 3)
	for _, n := range update.Nodes {
		require.True(t, n.HasSeal(m.Secret), n.Name)
	}
}
