package route

import "testing"

const toHover, toWings = "2 3000 3 0 0 0 0 0 0", "2 3000 4 0 0 0 0 0 0"

func vtolAt(speedMS float64, flyer string, items ...string) *Request {
	return with(plan(flyer, "", items...), func(r *Request) { r.SpeedMS, r.HoverSpeedMS = &speedMS, new(5.0) })
}

// At 25 m/s braking takes 156 m, and that speed is worth 32 m of height.
func TestAVTOLThatIsToldToHoverRunsOnAndRises(t *testing.T) {
	past, high := offHome(0, 1150, 40, 75), offHome(0, 1080, 70, 70)
	for _, flyer := range []string{arduVTOL, px4VTOL} {
		const landNear = "3 85 0 0 0 0 45.0092 -93 0"
		checkSightings(t, vtolAt(25, flyer, riseUp, north, toHover, waypointAt(1020, 40), landNear), []sighting{past, high}, nil)
		checkSightings(t, vtolAt(25, flyer, riseUp, north, toHover, further, vtolToHere), []sighting{past, high}, nil)
		checkSightings(t, vtolAt(25, flyer, riseUp, north, further, vtolToHere), nil, []sighting{high})
		checkSightings(t, vtolAt(25, flyer, riseUp, north, toHover, further, toHover, waypointAt(4000, 40), vtolToHere), nil, []sighting{offHome(0, 2900, 110, 400)})
	}
}

func TestAQuadPlaneThatHoversFromItsTakeOffHasNothingToBrake(t *testing.T) {
	checkSightings(t, vtolAt(25, arduVTOL, riseUp, toHover, north, vtolToHere), nil, []sighting{offHome(0, 50, 70, 40)})
}

// PX4 flies straight on until it has the airspeed, however near its next waypoints are.
func TestPX4GathersSpeedPastNearWaypoints(t *testing.T) {
	const landAtHome = "3 85 0 0 0 0 45 -93 0"
	checkSightings(t, vtolAt(10, px4VTOL, takeOff, north, toWings, waypointAt(1010, 40), waypointAt(1020, 40), landAtHome), []sighting{offHome(0, 1150, 40, 240)}, nil)
	checkSightings(t, vtolAt(10, px4VTOL, "3 84 0 0 0 0 45.0001 -93 40", "3 16 0 0 0 0 45 -92.98 40", landAtHome), []sighting{offHome(0, 150, 40, 45)}, nil)
}

// A hovering aircraft may face any way when it sets off on its wings.
func TestAQuadPlaneTakesToItsWingsOnAnyHeading(t *testing.T) {
	r := vtolAt(25, arduVTOL, riseUp, toHover, north, toWings, waypointAt(4000, 40), vtolToHere)
	checkSightings(t, r, []sighting{offHome(120, 1050, 40, 235)}, nil)
}

// At 5 m/s it is halfway along its last leg after some 520 s.
func TestAQuadPlaneGoesOnHoveringAfterAnotherTakeOff(t *testing.T) {
	r := vtolAt(25, arduVTOL, riseUp, toHover, waypointAt(100, 40), vtolToHere, riseUp, waypointAt(4000, 40), vtolToHere)
	checkSightings(t, r, []sighting{offHome(0, 3000, 40, 700)}, nil)
}

func TestATransitionThatTheFileDoesNotFixIsRefused(t *testing.T) {
	requireRefusal(t, vtolAt(25, arduVTOL, riseUp, toHover, north, "2 3000 0 0 0 0 0 0 0", further, vtolToHere), "must be 3 for hovering or 4 for wings")
	requireRefusal(t, vtolAt(25, arduVTOL, riseUp, north, "2 112 30 0 0 0 0 0 0", toHover, further, vtolToHere), "waits for a condition")
}
