package simulation

// These tests are of outages that must end with nobody's help, and of those that must not.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
)

var fifteen = shape{parties: 5, nodes: 3, roundTrip: 30 * time.Millisecond}

// longSilence is enough for a seat to be vacated.
const longSilence = 8 * time.Second

func (w *world) named(names ...string) (nodes []*node) {
	for _, name := range names {
		nodes = append(nodes, w.byName[name])
	}
	return nodes
}

func (w *world) running() []*node {
	return slices.DeleteFunc(w.members(), func(n *node) bool { return !n.up() })
}

// cutPower stops every node, and returns those that ran.
func (w *world) cutPower() (ran []*node) {
	ran = w.running()
	for _, n := range w.all {
		n.crash(true)
	}
	return ran
}

func start(nodes []*node) {
	for _, n := range nodes {
		n.start()
	}
}

// stopCleanly stops nodes together, as package replica does, perhaps for a reboot.
func (w *world) stopCleanly(reboot bool, nodes ...*node) {
	step := func(event func(*core.Core), done func(*core.Core) bool) {
		for _, n := range nodes {
			n.do(event)
		}
		w.runUntil(time.Second, func() bool {
			return !slices.ContainsFunc(nodes, func(n *node) bool { return n.up() && !done(n.core.At(w.now)) })
		})
	}
	step((*core.Core).Leave, (*core.Core).HasLeft)
	step((*core.Core).SayFarewell, (*core.Core).FarewellIsKept)
	for _, n := range nodes {
		n.crash(reboot)
	}
}

func (n *node) seats() *ledger.Seats { return n.host.Ledger.View().Seats }

// twoDown is a pool that runs on a, b and c.
func twoDown(t *testing.T) (w *world, seat *node) {
	w = newPool(t, 1, fifteen)
	w.stopParty("d")
	w.stopParty("e")
	w.requireProgress(10*time.Second, w.running())
	return w, w.byName["c0"]
}

func TestSiblingsVouchForASeatThatRebootsCleanlyWhileTwoProvidersAreDown(t *testing.T) {
	w, seat := twoDown(t)
	for _, reboot := range []bool{true, false, true} {
		w.stopCleanly(reboot, seat)
		w.run(3 * time.Second)
		seat.start()
		w.requireProgress(10*time.Second, w.running())
	}
	w.startAll()
	w.requireWhole()
}

func TestSiblingsDoNotVouchForAnOlderDisk(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, copied := range []string{"before the stop", "during the stop before"} {
		t.Run(copied, func(t *testing.T) {
			w, seat := twoDown(t)
			backup := seat.copyDisk(true)
			w.run(time.Second)
			w.stopCleanly(true, seat)
			if copied != "before the stop" {
				backup = seat.copyDisk(true)
				seat.start()
				w.requireProgress(10*time.Second, w.running())
				seat.crash(true)
			}
			seat.fs = backup
			w.run(4 * time.Second)
			seat.start()
			w.requireNoService(8 * time.Second)
			w.startAll()
			w.requireWhole()
		})
	}
}

// If it did, its siblings would later vouch for a copy of the disk that lacks its promises.
func TestASeatThatSaidFarewellMeetsASiblingBeforeItVotes(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, disk := range []string{"proved", "wiped"} {
		t.Run(disk, func(t *testing.T) {
			w, seat := twoDown(t)
			w.stopCleanly(false, seat)
			if disk == "wiped" {
				seat.wipe()
			}
			for _, sibling := range w.named("c1", "c2") {
				w.cut[[2]*node{seat, sibling}], sibling.says = true, withoutClaims
			}
			w.startAll()
			require.False(t, w.runUntil(5*time.Second, func() bool { return seat.status().Voter }))
			require.Contains(t, seat.status().Waiting, "another node of its provider")
			clear(w.cut)
			w.requireWhole()
		})
	}
}

func TestTwoSeatsRebootTogetherWhileAProviderIsDown(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"cleanly, at once", "abruptly, later"} {
		t.Run(how, func(t *testing.T) {
			w := newPool(t, 1, fifteen)
			w.stopParty("e")
			seats := w.named("a0", "b0")
			if how == "cleanly, at once" {
				w.run(time.Second)
				w.stopCleanly(true, seats...)
			} else {
				w.run(longSilence)
			}
			for _, n := range seats {
				n.crash(true)
			}
			w.run(2 * time.Second)
			start(seats)
			w.requireProgress(10*time.Second, w.running())
			w.startAll()
			w.requireWhole()
		})
	}
}

func TestFourProvidersRecoverFromAPowerCutWithoutOneThatIsLongGone(t *testing.T) {
	w := newPool(t, 1, fifteen)
	backups := []*vfs.MemFS{w.byName["a0"].copyDisk(true), vfs.NewCrashableMem()}
	w.stopParty("e")
	w.run(longSilence)
	require.Empty(t, w.leader().seats().OfParty("e").Node)
	ran := w.cutPower()
	w.byName["a0"].fs, w.byName["b0"].fs = backups[0], backups[1]
	start(ran)
	w.requireProgress(15*time.Second, ran)
	w.startAll()
	w.requireWhole()
	require.True(t, w.requireAnswer(w.byName["e1"]).certified)
}

func TestAPowerCutDoesNotWaitForOneProvidersDeadMirrors(t *testing.T) {
	w := newPool(t, 1, fifteen)
	w.run(time.Second)
	ran := slices.DeleteFunc(w.cutPower(), func(n *node) bool { return n.name == "b1" || n.name == "c2" })
	start(ran)
	w.requireNoService(8 * time.Second)
	w.byName["b1"].start()
	w.requireProgress(10*time.Second, w.running())
}

// Only c0 is left with the last answers. Its seat is a first one, or one that it has just got back.
func TestTwoHarmedDisksWaitForTheThirdHolder(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, vacated := range []bool{false, true} {
		t.Run(fmt.Sprint("vacated before ", vacated), func(t *testing.T) {
			w := newPool(t, 1, fifteen)
			if vacated {
				w.stopParty("c")
				w.run(longSilence)
			}
			w.run(time.Second)
			backups := map[*node]*vfs.MemFS{}
			for _, n := range w.all {
				backups[n] = n.copyDisk(true)
			}
			w.stopParty("e")
			w.startParty("c")
			w.run(3 * time.Second)
			w.stopParty("d")
			w.requireProgress(10*time.Second, w.running())
			w.cutPower()
			for _, n := range w.all {
				if n.party != "c" && n.name != "d0" {
					n.fs = backups[n]
				}
			}
			w.byName["b0"].wipe()
			start(slices.DeleteFunc(w.members(), func(n *node) bool { return n.party == "c" }))
			w.requireNoService(15 * time.Second)
			w.startAll()
			w.requireWhole()
		})
	}
}

func (w *world) startParty(party string) { w.inParty(party, (*node).start) }

// Otherwise three old disks, of which only two are seats', could hide the move.
func TestABareMajorityDoesNotMoveASeatOnItsOldHoldersVote(t *testing.T) {
	w := newPool(t, 1, fifteen)
	leader, others := w.leader(), w.followers()
	holder, before := others[0], leader.seats().At
	holder.do((*core.Core).Leave)
	w.onClaim(leader, func() {
		w.stopParty(others[1].party)
		w.stopParty(others[2].party)
	})
	w.run(5 * time.Second)
	require.False(t, others[1].up())
	require.Equal(t, before, leader.seats().At)
	w.startAll()
	w.requireWhole()
	require.False(t, holder.status().Voter)
}

// A recovery may go without it, and so would not learn of its terms.
func TestAFormerSeatThatHasNotSeenItsMoveCommittedDoesNotStand(t *testing.T) {
	w := newPool(t, 1, fifteen)
	holder, stood := w.followers()[0], false
	holder.hears = func(_ *node, env *wire.Envelope) bool {
		env.Status = nil
		return true
	}
	holder.do((*core.Core).Leave)
	w.run(time.Second)
	require.False(t, w.leader().status().Seated(holder.name))
	holder.crash(false)
	holder.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		stood = stood || slices.ContainsFunc(env.Raft, func(m *wire.Raft) bool { return m.Type == int32(raftpb.MsgPreVote) })
		return env
	}
	holder.start()
	w.run(3 * time.Second)
	require.True(t, holder.status().Voter)
	require.False(t, stood)
}

func TestAProviderWhoseSeatIsVacantIsRemoved(t *testing.T) {
	w := newPool(t, 1, five)
	w.stopParty("e")
	w.run(longSilence)
	require.True(t, w.leader().mayLeave(func(p charter.Provider, _ charter.Node) bool { return p.ID == "e" }))
	w.remove(w.leader(), "e")
	w.run(time.Second)
	start(w.cutPower())
	w.requireWhole()
}

func TestThreeProvidersWordDoesNotVacateASeat(t *testing.T) {
	w := newPool(t, 1, five)
	others := w.followers()
	w.stopParty(others[0].party)
	others[1].says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if env.Absence != nil {
			env.Absence.Signature[0]++
		}
		return env
	}
	w.run(2 * longSilence)
	require.Equal(t, others[0].name, w.leader().seats().OfParty(others[0].party).Node)
	others[1].says = nil
	w.run(time.Second)
	require.Empty(t, w.leader().seats().OfParty(others[0].party).Node)
}

func TestPowerFailsJustAfterARelievedSeatIsRetired(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			w := newPool(t, 1, fifteen)
			leaver := w.leader()
			if role == "follower" {
				leaver = w.followers()[0]
			}
			through := w.byName[leaver.party+"2"]
			through.do(func(c *core.Core) { c.Relieve(leaver.name) })
			require.True(t, w.runUntil(time.Second, func() bool { return !through.status().Seated(leaver.name) }))
			w.retire(through, leaver)
			require.True(t, w.runUntil(time.Second, func() bool { return !leaver.listedIn(w.newest) }))
			start(w.cutPower())
			w.requireWhole()
		})
	}
}

// outage causes one of the faults that the rules for outages are about, or else any other.
func (x *nemesis) outage() {
	n := x.target()
	switch x.rand.IntN(12) {
	case 0, 1:
		x.logf("%s is away", n.party)
		x.stopParty(n.party)
		x.after(x.upTo(3*longSilence), func() { x.startParty(n.party) })
		x.run(x.upTo(longSilence + 2*time.Second))
	case 2, 3, 4:
		x.logf("stop %s cleanly", n.name)
		x.stopCleanly(x.percent(70), n)
		if x.percent(50) {
			x.backups[n] = n.copyDisk(true)
		}
		x.restartSoon(n)
	case 5, 6:
		x.logf("cut the power; %s boots late", n.name)
		for _, m := range x.cutPower() {
			if m != n {
				x.after(x.upTo(time.Second), m.start)
			}
		}
		x.after(x.upTo(2*longSilence), n.start)
		x.run(x.upTo(5 * time.Second))
	case 7:
		x.damage(n)
	default:
		x.strike()
	}
}

func TestOutageSchedules(t *testing.T) {
	t.Parallel()
	eachSeed(t, 6, func(t *testing.T, seed uint64) {
		t.Parallel()
		s := fifteen
		if seed%2 == 0 {
			s.parties = 1 + int(seed/2%7)
		}
		x := &nemesis{world: newWorld(t, seed, s), backups: map[*node]*vfs.MemFS{}, damaged: map[string]bool{}}
		x.verbose = effort.Replaying()
		x.startAll()
		x.requireSeated(10 * time.Second)
		x.startLoad(100 * time.Millisecond)
		for end := x.now + 40*time.Second; x.now < end; x.run(x.upTo(2 * time.Second)) {
			if seed%3 == 0 && x.percent(50) {
				x.govern()
				x.run(x.upTo(8 * s.roundTrip))
			}
			x.outage()
		}
		x.heal()
		x.startAll()
		if x.changes > 0 {
			x.mend()
		}
		x.requireWhole()
	})
}
