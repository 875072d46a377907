package index

import (
	"testing"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueAnActivatedFlightIsNotWarnedOfADroneThatLingers(t *testing.T) {
	p := newPool(t)
	next := p.fly("b", flight("next", pad(30*second, minute)))
	p.lingering()
	p.tick(30 * second)
	known.Issue(t, len(p.Standing(next).Flags) > 0, "a flight enters the place of a drone that has been silent for 30 s, with no flag")
}

func TestKnownIssueAFalseReportFreesATruePlace(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.hover(f, 1800)
	p.report(f, 1800, 50, second, true)
	known.Issue(t, p.refusesAt(1800, 1000), "a rival is cleared onto a drone that said `ground` once in the air")
}

func TestKnownIssueAFalseFirstFixKeepsATrueDroneInDoubt(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.hover(f, 5900)
	for now := second; now <= 20*second; now += second {
		p.tick(now)
		p.hover(f, 1000)
	}
	known.Issue(t, p.Get(f.ID).State == Activated, "20 true reports do not outweigh one false fix")
}

func TestKnownIssueADroneThatIsSwitchedOffAsItLandsGetsAHazard(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.report(f, 1000, 5, 0, false)
	p.tick(second)
	p.report(f, 1000, 5, second, true)
	p.tick(3 * minute)
	known.Issue(t, len(p.Hazards(f.ID)) == 0, "a drone that said `ground` once and was switched off has a hazard")
}
