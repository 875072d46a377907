package index

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

const hubX, hubY = 10_000, 10_000

// onRing returns the place k twelfths of the way round the hub.
func onRing(k, radiusM float64) (xM, yM float64) {
	sin, cos := math.Sincos(k * math.Pi / 6)
	return hubX + radiusM*cos, hubY + radiusM*sin
}

// ring is twelve touching circles round the hub, from the ground to 150 m.
func ring(radiusM float64, start, end int64) (volumes []geo.Volume) {
	for k := range 12 {
		xM, yM := onRing(float64(k), radiusM)
		v := disc(xM, yM, 0.25*radiusM, start, end)
		v.CeilingM = 150
		volumes = append(volumes, v)
	}
	return volumes
}

func withHub(t *testing.T) pool {
	p := newPool(t)
	p.putPad(Created, "a", padAt("hub", hubX, hubY, "c"))
	return p
}

func TestARingOfBookingsDoesNotCloseAHub(t *testing.T) {
	for _, radiusM := range []float64{100, 560, 1900} {
		for _, lasts := range []int64{10 * minute, 8 * hour} {
			p := withHub(t)
			v := p.must(Refused, "b", flight("ring", ring(radiusM, 0, lasts)...))
			require.True(t, v.PadsHemmed)
			require.Equal(t, []string{"a"}, v.ClosedRegions)
			require.Equal(t, Refused, p.Check("b", flight("ring", ring(radiusM, 0, lasts)...)).Outcome)
			require.Equal(t, Done, p.Check("c", flight("a guest's", ring(radiusM, 0, lasts)...)).Outcome)

			granted := 0
			for k, piece := range ring(radiusM, 0, lasts) {
				if p.send("b", p.fresh(flight(k, piece))).Outcome == Created {
					granted++
				}
				p.reload()
			}
			require.Positive(t, granted)
			require.Less(t, granted, 8, "piece by piece, at %v m for %v minutes", radiusM, lasts/minute)
		}
	}
}

func TestAHubIsNotClosedByARoofAThinWallOrAChainOfShortVolumes(t *testing.T) {
	roof := disc(hubX, hubY, 40, 0, hour)
	roof.FloorM, roof.CeilingM = MaxPadHeightM, MaxPadHeightM+0.01
	horseshoe := geo.Volume{CeilingM: 150, Start: t0, End: t0 + hour}
	for k := range 24 {
		horseshoe.Polygon = append(horseshoe.Polygon, at(onRing(float64(min(k, 23-k))*1.09, float64(500+k/12))))
	}
	var chain, bars []geo.Volume
	for k := range int64(30) {
		chain = append(chain, ring(560, k*minute, (k+1)*minute)...)
	}
	for k := range 48 {
		xM, yM := onRing(float64(k)/4, 300)
		bars = append(bars, disc(xM, yM, 0.5, 0, hour))
	}
	for name, volumes := range map[string][]geo.Volume{"roof": {roof}, "horseshoe": {horseshoe}, "chain": chain, "bars": bars} {
		require.True(t, withHub(t).must(Refused, "b", flight(name, volumes...)).PadsHemmed, name)
	}
}

func TestRivalsStillPassAndWorkNearAHub(t *testing.T) {
	p := withHub(t)
	for k := range int64(40) { // They cross right over the pad, without a break.
		over := rectangle(hubX-500, hubY-30, 1000, 60, 2*k*minute, 2*(k+1)*minute)
		over.FloorM = 70
		p.file("b", flight(k, over))
	}
	p.file("b", flight("survey", rectangle(hubX+100, hubY+100, 3000, 3000, 2*hour, 10*hour)))
	slanting := geo.Volume{Polygon: []geo.LngLat{at(hubX-3000, hubY-2700), at(hubX+2700, hubY+3000), at(hubX+2700, hubY+3050), at(hubX-3000, hubY-2650)}}
	slanting.CeilingM, slanting.Start, slanting.End = 150, t0+11*hour, t0+12*hour
	p.file("b", flight("a corridor whose box holds the pad", slanting))
	p.file("b", flight("out of reach", ring(5000, 13*hour, 14*hour)...))

	either := flight("either", ring(560, 15*hour, 16*hour)...)
	either.Alternatives = []Alternative{{Plan: plan(pad(0, hour))}}
	require.Equal(t, 1, p.must(Created, "b", either).Alternative)
}

func TestARingWithAPriorityOutranksThePad(t *testing.T) {
	p := withHub(t)
	p.must(OverQuota, "b", flight("ring", ring(560, 0, 8*hour)...).priority(100))
	p.file("b", flight("ring", ring(560, 0, hour)...).priority(100))
	require.Equal(t, []Outranking{{Of: "a", Plans: 1, Pads: 1, Latest: idOf("ring"), LatestAt: t0}}, p.Outrankings("b"))
}

func TestARingThatIsOlderThanThePadMayShrinkButNotGrow(t *testing.T) {
	p := newPool(t)
	e := p.file("b", flight("ring", ring(560, 0, 2*hour)...))
	p.putPad(Created, "a", padAt("hub", hubX, hubY))
	p.must(Refused, "b", flight("ring", ring(560, 0, 3*hour)...).over(e))
	p.must(Done, "b", flight("ring", ring(560, 0, hour)...).over(e))
}

func TestAShiftCannotCloseARingOrEnterAPad(t *testing.T) {
	p := newPool(t)
	older := p.file("b", flight("older", disc(hubX, hubY, 10, 5*hour, 5*hour+minute)))
	p.putPad(Created, "a", padAt("hub", hubX, hubY))
	require.Len(t, p.must(Done, "b", p.shift(hour, older)).Shifted[0].ClosedPads, 1)

	p.file("b", flight("east", ring(560, 2*hour, 3*hour)[:4]...))
	west := p.file("b", flight("west", ring(560, hour/2, 3*hour/2)[6:10]...))
	require.True(t, p.must(Done, "b", p.shift(hour, west)).Shifted[0].PadsHemmed)
}

func TestFlightsThatShiftTogetherCloseNoRing(t *testing.T) {
	p := withHub(t)
	p.file("b", flight("east", ring(560, 4*hour, 5*hour)[:3]...))
	var west []*Entry
	for k, piece := range ring(560, hour, 2*hour)[6:9] {
		west = append(west, p.file("b", flight(k, piece)))
	}
	require.Contains(t, outcomesOf(p.must(Done, "b", p.shift(3*hour, west...))), "refused")
}

func TestSurveysBesideAHubShiftTogether(t *testing.T) {
	surveys := func(p pool) []*Entry {
		return []*Entry{p.file("b", flight("east", ring(560, hour, 2*hour)[:4]...)), p.file("b", flight("west", ring(560, 2*hour, 3*hour)[6:10]...))}
	}
	p := withHub(t)
	require.Equal(t, []string{"done", "done"}, outcomesOf(p.must(Done, "b", p.shift(hour, surveys(p)...))))

	p = withHub(t)
	both := surveys(p)
	p.file("c", flight("in the second's way", ring(560, 3*hour, 4*hour)[7]))
	v := p.must(Done, "b", p.shift(hour, both...))
	require.Equal(t, []string{"refused", "refused"}, outcomesOf(v))
	require.True(t, v.Shifted[0].PadsHemmed, "the second has stayed where the first would go")
}

func TestADroneThatWorksOverANewPadMayAddAWayHome(t *testing.T) {
	for priority, hours := range map[int]int64{0: 1, 100: 6} {
		p := newPool(t)
		var search []geo.Volume
		for k := range hours {
			v := disc(hubX, hubY, 600, k*hour, (k+1)*hour)
			v.FloorM, v.CeilingM = 70, 100
			search = append(search, v)
		}
		e := p.fly("b", flight("search", search...).priority(priority))
		p.putPad(Created, "a", padAt("hub", hubX, hubY))
		with := func(more ...geo.Volume) *Commit {
			return flight("search", append(more, search...)...).priority(priority).over(e)
		}
		if priority == 0 {
			p.must(Refused, "b", with(ring(560, 0, 5*minute)...))
			p.must(Refused, "b", with(disc(hubX+700, hubY, 120, 0, 50*minute)))
		}
		p.must(Done, "b", with(disc(hubX+700, hubY, 120, minute, 5*minute)))
	}
}

// hubOf24 registers a hub whose pads stand on a ring of 300 m.
func (p pool) hubOf24(northM float64) {
	for k := range 24 {
		xM, yM := onRing(float64(k)/2, 300)
		p.putPad(Created, "a", padAt([2]float64{northM, float64(k)}, xM, yM+northM))
	}
}

// lawnmower is a survey of lanes of 1 km, in volumes that each cover 100 m and 10 s.
func lawnmower(xM, yM float64, count int, from int64) (volumes []geo.Volume) {
	for k := range count {
		v := rectangle(xM+float64(k%10*100), yM+float64(k/10*10), 100, 30, from+int64(k)*10*second, from+int64(k+7)*10*second)
		v.FloorM, v.CeilingM = 60, 100
		volumes = append(volumes, v)
	}
	return volumes
}

func TestLongSurveysBesideALargeHubAreCleared(t *testing.T) {
	p := newPool(t)
	p.hubOf24(0)
	for day, count := range []int{300, 300, 300, 1000, 4000} {
		p.state.Load().accounts["b"].tolls = tolls{}
		p.file("b", flight(day, lawnmower(hubX+450, hubY-500, count, int64(day)*24*hour)...))
	}
	p.file("b", flight("the other side", lawnmower(hubX-1450, hubY-500, 300, 6*24*hour)...))
}

func TestAPlanThatIsMuchWorkBesideSomePadsIsJudgedAtTheRest(t *testing.T) {
	p := newPool(t)
	for _, northM := range []float64{-6000, -5000, -4000} {
		p.hubOf24(northM)
	}
	p.putPad(Created, "a", padAt("hub", hubX, hubY))
	v := p.must(Refused, "b", flight("both", append(lawnmower(hubX+900, hubY-5500, 300, 0), ring(560, 0, 8*hour)...)...))
	require.True(t, v.PadsHemmed)
}

func TestPadsMakeNoFenceAndTakeNoRivalsSite(t *testing.T) {
	p := newPool(t, sharedCity)
	for k := range 15 {
		p.putPad(Created, "a", padAt(k, 1000+100*float64(k), 1000))
	}
	require.Contains(t, p.putPad(WrongState, "a", padAt("longer", 2500, 1000)).Reason, "row of pads")
	p.putPad(Created, "a", padAt("after a gap", 2700, 1000))
	p.putPad(WrongState, "a", padAt("in the gap", 2550, 1000))

	const cityX = farCity + 15_000
	p.putPad(Created, "b", padAt("hub", cityX, hubY))
	walled := 0
	for k := range 48 { // Two storeys of them stand round it.
		xM, yM := onRing(float64(k/2)/2, 280)
		v := disc(xM-hubX+cityX, yM, 40, 0, 1)
		v.FloorM, v.CeilingM = float64(k%2*60), float64(k%2*60+60)
		p.state.Load().accounts["c"].tolls = tolls{}
		if p.send("c", &PutPad{Basis: p.Seq(), Pad: Pad{ID: idOf(fmt.Sprint("wall", k)), Space: plan(v)}}).Outcome == Created {
			walled++
		}
	}
	require.Positive(t, walled)
	require.Less(t, walled, 24)

	p.file("b", flight("from its site", disc(cityX, 1000, 30, hour, hour+minute), rectangle(cityX, 1000, 3000, 30, hour+minute, 2*hour)))
	require.Contains(t, p.putPad(WrongState, "c", padAt("squat", cityX+100, 1000, "b")).Reason, "flights of b")
	p.putPad(Created, "c", padAt("under its way", cityX+1500, 1000))
	p.file("b", flight("in a region that is not its own", disc(5000, 5000, 30, 0, hour)))
	p.putPad(Created, "a", padAt("at home", 5000, 5000))
}

// In a city that b and c share, b flies from a site that it has not registered.
func TestPadsTakeNoSiteAtTheEdgeOfARivalsPolygon(t *testing.T) {
	const seamX, borderX = farCity + 15_000, farCity + 20_000
	p := newPool(t, sharedCity, func(c *charter.Charter) {
		c.Providers[1].MorePolygons = [][][2]float64{
			outlineOf(rectangle(farCity, 0, 15_000, 20_000, 0, 1)), outlineOf(rectangle(seamX, 0, 5000, 20_000, 0, 1)),
		}
	})
	for name, edgeX := range map[string]float64{"seam": seamX, "border": borderX} {
		p.file("b", flight(name, disc(edgeX-40, 1000, 30, hour, 2*hour)))
		require.Contains(t, p.putPad(WrongState, "c", padAt(name, edgeX-10, 1000)).Reason, "flights of b")
	}
	p.putPad(Created, "c", padAt("outside the region of b", borderX+100, 1000))
}

func TestPadsRingNoSiteThatARivalUses(t *testing.T) {
	const cityX = farCity + 15_000
	ring := func(p pool) (registered int) {
		for k := range 24 {
			xM, yM := onRing(float64(k)/2, 300)
			p.state.Load().accounts["c"].tolls = tolls{}
			if p.send("c", &PutPad{Basis: p.Seq(), Pad: padAt(k, xM-hubX+cityX, yM, "a")}).Outcome == Created {
				registered++
			}
		}
		return registered
	}
	fromTheMiddle := flight("from the middle", disc(cityX, hubY, 30, hour, 2*hour))

	p := newPool(t, sharedCity)
	p.file("b", fromTheMiddle)
	ring(p)
	hasGap := false
	for k := range 48 {
		xM, yM := onRing(float64(k)/4, 300)
		hasGap = hasGap || p.Check("b", flight("passing", disc(xM-hubX+cityX, yM, 80, 0, minute))).Outcome == Done
	}
	require.True(t, hasGap)

	p = newPool(t, sharedCity)
	p.file("a", fromTheMiddle)
	require.Equal(t, 24, ring(p), "the city is not in the region of a")

	p = newPool(t, sharedCity)
	require.Equal(t, 24, ring(p))
	p.putPad(Done, "c", padAt(0, cityX+300, hubY, "b"))
	p.file("b", flight("as a guest", disc(cityX+300, hubY, 5, hour, 2*hour)))
	p.putPad(Created, "c", padAt("one more", cityX-400, hubY))
}

func TestAPadMayBeRegisteredBeforeAnyClockIsReadAndAtTheEndsOfTheMap(t *testing.T) {
	emptyPool(t, sharedCity).putPad(Created, "b", padAt("early", farCity+15_000, 1000))
	for _, middle := range []geo.LngLat{{Lng: 180, Lat: 0}, {Lng: -179.9999, Lat: -70}, {Lng: 10, Lat: 89.99}} {
		w := waysOf(&Pad{Space: plan(geo.Volume{Center: middle, RadiusM: 30, CeilingM: 60, End: 1})})
		beside := geo.Volume{Center: geo.LngLat{Lng: middle.Lng, Lat: middle.Lat - 0.005}, RadiusM: 100, CeilingM: 150, End: 1}
		require.InDelta(t, 0.08, float64(w.share(plan(beside), 0, nil))/allWays, 0.07, "%v", middle)
	}
}

// A rival's delivery of twenty volumes passes 400 m from the middle of a hub.
func BenchmarkPassingAHub(b *testing.B) {
	var volumes []geo.Volume
	for k := range int64(20) {
		volumes = append(volumes, rectangle(float64(hubX-2500+250*k), hubY+400, 250, 30, 15*k*second, (15*k+45)*second))
	}
	for _, count := range []int{0, 24} {
		p, passing := newPool(b), plan(volumes...)
		for k := range count {
			xM, yM := onRing(float64(k)/2, 300)
			p.putPad(Created, "a", padAt(k, xM, yM))
		}
		r := p.state.Load().rules.Load()
		b.Run(fmt.Sprint(count, " pads"), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				r.padsNear("b", passing)
			}
		})
	}
}
