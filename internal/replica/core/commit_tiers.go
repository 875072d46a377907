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

// applied pairs an entry with the machine's position after it.
type applied struct{ index, position uint64 }

// maxWaiting bounds the sample, however long the pool runs on a bare majority.
const maxWaiting = 4096

// notePosition runs whenever an entry has been applied or certified.
func (cm *commitRule) notePosition() {
	cm.noteCertified()
	t, last := &cm.tiers, applied{cm.view.Applied.Index, cm.view.Position}
	if last.index <= cm.certified {
		t.position, t.waiting = max(t.position, last.position), nil
		return
	}
	for len(t.waiting) > 0 && t.waiting[0].index <= cm.certified {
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

// learnPosition takes the word of peers whose commits this log holds. A node that has gone
// on from an uncertified snapshot never saw the last certified entry applied.
func (cm *commitRule) learnPosition() {
	if cm.certified < cm.commit {
		told := cm.believed(func(p *peer) uint64 { return p.word.matched.position })
		cm.tiers.position = max(cm.tiers.position, min(told, cm.view.Position))
	}
}

func (cm *commitRule) certifiedThrough() uint64 {
	if cm.certified >= cm.commit && !cm.catchUp.fetching && !cm.halted() {
		return math.MaxUint64
	}
	return cm.tiers.position
}
