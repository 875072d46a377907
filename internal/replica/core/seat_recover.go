package core

// This file is how a seat returns when there is no leader.

import (
	"cmp"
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
// for those that seat_absent.go or holders_return.go spares:
//
//  1. It asks each for its term, and picks a target term above them all, and above any that it may have promised.
//  2. Each moves to that term, which voids anything still under way from older
//     terms, stores the seat's new tenure (seat_tenure.go), and says what it holds.
//  3. It resumes in that term, and backs no candidate with less than the most
//     that anyone answers for, which is its floor. It may have forgotten a doubt
//     (commit_settled.go), so it doubts every move that any of them doubts, or holds uncertified where this log does not.
//
// model/return.pml checks the rule.
type recovery struct {
	asking []string // whom it must hear from; empty unless it is recovering
	after  uint64   // answers count from this round on
	target uint64   // the term that all must reach; zero until all have answered once
	lacks  string   // why it may not vote although all have answered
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

func (r *recovery) restart() { r.asking, r.after, r.target, r.lacks = nil, 0, 0, "" }

// gaveUpLog has this node count for nothing until it has reached a floor, since it has dropped a log that ended in a term.
func (st *seating) gaveUpLog(floor ledger.Point, term uint64) {
	st.recovery.floor, st.recovery.gaveUp = floor, term
}

func (st *seating) beatRecovery() {
	r := &st.recovery
	if st.member == 0 || !st.log.last().Before(r.floor) || st.election.leaderAlive() {
		r.waitingAt = st.now
	}
	// If whoever held the floor has lost it since, no candidate can reach it: look again.
	unreachable := st.now-r.waitingAt > 10*st.timing.timeout
	looksAgain := unreachable && st.view.Seats.OfNode(st.Notary.Node).Member != 0
	if !st.seatState().mayRecover() && !looksAgain || st.view.Applied.Index < st.commit {
		r.restart()
		return
	}
	if r.after == 0 {
		r.after = st.reads.wantFresh()
	}
	st.advanceRecovery()
}

// seatNodes lists the nodes that hold a seat, or will if this log is committed, or may in a longer one (seat_announce.go).
func (st *seating) seatNodes() []string {
	seats, claimants := st.view.Seats.All(), st.claimants()
	nodes := make([]string, 0, len(seats)+len(claimants)+len(st.view.Heirs))
	for _, seat := range seats {
		nodes = append(nodes, seat.Node)
	}
	return slices.DeleteFunc(append(append(nodes, claimants...), st.view.Heirs...), func(node string) bool { return node == "" }) // a vacant seat
}

// claimants lists the nodes whose claims or announcements are in the log and not yet applied.
func (st *seating) claimants() (nodes []string) {
	for _, index := range st.log.seatChangesAfter(st.view.Applied.Index) {
		if claim := ledger.ClaimIn(st.log.at(index)); claim != nil {
			nodes = append(nodes, claim.Node)
		}
	}
	return nodes
}

// staying returns the seat nodes that have not departed. A peer may send any number of either.
func staying(seatNodes, departed []string) []string {
	departed = departed[:min(len(departed), maxSeatNodes)]
	return slices.DeleteFunc(slices.Clone(seatNodes[:min(len(seatNodes), maxSeatNodes)]), func(node string) bool { return slices.Contains(departed, node) })
}

func (st *seating) answered(name string) *peer {
	if p := st.peers.byName[name]; p != nil && !st.usurps(p, func(s ledger.Seat) bool { return s.Node == name }) &&
		st.reads.valid(p.status.GetEcho()) && p.status.Echo >= st.recovery.after && len(p.status.SeatNodes) > 0 {
		return p
	}
	return nil
}

// answersFor returns how much of a peer's log may have been committed with its help. A former seat can
// hold entries from after the end of its move. Those needed a majority of the new seats, and since it
// can no longer lead, a floor that only it had reached would never be reached.
func (p *peer) answersFor() ledger.Point {
	if !p.status.Sole && !slices.Contains(p.status.SeatNodes, p.name) && p.commit.Before(p.held) {
		return p.commit
	}
	return p.held
}

// floorStands reports whether a seat that votes has looked again, and found its floor still held. No other answer can lower it.
func (st *seating) floorStands() bool {
	return st.member != 0 && slices.ContainsFunc(st.recovery.asking, func(name string) bool {
		p := st.answered(name)
		return p != nil && st.alive(p) && !p.answersFor().Before(st.recovery.floor)
	})
}

// reached returns the latest target term for which a peer has done its part.
func (p *peer) reached() uint64 { return min(p.status.Term, p.status.SyncedTenure) }

// advanceRecovery works out whom this seat must hear from, and takes the next step once they have answered.
func (st *seating) advanceRecovery() {
	r := &st.recovery
	r.asking, r.lacks = nil, ""
	// A seat whose node is retired or unknown cannot answer, yet may hold the only copy.
	add := func(nodes []string) {
		for _, name := range nodes[:min(len(nodes), maxSeatNodes)] {
			if name != st.Notary.Node && !slices.Contains(r.asking, name) {
				r.asking = append(r.asking, name)
			}
		}
	}
	add(st.seatNodes())
	seated := staying(st.seatNodes(), st.departed())
	for _, p := range st.peers.list {
		add([]string{p.name})
	}
	term, lowest, floor, complete := max(st.term, st.tenures.since, st.holders.back.era.GetTerm()), r.target, st.log.last(), true
	var silent []string
	var moves []*wire.Doubt
	for i := 0; i < len(r.asking); i++ {
		p := st.answered(r.asking[i])
		if p == nil || p.reached() < r.target && !st.alive(p) {
			silent = append(silent, r.asking[i])
			continue
		}
		newer := p.status.SeatsAt > st.view.Seats.At // seats may have moved without this node's knowing
		if newer {
			add(p.status.SeatNodes)
		}
		// A seat that does not count yet may still vote, as one does that is below its floor.
		if newer || p.status.Member != 0 || slices.Contains(p.status.SeatNodes, p.name) {
			seated = append(seated, staying(p.status.SeatNodes, p.status.Departed)...)
		}
		if p.status.Sole && p.status.Commit.GetIndex() > st.commit {
			complete = false // what it has yet to apply may list more mirrors
		}
		term, lowest = max(term, p.status.Term), min(lowest, p.reached())
		moves = append(moves, st.movesToDoubt(p)...)
		if floor.Before(p.answersFor()) {
			floor = p.answersFor()
		}
	}
	complete = complete && !st.awaitsSibling()
	if len(silent) > 0 {
		impatient := st.now >= r.impatientAt && (!st.election.leaderAlive() || st.election.leaderIsStuck())
		spared := impatient && st.spares(silent, seated, floor)
		if impatient && !spared {
			st.commits.commitDeparture(silent)
		}
		complete = complete && spared
	}
	if complete {
		r.lacks = cmp.Or(st.lacksHistory(floor), st.lacksAnswers(floor))
	}
	switch {
	case !complete || st.catchUp.fetching || r.lacks != "":
	case r.target == 0 && len(r.asking) > 0:
		r.target = term + 1 + one(!st.Notary.Trusted)*maxPromiseLead
		if st.TrustDisk && len(silent) > 0 {
			// If the disk was wrongly trusted, a silent node may hold another history. Terms of its own tell the two apart.
			r.target += st.Rand.Uint64N((maxTermJump-maxPromiseLead)/ledger.TermStep-1) * ledger.TermStep
		}
		st.tenures.since = r.target
		st.oweEveryone()
	case lowest >= r.target:
		member := st.view.Seats.OfNode(st.Notary.Node).Member
		st.Logger.Info("every node that it needs has answered; voting again", "member", member, "silent", silent)
		st.term = max(st.term, r.target)
		st.farewell = farewell{}
		r.restart()
		r.waitingAt = st.now
		for _, d := range moves {
			if !st.TrustDisk && st.known.Has(d.GetParty()) { // No index that a liar names outlasts the first new entry.
				st.commits.doubt(d.Party, min(d.Index, floor.Index+1))
			}
		}
		// It may have voted in this term and forgotten, so it counts as having voted.
		st.becomeMember(member, member, floor)
		st.election.standAfter(st.timing.trip + st.jitter(4*st.timing.trip))
	}
}

// spares reports whether a recovery may end without the silent nodes.
func (st *seating) spares(silent, seated []string, floor ledger.Point) bool {
	if st.Witnessed {
		return st.holders.vouch(silent, floor)
	}
	return st.TrustDisk || st.mayGoWithout(silent, seated)
}

// chooseTargetAgain runs when the pool has opened an era, which the target must be in.
func (st *seating) chooseTargetAgain() { st.recovery.target = 0 }

// movesToDoubt lists the moves, known to a peer, that this seat may have dropped and forgotten. One that it holds it would doubt as it dropped it.
func (st *seating) movesToDoubt(p *peer) []*wire.Doubt {
	moves := p.status.Doubts
	if !st.log.has(p.held) && (p.status.SeatsAt != st.lastSeats() || !slices.Equal(p.status.SeatNodes, st.seatNodes())) {
		moves = slices.Concat(moves, p.status.Moves)
	}
	return moves[:min(len(moves), maxSeatNodes)]
}

func (st *seating) lastSeats() uint64 { return max(st.view.Seats.At, st.log.lastSeatChange()) }

func (st *seating) describeRecovery(p *peer, s *wire.Status) {
	s.Recovering, s.TargetTerm = st.recovery.after != 0, st.recovery.target
	if p.status.GetRecovering() {
		s.SeatsAt, s.SeatNodes, s.Departed = st.lastSeats(), st.seatNodes(), st.departed()
		s.SyncedTenure, s.Moves = st.syncedTenure(p), st.commits.uncertifiedMoves()
		st.describeLoss(s)
	}
}

// onRecoveryStatus moves to a recovering peer's target term, unless that would depose a working leader.
func (st *seating) onRecoveryStatus(p *peer) {
	if target := p.status.TargetTerm; target > st.term && (!st.election.led() || st.election.leaderIsStuck()) && st.election.mayRaise(p, &p.limits.targetAt) {
		st.raiseTerm(st.election.stepToward(target))
	}
	if p.status.TargetTerm > st.writer.heldTerm && st.term >= p.status.TargetTerm && len(st.writer.pending) == 0 {
		st.write(Write{Sync: true}) // a mirror reaches terms without syncing
	}
	if st.recovery.after != 0 {
		st.advanceRecovery()
	}
}
