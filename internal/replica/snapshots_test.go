package replica_test

import (
	"errors"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
)

func (m *member) hasSnapshot() bool {
	names, err := filepath.Glob(filepath.Join(m.dir, "snapshot"))
	return err == nil && len(names) > 0
}

func TestOneRivalCannotHoldEverySnapshotStream(t *testing.T) {
	t.Setenv("AIRPACT_SNAPSHOT_BYTES", "65536")
	g := newGroup(t, 3, 2)
	source := g.members["a0"]
	for !source.hasSnapshot() {
		source.write(make([]byte, 64<<10))
		time.Sleep(20 * time.Millisecond)
	}
	served := func(name string) bool {
		conn, err := g.members[name].Dial(t.Context(), source.name)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = io.WriteString(conn, `{"Snapshot": true}`+"\n")
		require.NoError(t, err)
		_, err = io.ReadFull(conn, make([]byte, 1))
		return err == nil
	}
	require.True(t, served("b0"))
	for range 4 {
		served("b0")
		served("b1")
	}
	require.True(t, served("c0"))
	require.True(t, served("a1"))
}

// slowSaver counts the snapshots that are begun, and writes none until it is let go.
type slowSaver struct {
	replica.Machine
	begun *atomic.Int32
	letGo chan struct{}
}

func (s slowSaver) Snapshot() (func(io.Writer) error, func()) {
	write, release := s.Machine.Snapshot()
	return func(w io.Writer) error {
		s.begun.Add(1)
		<-s.letGo
		return write(w)
	}, release
}

func TestALogThatFallsIdleDuringASaveStillGetsItsNextSnapshot(t *testing.T) {
	t.Setenv("AIRPACT_SNAPSHOT_BYTES", "65536")
	saver := slowSaver{begun: new(atomic.Int32), letGo: make(chan struct{})}
	m := newGroup(t, 1, 1, func(c *replica.Config) {
		saver.Machine = c.Machine
		c.Machine, c.Trusted = saver, true
	}).members["a0"]
	m.write(make([]byte, 256<<10))
	require.Eventually(t, func() bool { return saver.begun.Load() == 1 }, time.Minute, time.Millisecond)
	m.write(make([]byte, 256<<10))
	m.await("passes the log's last checkpoint", func(s replica.Status) bool { return s.Checkpoint.Index == s.Commit })
	close(saver.letGo)
	require.Eventually(t, func() bool { return saver.begun.Load() == 2 }, 10*time.Second, time.Millisecond)
}

func TestASenderWithNoMajorityDoesNotWaitForANewSnapshot(t *testing.T) {
	t.Setenv("AIRPACT_SNAPSHOT_BYTES", "262144")
	g := newGroup(t, 3, 1)
	source := g.members["a0"]
	for !source.hasSnapshot() {
		source.write(make([]byte, 64<<10))
		time.Sleep(20 * time.Millisecond)
	}
	source.write(make([]byte, 128<<10)) // The snapshot is now far behind the log.
	require.NoError(t, g.members["b0"].Close())
	require.NoError(t, g.members["c0"].Close())
	require.Eventually(t, func() bool { return source.Available() != nil }, time.Minute, time.Millisecond)

	// A sender that waits does so for 4 s each time. One that does not is that slow only if the machine stalls.
	for range 3 {
		asked := time.Now()
		conn, err := g.members["b0"].Dial(t.Context(), source.name)
		require.NoError(t, err)
		_, err = io.WriteString(conn, `{"Snapshot": true, "Recent": true}`+"\n")
		require.NoError(t, err)
		sent, err := io.ReadAll(conn)
		require.NoError(t, errors.Join(err, conn.Close()))
		if len(sent) > 0 && time.Since(asked) < 4*time.Second {
			return
		}
	}
	t.Fatal("it waited for a snapshot that no majority could sign")
}
