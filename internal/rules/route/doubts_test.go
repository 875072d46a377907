package route

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

const landAtHome, waitAMinute, disarm = "3 21 0 0 0 0 45 -93 0", "2 93 60 -1 -1 -1 0 0 0", "2 400 0 0 0 0 0 0 0"

func overAHill(r *Request) { r.GroundElevationM = []float64{250, 310} }

func doubtOf(t *testing.T, r *Request) error {
	t.Helper()
	flights, err := Fly(r, nil)
	require.NoError(t, err)
	return flights[0].Doubt
}

func TestALandingAwayFromHomeNeedsTheGround(t *testing.T) {
	r := plan(arduCopter, "", takeOff, north, landHere)
	require.ErrorContains(t, doubtOf(t, r), "set ground_elevation_m")
	flights, err := FlyAloft(r, nil)
	require.NoError(t, err)
	require.True(t, flights[0].Plan.Contains(geo.LngLat{Lng: -93, Lat: 45.009}, 222-50, after(280)))
	require.NoError(t, doubtOf(t, with(r, overAHill)))
	require.NoError(t, doubtOf(t, plan(arduCopter, "", takeOff, north, landAtHome)))
}

func TestArmingAtAStopMovesHome(t *testing.T) {
	r := with(with(plan(arduCopter, "", takeOff, north, landHere, takeOff, waypointAt(10, 40), landAtHome), overAHill), lasting(1200))
	checkSightings(t, r, []sighting{offHome(0, 500, 100, 700), offHome(0, 500, 40, 700)}, []sighting{offHome(0, 500, 130, 700)})
}

func TestAStopThatWaitsForAPersonNeedsADuration(t *testing.T) {
	stopping := func(flyer, wait string) *Request {
		return with(plan(flyer, "", takeOff, north, landHere, wait, takeOff, landAtHome), overAHill)
	}
	require.ErrorContains(t, doubtOf(t, stopping(px4Copter, disarm)), "set duration_s")
	require.ErrorContains(t, doubtOf(t, stopping(arduCopter, "2 211 0 0 0 0 0 0 0")), "set duration_s")
	require.ErrorContains(t, doubtOf(t, stopping(arduCopter, waitAMinute)), "set duration_s", "it disarms after 10 s on the ground")
	require.NoError(t, doubtOf(t, stopping(arduCopter, "2 93 5 -1 -1 -1 0 0 0")))
	require.NoError(t, doubtOf(t, stopping(px4Copter, waitAMinute)))
	checkSightings(t, with(stopping(px4Copter, disarm), lasting(1200)), []sighting{offHome(0, 500, 40, 1100)}, nil)
}

func TestALineSaysWhatItsHeightsAreAbove(t *testing.T) {
	r := with(hop("", 60), func(r *Request) { r.TakesOff, r.Lands, r.TakeoffElevationM, r.GroundElevationM = nil, nil, nil, nil })
	require.ErrorContains(t, doubtOf(t, r), "set above")
	r.Above, r.GroundM = "ellipsoid", []float64{0, 10}
	require.NoError(t, doubtOf(t, r))
}

func TestALineAboveTheGroundSaysWhetherItTakesOffAndLands(t *testing.T) {
	for _, above := range []string{"takeoff", "ground"} {
		r := with(hop(above, 60), func(r *Request) { r.TakesOff, r.Lands = nil, nil })
		require.ErrorContains(t, doubtOf(t, r), "set takes_off")
		require.ErrorContains(t, doubtOf(t, r), "set lands")

		flights, err := FlyAloft(r, nil)
		require.NoError(t, err)
		require.True(t, flights[0].Plan.Contains(geo.LngLat{Lng: -93, Lat: 45.009}, 182, after(150)), "a drone in the air gets its descent")

		r.TakesOff, r.Lands = new(false), new(false)
		require.NoError(t, doubtOf(t, r))
	}
}

func TestADescentWithNoRateMayBeSlow(t *testing.T) {
	endOf := func(descentMS *float64) int64 {
		flights, err := Fly(with(hop("takeoff", 120), func(r *Request) { r.ClimbMS, r.DescentMS = new(5.0), descentMS }), nil)
		require.NoError(t, err)
		volumes := flights[0].Plan.Volumes()
		return volumes[len(volumes)-1].End
	}
	require.Equal(t, endOf(new(1.5)), endOf(nil))
	require.Less(t, endOf(new(5.0)), endOf(nil))
}

func TestHeightsThatAreLikelyAMistakeAreDoubted(t *testing.T) {
	inFeet := with(hop("takeoff", 60), func(r *Request) { r.TakeoffElevationM = new(820.0) })
	require.ErrorContains(t, doubtOf(t, inFeet), "route.takeoff_elevation_m")

	require.ErrorContains(t, doubtOf(t, hop("sea_level", 60)), "beneath the ground")
	buried := with(request(fixture(t, "line.geojson")), func(r *Request) { r.Above, r.GroundM = "ellipsoid", []float64{400, 410} })
	require.ErrorContains(t, doubtOf(t, buried), "wholly beneath the ground")

	unused := with(request(fixture(t, "line.geojson")), func(r *Request) { r.GroundM = []float64{200, 210} })
	require.ErrorContains(t, doubtOf(t, unused), "route.ground_m: has no effect")

	walked := with(hop("", 0), func(r *Request) {
		r.Waypoints, r.AltitudeM, r.TakeoffElevationM = nil, nil, nil
		r.File = `<gpx><rte><rtept lat="45" lon="-93"><ele>230</ele></rtept><rtept lat="45.009" lon="-93"><ele>248</ele></rtept></rte></gpx>`
	})
	require.ErrorContains(t, doubtOf(t, walked), "route.file: puts the route on the ground")

	sunk := plan(arduCopter, "", takeOff, "0 16 0 0 0 0 45.009 -93 60", landAtHome)
	require.ErrorContains(t, doubtOf(t, sunk), "set ground_elevation_m")
	require.ErrorContains(t, doubtOf(t, with(sunk, overAHill)), "route.file: puts the route on the ground")
	require.NoError(t, doubtOf(t, with(sunk, func(r *Request) { r.GroundElevationM = []float64{10, 250} })))
}

func TestALineAboveTheSeaThatLeavesOutItsEndsHoldsBoth(t *testing.T) {
	for name, ground := range map[string][]float64{"known ground": {250, 250}, "unknown ground": nil} {
		r := with(hop("sea_level", 350), func(r *Request) { r.TakesOff, r.Lands, r.TakeoffElevationM, r.GroundElevationM = nil, nil, nil, ground })
		holds := func(lat, seconds float64) bool {
			flights, err := Fly(r, nil)
			require.NoError(t, err, name)
			return flights[0].Plan.Contains(geo.LngLat{Lng: -93, Lat: lat}, 225, after(seconds))
		}
		require.True(t, holds(45, 0), name)
		require.True(t, holds(45.009, 240), name)
		r.TakesOff, r.Lands = new(false), new(false)
		require.False(t, holds(45, 0) || holds(45.009, 240), name)
	}
}

func TestALandingsElevationSaysNothingOfADrop(t *testing.T) {
	const drop = "3 94 0 0 0 0 45.009 -93 40"
	atTheLanding := func(r *Request) { r.LandingElevationM = []float64{249, 251} }
	r := with(plan(arduCopter, "", takeOff, north, drop, landAtHome), atTheLanding)
	require.ErrorContains(t, doubtOf(t, r), "set ground_elevation_m")
	flights, err := FlyAloft(r, nil)
	require.NoError(t, err)
	require.True(t, flights[0].Plan.Contains(geo.LngLat{Lng: -93, Lat: 45.009}, 222-100, after(280)))
	require.NoError(t, doubtOf(t, with(plan(arduCopter, "", takeOff, north, landHere), atTheLanding)))
}

func TestALineThatEndsLevelWithItsTakeOffMayHangOverAValley(t *testing.T) {
	for name, ground := range map[string][]float64{"known ground": {150, 250}, "unknown ground": nil} {
		for _, endM := range []float64{5, -40} {
			r := with(hop("takeoff", 0), func(r *Request) {
				r.Waypoints, r.AltitudeM = [][]float64{{-93, 45, 30}, {-93, 45.009, endM}}, nil
				r.Lands, r.GroundElevationM = nil, ground
			})
			holdsDescent := func() bool {
				flights, err := Fly(r, nil)
				require.NoError(t, err, name)
				return flights[0].Plan.Contains(geo.LngLat{Lng: -93, Lat: 45.009}, 130, after(190))
			}
			require.True(t, holdsDescent(), "%s, %v m", name, endM)
			r.Lands = new(false)
			require.False(t, holdsDescent(), "%s, %v m", name, endM)
		}
	}
}

func TestADroneInTheAirLandsALineOnUnknownGround(t *testing.T) {
	for above, heightM := range map[string]float64{"takeoff": 60, "sea_level": 310} {
		r := with(hop(above, heightM), func(r *Request) { r.TakesOff, r.GroundElevationM = new(false), nil })
		require.ErrorContains(t, doubtOf(t, r), "set ground_elevation_m")
		flights, err := FlyAloft(r, nil)
		require.NoError(t, err)
		for _, altitudeM := range []float64{270, 222, 140} {
			require.True(t, flights[0].Plan.Contains(geo.LngLat{Lng: -93, Lat: 45.009}, altitudeM, after(190)), "above %s, at %v m", above, altitudeM)
		}
	}
}
