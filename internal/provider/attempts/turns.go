package attempts

import "github.com/airpact/airpact/internal/provider/turns"

// Turns returns the node's one line, which raw reservations and standard intents share.
func (p *Proposer) Turns() *turns.Line {
	p.turnsMade.Do(func() { p.turns = turns.New(p.Provider, p.Index) })
	return p.turns
}
