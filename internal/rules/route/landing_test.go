package route

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	riseUp     = "3 84 0 0 0 0 0 0 40"
	vtolToHere = "3 85 0 0 0 0 0 0 0"
)

// offHome is a sighting so many metres east and north of home, and above it.
func offHome(eastM, northM, heightM, seconds float64) sighting {
	return sighting{longitudeAt(eastM), latitudeAt(northM), 222 + heightM, seconds}
}

func asAeroplane(r *Request) { r.Aircraft, r.SpeedMS = "aeroplane", new(20.0) }

// One turn takes 18 s, in which it gets 150 m of the way from north to east.
func TestACopterLeavesTurnsWithNoRadiusFromWhereverItHasGot(t *testing.T) {
	cutsAcross := []sighting{offHome(75, 1500, 40, 195), offHome(0, 2000, 40, 245)}
	for _, radius := range []string{"0", "0.5"} {
		checkSightings(t, plan(arduCopter, "", takeOff, north, "3 18 1 0 "+radius+" 0 45.009 -92.98 40", further, landHere), cutsAcross, nil)
	}
	checkSightings(t, plan(arduCopter, "", takeOff, north, "3 18 1 0 10 0 45.009 -92.98 40", further, landHere), nil, cutsAcross)
}

func TestACopterKeepsItsHeightInTurnsWithNoRadius(t *testing.T) {
	high := []sighting{offHome(0, 500, 100, 230)}
	checkSightings(t, plan(arduCopter, "", "3 22 0 0 0 0 0 0 100", waypointAt(1000, 100), "3 18 1 0 0 0 45.009 -93 40", toLaunch), high, nil)
	checkSightings(t, plan(arduCopter, "", "3 22 0 0 0 0 0 0 100", waypointAt(1000, 100), "3 18 1 0 10 0 45.009 -93 40", toLaunch), nil, high)
}

// At 25 m/s a waypoint counts as reached up to 102 m early, and braking takes 156 m.
func TestAVTOLStopsShortOfItsLastWaypointOrRunsPastIt(t *testing.T) {
	short, past := offHome(0, 910, 10, 140), offHome(0, 1140, 52, 75)
	checkSightings(t, with(plan(arduVTOL, "", riseUp, north, vtolToHere), atSpeed(25)), []sighting{short, past}, nil)
	checkSightings(t, with(plan(arduVTOL, "", riseUp, north, "3 94 0 0 0 0 0 0 0", "3 85 0 0 0 0 45 -93 0"), atSpeed(25)), []sighting{short, past}, nil)
	for _, flyer := range []string{arduVTOL, px4VTOL} {
		checkSightings(t, with(plan(flyer, "", riseUp, north, "3 85 0 0 0 0 45.009 -93 0"), atSpeed(25)), []sighting{past}, []sighting{short})
		checkSightings(t, with(plan(flyer, "", riseUp, "3 85 0 0 0 0 45.009 -93 0"), atSpeed(25)), nil, []sighting{short, past})
	}
}

// It is over the place after 200 s, and its own 2 m/s take 95 s down to 10 m.
func TestACopterLandsAtItsOwnRateWhateverWasCommanded(t *testing.T) {
	for rate, seen := range map[string]sighting{"8": offHome(0, 1000, 2, 311), "0.5": offHome(0, 1000, 12, 294)} {
		checkSightings(t, plan(arduCopter, "", "3 22 0 0 0 0 0 0 200", "2 178 3 "+rate+" -1 0 0 0 0", waypointAt(1000, 200), landHere), []sighting{seen}, nil)
	}
}

// From 120 m it takes 240 s at 0.5 m/s.
func TestAQuadPlaneCrawlsDownFromItsLandingsAltitude(t *testing.T) {
	late := []sighting{offHome(0, 1000, 2, 410)}
	for _, landing := range []string{"3 85 0 0 0 0 45.009 -93 120", "3 21 0 0 0 0 45.009 -93 120"} {
		checkSightings(t, plan(arduVTOL, "", "3 84 0 0 0 0 0 0 120", landing), late, nil)
	}
	checkSightings(t, plan(arduVTOL, "", "3 84 0 0 0 0 0 0 120", waypointAt(1000, 120), vtolToHere), late, nil)
	checkSightings(t, plan(arduVTOL, "", "3 84 0 0 0 0 0 0 120", "3 85 0 0 0 0 45.009 -93 0"), nil, late)
}

// It is down to 10 m above home after 135 s, and has 110 m to go: at 0.5 m/s, or at PX4's 0.7.
func TestACopterCrawlsDownToGroundBelowHome(t *testing.T) {
	valley := func(r *Request) { r.GroundElevationM = []float64{150, 250} }
	for flyer, seconds := range map[string]float64{arduCopter: 350, px4Copter: 290} {
		checkSightings(t, with(plan(flyer, "", takeOff, north, landHere), valley), []sighting{offHome(0, 1000, -98, seconds)}, nil)
		checkSightings(t, with(plan(flyer, "", takeOff, north, "3 21 0 0 0 0 45 -93 0"), valley), []sighting{offHome(0, 0, 2, 250)}, []sighting{offHome(0, 0, -98, 400)})
	}
}

func TestAQuadPlaneMayCircleDownToItsLanding(t *testing.T) {
	circling := []sighting{offHome(60, 1000, 30, 140), offHome(-60, 1000, 30, 160)}
	checkSightings(t, plan(arduVTOL, "", riseUp, "3 85 1 0 0 0 45.009 -93 30"), circling, nil)
	checkSightings(t, plan(arduVTOL, "", riseUp, "3 85 0 0 0 0 45.009 -93 30"), nil, circling)
	checkSightings(t, plan(px4VTOL, "", riseUp, "3 85 1 0 0 0 45.009 -93 30"), nil, circling)
	requireNeeds(t, with(plan(arduVTOL, "", riseUp, "3 85 1 0 0 0 45.009 -93 30"), func(r *Request) { r.LoiterRadiusM = nil }), "loiter_radius_m")
}

func TestAnAeroplaneThatIsTooHighGlidesPastItsLanding(t *testing.T) {
	for _, landing := range []string{landHere, "3 21 0 0 0 0 45.018 -93 0", "3 21 0 0 0 0 45.019 -93 0"} {
		checkSightings(t, with(plan(arduPlane, "", takeOff, further, landing), asAeroplane), []sighting{offHome(0, 2500, 3, 160)}, nil)
	}
	past := []sighting{offHome(0, 3400, 3, 200)}
	for _, flyer := range []string{arduPlane, px4Plane} {
		checkSightings(t, with(plan(flyer, "", takeOff, further, "3 21 0 0 0 0 45.027 -93 40"), asAeroplane), past, nil)
		checkSightings(t, with(plan(flyer, "", takeOff, further, "3 21 0 0 0 0 45.027 -93 0"), asAeroplane), nil, past)
	}
}

// At 20 m/s and 2 m/s down, it loses 15 m in every 150. The turn before the descent leaves its legs' times in doubt.
func TestAnAeroplaneGlidesOnlyFromTheHeightThatItsDescentLeaves(t *testing.T) {
	descent := func(spacingM float64) *Request {
		items := []string{takeOff, waypointAt(4500, 120), waypointAt(3000, 120)}
		for k := 1.0; k <= 7; k++ {
			items = append(items, waypointAt(3000-k*spacingM, 120-k*15))
		}
		items = append(items, fmt.Sprintf("3 21 0 0 0 0 %.8f -93 0", latitudeAt(2700-7*spacingM)))
		return with(plan(arduPlane, "", items...), asAeroplane)
	}
	checkSightings(t, descent(155), []sighting{offHome(0, 1615, 3, 400)}, []sighting{offHome(700, 1615, 3, 400)})
	checkSightings(t, descent(50), []sighting{offHome(0, 1300, 3, 400)}, nil)
}

func TestACirclingLandingThatAQuadPlaneFliesAwayFromIsRefused(t *testing.T) {
	const hover, wings, spiral = "2 3000 3 0 0 0 0 0 0", "2 3000 4 0 0 0 0 0 0", "3 85 1 0 0 0 45.018 -93 30"
	hovers := func(r *Request) { r.HoverSpeedMS = new(5.0) }
	requireRefusal(t, plan(arduVTOL, "", riseUp, north, "3 85 1 0 0 0 0 0 0"), "circles down but has no position")
	requireRefusal(t, with(plan(arduVTOL, "", riseUp, hover, spiral), hovers), "circles down after a transition to hovering")
	checkSightings(t, with(plan(arduVTOL, "", riseUp, hover, wings, spiral), hovers), []sighting{offHome(60, 2000, 30, 260)}, nil)
	checkSightings(t, with(plan(px4VTOL, "", riseUp, hover, spiral), hovers), []sighting{offHome(0, 2000, 10, 440)}, nil)
}

func TestArduCopterLoitersDownToAnAltitudeOfZero(t *testing.T) {
	low := []sighting{offHome(0, 1000, 2, 145)}
	checkSightings(t, plan(arduCopter, "", takeOff, north, "3 31 0 0 0 0 45.009 -93 0", further, landHere), low, nil)
	checkSightings(t, plan(arduCopter, "", takeOff, north, "3 19 30 0 0 0 45.009 -93 0", further, landHere), nil, low)
}

// It is up after 100 s, and its own 2 m/s take 95 s down to 10 m.
func TestArduCopterLoitersToAnAltitudeAtItsOwnRate(t *testing.T) {
	r := plan(arduCopter, "", "3 22 0 0 0 0 0 0 200", "2 178 3 20 -1 0 0 0 0", "3 31 0 0 0 0 0 0 10", waypointAt(1000, 10), landHere)
	checkSightings(t, r, []sighting{offHome(0, 0, 30, 185), offHome(0, 1000, 10, 295)}, nil)
}

func TestTurnsThatArduPlaneMayNeverFinishAreRefused(t *testing.T) {
	turns := func(flyer, radius string) *Request {
		return with(plan(flyer, "", takeOff, north, "3 18 1 0 "+radius+" 0 0 0 40", "3 21 0 0 0 0 45 -93 0"), asAeroplane)
	}
	const remedy = "give it a radius of at least 31 m"
	requireRefusal(t, turns(arduPlane, "10"), remedy)
	requireRefusal(t, turns(arduPlane, "-25"), remedy)
	requireRefusal(t, with(turns(arduPlane, "0"), func(r *Request) { r.LoiterRadiusM = new(20.0) }), remedy)
	for _, r := range []*Request{turns(arduPlane, "31"), turns(arduPlane, "0"), turns(px4Plane, "10")} {
		checkSightings(t, r, []sighting{offHome(40, 1000, 40, 80)}, nil)
	}
}

func TestAVTOLThatTakesOffInMidFlightRunsOn(t *testing.T) {
	past := []sighting{offHome(0, 1340, 45, 85)}
	checkSightings(t, with(plan(arduVTOL, "", riseUp, north, riseUp, "3 85 0 0 0 0 45 -93 0"), atSpeed(25)), past, nil)
	checkSightings(t, with(plan(arduVTOL, "", riseUp, north, "3 85 0 0 0 0 45 -93 0"), atSpeed(25)), nil, past)
}

func TestALandingInARangeOfGroundIsAskedForItsElevation(t *testing.T) {
	holdsAGlide := func(landing string, elevationM ...float64) (bool, error) {
		r := with(plan(arduPlane, "", takeOff, north, landing), asAeroplane)
		r.GroundElevationM, r.LandingElevationM = []float64{150, 300}, elevationM
		r.DescentMS = new(5.0) // It can get down from any hill before the landing.
		volumes, err := planOf(r)
		return err == nil && volumes.Contains(geo.LngLat{Lng: longitudeAt(1200), Lat: 45}, 232, after(200)), err
	}
	held, err := holdsAGlide("3 21 0 0 0 0 45 -93 0")
	require.NoError(t, err)
	require.False(t, held, "it has stood at home")
	for _, landing := range []string{"3 21 0 0 0 0 45.00002 -93 0", "10 21 0 0 0 0 45.00002 -93 0"} {
		_, err := holdsAGlide(landing)
		require.ErrorContains(t, err, "set landing_elevation_m")
		held, err := holdsAGlide(landing, 249, 251)
		require.NoError(t, err)
		require.False(t, held, landing)
	}
	held, err = holdsAGlide("3 21 0 0 0 0 45.00002 -93 0", 150, 150)
	require.NoError(t, err)
	require.True(t, held, "it lands under a cliff")
}
