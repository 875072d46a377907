package replica_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica"
)

// The simulation replaces this package's goroutines, and a killed process keeps
// its unsynced writes, so nothing else sees whether they wait for the disk.
func TestNoAnswerComesBeforeTheSync(t *testing.T) {
	var stalled sync.RWMutex
	system := vfs.Default
	t.Cleanup(func() { vfs.Default = system })
	vfs.Default = errorfs.Wrap(system, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			stalled.RLock()
			defer stalled.RUnlock()
		}
		return nil
	}))
	m := newGroup(t, 1, 1).members["a0"]
	m.write([]byte("first"))
	time.Sleep(50 * time.Millisecond) // so that the stall meets the next write's sync, and not this one's

	stalled.Lock()
	resume := sync.OnceFunc(stalled.Unlock)
	defer resume()
	pending, err := m.Submit([]byte("second"), replica.Ordinary)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = pending.Wait(ctx)
	require.ErrorIs(t, err, replica.ErrUnknown)

	resume()
	m.write([]byte("third"))
	m.requireSees("first", "third")
}
