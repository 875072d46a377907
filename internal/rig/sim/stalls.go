package sim

// This file holds the scenarios in which one node runs for only half of the time.

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

const shortestStall, longestStall = 50 * time.Millisecond, 500 * time.Millisecond

// stalls yields, without end, how long a node is stopped and how long it then runs.
func stalls(seed uint64) iter.Seq2[time.Duration, time.Duration] {
	return func(yield func(stopped, running time.Duration) bool) {
		random := traffic.Rand(seed, "stalls", 0)
		draw := func() time.Duration {
			return shortestStall + time.Duration(random.Int64N(int64(longestStall-shortestStall)))
		}
		for more := true; more; {
			more = yield(draw(), draw())
		}
	}
}

// stalling picks the node that has a role as the timed load starts, and stalls that node to the end,
// whatever roles it has later. Its provider stays in the classes.
func stalling(role string) func(*Load, Target) {
	return func(l *Load, t Target) {
		l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) {
			n := l.nodeWithRole(ctx, t.Local, role, start)
			if n == nil {
				return
			}
			l.config.sayf("stalling the %s %s, from %.1f s", role, n.Name, time.Since(start).Seconds())
			for stopped, running := range stalls(l.config.Seed) {
				n.Pause()
				pause(ctx, stopped)
				n.Resume()
				if !pause(ctx, running) || time.Since(start) > l.config.Duration {
					return
				}
			}
		})
	}
}

// nodeWithRole waits until a time, and returns the leader, a seat that does not lead, or a mirror. Having none fails the run.
func (l *Load) nodeWithRole(ctx context.Context, local *pool.Pool, role string, at time.Time) *pool.Node {
	leader := l.leaderAt(ctx, local, at)
	if leader == nil || role == "leader" {
		return leader
	}
	nodes := slices.Clone(local.Nodes)
	traffic.Rand(l.config.Seed, "stalled node", 0).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, n := range nodes {
		if n != leader && votes(ctx, n) == (role == "seat") {
			return n
		}
	}
	l.notes.time("finding a "+role, at, "the pool", errors.New("there is none"))
	return nil
}
