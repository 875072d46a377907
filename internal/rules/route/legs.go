// This file flies from one place to the next: straight legs, turns, circles and splines.

package route

import (
	"math"

	"github.com/golang/geo/r3"
	"github.com/golang/geo/s2"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

const (
	// gentleSlope is the steepest climb whose duration the ground speed alone gives.
	gentleSlope = 0.2
	// turnMS2 is the sideways acceleration of an aeroplane that banks by 30°, which is less than either autopilot allows by default.
	turnMS2 = 5.66
	// A copter that stops and sets off again loses the time that it takes to reach
	// its speed at copterMS2, which is ArduCopter's default, and settleS more.
	copterMS2 = 2.5
	settleS   = 2.5
	// heightAcceptedM is how far from a waypoint's height a PX4 aeroplane may be and still go on.
	heightAcceptedM = 5
	// thinningM is the height over which the air thins, and ArduPlane's circles grow, by a factor of e.
	thinningM = 9500
)

// goTo flies a straight leg.
func (f *flight) goTo(to place) {
	rise, lengthM := f.rise(to), geo.DistanceM(f.now.at, to.at)
	if lengthM == 0 && to.altitude == f.now.altitude && to.radiusM <= f.now.radiusM {
		return
	}
	var vertical span
	if !math.IsNaN(f.knownSpeed(up).low+f.knownSpeed(down).low) || math.Abs(rise.middle()) > gentleSlope*lengthM {
		vertical = f.verticalS(rise)
	}
	m := f.leg(to)
	m.straight = f.mission.Flyers == 0
	lags := !m.straight && f.may(mission.Winged) && f.tolerated(vertical).high > f.tolerated(m.moving).low
	if lags { // An aeroplane may get there before it has climbed.
		m.to = f.orAsNow(m.to)
	}
	m.moving.high = max(m.moving.high, vertical.high)
	if m.straight {
		m.moving.low = max(m.moving.low, vertical.low)
	}
	climbed := f.clock.low + f.tolerated(vertical).low
	f.add(m)
	switch {
	case !f.may(mission.Winged):
		f.clock.low = max(f.clock.low, climbed)
	case lags && f.may(mission.PX4Plane|mission.PX4VTOL) && rise.farthest() > heightAcceptedM:
		// ArduPlane goes on, and PX4 circles until it has climbed.
		f.circle()
		f.stay(upTo(f.lapS()), span{})
	}
}

// leg turns toward a place, and returns the move there, timed by its length alone.
func (f *flight) leg(to place) move {
	lengthM := geo.DistanceM(f.now.at, to.at)
	if lengthM >= 1 {
		f.turn(&to, lengthM)
	}
	slackM := f.now.radiusM + to.radiusM
	f.before, f.underWay, f.headingDoubt = f.now, lengthM >= 1, subtended(slackM, lengthM)
	return move{to: to, altitude: f.now.altitude.with(to.altitude), moving: f.acrossS(span{lengthM - slackM, lengthM + slackM})}
}

// subtended returns how far from a leg's heading the aircraft may be, if it can be slackM off at the leg's ends.
func subtended(slackM, lengthM float64) float64 {
	if slackM >= lengthM {
		return math.Pi
	}
	return math.Asin(slackM / lengthM)
}

// cruise flies to a place with no need to change height, though it may be at other altitudes on the way.
func (f *flight) cruise(to place, others span) {
	to.altitude = f.now.altitude
	if to.follows != "" {
		to.height = f.heightOf(f.now, to.follows)
		to.altitude = to.altitude.with(to.height.plus(f.neededLevel(to.follows, &geo.Volume{Center: to.at})))
	}
	m := f.leg(to)
	m.altitude = m.altitude.with(others)
	f.add(m)
}

// turn allows for the time that a copter loses at a corner, and for the arc that an aeroplane flies there.
func (f *flight) turn(to *place, lengthM float64) {
	if f.flyers == 0 {
		return
	}
	angle := math.Pi
	if f.underWay {
		angle = math.Abs(s2.TurnAngle(point(f.before.at), point(f.now.at), point(to.at)).Radians())
		angle = min(math.Pi, angle+f.headingDoubt+subtended(f.now.radiusM, lengthM))
	}
	speed, lostS := f.speed(across), 0.0
	if f.may(mission.Copters) || f.asCopter {
		lostS = (speed.high*(1+f.tolerance)/copterMS2 + settleS) * min(1, angle/(math.Pi/2))
	}
	if f.may(mission.Winged) {
		// The arc takes it off the line, so it must turn further to face a waypoint that is near.
		radiusM := f.turnRadiusM()
		angle = min(2*math.Pi, angle*(1+4*radiusM/lengthM))
		lostS = max(lostS, f.tolerated(upTo(radiusM*angle/speed.high)).high)
		if lengthM < f.now.radiusM+2*radiusM { // It may pass a waypoint that lies inside its turn.
			to.radiusM = max(to.radiusM, min(2, angle)*radiusM)
		}
		f.now.radiusM += 2 * radiusM * math.Sin(min(angle, math.Pi)/2)
	}
	f.lose(lostS)
}

func (f *flight) turnRadiusM() float64 {
	return math.Pow(f.speed(across).high*(1+f.tolerance), 2) / turnMS2
}

// circleM returns the radius that an aeroplane really flies when asked for one. ArduPilot writes ±1 for a direction alone.
func (f *flight) circleM(askedM float64) float64 {
	if askedM <= 1 {
		askedM = f.need("loiter_radius_m", f.request.LoiterRadiusM)
	}
	if f.may(mission.ArduPilot) {
		askedM *= math.Exp(max(0, f.now.altitude.high) / thinningM)
	}
	return max(askedM, f.turnRadiusM()) + f.turnRadiusM() // It may overshoot as it joins the circle.
}

// circle lets an aeroplane begin to circle where it is, at its own radius.
func (f *flight) circle() {
	if f.flying && f.may(mission.Winged) {
		f.now.radiusM += f.circleM(0)
	}
}

// lapS is the longest that it takes to go once round where the aircraft is.
func (f *flight) lapS() float64 { return f.acrossS(upTo(2 * math.Pi * f.now.radiusM)).high }

// spline flies ArduCopter's cubic Hermite curve to a place. At each end the curve's
// tangent is nothing, or the leg beside it, or the line between the waypoints on
// either side, and the two are together at most four times the leg's length.
func (f *flight) spline(to, next place) {
	const (
		samples = 64
		// reach is the most that a tangent moves the curve, as a share of its own length.
		reach = 4.0 / 27
	)
	from, before := f.now, f.before
	offset := func(a, b place) r3.Vector { return point(b.at).Sub(point(a.at).Vector).Mul(longRadiusM) }
	chord := offset(from, to)
	tangentsM := 4 * math.Hypot(chord.Norm(), f.rise(to).farthest())
	var bulgeM, lengthM float64
	for _, out := range []r3.Vector{{}, offset(before, from), offset(before, to)} {
		for _, in := range []r3.Vector{{}, offset(to, next), offset(from, next)} {
			scale := min(1, tangentsM/(out.Norm()+in.Norm()+1e-9))
			last, flownM := r3.Vector{}, 0.0
			for k := 1; k <= samples; k++ {
				t := float64(k) / samples
				p := chord.Mul(t * t * (3 - 2*t)).Add(out.Mul(scale * t * (1 - t) * (1 - t))).Add(in.Mul(scale * t * t * (t - 1)))
				nearest := chord.Mul(max(0, min(1, p.Dot(chord)/(chord.Norm2()+1e-9))))
				bulgeM, flownM, last = max(bulgeM, p.Distance(nearest)), flownM+p.Distance(last), p
			}
			lengthM = max(lengthM, flownM)
		}
	}
	ends := from.altitude.with(to.altitude)
	overshootM := reach * min(tangentsM, ends.minus(before.altitude).farthest()+next.altitude.minus(ends).farthest())
	climbS := f.verticalS(f.rise(to)).high + 2*f.verticalS(span{-overshootM, overshootM}).high
	m := f.leg(to)
	m.bulgeM = 1.01*bulgeM + 2*reach*(before.radiusM+from.radiusM) + roundingM
	m.altitude = m.altitude.plus(span{-overshootM, overshootM})
	// It slows down in the bends, and speeds up at half its usual rate.
	m.moving.high = max(m.moving.high, f.acrossS(upTo(1.01*lengthM)).high) + climbS + 2*f.speed(across).high/copterMS2
	f.add(m)
	f.underWay = false
}
