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

// A seat that stalls counts as slow for stallsFor, which outlasts any request that it has held up.
const stallsFor = 5 * time.Second

// silences is what a node has seen of one node's silences, which may be its own.
type silences struct {
	// promptAt is the last beat at which the node was in touch, or zero if its silence would show nothing.
	promptAt  time.Duration
	slowUntil time.Duration
}

// beatSilences notes who has fallen silent with its connection whole. A node that has itself stalled blames nobody else.
func (c *Core) beatSilences() {
	own := &c.peers.ownSilences
	stalled := own.promptAt != 0 && c.now-own.promptAt > c.timing.timeout
	if own.promptAt = c.now; stalled {
		own.slowUntil = c.now + stallsFor
	}
	for _, p := range c.peers.list {
		switch s := &p.silences; {
		case stalled || !p.contact:
			s.promptAt = 0
		case c.alive(p):
			s.promptAt = c.now
		case s.promptAt != 0 && c.now-s.promptAt < stallsFor:
			s.slowUntil = c.now + stallsFor
		}
	}
}

func (c *Core) stalledLately(seat ledger.Seat) bool {
	if p := c.peers.byName[seat.Node]; p != nil {
		return c.now < p.silences.slowUntil
	}
	return seat.Node == c.Notary.Node && c.now < c.peers.ownSilences.slowUntil
}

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
		lags := sync > slowAfter || roundTrip > 2*c.known.RoundTrip+slowAfter
		if told || lags || c.stalledLately(seat) {
			parties = append(parties, seat.Party)
		}
	}
	return parties
}
