package core

// This file counts seats. Every decision that needs several of them is made here.
//
// Invariants:
//
//   - A party has one seat in each set, and while a seat moves a count is needed in both sets.
//   - A seat counts only while its node says that its disk holds all that it promised.

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// voter returns the peer that holds a seat, if it says that it counts under that id or a later one.
// A rival that has since taken the holder's name is not it.
func (c *Core) voter(seat ledger.Seat) *peer {
	if p := c.peers.holding(seat); p != nil && p.status.GetMember() >= seat.Member && (c.Notary.Trusted || p.party == seat.Party) {
		return p
	}
	return nil
}

// usurps reports whether a seat that a peer speaks for is a rival's, as when it has taken a retired holder's name.
func (c *Core) usurps(p *peer, speaksFor func(ledger.Seat) bool) bool {
	return !c.Notary.Trusted && c.view.Seats.Find(func(s ledger.Seat) bool { return speaksFor(s) && s.Party != p.party }).Member != 0
}

// counts reports whether this node counts toward quorums.
func (c *Core) counts() bool {
	if c.holders.back.unchecked {
		return false
	}
	return c.member != 0 && c.view.Seats.Has(c.member) && !c.writer.held.Before(c.seating.recovery.floor)
}

// valueAt returns own for this node's seat, a peer's value for its seat, and zero for one that does not count.
func (c *Core) valueAt(seat ledger.Seat, own uint64, value func(*peer) uint64) uint64 {
	if seat.Node == c.Notary.Node && seat.Member <= c.member && c.counts() {
		return own
	}
	if p := c.voter(seat); p != nil {
		return value(p)
	}
	return 0
}

// quorum returns the highest value that need(n) of n seats have reached.
func (c *Core) quorum(need func(n int) int, own uint64, value func(*peer) uint64) uint64 {
	return reached(c.view.Seats, need, func(seat ledger.Seat) uint64 { return c.valueAt(seat, own, value) })
}

// settledQuorum is quorum for counts that must hold against a liar. It leaves out a seat
// that may have a second holder, and a node that answers for an id which it has replaced,
// since that id may have promised a later term.
func (c *Core) settledQuorum(need func(n int) int, own uint64, value func(*peer) uint64) uint64 {
	return reached(c.view.Seats, need, func(seat ledger.Seat) uint64 {
		if !c.settled(seat) {
			return 0
		}
		return c.valueAt(seat, own, value)
	})
}

func (c *Core) settled(seat ledger.Seat) bool {
	if seat.Node == c.Notary.Node {
		return seat.Member == c.member && c.commits.settledAs(seat, nil)
	}
	p := c.voter(seat)
	return p != nil && p.status.Member == seat.Member && c.commits.settledAs(seat, p.status)
}

// reached returns the highest value that need(n) of n seats have reached, in both sets while a seat moves.
func reached(seats *ledger.Seats, need func(n int) int, value func(ledger.Seat) uint64) uint64 {
	in := func(set []ledger.Seat) uint64 {
		values := make([]uint64, 0, 32)
		for _, seat := range set {
			values = append(values, value(seat))
		}
		slices.Sort(values)
		return values[len(values)-min(need(len(values)), len(values))]
	}
	if len(seats.Outgoing) > 0 {
		return min(in(seats.Current), in(seats.Outgoing))
	}
	return in(seats.Current)
}

// one is a seat's value in a count of those that meet a condition.
func one(meets bool) uint64 {
	if meets {
		return 1
	}
	return 0
}

// othersReach returns the highest value that so many seats of other parties have reached that one
// would be left if a minority of all the seats lost their disks.
func (c *Core) othersReach(party string, value func(ledger.Seat) uint64) uint64 {
	return reached(c.view.Seats, func(n int) int { return (n-1)/2 + 1 }, func(seat ledger.Seat) uint64 {
		return one(seat.Party != party) * value(seat)
	})
}

// seatsMoving reports whether a change of seats is in the log and not yet complete here.
func (c *Core) seatsMoving() bool {
	return c.log.lastSeatChange() > c.view.Applied.Index || len(c.view.Seats.Outgoing) > 0
}
