package core

// This file is how uncommitted entries enter a seat's log among rivals.
//
// The leader signs the last point of each append, its head. A seat takes entries only
// as a run that ends in such a head, from the leader or from any peer that holds it.
// The library tells entries apart by term and index alone, which a liar can reuse, so
// it is given only runs that extend the log, and any other is written behind its back.
//
// Invariants:
//
//   - A seat's log only grows within a term. It is cut back only for a run that ends in
//     a later term, whose openings it has checked, or for committed entries (undo.go).
//   - It acknowledges only entries of the term that it is in.
//   - heads are in the log, in order. The newest is stored with the entries that it signs.

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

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
func (c *Core) headAt(index uint64) *wire.Head {
	if i := c.log.heads.from(index); i < len(c.log.heads) && c.log.heads[i].Point.Index == index {
		return c.log.heads[i]
	}
	point, _ := c.log.point(index)
	if c.Notary.Trusted || !c.leading() || point.Term != c.term {
		return nil
	}
	head := &wire.Head{Point: point.Wire(), Node: c.Notary.Node}
	head.Signature = c.Notary.Sign(c.Notary.Head(head.Point)).Signature
	c.log.keepHead(head)
	return head
}

// admitAppend reports whether the library may have the leader's append. A seat that
// has to refuse them all, as when they end in an earlier term, soon asks for a feed.
func (c *Core) admitAppend(w *wire.Raft) bool {
	previous, ok := c.log.point(w.Index)
	if c.Notary.Trusted || !ok || previous.Term != w.LogTerm {
		return true // Among rivals, the library takes no entries from this.
	}
	run := make([]*ledger.Entry, len(w.Entries))
	for i, e := range w.Entries {
		run[i] = ledger.NewEntry(previous, e.Term, uint8(e.Kind), e.Data)
		previous = run[i].Point
	}
	run = c.log.lacking(run)
	switch {
	case len(run) == 0:
		return true
	case run[0].Index <= c.log.last().Index:
		return c.takeRun(run, w.Head)
	case c.mayHold(run, w.Head):
		c.library.run, c.library.head = run, w.Head
		return true
	}
	return false
}

// takeRun writes a run into the log, if this seat may hold it.
func (c *Core) takeRun(run []*ledger.Entry, head *wire.Head) bool {
	run = c.log.lacking(run)
	if len(run) == 0 || !c.mayHold(run, head) {
		return false
	}
	c.appendEntries(slices.Clone(run), head, c.commit)
	c.prepare(run...)
	c.restartRaft()
	return true
}

// mayHold checks a run that follows from this log, and whose first entry the log lacks.
func (c *Core) mayHold(run []*ledger.Entry, head *wire.Head) bool {
	end, last := run[len(run)-1].Point, c.log.last()
	forward := run[0].Index > last.Index || end.Term > last.Term
	if last.Before(c.recovery.floor) && end.Term <= c.recovery.gaveUp {
		forward = false // It no longer knows what it acknowledged in that term.
	}
	if !forward || end.Term != c.term || ledger.PointOf(head.GetPoint()) != end || !ledger.Owns(head.Node, end.Term) {
		return false
	}
	if head.Node != c.election.proof.GetNode() || c.signer(c.Notary.Head(head.Point), head.Node, head.Signature) == "" {
		return false
	}
	parent, _ := c.log.point(run[0].Index - 1)
	for i, e := range run {
		// Earlier releases wrote terms that have no owner and no opening.
		if e.Term != parent.Term && e.Term >= ledger.TermStep && !c.opens(ledger.OpeningIn(e), e.Term, c.committed(), parent, run[:i]) {
			return false
		}
		parent = e.Point
	}
	return true
}
