package core

// This file has a mirror do without a seat that keeps stalling and cannot move, as the last one in a zone
// cannot (seat_stalling.go). The mirror then runs its own rounds and follows a rival, as it does when its seat is dead.
//
// That costs its callers one more trip, and every rival seat one more peer. So it waits until
// the seat has lost far more than would make it move, and a seat that is only busy spreads no load.

import (
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

const avoidAfter = 2 * time.Second

// avoids reports whether this node is a mirror that should not rely on a peer. One that proves
// no round, as when it cannot reach its rivals, takes whatever help it can get.
func (cu *catchUp) avoids(p *peer) bool {
	if p == nil || cu.member != 0 || cu.Notary.Trusted {
		return false
	}
	if seats := len(cu.view.Seats.Current); ledger.Certifying(seats) >= seats { // Every entry waits for that seat anyway.
		return false
	}
	return p.repeatedStalls() >= avoidAfter && cu.stallsLessThan(p) && cu.reads.served()
}
