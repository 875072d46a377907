package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

func cutPower(t *testing.T, nodes ...*pool.Node) {
	for _, n := range nodes {
		n.Kill()
		require.NoError(t, node.RemoveMarks(n.Dir))
	}
}

func emptyData(t *testing.T, n *pool.Node) {
	require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, node.DataDir)))
}

func TestFormerSeatsWithEmptyDisksFoundNoSecondPool(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:3]})
	clients := operators(t, p.Describe())
	isFirst := func(n *pool.Node) bool { return strings.HasSuffix(n.Name, "-1") }
	first := slices.DeleteFunc(slices.Clone(p.Nodes), func(n *pool.Node) bool { return !isFirst(n) })
	rest := slices.DeleteFunc(slices.Clone(p.Nodes), isFirst)
	for _, n := range first {
		cutPower(t, n)
		awaitStatus(t, clients[n.Provider], "the seat leaves "+n.Name, func(s *client.Status) bool {
			return !slices.ContainsFunc(s.Index.Peers, func(seat client.Peer) bool { return seat.Node == n.Name })
		})
		require.NoError(t, n.Start())
		require.NoError(t, pool.WaitReady(patient(t), p.Nodes...))
	}
	flight := file(t, clients["halden"], 1)

	cutPower(t, p.Nodes...)
	for _, n := range first {
		emptyData(t, n)
		require.NoError(t, n.Start())
	}
	for _, n := range first {
		awaitStatus(t, nodeClient(t, n), n.Name+" waits for the nodes that took over", func(s *client.Status) bool {
			require.False(t, s.Index.Ready)
			return !strings.Contains(s.Index.Waiting, "-1") && strings.Contains(s.Index.Waiting, "halden-2")
		})
		requireNoMajority(t, n)
	}
	for _, n := range rest {
		require.NoError(t, n.Start())
	}
	require.NoError(t, pool.WaitReady(patient(t), p.Nodes...))
	requireBlocks(t, flight, clients["corvid"])
	_, err := clients["halden"].Flight(patient(t), flight.ID)
	require.NoError(t, err)
}

func TestEditedFoundersFoundNoPrivateBook(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:1]})
	n := p.Nodes[0]
	c := nodeClient(t, n)
	flight := file(t, c, 1)
	config, err := node.ReadConfig(n.Dir)
	require.NoError(t, err)
	restartWith := func(founders []string) {
		edited := *config
		edited.Founders = founders
		require.NoError(t, errors.Join(edited.Write(n.Dir), n.Restart()))
	}
	for _, why := range []string{"founded by other nodes", "no genesis record"} {
		restartWith([]string{n.Name})
		awaitStatus(t, c, "the book refuses to serve", func(s *client.Status) bool {
			require.False(t, s.Book.Ready)
			return strings.Contains(s.Book.Waiting, why)
		})
		n.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, node.BookDir))) // nor does it with no book at all
	}
	restartWith(config.Founders)
	require.NoError(t, pool.WaitReady(patient(t), n))
	_, err = c.Flight(patient(t), flight.ID)
	require.NoError(t, err)
	file(t, c, 2)
}
