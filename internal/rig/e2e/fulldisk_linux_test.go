package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

// leaveRoom fails the writes of a node's process that go beyond so many bytes
// into a file. It stands for a full disk, and needs no root.
func leaveRoom(t *testing.T, n *pool.Node, bytes uint64) {
	require.True(t, n.Running(), "%s has stopped", n.Name)
	var usual unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &usual))
	require.NoError(t, unix.Prlimit(n.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: min(bytes, usual.Cur), Max: usual.Max}, nil))
}

// requireFull checks that a node says why it is out, and takes no flight.
func requireFull(t *testing.T, n *pool.Node) {
	awaitNode(t, n, "says that it cannot write", func(s *client.Status) bool {
		return !s.Ready && !s.Voter && strings.Contains(s.Index.Waiting, syscall.EFBIG.Error()) &&
			len(s.Index.Alarms) > 0 && s.Index.Alarms[0].Kind == "disk"
	})
	_, err := oneTry(t, n, n.Credentials().Operator).File(patient(t), "on-a-full-disk", plan(9500))
	require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusGatewayTimeout}, client.StatusOf(err), "%v", err)
}

func TestPoolCarriesOnWhileTheLeadersDiskIsFull(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Regions: pool.Larkmoor()[:3]})
	load := startJudgedLoad(t, p)
	var leader *pool.Node
	for leader == nil {
		load.awaitMore(t, 10)
		leader = p.Leader(patient(t))
	}

	leaveRoom(t, leader, 0)
	for range 2 { // The node tries its disk again each second, and must outlast that.
		requireFull(t, leader)
		load.awaitMore(t, 10)
		time.Sleep(time.Second)
	}
	require.Contains(t, scrape(t, leader), `airpact_log_alarm{kind="disk",log="index",party=""} 1`)

	leaveRoom(t, leader, unix.RLIM_INFINITY)
	require.NoError(t, pool.WaitReady(patient(t), leader))
	file(t, nodeClient(t, leader), 9600)
	load.awaitMore(t, 10)
	load.judge(t)
}

func TestOnlyNodeKeepsWhatItAcknowledgedWhenItsCacheRunsOutOfRoom(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	n := p.Nodes[0]
	n.Env = []string{smallSnapshots}
	require.NoError(t, p.Start(patient(t)))
	c := oneTry(t, n, n.Credentials().Operator)

	leaveRoom(t, n, 400<<10) // enough for a segment of the logs, but not for a table of the cache
	details := fmt.Appendf(nil, `{"note":%q}`, strings.Repeat("x", 15_000))
	cleared := 0
	for ; ; cleared++ {
		require.Less(t, cleared, 2000, "the disk never filled")
		request := plan(cleared)
		request.Details = details
		if _, err := c.File(patient(t), fmt.Sprint("flight-", cleared), request); err != nil {
			break
		}
	}
	require.Positive(t, cleared)
	awaitNode(t, n, "waits for room", func(s *client.Status) bool { return strings.Contains(s.Book.Waiting, "MiB of room") })
	requireFull(t, n)
	require.Contains(t, scrape(t, n), `airpact_log_alarm{kind="disk",log="book",party=""} 1`)

	leaveRoom(t, n, unix.RLIM_INFINITY)
	requireHealthy(t, n)
	for number := range cleared {
		flight, err := c.Flight(patient(t), fmt.Sprint("flight-", number))
		require.NoError(t, err)
		require.Equal(t, string(details), string(flight.Details))
	}
}

func TestNodeThatStartsOnAFullDiskWaitsForRoom(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	n, program := p.Nodes[0], p.Binary
	flight := file(t, nodeClient(t, n), 1)

	p.Binary = filepath.Join(t.TempDir(), "without-room")
	script := fmt.Sprintf("#!/bin/sh\nulimit -S -f 0\nexec '%s' \"$@\"\n", program)
	syscall.ForkLock.RLock() // A child forked while the script is open for writing would keep it from running.
	err := os.WriteFile(p.Binary, []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	require.NoError(t, n.Restart())
	requireFull(t, n)

	leaveRoom(t, n, unix.RLIM_INFINITY)
	requireHealthy(t, n)
	requireBlocks(t, flight, nodeClient(t, n))
}
