package balance

// This file finds a frozen node in about a quarter of a second.
//
// A node may rightly take 5 s to answer, so no timeout can be that short. But a node that is only busy, or waits for
// the pool, still gives a sign of life at once. So a node that has been quiet is asked for one, and is left if it stays
// silent while another answers. On a slow link all are slow alike, and none is left. See journal/leaving-a-node.md.
//
// On a starved host all nodes stall in turn. Leaving one closes the connection of each call there, and the next node stalls
// before the handshakes are through, so nothing is ever answered. So a node is left only for a sibling whose own
// recent stalls were much shorter: journal/when-every-node-stalls.md.

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// QuietFor is how long a call waits at a quiet node before that is asked for a sign of life.
	QuietFor = 150 * time.Millisecond
	// AskEvery is the gap before the same call asks again.
	AskEvery = 250 * time.Millisecond
	// The others are asked othersAfter that, and the node is frozen after frozenAfter, or twice the slowest of another's recent signs.
	othersAfter, frozenAfter = 40 * time.Millisecond, 110 * time.Millisecond
	// avoidFrozenFor is how long a frozen node is avoided, unless it gives its sign of life sooner.
	avoidFrozenFor = 10 * time.Second
	// probeGrace is how long a probe goes on once its answer is not needed. Cutting it off closes its connection,
	// so every client would greet nodes that are all slow with new handshakes, several times a second.
	probeGrace = time.Second
	// A node's slowest sign of life counts as at most longestStall, and for half after stallHalfLife.
	stallHalfLife, longestStall = 5 * time.Second, time.Second
)

// life is what a caller knows of whether a node runs. Its times are in Unix nanoseconds.
type life struct {
	heardAt, frozenUntil atomic.Int64
	examination          singleflight.Group // All calls share one.
	slowest              atomic.Pointer[sign]
}

// sign is a sign of life: when it came, and how long it took.
type sign struct {
	came time.Time
	took time.Duration
}

// noteSign takes in a sign of life that was asked for at a time. It returns how long the slowest of late took.
func (l *life) noteSign(asked time.Time) time.Duration {
	took := time.Since(asked)
	if slowest := l.slowest.Load(); slowest != nil {
		faded := time.Duration(float64(slowest.took) * math.Exp2(-time.Since(slowest.came).Seconds()/stallHalfLife.Seconds()))
		if faded > took {
			return faded
		}
	}
	l.slowest.Store(&sign{time.Now(), min(took, longestStall)})
	return took
}

// NoteLife notes that the node has answered anything, or a part of it.
func (n *Node) NoteLife(now time.Time) { n.life.heardAt.Store(now.UnixNano()) }

// Silence returns how long ago the node last answered anything.
func (n *Node) Silence() time.Duration {
	return time.Duration(time.Now().UnixNano() - n.life.heardAt.Load())
}

// Frozen reports whether the node was lately found frozen, and has not answered since.
func (n *Node) Frozen(now time.Time) bool { return now.UnixNano() < n.life.frozenUntil.Load() }

// Examine reports whether a quiet node is frozen, within a limit. probe asks one of the nodes for a sign of life.
func Examine[M Member](at M, nodes []M, limit time.Duration, probe func(context.Context, M) bool) bool {
	frozen, _, _ := at.known().life.examination.Do("", func() (any, error) { return examine(at, nodes, limit, probe), nil })
	return frozen.(bool)
}

func examine[M Member](at M, nodes []M, limit time.Duration, probe func(context.Context, M) bool) bool {
	n := at.known()
	asking, answered := context.WithTimeout(context.Background(), limit)
	var alive atomic.Bool
	go func() {
		defer answered() // A node that is stopping refuses connections, and still finishes its work.
		if asked := time.Now(); probe(asking, at) {
			n.life.noteSign(asked)
			alive.Store(true)
			n.life.frozenUntil.Store(0) // It had only stalled, so its share goes back to it.
		}
	}()
	if !outlived(asking, at, nodes, probe) {
		return false
	}
	// A probe may need a new connection, which an overloaded node is slow to accept. Leaving that node would
	// close every connection with a call on it. So the answers to other calls count as life too.
	for n.Silence() < QuietFor+frozenAfter {
		if !wait(asking, QuietFor+frozenAfter-n.Silence()) {
			return false
		}
	}
	if n.life.frozenUntil.Store(time.Now().Add(avoidFrozenFor).UnixNano()); alive.Load() {
		n.life.frozenUntil.Store(0)
		return false
	}
	return true
}

// outlived reports whether another node gives a sign of life long enough before ctx ends.
func outlived[M Member](ctx context.Context, at M, nodes []M, probe func(context.Context, M) bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lingering, cutOff := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { time.AfterFunc(probeGrace, cutOff) })
	lives := make(chan struct{}, len(nodes))
	for _, other := range nodes {
		if other == at {
			continue
		}
		defer time.AfterFunc(othersAfter, func() {
			asked := time.Now()
			if !probe(lingering, other) {
				return
			}
			if slowest := other.known().life.noteSign(asked); wait(ctx, max(frozenAfter-othersAfter-time.Since(asked), 2*slowest)) {
				lives <- struct{}{}
			}
		}).Stop()
	}
	select {
	case <-ctx.Done():
		return false
	case <-lives:
		return true
	}
}

// wait reports whether a time has passed before ctx ends.
func wait(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
