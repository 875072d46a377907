package core

// This file has a party catch up once, and not once for each of its nodes, since
// they share one link to their rivals. One of them fetches from a rival, which is called drawing,
// and feeds the others.
//
// It only saves time. A node waits for a sibling only while that one is in the middle of
// a turn at a snapshot, or is being sent entries, so one that is stuck holds nobody up.

import (
	"slices"
	"time"
)

// drawing reports whether this node is behind, and is getting somewhere with a rival.
func (cu *catchUp) drawing() bool {
	return cu.source != nil && cu.source.party != cu.peers.party && !cu.reads.served() &&
		(cu.fetching || cu.now-max(cu.advancedAt, cu.offeredAt) < max(4*cu.timing.timeout, cu.feedWait()))
}

func (cu *catchUp) draws(p *peer) bool {
	return p.party == cu.peers.party && cu.alive(p) && p.status.GetDrawing()
}

// siblingToFollow returns one that draws and is no further behind than this mirror, or nil.
func (cu *catchUp) siblingToFollow() *peer {
	i := slices.IndexFunc(cu.peers.contacts, func(p *peer) bool {
		level := p.commit.Index == cu.commit && (!cu.drawing() || p.status.GetMember() != 0 || p.name < cu.Notary.Node)
		return cu.draws(p) && cu.heeds(p) && (p.commit.Index > cu.commit || level)
	})
	if i < 0 || cu.member != 0 {
		return nil
	}
	return cu.peers.contacts[i]
}

// leavesFetchToSibling reports whether this mirror should not ask a rival for a snapshot
// now. Siblings that start together ask in the order in which they are listed.
func (cu *catchUp) leavesFetchToSibling() bool {
	wait := cu.timing.timeout * time.Duration(min(cu.peers.ordinal, 4))
	return cu.member == 0 && (cu.now-cu.behindAt < wait || slices.ContainsFunc(cu.peers.contacts, cu.draws))
}
