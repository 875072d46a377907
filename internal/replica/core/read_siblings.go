package core

// This file makes read rounds cheap among one provider's nodes, where every request
// needs one for its credential. None of it bears on what a round proves.
//
// Of three seats, a node and any one other are a majority, so it asks only one, which
// answers at once. Rounds are far apart unless a caller hurries one: most callers wait
// longer for the pool anyway, and hurry only if no round has begun by then.

import "time"

// roundDue returns when the next round should begin.
func (rd *reads) roundDue() time.Duration {
	switch {
	case rd.hurry, rd.wanted && !rd.Notary.Trusted:
		return 0
	case rd.Notary.Trusted && rd.partnerIsLate():
		return rd.startedAt + 2*rd.timing.tick
	case rd.wanted:
		return rd.startedAt + silentTicks*rd.timing.tick
	}
	return rd.now + time.Hour
}

// partnerIsLate reports whether the newest round, which may not have gone to every seat, is still unproved.
func (rd *reads) partnerIsLate() bool { return rd.narrow && rd.proved < rd.round }

// partner returns the one peer to ask in the round that is about to begin, or nil for all.
// A follower asks the leader, whose answer says what is committed.
func (rd *reads) partner() (partner *peer) {
	prompt := rd.proved == rd.round || rd.now-rd.provedAt < rd.timing.tick
	if !rd.Notary.Trusted || !prompt || !rd.counts() || len(rd.view.Seats.Current) != 3 || rd.seatsMoving() {
		return nil
	}
	for _, seat := range rd.view.Seats.Current {
		p := rd.voter(seat)
		if p == nil || !rd.alive(p) {
			continue
		}
		if p == rd.election.leader || rd.leading() && (partner == nil || p.acks.latest.Index > partner.acks.latest.Index) {
			partner = p
		}
	}
	return partner
}

// askOf returns the round to put in a status for a peer. A sibling answers each new one.
func (rd *reads) askOf(p *peer) uint64 {
	if !rd.Notary.Trusted || p.contact && !rd.narrow {
		p.asked = rd.round
	}
	return p.asked
}

func (rd *reads) answerSibling(p *peer) {
	p.owe(atOnce)
	if p.status.Member != 0 && p.held.Index > rd.writer.held.Index {
		p.awaits = p.held.Index
	}
}

// answerAgain tells a sibling once this node holds what it did, since its round waits for that to be committed.
func (rd *reads) answerAgain(p *peer) {
	if p.awaits != 0 && p.awaits <= rd.writer.held.Index {
		p.awaits = 0
		p.owe(atOnce)
	}
}
