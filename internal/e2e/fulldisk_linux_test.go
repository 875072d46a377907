package e2e

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/pool"
)

// fillDisk fails every write that the nodes' processes make to a file, until
// free is called. A limit on file size does that without root.
func fillDisk(t *testing.T, nodes ...*pool.Node) (free func()) {
	var usual unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &usual))
	limit := func(to unix.Rlimit) {
		for _, n := range nodes {
			require.True(t, n.Running(), "%s has stopped", n.Name)
			require.NoError(t, unix.Prlimit(n.PID(), unix.RLIMIT_FSIZE, &to, nil))
		}
	}
	limit(unix.Rlimit{Cur: 0, Max: usual.Max})
	return func() { limit(usual) }
}

// requireFull checks that a node says why it is out, and takes no flight.
func requireFull(t *testing.T, n *pool.Node) {
	awaitNode(t, n, "says that it cannot write", func(s *client.Status) bool {
		return !s.Ready && !s.Voter && strings.Contains(s.Index.Waiting, syscall.EFBIG.Error()) &&
			len(s.Index.Alarms) > 0 && s.Index.Alarms[0].Kind == "disk"
	})
	c, err := n.Client(n.Credentials().Operator)
	require.NoError(t, err)
	defer c.Close()
	_, err = c.File(patient(t), "on-a-full-disk", plan(9500))
	require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusGatewayTimeout}, client.StatusOf(err), "%v", err)
}

func TestPoolCarriesOnWhileTheLeadersDiskIsFull(t *testing.T) {
	t.Parallel()
	p := newPool(t, pool.Options{Regions: pool.Larkmoor()[:3]})
	for _, n := range p.Nodes {
		n.Env = []string{smallSnapshots}
	}
	require.NoError(t, p.Start(patient(t)))
	load := startJudgedLoad(t, p)
	var leader *pool.Node
	for leader == nil || !hasSnapshots(leader) {
		load.awaitMore(t, 10)
		leader = p.Leader(patient(t))
	}

	free := fillDisk(t, leader)
	for range 4 { // The node tries its disk again each second, and must outlast that.
		requireFull(t, leader)
		load.awaitMore(t, 10)
		time.Sleep(time.Second)
	}
	free()
	require.NoError(t, pool.WaitReady(patient(t), leader))
	file(t, nodeClient(t, leader), 9600)
	load.awaitMore(t, 10)
	load.judge(t)
}
