// This file finds how far a real flight strays from length over speed.
//
// A volume opens for the fastest flight that the route allows, and closes for the slowest.
// The slowest halts at the end of every move, and climbs every rise of the ground that it
// follows. The fastest never halts, cuts its corners, and is slow to slow down.

package route

import (
	"math"

	"github.com/golang/geo/s2"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

const (
	// By default ArduCopter speeds up and brakes at acrossMS2 and verticalMS2, and its limit
	// on jerk makes each of the two last easingS longer. PX4's defaults are brisker.
	acrossMS2   = 2.5
	verticalMS2 = 1
	easingS     = 3
	// groundStepM is the distance in which the ground may change from rising to falling.
	// It is a cell of the tiles, and a little less than one of ArduPilot's own.
	groundStepM = 93
	// maxFollowedM bounds the number of such steps.
	maxFollowedM = 2_000_000
)

// timetable is the aircraft of a line that the operator flies itself, at its speed through every corner.
const timetable = "timetable"

// halts reports whether the aircraft may be a copter that an autopilot flies from rest to rest.
func (f *flight) halts() bool {
	if r := f.request; f.mission.Flyers == 0 {
		return r.Aircraft != "aeroplane" && r.Aircraft != timetable
	}
	return f.may(mission.Copters) || f.hovers()
}

// haltS returns how much longer than steadyS a copter takes over a move from rest to rest.
func haltS(lengthM, riseM, steadyS float64) float64 {
	effort := max(lengthM/acrossMS2, riseM/verticalMS2) // The time to reach full speed, times steadyS.
	if rampS := effort/steadyS + easingS; rampS <= steadyS {
		return rampS
	}
	return easingS + math.Sqrt(easingS*easingS+4*effort) - steadyS // It must brake before it reaches its speed.
}

// allowFor lets the aircraft be as late as the slowest flight makes it, anywhere on its next move.
func (f *flight) allowFor(m *move) {
	if m.moving.high == 0 {
		return
	}
	lengthM := geo.DistanceM(f.now.at, m.to.at)
	if m.to.follows == mission.Ground && lengthM >= 1 {
		f.followGround(m, lengthM)
	}
	if f.halts() {
		f.lose(haltS(lengthM, f.rise(m.to).farthest(), f.tolerated(m.moving).high))
	}
}

// followGround allows for the hills between a move's ends. A copter slows down to keep its height
// over them. An aeroplane cannot, so it may be at that height over the highest or the lowest.
func (f *flight) followGround(m *move, lengthM float64) {
	f.followedM += lengthM
	if f.followedM > maxFollowedM {
		f.fail("follows the ground for over %d km; split the flight", maxFollowedM/1000)
		return
	}
	steps, from, to := math.Ceil(lengthM/groundStepM), point(f.now.at), point(m.to.at)
	stepM, height := lengthM/steps, f.heightOf(f.now, mission.Ground)
	ownRiseM := (m.to.height.middle() - height.middle()) / steps
	for k := 0.5; k < steps; k++ {
		under := &geo.Volume{Center: position(s2.Interpolate(k/steps, from, to).Vector), RadiusM: stepM / 2}
		// Only the lowest and the highest ground are known, so a step of half a cell may rise or fall from one to the other.
		ground, _ := f.site.Level(string(mission.Ground), under)
		reliefM := (ground.HighM - ground.LowM) * min(1, 2*stepM/groundStepM)
		climbS := max(f.slopeS(exactly(ownRiseM+reliefM), stepM).high, f.slopeS(exactly(ownRiseM-reliefM), stepM).high)
		f.lose(f.tolerated(upTo(max(0, climbS-m.moving.high/steps))).high)
		if f.may(mission.Winged) {
			m.altitude = m.altitude.with(height.with(m.to.height).plus(f.neededLevel(mission.Ground, under)))
		}
	}
}

// setOff lets the aircraft be as early as the fastest flight makes it, anywhere on its next leg.
func (f *flight) setOff(to geo.LngLat, lengthM float64) {
	speedMS := f.speed(across).high * (1 + f.tolerance)
	if excessMS := f.lastMS - speedMS; excessMS > 0 { // It brakes only once it is on the slower leg.
		f.aheadM += excessMS * (excessMS/acrossMS2 + easingS) / 2
	}
	if f.mission.Unprojected {
		longer := flatterBy(f.now.at, to)
		f.lose(f.tolerated(f.acrossS(upTo(longer.high))).high)
		f.aheadM -= longer.low
	}
	gainM := min(f.aheadM, lengthM)
	f.clock.low -= gainM / speedMS
	f.aheadM, f.lastMS = f.aheadM-gainM, speedMS
}

// flatterBy returns how much further the line that is straight in longitude and latitude has
// run than the great circle, at any fraction of the way. That is much only near a pole.
func flatterBy(from, to geo.LngLat) (metres span) {
	const samples, leastDegrees = 64, 0.1
	if math.Abs(math.Remainder(to.Lng-from.Lng, 360)) < leastDegrees {
		return metres
	}
	way := path{from: from, to: to, a: point(from), b: point(to), unprojected: true}
	last, flown := way.a, 0.0
	for k := 1.0; k <= samples; k++ {
		arc, flat := way.sides(k / samples)
		last, flown = flat, flown+last.Distance(flat).Radians()
		metres = metres.with(exactly(longRadiusM * (flown - way.a.Distance(arc).Radians())))
	}
	return metres
}
