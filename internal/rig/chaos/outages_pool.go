package chaos

// This file makes outages of the whole pool, and fails the run if they do not end as the manual says.

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

// oldIndexDir, in a node's folder, holds an old copy of its index.
const oldIndexDir = "old-index"

// loseSeatInPowerCut cuts the power everywhere, and keeps one seat down. Half the time every disk that the budget allows
// is then put back. Sometimes that seat has first cleared flights with just the providers that forget. The pool must
// resume once the seat answers, which it does with an empty index unless the budget is spent.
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
			harmed = append(harmed, mirrors...)
		}
	}
	c.journal.fault("lose power everywhere; the seat %s stays down, and the indexes of %v are rolled back", lost.Name, names(harmed))
	c.damaged = c.pool.Nodes
	c.reboot(c.pool.Nodes...)
	for _, n := range harmed {
		c.must(replace(filepath.Join(n.Dir, node.IndexDir), filepath.Join(n.Dir, oldIndexDir)))
	}
	c.start(without(c.pool.Nodes, lost)...)
	pause(ctx, 5*time.Second)
	if !oldDisks {
		c.must(os.RemoveAll(filepath.Join(lost.Dir, node.IndexDir)))
	}
	c.start(lost)
	c.demandProgressOf(ctx, before, c.nodesOf(ids[1:]))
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
