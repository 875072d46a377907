package history_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

// stall is what queries showed round a stall, which the cancellation of one of two flights waited out.
type stall struct {
	before, after sample
	during        []sample
}

// eachStall has one at several places in a minute. The readings that wait behind the write are dated all through it, so they show no gap.
func eachStall(t *testing.T, options providertest.Options, check func(w *world, name string, s stall)) {
	for _, intoMinute := range []time.Duration{20 * time.Second, 58 * time.Second, 59 * time.Second, 59900 * time.Millisecond} {
		inWorldWith(t, options, func(w *world) {
			w.file(8, 0, time.Hour)
			w.file(9, 0, time.Hour)
			w.wait(time.Until(time.Now().Truncate(time.Minute).Add(intoMinute - time.Second)))
			s := stall{before: w.sample()}
			w.wait(time.Second)
			for _, name := range names {
				w.Node(name).IndexLog.Intercept(func([]byte) providertest.Fate { return providertest.Hold })
			}
			go func() { _, _ = w.Node(names[0]).Cancel(attempts.AsDuty(w.Context()), operator, "9", "") }()
			for range 5 {
				w.wait(500 * time.Millisecond)
				s.during = append(s.during, sample{time.Now().UnixMicro(), w.sample().held})
			}
			w.wait(500 * time.Millisecond)
			require.Len(t, w.sample().held, 2)
			for _, name := range names {
				w.Node(name).IndexLog.Intercept(nil)
				w.Node(name).IndexLog.Release()
			}
			w.wait(0)
			w.restartFromSnapshot(names[1]) // The cancellation is not settled yet.
			w.wait(2 * time.Second)
			w.restartFromSnapshot(names[2])
			s.after = w.sample()
			w.wait(2 * time.Minute)
			for _, name := range names {
				require.Len(t, w.requireShows(name, s.before).Holdings, 2)
				require.Len(t, w.requireShows(name, s.after).Holdings, 1)
				check(w, name, s)
			}
		})
	}
}

func doubted(answer *client.History) []client.Holding {
	return slices.DeleteFunc(slices.Clone(answer.Holdings), func(h client.Holding) bool { return !h.InDoubt })
}

func TestHistoryOfAStallDoubtsOnlyTheWriteThatWaited(t *testing.T) {
	eachStall(t, providertest.Options{}, func(w *world, name string, s stall) {
		require.Empty(t, doubted(w.requireShows(name, s.before)))
		require.Empty(t, doubted(w.requireShows(name, s.after)))
		for _, during := range s.during {
			answer := w.requireShows(name, during)
			require.Len(t, answer.Proof.Signatures, len(names))
			answer.Holdings = doubted(answer)
			require.Len(t, answer.Holdings, 1)
			held := &answer.Holdings[0]
			require.NotContains(t, s.after.held[0], held.ID)

			held.InDoubt = false
			_, err := history.Verify(answer, w.Charter)
			require.Error(t, err, "a doubt cannot be left out")
			held.InDoubt, held.UntilLatest = true, held.UntilLatest.Add(time.Second)
			_, err = history.Verify(answer, w.Charter)
			require.Error(t, err, "or lengthened")
		}
	})
}

func TestVersion4HasNoHistoryOfAStallThatAWriteWaitedOut(t *testing.T) {
	eachStall(t, providertest.Options{Charter: func(c *charter.Charter) { c.SetInForce(4) }}, func(w *world, name string, s stall) {
		require.Equal(t, history.Format, w.requireShows(name, s.after).Proof.Format)
		for _, during := range s.during {
			w.requireUnknown(name, during.at)
		}
	})
}

func TestAFlightThatCameAndWentBetweenTwoReadingsIsListed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.wait(10 * time.Second)
		w.file(8, 0, time.Hour)
		s := w.sample()
		w.cancel(8)
		require.Equal(t, s.at, w.now())
		w.wait(2 * time.Minute)
		require.Len(t, doubted(w.requireShows(names[0], s)), 1)
		w.requireShows(names[0], sample{at: s.at + time.Second.Microseconds()})
	})
}

func TestALastingFlightThatGoesAsAPageBeginsIsInNoDoubt(t *testing.T) {
	inWorld(t, func(w *world) {
		const flights = 12
		for flight := range flights {
			w.file(flight+4, 0, time.Hour)
		}
		w.wait(time.Until(time.Now().Truncate(time.Minute).Add(2 * time.Minute)))
		var samples []sample
		for flight := range flights {
			w.cancel(flight + 4)
			samples = append(samples, w.sample())
			w.wait(50 * time.Millisecond)
		}
		w.wait(2 * time.Minute)
		for _, s := range samples {
			answer, err := w.ask(names[0], s.at)
			require.NoError(t, err)
			require.Empty(t, doubted(answer))
		}
	})
}

// A keeper that starts in an empty folder stands for a node that has lost its disk, and caught up from a peer's snapshot.
func TestAMinuteInWhichEveryNodeLosesItsDiskInTurnIsKept(t *testing.T) {
	inWorld(t, func(w *world) {
		w.wait(65 * time.Second)
		var samples []sample
		for i, name := range names {
			w.keeper(name).stop()
			w.Node(name).Kill()
			w.Node(name).Restart(t)
			w.start(name, w.TempDir())
			for n := range 5 {
				w.wait(time.Second)
				w.file(5*i+n, 0, time.Hour)
				samples = append(samples, w.sample())
				w.wait(time.Second)
			}
		}
		w.wait(3 * time.Minute)
		for _, s := range samples {
			for _, name := range names {
				w.requireShows(name, s)
			}
		}
	})
}

func TestHistoryIsWholeAcrossTheGate(t *testing.T) {
	inWorldWith(t, providertest.Options{Charter: func(c *charter.Charter) { c.SetInForce(4) }}, func(w *world) {
		var samples []sample
		for i := range 6 {
			w.file(i, 0, time.Hour)
			if i == 3 {
				w.amend(func(c *charter.Charter) { c.SetInForce(5) })
				require.EqualValues(t, 5, w.Node(names[0]).Index.PoolVersion())
				w.restartFromSnapshot(names[1])
			}
			samples = append(samples, w.sample())
			w.wait(2 * time.Second)
		}
		w.wait(time.Minute)
		samples = append(samples, w.sample())
		w.wait(2 * time.Minute)
		for _, s := range samples {
			require.Len(t, w.requireShows(names[0], s).Proof.Signatures, len(names))
		}
	})
}
