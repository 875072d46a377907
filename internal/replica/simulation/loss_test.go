package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPoolWhoseMajorityHasLostItsDisksWaitsForAnAdministrator(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		parties               int
		moved, reboot, accept bool
	}{
		{parties: 5, accept: true},
		{parties: 5, reboot: true},
		{parties: 3, moved: true, reboot: true, accept: true},
		{parties: 2, accept: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newPatientPool(t, 1, shape{parties: c.parties, nodes: 2, roundTrip: time.Millisecond})
			if c.moved {
				w.moveEverySeat()
			}
			lost := append([]*node{w.leader()}, w.followers()[:c.parties/2]...)
			for _, n := range allBut(w.all, lost...) {
				n.crash(c.reboot)
			}
			w.requireProgress(10*time.Second, lost)
			powerOff(lost)
			w.run(time.Second)
			copies := w.copyDisks()
			for _, n := range lost {
				n.wipe()
			}
			w.startAll()
			w.requireNoService(8 * time.Second)
			require.Contains(t, lost[0].status().Waiting, "--accept-loss")

			lost[0].crash(true)
			if c.accept {
				lost[0].acceptLoss, w.judge.mayFork, w.judge.beyondBudget = true, true, true
			} else {
				copies.putBack(lost[0])
			}
			lost[0].start()
			w.requireWhole()
		})
	}
}

// Every founder begins with an empty log, and notes that it has caught up only a moment after it votes.
func TestFoundersThatLosePowerAsTheyFirstVoteHaveLostNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
	for _, n := range w.all {
		n.start()
		n.caughtUp = true // so that this start never notes it
	}
	w.requireWhole()
	start(w.cutPower())
	w.requireWhole()
}

func TestAFounderThatWasCutOffFromTheStartHasLostNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.startAll()
	require.True(t, w.runUntil(time.Second, func() bool { return len(w.followers()) == 3 }))
	w.groups(w.all[:2])
	w.requireProgress(10*time.Second, w.all[:2])
	require.Zero(t, w.all[2].stored)
	w.cutPower()
	w.all[0].wipe()
	clear(w.cut)
	w.startAll()
	w.requireWhole()
}

func TestSeatsWhoseMarksShowDisksFromBeforeARebootWaitToo(t *testing.T) {
	w := newPatientPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
	copies, lost := w.copyDisks(), w.pick("a b")
	start(w.cutPower())
	w.requireWhole()
	w.stopParty("c")
	w.requireProgress(10*time.Second, lost)
	w.stopParty("a")
	w.stopParty("b")
	w.run(time.Second)
	copies.putBack(lost...)
	w.startAll()
	w.requireNoService(8 * time.Second)
	require.Contains(t, lost[0].status().Waiting, "--accept-loss")
}
