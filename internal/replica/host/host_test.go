package host

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

func TestOnlyAStateFromBeforeTiersCallsAllThatIsCommittedCertified(t *testing.T) {
	for version, want := range map[uint32]uint64{1: 9, 2: 5, wire.Version: 5} {
		state, err := decodeState(ledger.Encode(&wire.State{Version: version, Commit: 9, Certified: 5}))
		require.NoError(t, err)
		require.Equal(t, want, state.Certified, "version %d", version)
	}
}

func TestALargeSnapshotIsDueAtHalfItsSizeInLogUnlessTheLastWasJustSaved(t *testing.T) {
	const size = 256 << 20
	store, err := disk.Options{}.Open(vfs.NewMem(), "/log")
	require.NoError(t, err)
	defer store.Close()
	h := newHost(Config{SnapshotBytes: 64 << 20}, store)
	h.saver.stretch = 1
	h.saver.lastBytes.Store(size)
	due := func(logBytes, checkpoints int64) bool {
		h.saver.sinceBytes.Store(logBytes)
		h.saver.sinceCheckpoints.Store(checkpoints)
		return h.SnapshotDue()
	}
	require.False(t, due(size/2-1, 1000))
	require.True(t, due(size/2, 32))
	require.False(t, due(2*size-1, 31))
	require.True(t, due(2*size, 1))
}
