package registry

// A subscriber finds out that it has missed a change by a gap in its notification index. After a fork, the
// branch that stands counts on from where the two parted, so it would use the undone branch's numbers again.
// A node that has undone entries therefore has every index skip a number above any that it had counted.

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/standard/tally"
)

// skipIndex gives a provider no new power, since any of its wide changes is counted as widely.
func (c *command) skipIndex(s *state) *Result {
	if s.subscriptions.Len() > 0 {
		world := geo.Box{}.Grown(math.MaxFloat64)
		s.tally.Change(tally.Scope{Box: world, Start: geo.Always, End: geo.Forever, Topics: tally.Intents | tally.Constraints}, world, nil)
	}
	return &Result{Outcome: Done}
}
