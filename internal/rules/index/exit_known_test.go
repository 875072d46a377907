package index

import (
	"testing"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAnExitCrossesANarrowClosure(t *testing.T) {
	p := newPool(t)
	p.hover(p.fly("a", flight("f", disc(4500, 1000, 20, 0, hour))), 4500)
	p.file("a", restriction("strip", rectangle(4515, 0, 40, 2000, 0, hour)))
	v := p.Check("a", flight("f", run(4500, 1000, 4550, 1000, 0)[0], rectangle(4560, 970, 500, 60, 0, minute)))
	known.Issue(t, v.Outcome != Done, "a drone that only grazes a closed strip is cleared to its far side")
}

func TestKnownIssueAnIntentThatOverstaysGivesNoExit(t *testing.T) {
	p := newPool(t)
	p.activeIntent(0, minute)
	f := p.fly("a", flight("f", disc(1000, 1000, 5, minute, 2*minute)))
	p.tick(minute + 5*second)
	p.hover(f, 1000)
	v := p.Check("a", flight("f", run(1000, 1000, 1300, 1000, minute+5*second)...))
	known.Issue(t, v.Outcome == Done, "a drone in that hazard is refused the straight way out")
}
