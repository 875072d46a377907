package sim

// This file holds the scenarios in which machines are slow, frozen or being restarted.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/admin/pool"
)

// atLeader does something to the leader's provider once a share of the run has passed,
// and leaves that provider out of the classes.
func (l *Load) atLeader(local *pool.Pool, share float64, what string, do func(ctx context.Context, nodes []*pool.Node, end time.Time)) {
	var struck []int
	l.findings = append(l.findings, func(m *measurement) { m.Lost = append(m.Lost, struck...) })
	l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) {
		leader := l.leaderAt(ctx, local, start.Add(time.Duration(share*float64(l.config.Duration))))
		if leader == nil {
			return
		}
		struck = append(struck, l.providerOf(leader))
		l.config.sayf("%s %s, whose node %s led the index, at %.1f s", what, leader.Provider, leader.Name, time.Since(start).Seconds())
		do(ctx, local.NodesOf(leader.Provider), start.Add(l.config.Duration))
	})
}

func (l *Load) providerOf(n *pool.Node) int {
	return slices.IndexFunc(l.operators, func(o *operator) bool { return o.ID == n.Provider })
}

func each(nodes []*pool.Node, do func(*pool.Node)) {
	for _, n := range nodes {
		do(n)
	}
}

func addSlowLinks(l *Load, t Target) {
	l.atLeader(t.Local, 0.25, "slowed the links of", func(_ context.Context, nodes []*pool.Node, _ time.Time) {
		if err := t.Network.slow(nodes[0].Provider, 160*time.Millisecond); err != nil {
			l.notes.time("slowing the links", time.Now(), nodes[0].Provider, err)
		}
	})
}

// addStarving lets the leader run for 10 ms in each 100, as a container's CPU limit would.
func addStarving(l *Load, t Target) {
	l.atLeader(t.Local, 0.25, "starved", func(ctx context.Context, nodes []*pool.Node, end time.Time) {
		for time.Now().Before(end) && pause(ctx, 10*time.Millisecond) {
			each(nodes, (*pool.Node).Pause)
			pause(ctx, 90*time.Millisecond)
			each(nodes, (*pool.Node).Resume)
		}
	})
}

// addFreezes freezes the leader's provider, and later the next leader's. Each is killed 2 s on.
func addFreezes(l *Load, t Target) {
	for _, share := range []float64{1. / 3, 2. / 3} {
		l.atLeader(t.Local, share, "froze", func(ctx context.Context, nodes []*pool.Node, _ time.Time) {
			l.operators[l.providerOf(nodes[0])].down.Store(true)
			each(nodes, (*pool.Node).Pause)
			pause(ctx, 2*time.Second)
			each(nodes, (*pool.Node).Kill)
		})
	}
}

// addZoneLoss freezes every node of the leader's zone, since machines that are gone close no connection, and kills them 2 s on.
func addZoneLoss(l *Load, t Target) {
	l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) {
		leader := l.leaderAt(ctx, t.Local, start.Add(l.config.Duration/2))
		if leader == nil {
			return
		}
		if leader.Zone() == "" {
			l.notes.time("finding the leader's zone", time.Now(), "the pool", errors.New("it names none: give the providers three nodes or more"))
			return
		}
		lost := slices.DeleteFunc(slices.Clone(t.Local.Nodes), func(n *pool.Node) bool { return n.Zone() != leader.Zone() })
		each(lost, (*pool.Node).Pause)
		l.config.sayf("lost %s, with %d nodes and the leader %s, at %.1f s", leader.Zone(), len(lost), leader.Name, time.Since(start).Seconds())
		pause(ctx, 2*time.Second)
		each(lost, (*pool.Node).Kill)
	})
}

// addFrozenNodes freezes a mirror for 3 s, and later a seat that does not lead. Their providers stay in the classes.
func addFrozenNodes(l *Load, t Target) {
	l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) {
		for i, role := range []string{"mirror", "seat"} {
			leader := l.leaderAt(ctx, t.Local, start.Add(l.config.Duration*time.Duration(1+2*i)/5))
			at := slices.IndexFunc(t.Local.Nodes, func(n *pool.Node) bool { return n != leader && votes(ctx, n) == (role == "seat") })
			if leader == nil || at < 0 {
				continue
			}
			n := t.Local.Nodes[at]
			n.Pause()
			l.config.sayf("froze the %s %s, at %.1f s", role, n.Name, time.Since(start).Seconds())
			pause(ctx, 3*time.Second)
			n.Resume()
		}
	})
}

// addRolling stops and starts each node, the next once the last is ready, spread over the run.
func addRolling(l *Load, t Target) {
	l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) {
		restarted := 0
		for i, n := range t.Local.Nodes {
			turn := start.Add(l.config.Duration * time.Duration(i) / time.Duration(len(t.Local.Nodes)+1))
			if !pause(ctx, time.Until(turn)) || time.Since(start) > l.config.Duration {
				break
			}
			began := time.Now()
			n.Stop()
			l.notes.time("stop to ready", began, n.Provider, startUntil(ctx, n, func() bool {
				status, err := n.Status(ctx)
				return err == nil && status.Ready
			}))
			restarted++
		}
		l.config.sayf("restarted %d nodes of %d under load", restarted, len(t.Local.Nodes))
	})
}

// troubles are the scenarios that act on a local pool.
var troubles = map[string]func(*Load, Target){
	"slow": addSlowLinks, "starved": addStarving, "frozen": addFreezes, "rolling": addRolling, "empty": addEmptyReturn,
	"zone": addZoneLoss, "frozen-node": addFrozenNodes,
	"slow-mirror": stalling("mirror"), "slow-seat": stalling("seat"), "slow-leader": stalling("leader"),
	PowerCut: atEveryNode(cutPower), Withheld: atEveryNode(withhold),
	"handshakes": addHandshakes, "restart": func(l *Load, t Target) { l.addRestarts(t.Local) },
}
