package history_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

func (w *world) setTimeBack(to time.Time) {
	w.amend(func(c *charter.Charter) { c.TimeSetBackTo = to.UTC() })
	w.wait(2 * time.Second)
}

func (w *world) amend(edit func(*charter.Charter)) {
	n := w.Node(names[0])
	next := n.Index.Charter().Propose()
	edit(next.Charter)
	for _, p := range w.Charter.Providers {
		next.Sign(p.ID, providertest.Key(p.ID))
	}
	require.NoError(w, n.ChangeCharter(attempts.AsDuty(w.Context()), charter.Change{Amendment: next}, n.Index.Charter().Version))
}

func (w *world) cancel(flight int) {
	_, err := w.Node(names[flight%3]).Cancel(attempts.AsDuty(w.Context()), operator, fmt.Sprint(flight), "")
	require.NoError(w, err)
}

func (w *world) requireUnknown(name string, at int64) {
	w.Helper()
	_, err := w.ask(name, at)
	require.True(w, errors.Is(err, history.ErrMissing) || errors.Is(err, history.ErrTooRecent), "%v", err)
}

func TestSettingTimeBackWithdrawsOnlyWhatWasMisdated(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file(8, 0, 1000*time.Second)
		w.wait(3 * time.Second)
		before := w.sample()
		require.Len(t, before.held, 1)
		w.wait(2 * time.Second)
		w.skip(time.Hour)
		w.wait(70 * time.Second)
		away := w.keeper("charlie-1")
		away.stop()
		w.skip(0)
		w.setTimeBack(time.Now())
		w.file(9, 0, time.Hour)
		w.wait(2 * time.Second)
		after := w.sample()
		require.Len(t, after.held, 1)

		w.start("charlie-1", away.dir) // It never saw the amendment.
		for _, name := range names {
			w.requireUnknown(name, after.at)
			w.requireUnknown(name, after.at+(10*time.Minute).Microseconds())
		}
		w.wait(2 * time.Minute)
		for _, name := range names {
			w.requireShows(name, before)
			require.Equal(t, 1, w.requireShows(name, after).Proof.SetBacks)
			w.requireUnknown(name, before.at+(30*time.Second).Microseconds())
		}
	})
}

func TestSettingBackATimeThatWasRightChangesNoHistory(t *testing.T) {
	inWorld(t, func(w *world) {
		proposed := time.Now()
		w.wait(2 * time.Second)
		w.file(8, 0, time.Hour)
		w.wait(3 * time.Second)
		flown := w.sample()
		require.Len(t, flown.held, 1)
		w.wait(time.Second)
		w.cancel(8)
		w.wait(70 * time.Second)
		justBefore := w.sample()
		w.setTimeBack(proposed)
		w.wait(2 * time.Minute)
		for _, name := range names {
			w.requireShows(name, flown)
			w.requireShows(name, justBefore)
		}
	})
}

func TestAFlightDoesNotEndEarlyWhileSlowClocksHoldPoolTime(t *testing.T) {
	for name, outage := range map[string]time.Duration{"with stopwatches": 0, "after an outage": 3 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			inWorldWith(t, providertest.Options{Providers: 5}, func(w *world) {
				w.file(8, 0, time.Hour)
				w.wait(3 * time.Second)
				w.Node("delta-1").Kill()
				w.Node("echo-1").Kill()
				for _, name := range names {
					if outage > 0 {
						w.Node(name).Kill()
					}
				}
				w.Node("alpha-1").SetClock(-2 * time.Minute)
				w.wait(outage)
				for _, name := range names {
					if outage > 0 {
						w.Node(name).Restart(t)
					}
				}
				w.wait(40 * time.Second)
				flying := time.Now().Add(-3 * time.Second)
				require.Less(t, w.Node("bravo-1").Index.Now(), flying.UnixMicro(), "pool time trails")
				w.cancel(8)
				timeline, err := w.Node("charlie-1").Timeline(w.Context(), operator, "8", "")
				require.NoError(t, err)
				last := timeline.Steps[len(timeline.Steps)-1]
				require.True(t, last.At.After(flying) || last.AtLatest.After(flying), "%+v", last)

				w.skip(0)
				w.wait(2 * time.Minute)
				for at, held := range map[time.Time]int{flying: 1, flying.Add(6 * time.Second): 0} {
					answer, err := w.ask("bravo-1", at.UnixMicro())
					require.NoError(t, err)
					require.Len(t, answer.Holdings, held)
				}
				s := w.sample()
				w.wait(70 * time.Second)
				w.requireShows("bravo-1", s)
			})
		})
	}
}

// restartFromSnapshot gives a node a new keeper, whose index has been restored to where it stood.
func (w *world) restartFromSnapshot(name string) {
	n, before := w.Node(name), w.keeper(name)
	n.IndexLog.Cut(true)
	defer n.IndexLog.Cut(false)
	var snapshot bytes.Buffer
	write, _ := n.Index.Snapshot()
	require.NoError(w, write(&snapshot))
	before.stop()
	w.start(name, before.dir)
	require.NoError(w, n.Index.Restore(&snapshot, n.Index.Hash()))
}

// Fault runs excuse a lost minute if nearly every node took a snapshot soon after it, so they would miss this.
func TestSnapshotsAtEveryRunningNodeLoseNoEarlierMinute(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file(8, 0, time.Hour)
		w.wait(time.Second)
		s := w.sample()
		w.wait(70 * time.Second)
		for _, name := range names {
			n := w.Node(name)
			n.IndexLog.Cut(true)
			var snapshot bytes.Buffer
			write, _ := n.Index.Snapshot()
			require.NoError(w, write(&snapshot))
			require.NoError(w, n.Index.Restore(&snapshot, n.Index.Hash()))
			n.IndexLog.Cut(false)
		}
		w.wait(2 * time.Minute)
		for _, name := range names {
			w.requireShows(name, s)
		}
	})
}

func TestRestartsFromSnapshotsLoseNoMinute(t *testing.T) {
	inWorld(t, func(w *world) {
		var samples []sample
		step := func() {
			w.wait(time.Second)
			samples = append(samples, w.sample())
			w.wait(time.Second)
		}
		w.Weaken()
		w.file(7, 0, time.Hour)
		step()
		w.wait(time.Minute) // That minute is now a draft.
		w.file(8, -time.Minute, time.Hour)
		step()
		w.file(9, -time.Minute, time.Hour)
		step()
		w.cancel(9)
		for _, name := range names {
			step()
			w.restartFromSnapshot(name)
		}
		w.Certify()
		w.wait(70 * time.Second)
		for _, s := range samples {
			for _, name := range names {
				w.requireShows(name, s)
			}
		}
	})
}

func TestAMinuteIsSignedOnlyOnceItIsCertified(t *testing.T) {
	for _, undone := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.Weaken()
			w.file(8, 0, time.Hour)
			w.wait(time.Second)
			s := w.sample()
			w.wait(2 * time.Minute)
			answer, err := w.ask(names[0], s.at)
			require.NoError(t, err)
			require.Len(t, answer.Holdings, 1)
			require.False(t, answer.Proved)
			require.Empty(t, answer.Proof.Signatures)

			if undone {
				w.Undo()
				w.requireUnknown(names[0], s.at)
				s.held = nil
			} else {
				w.Certify()
			}
			w.wait(5 * time.Second)
			for _, name := range names {
				w.requireShows(name, s)
			}
		})
	}
}

// The other side of a fork may have had changes in it.
func TestAMinuteWithNoChangeIsNotCertifiedByItsCursor(t *testing.T) {
	inWorld(t, func(w *world) {
		w.Weaken()
		at := w.now()
		w.wait(2 * time.Minute)
		answer, err := w.ask(names[0], at)
		require.NoError(t, err)
		require.Empty(t, answer.Proof.Signatures)
	})
}

func TestAFalseLeapPastTheRetentionPeriodRemovesNoPage(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file(8, 0, 1000*time.Second)
		w.wait(3 * time.Second)
		before := w.sample()
		require.Len(t, before.held, 1)
		w.wait(70 * time.Second)
		w.skip(48 * time.Hour)
		w.wait(3 * time.Minute)
		w.skip(0)
		w.setTimeBack(time.Now())
		w.wait(2 * time.Minute)
		for _, name := range names {
			w.requireShows(name, before)
		}
	})
}
