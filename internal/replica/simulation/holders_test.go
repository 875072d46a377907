package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

var bookOfThree = shape{parties: 3, nodes: 1, roundTrip: time.Millisecond, trusted: true}

// newBook returns a book under load, with its leader first. All three are holders.
func newBook(t *testing.T) (w *world, a, b, c *node) {
	w = newPool(t, 1, bookOfThree)
	w.requireHolders(w.all...)
	return w, w.leader(), w.followers()[0], w.followers()[1]
}

func (w *world) requireHolders(nodes ...*node) {
	w.t.Helper()
	require.True(w.t, w.runUntil(15*time.Second, func() bool {
		return len(w.witness.holding.GetHolders()) == len(nodes) && !slices.ContainsFunc(nodes, func(n *node) bool { return !n.status().Holder })
	}), w.describe())
}

// rebootOn starts a node on a copy of an old disk, with no sign that it is old.
func (n *node) rebootOn(old *vfs.MemFS) {
	n.crash(true)
	n.fs = old
	n.fs = n.copyDisk(true)
	n.start()
}

func TestABookSurvivesAPowerCutWithAnyNodeGoneAndAnotherDiskOld(t *testing.T) {
	t.Parallel()
	for gone := range 3 {
		for _, disk := range []string{"whole", "old", "empty"} {
			t.Run(fmt.Sprint(gone, " is gone, and the next disk is ", disk), func(t *testing.T) {
				w, a, b, c := newBook(t)
				nodes := []*node{a, b, c}
				harmed, sound := nodes[(gone+1)%3], nodes[(gone+2)%3]
				old := harmed.copyDisk(true)
				w.run(time.Second)
				w.requireAnswer(a)
				w.cutPower()
				w.run(time.Second) // The last answer's commit is on no disk, and the messages that told of it are lost.
				harmed.rebootOn(map[string]*vfs.MemFS{"whole": harmed.fs, "old": old, "empty": vfs.NewCrashableMem()}[disk])
				sound.start()
				w.requireProgress(4*time.Second, w.all)
				nodes[gone].start()
				w.requireWhole()
				w.requireHolders(w.all...)
			})
		}
	}
}

func TestABookGoesOnIfOneNodeIsDownAndASecondReboots(t *testing.T) {
	w, a, b, c := newBook(t)
	old := b.copyDisk(true)
	c.crash(true)
	w.requireHolders(a, b)
	w.run(time.Second)
	b.rebootOn(old)
	w.requireProgress(4*time.Second, w.all)
}

func TestAnOldDiskWaitsForTheOnlyOtherHolder(t *testing.T) {
	w, a, b, c := newBook(t)
	old := b.copyDisk(true)
	w.groups([]*node{a, b})
	w.requireHolders(a, b)
	w.requireAnswer(a)
	a.crash(true)
	b.rebootOn(old)
	clear(w.cut)
	require.False(t, w.serves(c))
	require.Contains(t, b.status().Waiting, a.name)
	a.start()
	w.requireWhole()
}

func TestTwoDisksThatAreKnownToLackEntriesDoNotRecoverFromEachOther(t *testing.T) {
	w, a, b, c := newBook(t)
	oldB, oldC := b.copyDisk(true), c.copyDisk(true)
	w.requireAnswer(a)
	for _, n := range w.all {
		n.crash(false)
	}
	b.fs, c.fs = oldB, oldC
	start([]*node{b, c})
	require.False(t, w.serves(b))
	a.start()
	w.requireWhole()
}

// The sibling that was silent knows nothing of the recovery, so only the pool can turn the old machine away.
func TestAMachineThatABookHasLeftBehindServesNothingBesideTheNodeThatWasAway(t *testing.T) {
	w, a, b, c := newBook(t)
	for _, n := range w.all {
		n.quiet = true
	}
	w.run(3 * time.Second)
	a.quiet, b.quiet = false, false
	a.crash(false)
	b.crash(false)
	oldDisk, oldMark := b.copyDisk(true), b.mark
	b.rebootOn(oldDisk)
	require.True(t, w.serves(b))

	b.crash(true)
	c.crash(false)
	b.fs, b.mark = oldDisk, oldMark
	start([]*node{a, b})
	require.False(t, w.serves(a))
	c.start()
	c.quiet = false
	w.requireWhole()
}

func TestABookBeginsAlthoughOneFounderHasLostItsDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, bookOfThree)
	firstB, firstC := w.all[1].copyDisk(true), w.all[2].copyDisk(true)
	w.all[0].wipe()
	w.startAll()
	w.requireProgress(4*time.Second, w.all)
	w.requireHolders(w.all...)

	// The same three disks must not found it a second time.
	w.cutPower()
	w.all[0].rebootOn(vfs.NewCrashableMem())
	w.all[1].rebootOn(firstB)
	w.all[2].rebootOn(firstC)
	require.False(t, w.serves(w.all[1]))
}

// longestWait writes at a node every 10 ms for a time, and returns the longest wait. Each write must be answered.
func (w *world) longestWait(n *node, during time.Duration) (longest time.Duration, all []*fate) {
	for end := w.now + during; w.now < end; w.run(10 * time.Millisecond) {
		all = append(all, n.write())
	}
	w.run(time.Second)
	for _, f := range all {
		require.Positive(w.t, f.took)
		longest = max(longest, f.took)
	}
	return longest, all
}

func TestABookWaitsBrieflyForAHolderThatGoes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		strike func(leader, follower *node)
		limit  time.Duration
	}{
		"a follower is killed": {func(_, n *node) { n.crash(false) }, 200 * time.Millisecond},
		"a follower freezes":   {func(_, n *node) { n.pausedUntil = n.w.now + time.Hour }, 200 * time.Millisecond},
		"a disk hangs":         {func(_, n *node) { n.diskUntil = n.w.now + time.Hour }, 200 * time.Millisecond},
		"a follower stops":     {func(_, n *node) { n.w.stopCleanly(false, n) }, 100 * time.Millisecond},
		"the leader stops":     {func(n, _ *node) { n.w.stopCleanly(false, n) }, 100 * time.Millisecond},
		"the leader is killed": {func(n, _ *node) { n.crash(false) }, 200 * time.Millisecond},
		"the leader freezes":   {func(n, _ *node) { n.pausedUntil = n.w.now + time.Hour }, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c := newBook(t)
			test.strike(a, c)
			longest, _ := w.longestWait(b, time.Second)
			t.Log("the longest wait was", longest)
			require.Less(t, longest, test.limit)
		})
	}
}

func TestASlowHolderIsDroppedUntilItKeepsUp(t *testing.T) {
	w, _, b, c := newBook(t)
	c.syncTakes = 40 * time.Millisecond
	before := w.witness.petitions
	_, all := w.longestWait(b, 10*time.Second)
	slow := slices.DeleteFunc(slices.Clone(all), func(f *fate) bool { return f.took < 20*time.Millisecond })
	require.Less(t, len(slow), len(all)/20)
	require.Less(t, w.witness.petitions-before, 5)
	c.syncTakes = 0
	w.requireHolders(w.all...)
}

func TestAHolderThatStuttersIsNamedEverMoreSeldom(t *testing.T) {
	w, _, _, c := newBook(t)
	before := w.witness.petitions
	for range 60 {
		c.pausedUntil = w.now + 300*time.Millisecond
		w.run(500 * time.Millisecond)
	}
	require.Less(t, w.witness.petitions-before, 10)
}

func TestAWholeBookNeedsNoPool(t *testing.T) {
	w, a, b, _ := newBook(t)
	w.cutFromPool(w.all...)
	a.crash(false)
	a.start()
	w.requireProgress(2*time.Second, w.all)
	b.crash(true)
	b.start()
	w.requireProgress(5*time.Second, w.all)
	start(w.cutPower())
	w.requireProgress(2*time.Second, w.all)
}

func TestABookThatLacksANodeAndThePoolRefusesWritesAndProvesReads(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{false, true} {
		t.Run(fmt.Sprint("the node led: ", leads), func(t *testing.T) {
			w, gone, b, c := newBook(t)
			if !leads {
				gone = c
			}
			for _, n := range w.all {
				n.quiet = true
			}
			w.cutFromPool(w.all...)
			w.run(1500 * time.Millisecond)
			gone.crash(true)
			w.run(time.Second)
			b.quiet = false
			term := b.status().Term
			require.False(t, w.serves(b))
			require.True(t, b.status().Ready, w.describe())
			require.Equal(t, term, b.status().Term)
			w.cutFromPool()
			w.requireProgress(2*time.Second, []*node{b})
		})
	}
}

func TestALeaderNamesTheHoldersAgainOnceThePoolHasUndoneThem(t *testing.T) {
	w, a, b, c := newBook(t)
	before := w.witness.holding
	c.crash(true)
	w.requireHolders(a, b)
	w.run(time.Second)
	w.witness.holding = before
	a.do((*core.Core).ForgetHolders)
	w.requireHolders(a, b)
}

func TestASeatOfABookMovesOnlyOnceThePoolNoLongerNamesItsNode(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond, trusted: true})
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	w.requireHolders(a, b, c)
	w.cutFromPool(w.all...)
	c.do((*core.Core).Leave)
	w.run(time.Second)
	require.Equal(t, c.name, a.seats().OfParty(c.party).Node)
	w.cutFromPool()
	w.requireHolders(a, b, w.byName[c.party+"1"])
}

// Two nodes hold a write that the third lacks. One of them forgets it and recovers from the third, while the other is away.
func TestAWriteThatAHolderLacksIsNeverAnsweredOnceItsSiblingsHaveRecovered(t *testing.T) {
	w, a, b, c := newBook(t)
	old := b.copyDisk(true)
	w.groups([]*node{a, b})
	w.witness.lateBy = 6 * time.Second
	f := a.write()
	w.run(300 * time.Millisecond)
	require.Zero(t, f.took)

	// The leader's petition to go without the third lands after the recovery, and the leader wakes to its answer.
	a.pausedUntil, w.witness.lateBy = w.now+7*time.Second, 0
	w.groups([]*node{b, c})
	b.rebootOn(old)
	w.requireProgress(4*time.Second, []*node{b, c})
	named := w.witness.holding.Holders
	w.run(7 * time.Second)
	require.Equal(t, named, w.witness.holding.Holders)
	require.Zero(t, f.took)
	clear(w.cut)
	w.requireWhole()
}

func TestTwoDisksFromBeforeTheirLeadersTermDoNotRecoverFromEachOther(t *testing.T) {
	w, a, b, c := newBook(t)
	oldB, oldC := b.copyDisk(true), c.copyDisk(true)
	start(w.cutPower())
	w.requireWhole()
	w.requireHolders(w.all...)
	a.crash(true)
	b.rebootOn(oldB)
	c.rebootOn(oldC)
	require.False(t, w.serves(b))
}

func TestABookFollowsThePoolIntoAnEraThatNoRecoveryUsed(t *testing.T) {
	w, _, _, c := newBook(t)
	for range 10 {
		w.witness.holding = ledger.Witness(w.witness.holding, &wire.Petition{Recovers: 1})
	}
	c.crash(true)
	w.requireProgress(time.Second, w.all)
}

// A book must drop a dead node while only three providers run, and a liar can undo what they log.
func TestKnownIssueALiarAndAnOldDiskBesideAnAbsentNodeLoseABooksWrites(t *testing.T) {
	w, a, b, c := newBook(t)
	before, old := w.witness.holding, b.copyDisk(true)
	c.crash(true)
	w.requireAnswer(a)
	w.cutPower()
	w.run(time.Second) // The leader's last messages would show both that they are behind.
	w.witness.holding, w.judge.mayFork, w.judge.beyondBudget = before, true, true
	b.rebootOn(old)
	c.start()
	known.Issue(t, !w.serves(b), "two nodes went on without a write that the third had answered")
}

// The leader's machine is slow, so the move is committed a while before the leader's seats show it.
func TestANodeThatHasLostItsSeatIsNoWitnessToARecovery(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond, trusted: true})
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	w.requireHolders(a, b, c)
	old := b.copyDisk(true)
	a.taskTakes, a.syncTakes, b.syncTakes = 15*time.Millisecond, 3*time.Millisecond, 3*time.Millisecond
	w.witness.lateBy = 20 * time.Millisecond
	c.do((*core.Core).Leave)
	require.True(t, w.runUntil(5*time.Second, func() bool { return len(w.witness.holding.Holders) == 2 }))
	w.run(25 * time.Millisecond)
	w.groups([]*node{a, b, w.byName[c.party+"1"]})
	require.True(t, w.runUntil(5*time.Second, func() bool { return a.seats().OfParty(c.party).Node != c.name }))
	w.cutFromPool(w.all...)
	w.requireAnswer(a)
	w.run(100 * time.Millisecond)

	w.cutPower()
	clear(w.cut)
	w.cutFromPool()
	b.rebootOn(old)
	c.start()
	require.False(t, w.serves(b))
	w.startAll()
	w.requireWhole()
}

func TestTheOnlySeatOfABookIsTrustedWhileANewNodeIsSilent(t *testing.T) {
	w := newPool(t, 1, shape{parties: 1, nodes: 1, roundTrip: time.Millisecond, trusted: true})
	seat := w.all[0]
	w.admit(seat, "b")
	w.groups([]*node{seat})
	w.run(2 * time.Second)
	seat.crash(true)
	seat.start()
	require.False(t, w.serves(seat))
	seat.crash(false)
	seat.trustDisk = true
	seat.start()
	require.True(t, w.serves(seat), w.describe())
}

// The new leader holds the move and has not applied what comes before it, so it cannot tell whose seat is taken.
func TestALeaderThatInheritsAMoveDoesNotNameTheNodeThatItUnseats(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond, trusted: true})
	a, b, c := w.leader(), w.followers()[0], w.followers()[1]
	w.requireHolders(a, b, c)
	b.taskTakes = time.Second
	w.requireAnswer(a)
	for _, n := range []*node{b, c} { // Neither hears that the move is committed.
		n.hears = func(from *node, _ *wire.Envelope) bool { return from == b || from == c || !n.status().Moving }
	}
	c.do((*core.Core).Leave)
	require.True(t, w.runUntil(5*time.Second, func() bool { return a.seats().OfParty(c.party).Node != c.name }))
	c.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if env.Status != nil {
			env.Status.Leaving = false // It stays after all.
		}
		return env
	}
	a.crash(false)
	require.True(t, w.runUntil(time.Second, func() bool { return b.status().IsLeader }), w.describe())
	require.False(t, w.runUntil(time.Second, func() bool { return c.status().Holder }))
	b.taskTakes, b.hears, c.hears = 0, nil, nil
	a.start()
	w.requireHolders(a, b, w.byName[c.party+"1"])
}

// A node that has stopped at a gate cannot ask the pool, which the cut stands for.
func TestASiblingAsksThePoolForARebootedNodeThatIsLeftAtAGate(t *testing.T) {
	w, a, b, c := newBook(t)
	w.cutFromPool(b)
	c.crash(true)
	w.requireHolders(a, b)
	b.crash(true)
	b.start()
	require.True(t, w.serves(a), w.describe())
}
