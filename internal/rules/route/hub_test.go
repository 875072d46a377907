package route

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/geo"
)

// delivery goes from a pad to a customer, lowers a parcel for 40 s, and comes back.
func delivery(pad, customer []float64) *Request {
	onPad := append(slices.Clone(pad), 0)
	return &Request{
		Waypoints: [][]float64{onPad, pad, customer, pad, onPad}, Stops: []client.Stop{{Waypoint: 2, HoverS: 40, LowerToM: new(0.0)}},
		Above: client.AboveTakeoff, TakeoffElevationM: new(250.0), CruiseHeightsM: [][]float64{{40, 55}, {70, 85}, {100, 115}},
		Aircraft: timetable, Depart: depart, SpeedMS: new(20.0), ClimbMS: new(3.0), DescentMS: new(3.0),
		MarginM: new(10.0), VerticalMarginM: new(5.0), TimeMarginS: new(10.0), SpeedTolerance: new(0.03),
	}
}

func TestADelivery(t *testing.T) {
	r := delivery([]float64{-93, 45}, []float64{-93, 45.018}) // 2,000 m
	r.GeoidM, r.PadMarginM, r.SpeedTolerance = new(-28.0), new(3.0), new(0.0)
	flights, err := Fly(r, nil)
	require.NoError(t, err)
	require.Len(t, flights, 3)
	for k, flight := range flights {
		outM := 40 + 30*float64(k)
		upS, backS := outM/3, outM/3+100+40+5
		for s, inside := range map[sighting]bool{
			{-93, 45, 222, 0}: true, {-93, 45.009, 222 + outM, upS + 50}: true, {-93, 45.018, 222, upS + 120}: true,
			{-93, 45.009, 237 + outM, backS + 50}: true, {-93, 45, 222, backS + 100 + upS + 5}: true, {-93, 45.00002, 230, 3}: true,
			{-93, 45.00004, 230, 3}: false, {-93, 45, 222, upS + 10}: false, {-93, 45.009, 237 + outM, upS + 50}: false,
			{-93, 45.009, 222 + outM, backS + 50}: false, {-93, 45.0009, 222 + outM, upS + 25}: false,
		} {
			require.Equal(t, inside, flight.Plan.Contains(geo.LngLat{Lng: s[0], Lat: s[1]}, s[2], after(s[3])), "choice %d: %v", k, s)
		}
		require.Len(t, flight.Arrivals, 5)
		for waypoint, seconds := range []float64{0, upS, upS + 100, backS + 100, backS + 105 + upS} {
			arrival := flight.Arrivals[waypoint]
			require.InDelta(t, seconds, arrival.Expected.Sub(depart).Seconds(), 0.6)
			require.InDelta(t, seconds-10, arrival.Earliest.Sub(depart).Seconds(), 1.1)
			require.InDelta(t, seconds+10, arrival.Latest.Sub(depart).Seconds(), 1.1)
		}
	}
}

// hub is 24 pads on a ring. Orders come at random, 600 an hour, for customers 1 to 5 km away.
type hub struct {
	ringM, hours float64
	change       func(*Request)
}

type hubResult struct {
	orders, cleared          int
	medianS, worstS, volumes float64
}

// run grants each order, first come, first served, whichever of the three nearest
// pads and three pairs of layers clears soonest, within ten minutes.
func (h hub) run(t *testing.T, seed uint64, cut slicing) (result hubResult) {
	const pads, windowUS = 24, 600e6
	r := rand.New(rand.NewPCG(seed, 2))
	towards := func(turns, metres float64) []float64 {
		sin, cos := math.Sincos(2 * math.Pi * turns)
		return []float64{-93 + metres*sin/78_847, 45 + metres*cos/111_132}
	}
	var live []*geo.Plan
	var delaysS []float64
	for atS := 0.0; result.orders < int(600*h.hours); atS += 6 * r.ExpFloat64() {
		result.orders++
		live = slices.DeleteFunc(live, func(p *geo.Plan) bool { _, end := p.Span(); return end < after(atS-60) })
		turns := r.Float64()
		customer := towards(turns, 1000+4000*r.Float64())
		var best *geo.Plan
		bestUS := int64(windowUS + 1)
		for _, beside := range []float64{0, 1, -1} {
			q := delivery(towards((math.Round(turns*pads)+beside)/pads, h.ringM), customer)
			q.Depart = depart.Add(time.Duration(atS * 1e9))
			if h.change != nil {
				h.change(q)
			}
			flights, err := q.fly(nil, cut)
			require.NoError(t, err)
			for _, flight := range flights {
				if us := leastDelayUS(flight.Plan, live); us < bestUS {
					best, bestUS = flight.Plan.Shift(us), us
				}
			}
		}
		if best != nil {
			require.Zero(t, leastDelayUS(best, live), "what is granted must overlap nothing")
			live, delaysS, result.volumes = append(live, best), append(delaysS, float64(bestUS)/1e6), result.volumes+float64(best.Len())
		}
	}
	slices.Sort(delaysS)
	result.cleared, result.medianS, result.worstS = len(delaysS), delaysS[len(delaysS)/2], delaysS[len(delaysS)-1]
	result.volumes /= float64(result.cleared)
	return result
}

func leastDelayUS(plan *geo.Plan, live []*geo.Plan) (delay int64) {
	whole := plan.Box(0)
	for i := range plan.Len() {
		whole = whole.Union(plan.Box(i))
	}
	var blocked [][2]int64 // open ranges of delay
	for _, other := range live {
		for j := range other.Len() {
			for i := 0; i < plan.Len() && whole.Meets(other.Box(j)); i++ {
				start, end := plan.Times(i)
				if otherStart, otherEnd := other.Times(j); otherEnd > start && geo.OverlapInSpace(plan, i, other, j) {
					blocked = append(blocked, [2]int64{otherStart - end, otherEnd - start})
				}
			}
		}
	}
	slices.SortFunc(blocked, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	for _, b := range blocked {
		if b[0] < delay {
			delay = max(delay, b[1])
		}
	}
	return delay
}

func TestDefaultSlicesClearAHub(t *testing.T) {
	result := hub{ringM: 300, hours: 1}.run(t, 1, defaultSlicing)
	require.Equal(t, result.orders, result.cleared)
	require.Less(t, result.medianS, 45.0)
	require.Less(t, result.volumes, 60.0)
}

// TestCompareSlicings prints the table in journal/route-slices.md.
func TestCompareSlicings(t *testing.T) {
	effort.NeedsLong(t)
	t.Parallel()
	uniform := func(seconds float64) slicing { return slicing{fineS: seconds, coarseS: seconds} }
	target := hub{ringM: 300, hours: 1}
	changed := func(change func(*Request)) hub { return hub{ringM: 300, hours: 1, change: change} }
	for name, trial := range map[string]struct {
		hub
		slicing
	}{
		"30 s everywhere": {target, uniform(30)}, "10 s everywhere": {target, uniform(10)}, "3 s everywhere": {target, uniform(3)},
		"the default":        {target, defaultSlicing},
		"three hours":        {hub{ringM: 300, hours: 3}, defaultSlicing},
		"a 150 m radius":     {hub{ringM: 150, hours: 1}, defaultSlicing},
		"pads of 3 m":        {changed(func(r *Request) { r.PadMarginM = new(3.0) }), defaultSlicing},
		"15 m/s":             {changed(func(r *Request) { r.SpeedMS = new(15.0) }), defaultSlicing},
		"one pair of layers": {changed(func(r *Request) { r.CruiseHeightsM = r.CruiseHeightsM[:1] }), defaultSlicing},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var results []hubResult
			for seed := range uint64(5) {
				results = append(results, trial.run(t, 100+seed, trial.slicing))
			}
			t.Log(name, results)
		})
	}
}

func (r hubResult) String() string {
	return fmt.Sprintf("(%d of %d, median %.0f s, worst %.0f s, %.0f volumes)", r.cleared, r.orders, r.medianS, r.worstS, r.volumes)
}

func BenchmarkADeliveryAtThreeHeights(b *testing.B) {
	r := delivery([]float64{-93, 45}, []float64{-93, 45.027})
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Fly(r, nil); err != nil {
			b.Fatal(err)
		}
	}
}
