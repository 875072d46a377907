package chaos

// This file harms one provider of a whole pool, or two. Four can certify, so no answer
// may say majority meanwhile. Three cannot, so no new one may say certified.

import (
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rig/link"
)

// harmOneProvider holds its fault for a while before the round makes any other.
func (c *cluster) harmOneProvider(ctx context.Context) {
	if len(c.providers) < 4 { // A smaller pool certifies only with all of its providers.
		return
	}
	if !await(ctx, recoveryLimit, func() bool { return c.certifies(ctx) }) && ctx.Err() == nil {
		c.journal.fail("no progress", "a whole pool does not certify after %v", recoveryLimit)
		return
	}
	pause(ctx, time.Second) // so that every node knows of the earlier answers' fourth votes
	defer c.journal.open(&c.journal.certifying, "")()
	_, nodes := c.someProviders(ctx, 1)
	if c.random.IntN(2) == 0 {
		nodes = []*pool.Node{c.playing(ctx, votes, nodes)}
	}
	slow := func(nodes ...*pool.Node) {
		c.impair(func(from, _ *pool.Node) (condition link.Condition) {
			if slices.Contains(nodes, from) {
				condition.Delay = 700 * time.Millisecond
			}
			return condition
		})
	}
	harms := map[string]func(...*pool.Node){
		"kill": c.kill, "reboot": c.reboot, "pause": c.pause, "slow down": slow, "isolate": func(nodes ...*pool.Node) { c.cutOff(nodes) },
	}
	how := oneOf(c.random, "kill", "reboot", "pause", "slow down", "isolate")
	c.journal.fault("%s %v, and nothing else", how, names(nodes))
	harms[how](nodes...)
	pause(ctx, 3*time.Second)
}

// leaveBareMajority holds its fault for a while before the round makes any other.
func (c *cluster) leaveBareMajority(ctx context.Context) {
	if c.minority() == 0 || len(c.providers)%2 == 0 { // Any majority of an even number certifies.
		return
	}
	ids, nodes := c.someProviders(ctx, c.minority())
	how := oneOf(c.random, "kill", "pause", "isolate")
	c.journal.fault("%s %v, to leave a bare majority", how, ids)
	map[string]func(...*pool.Node){"kill": c.kill, "pause": c.pause, "isolate": func(nodes ...*pool.Node) { c.cutOff(nodes) }}[how](nodes...)
	c.awaitPauses()
	defer c.journal.open(&c.journal.bare, "")()
	c.demandProgress(ctx, longHold)
}

// certifies reports whether every node would certify a clearance, and waits for nobody in vain.
func (c *cluster) certifies(ctx context.Context) bool {
	statuses := c.statuses(ctx)
	return !slices.ContainsFunc(c.pool.Nodes, func(n *pool.Node) bool {
		return statuses[n] == nil || statuses[n].Assurance != client.Certified || len(statuses[n].Index.Overdue) > 0
	})
}
