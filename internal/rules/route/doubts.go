// This file notes what a route's volumes rest on although the route never said it.
//
// A flight that has yet to take off is refused for such a doubt. A drone in the air cannot wait for an answer, so it gets more sky.

package route

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

// unknownStopS is what a drone in the air is allowed at a stop of unknown length.
const unknownStopS = 900

// mostIdleS is the longest delay on the ground after which ArduCopter surely goes on. It disarms after 10 s there, and its motors take time to start.
const mostIdleS = 8

// farFromGroundM is more than a low roof or a slope explains.
const farFromGroundM = 30

const doArm = 400

// FlyAloft is Fly for a drone that is in the air. It reserves more where Fly's flights have a Doubt.
func FlyAloft(r *Request, terrain *heights.Terrain) ([]Flight, error) {
	flights, err := r.flyEachHeight(flight{aloft: true, hasLeft: true}, terrain, defaultSlicing)
	if err != nil {
		return flights, err
	}
	fromPad, err := r.flyEachHeight(flight{aloft: true}, terrain, defaultSlicing)
	for k := range fromPad {
		if fromPad[k].MayClimb || fromPad[k].TrustsTakeOff {
			flights[k].fromPad = &fromPad[k]
		}
	}
	return flights, err
}

// FlyAfter returns a route's first flight, as a drone that is flying the current plan would be granted it.
func FlyAfter(current *geo.Plan, r *Request, terrain *heights.Terrain) (Flight, error) {
	flights, err := FlyAloft(r, terrain)
	if err != nil {
		return Flight{}, err
	}
	first := flights[0]
	first.Plan, err = first.UnderEveryReading(current)
	return first, err
}

// firstDoubt returns why a flight's plan may not contain the flight, or nil.
func (f *flight) firstDoubt() error {
	switch {
	case f.oddHeights != nil:
		return f.oddHeights
	case f.doubts.Needs != nil:
		return &Missing{Needs: f.doubts.Needs}
	case f.gaps.TooLow:
		option := "altitude_m"
		if f.request.CruiseHeightsM != nil {
			option = "cruise_heights_m"
		}
		return refuse(option, "puts the route on the ground, or beneath it; check it, and what it is above")
	case f.gaps.OwnTooLow:
		return refuse(f.request.source(), "puts the route on the ground, or beneath it; check its heights and what they are above, or narrow the ground")
	}
	return nil
}

func (f *flight) doubtHeights(why error) { f.oddHeights = cmp.Or(f.oddHeights, why) }

// givenHome returns the take-off that an option gives. One far from the known ground is likely to be in feet, or left over from another site.
// One that is a little off may be on a roof. But near sea level it may be in feet too, and both are then reserved.
func (f *flight) givenHome(option string, home span) span {
	ground, known := f.level(mission.Ground, &geo.Volume{Center: *cmp.Or(f.homePosition(), f.firstAt, &f.now.at)})
	offM := func(s span) float64 { return max(ground.low-s.high, s.low-ground.high) }
	switch inFeet := home.minus(exactly((1 - footM) * or(f.request.TakeoffElevationM, 0))); {
	case !known:
	case offM(home) > farFromGroundM:
		f.doubtHeights(refuse(option, "is %.0f m from the ground there; give it in metres, or widen ground_elevation_m to include a take-off from a roof", offM(home)))
	case offM(home) > homeOffGroundM && offM(inFeet) <= homeOffGroundM:
		return home.with(inFeet)
	}
	return home
}

// checkDepth notes a mission's waypoint that lies beneath the ground, or so far beneath home that it may.
// That comes of heights above the take-off which were saved as above sea level.
func (f *flight) checkDepth(p place) {
	if _, known := f.level(mission.Ground, &geo.Volume{Center: p.at}); known {
		f.gaps.OwnTooLow = f.gaps.OwnTooLow || f.mostAboveGroundM(p) < -homeOffGroundM
		return
	}
	if f.homePosition() == nil {
		return
	}
	if depthM := f.homeAltitude().low - p.altitude.high; depthM > farFromGroundM {
		f.unplaced = true
		f.doubts.ask(string(heights.NoGround), fmt.Sprintf("a waypoint is %.0f m beneath home; check its height, and give the lowest and highest ground in metres above sea level", depthM))
	}
}

// leaveStop is for a take-off after a landing.
//
// An autopilot that is armed again moves its home to where it stands, so later heights and returns may count from there.
// ArduPilot disarms on landing unless it is set to go on, which a delay in the mission shows, and a disarmed aircraft waits for a person.
func (f *flight) leaveStop() {
	known := slices.ContainsFunc(f.stops, func(stop place) bool { return isSamePad(stop.at, f.now.at) })
	if !known && !f.isAtAHome(f.now) {
		f.stops = append(slices.Clip(f.stops), place{at: f.now.at, altitude: f.stopGround()})
	}
	stopsItself := f.may(mission.ArduPilot) && f.delayedS == 0
	if mayWait := f.disarmed || stopsItself || f.idlesTooLong(); mayWait || f.request.DurationS != nil {
		f.waitForAPerson()
	}
}

func (f *flight) idlesTooLong() bool { return f.may(mission.ArduCopter) && f.delayedS > mostIdleS }

// waitForAPerson keeps the aircraft on the ground until somebody arms it.
func (f *flight) waitForAPerson() {
	if f.request.DurationS != nil {
		f.openEnd()
		f.stay(span{}, span{})
		return
	}
	f.doubts.ask("duration_s", "the aircraft may wait on the ground until a person starts it again; give the longest that the whole flight may last")
	if f.aloft {
		f.stay(span{}, upTo(unknownStopS))
	}
}

// stopGround returns the ground on which the aircraft stands.
func (f *flight) stopGround() span {
	ground := f.landingGround(f.now)
	if given := f.request.LandingElevationM; given != nil {
		return ground.with(f.neededLevel(mission.Sea, &geo.Volume{Center: f.now.at}).plus(span{given[0], given[1]}))
	}
	return ground
}
