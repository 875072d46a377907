package core

// Ordering gets each command into the log once, and keeps a liar's entries out of a seat's.
//
// A node signs its commands in batches, and offers them until they are applied (order_propose.go).
// The leader appends them (order_intake.go) at each party's pace (order_share.go), and is
// watched for leaving any out (order_relay.go).
// No message reaches the Raft library unchecked (order_guard.go).
//
// This file is how uncommitted entries enter a seat's log among rivals. The leader signs the
// last point of each append, its head. A seat takes entries only as a run that ends in such a
// head, from the leader or from any peer that holds it. The library tells entries apart by term
// and index alone, which a liar can reuse, so it is given only runs that extend the log, and
// any other is written behind its back.
//
// Invariants:
//
//   - A submitted command gets exactly one result, and is applied at most once.
//   - A seat's log only grows within a term. It is cut back only for a run that ends in
//     a later term, whose openings it has checked, or for committed entries (catchup_undo.go).
//   - It acknowledges only entries of the term that it is in.
//   - Every signed head that it keeps is in the log. The newest is stored with the entries that it signs.

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

type ordering struct {
	*Core
	proposer proposer
	intake   intake
	waste    waste
	shares   map[string]*share // by party; nil until the machine has counted some work
}

func (od *ordering) checkInvariants() {
	last, heads := od.log.last(), od.log.heads
	assert(len(od.proposer.queue) <= od.proposer.count && od.proposer.bytes >= 0, "no command gets two results")
	assert(last.Term <= od.term, "no entry is of a later term than the node")
	assert(len(heads) == 0 || heads[len(heads)-1].Point.Index <= last.Index, "every head is in the log")
}

func (od *ordering) beat() {
	od.beatProposer()
	od.beatIntake()
	od.beatWatches()
	od.beatWaste()
}

// leaderChanged starts afresh with a new leader.
func (od *ordering) leaderChanged(term uint64) {
	od.intake, od.waste.lasted = intake{}, 0
	if od.log.last().Term >= term {
		od.missedEntries()
	}
	od.offerAgain()
}

// heads holds the signed heads of the log that is in memory.
type heads []*wire.Head

// from returns the place of the first head at or after an index.
func (h heads) from(index uint64) int {
	i, _ := slices.BinarySearchFunc(h, index, func(head *wire.Head, index uint64) int { return cmp.Compare(head.Point.Index, index) })
	return i
}

// newestOf returns the last head of a term or an earlier one, or nil.
func (h heads) newestOf(term uint64) *wire.Head {
	i, _ := slices.BinarySearchFunc(h, term, func(head *wire.Head, term uint64) int { return int(2*one(head.Point.Term > term)) - 1 })
	if i == 0 {
		return nil
	}
	return h[i-1]
}

func (l *log) keepHead(head *wire.Head) {
	if head == nil || !l.has(ledger.PointOf(head.Point)) {
		return
	}
	if i := l.heads.from(head.Point.Index); i == len(l.heads) || l.heads[i].Point.Index != head.Point.Index {
		l.heads = slices.Insert(l.heads, i, ledger.TrimHead(head))
	}
}

// headAt returns the signed head at an index, if this node holds one or, as leader, can make one.
func (od *ordering) headAt(index uint64) *wire.Head {
	if i := od.log.heads.from(index); i < len(od.log.heads) && od.log.heads[i].Point.Index == index {
		return od.log.heads[i]
	}
	point, _ := od.log.point(index)
	if od.Notary.Trusted || !od.leading() || point.Term != od.term {
		return nil
	}
	head := &wire.Head{Point: point.Wire(), Node: od.Notary.Node}
	head.Signature = od.Notary.Sign(od.Notary.Head(head.Point)).Signature
	od.log.keepHead(head)
	return head
}

// admitAppend reports whether the library may have the leader's append. A seat that
// has to refuse them all, as when they end in an earlier term, soon asks for a feed.
func (od *ordering) admitAppend(w *wire.Raft) bool {
	previous, ok := od.log.point(w.Index)
	if od.Notary.Trusted || !ok || previous.Term != w.LogTerm {
		return true // Among rivals, the library takes no entries from this.
	}
	run := make([]*ledger.Entry, len(w.Entries))
	for i, e := range w.Entries {
		run[i] = ledger.NewEntry(previous, e.Term, uint8(e.Kind), e.Data)
		previous = run[i].Point
	}
	run = od.log.lacking(run)
	switch {
	case len(run) == 0:
		return true
	case run[0].Index <= od.log.last().Index:
		return od.takeRun(run, w.Head)
	case od.mayHold(run, w.Head):
		od.library.run, od.library.head = run, w.Head
		return true
	}
	return false
}

// takeRun writes a run into the log, if this seat may hold it.
func (od *ordering) takeRun(run []*ledger.Entry, head *wire.Head) bool {
	run = od.log.lacking(run)
	if len(run) == 0 || !od.mayHold(run, head) {
		return false
	}
	od.appendEntries(slices.Clone(run), head, od.commit)
	od.prepare(run...)
	od.restartRaft()
	return true
}

// mayHold checks a run that follows from this log, and whose first entry the log lacks.
func (od *ordering) mayHold(run []*ledger.Entry, head *wire.Head) bool {
	end, last := run[len(run)-1].Point, od.log.last()
	forward := run[0].Index > last.Index || end.Term > last.Term
	if last.Before(od.seating.recovery.floor) && end.Term <= od.seating.recovery.gaveUp {
		forward = false // It no longer knows what it acknowledged in that term.
	}
	if !forward || end.Term != od.term || ledger.PointOf(head.GetPoint()) != end || !ledger.Owns(head.Node, end.Term) {
		return false
	}
	if head.Node != od.election.proof.GetNode() || od.election.signer(od.Notary.Head(head.Point), head.Node, head.Signature) == "" {
		return false
	}
	parent, _ := od.log.point(run[0].Index - 1)
	for i, e := range run {
		// Earlier releases wrote terms that have no owner and no opening.
		if e.Term != parent.Term && e.Term >= ledger.TermStep && !od.election.opens(ledger.OpeningIn(e), e.Term, od.committed(), parent, run[:i]) {
			return false
		}
		parent = e.Point
	}
	return true
}
