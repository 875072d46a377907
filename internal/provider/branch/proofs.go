package branch

import (
	"sync"

	"github.com/airpact/airpact/internal/rules/index"
)

// Proofs remembers one basis for each flight that was found to be of the log, since the log soon forgets its hashes.
// A proof is good only in the lineage in which it was made. Any goroutine may use Proofs.
type Proofs struct{ byFlight sync.Map }

type proof struct {
	basis   Basis
	lineage uint64
}

// In is Basis.In for a flight's basis, but it still knows what it has once found in this lineage.
func (p *Proofs) In(log Log, lineage uint64, flight index.ID, basis Basis) (has, known bool) {
	has, known = basis.In(log)
	if has {
		p.byFlight.Store(flight, proof{basis, lineage})
	}
	if known {
		return has, true
	}
	kept, _ := p.byFlight.Load(flight)
	proved := kept == proof{basis, lineage}
	return proved, proved
}

// DropClosed forgets the proofs of the flights that have closed.
func (p *Proofs) DropClosed(x *index.Index) {
	for flight := range p.byFlight.Range {
		if e := x.Get(flight.(index.ID)); e == nil || e.State.Closed() {
			p.byFlight.Delete(flight)
		}
	}
}
