package core

// This file spreads the seats over zones, so that the loss of one zone leaves a majority.
//
// Every node names its zone in its statuses. A seat in a crowded zone offers its place to one sibling, its heir.
// The heir claims the seat, and the leader takes the claim although the holder is well. From there it is an
// ordinary move (seat.go), so a false name can cost the pool time, and never a right answer.
//
//   - A seat offers only while the pool is whole, since a move needs more seats than a clearance does.
//   - The heir's zone holds at least two seats fewer. So each move evens the spread, and moves come to an end.
//   - An offer names the seats that it was made for. Any other move voids it, and no provider waits for a turn.
//   - A node that has just started, or that has given the seat back for slowness, is no heir.
//   - Nor is one that keeps stalling, unless the spread is unsafe without it (seat_stalling.go).
//
// model/zones checks the rules, and shows that each is needed. describe_zones.go tells people of the spread.

import (
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

const (
	// unevenFor is how long a sibling's zone must have been emptier, so that a restart can finish first.
	unevenFor = 3 * time.Second
	// heirReadyFor is how long an heir must have been ready.
	heirReadyFor = 10 * time.Second
	// slowHeirWaits is how long a node is no heir after it has offered the seat for slowness (seat_late.go).
	slowHeirWaits = time.Hour
	// placeEvery is the least gap between one provider's offered moves.
	placeEvery = time.Minute
)

type placement struct {
	heir    string // to whom this seat offers its place, or ""
	heirAt  uint64 // the Seats.At for which it does
	named   string // the heir that this party's seat last named, until that seat moves
	movedAt time.Duration
	// evenAt is when no sibling's zone was last emptier, and unreadyAt when this node was last not ready.
	evenAt, unreadyAt time.Duration
	committed         uint64 // at the last beat
	// roomyAt is when the pool could last outlast this seat's zone, and fillsAt when this seat last offered to fill a rival's.
	roomyAt, fillsAt time.Duration
}

// zoneOf returns the zone that a node last named, or "".
func (c *Core) zoneOf(node string) string {
	if node == c.Notary.Node {
		return c.Zone
	}
	if p := c.peers.byName[node]; p != nil {
		return p.zone
	}
	return ""
}

func (c *Core) seatsIn(zone string) (count int) {
	for _, seat := range c.view.Seats.Current {
		if c.zoneOf(seat.Node) == zone {
			count++
		}
	}
	return count
}

// emptiestSibling returns, of the live siblings that pass a test, the one whose zone
// holds the fewest seats. It returns nil unless that is two fewer than this seat's.
func (st *seating) emptiestSibling(passes func(*peer) bool) (emptiest *peer) {
	if st.Zone == "" || !st.counts() || !st.witnessesMoves() {
		return nil
	}
	fewest := st.seatsIn(st.Zone) - 1
	for _, p := range st.peers.list {
		if p.party != st.peers.party || p.zone == "" || !st.alive(p) {
			continue
		}
		if count := st.seatsIn(p.zone); count < fewest && passes(p) {
			emptiest, fewest = p, count
		}
	}
	return emptiest
}

// hearsEverySeat reports whether each seat votes, is heard, and means to stay.
func (st *seating) hearsEverySeat() bool {
	stays := func(p *peer) uint64 { return one(st.alive(p) && !p.status.Leaving) }
	return st.quorum(func(n int) int { return n }, one(!st.leaving), stays) == 1
}

// couldMove reports whether this node has a seat that a leader could move now.
func (st *seating) couldMove() bool {
	if !st.counts() || !st.witnessesMoves() { // Of two seats, the loss of either stops the pool.
		return false
	}
	return !st.leading() && st.election.leaderAlive() && !st.seatsMoving()
}

// mayOffer reports whether this seat could offer its place for the spread's sake, if it had an heir.
func (st *seating) mayOffer() bool {
	pl := &st.placement
	switch {
	case !st.couldMove() || !st.hearsEverySeat():
		return false
	case st.certified < max(pl.committed, st.view.Seats.At):
		return false
	}
	return st.now-pl.movedAt >= placeEvery
}

// spreadingHeir returns the sibling to which this seat should offer its place for the spread's sake, or nil.
func (st *seating) spreadingHeir() *peer {
	pl := &st.placement
	if due := st.now-pl.evenAt >= unevenFor || st.now-pl.fillsAt < fillsFor; !due || !st.mayOffer() {
		return nil
	}
	if heir := st.emptiestSibling(st.steadyHeir); heir != nil || st.now-pl.roomyAt < crowdedFor {
		return heir
	}
	return st.emptiestSibling(func(p *peer) bool { return p.status.GetMayInherit() })
}

// mayInherit reports whether this mirror is fit to be an heir.
func (st *seating) mayInherit() bool {
	if st.member != 0 || st.leaving {
		return false
	}
	return st.now-st.placement.unreadyAt >= heirReadyFor && st.now-st.lateness.offeredAt >= slowHeirWaits
}

func (st *seating) beatPlacement() {
	pl := &st.placement
	if !st.reads.available() || pl.unreadyAt == 0 {
		pl.unreadyAt = st.now
	}
	if st.emptiestSibling(func(*peer) bool { return true }) == nil {
		pl.evenAt = st.now
	}
	if !st.counts() || !st.crowded(st.Zone) {
		pl.roomyAt = st.now
	}
	if heir := st.steadierSibling(); heir != nil {
		st.offerTo(heir, "this machine keeps stalling, and offers the seat to a steadier sibling")
	} else if heir := st.spreadingHeir(); heir != nil {
		st.offerTo(heir, "offering the seat to a sibling in an emptier zone")
	} else {
		pl.heir, pl.heirAt = "", 0
	}
	pl.committed = st.commit
}

func (st *seating) offerTo(heir *peer, why string) {
	pl := &st.placement
	if pl.heir != heir.name {
		st.Logger.Info(why, "heir", heir.name, "zone", heir.zone)
	}
	pl.heir, pl.heirAt, pl.named = heir.name, st.view.Seats.At, heir.name
}

// noteMove starts this party's minute, if its seat has gone to the heir that was named.
func (st *seating) noteMove() {
	pl, seat := &st.placement, st.view.Seats.OfParty(st.peers.party)
	if !st.view.Seats.Incoming(seat) {
		return
	}
	if pl.named != "" && seat.Node == pl.named {
		pl.movedAt = st.now
	}
	pl.named = ""
}

// offers reports whether a seat's holder offers its place to a node, under the present seats.
func (st *seating) offers(holder *peer, heir string) bool {
	return holder != nil && st.alive(holder) && holder.status.GetHeir() == heir && holder.status.HeirAt == st.view.Seats.At
}

// inherits reports whether this node should claim a seat whose holder is well.
func (st *seating) inherits(holder *peer) bool {
	return st.offers(holder, st.Notary.Node) && st.mayInherit() && st.mayClaim()
}

// yieldsFor is how much longer this node waits to claim a dead or stopping seat. If the
// pool could then not lose its zone, a sibling in another gets a turn of this length first.
func (st *seating) yieldsFor(turn time.Duration) time.Duration {
	holder := st.view.Seats.OfParty(st.peers.party).Node
	if st.Zone == "" || st.Zone == st.zoneOf(holder) || st.outlasts(st.seatsIn(st.Zone)+1) {
		return 0
	}
	return turn
}

func (st *seating) describePlacement(p *peer, s *wire.Status) {
	s.Zone, s.Heir, s.HeirAt = st.Zone, st.placement.heir, st.placement.heirAt
	s.MayInherit = p.party == st.peers.party && st.mayInherit()
	if s.FillsZone = st.offersToFill(p); s.FillsZone {
		st.placement.fillsAt = st.now
	}
}

// notePlacement takes a peer's status. A name that no honest node could have counts as none.
func (st *seating) notePlacement(p *peer) {
	if p.status.Zone != p.zone {
		p.zone = ledger.ZoneOrNone(p.status.Zone)
	}
	if p.party == st.peers.party && p.status.Heir != "" && p.status.HeirAt == st.view.Seats.At {
		st.placement.named = p.status.Heir
	}
}
