package core

// This file says whom a recovery may go without: the silent nodes of one rival, if no
// log that it has heard of gives any of them a seat. That covers a dead mirror, and a
// whole party whose seat was vacated (seat_vacate.go). A seat whose node has left the
// roster counts as none (seat_departed.go).
//
// The danger is that one of them does hold a seat, by a move which the disks that answer
// have forgotten. Two rules see to it that some sound disk remembers:
//
//   - A move is committed only once more seats of other parties hold it, or its announcement
//     (seat_announce.go), than may lose their disks. The old holder does not count, since it becomes a mirror,
//     and any mirror may lose its disk. A claim is void if too few of those seats are left to hold it (ledger.Seats.After).
//   - A seat that has applied the end of another gives it no vote, and a recovery does not
//     go without a node that any voter still counts as seated. So no vote that a recovering
//     seat has forgotten can elect a node that the recovery went without.
//
// A recovery hears all of its own party, so that no farewell outlives it (seat_farewell.go).
// model/absent.pml checks the rule, and shows that it does not stretch to two rivals.

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// witnessesMoves reports whether the two rules hold here. With fewer seats, a move needs its old holder.
func (st *seating) witnessesMoves() bool { return st.view.Seats.Witnesses(st.Notary) > 0 }

// mayGoWithout reports whether a recovery is complete without some silent nodes, given all that may hold a seat.
func (st *seating) mayGoWithout(silent, seated []string) bool {
	departed := st.departed()
	// rival returns the party of a node that may be left out, or "".
	rival := func(name string) string {
		p := st.peers.byName[name]
		switch {
		case slices.Contains(seated, name):
		case slices.Contains(departed, name):
			return st.view.Seats.OfNode(name).Party
		case p != nil && st.witnessesMoves():
			return p.party
		}
		return ""
	}
	party := rival(silent[0])
	return party != "" && party != st.peers.party && st.commit != 0 && !slices.ContainsFunc(silent, func(name string) bool { return rival(name) != party })
}

// superseded reports whether this node's log leaves it with no seat, and the pool can do without
// its standing. It cannot while a majority has no leader and holds less than this node: they
// may need its vote to end the move, and it would refuse each of them.
func (st *seating) superseded() bool {
	seats := st.view.Seats
	for _, index := range st.log.seatChangesAfter(st.view.Applied.Index) {
		seats, _ = seats.After(st.log.at(index), st.known, st.Notary)
	}
	if !st.witnessesMoves() || !st.listed(st.Notary.Node) || seats.OfNode(st.Notary.Node).Member != 0 {
		return false
	}
	if st.election.leaderAlive() || st.now-st.election.lostAt < 2*st.election.patientTimeout() {
		return true
	}
	// A seat that is below its floor counts for nothing yet, and may be waiting for this very log.
	return reached(st.view.Seats, ledger.Majority, func(seat ledger.Seat) uint64 {
		p := st.peers.byName[seat.Node]
		return one(seat.Node == st.Notary.Node || p != nil && p.status != nil && st.alive(p) && p.held.Before(st.log.last()))
	}) == 0
}

// ended reports whether this node has applied the end of a member id.
func (st *seating) ended(member uint64) bool {
	return !st.view.Seats.Has(member) && ledger.MadeBy(member, st.view.Applied.Index)
}
