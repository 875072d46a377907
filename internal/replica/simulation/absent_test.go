package simulation

// These tests have seats stay away: a recovery waits for them, and a bare majority does not.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
)

// newPatientPool vacates a seat as late as the product does.
func newPatientPool(t *testing.T, seed uint64, s shape) *world {
	w := newWorld(t, seed, s)
	w.vacateAfter = 0
	w.begin()
	w.run(time.Second)
	return w
}

type disks map[*node]*vfs.MemFS

func (w *world) copyDisks() disks {
	copies := disks{}
	for _, n := range w.all {
		copies[n] = n.copyDisk(true)
	}
	return copies
}

func (d disks) putBack(nodes ...*node) {
	for _, n := range nodes {
		n.fs = d[n]
		n.fs = n.copyDisk(true)
	}
}

// pick takes the names of nodes and of whole parties.
func (w *world) pick(names string) []*node {
	list := strings.Fields(names)
	return slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return !slices.Contains(list, n.name) && !slices.Contains(list, n.party) })
}

func allBut(nodes []*node, left ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(left, n) })
}

func powerOff(nodes []*node) []*node {
	for _, n := range nodes {
		n.crash(true)
	}
	return nodes
}

// Only c0 is left with the last answers, and every disk that the budget allows is put back.
func TestARecoveryWaitsForTheOnlySeatThatHasTheLastAnswers(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for name, c := range map[string]struct {
		shape
		first, then string
	}{
		"two providers went":      {fifteen, "", "d e"},
		"the same, in version 4":  {inVersion4(fifteen), "", "d e"},
		"mirrors had gone before": {fifteen, "a2 b2 c2", "d e"},
		"a zone went":             {fifteen, "", "a2 b2 c2 d0 e0"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPatientPool(t, 1, c.shape)
			copies := w.copyDisks()
			for _, n := range w.pick("d e") {
				n.says = withoutClaims
			}
			powerOff(w.pick(c.first))
			w.run(time.Second)
			for _, n := range w.pick("d1 d2 e1 e2") { // They keep no entry.
				n.hears = func(_ *node, env *wire.Envelope) bool { env.Feed = nil; return true }
			}
			powerOff(w.pick(c.then))
			w.requireProgress(10*time.Second, w.pick("a b c"))
			w.cutPower()
			for _, n := range w.all {
				n.says, n.hears = nil, nil
			}
			copies.putBack(w.pick("a b c1 c2 d1 d2 e1 e2")...)
			start(allBut(w.all, w.byName["c0"]))
			w.requireNoService(8 * time.Second)
			require.Contains(t, w.byName["d0"].status().Waiting, "an answer from c0")
			w.startAll()
			w.requireWhole()
		})
	}
}

// Seven providers, of which two are down and two reboot with every disk old, have a bare majority that nobody has heard of.
func TestProvidersThatMayHaveForgottenABareMajorityWait(t *testing.T) {
	effort.NeedsFull(t)
	w := newPatientPool(t, 1, shape{parties: 7, nodes: 3, roundTrip: 30 * time.Millisecond})
	copies, bare := w.copyDisks(), w.pick("a b c d")
	w.groups(bare, w.pick("e f g"))
	w.requireProgress(10*time.Second, bare)
	powerOff(bare)
	w.run(time.Second)
	clear(w.cut)
	copies.putBack(w.pick("a b")...)
	start(w.pick("a b"))
	w.requireNoService(8 * time.Second)
	w.startAll()
	w.requireWhole()
}

func TestAProviderThatWasAwayResumesWithAnyTwoOthers(t *testing.T) {
	w := newPatientPool(t, 1, fifteen)
	w.stopParty("c")
	w.run(12 * time.Second)
	w.stopParty("d")
	w.stopParty("e")
	w.startParty("c")
	w.requireProgress(10*time.Second, w.running())
}

// The same disks would be found had it stayed away through a power cut, which the other four survive.
func TestKnownIssueAProviderThatWasAwayForMinutesNeedsThreeOthers(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: 200 * time.Millisecond})
	w.vacateAfter = 0
	w.startAll()
	w.requireSeated(20 * time.Second)
	w.stopParty("c")
	w.run(core.VacateAfter - 5*time.Second)
	require.Equal(t, "c0", w.leader().seats().OfParty("c").Node)
	w.run(15 * time.Second)
	require.Empty(t, w.leader().seats().OfParty("c").Node)
	w.stopParty("d")
	w.stopParty("e")
	w.startParty("c")
	known.Issue(t, w.serves(w.all[0]), "three providers wait for %s", w.all[0].status().Waiting)
}

// The administrators of the two that are down need only the copies of their folders.
func TestEmptyNodesOfTheAbsentPairLetAProviderTakeBackItsVacantSeat(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.stopParty("c")
	w.run(15 * time.Second)
	require.Empty(t, w.leader().seats().OfParty("c").Node)
	w.stopParty("d")
	w.stopParty("e")
	w.startParty("c")
	for _, n := range w.pick("d e") {
		require.False(t, w.serves(w.all[0]), "before %s starts", n.name)
		n.wipe()
		n.start()
	}
	w.requireWhole()
}

func TestThreeSoundSeatsClearFlightsWhateverBecomesOfTheOtherNodes(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*world){
		"every mirror fails":     func(w *world) { powerOff(w.pick("a1 a2 b1 b2 c1 c2")) },
		"a mirror hears nothing": func(w *world) { w.byName["c2"].hears = func(*node, *wire.Envelope) bool { return false } },
		"a mirror's syncs hang":  func(w *world) { w.byName["c2"].diskUntil = w.now + time.Hour },
		"a fourth returns for a moment": func(w *world) {
			w.run(2 * time.Second)
			powerOff(w.pick("c2"))
			start(w.pick("d"))
			require.True(w.t, w.runUntil(10*time.Second, func() bool { return w.leader().status().Moving }))
			w.stopParty("d")
		},
		"a dead provider is removed": func(w *world) {
			start(w.pick("e")) // so that its seat is the one that moved last
			w.run(5 * time.Second)
			powerOff(w.pick("e"))
			w.run(2 * time.Second)
			powerOff(w.pick("c2"))
			w.removeAll(w.byName["a0"], w.byName["e0"])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPatientPool(t, 1, fifteen)
			powerOff(w.pick("d e"))
			harm(w)
			w.requireProgress(10*time.Second, w.pick("a0 b0 c0"))
		})
	}
}

func TestABareMajorityDoesNotWaitForAThirdNodeThatIsAdded(t *testing.T) {
	w := newPatientPool(t, 1, five)
	seat := w.byName["c0"]
	powerOff(w.pick("d e"))
	w.requireProgress(10*time.Second, w.running())
	w.add(seat, "c", "c2")
	w.groups(w.running())
	w.run(2 * time.Second)
	require.True(t, w.serves(seat))
}

// loseASeatForGood returns a pool after a power cut, from which some nodes have not come back.
func loseASeatForGood(t *testing.T, names string) (w *world, gone []*node) {
	w = newPatientPool(t, 1, fifteen)
	gone = w.pick(names)
	start(allBut(w.cutPower(), gone...))
	return w, gone
}

// The same disks are found in TestARecoveryWaitsForTheOnlySeatThatHasTheLastAnswers.
func TestKnownIssueASeatThatStaysDownAfterAPowerCutStopsThePool(t *testing.T) {
	w, _ := loseASeatForGood(t, "c0")
	known.Issue(t, w.serves(w.all[0]), "14 nodes of 15 wait for %s", w.all[0].status().Waiting)
}

// The same disks could be found after TestAProviderThatWasAwayResumesWithAnyTwoOthers, had those two lost theirs.
func TestKnownIssueRebootsSoonAfterAProviderHasGoneStopThePool(t *testing.T) {
	w := newPatientPool(t, 1, fifteen)
	powerOff(w.pick("e"))
	w.run(2 * time.Second)
	start(powerOff(w.pick("a0 b0")))
	served, waiting := w.serves(w.all[0]), w.all[0].status().Waiting
	w.startAll()
	w.requireWhole()
	known.Issue(t, served, "four providers wait for %s", waiting)
}

func TestAnAdministratorEndsTheWaitForASeat(t *testing.T) {
	t.Parallel()
	for _, names := range []string{"c0", "c"} {
		t.Run("by starting "+names+" with an empty disk", func(t *testing.T) {
			w, gone := loseASeatForGood(t, names)
			w.requireNoService(4 * time.Second)
			for _, n := range gone {
				n.wipe()
				n.start()
			}
			w.requireWhole()
		})
		t.Run("by trusting three disks without "+names, func(t *testing.T) {
			w, _ := loseASeatForGood(t, names)
			w.requireNoService(4 * time.Second)
			for _, n := range w.pick("a0 b0 d0") {
				n.crash(false)
				n.trustDisk = true
				n.start()
			}
			w.requireProgress(15*time.Second, w.running())
		})
	}
}

// Each round takes nodes away, cuts the power, puts back every disk that the budget allows, and keeps a seat down or cut off.
func TestAbsentSeatSchedules(t *testing.T) {
	t.Parallel()
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		s := fifteen
		s.parties = []int{5, 5, 5, 6, 7}[seed%5]
		w := newPatientPool(t, seed, s)
		w.verbose = effort.Replaying()
		for range 2 {
			w.loseASeatInAPowerCut((s.parties - 1) / 2)
			clear(w.cut)
			w.startAll()
			w.requireWhole()
		}
	})
}

// The liar runs twice, and one honest provider loses its disks.
func TestAbsentSeatSchedulesWithALiar(t *testing.T) {
	t.Parallel()
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		w := newPatientPool(t, seed, fifteen)
		w.verbose = effort.Replaying()
		x := newTwins(w, w.anyNode().party, 2)
		x.deal(x.evenly(), w.percent(50))
		w.startAll()
		w.loseASeatInAPowerCut(1)
		w.startAll()
		x.requireOneHistory(w.rand.IntN(2))
	})
}

func (w *world) loseASeatInAPowerCut(harmed int) {
	copies := w.copyDisks()
	var parties []string
	for _, i := range w.rand.Perm(w.parties) {
		if party := string(rune('a' + i)); party != w.judge.liar {
			parties = append(parties, party)
		}
	}
	// seated has the nodes that have held a seat in this round.
	seated := map[string]bool{}
	noteSeats := func() {
		for _, n := range w.all {
			if n.up() {
				for _, seat := range n.seats().All() {
					seated[seat.Node] = true
				}
			}
		}
	}
	noteSeats()
	for range w.rand.IntN(3) {
		w.anyNode().crash(w.percent(50))
	}
	w.run(w.upTo(time.Second))
	for _, party := range parties[len(parties)-w.rand.IntN((w.parties+1)/2):] {
		powerOff(w.pick(party + []string{"", "", "0"}[w.rand.IntN(3)]))
	}
	w.runUntil(w.upTo(2*time.Second), func() bool { noteSeats(); return false })

	absent := slices.DeleteFunc(w.pick(parties[harmed]), func(n *node) bool { return !seated[n.name] })
	rest := allBut(w.all, absent...)
	w.logf("cut the power; %v lose their disks, and %s is absent", parties[:harmed], absent[0].name)
	for _, n := range rest {
		n.crash(true)
		for _, a := range absent {
			w.cut[[2]*node{n, a}], w.cut[[2]*node{a, n}] = true, true
		}
	}
	for i, party := range parties {
		nodes := w.pick(party)
		mirrors := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return seated[n.name] })
		switch {
		case i < harmed:
			copies.putBack(nodes...)
		case w.judge.liar == "":
			copies.putBack(mirrors...)
		}
	}
	for _, n := range rest {
		w.after(w.upTo(time.Second), n.start)
	}
	w.run(7 * time.Second)
}

// The four have, byte for byte, the disks that a power cut would have left while the fifth was down.
func TestFourWithTheDisksOfOnePowerCutWaitForAFifthThatClearedAFlightSince(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, five)
	w.vacateAfter = 0
	w.startAll()
	w.requireSeated(10 * time.Second)
	w.stopParty("e")
	w.run(20 * time.Second)
	atTheCut := w.copyDisks()
	powerOff(w.pick("c d"))
	w.startParty("e")
	w.requireProgress(10*time.Second, w.running())
	require.NotNil(t, w.fileOneSky(w.byName["e0"]))
	w.cutPower()
	atTheCut.putBack(w.pick("a b")...)
	start(w.pick("a b c d"))
	w.requireNoService(10 * time.Second)
	w.startAll()
	w.requireWhole()
	require.Nil(t, w.fileOneSky(w.byName["c0"]))
}
