package simulation

// This file has one provider lie while an honest one forgets what it has promised.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// certifiesTwiceOnceAForgets has A help the liar's copy to a later term. A then loses its memory of that,
// and its heir helps to certify in the earlier term.
func certifiesTwiceOnceAForgets(t *testing.T, forget func(w *world, a, liar *node)) bool {
	w := newPool(t, 1, five)
	liar, rest := w.leader(), w.followers()
	a, b, c, d := rest[0], rest[1], rest[2], rest[3]
	x := newTwins(w, liar.party, 2)
	away := slices.Concat(x.copies[1], w.nodesOf(b.party), []*node{a})
	w.groups(slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return slices.Contains(away, n) }), away)
	silenced := false
	for _, n := range slices.Concat(w.nodesOf(c.party), w.nodesOf(d.party)) { // They never learn that a fourth holds an entry.
		n.hears = func(from *node, _ *wire.Envelope) bool {
			return from.party != a.party || !silenced
		}
	}
	seat := w.byName[a.party+"1"]
	require.True(t, w.runUntil(5*time.Second, func() bool { return seat.status().Voter }))
	silenced = true
	a.enter(liar, liar.status().Term+64*ledger.TermStep) // far above any election on the other side
	w.startAll()
	require.True(t, w.serves(b))
	forget(w, a, liar)
	w.run(500 * time.Millisecond)
	first := w.certifies(seat, w.fileOneSky(seat))

	w.groups(slices.Concat(x.copies[1], w.nodesOf(b.party), w.nodesOf(c.party), w.nodesOf(d.party)))
	w.run(10 * time.Second)
	return first && w.certifies(b, w.fileOneSky(b))
}

func TestALiarAndAForgottenPromiseDoNotCertifyOneSkyTwice(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(w *world, a, liar *node){
		"nothing is forgotten": func(*world, *node, *node) {},
		"the seat is retired":  func(w *world, a, liar *node) { w.retire(liar, a) },
		"the disk is wiped": func(w *world, a, _ *node) {
			a.wipe()
			a.start()
			w.cutOff(a, w.all...)
			heir := w.byName[a.party+"1"]
			w.cut[[2]*node{a, heir}], w.cut[[2]*node{heir, a}] = false, false
		},
	} {
		t.Run(name, func(t *testing.T) { require.False(t, certifiesTwiceOnceAForgets(t, forget)) })
	}
}

// promisesTo reports whether a seat that is cut off from all others promises a term to a candidate.
func (n *node) promisesTo(candidate *node, term uint64) (promised bool) {
	n.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		promised = promised || slices.ContainsFunc(env.Raft, func(m *wire.Raft) bool { return m.Promise.GetTerm() == term })
		return env
	}
	defer func() { n.says = nil }()
	n.w.run(2 * time.Second)
	vote := &wire.Raft{Type: int32(raftpb.MsgVote), From: memberOf(candidate), To: memberOf(n), Term: term, LogTerm: term - 1, Index: 1 << 30}
	n.do(func(c *core.Core) { c.Receive(candidate.name, n.w.stamp(&wire.Envelope{Raft: []*wire.Raft{vote}})) })
	n.w.run(100 * time.Millisecond)
	return promised
}

// A liar keeps a promise that nobody else has heard of. It would count later, beside one from a seat that lags.
func TestARecoveryEndsAboveEveryTermThatItsSeatMayHavePromised(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	liar, seat := w.followers()[1], w.followers()[0]
	w.cutOff(seat, w.all...)
	term, promised := ledger.NextTerm(liar.name, w.leader().status().Term), uint64(0)
	for _, steps := range []uint64{2, 14, 64} {
		if seat.promisesTo(liar, term+steps*ledger.TermStep) {
			promised = term + steps*ledger.TermStep
		}
	}
	require.NotZero(t, promised)
	w.cutPower()
	seat.wipe()
	clear(w.cut)
	w.startAll()
	w.requireCertified(10*time.Second, w.all)
	require.Greater(t, seat.status().Term, promised)
}

// The seat that loses its disk is one of two that have dropped a move, and the other is away.
func TestARecoveredSeatThatMayHaveForgottenADoubtCertifiesOnlyWithASeatToSpare(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, five)
	holder, claimant, rest := w.dropMove(0)
	forgets, doubts := rest[0], rest[3]
	w.cutOff(rest[1], w.all...) // so that nothing is certified
	for _, n := range w.nodesOf(rest[1].party) {
		n.crash(false)
	}
	w.run(2 * time.Second)
	require.Less(t, doubts.status().Certified, doubts.status().Commit)
	w.cutPower()
	for _, n := range w.nodesOf(forgets.party) {
		n.wipe()
	}
	clear(w.cut)
	for _, n := range w.all { // The other doubter answers the recovery, and acknowledges nothing.
		n.hears = func(from *node, env *wire.Envelope) bool {
			return from.party != doubts.party || env.Status == nil || !env.Status.Acked
		}
	}
	w.startAll()
	require.True(t, w.serves(holder), w.describe())
	require.False(t, w.certifies(holder, w.requireAnswer(holder)), "%s may have the seat on another branch", claimant.name)
	for _, n := range w.all {
		n.hears = nil
	}
	w.requireCertified(20*time.Second, w.all)
}

// That is how it looks to the rest when a liar, the lost disk and the provider that is away have elected another leader.
func TestASeatThatRebootsAsAProviderStopsCertifiesOnlyWithThatProvider(t *testing.T) {
	w := newPool(t, 1, five)
	w.stopParty("a")
	w.byName["b0"].crash(true)
	heir := w.byName["b1"]
	require.True(t, w.runUntil(10*time.Second, func() bool { return heir.status().Voter }))
	w.byName["b0"].start()
	require.False(t, w.certifies(heir, w.requireAnswer(heir)))
	w.startParty("a")
	w.requireCertified(10*time.Second, w.all)
}

func TestAPowerCutAfterMovesOnABareMajorityNeedsNoMirrorThatNeverHadASeat(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for name, of := range map[string]int{"of a provider that moved": 0, "of another": 2} {
		t.Run(name, func(t *testing.T) {
			w := newPool(t, 1, fifteen)
			rest := w.followers()
			rest[0].crash(true)
			rest[1].crash(true)
			w.run(3 * time.Second)
			require.Less(t, rest[2].status().Certified, rest[2].seats().At)
			mirrors := slices.DeleteFunc(w.nodesOf(rest[of].party), func(n *node) bool { return n == rest[of] || n.status().Voter })
			w.cutPower()
			start(slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return n == mirrors[0] }))
			w.requireCertified(20*time.Second, w.running())
		})
	}
}

// A liar, the disk that may have been put back and the machine that is silent could have elected another leader.
func TestASeatNamesTheDeadMachineThatKeepsThePoolFromCertifying(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, five)
	rest := w.followers()
	dead, heir := rest[1], w.byName[rest[1].party+"1"]
	rest[0].crash(true)
	dead.crash(true)
	w.run(4 * time.Second)
	rest[0].start()
	w.run(10 * time.Second)
	require.False(t, w.certifies(heir, w.requireAnswer(heir)))
	require.Contains(t, heir.status().Waiting, "the word of "+dead.name)
	w.retire(heir, dead)
	w.requireCertified(10*time.Second, w.running())
	require.Empty(t, heir.status().Waiting)
}

// besideAVacancy returns a pool with a vacant seat, and the provider whose seat that is.
func besideAVacancy(t *testing.T, seed uint64, certifiedOnly bool) (w *world, absent string) {
	s := fifteen
	s.certifiedOnly = certifiedOnly
	w = newPool(t, seed, s)
	absent = w.followers()[0].party
	w.stopParty(absent)
	w.run(longSilence)
	require.Equal(t, absent, w.leader().seats().OfNode("").Party)
	return w, absent
}

// loseSeatBesideAVacancy wipes a seat and leaves it stopped. The seed says whether it led, and whether the absent provider returns.
func loseSeatBesideAVacancy(t *testing.T, seed uint64, certifiedOnly bool) (w *world, lost *node) {
	returns, leads := seed%2 == 1, seed%4 >= 2
	w, absent := besideAVacancy(t, seed, certifiedOnly)
	if lost = w.followers()[0]; leads {
		lost = w.leader()
	}
	lost.wipe()
	if returns {
		w.startParty(absent)
	}
	return w, lost
}

func TestACertifiedVacancyStandsInForASeatThatIsNotSettled(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, _ := loseSeatBesideAVacancy(t, seed, false)
			w.requireCertified(15*time.Second, w.running())
		})
	}
}

func TestUnderCertifiedOnlyAMirrorTakesADeadSeatBesideAVacancy(t *testing.T) {
	t.Parallel()
	for seed := range effort.Pick[uint64](2, 8, 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, _ := loseSeatBesideAVacancy(t, seed, true)
			w.requireCertified(15*time.Second, w.running())
			require.Zero(t, w.judge.majorityAnswers)
		})
	}
}

func TestUnderCertifiedOnlyASeatReturnsOrHandsOverBesideAVacancy(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, how := range []string{"restarts", "reboots", "hands over"} {
		for _, leads := range []bool{false, true} {
			t.Run(fmt.Sprint(how, ", leading: ", leads), func(t *testing.T) {
				w, _ := besideAVacancy(t, 1, true)
				seat := w.followers()[0]
				if leads {
					seat = w.leader()
				}
				if how == "hands over" {
					w.stopCleanly(true, seat)
				} else {
					seat.crash(how == "reboots")
					w.run(3 * time.Second)
					seat.start()
				}
				w.requireCertified(15*time.Second, w.running())
			})
		}
	}
}

// The fourth provider stops as soon as it has claimed its dead seat, if it does, so it never has the write.
func TestThreeProvidersDoNotCertifyWhatWaitsBeforeAMove(t *testing.T) {
	w, _ := besideAVacancy(t, 1, true)
	leader, dead := w.leader(), w.followers()[0]
	dead.crash(false)
	w.onClaim(leader, func() { w.stopParty(dead.party) })
	f := leader.write()
	require.False(t, w.runUntil(10*time.Second, func() bool { return f.took > 0 }), "three providers answered, certified: %v", f.certified)
	leader.hears = nil
	w.startAll()
	w.requireCertified(15*time.Second, w.all)
}

// One copy of the liar has two seats and the mirrors of a third. The other has that third seat and the
// provider whose seat is vacant, and later one of the two. The judge fails the test at two certified histories.
func TestALiarBesideAVacancyDoesNotCertifyOneSkyTwice(t *testing.T) {
	effort.NeedsFull(t)
	w, absent := besideAVacancy(t, 1, true)
	rest := w.followers()
	a, b, d := rest[0], rest[1], rest[2]
	x := newTwins(w, w.leader().party, 2)
	mirrors := slices.DeleteFunc(w.nodesOf(d.party), func(n *node) bool { return n == d })
	second := slices.Concat(x.copies[1], w.nodesOf(absent), []*node{d})
	w.groups(slices.Concat(x.copies[0], w.nodesOf(a.party), w.nodesOf(b.party), mirrors), second)
	w.startAll()
	w.run(3 * time.Second)
	first := w.certifies(a, w.fileOneSky(a))
	w.groups(slices.Concat(second, w.nodesOf(b.party)))
	w.run(10 * time.Second)
	require.False(t, first && w.certifies(d, w.fileOneSky(d)))
	x.requireOneHistory(0)
}

// The judge fails the test at two certified histories.
func TestTwinsWhileSeatsMoveAndADiskIsLost(t *testing.T) {
	twinsWhileSeatsMove(t, func(x *twins, round, rounds int) {
		if n := x.honest[x.rand.IntN(len(x.honest))]; round == rounds/2 {
			n.wipe()
			n.start()
		}
	})
}
