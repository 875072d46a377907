package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

func TestTheCopyOfAMovedNodesFolderHasTheCharterWithItsNewAddress(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:1]})
	moved, office := p.Nodes[2], filepath.Join(t.TempDir(), "office")
	require.NoError(t, os.CopyFS(office, os.DirFS(filepath.Dir(moved.Dir))))
	require.NoError(t, p.Start(patient(t)))
	port, err := pool.FreeRange(0, 2)
	require.NoError(t, err)
	airpact(t, "charter", "move-node", "--dir", office, fmt.Sprintf("%s=127.0.0.1:%d", moved.Name, port))
	for _, n := range p.Nodes {
		charters, err := node.ReadCharters(filepath.Join(office, n.Name))
		require.NoError(t, err)
		listed, _ := charters.Present.Node(moved.Name)
		require.Equal(t, fmt.Sprint("http://127.0.0.1:", port), listed.URL, n.Name)
	}
}

func TestANodeThatMovesKeepsTheSettingsThatOnlyItsMachineHad(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:1]})
	office := filepath.Join(t.TempDir(), "office")
	require.NoError(t, os.CopyFS(office, os.DirFS(filepath.Dir(p.Nodes[0].Dir))))
	command := []string{"charter", "move-node", "--dir", office}
	for _, n := range p.Nodes {
		config, err := node.ReadConfig(n.Dir)
		require.NoError(t, err)
		config.RetentionDays = 400
		require.NoError(t, config.Write(n.Dir))
		command = append(command, newPlace(t, n.Name))
	}
	require.NoError(t, p.Start(patient(t)))
	require.Contains(t, airpact(t, command...), "NAME"+pool.MoveSuffix)
	for _, n := range p.Nodes {
		n.Stop()
	}
	for _, n := range p.Nodes {
		require.NoError(t, os.CopyFS(n.Dir, os.DirFS(filepath.Join(office, n.Name+pool.MoveSuffix))))
		require.NoError(t, n.Start())
	}
	file(t, operator(t, memberOf(t, office)), 1)
	for i, n := range p.Nodes {
		awaitStatus(t, operator(t, memberOf(t, office)).At(i), "it serves at its new address", func(s *client.Status) bool { return s.Ready })
		config, err := node.ReadConfig(n.Dir)
		require.NoError(t, err)
		require.EqualValues(t, 400, config.RetentionDays)
		require.NoFileExists(t, filepath.Join(n.Dir, node.PlaceFile))
	}
}

func TestAMoveIsRefusedIfItWouldEraseAZoneThatOnlyTheMachineKnows(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	moved, office := p.Nodes[0], filepath.Join(t.TempDir(), "office")
	require.NoError(t, os.CopyFS(office, os.DirFS(filepath.Dir(moved.Dir))))
	config, err := node.ReadConfig(moved.Dir)
	require.NoError(t, err)
	config.Zone = "north"
	require.NoError(t, config.Write(moved.Dir))
	require.NoError(t, p.Start(patient(t)))
	refused(t, "is in zone north", "charter", "move-node", "--dir", office, newPlace(t, moved.Name))
}
