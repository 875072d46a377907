package simulation

// These tests are of nodes that run well, behind links that are cut, long or thin, or beside a sibling that is of no use.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
)

func (w *world) nodesOf(party string) []*node {
	return slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return n.party != party })
}

// cutBetween cuts one party's links to the parties of some other nodes.
func (w *world) cutBetween(party string, others ...*node) {
	for _, n := range w.nodesOf(party) {
		for _, other := range others {
			for _, m := range w.nodesOf(other.party) {
				w.cut[[2]*node{n, m}], w.cut[[2]*node{m, n}] = true, true
			}
		}
	}
}

func TestMirrorsWriteWhileTheirProviderIsCutFromTheLeader(t *testing.T) {
	w := newPool(t, 1, five)
	leader, party := w.leader(), w.followers()[0].party
	w.cutBetween(party, leader)
	w.run(3 * time.Second)
	for _, n := range w.nodesOf(party) {
		w.requireAnswer(n)
		require.True(t, n.status().Ready, n.name)
	}
	require.True(t, leader.status().IsLeader)
}

func TestAProviderThatIsCutFromTwoRivalsAnswersCertified(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{false, true} {
		t.Run(fmt.Sprint("leads ", leads), func(t *testing.T) {
			w := newPool(t, 1, five)
			rest := w.followers()
			seat := rest[0]
			if leads {
				seat = w.leader()
			}
			w.cutBetween(seat.party, rest[1], rest[2])
			w.run(3 * time.Second)
			for range 10 {
				for _, n := range w.nodesOf(seat.party) {
					require.True(t, w.requireAnswer(n).certified, n.name)
				}
			}
		})
	}
}

func TestUnderCertifiedOnlyAProviderThatReachesOneRivalAnswersCertified(t *testing.T) {
	s := five
	s.certifiedOnly = true
	w := newPool(t, 1, s)
	rest := w.followers()
	seat := rest[0]
	w.cutBetween(seat.party, w.leader(), rest[1], rest[2])
	f := seat.write()
	require.True(t, w.runUntil(3*time.Second, func() bool { return f.took > 0 }), w.describe())
	require.True(t, f.certified)
	require.Zero(t, w.judge.majorityAnswers)
}

func TestWhatWasCertifiedStaysSoAtANodeThatTakesAnUncertifiedSnapshot(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, five)
	mirror := w.byName["e1"]
	old := w.requireAnswer(mirror)
	require.True(t, old.certified)
	w.stopParty("a")
	w.stopParty("b")
	w.run(10 * time.Second)
	installs := w.judge.installs
	mirror.wipe()
	mirror.start()
	require.True(t, w.runUntil(5*time.Second, func() bool { return mirror.status().Ready }))
	require.Greater(t, w.judge.installs, installs)
	require.GreaterOrEqual(t, mirror.core.CertifiedThrough(), old.seq)
	require.Equal(t, w.byName["e0"].core.CertifiedThrough(), mirror.core.CertifiedThrough())
}

func TestADistantProviderCatchesUpAfterEveryOtherSeatHasMoved(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, five)
	w.stopParty("e")
	for _, n := range w.named("a0", "b0", "c0", "d0") {
		w.stopCleanly(false, n)
		w.run(time.Second)
		n.start()
		w.run(time.Second)
		require.False(t, n.status().Voter)
	}
	for _, n := range w.nodesOf("e") {
		n.slowBy = 500 * time.Millisecond
		n.start()
	}
	require.True(t, w.runUntil(20*time.Second, func() bool { return w.byName["e0"].status().Ready }), w.describe())
}

// thin passes the feeds that a node is sent at some rate, and queues the rest. Other messages overtake them.
func (n *node) thin(bytesPerSecond int) {
	w, freeAt := n.w, time.Duration(0)
	n.hears = func(from *node, env *wire.Envelope) bool {
		if env.Feed == nil {
			return true
		}
		freeAt = max(freeAt, w.now) + time.Duration(env.SizeVT())*time.Second/time.Duration(bytesPerSecond)
		n.later(freeAt-w.now, func() { n.do(func(c *core.Core) { c.Receive(from.name, env) }) })
		return false
	}
}

func TestAProviderCatchesUpOverAThinLink(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.keepBytes = 4 << 20
	w.startAll()
	w.requireSeated(5 * time.Second)
	leader, behind := w.leader(), w.followers()[0]
	behind.crash(true)
	for range 6 {
		for range 1000 {
			leader.write()
		}
		w.run(300 * time.Millisecond)
	}
	behind.start()
	behind.thin(200_000)
	require.True(t, w.runUntil(20*time.Second, func() bool { return behind.status().Ready }), w.describe())
}

func TestAMirrorCatchesUpWhileItsSeatCannotRead(t *testing.T) {
	w := newPool(t, 1, five)
	seat, mirror := w.byName["e0"], w.byName["e1"]
	w.run(6 * time.Second) // for a first snapshot
	unreadable := seat.status().Commit
	seat.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if len(env.Feed.GetEntries()) > 0 && env.Feed.Entries[0].Index <= unreadable {
			env.Feed = &wire.Feed{Epoch: env.Feed.Epoch, Gone: true}
		}
		return env
	}
	seat.serves = func([]byte) []byte { return nil }
	mirror.wipe()
	mirror.start()
	w.requireProgress(10*time.Second, []*node{mirror})
	require.True(t, seat.status().Voter)
}

func TestAMirrorThatItsSeatCannotHearFollowsRivals(t *testing.T) {
	w := newPool(t, 1, five)
	seat := w.followers()[0]
	mirror := w.byName[seat.party+"1"]
	w.cut[[2]*node{mirror, seat}] = true
	var speak func() // Any message from the seat shows that it is alive.
	speak = func() {
		w.send(seat, mirror, &wire.Envelope{})
		w.after(100*time.Millisecond, speak)
	}
	speak()
	w.run(3 * time.Second)
	for range 10 {
		w.requireAnswer(mirror)
	}
}

// A mirror listens to the leader whenever its seat falters, and its silence afterwards is no false alarm.
func TestAMirrorClaimsADeadSeatAsSoonAfterAnEarlierOutage(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond})
	for _, seat := range w.followers() {
		seat.crash(true)
		require.True(t, w.runUntil(1600*time.Millisecond, func() bool { return w.byName[seat.party+"1"].status().Voter }), seat.name)
		seat.start()
		w.requireWhole()
	}
}

func TestASeatThatIsCutFromItsRivalsFollowsTheSiblingThatReplacesIt(t *testing.T) {
	w := newPool(t, 1, five)
	seat := w.followers()[0]
	w.cutOff(seat, slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return n.party == seat.party })...)
	w.run(5 * time.Second)
	require.True(t, w.byName[seat.party+"1"].status().Voter)
	w.requireProgress(5*time.Second, []*node{seat})
}

func TestAnUnfitLeaderGivesWayOnlyToASeatThatIsFit(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond, trusted: true})
	leader, term := w.leader(), w.leader().status().Term
	for _, n := range w.all {
		n.do(func(c *core.Core) { c.SetFit(false) })
	}
	w.run(5 * time.Second)
	require.Equal(t, term, leader.status().Term)

	fit := w.followers()[1]
	fit.do(func(c *core.Core) { c.SetFit(true) })
	w.run(5 * time.Second)
	require.True(t, fit.status().IsLeader)
	w.requireProgress(time.Second, w.all)
}
