package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

// roughly reports from 50 m up, and returns whether that needed a write.
func (p pool) roughly(f *Entry, xM, acrossM, heightM float64) bool {
	c, needed := p.Judge(p.Get(f.ID), Report{Point: at(xM, 1000), AltitudeM: 50, Time: p.Present(), ErrorM: acrossM, HeightErrorM: heightM})
	if needed {
		p.must(Done, "a", c)
	}
	return needed
}

func (p pool) refusesEmergencyAt(xM, altitudeM float64) bool {
	v := disc(xM, 1000, 1, p.Present()-t0, p.Present()-t0+second)
	v.FloorM, v.CeilingM = altitudeM, altitudeM+1
	return len(p.Check("b", flight("emergency", v).priority(100)).Conflicts) > 0
}

func TestARoughReportKeepsEveryPositionThatItAllows(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for name, xM := range map[string]float64{"in the plan": 1000, "near it": 1050, "off it": 3000, "in a wide volume": 10_400} {
			p := newPool(t, version)
			f := p.fly("a", flight("f", pad(0, 2*hour), disc(9000, 1000, 1500, 0, hour)))
			p.roughly(f, xM, 3, 0)
			state := p.Get(f.ID).State
			p.tick(second)
			p.roughly(f, xM, 400, 150)
			p.reload()
			require.Equal(t, gated, p.refusesEmergencyAt(xM+395, 195), name)
			require.Equal(t, state, p.Get(f.ID).State, name)
			require.False(t, p.refusesEmergencyAt(xM+600, 50), name)
		}
	})
}

func TestAnErrorClosesNoMoreThanItMust(t *testing.T) {
	p := newPool(t)
	wide := p.fly("a", flight("wide", disc(9000, 1000, 1500, 0, hour)))
	p.roughly(wide, 9000, 300, 30)
	require.False(t, p.refusesEmergencyAt(9000, 50), "the plan holds all of the error")

	f := p.fly("a", flight("f", pad(0, 30*second)))
	p.roughly(f, 1000, 5, 70)
	require.True(t, p.refusesEmergencyAt(1000, 115))
	require.False(t, p.refusesAt(1035, 1000), "only its height is in doubt")
	p.fly("b", flight("follower", pad(30*second, minute)))
	p.tick(second)
	require.False(t, p.roughly(f, 1010, 5, 72), "the place stands for it")
}

func TestAFringeBlocksPastTheEndOfItsVolume(t *testing.T) {
	p := newPool(t)
	p.roughly(p.fly("a", flight("f", pad(0, 10*second), pad(10*second, hour))), 1000, 400, 0)
	p.must(Refused, "b", flight("onto", disc(1350, 1000, 10, 10*second, minute)))
}
