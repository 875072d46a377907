// This file keeps each flyer's speeds, since they obey a change of speed differently.

package route

import (
	"math"

	"github.com/airpact/airpact/internal/rules/route/mission"
)

// flyerCount has room for every mission.Flyers, and in its last place for a line, which has none.
const flyerCount = 8

// The directions in which an aircraft has a speed.
const (
	across = iota
	up
	down
)

// speeds holds a speed for each direction. One that is needed and was not given is NaN.
type speeds [3]span

// usualDescentMS is ArduCopter's and PX4's default. A route that gives no rate of descent may come down at this, or as fast as it climbs.
const usualDescentMS = 1.5

func (f *flight) ownSpeeds() speeds {
	r, unknown := f.request, math.NaN()
	climb := exactly(or(r.ClimbMS, unknown))
	descent := climb.with(exactly(usualDescentMS))
	if r.DescentMS != nil {
		descent = exactly(*r.DescentMS)
	}
	return speeds{exactly(or(r.SpeedMS, unknown)), climb, descent}
}

func (f *flight) resetSpeeds(of mission.Flyers) {
	for k := range f.speeds {
		if of&(1<<k) != 0 {
			f.speeds[k] = f.ownSpeeds()
		}
	}
}

// allowOwnVerticalSpeeds allows for ArduCopter dropping commanded rates of climb and descent, as it does to return, land, loiter to an altitude or place a payload.
func (f *flight) allowOwnVerticalSpeeds() {
	own := f.ownSpeeds()
	for k := range f.speeds {
		f.speeds[k][up], f.speeds[k][down] = own[up].with(f.speeds[k][up]), own[down].with(f.speeds[k][down])
	}
}

// allowOwnSpeeds allows for ArduCopter forgetting every commanded speed when it takes off again.
func (f *flight) allowOwnSpeeds() {
	const arduCopter = 0 // Its place among the flyers.
	for direction, own := range f.ownSpeeds() {
		f.speeds[arduCopter][direction] = own.with(f.speeds[arduCopter][direction])
	}
}

// knownSpeed returns the range of every possible flyer's speed, which is NaN if any is unknown.
func (f *flight) knownSpeed(direction int) span {
	if f.flyers == 0 {
		return f.speeds[flyerCount-1][direction]
	}
	all := span{math.Inf(1), math.Inf(-1)}
	for k := range f.speeds {
		if f.may(1 << k) {
			all = all.with(f.speedOf(k, direction))
		}
	}
	return all
}

func (f *flight) speedOf(k, direction int) span {
	speed, flyer := f.speeds[k][direction], mission.Flyers(1<<k)
	if direction == across && flyer&mission.Winged != 0 && f.byAir { // In thin air it flies faster than its sensor reads.
		speed.high *= math.Exp(max(0, f.now.altitude.high) / (2 * thinningM))
	}
	if direction == across && flyer&(mission.ArduPlane|mission.ArduVTOL) != 0 {
		speed.high = max(speed.high, f.leastMS)
	}
	return speed
}

func (f *flight) speed(direction int) span {
	speed := f.knownSpeed(direction)
	switch {
	case math.IsNaN(speed.low) && direction == across:
		return exactly(f.need("speed_m_s", nil))
	case math.IsNaN(speed.low):
		return exactly(f.need("climb_m_s", nil))
	case direction == across && f.hovers():
		return speed.with(exactly(f.need("hover_speed_m_s", f.request.HoverSpeedMS)))
	}
	return speed
}

// acrossS returns how long it takes to fly a distance.
func (f *flight) acrossS(metres span) span {
	if metres.high == 0 {
		return span{}
	}
	speed := f.speed(across)
	return span{max(0, metres.low) / speed.high, metres.high / speed.low}
}

// verticalS returns how long it takes to rise by so much, or to fall if it is negative.
func (f *flight) verticalS(rise span) (seconds span) {
	if rise.high > 0 {
		speed := f.speed(up)
		seconds = span{max(0, rise.low) / speed.high, rise.high / speed.low}
	}
	if rise.low < 0 {
		speed := f.speed(down)
		seconds = span{max(0, -rise.high) / speed.high, max(seconds.high, -rise.low/speed.low)}
	}
	return seconds
}

// MAVLink's kinds of speed.
const (
	airspeed = iota
	groundSpeed
	climbSpeed
	descentSpeed
)

// The autopilots' default limits on speed. An aircraft may be set to go beyond them.
const px4CopterMostMS = 12

var arduPlaneMS, px4PlaneMS = span{9, 22}, span{10, 20}

func (f *flight) changeSpeed(it *mission.Item) {
	kind, speedMS, throttle := it.Params[0], it.Params[1], it.Params[2]
	switch {
	case speedMS > 0 && (speedMS < minSpeedMS || speedMS > maxSpeedMS):
		f.fail("%s sets a speed of %v m/s, which must be between %v and %v", it.Name, speedMS, minSpeedMS, maxSpeedMS)
	case speedMS <= 0 && throttle > 0 && f.may(mission.Winged):
		f.fail("%s sets an aeroplane's throttle, which gives an unknown speed; set a speed, or name the aircraft as a copter", it.Name)
	}
	f.byAir = f.byAir || speedMS > 0
	if kind == groundSpeed && speedMS > 0 {
		f.leastMS = max(f.leastMS, speedMS)
	}
	for k := range f.speeds {
		old := f.speeds[k]
		f.speeds[k] = changed(1<<k, old, f.ownSpeeds(), kind, speedMS)
		for _, otherMS := range []float64{it.OrSpeedMS, it.FallbackMS} {
			if otherMS != 0 {
				f.speeds[k][across] = f.speeds[k][across].with(changed(1<<k, old, f.ownSpeeds(), kind, otherMS)[across])
			}
		}
		// ArduPilot obeys once the condition is met, and not at all if it reaches the next waypoint first.
		// Several releases of ArduCopter forget a speed that comes before the first waypoint after a take-off.
		mayBeLost := f.conditional || 1<<k == mission.ArduCopter && !f.navigating
		for direction := 0; mayBeLost && direction < len(old); direction++ {
			f.speeds[k][direction] = f.speeds[k][direction].with(old[direction])
		}
	}
}

// changed returns the speeds of one flyer after a command to change speed.
func changed(flyer mission.Flyers, s, own speeds, kind, speedMS float64) speeds {
	commanded := exactly(speedMS)
	beyond := func(limits, speed span) bool { return speed.low < limits.low || speed.high > limits.high }
	switch {
	case flyer&(mission.PX4|mission.DJI) != 0 && speedMS <= 0:
		s[across] = own[across]
	case flyer == mission.DJI:
		s[across] = commanded
	case flyer == mission.PX4Copter: // PX4 takes any kind for the cruising speed, and holds it within its limits.
		s[across] = span{min(speedMS, px4CopterMostMS), speedMS}
	case flyer&mission.PX4 != 0:
		s[across] = span{min(speedMS, px4PlaneMS.high), max(speedMS, px4PlaneMS.low)}
		if beyond(px4PlaneMS, own[across]) { // Its limits are not the defaults, and only its own speed is surely within them.
			s[across] = commanded.with(own[across])
		}
	case flyer != mission.ArduCopter && kind == airspeed && speedMS == mission.DefaultSpeed:
		s[across] = own[across]
	case speedMS <= 0:
	case flyer == mission.ArduCopter && (kind == airspeed || kind == groundSpeed):
		s[across] = commanded
	case kind == airspeed && (beyond(arduPlaneMS, commanded) || beyond(arduPlaneMS, own[across])): // ArduPlane ignores one beyond its limits.
		s[across] = s[across].with(commanded)
	case kind == airspeed:
		s[across] = commanded
	case kind == climbSpeed && flyer == mission.ArduCopter:
		s[up] = commanded
	case kind == descentSpeed && flyer == mission.ArduCopter:
		s[down] = commanded
	}
	return s
}
