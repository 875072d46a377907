package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestAPadThatIsBookedInThePastEarnsNoLandingOnALowDrone(t *testing.T) {
	away, over, later := disc(3000, 1000, 30, 0, 10*minute), pad(-20*second, -10*second), pad(7*minute, 11*minute)
	for name, plans := range map[string][][]geo.Volume{
		"added":                    {{away}, {over, away}},
		"added twice":              {{away}, {over, away}, {over, away}},
		"filed":                    {{over, away}},
		"beside a later landing":   {{away, later}, {disc(3000, 1000, 30, -minute, 0), over, away, later}},
		"moved from after a hold":  {{away, later}, {over, away}},
		"under a take-off it had":  {{padAt(50, 100, -20*second, second), away}, {over, away}},
		"beside a take-off it had": {{padAt(50, 100, -20*second, second), away}, {padAt(50, 100, -20*second, second), over, away}},
	} {
		for reportsAfter := range len(plans) + 1 {
			p := newPool(t)
			var g *Entry
			for n := range len(plans) + 1 {
				if n == reportsAfter {
					p.parked()
				}
				if n == 0 {
					g = p.sight("b", p.fly("b", flight("g", plans[0]...)), 3000, 1000)
				} else if n < len(plans) {
					g = p.must(Done, "b", flight("g", plans[n]...).over(g)).Entry
				}
			}
			p.reload()
			require.Equal(t, Refused, p.send("b", p.fresh(flight("g", away, pad(minute, 2*minute)).over(g))).Outcome, name)
		}
	}
}

func TestGivingBackMakesNoTakeOffOfAVolumeThatWasOver(t *testing.T) {
	p := newPool(t)
	away := disc(3000, 1000, 30, -minute, 10*minute)
	g := p.fly("b", flight("g", away))
	g = p.must(Done, "b", flight("g", away, pad(-20*second, -10*second)).over(g)).Entry
	p.sight("b", g, 3000, 1000) // A first report may be older than the change.
	p.tick(second)
	g = p.sight("b", g, 3000, 1000)
	g = p.must(Done, "b", &GiveBack{ID: g.ID, IfMatch: g.Token, Sighted: g.Seen.Seq, Cuts: []Cut{{Later: 55 * second}, {}}}).Entry
	p.parked()
	p.must(Refused, "b", flight("g", away, pad(minute, 2*minute)).over(g))
}

func TestAFlightReturnsToThePadThatItLeftHoweverOftenItsPlanChanges(t *testing.T) {
	p := newPool(t)
	away := disc(3000, 1000, 30, 10*second, 10*minute)
	g := p.fly("b", flight("g", pad(0, 10*second), away))
	p.tick(30 * second)
	g = p.sight("b", g, 3000, 1000)
	g = p.must(Done, "b", &GiveBack{ID: g.ID, IfMatch: g.Token, Sighted: g.Seen.Seq, Cuts: []Cut{{Sooner: 9 * second}, {}}}).Entry
	p.must(Done, "a", reportOf(p.fly("a", flight("next", pad(3*minute, 4*minute))), 1000, 1000, 1, 30*second))
	for by := range int64(3) {
		g = p.must(Done, "b", flight("g", pad(by*second, 10*second), away).over(g)).Entry
		p.reload()
	}
	p.must(Done, "b", flight("g", away, pad(minute, 2*minute)).over(g))
}

func TestARoundTripThatWasFiledAfterItsTakeOffMayLandLate(t *testing.T) {
	p := newPool(t)
	late := func(by int64) *Commit {
		return flight("g", pad(-20*second, -10*second), disc(3000, 1000, 30, -10*second, minute+by), pad(minute+by, 90*second+by))
	}
	g := p.sight("b", p.fly("b", late(0)), 3000, 1000)
	p.parked()
	p.must(Done, "b", late(20*second).over(g))
}

// A flight in the air keeps changing its plan round a pad on which a low drone keeps reporting. The model judges each change.
// So does an oracle that takes nothing from the index: the flight comes into the hold no sooner than it has been granted the pad for time that was not over.
func TestAPadIsEarnedOnlyByTimeOnIt(t *testing.T) {
	effort.NeedsFull(t)
	for seed := range uint64(150) {
		p, m, rng := newPool(t), model{}, rand.New(rand.NewPCG(seed, 5))
		p.Observe(m)
		f, now, earned := p.fly("a", flight("f", pad(hour, 2*hour))), int64(0), geo.Forever
		volumes := func() []geo.Volume {
			volumes := []geo.Volume{disc(3000, 1000, 30, now+pick[int64](rng, -100, 0, 20)*second, now+pick[int64](rng, 50, 900)*second)}
			for range rng.IntN(3) {
				start := now + pick[int64](rng, -60, -20, -20, -3, 10, 40, 400, 500)*second
				volumes = append(volumes, padAt(pick(rng, 0.0, 0, 0, 60), 100, start, start+pick[int64](rng, 5, 20, 100)*second))
			}
			return volumes
		}
		g, parksAt := p.fly("b", flight("g", volumes()...)), rng.IntN(4)
		for step := range 20 {
			g = p.Get(g.ID)
			for _, v := range g.Plan.Volumes() {
				if v.Center == pad(0, 1).Center && v.FloorM == 0 && v.End > t0+now {
					earned = min(earned, v.Start)
				}
			}
			now += pick[int64](rng, 1, 4, 30) * second
			p.tick(now)
			if step >= parksAt {
				p.must(Done, "a", reportOf(f, 1000, 1000, 30, now))
			}
			if rng.IntN(4) == 0 {
				p.reload()
			}
			c := flight("g", volumes()...).over(g)
			m.checkCommit(t, p, "b", p.fresh(c).(*Commit))
			sooner := func(v geo.Volume) bool {
				return v.Center == pad(0, 1).Center && v.FloorM == 0 && v.End > t0+now && max(v.Start, t0+now) < min(earned, t0+now+5*minute)
			}
			require.False(t, step >= parksAt && slices.ContainsFunc(p.Get(g.ID).Plan.Volumes(), sooner), "seed %d, step %d", seed, step)
		}
		require.NoError(t, p.Verify())
	}
}
