package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueALateReportPutsALandedDroneBackInTheAir(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, 30*second), disc(1500, 1000, 30, 0, hour)))
	p.hover(f, 1000)
	p.tick(20 * second)
	require.True(t, p.report(f, 1500, 0, 20*second, true))
	p.report(f, 1000, 50, 0, false)
	p.tick(20*second + LinkLife)
	known.Issue(t, len(p.Hazards(f.ID)) == 0, "a parked drone has a hazard where it was before it landed")
}

func TestKnownIssueARoughPositionIsTakenAsExact(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	c, _ := p.Judge(f, Report{Point: at(1000, 1000), AltitudeM: 50, Time: t0, ErrorM: 200})
	p.must(Done, "a", c)
	known.Issue(t, p.refusesAt(1150, 1000), "a rival is cleared 150 m from a fix that is good to 200 m")
}
