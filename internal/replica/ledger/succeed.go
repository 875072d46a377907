package ledger

import "github.com/airpact/airpact/internal/replica/wire"

// Succeed begins a new lineage, for a pool that has lost its majority for good. The machine's
// roster has been replaced outside the log, and each party's first node gets its seat. The lineage
// starts at a point that is later than any of the old one, and whose chain hash covers the state.
// It returns the header of a snapshot there, which nobody has signed.
func (l *Ledger) Succeed() *wire.Snapshot {
	l.updateRoster()
	state := l.machine.Hash()
	l.applied = NewEntry(l.applied, l.applied.Term+1, KindPayload, state[:]).Point
	l.recent, l.signedTerms = nil, 0
	clear(l.holdings) // The lost end of the log may have named other holders.
	l.setSeats(firstSeats(l.roster.Load()))
	l.seats.At = l.applied.Index
	return &wire.Snapshot{Version: uint32(l.gate.PoolVersion()), Certificate: l.statement(), Ledger: l.State()}
}
