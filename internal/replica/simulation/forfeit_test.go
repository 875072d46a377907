package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
)

// removeAll takes out the providers of some nodes by one amendment, and waits for their seats to be dropped.
func (w *world) removeAll(through *node, gone ...*node) {
	w.t.Helper()
	leaves := func(party string) bool {
		return slices.ContainsFunc(gone, func(n *node) bool { return n.party == party })
	}
	want := len(through.seats().Current) - len(gone)
	w.amend(through, func(c *charter.Charter) {
		c.Providers = slices.DeleteFunc(c.Providers, func(p charter.Provider) bool { return leaves(p.ID) })
	})
	require.True(w.t, w.runUntil(5*time.Second, func() bool { return len(through.seats().All()) == want }), w.describe())
}

// requireMajorityOnly demands that each node has a write answered, and that none of them is ever called certified.
func (w *world) requireMajorityOnly(nodes ...*node) {
	w.t.Helper()
	w.requireProgress(10*time.Second, nodes)
	before := nodes[0].status().Commit
	w.run(5 * time.Second)
	for _, n := range nodes {
		require.Greater(w.t, n.status().Commit, before, n.name)
		require.Less(w.t, n.status().Certified, before, n.name)
	}
}

// Each side looks like a pool that has lost the other for good, and has removed it.
func TestTwoSidesThatRemoveEachOtherCertifyNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ parties, atOnce int }{{3, 1}, {5, 2}, {5, 1}, {7, 3}, {7, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			if c.parties == 7 {
				effort.NeedsFull(t)
			}
			w := newPool(t, 1, shape{parties: c.parties, nodes: 1, roundTrip: 30 * time.Millisecond})
			rest, founding := w.followers(), w.newest
			sides := [2][]*node{rest[:len(rest)/2], rest[len(rest)/2:]}
			x := newTwins(w, w.leader().party, 2)
			x.groups(slices.Concat(x.copies[0], sides[0]), slices.Concat(x.copies[1], sides[1]))
			w.startAll()
			w.run(3 * time.Second)
			for i, side := range sides {
				w.newest = founding
				for gone := range slices.Chunk(sides[1-i], c.atOnce) {
					w.removeAll(side[0], gone...)
				}
				flight := w.fileOneSky(side[0])
				require.NotNil(t, flight)
				require.False(t, w.certifies(side[0], flight))
				require.Contains(t, side[0].status().Waiting, "a successor")
				for _, n := range slices.Concat(x.copies[i], side) {
					n.crash(false)
				}
				for version := founding.Version + 1; version <= w.newest.Version; version++ {
					delete(w.rosters, version) // The world keeps one roster for each version.
				}
			}
		})
	}
}

func TestARemovalThatTheEarlierSeatsCertifyKeepsTheTier(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ parties, gone int }{{3, 1}, {4, 1}, {5, 2}, {7, 3}} {
		for seed := range effort.Pick[uint64](1, 6, 30) {
			t.Run(fmt.Sprintf("%+v, seed %d", c, seed), func(t *testing.T) {
				roundTrip := []time.Duration{30 * time.Millisecond, time.Millisecond}[seed%2]
				w := newPool(t, seed, shape{parties: c.parties, nodes: 2, roundTrip: roundTrip})
				seats := append(w.followers(), w.leader())
				w.rand.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
				w.removeAll(seats[c.gone], seats[:c.gone]...)
				w.requireCertified(10*time.Second, w.members())
			})
		}
	}
}

// Four of five certify the first removal, and three of those four the second.
func TestAPoolThatRemovesEachLostProviderBeforeItLosesTheNextKeepsTheTier(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	for _, lost := range w.followers()[:2] {
		lost.crash(false)
		w.run(time.Second)
		w.removeAll(w.leader(), lost)
		w.requireCertified(10*time.Second, w.members())
	}
}

// loseForGood returns a pool that has removed as many dead providers as it can, on a bare majority.
func loseForGood(t *testing.T, s shape) *world {
	w := newPool(t, 1, s)
	lost := w.followers()[:(s.parties-1)/2]
	for _, n := range lost {
		w.stopParty(n.party)
	}
	w.run(time.Second)
	w.removeAll(w.leader(), lost...)
	w.requireMajorityOnly(w.members()...)
	return w
}

func TestAForfeitOutlastsAPowerCutAndTheLossOfEachDiskInTurn(t *testing.T) {
	effort.NeedsFull(t)
	w := loseForGood(t, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.compacting() // so that no node applies the removal again
	w.cutPower()
	w.run(time.Second) // so that no message from before tells of it
	start(w.members())
	w.requireMajorityOnly(w.members()...)
	for _, n := range w.members() {
		require.Contains(t, n.status().Waiting, "a successor")
	}
	for _, n := range w.members() {
		n.wipe()
		n.start()
		w.requireWhole()
	}
	w.requireMajorityOnly(w.members()...)
}

func TestAPoolThatHasForfeitedAdmitsNewcomersAndOutlivesAnyTwo(t *testing.T) {
	effort.NeedsFull(t)
	w := loseForGood(t, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	founders := w.members()
	w.compacting()
	for _, newcomer := range []string{"f", "g"} {
		w.admit(founders[0], newcomer)
		w.requireWhole()
	}
	w.requireMajorityOnly(w.members()...)
	leader := w.leader()
	leader.crash(false)
	slices.DeleteFunc(founders, func(n *node) bool { return n == leader })[0].crash(false)
	w.requireMajorityOnly(w.running()...)
}

// A pool of two believes its one rival about all else.
func TestTheOnlyRivalsWordDoesNotEndAForfeit(t *testing.T) {
	w := loseForGood(t, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	liar, honest := w.leader(), w.followers()[0]
	w.judge.dishonest, w.judge.liar = true, liar.party
	liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if s := env.Status; s != nil {
			s.Certified, s.CertifiedTerm, s.ForfeitedAt = s.Commit.GetIndex(), 0, 0
		}
		return env
	}
	w.requireMajorityOnly(honest)
}

// The liar denies the forfeit, so one honest seat is all that remembers it.
func TestASeatThatHasForfeitedHelpsNobodyToCertify(t *testing.T) {
	effort.NeedsFull(t)
	w := loseForGood(t, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	liar, wiped := w.leader(), w.followers()[0]
	w.judge.dishonest, w.judge.liar = true, liar.party
	liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if env.Status != nil {
			env.Status.ForfeitedAt = 0
		}
		return env
	}
	w.compacting()
	wiped.wipe()
	wiped.forfeitedAt = 0 // Its whole folder is lost.
	wiped.start()
	w.requireWhole()
	require.Empty(t, wiped.status().Waiting)
	w.requireMajorityOnly(wiped)
}

// removeSeenByOne returns a pool whose leader alone has had the last acknowledgements of those that it removed.
func removeSeenByOne(t *testing.T, s shape, restarts bool) (w *world, witness *node) {
	w = newPool(t, 1, inVersion4(s)) // in which no acknowledgement is signed
	witness, rest := w.leader(), w.followers()
	gone, stay := rest[:len(rest)/2], rest[len(rest)/2:]
	for _, n := range gone {
		w.cutBetween(n.party, slices.DeleteFunc(w.members(), func(m *node) bool { return m.party == witness.party || m.party == n.party })...)
	}
	if restarts {
		witness.hears = func(*node, *wire.Envelope) bool { return !witness.hasApplied(w.charter.Version + 1) }
		w.after(2*time.Second, func() {
			witness.crash(false)
			witness.hears = nil
			witness.start()
		})
	}
	w.removeAll(witness, gone...)
	w.run(time.Second)
	require.Greater(t, witness.status().Certified, stay[0].status().Certified)
	return w, witness
}

func TestTheOnlyProviderThatSawARemovalCertifiedForfeitsWithTheRest(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		parties, nodes int
		restarts       bool
	}{{3, 1, false}, {3, 1, true}, {3, 2, false}, {5, 1, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, witness := removeSeenByOne(t, shape{parties: c.parties, nodes: c.nodes, roundTrip: 30 * time.Millisecond}, c.restarts)
			w.requireMajorityOnly(w.members()...)
			require.Contains(t, witness.status().Waiting, "a successor")
		})
	}
}

// A newcomer that has skipped the removal takes over the forfeit only on two rivals' word.
func TestNewcomersJoinAndElectAfterOneProviderAloneSawARemovalCertified(t *testing.T) {
	effort.NeedsFull(t)
	w, witness := removeSeenByOne(t, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond}, false)
	founders := w.members()
	w.compacting()
	for _, newcomer := range []string{"f", "g"} {
		w.admit(witness, newcomer)
		w.requireWhole()
	}
	for _, n := range slices.Concat(founders, founders) { // so that each is away from an election
		n.crash(false)
		w.requireProgress(10*time.Second, w.members())
		n.start()
		w.requireWhole()
	}
}

// One honest provider remembers the forfeit. Four newcomers that knew nothing of it would be enough to certify with the liar.
func TestALiarCannotHideAForfeitFromNewcomers(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, shape{parties: 1, nodes: 1, roundTrip: 30 * time.Millisecond})
	liar := w.all[0]
	admit := func(ids ...string) {
		for _, id := range ids {
			w.admit(liar, id)
			w.requireWhole()
		}
	}
	admit("b", "c")
	w.stopParty("c")
	w.removeAll(liar, w.byName["c0"])
	w.judge.dishonest, w.judge.liar = true, liar.party
	liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if env.Status != nil {
			env.Status.ForfeitedAt = 0
		}
		return env
	}
	w.compacting()
	admit("f", "g", "h", "i")
	w.requireMajorityOnly(w.pick("b f g h i")...)
}

// keepsForfeitBesideALiar wipes the honest provider of a pool of two that has forfeited.
func keepsForfeitBesideALiar(t *testing.T, losesFolder bool) bool {
	w := loseForGood(t, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	liar, honest := w.leader(), w.followers()[0]
	w.judge.dishonest, w.judge.liar = true, liar.party
	liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if s := env.Status; s != nil {
			s.Certified, s.CertifiedTerm, s.ForfeitedAt = s.Commit.GetIndex(), 0, 0
		}
		return env
	}
	w.compacting()
	before := honest.status().Commit
	honest.wipe()
	if losesFolder {
		honest.forfeitedAt = 0
	}
	honest.start()
	w.requireWhole()
	return honest.status().Certified < before
}

func TestALiarAndALostDiskDoNotEndTheForfeitOfAPoolOfTwo(t *testing.T) {
	require.True(t, keepsForfeitBesideALiar(t, false))
}
