// This file carries out the commands that move the aircraft, as ArduPilot and PX4
// do with their default settings. journal/route-containment.md lists where they differ.

package route

import (
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

const (
	// ArduCopter goes round a circle at 20° a second at most, and turns at no less than circleMS2.
	copterLapS = 18
	circleMS2  = 1
	// copterCircleM is allowed for a circle that is given no radius.
	copterCircleM = 10
)

// begin puts the aircraft where it is before the first item that has a place.
func (f *flight) begin(first *mission.Item) {
	switch {
	case f.homePosition() != nil || first.At == nil:
		f.now = f.home()
	case isTakeOff(first):
		f.now = place{at: *first.At, altitude: f.homeAltitude()}
	case first.Reference != mission.SameAsNow: // The mission begins in the air.
		if f.request.TakesOff == nil {
			f.doubts.ask("home", "the mission has no take-off and no home, so nothing holds the way to its first waypoint; "+
				"give the take-off's longitude and latitude, or if it begins in the air, give takes_off=false")
		}
		f.now, f.flying, f.gaps.StartsAloft = f.placeOf(first), true, true
		f.stay(span{}, span{})
	}
	f.before = f.now
}

func (f *flight) home() place {
	if f.homes != nil {
		return f.homes[0]
	}
	home := place{at: f.now.at, altitude: f.homeAltitude()}
	if at := f.homePosition(); at != nil {
		home.at = *at
	} else {
		home.radiusM = f.need("home", nil) // A stand-in that is not quite here shows what else the way there needs.
	}
	return home
}

func (f *flight) moveHome(it *mission.Item) {
	const maxHomes = 16
	home := f.now
	if it.Params[0] != 1 && it.At != nil {
		home = f.placeOf(it)
	}
	if f.homes == nil {
		f.homes = []place{f.home()}
	}
	f.homes = append(slices.Clip(f.homes), home)
	if len(f.homes) > maxHomes {
		f.fail("moves home over %d times", maxHomes-1)
	}
}

// navigate carries out an item that has a place. The rest follow it.
func (f *flight) navigate(it *mission.Item, rest []*mission.Item) {
	switch {
	case it.Reference == mission.NoPosition:
		f.fail("%s has a frame that is not above sea level (0), home (3) or terrain (10)", it.Name)
	case it.Reference == mission.SameAsNow && !f.flying:
		f.fail("%s leaves the ground but has no altitude; give it one", it.Name)
	case it.Command == mission.NavSpline && !f.may(mission.ArduCopter|mission.DJI):
		f.fail("%s is a spline, which only ArduCopter flies; replace it with plain waypoints", it.Name)
	case it.Command == mission.NavPayloadPlace && !f.may(mission.ArduCopter|mission.ArduVTOL):
		f.fail("%s places a payload, which only ArduPilot's copters and VTOLs do; replace it with plain waypoints", it.Name)
	}
	if isTakeOff(it) && f.flying && f.lastMS > 0 && f.may(mission.VTOLs) {
		f.stopInTheAir(balloonM)
	}
	if f.landed && !f.flying {
		f.leaveStop()
		f.allowOwnSpeeds()
	} else if !f.flying && f.idlesTooLong() {
		f.waitForAPerson()
	}
	if isTakeOff(it) || !f.flying {
		f.takeOff(it)
	} else if it.At == nil {
		f.goOnEarly()
	}
	to := f.target(it)
	if !isLanding(*it) && it.Command != mission.NavPayloadPlace {
		f.checkDepth(to)
	}
	switch it.Command {
	case mission.NavWaypoint:
		to.radiusM = max(to.radiusM, it.Params[1]+math.Abs(it.Params[2])) // where it counts as reached, or is passed
		f.goTo(to)
		f.hold(it)
	case mission.NavSpline:
		if f.may(mission.DJI) { // It may cut the corner instead.
			to.radiusM = max(to.radiusM, it.Params[1])
		}
		next := to
		if after := nextPlace(rest); after != nil && after.Reference != mission.NoPosition {
			here := f.now
			f.now = to
			next, f.now = f.target(after), here
		}
		f.spline(to, next)
		f.hold(it)
	case mission.NavLand, mission.NavVTOLLand:
		f.landBy(it, to)
		f.arrive(it)
	case mission.NavPayloadPlace:
		speedMS, roomM := f.lastMS, geo.DistanceM(f.now.at, to.at)
		f.goTo(to)
		f.brake(speedMS, roomM)
		f.arrive(it)
		f.placePayload(it.Params[0])
	case mission.NavLoiterForever, mission.NavLoiterTurns, mission.NavLoiterTime, mission.NavLoiterToAltitude:
		f.loiter(it, to)
	}
	f.conditional, f.hangsM, f.navigating = false, f.woundToM, f.flying && !isTakeOff(it)
}

// target is placeOf, with ArduPilot's reading of an altitude of zero: the one that the aircraft has.
// ArduCopter flies to a loiter to altitude in that way, and then takes the zero as it stands.
func (f *flight) target(it *mission.Item) place {
	to := f.placeOf(it)
	switch {
	case it.AltitudeM != 0 || !f.may(mission.ArduPilot):
		return to
	case f.flyers == mission.ArduCopter && to.follows == "" && it.Command != mission.NavLoiterToAltitude:
		to.altitude = f.now.altitude
		return to
	}
	return f.orAsNow(to)
}

// takeOff climbs to an item's altitude. The item is a take-off, or the first after the aircraft has been on the ground.
func (f *flight) takeOff(it *mission.Item) {
	here := *it
	here.At = nil
	to := f.placeOf(&here)
	to.altitude = to.altitude.with(f.placeOf(it).altitude)
	runS := f.tolerated(f.verticalS(f.rise(to))).high
	if f.may(mission.ArduVTOL) && isTakeOff(it) { // It climbs by the altitude, whatever its frame.
		to.altitude, to.follows = to.altitude.with(f.now.altitude.plus(exactly(it.AltitudeM))), ""
	}
	m := move{to: to, altitude: f.now.altitude.with(to.altitude), moving: f.verticalS(f.rise(to))}
	// Told to take off from the ground, it climbs all the way first. Otherwise it may as well climb on the way.
	m.straight = isTakeOff(it) && !f.flying && f.rise(to).low > 0
	if !m.straight {
		m.to, m.moving.low = f.orAsNow(to), 0
	}
	if f.may(mission.Planes) || (f.may(mission.ArduVTOL) && it.Command != mission.NavVTOLTakeOff) {
		// An aeroplane climbs straight ahead, on whatever heading it was launched.
		m.to.radiusM += f.speed(across).high * (1 + f.tolerance) * runS
		m.straight = false
	}
	m.atPad = m.straight
	f.add(m)
	f.flying, f.underWay, f.before = true, false, f.now
	if f.may(mission.VTOLs) {
		f.transition(it.Command != mission.NavVTOLTakeOff && f.may(mission.PX4VTOL))
	}
	if it.Command == mission.NavVTOLTakeOff && f.may(mission.PX4VTOL) {
		f.gatherSpeed()
		f.stay(span{}, span{})
	}
	// PX4 goes on to the take-off's position, and ArduPilot ignores it.
	switch {
	case !isTakeOff(it) || it.At == nil || *it.At == f.now.at || !f.may(mission.PX4):
	case f.flyers == mission.PX4Copter:
		f.goTo(f.placeOf(it))
	default:
		distanceM := geo.DistanceM(f.now.at, *it.At)
		f.now.radiusM = max(f.now.radiusM, distanceM)
		f.lose(f.speed(across).high/acrossMS2 + easingS)
		f.stay(f.acrossS(upTo(distanceM)), span{})
	}
}

// hold arrives at a waypoint and waits out its hold time, which only a copter obeys.
func (f *flight) hold(it *mission.Item) {
	f.arrive(it)
	var seconds span
	if f.may(mission.Copters | mission.PX4VTOL) {
		seconds = exactly(max(0, it.Params[0]))
	}
	seconds = span{wholeSeconds(seconds.low), seconds.high + it.LingerS}
	if f.may(mission.Winged) {
		seconds.low = 0
	}
	if seconds.high > 0 {
		f.stay(span{}, seconds)
	}
}

// wholeSeconds is the least that a wait lasts, since ArduPilot keeps it in 16 bits.
func wholeSeconds(seconds float64) float64 { return math.Mod(math.Floor(seconds), 1<<16) }

// delay waits for a number of seconds, or until a time of day. ArduPlane ignores it once it is armed.
func (f *flight) delay(it *mission.Item) {
	seconds := exactly(max(0, it.Params[0]))
	if f.may(mission.ArduPlane | mission.ArduVTOL) {
		seconds.low = 0
	}
	if f.may(mission.PX4Plane | mission.PX4VTOL) {
		f.circle()
	}
	anyTime := [3]float64(it.Params[1:]) == [3]float64{-1, -1, -1}
	if it.Params[0] < 0 || (it.Params[0] == 0 && !anyTime && f.may(mission.ArduCopter)) {
		f.openEnd()
	}
	f.stay(span{}, seconds)
}

func (f *flight) loiter(it *mission.Item, to place) {
	askedM, turns := math.Abs(it.Params[2]), 0.0
	switch it.Command {
	case mission.NavLoiterToAltitude:
		askedM = math.Abs(it.Params[1])
		f.allowOwnVerticalSpeeds()
	case mission.NavLoiterTurns:
		turns = math.Abs(it.Params[0])
		f.checkTurnsEnd(it, askedM)
	}
	radiusM := f.loiterRadiusM(it, to, askedM)
	to.radiusM += radiusM
	// It may change altitude on the way, or only as it circles.
	climbS := f.verticalS(f.rise(to)).high
	if f.may(mission.Copters) { // A steep climb slows a copter down.
		f.lose(f.tolerated(upTo(max(0, climbS-f.acrossS(exactly(geo.DistanceM(f.now.at, to.at))).low))).high)
	}
	if !f.may(mission.Winged) && it.Command != mission.NavLoiterToAltitude {
		climbS = 0
	}
	from, earliestS := f.now, f.clock.low
	f.cruise(to, to.altitude)
	f.arrive(it)
	if it.Command == mission.NavLoiterTurns && askedM < 1 && f.may(mission.ArduCopter) {
		// With no radius it counts its turns from the start, keeps its height, and goes on from wherever it has got to.
		to, f.clock.low = f.anywhereBetween(from, f.orAsNow(to)), earliestS
	}
	f.now = f.orAsNow(to)
	m := move{to: f.now, altitude: f.now.altitude, moving: upTo(climbS)}
	if it.Command == mission.NavLoiterToAltitude || !f.may(mission.ArduPlane|mission.ArduVTOL) {
		m.to = to // Otherwise it leaves on time, whether or not it has climbed.
	}
	if radiusM > 0 {
		lapS := f.acrossS(upTo(2 * math.Pi * radiusM)).high
		if f.may(mission.Copters) && turns > 0 {
			lapS = max(lapS, copterLapS, 2*math.Pi*math.Sqrt(radiusM/circleMS2))
		}
		// It must join the circle, and go on round until it faces the next waypoint.
		m.moving.high += (turns + 1.5) * lapS
		// ArduPilot keeps at most 255 turns, and a large radius in tens of metres up to 2,550.
		m.moving.low = f.acrossS(exactly(max(0, min(turns, 255)-2) * 2 * math.Pi * max(0, min(askedM, 2000)-10))).low
	}
	switch it.Command {
	case mission.NavLoiterTime:
		m.waiting = span{wholeSeconds(max(0, it.Params[0])), max(0, it.Params[0])}
	case mission.NavLoiterForever:
		f.openEnd()
	}
	f.add(m)
	f.underWay = false
}

// checkTurnsEnd refuses turns that are much tighter than ArduPlane can fly. It counts them by its bearing
// from the middle, so they never end once it is on a loop that passes to one side of that.
func (f *flight) checkTurnsEnd(it *mission.Item, askedM float64) {
	if !f.may(mission.ArduPlane | mission.ArduVTOL) {
		return
	}
	if askedM <= 1 {
		askedM = or(f.request.LoiterRadiusM, math.NaN())
	}
	// An unknown speed or radius is asked for elsewhere.
	if leastM := tightestShare * math.Pow(f.knownSpeed(across).high, 2) / arduTurnMS2; askedM < leastM {
		f.fail("%s has turns of radius %v m, which ArduPlane cannot fly and may never finish; give it a radius of at least %.0f m, or name the aircraft as a copter", it.Name, askedM, math.Ceil(leastM))
	}
}

// loiterRadiusM returns the widest circle that a flyer makes. A copter hovers, unless it is told to make turns.
func (f *flight) loiterRadiusM(it *mission.Item, to place, askedM float64) (radiusM float64) {
	if it.Command == mission.NavLoiterTurns {
		radiusM = max(askedM, copterCircleM)
	}
	if !f.may(mission.Winged) {
		return radiusM
	}
	here := f.now
	f.now = f.orAsNow(to)
	radiusM = max(radiusM, f.circleM(askedM))
	if it.Command == mission.NavLoiterTime && f.may(mission.ArduPlane|mission.ArduVTOL) { // It keeps no radius with this command.
		radiusM = max(radiusM, f.circleM(0))
	}
	f.now = here
	return radiusM
}
