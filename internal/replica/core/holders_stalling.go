package core

// This file takes a book's work from a node whose machine keeps stalling (stalls.go).
//
// The leader soon drops such a node, which leaves two holders. If the book has a node to spare, the stalling
// node gives that its seat, as it would before stopping. The book then has three holders again.

import "slices"

// keepsStalling reports whether a peer's machine stalls far more than this one. Its next lag will then be long too.
func (hd *holders) keepsStalling(node string) bool {
	p := hd.peers.byName[node]
	return p != nil && hd.stallsLessThan(p)
}

// beatStalling offers this node's seat, if both other seats and a node that could take this one are far steadier.
func (hd *holders) beatStalling() {
	if !hd.Witnessed || !hd.counts() || !hd.election.stallsAmongSteady() {
		return
	}
	heir := func(p *peer) bool { return p.party == hd.peers.party && hd.stallsMoreThan(p) && !p.status.Leaving }
	switch {
	case hd.leading() || !hd.election.led() || hd.seatsMoving():
	case !slices.ContainsFunc(hd.peers.list, heir):
	case hd.every(&hd.offeredAt, offerEvery):
		hd.Logger.Warn("this machine keeps stalling, and offers its seat to a sibling")
		hd.seating.relieved()
	}
}

// stallsAlone reports whether this node stalls far more than the seats that it hears. A mirror
// hears only its own party's seat, and what it once heard from the others may be minutes old.
func (c *Core) stallsAlone() bool {
	if seat := c.peers.byName[c.view.Seats.OfParty(c.peers.party).Node]; seat != nil {
		return c.stallsMoreThan(seat)
	}
	return c.election.stallsAmongSteady()
}
