package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

// keysOutliveAReturn has a provider replace its key, be removed, and be admitted again
// with the card in its folder, or with a copy that was made before.
func keysOutliveAReturn(t *testing.T, copied bool) bool {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	rivals, halden := []string{filepath.Join(p.Dir, "skyledger"), filepath.Join(p.Dir, "corvid")}, filepath.Join(p.Dir, "halden")
	card := filepath.Join(halden, pool.CardFile)
	if copied {
		var first charter.Provider
		require.NoError(t, node.ReadJSON(card, &first))
		card = filepath.Join(t.TempDir(), pool.CardFile)
		require.NoError(t, node.WriteJSON(card, first))
	}
	listed := func(dir string) *charter.Provider {
		c, err := charter.Parse([]byte(airpact(t, "charter", "show", "--json", "--dir", dir)))
		require.NoError(t, err)
		return c.Provider("halden")
	}
	airpact(t, "charter", "rotate-key", "--dir", halden)
	before := listed(halden)
	amend(t, rivals, "--remove", "halden")
	amend(t, rivals, "--admit", card)
	return listed(rivals[0]).Key.Equal(before.Key)
}

func TestAProviderReturnsWithTheKeyThatItLeftWith(t *testing.T) {
	require.True(t, keysOutliveAReturn(t, false))
}

func TestKnownIssueAnOldCopyOfACardBringsBackAReplacedKey(t *testing.T) {
	known.Issue(t, keysOutliveAReturn(t, true), "the charter listed the key that the provider had replaced")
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
