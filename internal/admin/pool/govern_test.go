package pool

import (
	"context"
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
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

func TestAnAddNodeIsFinishedFromASiblingsCharterWhileThePoolIsDown(t *testing.T) {
	m, _, places := aboutToMove(t)
	sibling, place := m.NodeDir(places[0].Name), places[0]
	place.Name = "added"
	entry, err := m.makeNodeFolder(place, filepath.Join(m.NodeDir(place.Name), "entry.json"))
	require.NoError(t, err)
	unanswered, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, m.EnrolNode(unanswered, place), "no charter lists it")

	charters, err := node.ReadCharters(sibling)
	require.NoError(t, err)
	u, err := m.signUpdate(charters.Present, func(_ *charter.Charter, u *charter.Update) error {
		u.Nodes = append(u.Nodes, entry)
		return nil
	})
	require.NoError(t, err)
	charters.Present, err = charters.Present.Updated(u)
	require.NoError(t, err)
	require.NoError(t, charters.Write(sibling))
	require.NoError(t, m.EnrolNode(unanswered, place))
	given, err := node.ReadCharters(m.NodeDir(place.Name))
	require.NoError(t, err)
	require.True(t, given.Present.Lists(place.Name))
}
