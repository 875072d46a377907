package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// cancelledUnheard returns a flight that has never reported, and whose tombstone has gone.
func (p pool) cancelledUnheard(pass []byte) *Entry {
	f := p.file("a", flight("f", pad(0, hour), disc(30_000, 1000, 30, minute, hour), disc(60_000, 1000, 30, minute, 2*hour)))
	p.must(Done, "a", &Activate{ID: f.ID, PassKey: KeyOfPass(pass)})
	p.must(Done, "a", &Forget{p.must(Done, "a", &Close{ID: f.ID, State: Cancelled}).Entry.Cursor})
	p.reload()
	return f
}

func (p pool) trailTo(f *Entry, xM float64, onGround bool) *Sight {
	c, _ := p.Judge(p.Trail(f.ID), Report{Point: at(xM, 1000), AltitudeM: 50, Time: p.Present(), OnGround: onGround})
	return c
}

func TestOnlyVersion5LeavesATrail(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		require.Equal(t, gated, p.Trail(p.cancelledUnheard(nil).ID) != nil)
		require.False(t, p.refusesAt(1000, 1000))
	})
}

func TestAHazardFollowsACancelledDroneFromItsPadToItsLanding(t *testing.T) {
	p := newPool(t)
	f := p.cancelledUnheard(nil)
	p.must(Done, "a", p.trailTo(f, 1000, false))
	require.True(t, p.guards(f, 1000, 1000))
	require.False(t, p.refusesAt(1070, 1000), "it is still over its pad")
	for step := int64(1); step <= 29; step++ {
		p.tick(step * minute)
		xM := float64(1000 + 2000*step)
		p.must(Done, "a", p.trailTo(f, xM, false))
		p.reload()
		require.True(t, p.guards(f, xM+400, 1000), xM)
		require.False(t, p.refusesAt(xM-2000, 1000), xM)
	}
	require.NoError(t, p.Verify())
	late := p.trailTo(f, 59_000, false)
	p.tick(30 * minute)
	p.must(Done, "a", p.trailTo(f, 60_000, true))
	p.must(Done, "a", late)
	require.Empty(t, p.Hazards(f.ID))
}

func TestOnlyItsOwnerOrItsPassMovesOrEndsATrail(t *testing.T) {
	p, pass := newPool(t), []byte("pass")
	f := p.cancelledUnheard(pass)
	send := func(want Outcome, party string, proof PassProof) {
		c := p.trailTo(f, 1500, false)
		c.Proof = proof
		p.must(want, party, c)
	}
	p.must(NotFound, "b", &Close{ID: f.ID, State: Ended})
	p.must(Done, "b", &Reseal{Flights: []Resealed{{ID: f.ID}}})
	send(Forbidden, "c", PassProof{})
	send(Forbidden, "c", ProvePass([]byte("other"), f.ID, "c"))
	send(Done, "c", ProvePass(pass, f.ID, "c"))
	p.must(Done, "a", &Reseal{Flights: []Resealed{{ID: f.ID}}})
	send(Forbidden, "c", ProvePass(pass, f.ID, "c"))
	send(Forbidden, "a", ProvePass(pass, f.ID, "a"))
	send(Done, "a", PassProof{})
}

func TestATrailLapsesInSilenceAndNoReportsKeepItForEver(t *testing.T) {
	for every, lasts := range map[int64]int64{placeLife + minute: placeLife, 7 * minute: trailLife} {
		p := newPool(t)
		f := p.cancelledUnheard(nil)
		_, planEnds := f.Plan.Span()
		for _, now := range []int64{placeLife + minute, planEnds - t0 - second} {
			p.tick(now)
			require.NotNil(t, p.Trail(f.ID), "its plan has not ended")
		}
		for now := every; now < lasts+every; now += every {
			p.tick(planEnds - t0 + now)
			if require.Equal(t, now < lasts, p.Trail(f.ID) != nil); now < lasts {
				p.must(Done, "a", p.trailTo(f, 1500, false))
			}
		}
		require.NoError(t, p.Verify())
	}
}

func TestACancelledDronesLandingDropsAFalseJump(t *testing.T) {
	p := newPool(t)
	f := p.cancelledUnheard(nil)
	for n, xM := range []float64{1000, 5000, 1000} {
		p.tick(int64(n) * second)
		p.must(Done, "a", p.trailTo(f, xM, n == 2))
	}
	require.Empty(t, p.Hazards(f.ID))
}

func TestACancelledDroneGetsItsHazardAnywhereAlongALongRoute(t *testing.T) {
	var legs []geo.Volume
	for n := range 40 {
		legs = append(legs, rectangle(900+9000*float64(n), 950, 9000, 100, 0, hour))
	}
	for _, route := range [][]geo.Volume{{rectangle(900, 950, 60_000, 100, 0, hour)}, legs} {
		for _, xM := range []float64{1000, 19_000, 60_000, -9000} {
			p := newPool(t)
			f := p.fly("a", flight("f", route...))
			p.must(Done, "a", &Close{ID: f.ID, State: Cancelled})
			p.must(Done, "a", p.trailTo(f, xM, false))
			require.Equal(t, xM > 0, p.guards(f, xM, 1000), xM)
		}
	}
}

func TestAnActivatedFlightThatExpiresLeavesATrail(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		late := p.fly("a", flight("late", pad(0, minute)))
		ended := p.fly("a", flight("ended", disc(30_000, 1000, 30, 0, minute)))
		unflown := p.file("a", flight("unflown", disc(60_000, 1000, 30, 0, minute)))
		p.must(Done, "a", &Close{ID: ended.ID, State: Ended})
		p.tick(2 * minute)
		p.reload()
		require.Equal(t, Ended, p.Get(late.ID).State)
		require.Nil(t, p.Trail(ended.ID))
		require.Nil(t, p.Trail(unflown.ID))
		if require.Equal(t, gated, p.Trail(late.ID) != nil); gated {
			p.must(Done, "a", p.trailTo(late, 1500, false))
			p.reload()
			require.True(t, p.guards(late, 1500, 1000))
			require.NoError(t, p.Verify())
		}
	})
}
