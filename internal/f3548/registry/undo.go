package registry

import (
	"hash/maphash"

	"github.com/airpact/airpact/internal/f3548/wire"
	"github.com/airpact/airpact/internal/index"
)

// maxEchoes bounds a node's memory of verdicts that a late try could undo.
const maxEchoes = 1 << 16

// echo names such a verdict. Like the index's own, echoes are advice for this node's proposals.
type echo struct {
	id     index.ID
	undoes index.Undoing
	// request is the fingerprint of what was refused, or 0 for anything.
	request uint64
}

var echoSeed = maphash.MakeSeed()

// fingerprint covers what is the same in each try of a request.
func fingerprint(c *wire.Command) uint64 {
	return maphash.Bytes(echoSeed, Encode(&wire.Command{Manager: c.Manager, Version: c.Version, Action: c.Action}))
}

// note takes in the result of a command that has passed the fence.
func (c *command) note(r *Result) {
	m := c.machine
	if c.party != m.provider || r.Outcome == Again {
		return
	}
	if r.Outcome != Done {
		m.echoes.Add(echo{c.id, index.UndoesRefusal, 0}, r.Passed)
		m.echoes.Add(echo{c.id, index.UndoesRefusal, fingerprint(c.Command)}, r.Passed)
	}
	if (c.GetDeleteReference() != nil || c.GetDeleteSubscription() != nil) && (r.Outcome == Done || r.Outcome == NotFound) {
		m.echoes.Add(echo{c.id, index.UndoesWithdrawal, 0}, r.Passed)
	}
}

// Undoes says what a command of this provider's might undo, by the verdicts that this node
// has lately applied. A command whose basis is below one of them is left to the fence.
func (m *Machine) Undoes(c *wire.Command) index.Undoing {
	id := index.ID(c.Id)
	withdrawnAt, withdrawn := m.echoes.Peek(echo{id, index.UndoesWithdrawal, 0})
	refusedAt, refused := m.echoes.Peek(echo{id, index.UndoesRefusal, 0})
	switch {
	case c.Basis < max(withdrawnAt, refusedAt):
		return index.UndoesNothing
	case withdrawn && c.Version == "":
		return index.UndoesWithdrawal
	case refused && m.echoes.Contains(echo{id, index.UndoesRefusal, fingerprint(c)}):
		return index.UndoesRefusal
	}
	return index.UndoesNothing
}
