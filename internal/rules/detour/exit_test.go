package detour

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/golang/geo/r2"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route"
)

var (
	caughtAt    = geo.LngLat{Lng: 0.5, Lat: 0.5}
	caughtChart = route.NewChart(caughtAt)
	caughtTime  = time.Date(2027, 3, 1, 17, 0, 0, 0, time.UTC)
)

// outAndHome is a mission at 4 m/s from a home at 400 m, which only its file gives. It flies 900 m east, and returns.
func outAndHome(fences string, groundM ...float64) *client.Route {
	const plan = `{"fileType": "Plan", "version": 1, "geoFence": {"version": 2, "polygons": [], "circles": [%s]},
	"mission": {"version": 2, "firmwareType": 3, "vehicleType": 2, "plannedHomePosition": [0.5, 0.5, 400], "items": [
		{"type": "SimpleItem", "autoContinue": true, "command": 22, "frame": 3, "params": [0, 0, 0, null, 0.5, 0.5, 60]},
		{"type": "SimpleItem", "autoContinue": true, "command": 178, "frame": 2, "params": [1, 4, -1, 0, 0, 0, 0]},
		{"type": "SimpleItem", "autoContinue": true, "command": 16, "frame": 3, "params": [0, 0, 0, null, 0.5, 0.508, 60]},
		{"type": "SimpleItem", "autoContinue": true, "command": 20, "frame": 2, "params": [0, 0, 0, 0, 0, 0, 0]}]}}`
	return &client.Route{File: fmt.Sprintf(plan, fences), ReturnAltitudeM: new(60.0), GeoidM: new(0.0), GroundM: groundM, SpeedMS: new(10.0), ClimbMS: new(3.0)}
}

// waysOut catches a drone at caughtAt, in a closure that has a centre on the chart. The route may be nil.
func waysOut(t *testing.T, r *client.Route, altitudeM float64, centre r2.Point, radiusM float64) []*WayOut {
	t.Helper()
	disc := func(at r2.Point, radiusM float64, lasts time.Duration) *geo.Plan {
		plan, err := geo.NewPlan([]geo.Volume{{
			Center: caughtChart.Position(at), RadiusM: radiusM, FloorM: altitudeM - 1, CeilingM: 2000, Start: caughtTime.UnixMicro(), End: caughtTime.Add(lasts).UnixMicro(),
		}})
		require.NoError(t, err)
		return plan
	}
	if r != nil {
		r.Depart = caughtTime
	}
	caught := Caught{
		At: caughtAt, AltitudeM: altitudeM, Now: caughtTime, Plan: disc(r2.Point{}, 1, time.Second), Route: r, Closures: []*geo.Plan{disc(centre, radiusM, time.Hour)},
	}
	return slices.Collect(caught.WaysOut(geo.NewMeter(workLimit)))
}

// firstWayOut is from a closure whose nearest edge is 300 m to the west, and whose furthest is beyond the end of outAndHome.
func firstWayOut(t *testing.T, r *client.Route, altitudeM float64) (_ *WayOut, end r2.Point) {
	t.Helper()
	way := waysOut(t, r, altitudeM, r2.Point{X: 500}, 800)[0]
	return way, endOf(way)
}

func endOf(way *WayOut) r2.Point {
	last := way.Waypoints[len(way.Waypoints)-1]
	return caughtChart.Point(geo.LngLat{Lng: last[0], Lat: last[1]})
}

func TestNoExitIsFlownJustAboveKnownGround(t *testing.T) {
	for altitudeM, want := range map[float64]string{404: client.WayLanding, 425: client.WayLanding, 431: client.WayExit} {
		way, _ := firstWayOut(t, outAndHome("", 400, 410), altitudeM)
		require.Equal(t, want, way.Kind, "at %v m", altitudeM)
	}
}

func TestOverUnknownGroundAnExitFollowsTheRouteAtItsHeight(t *testing.T) {
	way, _ := firstWayOut(t, outAndHome(""), 460)
	require.Equal(t, client.WayLanding, way.Kind, "all of the route is closed")
	for altitudeM, want := range map[float64]string{404: client.WayLanding, 440: client.WayLanding, 455: client.WayExit} {
		ways := waysOut(t, outAndHome(""), altitudeM, r2.Point{Y: 400}, 500)
		require.Equal(t, want, ways[0].Kind, "at %v m", altitudeM)
		for _, way := range ways {
			require.InDelta(t, 0, endOf(way).Y, 1)
		}
	}
}

func TestAnExitKeepsTheFenceOfItsMissionOrSaysThatItDoesNot(t *testing.T) {
	ways := waysOut(t, outAndHome("", 400, 410), 460, r2.Point{Y: 400}, 500)
	require.Equal(t, []any{4.0, 0}, []any{ways[0].SpeedMS, len(ways[0].Breaks)})
	require.InDelta(t, 0, endOf(ways[0]).Y, 1, "it follows the route, although the nearest edge is to the south")
	for _, way := range ways {
		require.Equal(t, math.Abs(endOf(way).Y) > 1 || endOf(way).X < -1, slices.Contains(way.Breaks, client.BreaksFence))
	}
}

func TestAnExitKeepsTheMissionsFences(t *testing.T) {
	const fence = `{"version": 1, "inclusion": %v, "circle": {"center": [0.5, %v], "radius": %v}}`
	way, end := firstWayOut(t, outAndHome(fmt.Sprintf(fence, false, 0.4982, 100), 400, 410), 450)
	require.Equal(t, client.WayExit, way.Kind)
	require.Greater(t, max(end.Y, -end.Y), end.Norm()/2, "the fence hides 30 degrees to each side of the shortest way")

	way, end = firstWayOut(t, outAndHome(fmt.Sprintf(fence, true, 0.5, 2000), 400, 410), 450)
	require.Equal(t, client.WayExit, way.Kind)
	require.InDelta(t, -355, end.X, 10)

	way, _ = firstWayOut(t, outAndHome(fmt.Sprintf(fence, true, 0.5045, 700), 400, 410), 450)
	require.Equal(t, client.WayLanding, way.Kind, "all that is inside the fence is closed")
}

func TestAFlightWithNoRouteIsOnlySentStraightDown(t *testing.T) {
	ways := waysOut(t, nil, 900, r2.Point{X: 500}, 800)
	require.Len(t, ways, 2)
	for _, way := range ways {
		require.Equal(t, client.WayLanding, way.Kind)
		require.True(t, way.Plan.Contains(caughtAt, -420, caughtTime.Add(170*time.Second).UnixMicro()))
	}
	require.Equal(t, []string{client.BreaksDescent}, ways[1].Breaks)
}

// The drone here is a point that knows only the offer and its own route. It starts late, and keeps to the edge of its margins.
func TestADroneThatFliesItsWayOutStaysInsideIt(t *testing.T) {
	random, flown := rand.New(rand.NewPCG(3, 4)), map[string]int{}
	between := func(low, high float64) float64 { return low + (high-low)*random.Float64() }
	for range 60 {
		lowM := between(-300, 1000)
		groundM, altitudeM := lowM+between(0, 30), lowM+between(35, 300)
		far := caughtChart.Position(r2.Point{X: between(-3000, 3000), Y: between(-3000, 3000)})
		r := &client.Route{
			Waypoints: [][]float64{{caughtAt.Lng, caughtAt.Lat, altitudeM}, {far.Lng, far.Lat, altitudeM}}, Above: client.AboveEllipsoid,
			TakesOff: new(false), Lands: new(false), SpeedMS: new(between(2, 25)), ClimbMS: new(between(1, 5)), DescentMS: new(between(0.7, 4)),
			MarginM: new(between(3, 90)), VerticalMarginM: new(between(2, 45)), SpeedTolerance: new(between(0, 0.3)),
		}
		if random.IntN(2) == 0 {
			r.GroundM = []float64{lowM, lowM + 30}
		}
		for _, way := range waysOut(t, r, altitudeM, r2.Point{X: between(-200, 200), Y: between(-200, 200)}, between(300, 700)) {
			if !slices.Contains(way.Breaks, client.BreaksMargins) {
				require.Equal(t, []float64{*r.MarginM, *r.VerticalMarginM}, []float64{way.MarginM, way.VerticalMarginM})
			}
			pace, lateS, end := between(1-*r.SpeedTolerance, 1+*r.SpeedTolerance), between(0, 15), endOf(way)
			east, north := math.Sincos(between(0, 2*math.Pi))
			off, upM := r2.Point{X: east, Y: north}.Mul(0.98*way.MarginM), between(-0.98, 0.98)*way.VerticalMarginM
			lastsS := end.Norm()/(*r.SpeedMS*pace) + way.HoverS
			if way.Kind == client.WayLanding {
				lastsS = (altitudeM - groundM) / (*r.DescentMS * pace)
			}
			if slices.Contains(way.Breaks, client.BreaksDescent) {
				lastsS = way.Until.Sub(caughtTime).Seconds() - lateS - 1
			}
			for s := -lateS; s < lastsS; s += 2 {
				at, heightM := end.Normalize().Mul(min(end.Norm(), max(0, s)**r.SpeedMS*pace)), altitudeM+upM
				if way.Kind == client.WayLanding {
					heightM -= (altitudeM - groundM) * max(0, s) / lastsS
				}
				when := caughtTime.UnixMicro() + int64(1e6*(s+lateS))
				require.True(t, way.Plan.Contains(caughtChart.Position(at.Add(off)), heightM, when), "%+v after %v s of %+v", way.WayOut, s, r)
			}
			flown[way.Kind]++
		}
	}
	require.Greater(t, min(flown[client.WayExit], flown[client.WayLanding]), 60)
}

func TestDirectionsGoOnlyWithTheirOwnVolumes(t *testing.T) {
	ways := waysOut(t, outAndHome("", 400, 410), 460, r2.Point{X: 500}, 800)
	require.Equal(t, &ways[0].WayOut, WayOf(ways[0].Encode(), ways[0].Plan))
	for _, directions := range []string{"?", "e30", ways[1].Encode(), ways[len(ways)-1].Encode()} {
		require.Nil(t, WayOf(directions, ways[0].Plan))
	}
}
