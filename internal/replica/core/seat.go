package core

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// seatState is this node's wish for its party's seat.
//
// A claim swaps the party's seat for a new member id, through joint consensus.
// The new member has promised nothing, so any caught-up node can be it: a
// mirror whose seat has died, or the seat's own node with a disk that it cannot
// prove. The leader forgets the old id's acknowledgements along with the id.
//
// A node that replaces its own id answers for the old one too, or the outgoing
// seats could lack a majority for good. The others committed its claim without
// it, which voids whatever it promised before claiming, and it remembers the rest.
type seatState struct {
	nonce       uint64 // marks this start's claims; replaced once one succeeds
	vacantSince time.Duration
	claimedAt   time.Duration
	// stranded says that this node's term is above the live leader's. Raft would
	// have it depose the leader; it takes a new member id instead.
	stranded bool
	ballot   ballot // as it was when a stranded seat first used nonce
}

type ballot struct{ term, vote uint64 }

func (c *Core) seatsChanged() {
	c.peers.stale = true
	c.recovery.restart()
	seat := c.view.Seats.OfNode(c.Notary.Node)
	// Among rivals, an id from after a sibling held the seat may be one that this disk has forgotten.
	succeeds := c.member != 0 && (c.Notary.Trusted || c.view.Seats.Has(c.member))
	switch {
	case seat.Member > c.member && (succeeds || seat.Nonce == c.seat.nonce):
		c.Logger.Info("taking the seat", "member", seat.Member)
		if c.seat.stranded && seat.Nonce == c.seat.nonce && c.seat.ballot == (ballot{c.term, c.vote}) {
			c.term, c.vote, c.recovery.floor = max(c.log.last().Term, c.election.proof.GetTerm()), 0, ledger.Point{}
		}
		c.seat = seatState{nonce: c.Rand.Uint64() | 1}
		c.becomeMember(seat.Member, c.vote, c.recovery.floor)
	case c.unseated():
		c.Logger.Info("the seat has moved to another node")
		c.becomeMember(0, 0, ledger.Point{})
	case c.raft != nil:
		if len(c.view.Seats.Outgoing) == 0 {
			c.write(Write{}) // It stores the commit, or a recovery would wait for the node that has gone.
		}
		c.raft.ApplyConfChange(c.view.Seats.Change())
		c.library.probing = true
		c.drainRaft()
	}
}

func (c *Core) unseated() bool { return c.member != 0 && c.ended(c.member) }

// unsettled reports whether this node's seat may have a second holder. A bare majority
// can move a seat on one branch while the old holder still votes on another. That is ruled
// out once the move is certified to its end, or every other node of this party has committed it.
func (c *Core) unsettled() bool {
	seats := c.view.Seats
	movedBy := func(index uint64) bool {
		latest := !ledger.MadeBy(c.member, 0) && seats.Find(func(s ledger.Seat) bool { return s.Member > c.member }).Member == 0
		return ledger.MadeBy(c.member, index) && (!latest || index >= seats.At)
	}
	if c.member == 0 || movedBy(c.certified) {
		return false
	}
	return slices.ContainsFunc(c.peers.list, func(p *peer) bool {
		return p.party == c.peers.party && !movedBy(p.word.within(&c.log).Index)
	})
}

// seatsMoving reports whether a change of seats is in the log and not yet complete here.
func (c *Core) seatsMoving() bool {
	return c.log.lastSeatChange() > c.view.Applied.Index || len(c.view.Seats.Outgoing) > 0
}

// succeeds reports whether an id is an earlier one of this node's.
func (c *Core) succeeds(member uint64) bool {
	return member < c.member && ledger.Owns(c.Notary.Node, member)
}

// formerID returns the id under which a peer, or this node if p is nil, also awaits its answers, or zero.
func (c *Core) formerID(p *peer) uint64 {
	if p == nil {
		return c.view.Seats.Find(func(s ledger.Seat) bool { return s.Node == c.Notary.Node && s.Member < c.member }).Member
	}
	if c.now-p.calledAt < c.patientTimeout() {
		return p.called
	}
	return 0
}

func (c *Core) becomeMember(member, vote uint64, floor ledger.Point) {
	c.member, c.vote, c.recovery.floor = member, vote, floor
	if member != 0 {
		c.farewell = farewell{}
	}
	c.reads.own, c.TrustDisk = answers{}, c.TrustDisk && member == 0
	c.write(Write{Sync: true})
	c.restartRaft()
	c.peers.stale = true
	c.oweEveryone()
}

func (c *Core) beatSeat() {
	if c.unseated() { // Its id was made on a branch that lost.
		c.seatsChanged()
	}
	s := &c.seat
	if c.leading() {
		if !c.seatsMoving() && slices.ContainsFunc(c.view.Seats.Current, func(s ledger.Seat) bool { return !c.view.Roster.Has(s.Party) }) {
			c.proposeSeats(nil)
		}
		return
	}
	s.stranded = c.member != 0 && c.led() && c.election.proof.Term < c.term
	seat := c.view.Seats.OfParty(c.peers.party)
	wait := time.Duration(0)
	switch holder := c.peers.byName[seat.Node]; {
	case seat.Node == c.Notary.Node && c.member != 0 && !s.stranded, c.inService(holder, seat) && holder.status.GetServed(), !c.mayClaim(), c.leaving:
		s.vacantSince = c.now
		return
	case seat.Node == c.Notary.Node && c.member == 0 && !c.notesAreSpent():
		return
	case seat.Node == "" && seat.Member != 0:
		wait = c.timing.timeout * time.Duration(min(c.peers.ordinal, 4))
	case seat.Node != c.Notary.Node && (holder == nil || !c.alive(holder) || !holder.status.GetLeaving()):
		// Give a restart the time to come back, and siblings their turn.
		wait = c.patientTimeout() * time.Duration(3+min(c.peers.ordinal, 4))
	}
	if s.vacantSince == 0 {
		s.vacantSince = c.now
	}
	caughtUp := c.now-c.reads.freshAt < c.timing.timeout
	if c.now-s.vacantSince < wait || !caughtUp || c.seatsMoving() || c.election.leader == nil || c.diskStalled() || !c.every(&s.claimedAt, c.timing.timeout) {
		return
	}
	if now := (ballot{c.term, c.vote}); s.stranded && s.ballot != now {
		s.nonce, s.ballot = c.Rand.Uint64()|1, now
	}
	claim := &wire.Claim{Node: c.Notary.Node, Nonce: s.nonce, SeatsAt: c.view.Seats.At}
	claim.Signature = c.Notary.Sign(c.Notary.Claim(claim)).Signature
	c.envelope(c.election.leader, 0).Claim = ledger.Encode(claim)
}

func (c *Core) listed(node string) bool {
	party, _ := c.view.Roster.Find(node)
	return party != nil
}

// mayClaim is false for a node that has changed party until its old party has
// taken its seat back: a node runs only one member.
func (c *Core) mayClaim() bool {
	held := c.view.Seats.OfNode(c.Notary.Node)
	return c.listed(c.Notary.Node) && (held.Member == 0 || held.Party == c.peers.party)
}

func (c *Core) inService(holder *peer, seat ledger.Seat) bool {
	return holder != nil && c.alive(holder) && !holder.status.GetLeaving() && c.listed(holder.name) && holder.party == seat.Party
}

// canSpare reports whether enough seats answer to commit a move of a party's seat to a claimant, or to nobody.
func (c *Core) canSpare(claimant *peer, party string) bool {
	answers := func(seat ledger.Seat) uint64 {
		return c.valueAt(seat, 1, func(p *peer) uint64 {
			return one(p != claimant && c.alive(p) && c.now-p.echoAt < 2*c.timing.heartbeat+c.timing.trip && p.status.Term <= c.term)
		})
	}
	return reached(c.view.Seats, ledger.Majority, answers) == 1 && (!c.witnessesMoves() || c.othersReach(party, answers) == 1)
}

// onClaim proposes a claim, unless the seat's present holder is well.
func (c *Core) onClaim(p *peer, data []byte) {
	var claim wire.Claim
	if !c.leading() || c.seatsMoving() || (p.party == c.peers.party && c.mayClaim()) || c.now-p.limits.seatMovedAt < 3*c.timing.timeout {
		return
	}
	seat := c.view.Seats.OfParty(p.party)
	if holder := c.voter(seat); (holder != p && c.inService(holder, seat)) || !c.canSpare(p, p.party) {
		return
	}
	if !c.every(&p.limits.claimedAt, c.timing.heartbeat) || claim.UnmarshalVT(data) != nil || claim.SeatsAt != c.view.Seats.At {
		return
	}
	if claim.Node == p.name && c.Notary.Signer(c.view.Roster, c.Notary.Claim(&claim), p.name, claim.Signature) != "" {
		p.limits.seatMovedAt = c.now
		c.proposeSeats(ledger.Encode(&wire.Claim{Node: claim.Node, Nonce: claim.Nonce, SeatsAt: claim.SeatsAt, Signature: claim.Signature}))
	}
}

func (c *Core) proposeSeats(claim []byte) {
	_ = c.raft.ProposeConfChange(ledger.SeatProposal(claim)) // a dropped claim is sent again
	c.drainRaft()
}
