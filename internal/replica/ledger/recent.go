package ledger

// This file keeps a batch on the branch where it was made.
//
// A command is built on what its node has applied, and may name a position in that. After a fork
// the winning branch uses the same positions for other things, so the command would mean something
// else there. A node that has committed more than is certified therefore signs its commit point
// into each batch, as the anchor. The ledger voids a batch whose anchor is not in its own log.
//
// To tell, it remembers its recent entries, as part of the state that seats sign. It begins at the
// first opening that has a boot, so the logs of v0.4.0 and earlier replay to their old hashes.

import (
	"encoding/binary"
	"slices"

	"github.com/airpact/airpact/internal/replica/wire"
)

// keptChains is how many entries an anchor may be behind its batch: over ten seconds of the fastest log.
const keptChains = 1 << 15

// recent holds the short chain of each entry, through the last applied. Only the last keptChains count.
type recent []uint64

// ShortChain returns 64 bits of a point's chain.
func (p Point) ShortChain() uint64 { return binary.BigEndian.Uint64(p.Chain[:]) }

func (r recent) kept() recent { return r[max(0, len(r)-keptChains):] }

func (r recent) with(p Point) recent {
	if len(r) == 2*keptChains {
		r = slices.Clone(r.kept())
	}
	return append(r, p.ShortChain())
}

// remember notes an entry that is being applied.
func (l *Ledger) remember(e *Entry, opening *wire.Opening) {
	before := l.applied
	l.applied, l.terms = e.Point, l.terms.with(e.Point)
	if len(l.recent) == 0 && (opening.GetBoot() == 0 || e.Term == before.Term) {
		return
	}
	if len(l.recent) == 0 {
		l.recent = l.recent.with(before)
	}
	l.recent = l.recent.with(e.Point)
	if e.Term != before.Term {
		l.signedTerms = min(l.signedTerms+1, keptTerms)
	}
}

// anchored reports whether a batch has no anchor, or one that is a recent entry of this log.
func (l *Ledger) anchored(b *wire.Batch) bool {
	if b.Anchor == 0 {
		return true
	}
	kept, behind := l.recent.kept(), l.applied.Index-b.Anchor
	return b.Anchor < l.applied.Index && behind < uint64(len(kept)) && kept[len(kept)-1-int(behind)] == b.AnchorChain
}
