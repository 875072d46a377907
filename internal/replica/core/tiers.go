package core

// This file tells the machine's users how much of what they see is certified. They
// know nothing of entries, so it speaks in the machine's own positions.
//
// Invariant: position never names a state that an uncertified entry led to. It may
// lag, so that something certified is for a moment not yet called so.

import (
	"math"
	"slices"
)

type tiers struct {
	position uint64    // of the machine, after some certified entry
	waiting  []applied // a sample of the applied entries that are not certified, in order
}

type applied struct{ index, position uint64 }

// maxWaiting bounds the sample, however long the pool runs on a bare majority.
const maxWaiting = 4096

// notePosition runs whenever an entry has been applied or certified.
func (c *Core) notePosition() {
	t, last := &c.tiers, applied{c.view.Applied.Index, c.view.Position}
	if last.index <= c.certified {
		t.position, t.waiting = max(t.position, last.position), nil
		return
	}
	for len(t.waiting) > 0 && t.waiting[0].index <= c.certified {
		t.position, t.waiting = max(t.position, t.waiting[0].position), t.waiting[1:]
	}
	if len(t.waiting) == maxWaiting {
		keep := false
		t.waiting = slices.DeleteFunc(t.waiting, func(applied) bool { keep = !keep; return !keep })
	}
	if n := len(t.waiting); n == 0 || t.waiting[n-1].index < last.index {
		t.waiting = append(t.waiting, last)
	}
}

// CertifiedThrough returns the machine's last certified position, or the largest
// number if every entry that has been handed to the machine is certified.
func (c *Core) CertifiedThrough() uint64 {
	if c.certified >= c.commit && !c.follower.fetching && !c.halted() {
		return math.MaxUint64
	}
	return c.tiers.position
}
