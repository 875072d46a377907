// This file flies what an autopilot does unasked: a return to launch, and what follows the last item.

package route

import (
	"cmp"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

// overHomeS is how long ArduCopter hovers before it lands from a return.
const overHomeS = 5

// refuseFinish is called when the mission itself says how the flight ends.
func (f *flight) refuseFinish() {
	if f.request.Finish != "" && f.branches == 0 {
		f.err = cmp.Or(f.err, refuse("finish", "is for a mission that ends in the air, and this one lands or returns; leave it out"))
	}
}

func (f *flight) finish() {
	finishes := f.mission.Finishes
	if f.request.Finish != "" {
		finishes = []mission.Finish{mission.Finish(f.request.Finish)}
	}
	f.checkDuration()
	switch {
	case !f.flying:
		f.refuseFinish()
	case finishes == nil:
		const goHome = mission.ArduPlane | mission.ArduVTOL
		f.branch(goHome, func() { f.returnHome(nil) })
		f.branch(^goHome, f.endAloft)
	default:
		for _, finish := range finishes {
			f.branch(f.flyers, func() { f.finishBy(finish) })
		}
	}
}

func (f *flight) finishBy(finish mission.Finish) {
	switch finish {
	case mission.Hover:
		f.endAloft()
	case mission.Return:
		f.returnHome(nil)
	case mission.Land:
		f.circle()
		ground := f.groundAt(f.now)
		f.land(f.landingAt(f.now, ground, ground))
	case mission.FirstWaypoint, mission.Reverse:
		f.openEnd()
		waypoints := slices.DeleteFunc(f.sequence(0), func(it *mission.Item) bool {
			return (it.Command != mission.NavWaypoint && it.Command != mission.NavSpline) || it.Name == ""
		})
		if finish == mission.FirstWaypoint {
			waypoints = waypoints[:min(1, len(waypoints))]
		}
		slices.Reverse(waypoints)
		for k, it := range waypoints {
			f.navigate(it, waypoints[k+1:])
		}
		f.endAloft()
	}
}

// endAloft is a finish from which no way down is known.
func (f *flight) endAloft() {
	f.gaps.EndsAloft = true
	f.remain()
}

// remain hovers or circles until the flight's duration is up.
func (f *flight) remain() {
	f.circle()
	f.openEnd()
	f.stay(span{}, span{})
}

// returnHome flies a return to launch, at the aircraft's own speeds. The rest of the mission follows it.
func (f *flight) returnHome(rest []*mission.Item) {
	for k := range f.speeds {
		f.speeds[k][across] = f.ownSpeeds()[across]
	}
	f.allowOwnVerticalSpeeds()
	f.underWay = false
	height := exactly(f.need("return_altitude_m", cmp.Or(f.request.ReturnAltitudeM, f.mission.ReturnAltitudeM)))
	height = height.with(exactly(or(f.mission.ReturnAltitudeM, height.low)))
	for _, haven := range f.havens() {
		// ArduPilot returns at the height above home, or at a rally point's own, and PX4 at the height above either.
		cruise := f.homeAltitude().plus(height)
		if haven.rally {
			cruise = cruise.with(haven.altitude)
		}
		if haven.rally && f.may(mission.PX4) {
			cruise = cruise.with(haven.altitude.plus(height))
		}
		ground := f.groundAt(haven.place).with(f.homeAltitude())
		to := place{at: haven.at, radiusM: haven.radiusM}
		f.branch(mission.Copters, func() {
			f.riseTo(cruise)
			if f.may(mission.DJI) { // Its "optimal" return picks its own heights, and comes down on the way.
				f.now.altitude = f.now.altitude.with(ground)
			}
			f.cruise(to, f.now.altitude)
			f.lose(overHomeS)
			f.land(f.landingAt(f.now, f.groundAt(f.now), ground))
			if next := nextPlace(rest); next != nil && isTakeOff(next) {
				f.follow(rest)
			}
			f.checkDuration()
		})
		f.branch(mission.Winged, func() { f.returnOnWings(to, cruise, ground) })
	}
}

// riseTo climbs on the spot, by as much as the autopilot sees fit.
func (f *flight) riseTo(cruise span) {
	if cruise.high <= f.now.altitude.low {
		return
	}
	to := place{at: f.now.at, radiusM: f.now.radiusM, altitude: span{f.now.altitude.low, max(f.now.altitude.high, cruise.high)}}
	f.add(move{to: to, altitude: to.altitude, moving: upTo(f.verticalS(upTo(cruise.high - f.now.altitude.low)).high)})
}

// returnOnWings ends in a circle with no end, unless the autopilot is set to land.
func (f *flight) returnOnWings(to place, cruise, ground span) {
	if f.may(mission.PX4) && cruise.high > f.now.altitude.low { // It circles up first.
		f.circle()
		f.riseTo(cruise)
		f.lose(f.tolerated(upTo(f.lapS())).high)
	}
	f.now.altitude, f.now.follows = f.now.altitude.with(cruise), ""
	f.landBySequence()
	to.radiusM += f.circleM(0)
	others := f.now.altitude
	if f.may(mission.VTOLs) {
		others = ground
	}
	f.cruise(to, others)
	if f.may(mission.PX4 | mission.VTOLs) { // It comes down as it circles, and may land.
		f.now.altitude = f.now.altitude.with(ground)
		f.remain()
	} else {
		f.endAloft()
	}
	f.landBySequence()
}

// landBySequence flies each of the mission's landing sequences from here, as an aeroplane's return may.
func (f *flight) landBySequence() {
	for k := 0; k < len(f.mission.Items) && !f.returning && f.err == nil; k++ {
		if f.mission.Items[k].Command == mission.DoLandStart {
			f.branch(f.flyers, func() {
				f.returning = true
				f.openEnd()
				f.follow(f.sequence(k))
			})
		}
	}
}

// haven is a place to which the aircraft may return.
type haven struct {
	place
	rally bool
}

// havens lists home, and each rally point that may be the nearest. Which of the two it is depends on the aircraft's settings.
func (f *flight) havens() []haven {
	all := []haven{{place: f.home()}}
	for k := 1; k < len(f.homes); k++ {
		all = append(all, haven{place: f.homes[k]})
	}
	for _, stop := range f.stops {
		all = append(all, haven{place: stop})
	}
	nearestM := math.Inf(1)
	for _, rally := range f.mission.Rally {
		nearestM = min(nearestM, geo.DistanceM(f.now.at, *rally.At))
	}
	offM := f.now.radiusM + or(f.request.MarginM, DefaultMarginM)
	for k := range f.mission.Rally {
		if rally := &f.mission.Rally[k]; geo.DistanceM(f.now.at, *rally.At) <= nearestM+2*offM {
			all = append(all, haven{f.placeOf(rally), true})
		}
	}
	return all
}
