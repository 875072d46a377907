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

// The drone flies east. Both devices say that they are source 1, and one's clock is 30 s slow.
func TestKnownIssueAReportFromAnEarlierPlaceFreesWhatASlowerClockReported(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.tick(minute)
	p.tell(f, 1800, Report{Source: 1, Time: t0 + 30*second})
	p.tick(minute + second)
	p.tell(f, 1000, Report{Source: 1, Time: t0 + 40*second})
	known.Issue(t, p.refusesAt(1800, 1000), "a rival is cleared onto a drone a second after its true report")
}

func TestKnownIssueADroneThatSaysGroundOnceGetsAHazard(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.tell(f, 1000, Report{})
	p.tick(second)
	p.tell(f, 1000, Report{OnGround: true})
	p.tick(2 * minute)
	known.Issue(t, len(p.Hazards(f.ID)) == 0, "a drone that has landed and been switched off has a hazard")
}
