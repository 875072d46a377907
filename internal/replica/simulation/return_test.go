package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/wire"
)

// forgetting is a pool of three in which only the leader ends up holding an
// acknowledged write. Each test needs one part of the safe-return rule, which
// random schedules reach in only a few seeds of a hundred.
type forgetting struct {
	*world
	holder, forgetter, outsider *node
}

func newForgetting(t *testing.T) forgetting {
	t.Helper()
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
	for _, n := range w.all {
		n.start()
	}
	w.requireSeated(5 * time.Second)
	holder := w.leader()
	others := slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return n == holder })
	return forgetting{world: w, holder: holder, forgetter: others[0], outsider: others[1]}
}

// withhold leaves the holder's statuses to some nodes, and loses its entries and ballots.
func (f forgetting) withhold(from ...*node) {
	f.holder.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		if slices.Contains(from, to) {
			env.Raft, env.Feed = nil, nil
		}
		return env
	}
}

func (f forgetting) writeWithoutOutsider() {
	f.outsider.crash(false)
	f.requireAnswer(f.holder)
	f.withhold(f.outsider)
	f.outsider.start()
}

// requireWaiting demands that the two without the write serve nothing until they have it.
func (f forgetting) requireWaiting() {
	answers := f.judge.answers
	for range 20 {
		for _, n := range []*node{f.forgetter, f.outsider} {
			n.write()
			n.read()
		}
		f.run(250 * time.Millisecond)
	}
	require.Equal(f.t, answers, f.judge.answers)
	f.withhold()
	f.holder.start()
	f.requireSeated(30 * time.Second)
	f.requireProgress(20*time.Second, f.all)
}

func TestTheMarkKeepsARolledBackDiskFromVoting(t *testing.T) {
	t.Parallel()
	for name, reboot := range map[string]bool{"the mark is ahead": false, "the mark is gone": true} {
		t.Run(name, func(t *testing.T) {
			f := newForgetting(t)
			backup := f.forgetter.copyDisk(true)
			f.writeWithoutOutsider()
			f.holder.crash(false)
			f.forgetter.crash(reboot)
			f.forgetter.fs = backup
			f.forgetter.start()
			f.requireWaiting()
		})
	}
}

// The node runs on a second machine for a while, and then on its first again, which has not rebooted.
func TestAMarkDoesNotVouchForAnIDThatAnotherDiskClaimed(t *testing.T) {
	f := newForgetting(t)
	f.forgetter.crash(false)
	firstDisk, firstMark := f.forgetter.copyDisk(true), f.forgetter.mark
	f.forgetter.crash(true)
	f.forgetter.start()
	f.requireSeated(10 * time.Second)
	f.run(time.Second)
	f.writeWithoutOutsider()
	f.holder.crash(false)
	f.forgetter.crash(true)
	f.forgetter.fs, f.forgetter.mark = firstDisk, firstMark
	f.forgetter.start()
	f.requireWaiting()
}

// With no leader, the second machine takes over the seat's id, so nothing in the log tells of it.
func TestAMarkDoesNotVouchForADiskWhoseNodeRecoveredOnAnotherMachine(t *testing.T) {
	f := newForgetting(t)
	f.forgetter.crash(false)
	firstDisk, firstMark := f.forgetter.copyDisk(true), f.forgetter.mark
	f.cutPower()
	f.forgetter.mark = mark{}
	f.startAll()
	f.requireSeated(20 * time.Second)
	f.outsider.crash(false)
	f.requireProgress(20*time.Second, []*node{f.holder})
	f.holder.crash(false)
	f.forgetter.crash(true)
	f.forgetter.fs, f.forgetter.mark = firstDisk, firstMark
	f.forgetter.start()
	f.outsider.start()
	require.False(t, f.runUntil(10*time.Second, func() bool { return f.leader() != nil }), "two seats that lack an acknowledged write")
	require.False(t, f.forgetter.status().Voter)
	f.requireWaiting()
}

func TestARivalCannotUnseatANodeWithATenureThatItMadeUp(t *testing.T) {
	f := newForgetting(t)
	var own *wire.Tenure
	f.outsider.hears = func(from *node, env *wire.Envelope) bool {
		if from == f.forgetter {
			own = env.Tenure
		}
		return true
	}
	f.run(time.Second)
	require.NotNil(t, own)
	for _, term := range []uint64{own.Term, own.Term + 1} {
		f.send(f.outsider, f.forgetter, &wire.Envelope{LaterTenure: &wire.Tenure{Member: own.Member, Term: term, Seal: own.Seal}})
		require.False(t, f.runUntil(time.Second, func() bool { return !f.forgetter.status().Voter }))
	}
}

func TestADiskThatIsKnownToLackEntriesIsNotTrusted(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"wiped", "restored", "restored and started"} {
		t.Run(harm, func(t *testing.T) {
			f := newForgetting(t)
			backup := f.forgetter.copyDisk(true)
			f.writeWithoutOutsider()
			f.holder.crash(false)
			f.forgetter.wipe()
			if harm != "wiped" {
				f.forgetter.fs = backup
			}
			if harm == "restored and started" {
				f.forgetter.start()
				f.run(time.Second)
				f.forgetter.crash(true)
			}
			f.forgetter.trustDisk, f.forgetter.bad = true, true
			f.forgetter.start()
			f.requireWaiting()
		})
	}
}

func TestTheFloorKeepsAReturnedSeatFromElectingAShorterLog(t *testing.T) {
	f := newForgetting(t)
	f.writeWithoutOutsider()
	f.withhold(f.outsider, f.forgetter)
	f.holder.crash(false)
	f.forgetter.wipe()
	f.holder.start()
	f.forgetter.start()
	f.requireWaiting()
}

// The leader has an acknowledgement from before the wipe, for an entry that
// was on no disk when the returning seat asked.
func TestAnAcknowledgementThatWasForgottenDoesNotCount(t *testing.T) {
	f := newForgetting(t)
	f.withhold(f.outsider)
	f.holder.diskUntil = f.now + 800*time.Millisecond
	write := f.holder.write()
	f.run(50 * time.Millisecond)
	f.withhold(f.outsider, f.forgetter)
	f.forgetter.wipe()
	f.forgetter.start()
	f.run(2 * time.Second)
	require.Zero(t, write.took)
	f.holder.crash(false)
	f.requireWaiting()
}

func TestAReturningSeatWaitsForOneWhoseNodeIsRetired(t *testing.T) {
	f := newForgetting(t)
	f.add(f.holder, f.holder.party, "spare")
	f.run(20 * time.Millisecond)
	f.byName["spare"].saved = f.newest // and it is never started
	f.withhold(f.outsider)
	f.retire(f.holder, f.holder)
	require.True(t, f.runUntil(time.Second, func() bool { return !f.holder.listedIn(f.forgetter.saved) }))
	f.holder.crash(false)
	f.forgetter.wipe()
	f.forgetter.start()
	f.run(5 * time.Second)
	require.Nil(t, f.leader())
	require.Contains(t, f.forgetter.status().Waiting, f.holder.name)
}

// Their mirrors may lack what the three acknowledged, so none may take over.
func TestThreeSeatsThatDieTogetherAreNamedAndAwaited(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 2, roundTrip: 30 * time.Millisecond})
	dead := []*node{w.byName["a0"], w.byName["b0"], w.byName["c0"]}
	for _, n := range dead {
		n.crash(true)
	}
	w.run(10 * time.Second)
	for _, n := range w.all {
		if n.up() {
			require.Equal(t, "a majority of seats; it does not hear a0, b0, c0", n.status().Waiting, n.name)
		}
	}
	dead[0].wipe()
	dead[1].wipe()
	for _, n := range dead {
		n.start()
	}
	w.requireWhole()
}
