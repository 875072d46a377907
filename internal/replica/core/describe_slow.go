package core

// This file says who is slow, for people. It compares with the roster's round trip, and not with the other
// seats as election_slow.go does, since the slow ones may be most of them.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// A seat is slow if a sync takes this long, or an answer this much longer than two round trips.
const slowAfter = 50 * time.Millisecond

// paceOf returns the round trip to a seat's node as this one times it, and that node's word of its last sync. Both are zero if it is not heard.
func (c *Core) paceOf(seat ledger.Seat) (roundTrip, sync time.Duration) {
	if seat.Node == c.Notary.Node {
		return 0, c.writeTime()
	}
	p := c.peers.byName[seat.Node]
	if p == nil || !p.contact || !c.alive(p) {
		return 0, 0
	}
	return p.probe.mean, time.Duration(min(p.status.GetWriteMicros(), uint64(time.Hour.Microseconds()))) * time.Microsecond
}

// slowParties lists those whose seats are slow. A mirror hears only its own seat, and takes that one's word for the rest.
func (c *Core) slowParties() (parties []string) {
	for _, seat := range c.view.Seats.Current {
		roundTrip, sync := c.paceOf(seat)
		told := c.peers.upstream != nil && slices.Contains(c.peers.upstream.status.GetSlow(), seat.Party)
		if told || sync > slowAfter || roundTrip > 2*c.known.RoundTrip+slowAfter {
			parties = append(parties, seat.Party)
		}
	}
	return parties
}
