package registry

import (
	"hash/maphash"

	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// This file gives standard commands the index's echoes, which keep a late try from undoing an answer.

var echoSeed = maphash.MakeSeed()

// fingerprint covers what is the same in each try of a request.
func fingerprint(c *wire.Command) uint64 {
	return maphash.Bytes(echoSeed, Encode(&wire.Command{Manager: c.Manager, Version: c.Version, Action: c.Action}))
}

// FenceOf returns the command that stands for c, if its node refuses it.
func FenceOf(c *wire.Command) *wire.Command {
	return &wire.Command{Manager: c.Manager, Version: c.Version, Action: &wire.Command_Fence{Fence: &wire.Fence{}}}
}

// note remembers a result that a late try could undo.
func (c *command) note(r *Result) {
	m := c.machine
	if c.party != m.provider || r.Outcome == Again {
		return
	}
	if r.Outcome != Done {
		m.index.NoteEcho(c.party, index.Echo{ID: c.id, Undoes: index.UndoesRefusal}, r.Passed)
		m.index.NoteEcho(c.party, index.Echo{ID: c.id, Undoes: index.UndoesRefusal, Request: fingerprint(c.Command)}, r.Passed)
	}
	if (c.GetDeleteReference() != nil || c.GetDeleteSubscription() != nil) && (r.Outcome == Done || r.Outcome == NotFound) {
		m.index.NoteEcho(c.party, index.Echo{ID: c.id, Undoes: index.UndoesWithdrawal}, r.Passed)
	}
}

// Undoes says what a command of this provider's might undo, by the verdicts that this node
// has lately applied. A command whose basis is below one of them is left to the fence.
func (m *Machine) Undoes(c *wire.Command) index.Undoing {
	echoed := func(undoes index.Undoing, request uint64) uint64 {
		return m.index.Echoed(m.provider, index.Echo{ID: index.ID(c.Id), Undoes: undoes, Request: request})
	}
	withdrawnAt, refusedAt := echoed(index.UndoesWithdrawal, 0), echoed(index.UndoesRefusal, 0)
	switch {
	case c.Basis < max(withdrawnAt, refusedAt):
		return index.UndoesNothing
	case withdrawnAt > 0 && c.Version == "":
		return index.UndoesWithdrawal
	case refusedAt > 0 && echoed(index.UndoesRefusal, fingerprint(c)) > 0:
		return index.UndoesRefusal
	// A fence does not say which write it stands for. It holds up no word that a drone has strayed.
	case refusedAt > 0 && c.GetPutReference() != nil && index.State(c.GetPutReference().State) < index.Nonconforming &&
		echoed(index.UndoesRefusal, fingerprint(FenceOf(c))) > 0:
		return index.UndoesRefusal
	}
	return index.UndoesNothing
}
