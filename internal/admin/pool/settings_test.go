package pool

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/provider/shipping"
	"github.com/airpact/airpact/internal/serve/console"
)

func TestANewNodeHasItsProvidersSettingsEvenAfterALostKey(t *testing.T) {
	p, err := Create(Options{Dir: t.TempDir()})
	require.NoError(t, err)
	dir := p.Nodes[1].Dir
	old, err := node.ReadConfig(dir)
	require.NoError(t, err)
	old.Backup = &shipping.Settings{Address: bucket.Address{Store: t.TempDir()}, Recipients: []string{"a key"}}
	old.TerrainDir, old.TerrainErrorM, old.StreetMap = "tiles", new(4.0), &console.Streets{File: "streets.pmtiles"}
	old.Zone, old.PeerRoutes = "east", map[string]string{"peer": "127.0.0.1:1"}
	require.NoError(t, old.Write(dir))
	require.NoError(t, os.Mkdir(filepath.Join(dir, "tiles"), 0o700))
	files := []string{"tiles/N38W097.hgt", "streets.pmtiles"}
	for _, name := range files {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600))
	}
	requireKept := func(m *Member) {
		config, err := node.ReadConfig(m.NodeDir("new"))
		require.NoError(t, err)
		require.Equal(t, []any{old.Backup, old.TerrainDir, old.TerrainErrorM, old.StreetMap}, []any{config.Backup, config.TerrainDir, config.TerrainErrorM, config.StreetMap})
		require.Empty(t, config.Zone)
		require.Empty(t, config.PeerRoutes)
		for _, name := range files {
			require.FileExists(t, filepath.Join(m.NodeDir("new"), name))
		}
	}
	place := Place{Name: "new", Host: "127.0.0.1", APIPort: 7001, PeerPort: 7002}
	for _, from := range []string{dir, filepath.Dir(dir)} {
		former, err := ReadFormer(from, old.Provider)
		require.NoError(t, err)
		m, err := NewMember(t.TempDir(), Region{ID: old.Provider, Name: "Again"}, []Place{place}, former)
		require.NoError(t, err)
		requireKept(m)
	}
	m, err := OpenMember(filepath.Dir(dir))
	require.NoError(t, err)
	_, err = m.addNode(place)
	require.NoError(t, err)
	requireKept(m)
}
