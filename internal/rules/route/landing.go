// This file brings the aircraft down, as ArduPilot and PX4 do with their default settings and no rangefinder.

package route

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

const (
	// A copter comes down at no less than slowMS from slowM above where it expects the ground, and in all of a payload drop.
	slowM  = 10
	slowMS = 0.5
	// releaseS is allowed for letting go of a payload.
	releaseS = 10
	// A VTOL brakes from its wings at brakeMS2, may rise by balloonM if it has too little room, and comes back at hoverMS.
	brakeMS2 = 2
	balloonM = 15
	hoverMS  = 5
	// glideRatio is how far an aeroplane may glide for each metre that it is too high at its landing point.
	glideRatio = 20
	// longestBlindGlideM is the most that is reserved for a glide over unknown ground.
	longestBlindGlideM = 3000
	// spiralApproach is the first parameter of a VTOL landing that a QuadPlane circles down to.
	spiralApproach = 1
)

// landing is where the aircraft comes down. Its altitudes are above the ellipsoid.
type landing struct {
	place
	ground span // all that is reserved for the ground
	// lowestM is how low the ground may really be, and aimM the altitude for which an aeroplane or a QuadPlane makes.
	lowestM, aimM float64
}

// landingAt returns a landing that no item describes. It reserves the ground beneath, and also the other altitudes.
func (f *flight) landingAt(at place, beneath, others span) landing {
	l := landing{place: at, ground: beneath.with(others), lowestM: beneath.low, aimM: math.Inf(-1)}
	if f.isHome(at) {
		l.lowestM = f.setHomeAltitude().low // It has stood there.
	}
	return l
}

// landBy carries out a landing item.
func (f *flight) landBy(it *mission.Item, to place) {
	stated := f.placeOf(it).altitude
	l := f.landingAt(to, f.landingGround(to), stated)
	if given := f.request.LandingElevationM; given != nil {
		strip := f.neededLevel(mission.Sea, &geo.Volume{Center: to.at}).plus(span{given[0], given[1]})
		if it.Reference == mission.Ground {
			stated = strip.plus(exactly(it.AltitudeM))
		}
		l.ground, l.lowestM = l.ground.with(strip).with(stated), strip.low
	} else {
		f.askLandingElevation(l, stated.high)
	}
	l.aimM = stated.high
	if it.AltitudeM != 0 {
		l.lowestM = min(l.lowestM, stated.low)
	} else if it.At == nil && f.may(mission.ArduPlane|mission.ArduVTOL) { // They take the altitude that they have.
		l.aimM = f.now.altitude.high
	}
	if it.Command == mission.NavVTOLLand && math.Trunc(it.Params[0]) == spiralApproach && f.may(mission.ArduVTOL) {
		switch {
		case it.At == nil:
			f.fail("%s circles down but has no position, so a QuadPlane flies off toward 0°N 0°E; give it a position, or set its first parameter to 0", it.Name)
		case f.toldToHover:
			f.fail("%s circles down after a transition to hovering, which makes a QuadPlane drift off; set its first parameter to 0, or remove the transition", it.Name)
		}
		from := f.now.altitude
		f.loiter(&mission.Item{Command: mission.NavLoiterToAltitude}, to)
		f.now.altitude, f.now.follows = f.now.altitude.with(from), "" // The other flyers keep their height.
		l.aimM = f.homeOrNowM()
	}
	f.land(l)
}

// askLandingElevation is for a landing that makes for an altitude within a wide range of ground. The ground there may be at
// the bottom of the range, as under a cliff, and an aeroplane that glides down to it would hold kilometres of sky.
func (f *flight) askLandingElevation(l landing, aimM float64) {
	const longestGlideM = 500
	ranged := f.request.GroundM != nil || f.request.GroundElevationM != nil
	if !ranged || !f.may(mission.Planes) {
		return
	}
	withinRange := aimM <= f.groundAt(l.place).high+homeOffGroundM
	if withinRange && glideRatio*aboveGroundM(aimM, l) > longestGlideM {
		f.need("landing_elevation_m", nil)
	}
}

// land flies to a place and comes down. A copter keeps its height until it is there, and an aeroplane glides.
func (f *flight) land(l landing) {
	glide, finalM, speedMS := f.now.altitude, geo.DistanceM(f.now.at, l.at), f.lastMS
	if f.may(mission.Winged) {
		glide = l.ground
	}
	topM, sunkM := f.now.altitude.high, f.sunkM
	if l.at != f.now.at {
		f.cruise(l.place, glide)
	}
	if f.now.altitude.high > topM { // It follows ground that rises.
		topM, sunkM = f.now.altitude.high, 0
	}
	f.brake(speedMS, finalM)
	f.allowOwnVerticalSpeeds()
	m := move{to: place{at: l.at, radiusM: f.now.radiusM, altitude: l.ground}}
	if pastM := f.glidePastM(l, topM-sunkM, finalM); pastM > 0 {
		m.to.radiusM += pastM
		m.to.altitude = m.to.altitude.with(f.landingGround(m.to))
		f.lose(pastM / min(arduPlaneMS.low, f.speed(across).low))
	}
	m.altitude = f.now.altitude.with(m.to.altitude)
	m.straight = !f.may(mission.Winged)
	m.atPad = !f.may(mission.Planes)
	m.moving = f.verticalS(f.rise(m.to))
	if !m.straight {
		m.moving.low = 0
	}
	if f.may(mission.Copters | mission.VTOLs) {
		m.waiting = upTo(slowM/slowMS + f.crawlS(l))
		f.transition(true)
	}
	f.add(m)
	f.landed, f.delayedS, f.disarmed = true, 0, false
	f.flying, f.underWay, f.asCopter, f.lastMS, f.aheadM, f.overrunM = false, false, false, 0, 0, 0
}

// brake lets a VTOL that had less than its braking distance run past where it stops, and come back.
func (f *flight) brake(speedMS, roomM float64) {
	pastM := speedMS*speedMS/(2*brakeMS2) - roomM
	if pastM <= 0 || !f.may(mission.VTOLs) {
		return
	}
	stop := f.now
	f.now.radiusM += pastM
	backS := pastM/or(f.request.HoverSpeedMS, hoverMS) + f.verticalS(exactly(-balloonM)).high
	f.add(move{to: f.now, altitude: f.now.altitude.plus(upTo(balloonM)), moving: upTo(speedMS/brakeMS2 + backS)})
	f.now = stop
}

// stopInTheAir lets a VTOL brake to a hover wherever it has got to. It need not come back.
func (f *flight) stopInTheAir(riseM float64) {
	f.goOnEarly()
	f.now.radiusM += f.lastMS * f.lastMS / (2 * brakeMS2)
	f.now.altitude, f.now.follows = f.now.altitude.plus(upTo(riseM)), ""
	f.stay(upTo(f.lastMS/brakeMS2), span{})
}

// glidePastM returns how far an aeroplane may fly beyond its landing point, where it cuts its motor however high it is.
func (f *flight) glidePastM(l landing, fromM, finalM float64) float64 {
	if !f.may(mission.Planes) {
		return 0
	}
	pastM := glideRatio * aboveGroundM(max(l.aimM, fromM-f.sinksM(finalM)), l)
	if l.lowestM <= LowestGroundM { // A glide down to there would be more than a flight may hold, and a drone in the air must get a plan.
		return min(pastM, longestBlindGlideM)
	}
	return pastM
}

// crawlS returns the time lost by slowing down for a ground that is higher than the real one.
// A copter expects it level with home, and a QuadPlane at its landing's altitude.
func (f *flight) crawlS(l landing) float64 {
	expectedM := math.Inf(-1)
	if f.may(mission.ArduPilot | mission.PX4) {
		expectedM = f.homeOrNowM()
	}
	if f.may(mission.ArduVTOL) {
		expectedM = max(expectedM, l.aimM)
	}
	depthM := aboveGroundM(min(expectedM, f.now.altitude.high), l)
	return f.tolerated(upTo(max(0, depthM/slowMS-f.verticalS(exactly(-depthM)).high))).high
}

// aboveGroundM returns how far an altitude may be above a landing's ground. Within rounding, it is on it.
func aboveGroundM(altitudeM float64, l landing) float64 {
	if altitudeM-l.lowestM <= homeOffGroundM {
		return 0
	}
	return altitudeM - l.lowestM
}

// homeOrNowM returns the highest that home may be. If the route does not say, the aircraft's own altitude is the worst case.
func (f *flight) homeOrNowM() float64 {
	r := f.request
	isInFile := r.Home == nil && f.mission.HomeElevationM != nil
	if !isInFile && r.HomeAltitudeM == nil && r.TakeoffElevationM == nil {
		return f.now.altitude.high
	}
	return f.homeAltitude().high
}

// placePayload comes down until the payload touches, by at most mostM if that is not zero, and goes back up.
func (f *flight) placePayload(mostM float64) {
	const keptM = 655 // ArduPilot keeps the depth in 16 bits of centimetres.
	f.allowOwnVerticalSpeeds()
	lowestM := f.now.altitude.low - mostM
	if mostM < 1 || mostM > keptM {
		lowestM = min(f.now.altitude.low, f.groundAt(f.now).low)
	}
	depthM := f.now.altitude.high - lowestM
	downS := max(depthM/slowMS, f.verticalS(exactly(-depthM)).high)
	upS := f.verticalS(exactly(max(1, depthM))).high
	if f.may(mission.VTOLs) {
		f.lose(2 * transitionS)
	}
	f.add(move{to: f.now, altitude: span{lowestM, f.now.altitude.high}, moving: upTo(downS + upS), waiting: upTo(releaseS + haltS(0, depthM, upS))})
	f.underWay = false
}
