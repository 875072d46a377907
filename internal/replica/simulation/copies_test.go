package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newPoolOfOne(t *testing.T, nodes int) *world {
	t.Helper()
	w := newPool(t, 1, shape{parties: 1, nodes: nodes, roundTrip: time.Millisecond})
	w.run(time.Second)
	return w
}

func TestASmallPoolLosesNothingWithAnyOneDisk(t *testing.T) {
	t.Parallel()
	for _, s := range []shape{{parties: 1, nodes: 3}, {parties: 1, nodes: 2}, {parties: 2, nodes: 3}, {parties: 2, nodes: 1, trusted: true}} {
		for i := range s.parties * s.nodes {
			t.Run(fmt.Sprintf("%d of %+v", i, s), func(t *testing.T) {
				s := s
				s.roundTrip = time.Millisecond
				w := newPool(t, uint64(i), s)
				for _, writer := range w.all {
					f := writer.write()
					require.True(t, w.runUntil(time.Second, func() bool { return f.took > 0 }))
					for _, n := range w.all { // at the moment of the answer
						n.crash(true)
					}
					w.all[i].wipe()
					for _, n := range w.all {
						n.start()
					}
					w.requireWhole()
				}
			})
		}
	}
}

func TestTheOnlySeatWaitsForOneMirrorAndSaysSo(t *testing.T) {
	w := newPoolOfOne(t, 3)
	seat := w.all[0]
	w.all[1].crash(true)
	w.requireProgress(time.Second, w.all)
	w.all[2].crash(true)
	w.run(10 * time.Millisecond)
	answers := w.judge.answers
	seat.crash(false) // it must remember that it has mirrors
	seat.start()
	w.run(4 * time.Second)
	require.Equal(t, answers, w.judge.answers)
	require.Contains(t, seat.status().Waiting, "a second copy")
	w.all[1].start()
	w.requireProgress(2*time.Second, w.all)
}

func TestTheOnlySeatDoesNotWaitForAFirstMirrorThatNeverStarts(t *testing.T) {
	w := newPoolOfOne(t, 1)
	w.add(w.all[0], "a", "late")
	w.run(20 * time.Millisecond)
	w.byName["late"].saved = w.newest // so that no one starts it
	w.run(3 * time.Second)
	w.requireProgress(time.Second, w.all)
}

// An empty disk knows only the first seats, in which its node is a majority alone.
func TestAWipedFounderDoesNotStartAGrownPoolAfresh(t *testing.T) {
	w := newPoolOfOne(t, 1)
	founder := w.all[0]
	w.admit(founder, "b")
	w.requireWhole()
	founder.wipe()
	founder.start()
	founder.read()
	w.requireWhole()
}

// The entries that no other node took include a change of seats.
func TestAnOldDiskOfTheOnlySeatDoesNotBringBackWhatWasNeverCopied(t *testing.T) {
	w := newPoolOfOne(t, 2)
	seat, mirror := w.all[0], w.all[1]
	w.onClaim(seat, func() { w.cutOff(seat, w.all[1:]...) })
	w.admit(seat, "b")
	w.run(3 * time.Second)
	require.Greater(t, seat.status().Commit, mirror.status().Commit)
	old := seat.copyDisk(true)
	seat.wipe()
	clear(w.cut)
	seat.start()
	w.requireWhole()

	seat.crash(true)
	seat.fs = old
	seat.start()
	w.requireWhole()
}
