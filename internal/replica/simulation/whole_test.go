package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/wire"
)

// A damaged peer waits for nodes that hold every entry they stored, so a lost term must not count as a lost entry.
func TestADiskThatLostRecordsVouchesForTheLogOnlyIfTheyHeldNoEntry(t *testing.T) {
	for name, whole := range map[string]bool{"a term": true, "entries": false} {
		t.Run(name, func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
			w.requireProgress(5*time.Second, w.all)
			n := w.all[0]
			require.NoError(t, n.host.CaughtUp())
			old := n.copyDisk(true)
			if whole {
				require.NoError(t, n.host.Write([]core.Write{{State: &wire.State{Term: n.status().Term + 1}, Sync: true}}))
			} else {
				w.requireProgress(5*time.Second, w.all)
			}
			n.crash(false)
			n.fs = old
			n.start()
			require.False(t, n.status().Voter)
			require.Equal(t, whole, n.host.Report(host.Question{}).Whole)
		})
	}
}
