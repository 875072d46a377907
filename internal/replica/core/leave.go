package core

// This file lets a node that is about to stop hand over its lead and its seat.
//
// It says in its statuses that it is leaving, and goes on voting. A sibling then claims
// the seat at once, and the leader treats the claim as it would for a seat that has died.

import (
	"slices"
	"time"
)

// Leave starts the handover.
func (c *Core) Leave() {
	c.leaving, c.reliefEnds = true, 0
	if len(c.view.Seats.Current) > 1 {
		c.Resign("the node is stopping")
	}
	c.oweEveryone()
}

// HasLeft reports whether a leaving node can stop without holding up any that stay.
func (c *Core) HasLeft() bool {
	stays := func(p *peer) bool { return c.alive(p) && !p.status.GetLeaving() }
	if c.member == 0 || c.halted() || !slices.ContainsFunc(c.peers.list, stays) {
		return true
	}
	heir := slices.ContainsFunc(c.peers.list, func(p *peer) bool { return p.party == c.peers.party && stays(p) && p.status.GetServed() })
	return !c.seatsMoving() && (c.leading() || c.leaderAlive() && !heir || !c.othersCanLead())
}

// reliefLasts is longer than a retirement takes, and ends by itself in case that is refused.
const reliefLasts = 5 * time.Second

// Relieve asks a node of this party to leave for a while, because it is about to be retired.
// Once retired it cannot answer, so a power cut must not find it with a seat.
func (c *Core) Relieve(node string) {
	if node == c.Notary.Node {
		c.relieved()
	} else if p := c.peers.byName[node]; p != nil && p.party == c.peers.party {
		c.envelope(p, 0).Relieve = true
	}
}

func (c *Core) relieved() {
	if !c.leaving {
		c.Leave()
		c.reliefEnds = c.now + reliefLasts
	}
}

func (c *Core) beatRelief() {
	if c.reliefEnds != 0 && c.now >= c.reliefEnds {
		c.leaving, c.reliefEnds = false, 0
	}
}
