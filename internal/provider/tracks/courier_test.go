package tracks_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// withDisks runs a test in a pool whose nodes keep their parcels through a restart.
func withDisks(t *testing.T, test func(w *world, rival *providertest.Node)) {
	inWorld(t, func(w *world) {
		for _, name := range []string{"alpha-1", "alpha-2", "bravo-1"} {
			w.Node(name).Reconfigure(w, func(c *provider.Config) { c.TrackDisk, c.TrackFolder = vfs.NewMem(), "reports" })
		}
		w.wait(2 * time.Second)
		w.start = time.Now()
		test(w, w.Node("bravo-1"))
	})
}

// cutFromHome cuts the links between alpha and a rival's node, or mends them.
func (w *world) cutFromHome(rival *providertest.Node, cut bool) {
	rival.DropMessages(func(to string) bool { return cut && strings.HasPrefix(to, "alpha") })
	for _, n := range []*providertest.Node{w.a, w.b} {
		n.DropMessages(func(to string) bool { return cut && to == rival.Name })
	}
}

func TestReportsOutlastACutFromTheirProviderAndARestartOfTheirTaker(t *testing.T) {
	withDisks(t, func(w *world, rival *providertest.Node) {
		w.fly(rival, 10)
		w.cutFromHome(rival, true)
		w.fly(rival, 20)
		rival.Kill()
		rival.Restart(w)
		w.end(w.a)
		w.wait(5 * time.Minute)
		require.Equal(w, []string{"leg 0-9", "lost 9-30"}, w.story(w.b))
		unknown := w.flown(20, 19, 21)
		require.Empty(w, unknown.Reservations)
		require.Len(w, unknown.Lost, 1)

		w.cutFromHome(rival, false)
		w.wait(4 * time.Second)
		w.restart()
		require.Equal(w, []string{"leg 0-9", "unverified 10-29"}, w.story(w.b))
		found := w.flown(20, 19, 21)
		require.Equal(w, []string{uuid.UUID(w.flight.Entry.ID).String()}, found.Reservations)
		require.Empty(w, found.Lost)
	})
}

func TestAReportWhoseMessageIsDroppedIsOfferedAgain(t *testing.T) {
	withDisks(t, func(w *world, rival *providertest.Node) {
		w.fly(rival, 5)
		w.cutFromHome(rival, true) // It is too brief for any node to notice.
		aside := w.position()
		aside.Point.Lat += 0.0002
		_, err := rival.Reports.ReportWithPass(w.ctx(), w.flight.Entry.ID, w.flight.Pass, aside)
		require.NoError(w, err)
		w.cutFromHome(rival, false)
		w.wait(time.Second)
		w.fly(rival, 5)
		w.end(w.a)
		w.wait(125 * time.Second)
		track, err := w.b.Tracks.Track(w.ctx(), acme, "f")
		require.NoError(w, err)
		last := track.Legs[len(track.Legs)-1]
		require.Len(w, last.Points, 1)
		require.InDelta(w, aside.Point.Lat, last.Points[0].Point[1], 1e-6)
	})
}

func TestReportsOutlastACrashOfEveryNodeOfTheirProvider(t *testing.T) {
	withDisks(t, func(w *world, _ *providertest.Node) {
		w.fly(w.a, 10)
		w.a.Kill()
		w.b.Kill()
		sent := append([]time.Time{w.start, w.start.Add(9 * time.Second)}, w.flyAtRival(10*time.Second)...)
		w.a.Restart(w)
		w.b.Restart(w)
		w.wait(4 * time.Second)
		require.Empty(w, w.missing(w.b, sent))
	})
}

func TestReportsThatOneNodeHeardOutlastItsCrash(t *testing.T) {
	withDisks(t, func(w *world, _ *providertest.Node) {
		w.a.DropMessages(func(string) bool { return true })
		w.fly(w.a, 15)
		w.a.Kill()
		w.a.DropMessages(nil)
		w.a.Restart(w)
		w.end(w.a)
		w.wait(2 * time.Second)
		require.Equal(w, "leg 0-14", w.story(w.b)[0])
	})
}

func TestReportsOutlastSiblingsThatCrashJustAfterANodeIsReady(t *testing.T) {
	withDisks(t, func(w *world, _ *providertest.Node) {
		sent := w.flyAtRival(5 * time.Second)
		w.a.Kill()
		w.b.BookLog.Intercept(func([]byte) providertest.Fate { return providertest.Hold })
		w.a.Restart(w)
		w.wait(100 * time.Millisecond)
		require.NoError(w, w.a.Ready())
		w.b.Kill()
		w.b.BookLog.Intercept(nil)
		w.b.Restart(w)
		w.wait(125 * time.Second)
		require.Empty(w, w.missing(w.a, sent))
	})
}

func TestALossOfTwoSecondsIsMarked(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 10)
		w.a.Tracks.Flush(w.ctx())
		w.fly(w.a, 1)
		for _, step := range []func(*providertest.Node){(*providertest.Node).Kill, func(n *providertest.Node) { n.Restart(w) }} {
			step(w.a)
			step(w.b)
		}
		w.flyAtRival(10 * time.Second)
		w.end(w.b)
		w.wait(3 * time.Minute)
		require.Contains(w, w.story(w.b), "lost 9-11")
	})
}

func TestReportsAfterACancellationAreInTheTrack(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 5)
		_, err := w.a.Cancel(w.ctx(), acme, "f", "")
		require.NoError(w, err)
		for i := range 20 {
			if i < 10 {
				_, err = w.a.Reports.Report(w.ctx(), acme, "f", w.position())
			} else {
				_, err = w.Node("bravo-1").Reports.ReportWithPass(w.ctx(), w.flight.Entry.ID, w.flight.Pass, w.position())
			}
			require.Error(w, err)
			w.wait(time.Second)
		}
		for range 2 { // First from memory, and then from the book.
			require.Equal(w, []string{"leg 0-14", "unverified 15-24"}, w.story(w.b))
			require.Len(w, w.flown(20, 19, 21).Reservations, 1)
			w.wait(3 * time.Minute)
		}
	})
}

func TestAReportThatIsNeverJudgedIsInTheTrack(t *testing.T) {
	inWorld(t, func(w *world) {
		for range 15 { // These are the steps of a report that is shed.
			r := w.a.Reports.Own(acme, "f", w.position())
			r.IsRoutine()
			r.Finish()
			w.wait(time.Second)
		}
		_, err := w.a.Reports.ReportWithPass(w.ctx(), w.flight.Entry.ID, "a stranger's", w.position())
		require.Error(w, err)
		require.Equal(w, []string{"leg 0-14"}, w.story(w.a))
		require.Equal(w, []string{"leg 0-14"}, w.story(w.b))
	})
}

func TestReportsWithAReplacedPassAreInTheTrackAndSaySo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 5)
		owner := provider.Caller{Provider: true}
		spare, err := w.a.Issue(w.ctx(), owner, access.Credential{Operator: "acme"})
		require.NoError(w, err)
		require.NoError(w, w.a.Revoke(w.ctx(), owner, spare.ID))
		for range 15 {
			_, err := w.a.Reports.ReportWithPass(w.ctx(), w.flight.Entry.ID, w.flight.Pass, w.position())
			require.ErrorContains(w, err, "replaced")
			w.wait(time.Second)
		}
		story := w.story(w.b)
		require.Len(w, story, 2)
		require.Regexp(w, "^leg 0-4 unverified ", strings.Join(story, " "))
	})
}
