package pool

import (
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/node"
)

func TestAProviderCanSignAfterTheRotationsOfItsKeyAreUndone(t *testing.T) {
	p, err := Create(Options{Dir: t.TempDir(), Regions: Grid(2), Nodes: 1})
	require.NoError(t, err)
	m, err := OpenMember(filepath.Join(p.Dir, p.Charter.Providers[0].ID))
	require.NoError(t, err)
	requireSigns := func(listed ed25519.PublicKey) {
		c := p.Charter.Clone()
		c.Providers[0].Key = listed
		key, err := m.Key(c)
		require.NoError(t, err)
		require.Equal(t, listed, key.Public())
	}
	keys := []ed25519.PublicKey{p.Charter.Providers[0].Key}
	for range 2 {
		next, err := node.NextKey(filepath.Join(m.Dir, ProviderKeyFile))
		require.NoError(t, err)
		requireSigns(next)
		keys = append(keys, next)
	}
	for _, listed := range keys {
		requireSigns(listed)
	}
}
