package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rules/charter"
)

func TestANodeMovesAndThenItsProviderComesBackFromALostSite(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, sky := startKeeping(t, 3)
	rivals, corvid, files := operators(t, p.Describe()), filepath.Join(p.Dir, "corvid"), t.TempDir()
	delete(rivals, "skyledger")
	own, err := operator(t, memberOf(t, sky)).Flight(patient(t), "kept")
	require.NoError(t, err)
	file(t, operator(t, memberOf(t, sky)), 2)
	load := startTrafficAfter(t, rivals, 2)
	ready := func(s *client.Status) bool { return s.Ready }

	// One node moves, with its data.
	mover := p.Node("skyledger-1")
	airpact(t, "charter", "move-node", "--dir", sky, newPlace(t, mover.Name))
	require.NoError(t, mover.Restart())
	moved := operator(t, memberOf(t, sky)).At(0)
	require.NotEqual(t, mover.URL, memberOf(t, sky).Nodes[0].URL)
	awaitStatus(t, moved, "the node serves at its new address", ready)
	requireBook(t, moved)

	// The site is lost. The provider's folder and a backup are left.
	backup, present, move := filepath.Join(files, "book.backup"), filepath.Join(files, "charter.json"), filepath.Join(files, "move.json")
	airpact(t, "backup", "--dir", sky, backup)
	killProvider(p, "skyledger")
	command := []string{"charter", "move-node", "--dir", sky, "--against", present, "--out", move}
	for _, n := range p.NodesOf("skyledger") {
		emptyData(t, n)
		command = append(command, newPlace(t, n.Name))
	}
	shown := []byte(airpact(t, "charter", "show", "--dir", corvid, "--json"))

	// A rival cannot have its own key signed in among the provider's nodes.
	doctored, err := charter.Parse(shown)
	require.NoError(t, err)
	doctored.Provider("skyledger").Nodes[2].Key, err = node.NewKey(filepath.Join(files, "rival.key"))
	require.NoError(t, err)
	require.NoError(t, node.WriteJSON(present, doctored))
	before := contents(t, sky)
	refused(t, "is not the key that the charter lists", command...)
	require.Equal(t, before, contents(t, sky))

	require.NoError(t, os.WriteFile(present, shown, 0o600))
	airpact(t, command...)
	airpact(t, "charter", "relay", "--dir", corvid, move)
	relayed, err := charter.Parse([]byte(airpact(t, "charter", "show", "--dir", corvid, "--json")))
	require.NoError(t, err)
	var card charter.Provider
	require.NoError(t, node.ReadJSON(filepath.Join(sky, pool.CardFile), &card))
	require.Equal(t, relayed.Provider("skyledger").Nodes, card.Nodes)
	for _, n := range p.NodesOf("skyledger") {
		require.NoError(t, n.Start())
	}
	back := operator(t, memberOf(t, sky))
	for i := range 3 {
		awaitStatus(t, back.At(i), "the node has the index", func(s *client.Status) bool { return s.Index.Ready })
	}
	airpact(t, "charter", "found-book", "--dir", sky)
	airpact(t, "restore", "--dir", sky, backup)
	back = operator(t, memberOf(t, sky))
	requireBook(t, back)
	requireBlocks(t, own, rivals["corvid"])

	// Its seat counts again, so the pool can lose another provider.
	load.awaitMore(t, []string{"corvid", "halden"})
	cleared := load.finish(t)
	again, err := pool.Open(p.Dir)
	require.NoError(t, err)
	requireHealthy(t, again.Nodes...)
	killProvider(p, "halden")
	requireAllBlock(t, cleared, back)
}
