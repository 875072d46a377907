package index

// Finding what a plan overlaps is the costliest part of a write. So a node that has applied
// a commit gives its own provider's other nodes a Hint, if the search took no ticket and
// only its free work. They then search for nothing, and do not check its outlines again.
//
// A hint is a fact about the log, and the same at every node. A node that is given a wrong
// one accepts a plan that the others refuse, or the reverse, and fails the next checkpoint.

// Hint is what a commit's search found, at its place in the log.
type Hint uint8

// The hints. Zero is none.
const (
	// Alone says that the plan overlapped no entry and no claim, at its least delay.
	Alone Hint = 1 + iota
	// Blocked says that it had no window, and was refused for a conflict. The verdict of a node that is told so lists nothing.
	Blocked
)

// Hint returns the verdict's hint.
func (v *Verdict) Hint() Hint { return v.hint }

// useHint lets a hint stand in for the survey's search.
func (v *survey) useHint(hint Hint) {
	v.hinted, v.withinFree, v.delay, v.shape = hint, true, v.from, v.firstShape()
}

// hintFor returns the hint for a verdict that weighUp has reached, or zero.
func (f *filing) hintFor(v *Verdict) Hint {
	switch found := f.survey; {
	case !found.withinFree || len(f.Alternatives) > 0:
	case len(v.Conflicts) > 0 && found.window <= found.from: // A sweep may change the state, so no node may skip one: see solid.go.
		return Blocked
	case len(found.hits) == 0 && found.delay == found.from && !found.full:
		return Alone
	}
	return 0
}
