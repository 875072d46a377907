package route

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// The sea is 28 m beneath the ellipsoid here.
const valleyFloorM = 150 - 28

// intoAValley draws its own climb from a hill at 250 m, and its own descent to that level 1 km further north.
func intoAValley(change func(*Request)) *Request {
	return with(with(hop("takeoff", 60), func(r *Request) {
		r.Waypoints = [][]float64{{-93, 45, 0}, {-93, 45}, {-93, 45.009}, {-93, 45.009, 0}}
		r.TakesOff, r.Lands, r.GroundElevationM = nil, nil, []float64{150, 250}
	}), change)
}

func withNoGround(r *Request) { r.GroundElevationM = nil }

func TestADrawnDescentGoesOnToTheLowestGround(t *testing.T) {
	onTheFloor := []sighting{{-93, 45.009, valleyFloorM, 230}}
	for _, autopilot := range []string{"", "ardupilot"} {
		r := intoAValley(func(r *Request) { r.Autopilot = autopilot })
		require.NoError(t, doubtOf(t, r))
		checkSightings(t, r, onTheFloor, []sighting{{-93, 45, valleyFloorM, 0}})
		require.ErrorContains(t, doubtOf(t, with(r, withNoGround)), "set ground_elevation_m")
	}
	inTheAir := intoAValley(func(r *Request) { r.Lands = new(false) })
	checkSightings(t, inTheAir, nil, onTheFloor)
	require.NoError(t, doubtOf(t, with(inTheAir, withNoGround)))
}

func TestADipInMidLineGoesOnToTheLowestGround(t *testing.T) {
	andBack := func(r *Request) { r.Waypoints = append(r.Waypoints, r.Waypoints[2], r.Waypoints[1], r.Waypoints[0]) }
	checkSightings(t, intoAValley(andBack), []sighting{{-93, 45.009, valleyFloorM, 230}, {-93, 45.0045, 282, 380}}, nil)
	require.ErrorContains(t, doubtOf(t, with(intoAValley(andBack), withNoGround)), "set ground_elevation_m")
	hovering := with(intoAValley(andBack), func(r *Request) { r.Waypoints[3], r.GroundElevationM = []float64{-93, 45.009, 20}, nil })
	require.NoError(t, doubtOf(t, hovering))
	hovering.GroundElevationM = []float64{150, 280} // Its foot is then meant for a customer uphill.
	checkSightings(t, hovering, []sighting{{-93, 45.009, valleyFloorM, 230}}, nil)
}

func TestAnEndOverUnknownGroundIsRefusedUnlessItSaysFalse(t *testing.T) {
	for _, above := range []string{"sea_level", "ellipsoid"} {
		for _, says := range [][2]*bool{{nil, new(false)}, {new(false), nil}, {new(true), new(false)}, {new(false), new(true)}} {
			r := with(hop(above, 900), func(r *Request) { r.TakesOff, r.Lands, r.GroundElevationM = says[0], says[1], nil })
			require.ErrorContains(t, doubtOf(t, r), "set ground_elevation_m")
		}
	}
	winged := with(hop("sea_level", 900), func(r *Request) { r.Aircraft, r.TakesOff, r.Lands = "aeroplane", new(false), nil })
	require.ErrorContains(t, doubtOf(t, winged), "set lands", "no column holds an aeroplane's landing")
}

func TestADroneInTheAirHoldsAllTheSkyOverUnknownGround(t *testing.T) {
	for name, r := range map[string]*Request{
		"a line":    with(hop("sea_level", 900), func(r *Request) { r.TakesOff, r.Lands, r.GroundElevationM = new(false), nil, nil }),
		"a mission": plan(arduCopter, "", takeOff, north, landHere),
	} {
		flights, err := FlyAloft(r, nil)
		require.NoError(t, err, name)
		require.True(t, flights[0].Plan.Contains(geo.LngLat{Lng: -93, Lat: 45.009}, -420, after(900)), name)
	}
}

func TestOnlyTheTakeOffItselfIsAtItsElevation(t *testing.T) {
	const besideTheRoof = "3 21 0 0 0 0 45.0002 -93 0"
	require.ErrorContains(t, doubtOf(t, plan(arduCopter, "", takeOff, north, besideTheRoof)), "set ground_elevation_m")
	steep := with(plan(arduCopter, "", takeOff, "3 16 0 0 0 0 45.001 -93 100", landAtHome), asAeroplane)
	require.ErrorContains(t, doubtOf(t, steep), "set ground_elevation_m", "it glides past its strip")
	fromTheAir := with(hop("takeoff", 5), func(r *Request) {
		r.Waypoints, r.TakesOff, r.Lands, r.GroundElevationM = append(r.Waypoints, r.Waypoints[0]), new(false), nil, nil
	})
	require.ErrorContains(t, doubtOf(t, fromTheAir), "set ground_elevation_m")
}

func TestALinesMissionClimbsFromTheLowestGround(t *testing.T) {
	for above, heightM := range map[string]float64{"ground": 60, "sea_level": 310, "ellipsoid": 282} {
		r := with(hop(above, heightM), func(r *Request) { r.Autopilot, r.GroundElevationM = "ardupilot", []float64{150, 250} })
		onEitherPad := []sighting{{-93, 45, valleyFloorM, 0}, {-93, 45, valleyFloorM + 100, 0}}
		checkSightings(t, r, onEitherPad, nil)
		for _, write := range []func(*Granted) (*Request, error){
			func(g *Granted) (*Request, error) { return g.AsPlan(t.Context()) },
			func(g *Granted) (*Request, error) { return g.AsWaypoints(t.Context()) },
		} {
			back, err := write(grant(t, r))
			require.NoError(t, err)
			checkSightings(t, back, onEitherPad, nil)
		}
	}
}

func TestATakeOffInFeetOverLowGroundHoldsTheMetresToo(t *testing.T) {
	r := with(hop("takeoff", 60), func(r *Request) { r.TakeoffElevationM, r.GroundElevationM = new(36.0), []float64{10, 12} })
	require.NoError(t, doubtOf(t, r))
	checkSightings(t, r, []sighting{{-93, 45.0045, 11 + 60 - 28, 80}}, nil)
}

func TestAMissionWithNoTakeOffSaysThatItBeginsInTheAir(t *testing.T) {
	r := with(request("QGC WPL 110\n0 1 0 16 0 0 0 0 0 0 0 1\n1 0 0 16 0 0 0 0 45 -93 300 1\n2 0 0 21 0 0 0 0 45.009 -93 250 1\n"), level)
	r.Aircraft = "copter"
	require.ErrorContains(t, doubtOf(t, r), "set home")
	r.TakesOff = new(false)
	require.NoError(t, doubtOf(t, r))
}
