package core

// This file has a party catch up once, and not once for each of its nodes, since
// they share one link to their rivals. One draws on a rival, and feeds the others.
//
// It only saves time. A node waits for a sibling only while that one is in the middle of
// a turn at a snapshot, or is committing entries, so one that is stuck holds nobody up.

import (
	"slices"
	"time"
)

// drawing reports whether this node is behind, and is getting somewhere with a rival.
func (c *Core) drawing() bool {
	f := &c.follower
	return f.source != nil && f.source.party != c.peers.party && !c.served() &&
		(f.fetching || c.now-f.advancedAt < 4*c.timing.timeout)
}

func (c *Core) draws(p *peer) bool {
	return p.party == c.peers.party && c.alive(p) && p.status.GetDrawing()
}

// siblingToFollow returns one that draws and is no further behind than this mirror, or nil.
func (c *Core) siblingToFollow() *peer {
	i := slices.IndexFunc(c.peers.contacts, func(p *peer) bool {
		level := p.commit.Index == c.commit && (!c.drawing() || p.name < c.Notary.Node)
		return c.draws(p) && c.heeds(p) && (p.commit.Index > c.commit || level)
	})
	if i < 0 || c.member != 0 {
		return nil
	}
	return c.peers.contacts[i]
}

// leavesFetchToSibling reports whether this mirror should not ask a rival for a snapshot
// now. Siblings that start together ask in the order in which they are listed.
func (c *Core) leavesFetchToSibling() bool {
	wait := c.timing.timeout * time.Duration(min(c.peers.ordinal, 4))
	return c.member == 0 && (c.now-c.follower.behindAt < wait || slices.ContainsFunc(c.peers.contacts, c.draws))
}
