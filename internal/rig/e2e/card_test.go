package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

func TestAProviderReturnsOnlyWithTheKeyThatItLeftWith(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	rivals, halden := []string{filepath.Join(p.Dir, "skyledger"), filepath.Join(p.Dir, "corvid")}, filepath.Join(p.Dir, "halden")
	card, oldCopy := filepath.Join(halden, pool.CardFile), filepath.Join(t.TempDir(), pool.CardFile)
	var first charter.Provider
	require.NoError(t, node.ReadJSON(card, &first))
	require.NoError(t, node.WriteJSON(oldCopy, first))
	listed := func(dir string) *charter.Provider {
		c, err := charter.Parse([]byte(airpact(t, "charter", "show", "--json", "--dir", dir)))
		require.NoError(t, err)
		return c.Provider("halden")
	}
	airpact(t, "charter", "rotate-key", "--dir", halden)
	before := listed(halden)
	amend(t, rivals, "--remove", "halden")

	path := filepath.Join(t.TempDir(), "amendment.json")
	airpact(t, "charter", "propose", "--dir", rivals[0], "--out", path, "--admit", oldCopy)
	for _, dir := range rivals {
		airpact(t, "charter", "sign", "--dir", dir, path)
	}
	refused(t, "the card of halden is out of date", "charter", "apply", "--dir", rivals[0], path)

	amend(t, rivals, "--admit", card)
	require.Equal(t, before.Key, listed(rivals[0]).Key)
}

func TestOnlyARemovalIsProposedInAFormThatV040CannotRead(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	remembers := func(flag, value string) bool {
		path := filepath.Join(t.TempDir(), "amendment.json")
		airpact(t, "charter", "propose", "--dir", filepath.Join(p.Dir, "corvid"), "--out", path, flag, value)
		var fields map[string]any
		require.NoError(t, node.ReadJSON(path, &fields))
		return fields["remembers"] != nil
	}
	require.False(t, remembers("--quota", "hazards=500"))
	require.True(t, remembers("--remove", "halden"))
}
