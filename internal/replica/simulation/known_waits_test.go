package simulation

// This file shows the stops that only an administrator ends, and what a wrong word of theirs costs.

import (
	"testing"

	"github.com/airpact/airpact/internal/base/known"
)

// The run in which the write was never made is the same to both nodes that are up.
func TestKnownIssueATrustedDiskThatWasPutBackLosesAnswers(t *testing.T) {
	f := newForgetting(t)
	old := f.forgetter.copyDisk(true)
	f.writeWithoutOutsider()
	f.holder.crash(false)
	f.judge.mayFork, f.judge.beyondBudget = true, true
	f.forgetter.trustDisk = true
	f.forgetter.rebootOn(old)
	known.Issue(t, !f.serves(f.outsider), "two seats went on without a write that had been answered")
}

// TestAnOldDiskWaitsForTheOnlyOtherHolder is the run that looks the same, and in which the book must wait.
func TestKnownIssueABookWaitsForItsOnlyOtherHolder(t *testing.T) {
	w, a, b, c := newBook(t)
	w.groups([]*node{a, b})
	w.requireHolders(a, b)
	a.crash(true)
	b.crash(true)
	b.start()
	clear(w.cut)
	known.Issue(t, w.serves(c), "two nodes with whole disks wait for the third")
}
