package index

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/geo"
)

// place is where a report put a drone, and until when it counts. Times are after t0.
type place struct {
	xM      float64
	until   int64
	waiting bool
}

// pilot flies one drone along a line, and knows where it may be from what it has sent alone.
type pilot struct {
	pool
	rng *rand.Rand
	id  ID
	// altitudeM is that of all its reports. Its plans' floors are at zero.
	altitudeM float64
	// newest is the place of the report with the latest date, and older are those that came after it.
	newest place
	dated  int64
	older  []place
	// parked are the places at which it has waited, under any plan.
	parked    []float64
	aloft     bool
	cancelled bool
}

// pilots returns the same number of drones that wait high over their pads, and low.
func pilots(t *testing.T, each, stream uint64) iter.Seq2[uint64, *pilot] {
	return func(yield func(uint64, *pilot) bool) {
		for seed := range 2 * each {
			d := &pilot{pool: newPool(t), rng: rand.New(rand.NewPCG(seed, stream)), id: idOf("f"), altitudeM: 50, dated: -hour}
			if seed >= each {
				d.altitudeM = 30
			}
			if !yield(seed, d) {
				return
			}
		}
	}
}

func (d *pilot) now() int64 { return d.Present() - t0 }

// corridor goes east from a place, in discs that overlap. The last lasts.
func (d *pilot) corridor(xM float64, start int64) []geo.Volume {
	var volumes []geo.Volume
	radiusM := pick(d.rng, 200.0, 201, 700)
	for i := range 2 + d.rng.IntN(5) {
		volumes = append(volumes, disc(xM+1.5*radiusM*float64(i), 5000, radiusM, start, start+12*second))
		start += pick[int64](d.rng, 4, 10) * second
	}
	volumes[len(volumes)-1].End += pick(d.rng, 0, 10*minute)
	return volumes
}

// report sends a position that is in the plan as a rule.
func (d *pilot) report(f *Entry, dated int64) {
	v := f.Plan.Volume(0)
	for _, other := range f.Plan.Volumes() {
		if other.Start <= t0+dated && (v.End <= t0+dated || d.rng.IntN(2) == 0) {
			v = other
		}
	}
	xM := v.Center.Lng*degreeM + v.RadiusM*pick(d.rng, 0, 0, 0, -0.9, 0.9, 0.9, -4)
	c := reportOf(f, xM, 5000, d.altitudeM, dated)
	c.Early = c.Early && f.Seen == nil
	require.True(d.t, d.send("a", c).Outcome.OK())
	d.aloft = d.Get(d.id).Seen != nil
	require.Equal(d.t, d.Get(d.id).Waiting != nil && d.altitudeM == 50, d.Get(d.id).hovers)
	at := place{xM, d.now() + 5*minute, !d.aloft && (c.Early || slices.Contains(d.parked, xM))}
	if at.waiting {
		d.parked = append(d.parked, xM)
		if d.altitudeM <= parkedM {
			at.until = min(at.until, f.Plan.Extent(0).Start-t0)
		}
	}
	if dated > d.dated {
		d.newest, d.dated, d.older = at, dated, nil
	} else if !at.waiting {
		d.older = append(d.older[max(0, len(d.older)-3):], at)
	}
}

// replanOnPad changes the plan of a drone that has not been seen to leave. A pad that it gives up is held
// for as long as the last report counts, unless the drone was low and the pad's time was over.
func (d *pilot) replanOnPad(f *Entry, volumes []geo.Volume) {
	d.send("a", d.fresh(flight("f", volumes...).over(f)))
	e, was := d.Get(d.id), f.Plan.Volume(0)
	switch {
	case f.Waiting == nil || e.State.Closed():
	case f.formerPad != nil:
		require.Equal(d.t, f.formerPad.Volumes(), e.formerPad.Volumes())
	case geo.SameOutline(f.Plan, 0, e.Plan, 0):
		require.Nil(d.t, e.formerPad)
	default:
		until := lapse(f.Waiting)
		if was.End <= d.Present() && d.altitudeM <= parkedM {
			until = was.Start
		}
		require.True(d.t, geo.SameOutline(f.Plan, 0, e.formerPad, 0))
		require.Equal(d.t, until, e.formerPad.Extent(0).End)
	}
}

func (d *pilot) step() {
	f, now := d.Get(d.id), d.now()
	switch n := d.rng.IntN(100); {
	case n < 30 || f.State.Closed():
		d.tick(now + pick[int64](d.rng, 1, 1, 2, 3, 5, 9, 40)*second)
	case n < 50:
		if dated := now - pick[int64](d.rng, 0, 0, 8)*second; dated > d.dated {
			d.report(f, dated)
		}
	case n < 62 && d.dated > now-50*second:
		d.report(f, d.dated-1-d.rng.Int64N(9*second))
	case n < 72 && d.aloft:
		d.send("a", d.fresh(flight("f", d.corridor(d.newest.xM, now)...).over(f)))
	case n < 72:
		start := max(f.Plan.Extent(0).Start-t0, now) + d.rng.Int64N(5)*second
		d.replanOnPad(f, d.corridor(pick(d.rng, 5000.0, 5000, 6000), start))
	case n < 82 && f.Seen != nil:
		cuts := make([]Cut, f.Plan.Len())
		for i, v := range f.Plan.Volumes() {
			cuts[i].Sooner = min(pick[int64](d.rng, 0, 3)*second, v.End-v.Start-1)
		}
		d.send("a", &GiveBack{ID: d.id, IfMatch: f.Token, Sighted: f.Seen.Seq, Cuts: cuts})
	case n < 92 && d.aloft && f.Plan.Contains(at(d.newest.xM, 5000), 50, t0+now) && f.Seen.Until != 0:
		d.send("a", d.fresh(&Recover{ID: d.id}))
	case n >= 92 && n < 95 && d.aloft:
		d.must(Done, "a", &Stray{ID: d.id, State: Nonconforming})
	case n == 95:
		d.must(Done, "a", &Close{ID: d.id, State: Cancelled})
		d.cancelled = true
	case n > 95:
		d.reload()
	}
}

// The oracle takes no hold, place or time of leaving from the index, and asks it as a rival would.
func TestADronesPlacesAgainstItsReports(t *testing.T) {
	effort.NeedsFull(t)
	for seed, d := range pilots(t, 300, 3) {
		d.fly("a", flight("f", d.corridor(5000, pick[int64](d.rng, -10, -10, 30)*second)...))
		for step := range 80 {
			d.step()
			places := append([]place{d.newest}, d.older...)
			for _, g := range places {
				if d.now() < g.until && (!g.waiting || !d.cancelled) {
					require.True(t, d.refusesAt(g.xM, 5000), "seed %d, step %d: %v is free", seed, step, g)
				}
			}
			// A drone that has just reported from its plan keeps nothing else.
			f, xM, now := d.Get(d.id), 3000+6000*d.rng.Float64(), d.now()
			near := func(v geo.Volume) bool {
				return v.Start <= t0+now+second && t0+now < v.End && math.Abs(v.Center.Lng*degreeM-xM) < v.RadiusM+10
			}
			if d.aloft && d.dated == now && len(places) == 1 && len(d.Hazards(d.id)) == 0 && f.State == Activated &&
				!slices.ContainsFunc(f.Plan.Volumes(), near) && math.Abs(xM-d.newest.xM) > 1500 {
				require.False(t, d.refusesAt(xM, 5000), "seed %d, step %d: %v is held", seed, step, xM)
			}
		}
		require.NoError(t, d.Verify())
	}
}

// The traffic of TestAgainstBruteForce seldom meets a hold. Here rivals file, repeat, move and activate along one drone's way.
func TestHoldsAgainstBruteForce(t *testing.T) {
	effort.NeedsFull(t)
	for _, d := range pilots(t, 150, 4) {
		m := model{}
		d.Observe(m)
		d.fly("a", flight("f", d.corridor(5000, pick[int64](d.rng, -10, 60)*second)...))
		orders := map[ID]*Commit{}
		for range 60 {
			d.step()
			name, start := d.rng.IntN(6), d.now()+pick[int64](d.rng, 0, 3, 8, 15, 30)*second
			c := flight(name, disc(5000+300*float64(d.rng.IntN(4)), 5000, 30, start, start+pick[int64](d.rng, 5, 20)*second))
			c = c.priority(pick(d.rng, 0, 0, 0, 1)).window(pick(d.rng, 0, 2*minute))
			old := m[c.ID]
			if old != nil && old.State == Accepted && d.rng.IntN(2) == 0 {
				if v := d.send("b", d.fresh(&Activate{ID: c.ID})); v.Outcome == Done || v.Outcome == Refused {
					m.withHolds(t, d.pool).checkActivation(t, d.pool, v)
				}
				continue
			} else if old != nil {
				c = pick(d.rng, c, orders[c.ID]).over(old)
			} else if closed := d.Get(c.ID); closed != nil {
				d.must(Done, "b", &Forget{closed.Cursor})
			}
			orders[c.ID], c.ArchivedThrough, c.Key = c, d.Forgotten("b"), d.Key(c)
			m.checkCommit(t, d.pool, "b", d.fresh(c).(*Commit))
		}
	}
}
