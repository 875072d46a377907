package simulation

// These tests bound waits in the simulation's own time, which counts trips, pacing,
// timeouts and disks, but no processor. With -v they print what they measured.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

type wait struct {
	party       string
	began, took time.Duration
	read        bool
	turnedAway  bool // a real node would have refused it at once, since it was starting or stopping
}

type spread struct{ median, p99, longest time.Duration }

func (s spread) String() string {
	return fmt.Sprintf("median %.1f, p99 %.1f, longest %.1f ms", s.median.Seconds()*1e3, s.p99.Seconds()*1e3, s.longest.Seconds()*1e3)
}

// waitsSince sums up the answers to what was asked since a time, but at some parties.
func (w *world) waitsSince(since time.Duration, except ...string) (writes, reads spread) {
	w.t.Helper()
	sum := func(read bool) spread {
		var took []time.Duration
		for _, x := range w.judge.waits {
			if x.read == read && x.began >= since && !slices.Contains(except, x.party) {
				took = append(took, x.took)
			}
		}
		require.NotEmpty(w.t, took)
		slices.Sort(took)
		return spread{took[len(took)/2], took[len(took)*99/100], took[len(took)-1]}
	}
	for _, f := range w.judge.commands {
		require.False(w.t, f.err != nil && f.sentAt >= since && !slices.Contains(except, f.party), "a write failed")
	}
	writes, reads = sum(false), sum(true)
	w.t.Logf("writes: %v; reads: %v", writes, reads)
	return writes, reads
}

// busyPool runs a test on three seeds of a pool with 200 writes and 400 reads a second.
func busyPool(t *testing.T, test func(t *testing.T, w *world)) {
	t.Parallel()
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		t.Parallel()
		w := newWorld(t, seed, five)
		w.startAll()
		w.requireSeated(10 * time.Second)
		w.startLoad(5 * ms)
		w.run(w.upTo(100 * ms))
		test(t, w)
	})
}

func (w *world) inParty(party string, do func(*node)) {
	for _, n := range w.all {
		if n.party == party {
			do(n)
		}
	}
}

func TestWaitsInAHealthyPool(t *testing.T) {
	busyPool(t, func(t *testing.T, w *world) {
		since := w.now
		w.run(2 * time.Second)
		writes, reads := w.waitsSince(since)
		require.Less(t, writes.longest, 60*ms)
		require.Less(t, reads.p99, 45*ms)
	})
}

func TestWaitsWhileAProviderIsDown(t *testing.T) {
	busyPool(t, func(t *testing.T, w *world) {
		w.stopParty(w.followers()[0].party)
		w.run(time.Second)
		since := w.now
		w.run(2 * time.Second)
		writes, reads := w.waitsSince(since)
		require.Less(t, writes.longest, 60*ms)
		require.Less(t, reads.median, 42*ms)
		require.Less(t, reads.p99, 45*ms)
	})
}

func TestWaitsWhenOneLeaderFreezesAndThenAnother(t *testing.T) {
	effort.NeedsFull(t)
	busyPool(t, func(t *testing.T, w *world) {
		var frozen []string
		for _, limit := range []time.Duration{400 * ms, 750 * ms} {
			since := w.now - 100*ms
			frozen = append(frozen, w.leader().party)
			w.inParty(w.leader().party, func(n *node) { n.crash(true) }) // Its connections stay open.
			w.run(2 * time.Second)
			writes, reads := w.waitsSince(since, frozen...)
			require.Less(t, max(writes.longest, reads.longest), limit)
		}
	})
}

func (w *world) terms() (terms map[uint64]bool) {
	terms = map[uint64]bool{}
	for _, point := range w.judge.history {
		terms[point.Term] = true
	}
	return terms
}

func (w *world) requireLeadMovesOnce(from string) {
	before := len(w.terms())
	w.run(4 * time.Second)
	since := w.now
	w.run(3 * time.Second)
	writes, reads := w.waitsSince(since, from)
	require.Less(w.t, max(writes.longest, reads.longest), 60*ms)
	require.Len(w.t, w.terms(), before+1)
}

func TestWaitsRecoverFromALeaderWithSlowLinks(t *testing.T) {
	effort.NeedsFull(t)
	busyPool(t, func(_ *testing.T, w *world) {
		slow := w.leader().party
		w.inParty(slow, func(n *node) { n.slowBy = 130 * ms })
		w.requireLeadMovesOnce(slow)
	})
}

func TestWaitsRecoverFromALeaderWithATenthOfAProcessor(t *testing.T) {
	effort.NeedsFull(t)
	busyPool(t, func(_ *testing.T, w *world) {
		leader := w.leader()
		for at := time.Duration(0); at < 8*time.Second; at += 100 * ms {
			w.after(at, func() { leader.pausedUntil = w.now + 90*ms })
		}
		w.requireLeadMovesOnce(leader.party)
	})
}

func TestASlowSeatDoesNotSucceedALeaderThatDies(t *testing.T) {
	busyPool(t, func(t *testing.T, w *world) {
		first := w.followers()[0]
		first.slowBy = 25 * ms
		w.run(time.Second)
		w.stopParty(w.leader().party)
		require.True(t, w.runUntil(time.Second, func() bool { return w.leader() != nil }))
		require.NotEqual(t, first.name, w.leader().name)
	})
}

func TestTwoFalseComplaintsMoveNoLead(t *testing.T) {
	w := newPool(t, 1, five)
	leader := w.leader()
	for _, liar := range w.followers()[:2] {
		liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
			if env.Status != nil {
				env.Status.LeaderIsSlow = true
			}
			return env
		}
	}
	before := len(w.terms())
	w.run(5 * time.Second)
	require.Equal(t, leader.name, w.leader().name)
	require.Len(t, w.terms(), before)
}

func TestASlowLeaderThatIgnoresComplaintsIsReplaced(t *testing.T) {
	w := newPool(t, 1, five)
	liar := w.leader()
	liar.slowBy = 130 * ms
	liar.hears = func(_ *node, env *wire.Envelope) bool {
		if env.Status != nil {
			env.Status.LeaderIsSlow = false
		}
		return true
	}
	w.run(5 * time.Second)
	require.NotEqual(t, liar.name, w.leader().name)
}

func TestTheLeadDoesNotFlapWhenEveryLeaderIsSlow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * ms})
	w.startAll()
	w.requireSeated(10 * time.Second)
	for range 80 {
		for _, n := range w.all {
			n.slowBy = 0
			if n.status().IsLeader {
				n.slowBy = 50 * ms
			}
		}
		w.run(time.Second)
	}
	require.InDelta(t, 4, len(w.terms()), 1, "the first leader, and changes after rests of 0, 10, 20 and 40 s")
}

func TestARestartedNodeIsNotReadyWhileItsCallersWouldWaitForItsBacklog(t *testing.T) {
	busyPool(t, func(t *testing.T, w *world) {
		mirror := w.all[slices.IndexFunc(w.all, func(n *node) bool { return !n.status().Voter })]
		mirror.crash(false)
		mirror.quiet, mirror.taskTakes = true, 2*time.Second // Its log takes that long to replay.
		mirror.start()
		w.run(time.Second)
		mirror.taskTakes = 3 * ms
		require.True(t, w.runUntil(5*time.Second, func() bool { return mirror.core.Ready() }))
		mirror.read()
		round := mirror.barriers[len(mirror.barriers)-1].round
		require.True(t, w.runUntil(150*ms, func() bool { return mirror.core.Fresh() >= round }))
	})
}

// The library drops a change of seats until a new leader has applied all that came before its term.
func TestAStoppingLeaderHandsOverItsSeatAlthoughTheFirstClaimIsDropped(t *testing.T) {
	busyPool(t, func(t *testing.T, w *world) {
		leader := w.leader()
		for _, n := range w.followers() {
			n.taskTakes = 400 * ms
			w.after(20*ms, func() { n.taskTakes = 0 })
		}
		leader.do((*core.Core).Leave)
		require.True(t, w.runUntil(time.Second, func() bool { return leader.core.HasLeft() }), w.describe())
	})
}

func TestWaitsWhileEveryNodeIsRestartedInTurn(t *testing.T) {
	effort.NeedsFull(t)
	busyPool(t, func(t *testing.T, w *world) {
		since := w.now
		for _, n := range w.all {
			n.do((*core.Core).Leave)
			require.True(t, w.runUntil(time.Second, func() bool { return n.core.HasLeft() }), w.describe())
			n.quiet = true
			w.run(100 * ms) // Its requests drain.
			n.crash(false)
			w.run(500 * ms)
			n.start()
			require.True(t, w.runUntil(2*time.Second, func() bool { return n.core.Ready() }))
			w.run(200 * ms)
			n.quiet = false
		}
		w.judge.waits = slices.DeleteFunc(w.judge.waits, func(x wait) bool { return x.turnedAway })
		writes, reads := w.waitsSince(since)
		require.Less(t, max(writes.longest, reads.longest), 150*ms)
		require.Zero(t, w.judge.majorityAnswers)
	})
}
