package replica_test

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
