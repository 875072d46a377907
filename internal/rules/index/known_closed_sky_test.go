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

func TestKnownIssueAFlightFiledAfterItsTakeOffIgnoresAClosedPad(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.SetInForce(5) })
	p.tick(minute)
	p.file("a", restriction("fire", pad(minute, hour)))
	late := flight("f", pad(0, 20*second), disc(3000, 1000, 30, 20*second, 2*minute))
	known.Issue(t, p.Check("a", late).Outcome != Done, "a flight that has not taken off is cleared from a closed pad")
}

func TestKnownIssueAnActivatedFlightThatNeverLeftIsRefiledOutOfAClosedPad(t *testing.T) {
	p := newPool(t)
	order := func() *Commit { return flight("order", pad(0, 20*second), disc(3000, 1000, 30, 20*second, 10*minute)) }
	f := p.fly("a", order())
	p.file("a", restriction("fire", pad(0, 30*minute)))
	p.tick(minute)
	p.report(f, 1000, 0, minute, true)
	again := order().window(hour).over(p.Get(f.ID))
	again.Key = p.Key(again)
	v := p.send("a", p.fresh(again))
	known.Issue(t, !v.Outcome.OK() || v.Delay >= 30*minute, "it is granted a take-off that is over, while its drone stands in the restriction")
}
