package chaos

// This file loses one zone of machines, which holds a node of every provider.

import (
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// offeredWithin is how long a seat that means to move usually waits for its heir, with time to spare.
const offeredWithin = 12 * time.Second

// loseZone strikes at rest, as the seats spread, or as one hands over. It demands progress unless the zone held a
// majority of the seats when the round began. An offer never crowds a zone, and no heir of a stopping seat is in this one.
func (c *cluster) loseZone(ctx context.Context) {
	before := c.agreedStatuses(ctx)
	zone := c.playing(ctx, votes, c.pool.Nodes).Zone()
	if zone == "" {
		return
	}
	lost := slices.DeleteFunc(slices.Clone(c.pool.Nodes), func(n *pool.Node) bool { return n.Zone() != zone })
	rest := without(c.pool.Nodes, lost...)
	outlasts := len(seatsAmong(before, lost)) <= c.minority()

	ways, restarted := []string{"killed", "paused", "cut off"}, func() {}
	switch {
	case c.random.IntN(2) == 0:
		restarted = c.beginHandover(c.playing(ctx, votes, rest), lost)
	case c.count(ctx, c.pool.Nodes, spreads) > 0:
		spreading := c.count(ctx, c.pool.Nodes, spreads)
		await(ctx, offeredWithin, func() bool { return c.count(ctx, c.pool.Nodes, spreads) != spreading })
	case outlasts:
		ways = append(ways, "wiped")
	}
	way := oneOf(c.random, ways...)
	c.journal.fault("%s is %s, which had the seats %v", zone, way, names(seatsAmong(before, lost)))
	switch way {
	case "killed":
		c.kill(lost...)
	case "paused":
		c.pause(lost...)
	case "cut off":
		c.cutOff(lost)
	case "wiped":
		c.damaged = lost
		c.reboot(lost...)
		for _, n := range lost {
			c.must(erase(n))
		}
	}
	if restarted(); outlasts {
		c.demandProgressOf(ctx, before, rest)
	}
}

func spreads(s *client.Status) bool { return s.Index.Spreading }

// beginHandover has a seat begin to stop, and kills its siblings in a zone that is about to be lost. It returns what starts the seat again.
func (c *cluster) beginHandover(seat *pool.Node, lost []*pool.Node) (restart func()) {
	c.journal.fault("restart the seat %s in good order", seat.Name)
	c.kill(slices.DeleteFunc(slices.Clone(lost), func(n *pool.Node) bool { return n.Provider != seat.Provider })...)
	c.killed[seat] = true
	stopped := make(chan struct{})
	go func() {
		seat.Stop()
		close(stopped)
	}()
	time.Sleep(c.between(0, 80*time.Millisecond))
	return func() {
		<-stopped
		c.kill(seat)
		c.start(seat)
	}
}

// agreedStatuses returns the nodes' statuses once every node has applied all that any had committed by then, and so has ended any move that they show as ended.
func (c *cluster) agreedStatuses(ctx context.Context) map[*pool.Node]*client.Status {
	statuses, commit := c.statuses(ctx), uint64(0)
	for _, s := range statuses {
		commit = max(commit, s.Index.Commit)
	}
	applied := func(s *client.Status) bool { return s.Index.Applied >= commit }
	await(ctx, recoveryLimit, func() bool { return c.count(ctx, c.pool.Nodes, applied) == len(c.pool.Nodes) })
	return statuses
}

// seatsAmong returns those of some nodes that vote, or that any status gives a seat.
func seatsAmong(statuses map[*pool.Node]*client.Status, nodes []*pool.Node) []*pool.Node {
	seated := map[string]bool{}
	for n, s := range statuses {
		seated[n.Name] = seated[n.Name] || s.Voter
		for _, seat := range s.Index.Peers {
			seated[seat.Node] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(n *pool.Node) bool { return !seated[n.Name] })
}
