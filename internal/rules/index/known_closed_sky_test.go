package index

import (
	"testing"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/charter"
)

func TestKnownIssueADroneUnderARestrictionGetsNoWayOut(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.SetInForce(5) })
	f := p.fly("a", flight("f", pad(0, 10*second), disc(1500, 1000, 500, 10*second, minute)))
	p.hover(f, 1000)
	p.file("a", restriction("fire", disc(1670, 1000, 800, 0, hour)))
	back := flight("f", pad(0, 10*second), rectangle(700, 980, 300, 40, 0, 30*second)).over(f)
	known.Issue(t, p.Check("a", back).Outcome == Done, "a drone may not turn back out of a restriction that has come over it")
}
