package index

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestKnownIssueOneFlickeringPlanRingsAHub(t *testing.T) {
	var flickers []geo.Volume
	for k := range int64(300) {
		flickers = append(flickers, ring(560, 70*k*second, (70*k+1)*second)...)
	}
	p := withHub(t)
	p.must(Refused, "b", flight("steady", ring(560, 0, 70*300*second)...))
	v := p.send("b", p.fresh(flight("flickering", flickers...)))
	known.Issue(t, v.Outcome == Refused, "a ring that stands for one second in each 70, for six hours, is %v", v.Outcome)
}

// Two small fields on opposite sides of a site hide under a tenth of its bearings.
func TestKnownIssueManyPadsRefuseASurveyThatKeepsClearOfThem(t *testing.T) {
	var survey []geo.Volume
	for k := range int64(600) {
		sin, cos := math.Sincos(float64(k))
		for _, eastM := range []float64{-1500, 1500} {
			survey = append(survey, rectangle(hubX+eastM+100*cos, hubY+100*sin, 100, 100, 6*k*second, 6*(k+1)*second))
		}
	}
	beside := func(pads int) *Verdict {
		p := newPool(t)
		for k := range pads {
			xM, yM := onRing(float64(k)/2, 300)
			p.putPad(Created, "a", padAt(k, xM, yM))
		}
		return p.send("b", p.fresh(flight("survey", survey...)))
	}
	require.Equal(t, Created, beside(1).Outcome)
	known.Issue(t, !beside(24).PadsHemmed, "a survey is said to hem in 24 pads, since the work of judging it ran out")
}

func TestKnownIssuePatrolsNearOnePadCloseTheGroundNearEveryPad(t *testing.T) {
	p := withHub(t)
	p.putPad(Created, "a", padAt("far", hubX, hubY+20_000))
	inspection := flight("inspection", disc(hubX+1500, hubY+20_000, 50, hour, 2*hour))
	require.Equal(t, Done, p.Check("b", inspection).Outcome)
	for n := range int64(1100) {
		p.state.Load().accounts["b"].tolls = tolls{}
		p.send("b", p.fresh(flight(n, disc(hubX+1000, hubY+float64(n%2*300), 50, n/2*hour, n/2*hour+30*minute))))
	}
	known.Issue(t, !p.Check("b", inspection).PadsHemmed, "a plan 20 km from the patrols is said to hem in a pad")
}

func TestKnownIssueOverlappingVolumesCountTwiceTowardTheAreaThatMayOutrank(t *testing.T) {
	p := newPool(t)
	p.file("b", flight("parcel", disc(5000, 5000, 30, 0, hour)))
	var search []geo.Volume
	for k := range int64(20) {
		search = append(search, disc(5000+float64(k), 5000, 1000, k*minute, (k+1)*minute))
	}
	require.Equal(t, Done, p.Check("a", p.keyed(flight("whole", disc(5000, 5000, 1100, 0, 20*minute)).priority(100))).Outcome)
	v := p.Check("a", p.keyed(flight("search", search...).priority(100)))
	known.Issue(t, v.Outcome != OverQuota, "an emergency that lies within 4 km² is refused: %s", v.Reason)
}
