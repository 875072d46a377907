package core

// This file makes read rounds cheap among one provider's nodes, where every request
// needs one for its credential. None of it bears on what a round proves.
//
// Of three seats, a node and any one other are a majority, so it asks only one, which
// answers at once. Rounds are far apart unless a caller hurries one: most callers wait
// longer for the pool anyway, and hurry only if no round has begun by then.

import "time"

// roundDue returns when the next round should begin.
func (c *Core) roundDue() time.Duration {
	r := &c.reads
	switch {
	case r.hurry, r.wanted && !c.Notary.Trusted:
		return 0
	case c.Notary.Trusted && c.partnerIsLate():
		return r.startedAt + 2*c.timing.tick
	case r.wanted:
		return r.startedAt + silentTicks*c.timing.tick
	}
	return c.now + time.Hour
}

// partnerIsLate reports whether the newest round, which may not have gone to every seat, is still unproved.
func (c *Core) partnerIsLate() bool { return c.reads.narrow && c.reads.proved < c.reads.round }

// partner returns the one peer to ask in the round that is about to begin, or nil for all.
// A follower asks the leader, whose answer brings any entries that it has held back.
func (c *Core) partner() (partner *peer) {
	r := &c.reads
	prompt := r.proved == r.round || c.now-r.provedAt < c.timing.tick
	if !c.Notary.Trusted || !prompt || !c.counts() || len(c.view.Seats.Current) != 3 || c.seatsMoving() {
		return nil
	}
	for _, seat := range c.view.Seats.Current {
		p := c.voter(seat)
		if p == nil || !c.alive(p) {
			continue
		}
		if p == c.election.leader || c.leading() && (partner == nil || p.acks.latest.Index > partner.acks.latest.Index) {
			partner = p
		}
	}
	return partner
}

// askOf returns the round to put in a status for a peer. A sibling answers each new one.
func (c *Core) askOf(p *peer) uint64 {
	if !c.Notary.Trusted || p.contact && !c.reads.narrow {
		p.asked = c.reads.round
	}
	return p.asked
}

func (c *Core) answerSibling(p *peer) {
	p.owe(atOnce)
	if p.status.Member != 0 && p.held.Index > c.writer.held.Index {
		p.awaits = p.held.Index
	}
}

// answerAgain tells a sibling once this node holds what it did, since its round waits for that to be committed.
func (c *Core) answerAgain(p *peer) {
	if p.awaits != 0 && p.awaits <= c.writer.held.Index {
		p.awaits = 0
		p.owe(atOnce)
	}
}
