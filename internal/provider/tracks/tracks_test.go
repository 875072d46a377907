package tracks_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/reports"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

var acme = provider.Caller{Operator: "acme"}

// world is a pool on a simulated clock, whose provider alpha has two nodes or more.
type world struct {
	*testing.T
	*providertest.Pool
	a, b  *providertest.Node
	start time.Time
	// flight is acme's "f".
	flight *provider.Flight
}

func inWorld(t *testing.T, test func(w *world)) { inVersion(t, 6, test) }

func inVersion(t *testing.T, version versions.Pool, test func(w *world)) { inPool(t, version, 2, test) }

func inPool(t *testing.T, version versions.Pool, nodes int, test func(w *world)) {
	with(t, providertest.Options{Nodes: nodes, BookVersion: version}, test)
}

func with(t *testing.T, options providertest.Options, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		options.Retention = 10 * time.Minute
		w := &world{T: t, Pool: providertest.New(t, options)}
		w.a, w.b = w.Node("alpha-1"), w.Node("alpha-2")
		w.wait(3500 * time.Millisecond)
		w.start = time.Now()
		w.flight = w.launch(acme, "f", 0)
		test(w)
	})
}

func (w *world) ctx() context.Context {
	ctx, cancel := context.WithTimeout(attempts.AsDuty(w.Context()), 4500*time.Millisecond)
	w.Cleanup(cancel)
	return ctx
}

func (w *world) wait(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (w *world) launch(c provider.Caller, id string, lat float64) *provider.Flight {
	now := time.Now()
	plan, err := geo.NewPlan([]geo.Volume{{
		Center: geo.LngLat{Lng: 0.05, Lat: lat}, RadiusM: 4000, FloorM: 100, CeilingM: 150, Start: now.UnixMicro(), End: now.Add(20 * time.Minute).UnixMicro(),
	}})
	require.NoError(w, err)
	_, _, err = w.a.File(w.ctx(), c, id, &provider.Request{Plan: plan})
	require.NoError(w, err)
	f, err := w.a.Activate(w.ctx(), c, id, "")
	require.NoError(w, err)
	return f
}

// placeAt flies east at about 11 m/s, and turns north after 100 s.
func placeAt(seconds float64) geo.LngLat {
	return geo.LngLat{Lng: 0.04 + min(seconds, 100)/10_000, Lat: max(seconds-100, 0) / 10_000}
}

func (w *world) position() reports.Position {
	return reports.Position{Point: placeAt(time.Since(w.start).Seconds()), AltitudeM: 120, Time: time.Now().UnixMicro()}
}

// fly reports once a second at any provider's node.
func (w *world) fly(n *providertest.Node, seconds int) {
	for range seconds {
		_, err := n.Reports.ReportWithPass(w.ctx(), w.flight.Entry.ID, w.flight.Pass, w.position())
		require.NoError(w, err)
		w.wait(time.Second)
	}
}

func (w *world) end(n *providertest.Node) {
	_, err := n.End(w.ctx(), acme, "f", "")
	require.NoError(w, err)
}

func (w *world) since(t time.Time) float64 { return t.Sub(w.start).Round(time.Second).Seconds() }

// story gives each leg's points and each gap, in seconds since the start.
func (w *world) story(n *providertest.Node) (story []string) {
	track, err := n.Tracks.Track(w.ctx(), acme, "f")
	require.NoError(w, err)
	for _, leg := range track.Legs {
		for _, p := range leg.Points {
			require.Less(w, geo.DistanceM(placeAt(p.Time.Sub(w.start).Seconds()), geo.LngLat{Lng: p.Point[0], Lat: p.Point[1]}), 0.2)
		}
		kind := map[bool]string{false: "leg", true: "unverified"}[leg.Unverified]
		story = append(story, fmt.Sprintf("%s %v-%v", kind, w.since(leg.Points[0].Time), w.since(leg.Points[len(leg.Points)-1].Time)))
	}
	for _, gap := range track.Gaps {
		require.True(w, gap.Lost)
		story = append(story, fmt.Sprintf("lost %v-%v", w.since(gap.From), w.since(gap.Until)))
	}
	return story
}

func (w *world) records(n *providertest.Node, prefix string) (count int) {
	require.NoError(w, n.Book.Scan(book.Prefix(prefix), func(string, []byte) bool { count++; return true }))
	return count
}

func (w *world) backUp() []byte {
	var file bytes.Buffer
	require.NoError(w, w.a.Backups.Save(w.ctx(), "test", &file))
	return file.Bytes()
}

// restart leaves both nodes with only their book.
func (w *world) restart() {
	w.a.Kill()
	w.b.Kill()
	w.a.Restart(w)
	w.b.Restart(w)
	w.wait(2 * time.Second)
}

func (w *world) loseAndRestore(backup []byte) {
	require.NoError(w, w.a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{{}}}))
	w.restart()
	require.NoError(w, errors.Join(w.a.CheckSettings(w.ctx()), w.b.CheckSettings(w.ctx())))
	_, err := w.a.Backups.RestoreFile(w.ctx(), "test", bytes.NewReader(backup))
	require.NoError(w, err)
	w.wait(2 * time.Second)
}

func TestATrackIsReadInFlightAndLongAfterAndIsStoredOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 20)
		require.Equal(w, []string{"leg 0-19"}, w.story(w.b))
		w.fly(w.b, 80)
		w.fly(w.Node("bravo-1"), 80)
		require.Equal(w, []string{"leg 0-179"}, w.story(w.a))
		w.end(w.a)
		w.wait(3 * time.Minute)
		require.Equal(w, 4, w.records(w.a, "k1p"))
		require.Zero(w, w.records(w.Node("bravo-1"), "k1p"))
		w.restart()
		require.Equal(w, []string{"leg 0-179"}, w.story(w.b))
		track, err := w.a.Tracks.ReservationTrack(w.ctx(), w.flight.Entry.ID)
		require.NoError(w, err)
		require.Equal(w, []any{"acme", "f", 2*4 + 1}, []any{track.Operator, track.Flight, len(track.Legs[0].Points)})
		_, err = w.a.Tracks.Track(w.ctx(), provider.Caller{Operator: "other"}, "f")
		require.ErrorContains(w, err, "no such flight")
	})
}

func TestATrackOutlastsTheLeaderThatNeverSavedIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 50)
		w.a.Kill()
		w.fly(w.Node("bravo-1"), 15)
		w.a.Restart(w)
		w.fly(w.b, 60)
		w.end(w.b)
		w.wait(3 * time.Minute)
		w.restart()
		require.Equal(w, []string{"leg 0-124"}, w.story(w.a))
	})
}

func TestASilenceIsOnlyNotRecorded(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 10)
		w.wait(30 * time.Second)
		w.fly(w.a, 10)
		w.wait(20 * time.Second)
		want := []string{"leg 0-9", "leg 40-49", "lost 9-40", "lost 49-70"}
		require.Equal(w, want, w.story(w.b))
		w.end(w.a)
		w.a.IndexLog.Cut(true) // An election afterwards leaves what the nodes have heard.
		w.b.IndexLog.Cut(true)
		w.wait(3 * time.Second)
		w.a.IndexLog.Cut(false)
		w.b.IndexLog.Cut(false)
		w.wait(3 * time.Minute)
		w.restart()
		require.Equal(w, want, w.story(w.a))
		require.Empty(w, w.flown(0, 5, 60).Lost)
	})
}

func TestWhatEveryNodeLosesWithItsParcelsIsLost(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 20)
		w.restart()
		w.fly(w.a, 20)
		w.end(w.a)
		require.Equal(w, []string{"leg 22-41", "lost 0-22"}, w.story(w.a))
		w.wait(3 * time.Minute)
		require.Equal(w, []string{"leg 22-41", "lost 0-22"}, w.story(w.b))
	})
}

func TestALegDoesNotBridgeAShortLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 10)
		w.a.Tracks.Flush(w.ctx())
		w.fly(w.a, 5)
		w.restart()
		w.fly(w.a, 10)
		w.end(w.a)
		want := []string{"leg 0-9", "leg 17-26", "lost 9-17"}
		require.Equal(w, want, w.story(w.a))
		w.wait(3 * time.Minute)
		require.Equal(w, want, w.story(w.b))
	})
}

func TestNodesThatStopCleanlyLoseNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.wait(15 * time.Second)
		w.fly(w.a, 20)
		w.end(w.a)
		w.b.Tracks.Flush(w.ctx())
		w.restart()
		require.Equal(w, []string{"leg 15-34", "lost 0-15"}, w.story(w.a))
	})
}

func TestARestoreBringsTheTrackBackAndSaysWhatIsLost(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 150)
		backup := w.backUp()
		w.fly(w.a, 100)
		w.end(w.a)
		w.wait(3 * time.Minute)
		w.loseAndRestore(backup)
		story := w.story(w.b)
		require.Len(w, story, 2)
		var saved, lostUntil int
		_, err := fmt.Sscanf(story[0]+story[1], "leg 0-%dlost %d-%d", &saved, new(int), &lostUntil)
		require.NoError(w, err, story)
		require.Equal(w, 149, saved, "a backup has every report that came before it")
		require.GreaterOrEqual(w, lostUntil, 250)
		require.NotEmpty(w, w.flown(200, 200, 210).Lost)

		report := w.report(w.a)
		require.Len(w, report.Lost, 1)
		require.InDelta(w, 150, w.since(report.Lost[0].From), 1)
		require.Positive(w, report.Operators[0].UnknownS)
	})
}

func TestABookThatIsBehindItsPoolKeepsTracks(t *testing.T) {
	inVersion(t, 5, func(w *world) {
		w.fly(w.a, 20)
		w.end(w.a)
		w.wait(3 * time.Minute)
		w.restart()
		require.Equal(w, []string{"leg 0-19"}, w.story(w.a))
		require.Equal(w, 1, w.records(w.a, "k1a"))
	})
}

func TestNothingIsSavedBeforeTheGate(t *testing.T) {
	with(t, providertest.Options{Nodes: 2, BookVersion: 5, Charter: func(c *charter.Charter) { c.SetInForce(5) }}, func(w *world) {
		w.fly(w.a, 20)
		w.end(w.a)
		w.wait(3 * time.Minute)
		require.Zero(w, w.records(w.a, "k1"))
		require.Equal(w, []string{"lost 0-20"}, w.story(w.a))
	})
}

// flown searches 10 m round where the drone is at one time.
func (w *world) flown(place, from, until float64) *client.Flown {
	at := func(seconds float64) int64 { return w.start.UnixMicro() + int64(seconds*1e6) }
	area, err := geo.NewArea(geo.Volume{Center: placeAt(place), RadiusM: 10, FloorM: 100, CeilingM: 150, Start: at(from), End: at(until)})
	require.NoError(w, err)
	flown, err := w.b.Tracks.Flown(w.ctx(), area, "")
	require.NoError(w, err)
	return flown
}

func TestASearchFindsADroneOnlyWhereAndWhenItWas(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 150)
		w.end(w.a)
		found := &client.Flown{Reservations: []string{uuid.UUID(w.flight.Entry.ID).String()}, Lost: []client.Period{}}
		for range 2 { // First from memory, and then from the book.
			for second := 0.5; second < 149; second++ {
				require.Equal(w, found, w.flown(second, second-0.1, second+0.1), second)
			}
			require.Equal(w, found, w.flown(30, 0, 140))
			require.Empty(w, w.flown(30, 33, 140).Reservations)
			require.Empty(w, w.flown(160, 0, 140).Reservations)
			w.wait(3 * time.Minute)
		}
	})
}

func TestATrackThatHasExpiredIsLostAndNotSilent(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 20)
		w.end(w.a)
		w.wait(3 * time.Minute)
		require.NoError(w, w.a.Tracks.Expire(w.ctx(), time.Now().UnixMicro()))
		require.Equal(w, []string{"leg 0-19"}, w.story(w.a))
		require.NoError(w, w.a.Tracks.Expire(w.ctx(), time.Now().Add(time.Hour).UnixMicro()))
		require.Equal(w, []string{"lost 0-20"}, w.story(w.a))
		require.Zero(w, w.records(w.a, "k1p"))
	})
}
