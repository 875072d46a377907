package core

// This file lets recovering seats commit the departure of a seat that they would otherwise wait for.
//
// E sees its own removal committed, and the power fails before the others have stored that. E then refuses to start,
// and the others may go without it only once they have applied its departure (seat_departed.go).
//
// But their disks show that it is committed. A majority hold the entry, in logs that end in the very term which those
// disks have reached. That is an acknowledgement, which the seats merely count late. An older copy of a disk shows only
// an older one. model/late.pml checks the rule.

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// A departure is an entry that could change the roster, with the nodes that it would take out, if any.
type departure struct {
	ledger.Point
	nodes []string
}

// nextDeparture returns the first unapplied one, up to an index, or zero.
func (cm *commitRule) nextDeparture(through uint64) departure {
	index := cm.nextRoster(through)
	if index == 0 || cm.Unlists == nil {
		return departure{}
	}
	if e := cm.log.at(index); e.Point != cm.departure.Point {
		var payload wire.Payload
		_ = payload.UnmarshalVT(e.Data) // nextRoster has decoded it.
		cm.departure = departure{e.Point, cm.Unlists(payload.Batch.GetCommands())}
	}
	return cm.departure
}

// commitDeparture is for a recovery that cannot end without some silent nodes.
func (cm *commitRule) commitDeparture(silent []string) {
	d := cm.nextDeparture(cm.writer.held.Index)
	departs := func(node string) bool {
		return slices.Contains(d.nodes, node) && cm.view.Seats.OfNode(node).Member != 0
	}
	moves := cm.log.seatChangesAfter(cm.view.Applied.Index)
	switch {
	case d.Index <= cm.commit || cm.catchUp.fetching || !slices.ContainsFunc(silent, departs):
	case cm.view.PoolVersion < 5 || cm.view.Roster.CertifiedOnly: // There a majority alone commits nothing.
	case len(moves) > 0 && moves[0] < d.Index: // Other seats decide.
	case !cm.storedByMajority(d.Index):
	case !cm.calledCommitted(d.Index) && !cm.forfeited() && cm.needsLeavers(cm.removedBy(cm.log.at(d.Index))):
		// The leaver may only be slow to start, and without it the tier would be lost for good.
	default:
		cm.Logger.Info("a majority's disks hold the departure of a silent seat", "entry", d.Index)
		cm.commitTo(d.Index)
	}
}

// storedByMajority reports whether a majority of seats hold an entry, in logs that end in the term which they all are in.
// A longer log cannot be checked here. Its seat can check this one, and counts once it has committed the entry.
func (cm *commitRule) storedByMajority(index uint64) bool {
	return reached(cm.view.Seats, ledger.Majority, func(seat ledger.Seat) uint64 {
		p := cm.seating.answered(seat.Node)
		if p == nil {
			return one(seat.Node == cm.Notary.Node && cm.listed(seat.Node) && cm.writer.held.Term == cm.term)
		}
		holds := func(point ledger.Point) bool { return point.Index >= index && cm.log.has(point) }
		inTerm := p.held.Term == cm.term && p.status.Term == cm.term
		return one(inTerm && holds(p.held) || holds(p.commit))
	}) == 1
}
