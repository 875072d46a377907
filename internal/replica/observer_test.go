package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/disk"
)

// watcher is an observer of a group.
type watcher struct {
	*replica.Observer
	g       *group
	dir     string
	list    *list
	machine replica.Machine
	stop    func()
	// reaches has the nodes that it can dial, each with what alters their answers, or nil.
	reaches atomic.Pointer[map[string]func([]byte)]
}

type alteredConn struct {
	net.Conn
	w    *watcher
	node string
}

func (c alteredConn) Write(p []byte) (int, error) {
	alter, reached := (*c.w.reaches.Load())[c.node]
	if !reached {
		return 0, net.ErrClosed
	}
	if p = bytes.Clone(p); alter != nil {
		alter(p)
	}
	return c.Conn.Write(p)
}

func (g *group) newWatcher(nodes ...string) *watcher {
	w := &watcher{g: g, dir: filepath.Join(g.t.TempDir(), "copy"), list: &list{}}
	w.machine = w.list
	w.reach(nodes...)
	return w
}

func (w *watcher) reach(nodes ...string) {
	reaches := map[string]func([]byte){}
	for _, node := range nodes {
		reaches[node] = nil
	}
	w.reaches.Store(&reaches)
}

func (w *watcher) start() *watcher {
	t, replicas := w.g.t, map[string]*replica.Replica{}
	for name, m := range w.g.members {
		replicas[name] = m.Replica
	}
	o, err := replica.OpenObserver(replica.ObserverConfig{
		Group: w.g.name, Dir: w.dir, Machine: w.machine, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		Roster: func() *replica.Roster { return w.g.roster }, Believed: func() []*replica.Roster { return []*replica.Roster{w.g.roster} },
		Position: func() uint64 { return uint64(len(w.list.all())) },
		Dial: func(_ context.Context, node string) (net.Conn, error) {
			near, far := net.Pipe()
			go replicas[node].ServeObserver("city", alteredConn{far, w, node})
			return near, nil
		},
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- o.Run(ctx) }()
	w.Observer, w.stop = o, sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-ended)
	})
	t.Cleanup(w.stop)
	return w
}

func (w *watcher) await(what string, holds func() bool) {
	w.g.t.Helper()
	require.Eventually(w.g.t, holds, 2*time.Minute, 10*time.Millisecond, what)
}

func (w *watcher) requireSees(items ...string) {
	w.g.t.Helper()
	w.await("a barrier", func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		return w.Barrier(ctx) == nil
	})
	require.Subset(w.g.t, w.list.all(), items)
}

func (w *watcher) raised(kind string) func() bool {
	return func() bool {
		return slices.ContainsFunc(w.Status().Alarms, func(a replica.Alarm) bool { return a.Kind == kind })
	}
}

func TestAnObserverOutlivesItsSourceItsProcessAndItsDisk(t *testing.T) {
	effort.NeedsFull(t)
	t.Setenv("AIRPACT_SNAPSHOT_BYTES", "65536")
	g := newGroup(t, 3, 1)
	w, writer := g.newWatcher("a0", "b0").start(), g.members["c0"]
	writer.write([]byte("first"))
	w.requireSees("first")
	w.await("certified", func() bool { return w.IsCertified(1) })

	w.stop()
	w.reach()
	require.Contains(t, w.start().list.all(), "first", "from its own disk")
	require.ErrorIs(t, w.Barrier(t.Context()), replica.ErrNoMajority)

	w.stop()
	require.NoError(t, os.RemoveAll(w.dir))
	w.await("every log has lost its start", func() bool {
		writer.write(make([]byte, 4<<10))
		return !slices.ContainsFunc([]string{"a0", "b0", "c0"}, func(name string) bool {
			store, err := disk.OpenReadOnly(vfs.Default, g.members[name].dir)
			if err != nil {
				return true
			}
			defer store.Close()
			first, _ := store.Bounds()
			return first == 1
		})
	})
	w.reach("a0", "b0", "c0")
	w.start().requireSees("first")

	require.NoError(t, g.members["a0"].Close())
	writer.write([]byte("last"))
	w.requireSees("last")
	require.False(t, w.IsCertified(uint64(len(w.list.all()))), "two of three hold it")
	require.Empty(t, w.Status().Alarms)
}

func TestAnObserverTakesNoOnePartysWord(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	g := newGroup(t, 3, 1)
	g.members["a0"].write([]byte("the truth"))
	var lies atomic.Int64
	lie := func(p []byte) {
		if at := bytes.Index(p, []byte("the truth")); at >= 0 {
			copy(p[at:], "falsehood")
			lies.Add(1)
		}
	}
	w := g.newWatcher()
	w.reaches.Store(&map[string]func([]byte){"a0": lie})
	w.start().await("the liar has had a whole turn", func() bool { return lies.Load() > 1 })
	require.Empty(t, w.list.all())
	require.Empty(t, w.Status().Alarms, "nothing of the liar's was applied")

	w.reach("a0")
	w.await("one source is enough for signed entries", func() bool { return len(w.list.all()) > 0 })
	applied := w.Status().Applied
	w.await("another checkpoint", func() bool { return w.Status().Applied > applied })
	require.ErrorIs(t, w.Barrier(t.Context()), replica.ErrNoMajority, "that one source could be holding back")

	w.stop()
	require.NoError(t, os.RemoveAll(w.dir))
	w.reaches.Store(&map[string]func([]byte){"a0": lie, "b0": nil, "c0": nil})
	w.start().requireSees("the truth")
}

// careless is a machine that differs from the pool's.
type careless struct{ *list }

func (careless) Apply(string, any) any { return nil }

func TestAnObserverThatReachesAnotherStateSaysSoAndAnswersNothing(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 1)
	g.members["a0"].write([]byte("skipped"))
	w := g.newWatcher("a0", "b0", "c0")
	w.machine = careless{w.list}
	w.start().await("an alarm", w.raised("diverged"))
	require.ErrorIs(t, w.Barrier(t.Context()), replica.ErrNoMajority)
}

func TestAnObserverLeavesABranchThatThePoolHasDropped(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for name, writes := range map[string]int{"as many writes as the pool's": 1, "longer than the pool's": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leaveADroppedBranch(t, writes)
		})
	}
}

func leaveADroppedBranch(t *testing.T, writes int) {
	g := newGroup(t, 3, 1)
	for range writes {
		g.members["a0"].write([]byte("dropped"))
	}
	w := g.newWatcher("a0", "b0", "c0").start()
	w.requireSees("dropped")
	w.stop()
	for _, m := range g.members {
		require.NoError(t, errors.Join(m.Close(), disk.RemoveMark(m.dir), os.RemoveAll(m.dir), replica.Found(m.dir, g.name, g.roster)))
	}
	for _, m := range g.members {
		m.start()
	}
	g.members["a0"].write([]byte("kept"))
	w.start().requireSees("kept")
	require.True(t, w.raised("undone")())
	require.NotContains(t, w.list.all(), "dropped")
}

func TestObserversThatFloodOrNeverReadHoldNothingUp(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 1)
	for _, m := range g.members {
		m.write([]byte("before"))
		for kind := range 4 { // The last is no question at all.
			near, far := net.Pipe()
			defer near.Close()
			go m.ServeObserver("flood", far)
			go func() { _, _ = near.Write(bytes.Repeat([]byte{byte(kind)}, 1<<20)) }()
		}
	}
	for name, m := range g.members {
		m.write([]byte(fmt.Sprint("by ", name)))
	}
	g.newWatcher("a0", "b0", "c0").start().requireSees("by a0", "by b0", "by c0")
}
