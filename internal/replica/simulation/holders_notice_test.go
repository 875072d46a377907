package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/rules/index"
)

// losePool cuts a book off from the pool, for as long as a notice may take.
func (w *world) losePool() {
	w.cutFromPool(w.all...)
	w.run(1500 * time.Millisecond)
}

func (w *world) fallQuiet() {
	for _, n := range w.all {
		n.quiet = true
	}
	w.run(3 * time.Second)
}

func TestABookWithNoPoolGoesOnWithAnyTwoNodes(t *testing.T) {
	t.Parallel()
	for first := range 3 {
		t.Run(fmt.Sprint("node ", first, " goes first"), func(t *testing.T) {
			w, a, b, c := newBook(t)
			nodes := []*node{a, b, c, a, b}[first:]
			w.losePool()
			nodes[0].crash(false)
			w.requireProgress(time.Second, w.running())
			nodes[1].crash(false)
			nodes[1].start()
			w.requireProgress(2*time.Second, w.running())
			nodes[2].crash(false)
			nodes[0].start()
			w.requireProgress(2*time.Second, w.running())

			w.cutFromPool()
			w.requireHolders(nodes[0], nodes[1])
			w.run(10 * time.Millisecond)
			start(w.cutPower())
			w.requireProgress(4*time.Second, w.running())
		})
	}
}

func TestANodeThatWasAwayMakesAMajorityOfABookWithNoPool(t *testing.T) {
	w, a, b, c := newBook(t)
	c.crash(false)
	w.requireHolders(a, b)
	w.losePool()
	a.crash(false)
	w.run(time.Second)
	c.start()
	w.requireProgress(3*time.Second, w.running())
}

func TestASpareNodeDoesNotStopABookWithNoPool(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond, trusted: true})
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	w.requireHolders(a, b, c)
	w.losePool()
	c.crash(true)
	w.run(5 * time.Second)
	w.requireAnswer(b)
	w.cutFromPool()
	w.requireHolders(a, b, w.byName[c.party+"1"])
}

func TestAHolderWithANoticeIsNoWitnessToARecovery(t *testing.T) {
	t.Parallel()
	for _, liar := range []bool{false, true} {
		t.Run(fmt.Sprint("a liar undoes the change of holders: ", liar), func(t *testing.T) {
			w, a, b, c := newBook(t)
			before, old := w.witness.holding, b.copyDisk(true)
			if w.witness.bare = liar; liar {
				w.run(time.Second)
			} else {
				w.losePool()
			}
			c.crash(true)
			w.requireAnswer(a)
			w.cutPower()
			w.run(time.Second)
			w.witness.holding, w.witness.bare = before, false
			w.cutFromPool()
			b.rebootOn(old)
			c.start()
			require.False(t, w.serves(b))
			require.Contains(t, b.status().Waiting, "no other holder")
			a.start()
			w.requireWhole()
			w.requireHolders(w.all...)
		})
	}
}

// The notice is given after the recovery, by two nodes of which one has never heard of it.
func TestANoticeDoesNotVouchForAMachineThatWasLeftBehind(t *testing.T) {
	w, a, b, c := newBook(t)
	a.crash(false)
	b.crash(false)
	oldDisk, oldMark := b.copyDisk(true), b.mark
	b.rebootOn(oldDisk)
	require.True(t, w.serves(b))
	b.crash(true)
	w.run(time.Second)
	a.start()
	w.requireHolders(a, c)
	w.losePool()
	require.Equal(t, ledger.NoticeGiven, w.witness.notice)

	c.crash(false)
	b.fs, b.mark = oldDisk, oldMark
	for range 2 { // The second start finds the notice and the new era on its own disk.
		b.start()
		require.False(t, w.runUntil(3*time.Second, func() bool { return b.status().Voter }))
		b.crash(false)
	}
}

func TestARevocationThatCannotBeCommittedHoldsUpEveryReadUntilItIs(t *testing.T) {
	w, a, b, c := newBook(t)
	w.fallQuiet()
	c.crash(true)
	w.losePool()
	f := b.submitAs(func() core.Class { return core.Revoking }, &index.Clock{Now: firstMicros})
	w.run(50 * time.Millisecond)
	a.read()
	b.read()
	w.run(time.Second)
	require.NotEmpty(t, a.barriers)
	require.NotEmpty(t, b.barriers)
	w.run(10 * time.Second)
	require.Zero(t, f.took)
	before := a.machine.Seq()
	w.cutFromPool()
	require.True(t, w.runUntil(3*time.Second, func() bool { return a.status().Ready }), w.describe())
	require.Equal(t, before+1, a.machine.Seq())
}

// If two went on, the same disks could be found as after a plain power cut in which the first is lost.
func TestKnownIssueAHolderThatFailsWithThePoolStopsItsBooksWrites(t *testing.T) {
	w, _, b, c := newBook(t)
	c.crash(true)
	w.losePool()
	known.Issue(t, w.serves(b), "two nodes wait for %s", b.status().Waiting)
}

// To the two it looks like TestAMachineThatABookHasLeftBehindServesNothingBesideTheNodeThatWasAway.
func TestKnownIssueANodeThatStartsAfterAHolderFailedWithThePoolServesNoBook(t *testing.T) {
	w, _, b, c := newBook(t)
	w.fallQuiet()
	c.crash(true)
	w.losePool()
	b.crash(false)
	b.start()
	known.Issue(t, w.runUntil(10*time.Second, func() bool { return b.status().Ready }), "it waits for %s", b.status().Waiting)
}

func TestAHolderThatHasYetToApplyItsNoticeIsNoWitness(t *testing.T) {
	w, a, b, c := newBook(t)
	old := b.copyDisk(true)
	c.taskTakes = time.Hour
	w.losePool()
	w.groups([]*node{a, b})
	w.requireAnswer(a)
	powerOff([]*node{a, b})
	w.run(time.Second)
	clear(w.cut)
	w.cutFromPool()
	b.rebootOn(old)
	w.run(5 * time.Second)
	require.Contains(t, b.status().Waiting, "no other holder")
}

func TestANoticeThatASiblingHasEndedVouchesForNoMachine(t *testing.T) {
	w, a, b, c := newBook(t)
	w.losePool()
	b.crash(false)
	oldDisk, oldMark := b.copyDisk(true), b.mark
	w.cutFromPool()
	w.requireHolders(a, c)
	a.crash(false)
	b.rebootOn(oldDisk)
	require.True(t, w.serves(b))

	powerOff([]*node{b, c})
	w.losePool()
	b.fs, b.mark = oldDisk, oldMark
	start([]*node{a, b})
	require.False(t, w.runUntil(3*time.Second, func() bool { return b.status().Voter }))
}
