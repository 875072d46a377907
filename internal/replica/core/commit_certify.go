package core

// This file counts the seats that certify an entry, given which are settled (commit_settled.go).
//
// A forgetful provider's word that its seat has one holder may be false (commit_forgetful.go). So a count
// that leans on any such word takes one seat more, and a liar and one lost disk together undo nothing.
//
// A vacancy that is certified, and that nobody doubts, has no holder on any branch. It can help no
// election there, so it stands in for a seat that is not settled. Four seats must still hold the entry.
//
// A bare majority can also add or drop a seat, and a branch without that change elects by the seats
// before it. So until the change is certified, those that remain of them must be enough by themselves.
// If too few remain, the earlier seats must have certified the removal (commit_forfeit.go), and each that
// remains must have committed the change, after which it no longer hears those that left.

import (
	"math"
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// standing returns the status that came with a seat's last acknowledgement, or nil for this node's
// own seat. A later one may speak of another term. It reports whether the seat's own id gave it.
func (cm *commitRule) standing(seat ledger.Seat) (said *wire.Status, ok bool) {
	if seat.Node == cm.Notary.Node {
		return nil, seat.Member == cm.member
	}
	if p := cm.voter(seat); p != nil && p.acking.GetMember() == seat.Member {
		return p.acking, true
	}
	return nil, false
}

// A dispute is one party's doubt about another, or about itself.
type dispute struct{ by, about string }

// disputes lists the doubts of the seats that have acknowledged something uncertified.
func (cm *commitRule) disputes() (all []dispute) {
	if cm.view.Roster.CertifiedOnly && cm.certified == cm.commit { // No bare majority has moved a seat since.
		return nil
	}
	for _, seat := range cm.view.Seats.All() {
		said, ok := cm.standing(seat)
		doubts := cm.settling.doubts
		if said != nil {
			doubts = said.Doubts[:min(len(said.Doubts), 2*len(cm.known.Parties))]
		}
		for _, d := range doubts {
			if ok && d.GetIndex() > cm.certified && cm.acknowledgedAt(seat) > cm.certified {
				all = append(all, dispute{by: seat.Party, about: d.Party})
			}
		}
	}
	return all
}

// certifiable returns how much of this term's log enough settled seats hold.
func (cm *commitRule) certifiable() uint64 {
	return min(cm.heldBySettled(), reached(&ledger.Seats{Current: cm.view.Seats.Current}, ledger.Certifying, cm.acknowledgedAt))
}

// heldBySettled is certifiable, but a certified vacancy may stand in for a holder.
func (cm *commitRule) heldBySettled() uint64 {
	if cm.forfeited() {
		return 0
	}
	disputes := cm.disputes()
	held := cm.certifiableWithout("", disputes)
	for _, d := range slices.CompactFunc(slices.Clone(disputes), func(a, b dispute) bool { return a.by == b.by }) {
		held = max(held, cm.certifiableWithout(d.by, disputes))
	}
	return held
}

// certifiableWithout counts without one party, and so without its doubts.
func (cm *commitRule) certifiableWithout(party string, disputes []dispute) uint64 {
	holds := func(seat ledger.Seat, spare bool) uint64 {
		said, ok := cm.standing(seat)
		doubted := slices.ContainsFunc(disputes, func(d dispute) bool { return d.about == seat.Party && d.by != party })
		switch {
		case seat.Node == "" && !doubted && cm.certifiedID(seat.Member):
			return math.MaxUint64
		case !ok || seat.Party == party || said.GetForfeitedAt() > cm.certified:
			return 0
		case !doubted && (cm.settledByLog(seat) || spare && (said.GetHandedOver() || said == nil && cm.handedOver())):
		case !cm.settledAs(seat, said) || doubted && (said.GetDivided() || said == nil && !cm.united()):
			return 0
		case !spare && (said.GetForgetful() || said == nil && cm.forgetfulParty()):
			return 0
		}
		return cm.acknowledgedAt(seat)
	}
	held := cm.heldWithSpare(0, func(seat ledger.Seat) uint64 { return holds(seat, false) })
	if len(disputes) == 0 && cm.certified >= cm.view.Seats.At {
		return held
	}
	return max(held, cm.heldWithSpare(1, func(seat ledger.Seat) uint64 { return holds(seat, true) }))
}

// heldWithSpare returns how much is held by so many seats more than it takes to certify, or by all.
func (cm *commitRule) heldWithSpare(spare int, holds func(ledger.Seat) uint64) uint64 {
	seats := cm.view.Seats
	held := reached(seats, func(n int) int { return ledger.Certifying(n) + spare }, holds)
	if cm.certified >= seats.At {
		return held
	}
	remaining := cm.remainingOf(seats)
	if len(remaining) == 0 {
		return held
	}
	need := ledger.Certifying(len(cm.settling.parties)) + spare
	return min(held, reached(&ledger.Seats{Current: remaining}, func(int) int { return need }, func(seat ledger.Seat) uint64 {
		said, _ := cm.standing(seat)
		return one(len(remaining) >= min(need, len(cm.settling.parties)) || said == nil || said.Commit.GetIndex() >= seats.At) * holds(seat)
	}))
}

// remainingOf returns the current seats of the parties that had the last certified seats.
func (cm *commitRule) remainingOf(seats *ledger.Seats) []ledger.Seat {
	return slices.DeleteFunc(slices.Clone(seats.Current), func(seat ledger.Seat) bool { return !slices.Contains(cm.settling.parties, seat.Party) })
}

// earlierSeatsElect reports whether an election stands without the newcomers whose seats are not certified.
// Two of them, a liar and one honest seat could otherwise elect a leader that lacks what the rest have certified.
func (cm *commitRule) earlierSeatsElect(electorate *ledger.Seats, backs func(ledger.Seat) uint64) bool {
	remaining := cm.remainingOf(electorate)
	if cm.Notary.Trusted || cm.forfeited() { // After a forfeit, no newcomer's seat is ever certified.
		return true
	}
	if len(remaining) == 0 || len(electorate.Current)-len(remaining) < 2 {
		return true
	}
	return reached(&ledger.Seats{Current: remaining}, func(int) int { return ledger.Majority(len(cm.settling.parties)) }, backs) == 1
}

// awaitsEarlierNewcomer reports whether a party must wait for its first seat. A second newcomer
// would make the pool look stronger than earlierSeatsElect lets it be.
func (cm *commitRule) awaitsEarlierNewcomer(party string) bool {
	seats := cm.view.Seats
	if cm.forfeited() {
		return false
	}
	return seats.OfParty(party).Member == 0 && cm.certified < seats.At && len(cm.remainingOf(seats)) < len(seats.Current)
}
