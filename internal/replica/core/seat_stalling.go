package core

// This file has a seat whose machine keeps stalling offer its place to a far steadier sibling.
//
// The other seats go on without it, but its mirrors get their entries and their read rounds from it. So all
// its provider's callers wait through each stall, whichever node they call. The offer is that of seat_placement.go.
//
// Five seats stand two, two and one in three zones, and the one that is alone stalls. Wherever it goes, a zone
// will hold three. So it goes only where a rival has said that it can fill the zone that is left, which that rival
// then does at once. If a whole zone stalls, nobody says so, and the seat stays: the spread comes before speed.
// model/zones checks the rules.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

const (
	// fillsFor is how long a seat stands by its word that it will fill a zone.
	fillsFor = 2 * time.Second
	// crowdedFor is how long an unsafe spread waits for a steady heir, before it takes one that stalls.
	crowdedFor = 10 * time.Second
)

// steadierSibling returns the heir for a seat that keeps stalling, or nil. It prefers an empty zone.
func (st *seating) steadierSibling() (heir *peer) {
	if !st.stalled.Stalling || st.Notary.Trusted || !st.couldMove() {
		return nil
	}
	for _, p := range st.peers.list {
		switch {
		case p.party != st.peers.party || !p.status.GetMayInherit() || !st.stallsMoreThan(p):
		case !st.keepsSpread(p.zone):
		case heir == nil || st.seatsIn(p.zone) < st.seatsIn(heir.zone):
			heir = p
		}
	}
	return heir
}

// outlasts reports whether the pool would outlast the loss of a zone with so many seats.
func (st *seating) outlasts(held int) bool {
	seats := len(st.view.Seats.Current)
	return seats-held >= ledger.Majority(seats)
}

func (st *seating) crowded(zone string) bool { return zone != "" && !st.outlasts(st.seatsIn(zone)) }

// keepsSpread reports whether this seat can go to a zone and leave the seats spread no less safely.
func (st *seating) keepsSpread(zone string) bool {
	switch {
	case zone == st.Zone:
		return true
	case zone == "":
		return false
	case st.Zone != "" && st.seatsIn(zone) <= st.seatsIn(st.Zone)-2:
		return true
	case slices.ContainsFunc(st.view.Seats.Current, func(seat ledger.Seat) bool { return st.crowded(st.zoneOf(seat.Node)) }):
		return false // It could take the place to which one of those seats is about to go.
	}
	return st.outlasts(st.seatsIn(zone)+1) || st.refilledFrom(zone)
}

// refilledFrom reports whether a seat in a zone says that it would go to this one's.
func (st *seating) refilledFrom(zone string) bool {
	return slices.ContainsFunc(st.view.Seats.Current, func(seat ledger.Seat) bool {
		p := st.voter(seat)
		return p != nil && p.zone == zone && st.alive(p) && p.status.FillsZone
	})
}

// offersToFill reports whether this seat would take a steady sibling into the zone that a stalling rival has left.
func (st *seating) offersToFill(rival *peer) bool {
	if rival.repeatedStalls() == 0 || rival.zone == "" || rival.zone == st.Zone {
		return false
	}
	return st.mayOffer() && slices.ContainsFunc(st.peers.list, func(p *peer) bool {
		return p.party == st.peers.party && p.zone == rival.zone && st.steadyHeir(p) && p.repeatedStalls() == 0
	})
}

func (st *seating) steadyHeir(p *peer) bool {
	return st.alive(p) && p.status.GetMayInherit() && !st.stallsLessThan(p)
}

// yieldsForStalls is how much longer this node waits to claim a dead seat, so that a far steadier sibling has a turn first.
func (st *seating) yieldsForStalls(turn time.Duration) time.Duration {
	if slices.ContainsFunc(st.peers.list, func(p *peer) bool { return p.party == st.peers.party && st.stallsMoreThan(p) }) {
		return turn
	}
	return 0
}
