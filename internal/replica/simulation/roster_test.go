package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
)

// newPool returns a healthy pool under load.
func newPool(t *testing.T, seed uint64, s shape) *world {
	t.Helper()
	w := newWorld(t, seed, s)
	w.begin()
	return w
}

func (w *world) begin() {
	w.t.Parallel()
	w.startAll()
	w.requireSeated(10 * time.Second)
	w.startLoad(40 * time.Millisecond)
}

func (w *world) followers() []*node {
	return slices.DeleteFunc(w.members(), func(n *node) bool { return !n.up() || !n.status().Voter || n.status().IsLeader })
}

func (w *world) requireWhole() {
	w.t.Helper()
	w.run(2 * time.Second)
	w.requireSeated(20 * time.Second)
	w.requireProgress(10*time.Second, w.members())
}

// compacting runs until every node has dropped the start of its log.
func (w *world) compacting() { w.run(20 * time.Second) }

func TestABatchSignedJustBeforeItsKeyIsReplacedRaisesNoAlarm(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	n := w.followers()[0]
	w.rotate(n, n)
	w.run(5 * time.Millisecond)
	n.write()
	w.requireWhole()
	require.Empty(t, w.judge.alarms)
}

func TestAPoolOfOneAdmitsASecondAfterItsLogIsCompacted(t *testing.T) {
	w := newPool(t, 1, shape{parties: 1, nodes: 1, roundTrip: time.Millisecond})
	w.compacting()
	w.admit(w.all[0], "b")
	w.requireWhole()
	require.Positive(t, w.judge.installs)
}

func TestAMajorityOfSeatsServesWhileANewcomerHasNone(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
	w.followers()[0].crash(true)
	w.admit(w.leader(), "d")
	for _, n := range w.all {
		w.cut[[2]*node{w.byName["d0"], n}] = true
	}
	w.run(10 * time.Second)
	w.requireProgress(time.Second, w.all[:3])
}

func TestAWipedSeatAndANewcomerBothJoinAPoolOfThree(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
	wiped := w.followers()[0]
	wiped.wipe()
	w.compacting()
	w.admit(w.leader(), "d")
	w.run(100 * time.Millisecond)
	wiped.saved = w.newest
	wiped.start()
	w.requireWhole()
}

func TestANodeThatMissedAKeyChangeCanCheckASnapshot(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: time.Millisecond})
	away, rotated := w.followers()[0], w.followers()[1]
	away.crash(false)
	slow := w.followers()[1] // so that the new key is among the first three to sign
	slow.slowBy, w.cut[[2]*node{slow, away}] = 20*time.Millisecond, true
	w.rotate(w.leader(), rotated)
	w.compacting()
	away.start()
	w.requireProgress(5*time.Second, w.all)
	require.Positive(t, w.judge.installs)
	require.Empty(t, w.judge.alarms)
}

func TestASeatAcceptsALeaderThatItLearnsOfLate(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: time.Millisecond})
	away := w.followers()[0]
	away.crash(false)
	w.admit(w.leader(), "f")
	w.run(3 * time.Second)
	for range 50 {
		if leader := w.leader(); leader != nil && leader.party != "f" {
			for _, n := range w.followers() {
				if n.party != "f" {
					n.diskUntil = w.now + 300*time.Millisecond // the longest log stands first
				}
			}
			leader.write()
			w.run(50 * time.Millisecond)
			leader.crash(false)
			leader.start()
			w.run(time.Second)
		}
	}
	require.Equal(t, "f0", w.leader().name)
	away.start()
	w.run(3 * time.Second)
	proposes := false
	w.leader().hears = func(from *node, env *wire.Envelope) bool {
		proposes = proposes || (from == away && len(env.Proposals) > 0)
		return true
	}
	away.write()
	w.run(100 * time.Millisecond)
	require.True(t, proposes, w.describe())
	require.Equal(t, "f0", w.leader().name)
}

// A book refills a party that has lost its last node with another party's node, which may hold that party's seat.
func TestASeatHolderThatChangesPartyLeavesThreeVoters(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a0", "b0", "c0"} {
		t.Run(name, func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond, trusted: true})
			mover := w.byName[name]
			i := slices.Index(w.all, mover)
			gone := w.all[(i+1)%3]
			w.add(mover, mover.party, "spare")
			w.run(3 * time.Second)
			next := w.newest.Clone()
			next.Version++
			from, to := next.Provider(mover.party), next.Provider(gone.party)
			from.Nodes, to.Nodes = from.Nodes[1:], from.Nodes[:1]
			w.rosterOf(next)
			mover.quiet = true // the judge knows its commands by their party
			w.run(100 * time.Millisecond)
			w.amend(gone, func(*charter.Charter) {})
			w.run(5 * time.Second)
			w.leader().crash(false)
			w.equip()
			for _, n := range w.all {
				n.start()
			}
			w.run(10 * time.Second)
			seats := mover.host.Ledger.View().Seats
			require.Equal(t, "spare", seats.OfParty(mover.party).Node)
			require.Equal(t, mover.name, seats.OfParty(gone.party).Node)
			mover.party, mover.quiet = gone.party, false
			gone.crash(true)
			w.all[(i+2)%3].crash(true)
			w.requireProgress(5*time.Second, w.all)
		})
	}
}

func TestAStrandedSeatKeepsItsIDIfTheMoveWouldNeedIt(t *testing.T) {
	t.Parallel()
	for moment := time.Duration(0); moment < 50*time.Millisecond; moment += 10 * time.Millisecond {
		t.Run(moment.String(), func(t *testing.T) {
			w := newPool(t, uint64(moment), shape{parties: 2, nodes: 1, roundTrip: time.Millisecond, trusted: true})
			w.followers()[0].pausedUntil = w.now + 75*time.Millisecond // so that the two beat out of step
			w.run(time.Second + moment)
			leader := w.leader()
			// A late status, from the leader's last start, has a target that is no longer needed.
			w.followers()[0].do(func(c *core.Core) {
				c.Receive(leader.name, w.stamp(&wire.Envelope{Status: &wire.Status{TargetTerm: leader.status().Term + 1}}))
			})
			w.requireWhole()
		})
	}
}

func TestPowerLossAtEveryMomentOfASeatMove(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for moment := time.Duration(0); moment < 150*time.Millisecond; moment += 10 * time.Millisecond {
		t.Run(moment.String(), func(t *testing.T) {
			w := newPool(t, uint64(moment), shape{parties: 3, nodes: 2, roundTrip: 30 * time.Millisecond})
			leader, holder := w.leader(), w.followers()[0]
			claimed := false
			leader.hears = func(_ *node, env *wire.Envelope) bool { claimed = claimed || env.Claim != nil; return true }
			if holder.crash(false); w.percent(50) {
				holder.wipe()
				holder.start()
			}
			require.True(t, w.runUntil(5*time.Second, func() bool { return claimed }))
			w.run(moment)
			for _, n := range w.all {
				n.crash(true)
				n.start()
			}
			w.requireWhole()
		})
	}
}

func TestTrustDiskRestartsAMajorityThatCannotHearEverySeat(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.run(time.Second)
	for _, n := range w.all {
		n.crash(true)
	}
	for _, n := range w.all[:3] {
		n.start()
	}
	answers := w.judge.answers
	w.run(10 * time.Second)
	require.Equal(t, answers, w.judge.answers)
	for _, n := range w.all[:3] {
		n.crash(false)
		n.trustDisk = true
		n.start()
	}
	w.requireProgress(10*time.Second, w.all)
	w.all[3].start()
	w.all[4].start()
	w.requireWhole()
}

func TestEntriesThatASnapshotReplacesAreNotFedAsCommitted(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond})
	old := w.leader()
	mirror := w.byName[old.party+"1"]
	for _, n := range w.all {
		w.cut[[2]*node{old, n}], w.cut[[2]*node{n, old}] = n.party != old.party, n.party != old.party
		w.cut[[2]*node{n, mirror}], w.cut[[2]*node{mirror, n}] = n != old, n != old
	}
	old.write() // stays on its disk, and is never committed
	w.run(100 * time.Millisecond)
	mirror.crash(false)
	w.compacting()
	for _, n := range w.all {
		w.cut[[2]*node{old, n}], w.cut[[2]*node{n, old}] = false, false
	}
	require.True(t, w.runUntil(5*time.Second, func() bool { return w.judge.installs > 0 }))
	old.diskUntil = w.now + 900*time.Millisecond
	mirror.start()
	w.run(time.Second)
	clear(w.cut)
	w.requireWhole()
}

func TestALeaderWhoseElectionNoLongerVerifiesIsElectedAgain(t *testing.T) {
	w := newPool(t, 1, shape{parties: 2, nodes: 1, roundTrip: time.Millisecond})
	w.run(time.Second)
	n := w.followers()[0]
	w.rotate(n, n)
	require.True(t, w.runUntil(time.Second, func() bool { return n.saved.Version == 2 && w.leader().saved.Version == 2 }))
	w.equip()
	w.requireWhole()
}

func TestAnySeatMayStopOnceAReturnedOneIsAVoter(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond, trusted: true})
	leader, returning := w.leader(), w.followers()[0]
	w.followers()[1].slowBy = 40 * time.Millisecond
	returning.wipe()
	returning.start()
	require.True(t, w.runUntil(5*time.Second, func() bool { return returning.status().Voter }))
	leader.crash(false)
	w.requireProgress(5*time.Second, w.all)
}

func TestTwoSeatsOfABookElectALeaderWhileInOneParty(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond, trusted: true})
	next := w.newest.Clone()
	next.Version++
	next.Providers[0].Nodes, next.Providers[1].Nodes = nil, slices.Concat(next.Providers[0].Nodes, next.Providers[1].Nodes)
	w.rosterOf(next)
	w.all[0].quiet = true
	w.run(100 * time.Millisecond)
	w.amend(w.all[1], func(*charter.Charter) {})
	w.run(time.Second)
	w.all[2].crash(false)
	for _, n := range w.all[:2] {
		n.crash(false)
		n.start()
	}
	w.requireProgress(5*time.Second, w.all[1:2])
}

func TestASeatThatMissedABatchDoesNotBlameTheLeaderForIgnoringACopy(t *testing.T) {
	for name, leave := range map[string]func(*node){"restarted": func(n *node) { n.crash(false) }, "wiped": (*node).wipe} {
		t.Run(name, func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
			sender, watcher := w.followers()[0], w.followers()[1]
			var batch []byte
			w.leader().hears = func(from *node, env *wire.Envelope) bool {
				if from == sender && len(env.Proposals) > 0 && batch == nil {
					batch = env.Proposals[0]
				}
				return true
			}
			sender.write()
			w.run(100 * time.Millisecond)
			leave(watcher)
			watcher.start()
			w.run(500 * time.Millisecond)
			require.True(t, watcher.status().Voter)
			w.send(sender, watcher, &wire.Envelope{Version: wire.Version, Relays: [][]byte{batch}})
			w.run(3 * time.Second)
			require.Empty(t, w.judge.alarms)
		})
	}
}

// The outgoing seats then lack both the removed seat and the id that was replaced.
func TestAProviderIsRemovedAtEveryMomentOfASeatsReturn(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, parties := range []int{3, 4} {
		for moment := time.Duration(0); moment < 200*time.Millisecond; moment += 20 * time.Millisecond {
			t.Run(fmt.Sprint(parties, " after ", moment), func(t *testing.T) {
				w := newPool(t, uint64(moment), shape{parties: parties, nodes: 1, roundTrip: 30 * time.Millisecond})
				leader, returning, leaving := w.leader(), w.followers()[0], w.followers()[1]
				returning.crash(true)
				returning.start()
				w.onClaim(leader, func() { w.after(moment, func() { w.remove(leader, leaving.party) }) })
				w.requireWhole()
				require.Len(t, w.newest.Providers, parties-1)
				require.True(t, w.settled(), w.describe())
			})
		}
	}
}

func TestASeatDiesAtEveryMomentAfterAnotherTakesANewID(t *testing.T) {
	t.Parallel()
	for moment := time.Duration(0); moment < 60*time.Millisecond; moment += 15 * time.Millisecond {
		for i, role := range []string{"leader", "follower"} {
			t.Run(fmt.Sprint(role, " after ", moment), func(t *testing.T) {
				w := newPool(t, uint64(moment), shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond, trusted: true})
				returning, dying := w.followers()[0], []*node{w.leader(), w.followers()[1]}[i]
				w.followers()[1].slowBy = 20 * time.Millisecond
				old := memberOf(returning)
				returning.crash(true)
				returning.start()
				require.True(t, w.runUntil(5*time.Second, func() bool { return memberOf(returning) != old }))
				w.run(moment)
				dying.crash(true)
				w.requireProgress(10*time.Second, w.all)
			})
		}
	}
}

// onClaim does something when a node first hears a claim.
func (w *world) onClaim(n *node, do func()) {
	n.hears = func(_ *node, env *wire.Envelope) bool {
		if env.Claim != nil {
			n.hears = nil
			do()
		}
		return true
	}
}

// No checkpoint then has a majority of providers, so the log carries none to the mirror.
func TestAMirrorTakesADeadSeatWhileANewcomerHasNone(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond})
	holder := w.followers()[0]
	mirror := w.byName[holder.party+"1"]
	w.admit(w.leader(), "d")
	for _, n := range w.all {
		w.cut[[2]*node{w.byName["d0"], n}], w.cut[[2]*node{w.byName["d1"], n}] = true, true
	}
	holder.crash(true)
	mirror.says = func(_ *node, env *wire.Envelope) *wire.Envelope { env.Claim = nil; return env }
	w.run(7 * time.Second)
	mirror.says = nil
	require.True(t, w.runUntil(10*time.Second, func() bool { return mirror.status().Voter }), w.describe())
}

// Until the newcomer catches up, only one rival can vouch for anything.
func TestAWipedSeatAndANewcomerBothJoinAPoolOfTwo(t *testing.T) {
	w := newPoolOfOne(t, 1)
	w.admit(w.all[0], "b")
	second := w.byName["b0"]
	require.True(t, w.runUntil(5*time.Second, func() bool { return second.up() && second.status().Voter }))
	w.admit(w.all[0], "c")
	w.run(20 * time.Millisecond)
	second.wipe()
	second.start()
	w.requireWhole()
}

func TestASnapshotFromAPoolOfOneServesUntilAThirdHasJoined(t *testing.T) {
	w := newPoolOfOne(t, 1)
	w.compacting()
	founder := w.all[0]
	founder.hears = func(_ *node, env *wire.Envelope) bool { env.Certificates = nil; return true } // so no later one is saved
	w.admit(founder, "b")
	second := w.byName["b0"]
	require.True(t, w.runUntil(5*time.Second, func() bool { return second.up() && second.status().Voter }))
	w.admit(founder, "c")
	w.run(20 * time.Millisecond)
	second.wipe()
	second.start()
	founder.hears = nil
	w.requireWhole()
}

// Its seat keeps the proof as it first saw it, from when fewer votes were enough.
func TestAMirrorLearnsOfALeaderElectedBeforeAnAdmission(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: 30 * time.Millisecond})
	mirror := w.byName[w.followers()[0].party+"1"]
	w.admit(w.leader(), "d")
	w.requireWhole()
	mirror.crash(false)
	mirror.hears = func(_ *node, env *wire.Envelope) bool { env.Election = nil; return true } // until it has caught up
	mirror.start()
	w.run(3 * time.Second)
	mirror.hears = nil
	w.requireWhole()
}

func TestTwoDeparturesInOneMomentLeaveAMajority(t *testing.T) {
	t.Parallel()
	for _, parties := range []int{3, 4} {
		w := newWorld(t, 1, shape{parties: parties, nodes: 2, roundTrip: 30 * time.Millisecond})
		for _, n := range w.all {
			n.start()
		}
		w.requireSeated(5 * time.Second)
		w.requireProgress(5*time.Second, w.all)
		through := w.leader()
		for _, seat := range through.status().Peers[:2] {
			require.True(t, through.mayLeave(func(_ charter.Provider, m charter.Node) bool { return m.Name == seat.Node }))
			w.retire(through, w.byName[seat.Node])
		}
		w.run(3 * time.Second)
		w.requireSeated(10 * time.Second)
		w.requireProgress(10*time.Second, w.members())
		require.Len(t, w.members(), 2*parties-1)
	}
}
