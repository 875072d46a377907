package index

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// refusesSpot reports whether a rival is kept out of a cubic metre or so.
func (p pool) refusesSpot(xM, yM, altitudeM float64) bool {
	v := disc(xM, yM, 1, p.Now()-t0, p.Now()-t0+minute)
	v.FloorM, v.CeilingM = altitudeM, altitudeM+1
	return p.Check("b", flight("spot", v)).Outcome == Refused
}

func (p pool) reportRoughly(f *Entry, r Report) (needed bool) {
	r.Time = p.Present()
	c, needed := p.Judge(p.Get(f.ID), r)
	if needed {
		p.must(Done, "a", c)
	}
	return needed
}

func TestARoughPositionKeepsAllThatItAllows(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.hover(f, 1000)
	rough := Report{Point: at(1000, 1000), AltitudeM: 50, ErrorM: 200}
	require.True(t, p.reportRoughly(f, rough), "an exact place stands for no rough report")
	require.False(t, p.reportRoughly(f, rough))
	p.reload()
	require.True(t, p.refusesAt(1150, 1000))
	require.False(t, p.refusesAt(1400, 1000))
	require.Equal(t, Activated, p.Get(f.ID).State)
	p.tick(20 * second)
	p.hover(f, 1000)
	require.False(t, p.refusesAt(1150, 1000))
}

func TestARoughPositionThatItsPlanHoldsTakesNoMoreSky(t *testing.T) {
	for _, radiusM := range []float64{300, 700} {
		p := newPool(t)
		f := p.fly("a", flight("f", disc(1000, 1000, radiusM, 0, hour)))
		p.reportRoughly(f, Report{Point: at(880+radiusM, 1000), AltitudeM: 50, ErrorM: 100, HeightErrorM: 20})
		require.False(t, p.refusesSpot(1010+radiusM, 1000, 50))
	}
}

// The model is the promise itself: whatever the last report allows is refused, be it logged or not, cancelled or not.
func TestNobodyIsClearedWhereTheLastReportAllowsItsDroneToBe(t *testing.T) {
	for seed := range uint64(60) {
		p, r := newPool(t), rand.New(rand.NewPCG(seed, 0))
		f := p.fly("a", flight("f", pick(r, []geo.Volume{pad(0, hour)}, []geo.Volume{pad(15*minute, hour)}, []geo.Volume{disc(1000, 1000, 700, 0, hour)},
			[]geo.Volume{pad(0, 20*second), rectangle(900, 900, 600, 200, 0, hour)})...))
		xM, cancelAt := 1000.0, 1+r.Int64N(30)
		for step := range int64(20) {
			p.tick(2 * step * second)
			if step == cancelAt {
				p.must(Done, "a", &Close{ID: f.ID, State: Cancelled})
			}
			xM += pick(r, 0.0, 0, 10, 90)
			report := Report{Point: at(xM, 1000), AltitudeM: 50, Time: p.Present(), ErrorM: pick(r, 0.0, 0, 20, 90, 500), HeightErrorM: pick(r, 0.0, 0, 20, 300)}
			if step < cancelAt {
				p.reportRoughly(f, report)
			} else if c, needed := p.JudgeTrail(p.Trailing(f.ID), report); needed {
				p.must(Done, "a", c)
			}
			for range 4 {
				north, east := math.Sincos(2 * math.Pi * r.Float64())
				require.True(t, p.refusesSpot(xM+east*report.ErrorM, 1000+north*report.ErrorM, 50+pick(r, -1.0, 1)*report.HeightErrorM), "seed %d, step %d", seed, step)
			}
		}
		p.reload()
		require.NoError(t, p.Verify())
	}
}

func TestARoughHeightAtAHubClosesNoMoreGroundThanAnExactOne(t *testing.T) {
	for name, c := range map[string]struct {
		begins        int64
		xM, altitudeM float64
	}{
		"in its pad":     {0, 1000, 50},
		"early":          {15 * minute, 1000, 50},
		"under its pad":  {0, 1000, -30},
		"beside its pad": {0, 1050, 50},
	} {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(c.begins, hour)))
		p.reportRoughly(f, Report{Point: at(c.xM, 1000), AltitudeM: c.altitudeM, HeightErrorM: 40})
		require.True(t, p.refusesSpot(c.xM, 1000, c.altitudeM+40) && p.refusesSpot(c.xM, 1000, c.altitudeM-40), name)
		require.False(t, p.refusesAt(1200, 1000), name)
	}
}
