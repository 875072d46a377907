package index

import (
	"testing"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueARoughPositionIsTakenAsExact(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	c, _ := p.Judge(f, Report{Point: at(1000, 1000), AltitudeM: 50, Time: t0, ErrorM: 200})
	p.must(Done, "a", c)
	known.Issue(t, p.refusesAt(1150, 1000), "a rival is cleared 150 m from a fix that is good to 200 m")
}
