package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

// In each of these the node has checked a change while its first volume held the drone, and the change is ordered after that volume's end.

func TestASlowChangeOfPlanFreesNoDronesPlace(t *testing.T) {
	for _, radiusM := range []float64{110, 111} {
		p := newPool(t)
		next := disc(1200, 1000, 110, 0, hour)
		f := p.sight("a", p.fly("a", flight("f", disc(1000, 1000, 110, -minute, 2*second), next)), 960, 1000)
		p.tick(3 * second)
		f = p.must(Done, "a", flight("f", disc(1000, 1000, radiusM, -minute, 2*second), next, disc(1400, 1000, 110, minute, hour)).over(f)).Entry
		for _, now := range []int64{3 * second, 50 * second} {
			p.tick(now)
			p.reload()
			require.True(t, p.refusesAt(960, 1000))
		}
		p.sight("a", f, 1200, 1000)
		require.False(t, p.refusesAt(960, 1000))
	}
}

func TestAChangeHoldsNoVolumeThatEndedBeforeTheLastReport(t *testing.T) {
	p := newPool(t)
	behind := disc(1000, 1000, 110, -minute, 0)
	f := p.sight("a", p.fly("a", flight("f", behind, disc(1200, 1000, 110, -second, hour))), 1120, 1000)
	p.tick(3 * second)
	p.must(Done, "a", flight("f", behind, disc(1200, 1000, 111, -second, hour)).over(f))
	require.False(t, p.refusesAt(960, 1000))
}

func TestAVolumeThatEndedSinceTheReportHidesNoneThatBeganSince(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", pad(0, hour))), 1000, 1000)
	p.tick(20 * second)
	p.must(Done, "a", flight("f", disc(1060, 1000, 20, 0, second), disc(1000, 1000, 31, 18*second, 25*second), disc(1300, 1000, 30, 0, hour)).over(f))
	p.tick(30 * second)
	require.True(t, p.refusesAt(1000, 1000))
}

func TestASlowChangeWhosePastIsCutOffLeavesNoDrone(t *testing.T) {
	p := newPool(t)
	p.file("b", flight("before", pad(-minute, second/2), disc(5000, 1000, 30, 0, hour)))
	next := disc(1200, 1000, 110, 0, hour)
	f := p.fly("a", flight("f", pad(second/2, 2*second), next))
	p.tick(second)
	f = p.sight("a", f, 1000, 1000)
	p.tick(3 * second)
	change := flight("f", pad(0, 2*second), next)
	p.must(WrongState, "a", change.over(f))
	require.True(t, p.refusesAt(1000, 1000))
	p.must(Done, "a", change.over(p.sight("a", f, 1200, 1000)))
}

func TestADronesPlaceAgainstSlowChanges(t *testing.T) {
	effort.NeedsFull(t)
	for seed, d := range pilots(t, 100, 6) {
		m := model{}
		d.Observe(m)
		d.fly("a", flight("f", d.corridor(5000, -10*second)...))
		for step := range 40 {
			if f := d.Get(d.id); d.aloft && f.State.Flying() && d.rng.IntN(3) == 0 {
				change := flight("f", d.corridor(d.newest.xM, d.now()-pick[int64](d.rng, 0, 9, 11)*second)...).over(f)
				d.tick(d.now() + pick[int64](d.rng, 0, 1, 2, 4)*second)
				d.send("a", d.fresh(change))
			} else {
				d.step()
			}
			if d.aloft && d.now() < d.newest.until {
				require.True(t, d.refusesAt(d.newest.xM, 5000), "seed %d, step %d", seed, step)
			}
			rival := plan(disc(d.newest.xM+pick(d.rng, -300.0, -150, 150, 300), 5000, 5, d.now(), d.now()+20*second))
			if c := (&Commit{ID: idOf("rival"), Plan: rival}); d.aloft {
				want, _ := m.withHolds(t, d.pool).expect(d.pool, "b", c)
				require.Equal(t, ids(want.Conflicts...), ids(d.Check("b", c).Conflicts...), "seed %d, step %d", seed, step)
			}
		}
		require.NoError(t, d.Verify())
	}
}
