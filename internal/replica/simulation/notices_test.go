package simulation

// These tests are of recoveries that go without a seat, and of the notices that say when they must not.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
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

func TestAPowerCutDoesNotWaitForOneSeat(t *testing.T) {
	t.Parallel()
	for _, old := range []string{"", "a b c1 d1 e2"} {
		t.Run("old disks at "+old, func(t *testing.T) {
			w := newPatientPool(t, 1, fifteen)
			copies := w.copyDisks()
			w.run(2 * time.Second)
			ran := w.cutPower()
			copies.putBack(w.pick(old)...)
			start(allBut(ran, w.byName["c0"]))
			w.requireProgress(10*time.Second, w.running())
			w.startAll()
			w.requireWhole()
		})
	}
}

// Only c0 is left with the last answers, and every disk that the budget allows is put back.
func TestARecoveryWaitsForASeatThatGaveNotice(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for name, c := range map[string]struct{ first, then string }{
		"to its mirrors":                     {"", "d e"},
		"to rivals, once a mirror had gone":  {"a2 b2 c2", "d e"},
		"to rivals' mirrors, as a zone went": {"", "a2 b2 c2 d0 e0"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPatientPool(t, 1, fifteen)
			copies := w.copyDisks()
			for _, n := range w.pick("d e") {
				n.says = withoutClaims
			}
			powerOff(w.pick(c.first))
			w.run(time.Second)
			for _, n := range w.pick("d1 d2 e1 e2") { // They keep the notice, and no entry.
				n.hears = func(_ *node, env *wire.Envelope) bool { env.Feed = nil; return true }
			}
			powerOff(w.pick(c.then))
			w.requireProgress(10*time.Second, w.pick("a b c"))
			w.cutPower()
			for _, n := range w.all {
				n.says, n.hears = nil, nil
			}
			copies.putBack(w.pick("a b c1 d1 e1")...)
			start(allBut(w.all, w.byName["c0"]))
			w.requireNoService(8 * time.Second)
			require.Contains(t, w.byName["d0"].status().Waiting, "an answer from c0")
			w.startAll()
			w.requireWhole()
		})
	}
}

func TestANoticeEndsOnceThePoolCertifiesAgain(t *testing.T) {
	w := newPatientPool(t, 1, fifteen)
	away := powerOff(w.pick("d e"))
	w.requireProgress(10*time.Second, w.running())
	start(away)
	w.requireWhole()
	start(allBut(w.cutPower(), w.byName["c0"]))
	w.requireProgress(10*time.Second, w.running())
}

func TestANoticeOutlastsItsMirrorsAndARestart(t *testing.T) {
	w, seat := twoDown(t)
	powerOff(w.pick("a2 b2 c2"))
	seat.crash(false)
	seat.start()
	w.requireProgress(10*time.Second, w.running())
}

// It would replace its successor's notice with one that too few nodes can keep.
func TestAFormerSeatThatCatchesUpSlowlyLeavesItsPartysNoticeAlone(t *testing.T) {
	w := newPatientPool(t, 1, fifteen)
	former := w.byName["c0"]
	former.crash(false)
	w.run(5 * time.Second)
	powerOff(w.pick("c2"))
	w.run(time.Second)
	powerOff(w.pick("d e"))
	w.run(time.Second)
	former.taskTakes = 4 * time.Second
	former.start()
	w.run(3 * time.Second)
	former.taskTakes = 0
	w.requireProgress(10*time.Second, w.running())
}

func TestASeatGivesNoticeOnceAMirrorsDiskHangs(t *testing.T) {
	w := newPatientPool(t, 1, fifteen)
	w.byName["c2"].diskUntil = w.now + time.Hour
	w.run(3 * time.Second)
	powerOff(w.pick("d e"))
	w.requireProgress(10*time.Second, w.pick("a b c0 c1"))
}

// Disks from before there were notices know of none, and nor do those of a party with one mirror.
func TestARecoveryWaitsForASeatOfWhichNoNoticeIsKnown(t *testing.T) {
	t.Parallel()
	t.Run("one mirror", func(t *testing.T) {
		w := newPatientPool(t, 1, five)
		start(allBut(w.cutPower(), w.byName["c0"]))
		w.requireNoService(6 * time.Second)
	})
	t.Run("no record", func(t *testing.T) {
		w := newPatientPool(t, 1, fifteen)
		ran := w.cutPower()
		w.run(time.Second)
		w.byName["c1"].wipe()
		w.byName["c2"].wipe()
		start(allBut(ran, w.byName["c0"]))
		w.requireNoService(6 * time.Second)
	})
}

// Its rivals have acknowledged entries and then lost power, so they may have asked its mirrors before those had its notice.
func TestALateNoticeDoesNotMakeOldAcknowledgementsCount(t *testing.T) {
	w := newPatientPool(t, 1, fifteen)
	leader, rest := w.leader(), w.followers()
	seat, given := rest[0], false
	seat.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if env.Status != nil {
			env.Status.Notice = 0
		}
		return env
	}
	w.stopParty(rest[2].party)
	w.stopParty(rest[3].party)
	w.run(400 * time.Millisecond)
	f := seat.write()
	w.run(200 * time.Millisecond)
	powerOff([]*node{leader, rest[1]})
	seat.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		given = given || env.Status.GetNoticeGiven()
		return env
	}
	w.run(2 * time.Second)
	require.True(t, given)
	require.Zero(t, f.took)
}

// Two rivals' word would do for a promise, but they may forget their terms, and a recovery would not skip so far.
func TestASeatPromisesOnlyNearATermThatARecoveryWouldHearOf(t *testing.T) {
	w := newPatientPool(t, 1, fifteen)
	voter, granted := w.byName["c0"], false
	seats, term := voter.seats(), voter.status().Term+100*ledger.TermStep
	powerOff(allBut(w.all, voter))
	w.run(2 * time.Second)
	voter.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		granted = granted || slices.ContainsFunc(env.Raft, func(m *wire.Raft) bool { return m.Term == term && !m.Reject })
		return env
	}
	for i, name := range []string{"a0", "b0", "d0"} {
		voter.do(func(c *core.Core) {
			c.Receive(name, w.stamp(&wire.Envelope{Status: &wire.Status{Boot: 1, Term: term - 1}}))
			c.Receive("a0", w.stamp(&wire.Envelope{Raft: []*wire.Raft{{
				Type: int32(raftpb.MsgPreVote), From: seats.OfNode("a0").Member, To: seats.OfNode("c0").Member, Term: term, LogTerm: term - 1, Index: 1 << 20,
			}}}))
		})
		w.run(20 * time.Millisecond)
		require.Equal(t, i == 2, granted, "once %s has reached the term", name)
	}
}

func TestTwoSeatsLosePowerJustAfterAProviderHasGone(t *testing.T) {
	w := newPatientPool(t, 1, fifteen)
	copies := w.copyDisks()
	powerOff(w.pick("e"))
	w.run(2 * time.Second)
	seats := powerOff(w.pick("a0 b0"))
	copies.putBack(seats...)
	w.run(time.Second)
	start(seats)
	w.requireProgress(10*time.Second, w.running())
}

func TestSeventeenOfTwentyFiveProvidersResumeAfterFiveReboot(t *testing.T) {
	effort.NeedsFull(t)
	w := newPatientPool(t, 1, shape{parties: 25, nodes: 3, roundTrip: 30 * time.Millisecond})
	powerOff(w.pick("a b c d e f g h"))
	w.requireProgress(10*time.Second, w.pick("i0"))
	rebooted := powerOff(w.pick("i j k l m"))
	w.run(time.Second)
	start(rebooted)
	w.requireProgress(10*time.Second, w.pick("i0 m1 y2"))
}

// Seven providers, of which two are down and two reboot with every disk old, have a bare majority that nobody has heard of.
func TestProvidersThatMayAllHaveForgottenTheirNoticesWait(t *testing.T) {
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

// If they went on, the same disks could be found as after a plain power cut in which c0 is lost.
func TestKnownIssueAMirrorThatFailsWithTwoProvidersStopsThePool(t *testing.T) {
	w := newPatientPool(t, 1, fifteen)
	seat := w.byName["c0"]
	powerOff(w.pick("c2 d e"))
	served, waiting := w.serves(seat), seat.status().Waiting
	seat.crash(false)
	seat.trustDisk = true
	seat.start()
	w.requireProgress(10*time.Second, w.running())
	require.True(t, served || strings.Contains(waiting, "a fourth provider or c2"), waiting)
	known.Issue(t, served, "eight nodes wait for %s", waiting)
}

// Its seat must give notice from the moment that the charter lists two mirrors.
func TestKnownIssueAThirdNodeThatIsAddedToABareMajorityStopsThePoolUntilItStarts(t *testing.T) {
	w := newPatientPool(t, 1, five)
	seat := w.byName["c0"]
	powerOff(w.pick("d e"))
	w.requireProgress(10*time.Second, w.running())
	w.add(seat, "c", "c2")
	w.groups(w.running())
	w.run(2 * time.Second)
	served, waiting := w.serves(seat), seat.status().Waiting
	clear(w.cut)
	w.requireProgress(10*time.Second, w.running())
	known.Issue(t, served, "three providers wait for %s", waiting)
}

// Each round takes nodes away, cuts the power, puts back every disk that the budget allows, and keeps a seat down or cut off.
func TestNoticeSchedules(t *testing.T) {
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
func TestNoticeSchedulesWithALiar(t *testing.T) {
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
		case i < min(harmed, 2):
			copies.putBack(nodes...)
		case i < harmed:
			copies.putBack(allBut(nodes, mirrors...)...)
		case len(mirrors) > 0 && w.judge.liar == "":
			copies.putBack(mirrors[w.rand.IntN(len(mirrors))])
		}
	}
	for _, n := range rest {
		w.after(w.upTo(time.Second), n.start)
	}
	answers := w.judge.answers
	w.run(7 * time.Second)
	w.t.Log("resumed without the seat:", w.judge.answers > answers)
}
