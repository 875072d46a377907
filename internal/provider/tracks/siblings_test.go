package tracks_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// flyAtRival reports twice a second for about so long, and returns the reports' times.
func (w *world) flyAtRival(d time.Duration) (sent []time.Time) {
	for range d / (500 * time.Millisecond) {
		sent = append(sent, time.Now())
		_, err := w.Node("bravo-1").Reports.ReportWithPass(w.ctx(), w.flight.Entry.ID, w.flight.Pass, w.position())
		require.NoError(w, err)
		w.wait(500 * time.Millisecond)
	}
	return sent
}

// missing returns the seconds of the reports that no leg covers.
func (w *world) missing(n *providertest.Node, sent []time.Time) (seconds []float64) {
	track, err := n.Tracks.Track(w.ctx(), acme, "f")
	require.NoError(w, err)
	for _, at := range sent {
		covers := func(leg client.TrackLeg) bool {
			return !at.Before(leg.Points[0].Time) && !at.After(leg.Points[len(leg.Points)-1].Time)
		}
		if !slices.ContainsFunc(track.Legs, covers) {
			seconds = append(seconds, at.Sub(w.start).Seconds())
		}
	}
	return seconds
}

func TestCrashesInTurnLoseNothing(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, count := rand.New(rand.NewPCG(seed, 0)), 2+int(seed%2)
			upTo := func(seconds int) time.Duration { return time.Duration(random.IntN(2*seconds+1)) * time.Second / 2 }
			inPool(t, 6, count, func(w *world) {
				sent := w.flyAtRival(time.Second + upTo(70))
				for _, i := range slices.Concat(random.Perm(count), random.Perm(count)) {
					n := w.Node(fmt.Sprint("alpha-", i+1))
					n.Kill()
					sent = append(sent, w.flyAtRival(upTo(3))...)
					n.Restart(w)
					for w.wait(0); n.Ready() != nil; {
						w.wait(100 * time.Millisecond)
					}
					w.wait(100 * time.Millisecond)
					sent = append(sent, w.flyAtRival(upTo(1))...)
				}
				w.end(w.a)
				require.Empty(w, w.missing(w.a, sent))
				w.wait(3 * time.Minute)
				require.Empty(w, w.missing(w.b, sent))
			})
		})
	}
}

func TestASiblingThatCouldNotSaveTriesAgainAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		sent := w.flyAtRival(10 * time.Second)
		w.a.Kill()
		w.b.BookLog.Cut(true)
		w.a.Restart(w)
		w.wait(2 * time.Second)
		w.b.BookLog.Cut(false)
		w.wait(100 * time.Millisecond)
		w.restart()
		require.Empty(w, w.missing(w.a, sent))
	})
}

func TestANodeThatReturnsReadsWhatCameBefore(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fly(w.a, 20)
		w.b.Kill()
		w.b.Restart(w)
		w.wait(time.Second)
		require.Equal(w, []string{"leg 0-19", "lost 19-21"}, w.story(w.b), "it cannot vouch for the moment of its restart")
	})
}
