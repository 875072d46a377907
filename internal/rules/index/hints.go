package index

// Most plans overlap nothing, and finding that out is the costliest part of a write.
// So a node that has applied a commit tells its own provider's other nodes if it was
// alone: at its place in the log, the plan overlapped no entry and no claim at its least
// delay, and the search took no ticket and only its free work. They then search
// for nothing, and do not check its outlines again.
//
// That is a fact about the log, and the same at every node. A node that is told so
// wrongly accepts a plan that the others refuse, and fails the next checkpoint.

// Alone reports whether the verdict is that of a commit that was alone.
func (v *Verdict) Alone() bool { return v.alone }

// PrepareAlone is Prepare for a command whose verdict was Alone at another node.
func (x *Index) PrepareAlone(party string, command []byte) any {
	return x.readAhead(party, &Prepared{data: command, alone: len(command) > 0 && command[0] == Format})
}

// takeAlone gives a survey the result that its search would have.
func (v *survey) takeAlone() {
	v.alone, v.delay, v.shape = true, v.from, v.firstShape()
}

// noteAlone follows a search that is exact, and was made in line.
func (v *survey) noteAlone(free int64) {
	v.alone = len(v.hits) == 0 && v.delay == v.from && !v.full && v.meter.Spent() <= free
}
