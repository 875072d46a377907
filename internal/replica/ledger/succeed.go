package ledger

import "github.com/airpact/airpact/internal/replica/wire"

// Succeed begins a new history from a machine whose roster was replaced outside the log. Each
// party's first node has its seat. The history starts at a point that is later than any
// of the old one, and whose chain covers the state. Nobody has signed the snapshot's header.
func (l *Ledger) Succeed() *wire.Snapshot {
	l.updateRoster()
	state := l.machine.Hash()
	l.applied = NewEntry(l.applied, l.applied.Term+1, KindPayload, state[:]).Point
	l.seats = firstSeats(l.roster.Load())
	l.seats.At = l.applied.Index
	return &wire.Snapshot{Version: wire.Version, Certificate: l.statement(), Ledger: l.State()}
}
