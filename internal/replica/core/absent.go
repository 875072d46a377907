package core

// This file says whom a recovery may go without: the silent nodes of one rival, if no
// log that it has heard of gives any of them a seat. That covers a dead mirror, and a
// whole party whose seat was vacated (vacate.go).
//
// The danger is that one of them does hold a seat, by a move which the disks that answer
// have forgotten. Two rules see to it that some sound disk remembers:
//
//   - A move is committed only once more seats of other parties hold it than may be harmed.
//     The old holder does not count, since it becomes a mirror, and any mirror may be harmed.
//     A claim is void if too few of those seats are left to hold it (ledger.Seats.After).
//   - A seat that has applied the end of another gives it no vote, and a recovery does not
//     go without a node that any voter still counts as seated. So no vote that a recovering
//     seat has forgotten can elect a node that the recovery went without.
//
// A recovery hears all of its own party, so that no farewell outlives it (farewell.go).
// model/absent.pml checks the rule, and shows that it does not stretch to two rivals.

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// witnessesMoves reports whether the two rules hold here. With fewer seats, a move needs its old holder.
func (c *Core) witnessesMoves() bool { return c.view.Seats.Witnesses(c.Notary) > 0 }

// mayGoWithout reports whether a recovery is complete without some silent nodes, given all that may hold a seat.
func (c *Core) mayGoWithout(silent, seated []string) bool {
	first := c.peers.byName[silent[0]]
	if first == nil || first.party == c.peers.party || !c.witnessesMoves() || c.commit == 0 {
		return false
	}
	return !slices.ContainsFunc(silent, func(name string) bool {
		p := c.peers.byName[name]
		return p == nil || p.party != first.party || slices.Contains(seated, name)
	})
}

// othersReach returns the highest value that, leaving one party out, more seats have reached than may be harmed.
func (c *Core) othersReach(party string, value func(ledger.Seat) uint64) uint64 {
	return reached(c.view.Seats, func(n int) int { return (n-1)/2 + 1 }, func(seat ledger.Seat) uint64 {
		return one(seat.Party != party) * value(seat)
	})
}

// witnessed returns how much of what a bare majority holds may be committed. A count that
// certifies needs no such check, since it has a seat to spare.
func (c *Core) witnessed(held uint64) uint64 {
	changes := c.log.seatChangesAfter(c.commit)
	if len(changes) == 0 || changes[0] > held || !c.witnessesMoves() {
		return held
	}
	move := changes[0]
	if c.view.Applied.Index < move-1 {
		return move - 1 // What the entry does depends on the roster just before it.
	}
	if c.calledCommitted(move) { // That peer saw the witnesses, which may have lost their votes since.
		return held
	}
	next, _ := c.view.Seats.After(c.log.at(move), c.view.Roster, c.Notary)
	for _, old := range c.view.Seats.Current {
		if next.OfParty(old.Party).Node != old.Node && c.othersReach(old.Party, c.acknowledgedAt) < move {
			return move - 1
		}
	}
	return held
}

// superseded reports whether this node's log leaves it with no seat, and the pool can do without
// its standing. It cannot while a majority has no leader and holds less than this node: they
// may need its vote to end the move, and it would refuse each of them.
func (c *Core) superseded() bool {
	seats := c.view.Seats
	for _, index := range c.log.seatChangesAfter(c.view.Applied.Index) {
		seats, _ = seats.After(c.log.at(index), c.known, c.Notary)
	}
	if !c.witnessesMoves() || !c.listed(c.Notary.Node) || seats.OfNode(c.Notary.Node).Member != 0 {
		return false
	}
	if c.leaderAlive() || c.now-c.election.lostAt < 2*c.patientTimeout() {
		return true
	}
	return c.quorum(ledger.Majority, 1, func(p *peer) uint64 { return one(c.alive(p) && p.held.Before(c.log.last())) }) == 0
}

// ended reports whether this node has applied the end of a member id.
func (c *Core) ended(member uint64) bool {
	return !c.view.Seats.Has(member) && ledger.MadeBy(member, c.view.Applied.Index)
}
