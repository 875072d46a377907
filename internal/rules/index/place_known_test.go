package index

import (
	"testing"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAFalseReportFreesATruePlace(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.hover(f, 1800)
	p.tick(30 * second)
	p.hover(f, 1000)
	known.Issue(t, p.refusesAt(1800, 1000), "a rival is cleared onto a drone whose one wrong fix it could have flown to")
}

func TestKnownIssueADroneThatIsSwitchedOffAsItLandsKeepsItsPlace(t *testing.T) {
	p := newPool(t)
	p.switchedOff()
	p.tick(3 * minute)
	known.Issue(t, !p.refusesAt(1000, 1000), "a drone that said `ground` once and was switched off blocks its pad")
}

func TestKnownIssueADroneThatBouncesAndFallsSilentGetsNoHazard(t *testing.T) {
	p := newPool(t)
	known.Issue(t, len(p.Hazards(p.overtakenGround(second/4).ID)) > 0, "a silent drone whose newest report is from the air has no hazard")
}

func TestKnownIssueAReportJustBeforeAChangeInAStallIsCalledAstray(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(-minute, hour)))
	p.must(Done, "a", flight("f", disc(3000, 1000, 30, 0, hour)).over(f).with(func(c *Commit) { c.Sent = t0 + 3*second }))
	p.tick(4 * second)
	known.Issue(t, p.reportOf(f, 1000, 1000, 50, 2*second).Course == inPlan, "a report from inside the plan of its time raises an alarm")
}
