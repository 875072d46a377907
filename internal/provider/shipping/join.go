package shipping

// This file carries a backup across a rolling restart.
//
// Each node that starts begins a run, whose whole book may take an hour to send. If all three restart within
// that hour, no run with a whole book goes on. But the new runs have every write since their openings, and
// a write does not depend on what it replaces. So they can be applied to any sibling's copy from after the opening.
// That repeats some writes, and the result is a true moment only once it has passed the copy's own.

import (
	"maps"
	"slices"
)

// joinRuns returns the chains that go on from those given into runs with no whole book. Each of
// openings is such a run's opening and its changes. Each is joined to one chain of each node, in case one is flawed.
func joinRuns(chains, openings []chain) (joined []chain) {
	slices.SortFunc(openings, func(a, b chain) int { return byMoment(a.last(), b.last()) })
	for _, next := range openings {
		shortest := map[string]chain{}
		for _, base := range slices.Concat(chains, joined) {
			c, fits := base.join(next)
			other, has := shortest[base.last().node]
			if fits && (!has || len(c.objects) < len(other.objects)) {
				shortest[base.last().node] = c
			}
		}
		joined = slices.AppendSeq(joined, maps.Values(shortest))
	}
	return joined
}

// join leaves c at its first true moment that has all the writes before next's opening.
//
// A node reads its position after a barrier, and then takes the writes. So a moment has all of the log up to its
// own position, and none beyond the position of the moment after it. That is why c's last object will not do.
func (c chain) join(next chain) (_ chain, fits bool) {
	from := max(next.objects[0].position, c.trueFrom)
	for i, after := range c.objects[1:] {
		if o := c.objects[i]; o.run == c.last().run && o.position >= from {
			return chain{slices.Concat(c.objects[:i+1], next.objects), after.position}, next.last().position >= after.position
		}
	}
	return chain{}, false
}
