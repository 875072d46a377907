// Package cadence has a node's periodic chores wake together.
//
// A node has about twenty of them, and most find nothing to do. Waking an idle process costs far more
// than that, so with a timer for each chore an idle node spends most of its time waking.
package cadence

import "time"

// Step is the spacing of the moments at which chores run.
const Step = 50 * time.Millisecond

// Last returns the latest shared moment. It keeps its monotonic reading.
func Last() time.Time {
	now := time.Now()
	return now.Add(now.Truncate(Step).Sub(now))
}

// Near returns the wait that ends at the shared moment nearest to d from now. That is within 25 ms
// of d, however the wall clock is set. A wait of under 50 ms is left as it is.
func Near(d time.Duration) time.Duration {
	if d < Step {
		return d
	}
	now := time.Now()
	return now.Add(d).Round(Step).Sub(now)
}

// After is time.After for a wait that Near may move.
func After(d time.Duration) <-chan time.Time { return time.After(Near(d)) }
