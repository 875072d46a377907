package tracks_test

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
)

// crashWithAFullDisk has a rival's node take one report while it cannot reach some nodes, and die. It returns whether the track has that report.
func (w *world) crashWithAFullDisk(unreached ...string) (isKept bool, _ *client.Track) {
	taker := w.Node("bravo-1")
	taker.Reconfigure(w, func(c *provider.Config) {
		c.TrackFolder, c.TrackDisk = "reports", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	w.wait(2 * time.Second)
	w.start = time.Now()
	w.fly(w.a, 5)
	taker.DropMessages(func(to string) bool {
		return slices.ContainsFunc(unreached, func(id string) bool { return strings.HasPrefix(to, id) })
	})
	aside := w.position()
	aside.Point.Lat += 0.0002
	report, err := taker.Reports.WithPass(w.flight.Entry.ID, w.flight.Pass, aside)
	require.NoError(w, err)
	report.IsRoutine()
	taker.Reports.HandOver(func() {}, &report)
	taker.Kill()
	w.wait(time.Second)
	w.fly(w.a, 5)
	w.end(w.a)
	w.wait(125 * time.Second)
	track, err := w.b.Tracks.Track(w.ctx(), acme, "f")
	require.NoError(w, err)
	isAside := func(leg client.TrackLeg) bool { return math.Abs(leg.Points[0].Point[1]-aside.Point.Lat) < 1e-6 }
	return slices.ContainsFunc(track.Legs, isAside), track
}

func TestAReportOutlastsAFullDiskACutAndACrashOfItsTaker(t *testing.T) {
	inWorld(t, func(w *world) {
		isKept, track := w.crashWithAFullDisk("alpha")
		require.True(w, isKept, "%+v", track)
	})
}

func TestKnownIssueALoneTakerWithAFullDiskLosesAReportAsItCrashes(t *testing.T) {
	inWorld(t, func(w *world) {
		isKept, track := w.crashWithAFullDisk("alpha", "bravo")
		known.Issue(w, isKept || len(track.Gaps) > 0, "the track lacks the report, and has no gap")
	})
}
