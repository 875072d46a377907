package core

// This file lets a node that is about to stop hand over its lead and its seat.
//
// It says in its statuses that it is leaving, and goes on voting. A sibling then claims
// the seat at once, and the leader treats the claim as it would for a seat that has died.

import "slices"

// Leave starts the handover.
func (c *Core) Leave() {
	c.leaving = true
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
