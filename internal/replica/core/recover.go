package core

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// recovery lets a seat with an unproved disk vote again when there is no leader
// to give it a new member id, as after a power loss everywhere.
//
// It may have forgotten votes and acknowledgements. Each of those that mattered
// is on a majority of seats' disks, and only a minority are damaged. Its own disk
// may be too old to say who the seats are, so it hears from every listed node, but
// for those that absent.go spares:
//
//  1. It asks each for its term, and picks a fence above them all.
//  2. Each moves to the fence, which voids anything still under way from older
//     terms, and says what it holds.
//  3. It resumes at the fence, and backs no candidate with less than the most
//     that anyone held.
//
// model/return.pml checks the rule.
type recovery struct {
	asking []string // whom it must hear from; empty unless it is recovering
	after  uint64   // answers count from this round on
	fence  uint64
	lacks  string // why it may not vote although all have answered
	// floor is the most that anyone held. Until its own log has as much, the
	// node counts toward no read, and its disk still counts as unproved.
	floor ledger.Point
	// gaveUp is the last term of a log that it gave up, as it waits to reach the floor.
	gaveUp    uint64
	waitingAt time.Duration
	// impatientAt is when it stops waiting for silent nodes that it may go without.
	impatientAt time.Duration
}

// maxSeatNodes is more than two full sets of seats.
const maxSeatNodes = 512

func (r *recovery) restart() { r.asking, r.after, r.fence, r.lacks = nil, 0, 0, "" }

func (c *Core) beatRecovery() {
	r := &c.recovery
	if c.member == 0 || !c.log.last().Before(r.floor) || c.leaderAlive() {
		r.waitingAt = c.now
	}
	// If whoever held the floor has lost it since, no candidate can reach it: look again.
	unreachable := c.now-r.waitingAt > 10*c.timing.timeout
	if c.farewell.said || c.view.Seats.OfNode(c.Notary.Node).Member == 0 || (c.member != 0 && !unreachable) || c.view.Applied.Index < c.commit {
		r.restart()
		return
	}
	if r.after == 0 {
		r.after = c.WantFresh()
	}
	c.advanceRecovery()
}

// seatNodes lists the nodes that hold a seat, or will if this log is committed.
func (c *Core) seatNodes() (nodes []string) {
	for _, seat := range c.view.Seats.All() {
		nodes = append(nodes, seat.Node)
	}
	for _, index := range c.log.seatChangesAfter(c.view.Applied.Index) {
		if claim := ledger.ClaimIn(c.log.at(index)); claim != nil {
			nodes = append(nodes, claim.Node)
		}
	}
	return slices.DeleteFunc(nodes, func(node string) bool { return node == "" }) // a vacant seat
}

func (c *Core) answered(name string) *peer {
	if p := c.peers.byName[name]; p != nil && !c.usurps(p, func(s ledger.Seat) bool { return s.Node == name }) &&
		c.reads.valid(p.status.GetEcho()) && p.status.Echo >= c.recovery.after && len(p.status.SeatNodes) > 0 {
		return p
	}
	return nil
}

func (c *Core) advanceRecovery() {
	r := &c.recovery
	r.asking, r.lacks = nil, ""
	// A seat whose node is retired or unknown cannot answer, yet may hold the only copy.
	add := func(nodes []string) {
		for _, name := range nodes[:min(len(nodes), maxSeatNodes)] {
			if name != c.Notary.Node && !slices.Contains(r.asking, name) {
				r.asking = append(r.asking, name)
			}
		}
	}
	seated := c.seatNodes()
	add(seated)
	for _, p := range c.peers.list {
		add([]string{p.name})
	}
	term, lowest, floor, complete := c.term, r.fence, c.log.last(), true
	var silent []string
	for i := 0; i < len(r.asking); i++ {
		p := c.answered(r.asking[i])
		if p == nil || p.status.Term < r.fence && !c.alive(p) {
			silent = append(silent, r.asking[i])
			continue
		}
		newer := p.status.SeatsAt > c.view.Seats.At // seats may have moved without this node's knowing
		if newer {
			add(p.status.SeatNodes)
		}
		// A seat that does not count yet may still vote, as one does that is below its floor.
		if newer || p.status.Member != 0 || slices.Contains(p.status.SeatNodes, p.name) {
			seated = append(seated, p.status.SeatNodes[:min(len(p.status.SeatNodes), maxSeatNodes)]...)
		}
		if p.status.Sole && p.status.Commit.GetIndex() > c.commit {
			complete = false // what it has yet to apply may list more mirrors
		}
		term, lowest = max(term, p.status.Term), min(lowest, p.status.Term)
		if floor.Before(p.held) {
			floor = p.held
		}
	}
	complete = complete && !c.awaitsSibling()
	if len(silent) > 0 {
		complete = complete && c.now >= r.impatientAt && !c.leaderAlive() && (c.TrustDisk || c.mayGoWithout(silent, seated))
	}
	if complete {
		r.lacks = c.lacksHistory(floor)
	}
	switch {
	case !complete || c.follower.fetching || r.lacks != "":
	case r.fence == 0 && len(r.asking) > 0:
		r.fence = term + 1
		c.oweEveryone()
	case lowest >= r.fence:
		member := c.view.Seats.OfNode(c.Notary.Node).Member
		c.Logger.Info("every node that it needs has answered; voting again", "member", member, "silent", silent)
		c.term = max(c.term, r.fence)
		r.restart()
		r.waitingAt = c.now
		// It may have voted in this term and forgotten, so it counts as having voted.
		c.becomeMember(member, member, floor)
		c.election.campaignAt = c.now + c.timing.trip + c.jitter(4*c.timing.trip)
	}
}

func (c *Core) describeRecovery(p *peer, s *wire.Status) {
	s.Recovering, s.Fence = c.recovery.after != 0, c.recovery.fence
	if p.status.GetRecovering() {
		s.SeatsAt, s.SeatNodes = max(c.view.Seats.At, c.log.lastSeatChange()), c.seatNodes()
	}
}

// onRecoveryStatus honours a fence, unless that would depose a working leader.
func (c *Core) onRecoveryStatus(p *peer) {
	if fence := p.status.Fence; fence > c.term && !c.led() && c.mayRaise(p, &p.limits.fencedAt) {
		c.raiseTerm(min(fence, c.term+maxTermJump))
	}
	if p.status.Fence > c.writer.heldTerm && c.term >= p.status.Fence && len(c.writer.pending) == 0 {
		c.write(Write{Sync: true}) // a mirror reaches terms without syncing
	}
	if c.recovery.after != 0 {
		c.advanceRecovery()
	}
}
