package ledger

// This file holds what a leader signs about its log, and the proof that it signed two.

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/wire"
)

// TermStep is the distance between one node's terms. Among rivals a term is tied to its
// node as a member id is, which Owns checks. Earlier releases' terms are all below it.
const TermStep = 1 << nodeBits

// NextTerm returns the first term after another that a node owns.
func NextTerm(node string, after uint64) uint64 {
	term := memberID(max(1, after>>nodeBits), node)
	if term <= after {
		term += TermStep
	}
	return term
}

// Head states that the signer, as the leader of a point's term, has that log.
func (n Notary) Head(p *wire.Point) Statement {
	return n.statement("head", []uint64{p.GetTerm(), p.GetIndex()}, PointOf(p).Wire().Chain)
}

// Promise states that the signer has reached a term, and what it then held.
func (n Notary) Promise(p *wire.Promise) Statement {
	h := PointOf(p.GetHead())
	return n.statement("promise", []uint64{p.GetTerm(), p.GetMember(), h.Term, h.Index}, h.Chain[:])
}

// TrimHead copies a validly signed head without any padding that its sender added.
func TrimHead(h *wire.Head) *wire.Head {
	return &wire.Head{Point: PointOf(h.Point).Wire(), Node: h.Node, Signature: slices.Clip(h.Signature)}
}

// TrimPromise does the same for a promise.
func TrimPromise(p *wire.Promise) *wire.Promise {
	return &wire.Promise{Term: p.Term, Node: p.Node, Member: p.Member, Head: PointOf(p.Head).Wire(), Signature: p.Signature}
}

// OpeningIn returns the unchecked opening in a term's first entry, or nil.
func OpeningIn(e *Entry) *wire.Opening {
	var payload wire.Payload
	if e.Kind != KindPayload || payload.UnmarshalVT(e.Data) != nil {
		return nil
	}
	return payload.Opening
}

// Convicts returns the party that a proof shows to have signed two histories in one term, or "".
func (n Notary) Convicts(r *Roster, f *wire.Fork) string {
	low, high := PointOf(f.GetLow().GetPoint()), PointOf(f.GetHigh().GetPoint())
	if f.GetLow() == nil || f.High == nil || low.Term != high.Term || f.Low.Node != f.High.Node || !Owns(f.Low.Node, low.Term) {
		return ""
	}
	// The log under the high head has another entry than the low head names.
	at := PointOf(&wire.Point{Term: low.Term, Index: low.Index, Chain: f.Chain})
	if at == low {
		return ""
	}
	for _, e := range f.Entries {
		at = NewEntry(at, e.GetTerm(), uint8(e.GetKind()), e.GetData()).Point
	}
	if at != high || n.Signer(r, n.Head(f.High.Point), f.High.Node, f.High.Signature) == "" {
		return ""
	}
	return n.Signer(r, n.Head(f.Low.Point), f.Low.Node, f.Low.Signature)
}
