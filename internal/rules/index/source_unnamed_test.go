package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// One report is held up for 20 s, and comes a second before the `parked` does.
func TestAPunctualParkedFreesThePlaceOfALateReport(t *testing.T) {
	for takes, frees := range map[int64]bool{0: true, second / 2: true, 2 * second: true, 4 * second: false} {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(0, hour), disc(1300, 1000, 90, 0, hour)))
		p.tick(minute)
		p.tell(f, 1300, Report{Time: t0 + 40*second})
		p.tick(minute + second)
		p.tell(f, 1000, Report{Time: p.Present() - takes, Parked: true})
		require.Equal(t, frees, len(p.Get(f.ID).Places) == 0, takes)
		p.tick(3 * minute)
		require.Equal(t, frees, len(p.Hazards(f.ID)) == 0, takes)
	}
}

// Two devices name no source, and have a replaced pass. The one whose clock is 30 s slow has the drone's latest position.
func TestASlowClockKeepsItsUnvouchedPlace(t *testing.T) {
	p := newPool(t)
	f := p.withPass(flight("f", pad(0, hour)))
	p.replacePass(f, 1)
	tell := func(now, dated int64, xM float64) {
		p.tick(now * second)
		c, _, _ := p.JudgeUnvouched(p.Get(f.ID), Report{Point: at(xM, 1000), AltitudeM: 50, Time: t0 + dated*second})
		c.Proof = ProvePass(nthPass(0), f.ID, "c")
		require.True(t, p.send("c", c).HoldsPlace)
		require.True(t, p.refusesAt(xM, 1000))
	}
	tell(40, 40, 1100)
	tell(41, 41, 1140)
	tell(60, 30, 1900)
	tell(61, 42, 1180)
	require.True(t, p.refusesAt(1900, 1000), "a held-up report has pushed out the later place")
	require.Len(t, p.Get(f.ID).Places, maxUnvouched)
}
