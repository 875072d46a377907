package core

// The holders let two nodes of a book go on without the third, even after they have rebooted.
//
// Say that A and B commit a write while C lags. The power fails, A never returns, and B comes back on
// an old disk. B and C cannot tell that from a run with no such write. So the pool's log is their
// witness (ledger/witness.go). It names the holders, which are the nodes that have every committed entry:
//
//  1. An entry is committed once a majority and all the holders have it. A node takes every seat for
//     a holder, unless it leads and the pool has accepted other holders from it in its own term.
//  2. A leader names only nodes that have all that is committed, and an entry of its term. Until the
//     pool has answered, it waits for the old holders and the new. The pool refuses an earlier term.
//  3. A node loses its seat only once the pool no longer names it, so that "every seat" covers the holders.
//     A leader therefore names no node whose seat an unapplied entry may already have taken.
//
// holders_choose.go and holders_stalling.go say whom a leader names, and holders_return.go how a node
// that has started uses the witness. model/witness/book_test.go checks the rules.
//
// Invariants:
//
//   - Every node that the pool names has acknowledged every committed entry, and has a seat.
//   - A node has at most one petition under way.

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

type holders struct {
	*Core
	naming naming
	back   comingBack

	asked *wire.Petition // under way, or nil
	askAt time.Duration  // when the next may go
	// carriedAt is when siblings were last offered as carriers of a petition.
	carriedAt time.Duration
	// flowedAt is when a commit last did not wait for a holder, or rose to flowedTo.
	flowedAt time.Duration
	flowedTo uint64
	// offeredAt is when this node last offered its seat because it keeps stalling.
	offeredAt time.Duration
}

// naming is what a leader knows of the holders. It is zero at any other node.
type naming struct {
	term, serial uint64
	// known says that the pool has accepted holders in this term. They are all among possible.
	known    bool
	possible []string
	accepted []string // those that the pool is sure to name
	proposed []string // in the last petition
	wanted   []string
	lags     map[string]*lag
	// choseAt is when this node last worked out wanted, and wokeAt when it last did so after it had missed a beat.
	choseAt, wokeAt time.Duration
}

func (hd *holders) checkInvariants() {
	assert(!hd.naming.known || hd.Witnessed, "only a book has holders")
}

// numberOf is how the pool's log names a node.
func numberOf(node string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(node))
	return h.Sum64() | 1<<63
}

// Holds reports whether the pool's answer, which may be nil, names a node as a holder.
func Holds(h *wire.Holding, node string) bool { return slices.Contains(h.GetHolders(), numberOf(node)) }

// knows reports whether this node knows which nodes the pool may name.
func (hd *holders) knows() bool { return hd.naming.known && hd.leading() && hd.naming.term == hd.term }

// awaits reports whether a commit needs a seat's node.
func (hd *holders) awaits(node string) bool {
	return !hd.knows() || slices.Contains(hd.naming.possible, node) || slices.Contains(hd.naming.wanted, node)
}

// confirmed returns how much of what a majority holds may be committed.
func (hd *holders) confirmed(held uint64) uint64 {
	if !hd.Witnessed {
		return held
	}
	for _, seat := range hd.view.Seats.Current {
		if hd.awaits(seat.Node) {
			held = min(held, hd.commits.acknowledgedAt(seat))
		}
	}
	move, next := hd.nextMove()
	unseated := func(seat ledger.Seat) bool { return hd.awaits(seat.Node) && !seats(next.Current, seat.Node) }
	if move != 0 && (next == nil || slices.ContainsFunc(hd.view.Seats.Current, unseated)) {
		return min(held, move-1)
	}
	return held
}

// nextMove returns the first unapplied entry that starts a change of seats, or zero, and the seats
// after it. Those depend on the roster just before it, so they are nil until that has been applied.
func (hd *holders) nextMove() (index uint64, next *ledger.Seats) {
	for _, index := range hd.log.seatChangesAfter(hd.view.Applied.Index) {
		e := hd.log.at(index)
		if len(e.Data) == 0 {
			continue
		}
		if hd.view.Applied.Index == index-1 {
			next, _ = hd.view.Seats.After(e, hd.view.Roster, hd.Notary)
		}
		return index, next
	}
	return 0, nil
}

// inheritsMove reports whether an earlier leader may have changed the seats in a way that this one has yet to learn.
func (hd *holders) inheritsMove() bool {
	changes := hd.log.seatChangesAfter(hd.view.Applied.Index)
	return len(changes) > 0 && hd.log.at(changes[0]).Term < hd.term
}

func seats(set []ledger.Seat, node string) bool {
	return slices.ContainsFunc(set, func(seat ledger.Seat) bool { return seat.Node == node })
}

// advance runs at each Flush, before the commit rule.
func (hd *holders) advance() {
	if !hd.Witnessed {
		return
	}
	hd.checkDisk()
	if !hd.leading() {
		hd.naming = naming{}
		return
	}
	if hd.naming.term != hd.term {
		hd.naming = naming{term: hd.term, lags: map[string]*lag{}}
	}
	hd.choose()
	hd.propose()
}

// propose asks the pool to name the wanted nodes, unless it does.
func (hd *holders) propose() {
	n := &hd.naming
	lacks := func(node string) bool {
		return hd.commits.acknowledgedAt(hd.view.Seats.OfNode(node)) < max(hd.commit, 1)
	}
	switch {
	case n.known && slices.Equal(n.accepted, n.wanted) && slices.Equal(n.possible, n.wanted):
		return
	case !hd.mayAsk():
		return
	case slices.ContainsFunc(n.wanted, lacks): // Commits wait for it meanwhile, so it soon has them all.
		return
	}
	n.serial++
	n.proposed = slices.Clone(n.wanted)
	n.accepted = slices.DeleteFunc(n.accepted, func(node string) bool { return !slices.Contains(n.proposed, node) })
	p := &wire.Petition{Term: hd.term, Serial: n.serial}
	for _, node := range n.proposed {
		p.Holders = append(p.Holders, numberOf(node))
		if !slices.Contains(n.possible, node) {
			n.possible = append(n.possible, node)
		}
	}
	hd.ask(p)
}

func (hd *holders) mayAsk() bool { return hd.asked == nil && hd.now >= hd.askAt }

func (hd *holders) ask(p *wire.Petition) {
	hd.asked, hd.askAt, hd.out.Petition = p, hd.now+hd.timing.heartbeat, p
	hd.out.Carriers = nil
	// A leader names holders only through its own copy of the pool, which tells it when an answer has been undone.
	if p.Serial != 0 || !hd.every(&hd.carriedAt, hd.timing.timeout) {
		return
	}
	for _, sibling := range hd.peers.list {
		if sibling.status != nil && hd.alive(sibling) {
			hd.out.Carriers = append(hd.out.Carriers, sibling.name)
		}
	}
}

// onAnswer takes what the pool held just after this node's petition. That is nil if
// the petition failed, in which case it may still land.
func (hd *holders) onAnswer(h *wire.Holding) {
	p, n := hd.asked, &hd.naming
	hd.asked = nil
	switch {
	case p == nil || h == nil || hd.halted():
	case p.Serial == 0:
		hd.onReturnAnswer(p, h)
	case !hd.leading() || p.Term != hd.term:
	case h.Term > hd.term: // A node began a recovery, and never reached this one.
		hd.raiseTerm(h.Term)
	case h.Serial != n.serial || !slices.Equal(h.Holders, p.Holders): // One of the two logs has gone back.
		n.serial = max(n.serial, h.Serial)
	default:
		hd.Logger.Info("the pool has logged the holders", "holders", n.proposed)
		n.known, n.accepted, n.possible = true, slices.Clone(n.proposed), slices.Clone(n.proposed)
		hd.oweEveryone()
	}
}

// forget has a leader name the holders again, and wait for every seat until it has.
func (hd *holders) forget() {
	hd.naming.known, hd.naming.accepted = false, nil
	hd.naming.serial++
}

// decides reports whether this node may commit what the others cannot, so that they wait for its word.
func (hd *holders) decides() bool {
	spared := func(seat ledger.Seat) bool { return !hd.awaits(seat.Node) }
	return hd.knows() && (hd.seatsMoving() || len(hd.view.Seats.Current) > 2) && slices.ContainsFunc(hd.view.Seats.Current, spared)
}

// named reports whether the pool names this node, as far as it has heard.
func (hd *holders) named() bool {
	if hd.leading() {
		return slices.Contains(hd.naming.accepted, hd.Notary.Node)
	}
	return hd.election.led() && hd.election.leader.status.Names
}

func (hd *holders) describe(p *peer, s *wire.Status) {
	if hd.Witnessed {
		s.Decides, s.Names, s.Blocked = hd.decides(), slices.Contains(hd.naming.accepted, p.name), hd.leading() && hd.blocked()
		s.Lacking, s.Damaged = hd.back.lacking, hd.back.damaged
	}
}
