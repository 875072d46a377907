package chaos

// This file makes the pool's outages that must end with nobody's help, and fails the run if they do not.

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/core"
)

// oldIndexDir, in a node's folder, holds an old copy of its index.
const oldIndexDir = "old-index"

// loseSeatInPowerCut cuts the power everywhere, and keeps one seat down. Half the time every disk that the budget allows
// is then put back. Sometimes that seat has first cleared flights with just the providers that forget, and the pool must wait.
func (c *cluster) loseSeatInPowerCut(ctx context.Context) {
	if len(c.providers) < 5 || len(c.pool.Nodes) < 3*len(c.providers) {
		return
	}
	ids, _ := c.someProviders(ctx, len(c.providers))
	oldDisks, bare := c.random.IntN(2) == 0, c.random.IntN(3) == 0
	for _, n := range c.pool.Nodes {
		if oldDisks {
			c.pause(n)
			c.awaitPauses()
			c.must(replace(filepath.Join(n.Dir, oldIndexDir), filepath.Join(n.Dir, node.IndexDir)))
			c.resume(n)
		}
	}
	if !c.settle(ctx) || !await(ctx, recoveryLimit, func() bool { return c.certifies(ctx) }) {
		return
	}
	pause(ctx, time.Second) // for notices to end
	if bare {
		c.journal.fault("kill %v, to leave a bare majority", ids[len(ids)-c.minority():])
		c.kill(c.nodesOf(ids[len(ids)-c.minority():])...)
		pause(ctx, 2*time.Second)
	}
	before := c.statuses(ctx)
	lost := c.playing(ctx, votes, c.pool.NodesOf(ids[0]))
	var harmed []*pool.Node
	if oldDisks {
		harmed = c.nodesOf(ids[1:3])
		for _, id := range without(ids, ids[1:3]...) {
			mirrors := slices.DeleteFunc(shuffled(c.random, c.pool.NodesOf(id)), func(n *pool.Node) bool { return before[n] == nil || before[n].Voter || n == lost })
			harmed = append(harmed, mirrors[:min(len(mirrors), 1)]...)
		}
	}
	c.journal.fault("lose power everywhere; the seat %s stays down, and the indexes of %v are rolled back", lost.Name, names(harmed))
	c.damaged = c.pool.Nodes
	c.reboot(c.pool.Nodes...)
	for _, n := range harmed {
		c.must(replace(filepath.Join(n.Dir, node.IndexDir), filepath.Join(n.Dir, oldIndexDir)))
	}
	c.start(without(c.pool.Nodes, lost)...)
	if bare {
		pause(ctx, 5*time.Second)
		return
	}
	if why := c.rightlyWaits(ctx, without(c.pool.Nodes, harmed...)); why != "" {
		c.journal.say("  the pool waits for %s", why)
		return
	}
	c.demandProgressOf(ctx, before, c.nodesOf(ids[1:]))
}

// rightlyWaits returns a node's reason, if the pool stays down and has one. On a starved machine a
// seat can move, or miss a mirror and give notice, just before the power fails.
func (c *cluster) rightlyWaits(ctx context.Context, among []*pool.Node) (why string) {
	serves := await(ctx, poolStallLimit, func() (serves bool) {
		why = ""
		for n, s := range c.statuses(ctx) {
			serves = serves || s.Index.Ready
			if w := s.Index.Waiting; slices.Contains(among, n) && (strings.HasSuffix(w, core.WaitsForAChange) || strings.HasSuffix(w, core.WaitsForANotice)) {
				why = w
			}
		}
		return serves || !pause(ctx, beat)
	})
	if serves {
		return ""
	}
	return why
}

// returnToBareMajority has a provider come back from a restart to find that the pool needs it.
func (c *cluster) returnToBareMajority(ctx context.Context) {
	if c.minority() == 0 {
		return
	}
	ids, _ := c.someProviders(ctx, 1+c.minority())
	before, away, down := c.statuses(ctx), c.pool.NodesOf(ids[0]), c.nodesOf(ids[1:])
	c.journal.fault("kill %s, which returns once %v are down", ids[0], ids[1:])
	c.kill(away...)
	pause(ctx, c.between(time.Second, 8*time.Second))
	c.kill(down...)
	c.start(away...)
	c.demandProgressOf(ctx, before, without(c.pool.Nodes, down...))
}

// demandProgressOf demands that nodes clear flights although they have been restarted. The round's later faults demand nothing of them.
func (c *cluster) demandProgressOf(ctx context.Context, before map[*pool.Node]*client.Status, nodes []*pool.Node) {
	for _, n := range nodes {
		c.sound[n] = before[n]
	}
	c.demandProgress(ctx, 0)
	clear(c.sound)
}

// canGiveNotice reports whether a seat is sure to be able to count toward a bare majority. It is
// if it reaches two sound mirrors of its own, or of a provider that has no sound seat.
func (c *cluster) canGiveNotice(seat *pool.Node, apart func(a, b *pool.Node) bool) bool {
	if len(c.providers) < 5 || len(c.pool.NodesOf(seat.Provider)) < 3 {
		return true
	}
	return slices.ContainsFunc(c.providers, func(id string) bool {
		mirrors := 0
		for _, n := range without(c.pool.NodesOf(id), seat) {
			switch {
			case c.sound[n] == nil:
			case c.sound[n].Voter:
				return false
			case !apart(seat, n):
				mirrors++
			}
		}
		return mirrors >= 2
	})
}
