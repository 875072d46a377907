package provider

// This file tells whether a declaration that was answered `majority` is in the present log.
//
// A fork undoes an operator's declaration, and the custodian declares the flight on the winning side. The flight's
// cursors then look as if the second had followed the first. Only the log's hash at the first one's place tells them
// apart, and a node that has gone on from a snapshot does not know that hash. So if another declaration is now the
// flight's last, the first counts as undone unless this node can prove that it stands.

import (
	"github.com/airpact/airpact/internal/provider/branch"
	"github.com/airpact/airpact/internal/rules/index"
)

// declaration is one that somebody was told of.
type declaration struct {
	// basis names the branch that had it. It is 0 once the declaration is certified.
	basis branch.Basis
	// cursor and seq are the flight's Declared and DeclaredIn after it. Earlier releases noted no seq for a custodian.
	cursor, seq uint64
}

// mayBeUndone reports whether a declaration must be taken as undone, given its flight as seen in this lineage.
func (h Lineage) mayBeUndone(proofs *branch.Proofs, d declaration, e *index.Entry) bool {
	if d.basis == 0 {
		return false
	}
	if d.basis.Seq() <= h.p.index.Seq() {
		if has, known := proofs.In(h.p.log, h.resets, e.ID, d.basis); known {
			return !has
		}
	}
	isLast := e.Declared == d.cursor && (d.seq == 0 || e.DeclaredIn == d.seq)
	return !isLast && !e.State.Closed()
}
