package e2e

import (
	"bytes"
	"crypto/sha256"
	endian "encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/disk"
)

// flipBit damages the largest segment of a log, at a share of the way through its records.
func flipBit(t *testing.T, dir string, share float64) {
	paths, err := filepath.Glob(filepath.Join(dir, "log-*"))
	require.NoError(t, err)
	var path string
	var largest []byte
	for _, p := range paths {
		data, err := os.ReadFile(p)
		require.NoError(t, err)
		if data = bytes.TrimRight(data, "\x00"); len(data) > len(largest) {
			path, largest = p, data
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	start := disk.RecordsStart(largest)
	at := start + int(share*float64(len(largest)-start))
	// The spare has a copy of the last sync, which for a mirror was early on. A flip there would do no damage.
	copied := largest[4096+12:] // The head of the spare's first sector says which bytes it has.
	if from, to := int(endian.LittleEndian.Uint32(copied)), int(endian.LittleEndian.Uint32(copied[4:])); from <= at && at < to {
		if at = to; to >= len(largest) {
			at = from - 1
		}
	}
	_, err = file.WriteAt([]byte{largest[at] ^ 8}, int64(at))
	require.NoError(t, err)
}

// awaitInLog returns once some segment of a log holds these bytes.
func awaitInLog(t *testing.T, dir string, written []byte) {
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(dir, "log-*")) // The pattern is valid.
		return slices.ContainsFunc(paths, func(path string) bool {
			data, err := os.ReadFile(path)
			return err == nil && bytes.Contains(data, written)
		})
	}, patience, 20*time.Millisecond, dir)
}

func fileParcels(t *testing.T, c *client.Client, count int) (flights []*client.Flight) {
	for number := range count {
		request := plan(number)
		request.Details = fmt.Appendf(nil, `{"parcel":%d}`, number)
		flight, err := c.File(patient(t), fmt.Sprint("flight-", number), request)
		require.NoError(t, err)
		flights = append(flights, flight)
	}
	return flights
}

func requireKept(t *testing.T, p *pool.Pool, flights []*client.Flight) {
	providers := p.Describe().Providers
	own, rival := operator(t, providers[0]), operator(t, providers[1])
	for number, flight := range flights {
		got, err := own.Flight(patient(t), flight.ID)
		require.NoError(t, err)
		require.JSONEq(t, fmt.Sprintf(`{"parcel":%d}`, number), string(got.Details))
		requireBlocks(t, flight, rival)
	}
}

func TestABadBitInEveryLogOfEveryNodeLosesNothing(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Regions: pool.Larkmoor()[:3]})
	flights := fileParcels(t, operator(t, p.Describe().Providers[0]), 100)
	last := uuid.MustParse(flights[99].Reservation)
	for i, n := range p.Nodes {
		awaitInLog(t, filepath.Join(n.Dir, node.IndexDir), last[:])
		if i < 3 {
			awaitInLog(t, filepath.Join(n.Dir, node.BookDir), []byte(`{"parcel":99}`))
		}
	}
	for _, n := range p.Nodes {
		n.Kill()
	}
	for i, n := range p.Nodes {
		flipBit(t, filepath.Join(n.Dir, node.IndexDir), 0.1+0.08*float64(i))
		if i < 3 {
			flipBit(t, filepath.Join(n.Dir, node.BookDir), 0.2+0.25*float64(i))
		}
	}
	for _, n := range p.Nodes {
		require.NoError(t, n.Start())
	}
	requireKept(t, p, flights)
	for _, n := range p.Nodes {
		awaitNode(t, n, "says that it was repaired", alarmedOf("nothing was lost"))
		require.DirExists(t, filepath.Join(n.Dir, node.IndexDir+".damaged"))
	}
}

func alarmedOf(words string) func(*client.Status) bool {
	return func(s *client.Status) bool {
		return slices.ContainsFunc(s.Index.Alarms, func(a client.Alarm) bool { return strings.Contains(a.Message, words) })
	}
}

// settable gives a node an option that names a file, from its next start, and returns how to fill that file.
func settable(t *testing.T, n *pool.Node, option string) (set func(text string)) {
	path := filepath.Join(t.TempDir(), "setting")
	n.Args = append(n.Args, option, path)
	return func(text string) {
		require.NoError(t, os.WriteFile(path+".new", []byte(text), 0o600))
		require.NoError(t, os.Rename(path+".new", path))
	}
}

func TestReadErrorsAtEveryStartLoseNothing(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	flights := fileParcels(t, operator(t, p.Describe().Providers[0]), 5)
	var faults []func(string)
	for _, n := range p.Nodes {
		faults = append(faults, settable(t, n, "--disk-fault-file"))
	}
	for range 2 {
		for i, n := range p.Nodes {
			faults[i]("read-error")
			require.NoError(t, n.Restart())
		}
		for _, n := range p.Nodes {
			awaitNode(t, n, "gives the error", alarmedOf("input/output error"))
		}
		for _, set := range faults {
			set("")
		}
		require.NoError(t, pool.WaitReady(patient(t), p.Nodes...))
	}
	requireKept(t, p, flights)
	damaged, _ := filepath.Glob(filepath.Join(p.Nodes[0].Dir, node.DataDir, "*.damaged*"))
	require.Empty(t, damaged)
}

func TestHungSeatsLeaveRoomToLoseAnother(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPool(t, pool.Options{Regions: pool.Larkmoor()[:3]})
	providers := p.Describe().Providers
	hung, killed := p.NodesOf(providers[0].ID)[0], p.NodesOf(providers[1].ID)
	set := settable(t, hung, "--disk-fault-file")
	require.NoError(t, p.Start(patient(t)))
	set("hang")
	awaitNode(t, hung, "says that it has hung", func(s *client.Status) bool { return !s.Ready && !s.Voter && alarmedOf("has hung")(s) })
	awaitNode(t, p.NodesOf(providers[2].ID)[0], "sees the seat move", func(s *client.Status) bool {
		return !slices.ContainsFunc(s.Index.Peers, func(p client.Peer) bool { return p.Node == hung.Name || !p.Agrees })
	})
	wait() // for the move to end
	for _, n := range killed {
		n.Kill()
	}
	file(t, operator(t, providers[2]), 1)
	set("")
	require.NoError(t, pool.WaitReady(patient(t), hung))
}

// runThrough has the pool's nodes start from a shell, which first runs a command.
func runThrough(t *testing.T, p *pool.Pool, command string) {
	script := fmt.Sprintf("#!/bin/sh\n%s\nexec '%s' \"$@\"\n", command, p.Binary)
	p.Binary = filepath.Join(t.TempDir(), "wrapped")
	syscall.ForkLock.RLock() // A child forked while the script is open for writing would keep it from running.
	defer syscall.ForkLock.RUnlock()
	require.NoError(t, os.WriteFile(p.Binary, []byte(script), 0o700))
}

func TestANodeServesWhileNobodyReadsItsLog(t *testing.T) {
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	fifo := filepath.Join(t.TempDir(), "log")
	require.NoError(t, syscall.Mkfifo(fifo, 0o600))
	pipe, err := os.OpenFile(fifo, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, pipe.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = pipe.Write(make([]byte, 2<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the pipe is full")

	runThrough(t, p, "exec 2>'"+fifo+"'")
	require.NoError(t, p.Start(patient(t)))
	file(t, nodeClient(t, p.Nodes[0]), 1)
	require.NoError(t, pipe.Close()) // Nor does the reader's death stop it.
	time.Sleep(100 * time.Millisecond)
	file(t, nodeClient(t, p.Nodes[0]), 2)
}

func TestIdleConnectionsLeaveTheLogsTheirFiles(t *testing.T) {
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	n := p.Nodes[0]
	n.Env = []string{smallSnapshots}
	runThrough(t, p, "ulimit -n 200")
	require.NoError(t, p.Start(patient(t)))
	c := oneTry(t, n, n.Credentials().Operator)
	file(t, c, 0)
	for range 300 {
		for _, addr := range []string{strings.TrimPrefix(n.URL, "http://"), n.PeerAddr} {
			conn, err := net.Dial("tcp", addr)
			require.NoError(t, err)
			defer conn.Close()
		}
	}
	for number := 1; number < 100; number++ { // enough to start several segments
		request := plan(number)
		request.Details = fmt.Appendf(nil, `{"note":%q}`, strings.Repeat("x", 5000))
		_, err := c.File(patient(t), fmt.Sprint("flight-", number), request)
		require.NoError(t, err)
	}
	requireHealthy(t, n)
}

func TestANodeRunsWithoutAMarkThatItCannotOpen(t *testing.T) {
	t.Parallel()
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	sum := sha256.Sum256([]byte(filepath.Join(p.Nodes[0].Dir, node.IndexDir)))
	require.NoError(t, os.Mkdir(fmt.Sprintf("/dev/shm/airpact-%x", sum[:16]), 0o700)) // This stops even root.
	require.NoError(t, p.Start(patient(t)))
	file(t, nodeClient(t, p.Nodes[0]), 1)
	eventually(t, "it warns", func() error {
		log, err := os.ReadFile(filepath.Join(p.Nodes[0].Dir, pool.LogFile))
		if !bytes.Contains(log, []byte("running without a mark")) {
			return errors.Join(err, errors.New("the log does not say so"))
		}
		return nil
	})
}
