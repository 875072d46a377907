package pool

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

// aboutToMove returns a provider of one node, an update that lists that as it is, and a new place for it.
func aboutToMove(t *testing.T) (*Member, *charter.Update, []Place) {
	p, err := Create(Options{Dir: t.TempDir(), Nodes: 1, Regions: Larkmoor()[:1]})
	require.NoError(t, err)
	t.Cleanup(func() { p.Stop() })
	m, name := p.Nodes[0].member, p.Nodes[0].Name
	c, err := node.ReadCharter(filepath.Join(m.Dir, node.FirstCharterFile))
	require.NoError(t, err)
	return m, c.ProposeUpdate(c.Provider(m.ID)), []Place{{Name: name, Host: "127.0.0.1", APIPort: 7000, PeerPort: 7001}}
}

func TestAMovedNodeKeepsItsSealAndStaysLeaving(t *testing.T) {
	m, u, places := aboutToMove(t)
	u.Nodes[0].Seal, u.Nodes[0].Leaving = []byte("seal"), true
	require.NoError(t, m.relist(u, places))
	require.Equal(t, []any{"http://127.0.0.1:7000", []byte("seal"), true}, []any{u.Nodes[0].URL, u.Nodes[0].Seal, u.Nodes[0].Leaving})
}

func TestNoNodeIsMovedWithAFolderThatHasItsReplacedKey(t *testing.T) {
	m, u, places := aboutToMove(t)
	path := filepath.Join(m.NodeDir(places[0].Name), node.KeyFile)
	var err error
	u.Nodes[0].Key, err = node.NextKey(path)
	require.NoError(t, err)
	elsewhere := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.Rename(path+node.NextSuffix, elsewhere))
	require.ErrorContains(t, m.relist(u, places), "renew this copy")

	require.NoError(t, os.Rename(elsewhere, path+node.NextSuffix))
	require.NoError(t, m.relist(u, places), "the copy in which the key was rotated")
	require.NoError(t, os.Remove(path))
	require.NoError(t, m.relist(u, places), "a copy with no key")
}

func TestAFolderThatAKilledAddNodeLeftIsMadeAgain(t *testing.T) {
	m, _, places := aboutToMove(t)
	_, err := m.makeNodeFolder(places[0], filepath.Join(t.TempDir(), "entry"))
	require.ErrorContains(t, err, "is not empty", "a node's own folder")
	require.NoFileExists(t, m.NodeDir(places[0].Name)+unfinishedSuffix)

	places[0].Name = "added"
	_, err = m.makeNodeFolder(places[0], filepath.Join(m.Dir, "nowhere", "entry"))
	require.Error(t, err, "it stops short of its last write")
	require.FileExists(t, filepath.Join(m.NodeDir("added"), node.KeyFile))
	entry, err := m.makeNodeFolder(places[0], filepath.Join(t.TempDir(), "entry"))
	require.NoError(t, err)
	_, err = node.ListedKey(filepath.Join(m.NodeDir("added"), node.KeyFile), entry.Key)
	require.NoError(t, err)
}
