// Package balance picks which of a provider's nodes gets a call, by the calls in progress there and
// the load that it reports. The Go client and the load generator's own sender both go by it.
package balance

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// shunFor is how long a node that failed is tried only after the others.
const shunFor = time.Second

// The seat is preferred, since it is one hop nearer to the pool than its mirrors, and one busy
// node costs less than several that keep waking. Its first seatCalls in progress count as none,
// as long as its load is under seatLoad and it has not been silent for seatSilence with calls
// waiting. That last rule keeps few calls from being held up if it freezes.
const seatCalls, seatLoad, seatSilence = 256, 70, 100 * time.Millisecond

// Every clearance waits for the seat, which also has the most work of its own. So it is not preferred to
// a node that is at work and reports seatMargin less load, and then it counts as seatHandicap busier than it is.
// A node that reports none has under untoldLoad.
const seatMargin, seatHandicap, untoldLoad = 5, 15, 40

// Node is what one caller knows of a node. It is safe for concurrent use.
type Node struct {
	// shunnedUntil is in Unix nanoseconds.
	shunnedUntil atomic.Int64
	// busy counts the calls in progress, and streams those that are open, which are not among them.
	busy, streams atomic.Int32
	// silentSince is when it last answered, or was called while idle, in Unix nanoseconds.
	silentSince atomic.Int64
	// load and seated are from its latest answer.
	seated atomic.Bool
	load   atomic.Int32
}

// Member is a pointer to anything that embeds a Node.
type Member interface {
	comparable
	known() *Node
}

func (n *Node) known() *Node { return n }

// Begin counts a call as in progress, until End.
func (n *Node) Begin(now time.Time) {
	if n.busy.Add(1) == 1 {
		n.silentSince.Store(now.UnixNano())
	}
}

// End ends what Begin began.
func (n *Node) End() { n.busy.Add(-1) }

// AddStreams counts streams that have opened or, if it is negative, closed.
func (n *Node) AddStreams(count int32) { n.streams.Add(count) }

// Heard notes an answer, with the load in percent that it reported.
func (n *Node) Heard(load int, seated bool) {
	n.silentSince.Store(time.Now().UnixNano())
	n.seated.Store(seated)
	n.load.Store(int32(min(max(load, 0), 100)))
}

// Failed notes an attempt that has to be repeated.
func (n *Node) Failed() { n.Shun(shunFor) }

// Shun has the node tried only after the others, for at least so long.
func (n *Node) Shun(d time.Duration) {
	n.seated.Store(false)
	n.shunnedUntil.Store(max(n.shunnedUntil.Load(), time.Now().Add(d).UnixNano()))
}

// strain weighs the calls in progress by the square of the machine's spare time. It is
// at most zero with none, so that a node which was busy is still asked, and can say that it is no longer.
func (n *Node) strain(now time.Time, preferUnder int32) float64 {
	load, busy := n.load.Load(), n.busy.Load()
	silent := busy > 0 && now.UnixNano()-n.silentSince.Load() > int64(seatSilence)
	switch {
	case !n.seated.Load() || silent:
	case load < preferUnder:
		busy -= seatCalls
	default:
		load += seatHandicap
	}
	spare := float64(min(max(100-load, 10), 60))
	return float64(busy) / (spare * spare)
}

// streamStrain spreads streams evenly, and keeps them from the seat, whose processors every clearance needs.
func (n *Node) streamStrain(time.Time, int32) float64 {
	if n.seated.Load() {
		return math.Inf(1)
	}
	return float64(n.busy.Load() + n.streams.Load())
}

// preferUnder returns the load under which the seat is preferred.
func preferUnder[M Member](nodes []M) int32 {
	under := int32(seatLoad)
	for _, m := range nodes {
		if n := m.known(); n.busy.Load() > 0 && !n.seated.Load() {
			under = min(under, max(n.load.Load(), untoldLoad)+seatMargin)
		}
	}
	return under
}

// Pick takes the node under the least strain, so that one which has slowed down is
// soon given no more. It passes over those that the call has tried in this round, then those
// that failed lately unless all did, and takes equals by turn.
func Pick[M Member](nodes []M, turn uint64, now time.Time, forStream bool, tried []M) M {
	strain, under := (*Node).strain, preferUnder(nodes)
	if forStream {
		strain = (*Node).streamStrain
	}
	shunned := func(m M) int64 {
		if slices.Contains(tried, m) {
			return math.MaxInt64
		}
		return max(m.known().shunnedUntil.Load(), now.UnixNano())
	}
	count := uint64(len(nodes))
	best := nodes[turn%count]
	for i := uint64(1); i < count; i++ {
		next := nodes[(turn+i)%count]
		if cmp.Or(cmp.Compare(shunned(next), shunned(best)), cmp.Compare(strain(next.known(), now, under), strain(best.known(), now, under))) < 0 {
			best = next
		}
	}
	return best
}

// AllShunned reports whether every node has failed lately, for this call or another.
func AllShunned[M Member](nodes []M) bool {
	now := time.Now().UnixNano()
	return !slices.ContainsFunc(nodes, func(m M) bool { return m.known().shunnedUntil.Load() <= now })
}
