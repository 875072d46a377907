package simulation

// This file moves seats on bare majorities, and checks that no provider then helps to certify on two branches.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
)

// certifies reports whether a node comes to call one of its clearances certified.
func (w *world) certifies(n *node, f *fate) bool {
	return f != nil && w.runUntil(5*time.Second, func() bool { return n.core.CertifiedThrough() >= f.seq })
}

// A's seat moves on a bare majority that includes the liar, and its old holder votes on with the liar's
// copy. C helps to commit the move, and then drops it for the old holder's branch.
func TestALiarAndAMovedSeatDoNotCertifyOneSkyTwice(t *testing.T) {
	t.Parallel()
	afterTheDrop := map[string]func(w *world, c *node){
		"at once":         func(*world, *node) {},
		"after a restart": func(_ *world, c *node) { c.crash(false); c.start() },
	}
	for name, then := range afterTheDrop {
		for _, onFirstBranch := range []time.Duration{time.Second, 20 * time.Second} { // The longer leaves C with a snapshot of it.
			t.Run(fmt.Sprint(name, ", ", onFirstBranch), func(t *testing.T) {
				effort.NeedsFull(t)
				w := newPool(t, 1, fifteen)
				rest, liarsSeat := w.followers(), w.leader()
				old, b, c, d := rest[0], w.nodesOf(rest[1].party), w.nodesOf(rest[2].party), w.nodesOf(rest[3].party)
				heir, hub := w.byName[old.party+"1"], []*node{old, w.byName[old.party+"2"]}
				w.groups(allBut(w.all, heir))
				w.run(2 * time.Second)
				x := newTwins(w, liarsSeat.party, 2)
				twin, firstSide := []*node{liarsSeat.twin}, slices.Concat(x.copies[0], b, []*node{heir})

				w.groups(slices.Concat(firstSide, c), hub, d)
				require.True(t, w.runUntil(5*time.Second, func() bool { return heir.status().Voter }))
				w.run(onFirstBranch)
				liarsSeat.twin.trustDisk = true
				start(twin)
				if onFirstBranch > time.Second { // After so long, nodes serve again only once three seats hear each other.
					twin = slices.Concat(twin, d)
				}
				w.groups(firstSide, c, slices.Concat(hub, twin), slices.Concat(hub, d))
				require.True(t, w.serves(old), w.describe())
				w.groups(firstSide, slices.Concat(hub, twin, c), d)
				require.True(t, w.serves(rest[2]), w.describe())
				then(w, rest[2])
				w.groups(firstSide, slices.Concat(hub, twin), slices.Concat(hub, c), slices.Concat(hub, d))
				w.run(5 * time.Second)
				first := w.fileOneSky(old)
				require.NotNil(t, first)
				firstIsCertified := w.certifies(old, first)

				for tries := 0; rest[1].status().Term <= max(rest[2].status().Term, rest[3].status().Term); tries++ {
					require.Less(t, tries, 20, "the first side never reached a later term")
					w.groups(x.copies[0], b, []*node{heir}, hub, c, d)
					w.run(2 * time.Second)
					w.groups(firstSide, hub, c, d)
					require.True(t, w.serves(rest[1]))
				}
				w.groups(slices.Concat(firstSide, c, d), hub)
				w.run(10 * time.Second)
				require.True(t, w.certifies(rest[1], w.fileOneSky(rest[1])))
				require.False(t, firstIsCertified, "%s and %s were both certified into one sky", old.name, rest[1].name)
				x.requireOneHistory(0)
			})
		}
	}
}

// dropMove has two seats hold a move of a third's seat, which the next leader lacks, and stay away for a while.
// The claimant's links stay cut.
func (w *world) dropMove(away time.Duration) (holder, claimant *node, rest []*node) {
	w.t.Helper()
	leader, followers := w.leader(), w.followers()
	holder, rest = followers[0], followers[1:]
	claimant = w.byName[holder.party+"1"]
	w.groups(slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return n == holder }))
	w.onClaim(leader, func() {
		w.groups(slices.Concat(w.nodesOf(leader.party), w.nodesOf(rest[0].party)), slices.Concat([]*node{holder}, w.nodesOf(rest[1].party), w.nodesOf(rest[2].party)))
	})
	require.True(w.t, w.runUntil(5*time.Second, func() bool { return leader.hears == nil }))
	require.True(w.t, w.serves(holder))
	w.run(away)
	w.groups(slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return n == claimant }))
	return holder, claimant, append(rest, leader)
}

func TestADroppedMoveCostsNothingWhileTheOtherFourAreUp(t *testing.T) {
	w := newPool(t, 1, five)
	_, claimant, rest := w.dropMove(0)
	claimant.crash(false)
	w.requireCertified(5*time.Second, rest)
	w.stopParty(rest[1].party)
	w.requireCertified(5*time.Second, rest[2:])
}

func TestADoubtedProviderCountsOnceAllItsNodesHaveCommittedInTheTerm(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{"entries replace the move": 0, "a snapshot replaces it": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			effort.NeedsFull(t)
			w := newPool(t, 1, five)
			holder, claimant, rest := w.dropMove(away)
			w.stopParty(rest[1].party)
			w.run(3 * time.Second)
			require.Equal(t, away > 0, w.judge.installs > 0)
			require.False(t, w.certifies(holder, w.requireAnswer(holder)), "%s may have the seat on another branch", claimant.name)
			clear(w.cut)
			w.requireCertified(10*time.Second, []*node{holder, claimant})
		})
	}
}

// On another branch the move may end at once, and the new seats alone elect a leader.
func TestSeatsThatHaveNotAppliedTheStartOfAMoveCountNoFurther(t *testing.T) {
	w := newPool(t, 1, five)
	leader, start := w.leader(), uint64(0)
	w.followers()[0].crash(false)
	leader.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		for _, m := range env.Raft {
			if i := slices.IndexFunc(m.Entries, func(e *wire.Entry) bool { return e.Kind == uint32(ledger.KindSeats) }); i >= 0 && start == 0 {
				start = m.Entries[i].Index
			}
		}
		return env
	}
	require.True(t, w.runUntil(5*time.Second, func() bool { return start != 0 }))
	for _, n := range w.all {
		n.taskTakes = 300 * time.Millisecond
	}
	leader.write()
	w.run(250 * time.Millisecond)
	require.Less(t, leader.status().Applied, start)
	require.Equal(t, start, leader.status().Certified)
}

func TestALiarsDoubtsDoNotForceTheWeakerTier(t *testing.T) {
	inBothRoles(t, func(t *testing.T, p *plot) {
		doubts := []*wire.Doubt{nil}
		for _, n := range p.honest {
			doubts = append(doubts, &wire.Doubt{Party: n.party, Index: 1 << 40})
			n.says = func(_ *node, env *wire.Envelope) *wire.Envelope { // as if each had a mirror down
				if env.Status != nil {
					env.Status.Divided = true
				}
				return env
			}
		}
		p.liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
			if env.Status != nil {
				env.Status.Doubts = doubts
			}
			return env
		}
		p.requireCertified(5*time.Second, p.honest)
		require.Zero(t, p.judge.majorityAnswers)
	})
}

// enter raises the term of a node that has no leader, as a peer's recovery does.
func (n *node) enter(peer *node, term uint64) {
	n.do(func(c *core.Core) {
		c.Receive(peer.name, n.w.stamp(&wire.Envelope{Status: &wire.Status{TargetTerm: term}}))
	})
}

// strand puts a node in a later term than the leader's, in which it may have promised a candidate that only a liar knows of.
func (w *world) strand(n *node) {
	w.t.Helper()
	leader := w.leader()
	w.cutOff(n, w.all...)
	w.run(time.Second)
	n.enter(leader, leader.status().Term+8*ledger.TermStep)
	w.run(10 * time.Millisecond)
	require.Greater(w.t, n.status().Term, leader.status().Term)
	clear(w.cut)
}

func TestAStrandedSeatGoesBackOnceItsNewIDIsCertified(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	seat, term := w.followers()[0], w.leader().status().Term
	w.strand(seat)
	w.requireCertified(5*time.Second, w.all)
	require.Equal(t, term, seat.status().Term)
}

func TestAStrandedSeatWhoseNewIDIsNotCertifiedWaitsForAnElection(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.followers()[0].crash(false)
	givesWay := false // A leader that lies need not.
	for _, n := range w.running() {
		n.hears = func(_ *node, env *wire.Envelope) bool {
			if s := n.status(); s.IsLeader && env.Status != nil && !givesWay {
				env.Status.Term = min(env.Status.Term, s.Term)
			}
			return true
		}
	}
	w.strand(w.followers()[0]) // This uses up the election that a slow seat may cause.
	w.requireCertified(5*time.Second, w.running())

	seat := w.followers()[0]
	w.strand(seat)
	promised, id := seat.status().Term, memberOf(seat)
	require.False(t, w.runUntil(5*time.Second, func() bool { return seat.status().Term < promised }))
	require.Greater(t, memberOf(seat), id)
	require.False(t, w.requireAnswer(seat).certified)
	givesWay = true
	w.requireCertified(35*time.Second, w.running())
	require.Greater(t, seat.status().Term, promised)
}

func TestAnOldHolderInALaterTermSettlesItsSeatOnlyAfterAnElection(t *testing.T) {
	w := newPool(t, 1, five)
	rest := w.followers()
	old, heir := rest[0], w.byName[rest[0].party+"1"]
	w.stopParty(rest[1].party)
	w.strand(old)
	old.crash(false)
	require.True(t, w.runUntil(10*time.Second, func() bool { return heir.status().Voter }))
	w.run(time.Second)
	old.start()
	promised := old.status().Term
	require.Greater(t, promised, heir.status().Term)
	require.True(t, w.runUntil(10*time.Second, func() bool { return heir.status().Certified >= heir.seats().At }))
	require.Greater(t, heir.status().Term, promised)
	w.requireCertified(10*time.Second, w.running())
}

// The provider that was removed may vote on, with the one that is away and a liar.
func TestARemovalOnABareMajorityIsCertifiedOnlyByAllThatRemain(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, returns := range []bool{true, false} {
		t.Run(fmt.Sprint("the other returns: ", returns), func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
			leader, rest := w.leader(), w.followers()
			rest[0].crash(false)
			rest[1].crash(false)
			w.run(time.Second)
			w.remove(leader, rest[0].party)
			w.compacting()
			require.Len(t, leader.seats().All(), 4)
			rest[2].crash(false)
			rest[2].start()
			w.run(2 * time.Second)
			require.False(t, w.certifies(leader, w.requireAnswer(leader)))
			require.False(t, w.certifies(rest[2], w.requireAnswer(rest[2])))
			if returns {
				rest[1].start()
				w.requireCertified(10*time.Second, w.running())
				return
			}
			w.removeAll(leader, rest[1])
			w.requireMajorityOnly(w.running()...)
		})
	}
}

// The two that were removed may vote on with a liar, and win over a seat that does not know of their removal.
func TestThreeThatRemainCertifyOnlyOnceEachHasCommittedTheRemovals(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	leader, rest := w.leader(), w.followers()
	before := rest[2].status().Commit
	rest[2].says = func(_ *node, env *wire.Envelope) *wire.Envelope { // as if it heard of no later commit
		if env.Status != nil {
			env.Status.Commit = w.judge.history[before].Wire()
		}
		return env
	}
	w.removeAll(leader, rest[:2]...)
	require.False(t, w.runUntil(5*time.Second, func() bool { return leader.status().Certified >= leader.seats().At }))
	rest[2].says = nil
	w.requireCertified(10*time.Second, w.running())
}

func TestDoubtsCountUntilTheChangeToCertifiedOnlyIsCertified(t *testing.T) {
	w := newPool(t, 1, five)
	holder, _, rest := w.dropMove(0)
	w.stopParty(rest[1].party)
	w.run(3 * time.Second)
	w.certifiedOnly = true // for later charters
	w.amend(holder, func(*charter.Charter) {})
	require.True(t, w.runUntil(time.Second, func() bool { return holder.hasApplied(2) }))
	amended := holder.status().Applied
	require.False(t, w.runUntil(5*time.Second, func() bool { return holder.status().Certified >= amended }))
	clear(w.cut)
	w.startAll()
	w.requireCertified(10*time.Second, w.all)
}

func TestANewcomerDoesNotCertifyItsOwnAdmission(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	leader, rest := w.leader(), w.followers()
	rest[0].crash(false)
	rest[1].crash(false)
	w.run(time.Second)
	w.admit(leader, "f")
	require.True(t, w.runUntil(20*time.Second, func() bool { return len(leader.seats().Current) == 6 && len(leader.seats().Outgoing) == 0 }))
	require.False(t, w.certifies(leader, w.requireAnswer(leader)))
	rest[0].start()
	w.requireCertified(10*time.Second, w.running())
}

func TestASecondNewcomerGetsNoSeatUntilTheFirstIsCertified(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	leader, lost := w.leader(), w.followers()[0]
	lost.crash(false)
	w.run(time.Second)
	w.admit(leader, "d")
	require.True(t, w.runUntil(20*time.Second, func() bool { return len(leader.seats().Current) == 4 && len(leader.seats().Outgoing) == 0 }))
	w.admit(leader, "e")
	w.run(10 * time.Second)
	second := w.byName["e0"]
	require.Len(t, leader.seats().All(), 4)
	require.Contains(t, second.status().Waiting, "bring back any provider that is down, or remove it")
	require.True(t, w.serves(second))

	w.remove(leader, lost.party)
	require.True(t, w.runUntil(10*time.Second, func() bool { return second.status().Voter }))
	w.requireMajorityOnly(w.members()...) // Two of the first three cannot certify that the third is gone.
	w.leader().crash(false)
	require.True(t, w.serves(w.followers()[0]))
}

// The three that are away may have certified another branch, with a liar among these four.
func TestTwoNewcomersWhoseSeatsAreNotCertifiedDoNotDecideAnElection(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	leader, rest := w.leader(), w.followers()
	rest[0].crash(false)
	rest[1].crash(false)
	w.run(time.Second)
	for i, newcomer := range []string{"f", "g"} {
		if i == 1 { // The leader seats the second too, as if all that is committed were certified.
			w.run(time.Second)
			liar := w.leader()
			w.judge.liar = liar.party
			liar.hears = func(_ *node, env *wire.Envelope) bool {
				if env.Status != nil {
					env.Status.Certified, env.Status.CertifiedTerm = env.Status.Commit.GetIndex(), 0
				}
				return true
			}
		}
		w.admit(leader, newcomer)
		require.True(t, w.runUntil(20*time.Second, func() bool { return len(leader.seats().Current) == 6+i && len(leader.seats().Outgoing) == 0 }))
	}
	w.run(time.Second)
	require.Less(t, w.leader().party, "f")
	w.leader().crash(false)
	require.False(t, w.serves(w.byName["f0"]))
	w.startAll()
	w.requireCertified(15*time.Second, w.all)
}

func TestASeatRemembersThatItsMoveWasCertified(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, five)
	rest := w.followers()
	heir := w.byName[rest[0].party+"1"]
	rest[0].crash(false)
	require.True(t, w.runUntil(5*time.Second, func() bool { return heir.status().Voter }))
	w.requireCertified(5*time.Second, []*node{heir})

	w.stopParty(rest[1].party)
	rest[2].crash(false)
	w.compacting()
	require.Less(t, heir.status().Certified, heir.seats().At)
	heir.crash(false)
	heir.start()
	rest[2].start()
	w.requireCertified(10*time.Second, w.running())
}

// Single nodes are dealt out, so that seats move on each side. The judge fails the test at two certified histories.
func TestTwinsWhileSeatsMove(t *testing.T) { twinsWhileSeatsMove(t, func(*twins, int, int) {}) }

func twinsWhileSeatsMove(t *testing.T, between func(x *twins, round, rounds int)) {
	t.Parallel()
	eachSeed(t, 10, func(t *testing.T, seed uint64) { // Each takes many times as long as a schedule.
		w := newPool(t, seed, five)
		x := newTwins(w, w.leader().party, 2)
		w.startAll()
		rounds := 3 + w.rand.IntN(5)
		for round := range rounds {
			between(x, round, rounds)
			sides, party := [2][]*node{slices.Clone(x.copies[0]), slices.Clone(x.copies[1])}, x.evenly()
			for _, n := range x.honest {
				side := party(n.party)
				if w.percent(25) {
					side = 1 - side
				}
				sides[side] = append(sides[side], n)
			}
			w.groups(sides[0], sides[1])
			w.run(time.Second + w.upTo(4*time.Second))
		}
		x.requireOneHistory(0)
	})
}
