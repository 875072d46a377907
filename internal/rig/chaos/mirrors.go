package chaos

// This file tempts nodes that hold no seat to found the pool again, or to serve from a membership that has passed.

import (
	"context"
	"path/filepath"
	"time"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

// harmMirrors moves every seat off its provider's first node, and then wipes those nodes or rolls them back
// to when they had seats. They meet each other alone, after a power cut or behind a partition.
// No seat's disk is harmed, and one node of each book.
func (c *cluster) harmMirrors(ctx context.Context) {
	var former []*pool.Node
	for _, id := range c.providers {
		own := c.pool.NodesOf(id)
		if len(own) < 3 || c.minority() == 0 {
			return
		}
		c.must(c.backUp(own[0], filepath.Join(own[0].Dir, backupDir)))
		if !c.unseat(ctx, own[0]) {
			return
		}
		former = append(former, own[0])
	}
	if !c.settle(ctx) {
		return
	}
	statuses := c.statuses(ctx)
	for _, n := range former {
		if s := statuses[n]; s == nil || s.Voter { // Its seat has come back.
			former = without(former, n)
		}
	}
	wiped, powerCut := oneOf(c.random, len(former), len(former), c.random.IntN(1+len(former))), c.random.IntN(2) == 0
	former, c.damaged = shuffled(c.random, former), former
	c.journal.fault("wipe the former seats %v, and roll back %v", names(former[:wiped]), names(former[wiped:]))
	c.reboot(former...)
	if powerCut {
		c.journal.fault("lose power everywhere; only they will come back")
		c.reboot(without(c.pool.Nodes, former...)...)
	} else {
		c.cutOff(former)
	}
	for i, n := range former {
		if i < wiped {
			c.must(erase(n))
		} else {
			c.must(restore(n))
		}
	}
	c.start(former...)
	pause(ctx, 3*time.Second)
}

// unseat reboots a node if it is its provider's seat, and reports whether a sibling has the seat afterwards.
func (c *cluster) unseat(ctx context.Context, n *pool.Node) bool {
	moved := func() bool { return c.votesAmong(ctx, without(c.pool.NodesOf(n.Provider), n)) }
	if moved() {
		return true
	}
	c.journal.fault("reboot %s, so that its seat moves", n.Name)
	c.reboot(n)
	defer c.start(n)
	return await(ctx, 10*time.Second, moved)
}

// reboot kills nodes, and takes the memory that outlives a process.
func (c *cluster) reboot(nodes ...*pool.Node) {
	c.kill(nodes...)
	for _, n := range nodes {
		c.must(node.RemoveMarks(n.Dir))
	}
}
