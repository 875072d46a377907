package simulation

// These tests bring back machines that seats have left behind, with their disks and marks as they were.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/wire"
)

// moveToStandby stops nodes, which next start on other machines with copies of their disks.
// The function that it returns stops them again, and puts them back on their first machines.
func moveToStandby(nodes []*node) (goBack func()) {
	copies, marks := disks{}, map[*node]mark{}
	for _, n := range nodes {
		n.crash(false)
		copies[n], marks[n], n.mark = n.copyDisk(true), n.mark, mark{}
	}
	return func() {
		copies.putBack(powerOff(nodes)...)
		for _, n := range nodes {
			n.mark = marks[n]
		}
	}
}

func TestMachinesThatWereLeftBehindMakeNoMajorityWithASeatThatWasAway(t *testing.T) {
	t.Parallel()
	for _, s := range []shape{fifteen, inVersion4(fifteen)} {
		t.Run(fmt.Sprint(s.version), func(t *testing.T) {
			w := newPatientPool(t, 1, s)
			goBack := moveToStandby(w.pick("a0 b0"))
			w.byName["e0"].crash(false)
			powerOff(allBut(w.all, w.pick("a0 b0 e0")...))
			copies := w.copyDisks()
			for _, n := range w.pick("e1 e2") {
				n.says = withoutClaims
			}
			start(allBut(w.all, w.byName["e0"]))
			w.run(8 * time.Second)

			powerOff(w.running())
			w.run(time.Second)
			goBack()
			copies.putBack(w.pick("a1 a2 b1 b2 e1 e2")...)
			start(w.pick("a b e"))
			w.run(5 * time.Second)
			w.startAll()
			w.requireWhole()
		})
	}
}

// Both have caught up since, so only one provider's disk is harmed at the end.
func TestSeatsThatHaveLostTheirDisksStillTurnAwayAMachineThatWasLeftBehind(t *testing.T) {
	w := newPatientPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	goBack := moveToStandby(w.pick("a"))
	w.cutPower()
	w.startAll()
	w.requireWhole()
	w.stopParty("a")
	w.run(2 * time.Second)
	for _, n := range w.pick("b c") {
		n.wipe()
		n.start()
		require.True(t, w.runUntil(10*time.Second, func() bool { return n.status().Voter }))
		w.run(time.Second)
	}
	w.stopParty("b")
	w.stopParty("c")
	w.startParty("a")
	w.requireProgress(10*time.Second, w.running())

	powerOff(w.running())
	w.run(time.Second)
	goBack()
	start(w.pick("a b c"))
	w.requireNoService(5 * time.Second)
	w.startAll()
	w.requireWhole()
}

func TestOneRivalCannotHaveANewSeatTurnAwayAnHonestOne(t *testing.T) {
	w := newPatientPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	liar, victim, newcomer := w.byName["e0"], w.byName["a0"], w.byName["b0"]
	w.cutPower()
	w.startAll()
	w.requireWhole()
	forged := &wire.Tenure{Node: victim.name, Member: memberOf(victim), Term: victim.status().Term}
	liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if env.Status != nil {
			env.Status.Tenures = []*wire.Tenure{forged, forged}
		}
		return env
	}
	newcomer.wipe()
	newcomer.start()
	w.requireWhole()
	powerOff(w.pick("d e"))
	w.requireProgress(10*time.Second, w.running())
}
