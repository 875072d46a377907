package ledger

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/wire"
)

// Terms outlines the applied log: the first known entry of each recent term, oldest first. It
// has a chain only if it is known to be the term's very first. The outline outlasts the entries, so that a node
// can still tell that a peer's log is not a start of its own. It is immutable. Seats sign it, but for the
// terms of v0.4.0 and earlier, so it survives a snapshot from a rival.
type Terms []Point

const keptTerms = 1024

// with returns the outline once an entry has been applied.
func (t Terms) with(p Point) Terms {
	if len(t) > 0 && t[len(t)-1].Term == p.Term {
		return t
	}
	return slices.Concat(t[max(0, len(t)+1-keptTerms):], Terms{p})
}

// At returns the first known entry of an applied entry's term, or zero if that is from before the outline.
func (t Terms) At(index uint64) Point {
	for _, first := range slices.Backward(t) {
		if first.Index <= index {
			return first
		}
	}
	return Point{}
}

// Forgets reports whether so many terms have followed an entry that its own has left the outline.
func (t Terms) Forgets(index uint64) bool { return len(t) == keptTerms && index < t[0].Index }

// Wire encodes the outline.
func (t Terms) Wire() (points []*wire.Point) {
	for _, first := range t {
		points = append(points, first.Wire())
	}
	return points
}

// UnsignedTerms returns the part of the outline that State leaves out.
func (l *Ledger) UnsignedTerms() Terms { return l.terms[:len(l.terms)-l.signedTerms] }

func termsOf(head *wire.Snapshot) (t Terms) {
	for _, first := range slices.Concat(head.Terms, head.Ledger.Terms) {
		t = t.with(PointOf(first))
	}
	last := PointOf(head.Certificate.Point)
	return t.with(Point{Term: last.Term, Index: last.Index})
}
