package chaos

// This file makes outages of the whole pool, and fails the run if they do not end as the manual says.

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/rig/link"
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

// moveToStandbyAndBack moves a minority of providers to other machines, in an outage from which one more seat stays away.
// They then go back to the machines that they left, whose marks still vouch for their old indexes, and meet only that seat.
func (c *cluster) moveToStandbyAndBack(ctx context.Context) {
	if c.minority() == 0 {
		return
	}
	ids, _ := c.someProviders(ctx, 1+c.minority())
	away, movers := c.playing(ctx, votes, c.pool.NodesOf(ids[0])), c.nodesOf(ids[1:])
	copyMachines := func(to, from string) {
		for _, n := range movers {
			c.must(errors.Join(replace(filepath.Join(n.Dir, to), filepath.Join(n.Dir, from)), disk.CopyMark(filepath.Join(n.Dir, to), filepath.Join(n.Dir, from))))
			c.must(disk.RemoveMark(filepath.Join(n.Dir, from)))
		}
	}
	c.journal.fault("stop every node; %v move to standby machines, and the seat %s stays away", ids[1:], away.Name)
	c.damaged = c.pool.Nodes
	c.kill(c.pool.Nodes...)
	copyMachines(oldIndexDir, node.IndexDir)
	c.reboot(without(c.pool.Nodes, away)...)
	c.start(without(c.pool.Nodes, away)...)
	await(ctx, 5*time.Second, func() bool { return c.votesAmong(ctx, movers) })
	mirrors := without(c.pool.NodesOf(away.Provider), away)
	c.kill(mirrors...) // before one of them takes the seat
	pause(ctx, 3*time.Second)

	c.journal.fault("stop every node; %v go back to their first machines, and meet only %s", ids[1:], away.Name)
	c.kill(without(c.pool.Nodes, away)...)
	copyMachines(node.IndexDir, oldIndexDir)
	c.impair(func(from, to *pool.Node) link.Condition { // Those mirrors know of the move.
		return link.Condition{Cut: from.Provider != to.Provider && (slices.Contains(mirrors, from) || slices.Contains(mirrors, to))}
	})
	c.start(c.nodesOf(ids)...)
	pause(ctx, 5*time.Second)
}

// governBareMajority changes the charter while a minority of providers are killed, cut off one way, or have hung disks.
func (c *cluster) governBareMajority(ctx context.Context) {
	ids, nodes := c.someProviders(ctx, c.minority())
	how := oneOf(c.random, "killed", "unheard", "deaf", "hung")
	c.journal.fault("change the charter while %v are %s", ids, how)
	switch how {
	case "killed":
		c.kill(nodes...)
	case "hung":
		c.harmDisks(nodes, "hang")
	default:
		mute := how == "unheard"
		c.impair(func(from, to *pool.Node) link.Condition {
			return link.Condition{Cut: slices.Contains(nodes, from) == mute && slices.Contains(nodes, to) != mute}
		}, nodes...)
	}
	pause(ctx, c.between(0, 2*time.Second))
	c.changeCharterAt(ctx, oneOf(c.random, without(c.providers, ids...)...))
	c.lasting = true
}

// demandProgressOf demands that nodes clear flights although they have been restarted. The round's later faults demand nothing of them.
func (c *cluster) demandProgressOf(ctx context.Context, before map[*pool.Node]*client.Status, nodes []*pool.Node) {
	for _, n := range nodes {
		c.sound[n] = before[n]
	}
	c.demandProgress(ctx, 0)
	clear(c.sound)
}
