package core

// This file keeps the lead from a node whose machine keeps stalling, while a majority of seats are far steadier.
// Followers would give such a leader up too, but only for a long stall, and they grow more patient each time.

import (
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// stepDownEvery is long because the steady seats may not hear each other, and this one is then elected again.
const stepDownEvery = 30 * time.Second

// stallsAmongSteady reports whether a majority of seats could lead better than this one.
func (el *election) stallsAmongSteady() bool {
	if !el.stalled.Stalling {
		return false
	}
	return el.quorum(ledger.Majority, 0, func(p *peer) uint64 { return one(el.stallsMoreThan(p) && !p.status.Leaving) }) == 1
}

// beatStalling leaves a move of seats to end first, since nobody can stand until it has.
func (el *election) beatStalling() {
	if !el.leading() || el.seatsMoving() {
		return
	}
	if el.stallsAmongSteady() && el.every(&el.steppedDownAt, stepDownEvery) {
		el.resign("its machine keeps stalling, and most others do not")
	}
}
