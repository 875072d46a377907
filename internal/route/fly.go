package route

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/geo"
)

const (
	minSpeedMS = 0.01
	maxSpeedMS = 400
	maxRadiusM = 20_000
	// gentleSlope is the steepest climb whose duration the ground speed alone gives.
	gentleSlope = 0.2
)

// span is a quantity known only to lie in a range.
type span struct{ low, high float64 }

func exactly(x float64) span    { return span{x, x} }
func (s span) with(t span) span { return span{min(s.low, t.low), max(s.high, t.high)} }
func (s span) plus(t span) span { return span{s.low + t.low, s.high + t.high} }

// place is where the aircraft is: within radiusM of a position.
type place struct {
	at       geo.LngLat
	radiusM  float64
	altitude span
}

// move is a steady flight from one place to another, or a stay at one.
type move struct {
	from, to place
	altitude span    // throughout, unless straight
	straight bool    // the altitude changes in step with the distance
	moving   span    // seconds, at the stated speeds
	waitS    float64 // seconds that do not depend on speed
	endless  bool    // from here on, only the flight's duration bounds the time
}

// speeds are nil where unknown.
type speeds struct{ ground, climb, descent *float64 }

// flight follows a mission, and lists its moves.
type flight struct {
	Missing
	mission         *mission
	request         *Request
	speeds, initial speeds
	home            *geo.LngLat
	flying          bool
	now             place
	moves           []move
	waits           []move // before the first take-off, when the place is not yet known
}

func fly(m *mission, r *Request) ([]move, error) {
	f := flight{mission: m, request: r, home: m.home}
	f.initial = speeds{cmp.Or(r.SpeedMS, m.speedMS), r.ClimbMS, cmp.Or(r.DescentMS, r.ClimbMS)}
	f.speeds = f.initial
	if r.Home != nil {
		f.home = &geo.LngLat{Lng: r.Home[0], Lat: r.Home[1]}
	}
	if r.Depart.IsZero() {
		f.need("depart", nil)
	}
	if err := f.run(); err != nil {
		return nil, refuse("file", "%v", err)
	}
	switch {
	case len(f.moves) == 0:
		return nil, refuse("file", "has no waypoints")
	case r.AltitudeM != nil && !slices.ContainsFunc(m.items, func(it item) bool { return it.reference == notGiven }):
		return nil, refuse("altitude_m", "is for waypoints with no altitude, and these all have one; leave it out")
	case r.DurationS != nil && !slices.ContainsFunc(f.moves, func(m move) bool { return m.endless }):
		return nil, refuse("duration_s", "is for a route with no end, and this one ends; leave it out, or raise time_margin_s")
	case r.Home != nil && m.line:
		return nil, refuse("home", "is for a ground station's mission; make it this route's first waypoint")
	case f.Needs != nil:
		return nil, &f.Missing
	}
	return f.moves, nil
}

// altitude returns an item's altitude above the ellipsoid.
func (f *flight) altitude(it *item) span {
	switch given := exactly(it.altitudeM); it.reference {
	case notGiven:
		return exactly(f.need("altitude_m", f.request.AltitudeM))
	case aboveSea:
		return given.plus(exactly(f.need("geoid_m", f.request.GeoidM)))
	case aboveHome:
		return given.plus(f.homeAltitude())
	case aboveGround:
		if f.request.GroundM == nil {
			return exactly(f.need("ground_m", nil))
		}
		return given.plus(f.ground())
	case sameAsNow:
		return f.now.altitude
	default:
		return given
	}
}

func (f *flight) homeAltitude() span {
	// The file's altitude is that of the file's home.
	if f.request.HomeAltitudeM == nil && f.request.Home == nil && f.mission.homeAboveM != nil {
		return exactly(*f.mission.homeAboveM + f.need("geoid_m", f.request.GeoidM))
	}
	return exactly(f.need("home_altitude_m", f.request.HomeAltitudeM))
}

// ground is the terrain if it was given, and otherwise level with home.
func (f *flight) ground() span {
	if g := f.request.GroundM; g != nil {
		return span{g[0], g[1]}
	}
	return f.homeAltitude()
}

// add appends a move from where the aircraft is.
func (f *flight) add(m move) {
	m.from, f.now = f.now, m.to
	f.moves = append(f.moves, m)
}

func (f *flight) wait(seconds float64, endless bool) {
	if endless {
		f.need("duration_s", f.request.DurationS)
	}
	switch m := (move{to: f.now, altitude: f.now.altitude, waitS: seconds, endless: endless}); {
	case seconds == 0 && !endless:
	case len(f.moves) == 0:
		f.waits = append(f.waits, m)
	default:
		f.add(m)
	}
}

func (f *flight) start(at place) {
	f.now = at
	f.add(move{to: at, altitude: at.altitude})
	for _, m := range f.waits {
		f.wait(m.waitS, m.endless)
	}
}

// takeOff gets the aircraft into the air for an item, which is or is not a take-off.
func (f *flight) takeOff(it *item, altitude span, commanded bool) {
	f.flying = true
	switch {
	case len(f.moves) > 0:
	case f.home != nil || it.at == nil:
		f.start(place{at: f.homePosition(), altitude: f.homeAltitude()})
	case commanded:
		f.start(place{at: *it.at, altitude: f.homeAltitude()})
	default: // the route begins in the air
		f.start(place{at: *it.at, altitude: altitude})
		return
	}
	// Some autopilots climb where they stand, and others on the way to the item's position.
	to, climb := place{at: f.now.at, altitude: altitude}, f.verticalS(f.now.altitude, altitude)
	if commanded && it.at != nil {
		to.radiusM = geo.DistanceM(to.at, *it.at)
		climb.high += to.radiusM / f.need("speed_m_s", f.speeds.ground)
	}
	low := f.now.altitude
	if !commanded { // it may as well climb on the way
		climb.low, to.altitude = 0, altitude.with(low)
	}
	f.add(move{to: to, altitude: low.with(altitude), moving: climb})
}

func (f *flight) homePosition() geo.LngLat {
	if f.home == nil {
		f.need("home", nil)
		return f.now.at
	}
	return *f.home
}

// verticalS returns how long a change of altitude takes.
func (f *flight) verticalS(from, to span) span {
	seconds := func(riseM float64) float64 {
		switch {
		case riseM > 0:
			return riseM / f.need("climb_m_s", f.speeds.climb)
		case riseM < 0:
			return -riseM / f.need("climb_m_s", f.speeds.descent)
		}
		return 0
	}
	least, most := to.low-from.high, to.high-from.low
	s := exactly(seconds(least)).with(exactly(seconds(most)))
	if least < 0 && most > 0 {
		s.low = 0
	}
	return s
}

func (f *flight) goTo(to place) {
	from := f.now
	if from == to {
		return
	}
	m := move{to: to, altitude: from.altitude.with(to.altitude), straight: f.mission.line}
	lengthM, slackM := geo.DistanceM(from.at, to.at), from.radiusM+to.radiusM
	if lengthM+slackM > 0 {
		speed := f.need("speed_m_s", f.speeds.ground)
		m.moving = span{max(0, lengthM-slackM) / speed, (lengthM + slackM) / speed}
	}
	riseM := (to.altitude.low + to.altitude.high - from.altitude.low - from.altitude.high) / 2
	if known := f.speeds.climb != nil && f.speeds.descent != nil; known || max(riseM, -riseM) > gentleSlope*lengthM {
		vertical := f.verticalS(from.altitude, to.altitude)
		if m.straight || f.mission.hovers || lengthM == 0 {
			m.moving.low = max(m.moving.low, vertical.low)
		} else if vertical.low > m.moving.low { // an aeroplane goes on before it has climbed
			m.to.altitude = m.altitude
		}
		m.moving.high = max(m.moving.high, vertical.high)
	}
	f.add(m)
}

// land flies to a position and comes down, on the way or once there.
func (f *flight) land(at geo.LngLat, ground span) {
	above, mayGlide := f.now.altitude, f.now.at != at && !f.mission.hovers
	f.goTo(place{at: at, altitude: above})
	if approach := &f.moves[len(f.moves)-1]; mayGlide {
		approach.altitude = approach.altitude.with(ground)
	}
	f.add(move{to: place{at: at, altitude: ground}, altitude: above.with(ground), moving: span{0, f.verticalS(above, ground).high}})
	f.flying = false
}

// returnHome rises to the return altitude if it is below it, flies home and lands.
func (f *flight) returnHome() {
	if len(f.moves) == 0 {
		return
	}
	ground := f.homeAltitude()
	cruise := ground.plus(exactly(f.need("return_altitude_m", f.request.ReturnAltitudeM)))
	if cruise.high > f.now.altitude.low {
		up := place{f.now.at, f.now.radiusM, f.now.altitude.with(cruise)}
		f.add(move{to: up, altitude: up.altitude, moving: span{0, f.verticalS(f.now.altitude, cruise).high}})
	}
	f.land(f.homePosition(), ground)
}
