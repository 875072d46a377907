package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A book's tables are sent as they lie on the disk, perhaps before their node has found a bad bit in them.
func TestADamagedSnapshotFromASiblingAccusesNobody(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond, trusted: true})
	w.requireProgress(5*time.Second, w.all)
	for range 3000 {
		w.all[0].write()
		w.run(5 * time.Millisecond)
	}
	damaged := 0
	for _, n := range w.all {
		n.serves = func(stream []byte) []byte {
			if damaged == 0 {
				damaged++
				stream[len(stream)-20] ^= 1
			}
			return stream
		}
	}
	w.all[2].wipe()
	w.all[2].start()
	require.True(t, w.runUntil(10*time.Second, func() bool { return w.judge.installs == 1 }), w.describe())
	require.Equal(t, 1, damaged)
	require.Empty(t, w.judge.alarms)
}
