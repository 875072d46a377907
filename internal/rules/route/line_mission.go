// This file turns a drawn line into a mission for a copter.
//
// An autopilot does not fly a line as it is drawn: it may change height anywhere on a leg, and it lands slowly.
// So a line that names its autopilot is reserved as this mission. Any other has to spend its margins to get one.

package route

import (
	"cmp"
	"math"
	"slices"

	"github.com/golang/geo/s2"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

// maxPieces is the most legs into which one slope is cut.
const maxPieces = 16

// becomesMission reports whether the flight is a line that is reserved as its mission.
func (f *flight) becomesMission() bool { return f.mission.Flyers == 0 && f.request.Autopilot != "" }

// planAsMission plans a line that has not begun as the mission that it becomes.
func planAsMission(fresh *flight, cut slicing) (Flight, error) {
	line := *fresh
	if err := line.fly(); err != nil {
		return Flight{}, err
	} else if leavesAStop := line.hasLeft && line.request.takesOff(); leavesAStop || line.firstDoubt() != nil { // Its mission would begin at home's level.
		return planInDoubt(fresh, Missing{}, cut)
	} else if unsaid := line.unsaidEnds(); unsaid.Needs != nil {
		return planInDoubt(fresh, unsaid, cut)
	}
	return line.planMission(cut)
}

// planInDoubt plans a line that fixes no one mission. A drone in the air also gets the mission that holds the most: it lands, on any ground.
func planInDoubt(fresh *flight, unsaid Missing, cut slicing) (Flight, error) {
	line, worst, r := *fresh, *fresh, *fresh.request
	line.doubts = unsaid
	flown, err := line.plan(cut)
	if err != nil || !fresh.aloft {
		return flown, err
	}
	r.TakesOff, r.Lands, r.ClimbMS = cmp.Or(r.TakesOff, new(line.mayClimb)), cmp.Or(r.Lands, new(true)), cmp.Or(r.ClimbMS, new(usualDescentMS))
	r.Above = cmp.Or(r.Above, client.AboveEllipsoid)
	if line.lacksGround() {
		lowest := slices.MinFunc(line.moves, func(a, b move) int { return cmp.Compare(a.to.altitude.low, b.to.altitude.low) })
		r.GroundM = []float64{LowestGroundM, max(LowestGroundM, lowest.to.altitude.low)}
	}
	worst.request, worst.site = &r, r.site(fresh.site.Terrain)
	if err := worst.fly(); err != nil {
		return Flight{}, err
	}
	asMission, err := worst.planMission(cut)
	if err == nil {
		flown.Plan, err = geo.NewPlan(interleave(flown.Plan.Volumes(), asMission.Plan.Volumes()))
	}
	return flown, err
}

// planMission plans the mission of a line that has been flown.
func (f *flight) planMission(cut slicing) (Flight, error) {
	m, options, err := f.asMission(0)
	if err != nil {
		return Flight{}, refuse("autopilot", "cannot fly this line: %v", err)
	}
	asMission := flight{request: options, mission: m, site: options.site(f.site.Terrain), aloft: f.aloft}
	flown, err := asMission.plan(cut)
	flown.Gaps, flown.TrustsTakeOff = f.gaps, f.trustsTakeOff
	return flown, err
}

// unsaidEnds asks about each end that may be in the air or on the ground, since a mission has a take-off or none.
func (f *flight) unsaidEnds() (unsaid Missing) {
	corners, err := f.corners()
	if err != nil {
		return unsaid
	}
	if f.mayClimb && !corners[0].onGround {
		unsaid.ask("takes_off", "the line's mission has a take-off or none; say true or false")
	}
	if f.mayDescend && !corners[len(corners)-1].onGround {
		unsaid.ask("lands", "the line's mission has a landing or none; say true or false")
	}
	return unsaid
}

// corner is a waypoint of a line, with a height that MAVLink can state.
type corner struct {
	mission.Item
	place    place
	stop     *client.Stop
	onGround bool
}

// corners returns the waypoints of a line that has been flown. A stop is followed by any change of cruising height.
func (f *flight) corners() (corners []corner, _ error) {
	r := f.request
	stops, cruiseM := r.Stops, f.choiceM
	add := func(it mission.Item) {
		if it.Reference == mission.NotGiven {
			it.Reference, it.AltitudeM = mission.Unstated, cruiseM[0]
		}
		p := f.raised(place{at: *it.At}, it.Reference, it.AltitudeM)
		if it.Reference == mission.Unstated {
			it.Reference = mission.Reference(r.Above)
		}
		if it.Reference == mission.Ellipsoid {
			it.Reference, it.AltitudeM = mission.Sea, f.elevationM(*it.At, p.altitude.middle())
		}
		c := corner{Item: viaItem(it.At, it.Reference, it.AltitudeM), place: p}
		c.Name = it.Name
		corners = append(corners, c)
	}
	for k, it := range f.mission.Items {
		add(it)
		if len(stops) == 0 || stops[0].Waypoint != k {
			continue
		}
		corners[len(corners)-1].stop, stops = &stops[0], stops[1:]
		if len(cruiseM) > 1 {
			cruiseM, it.Name = cruiseM[1:], ""
			add(it)
		}
	}
	for k := range corners {
		if err := f.findGround(corners, k); err != nil {
			return nil, err
		}
	}
	return corners, nil
}

// findGround notes whether a corner is on the ground. A hover there would strike it, and a landing from mid-air would leave the plan.
func (f *flight) findGround(corners []corner, k int) error {
	c, last := &corners[k], len(corners)-1
	isAbove := func(n int) bool {
		return n < 0 || n > last || *corners[n].At == *c.At && corners[n].place.altitude.middle() > c.place.altitude.middle()
	}
	isFoot := last > 0 && isAbove(k-1) && isAbove(k+1)
	surface, known := f.surfaceUnder(c.place)
	switch c.Reference {
	case mission.Ground, surface:
		c.onGround = c.AltitudeM <= 0
	case mission.Takeoff:
		c.onGround = c.AltitudeM <= 0 && (k == 0 || !known || f.mayBeOnGround(c.place))
	default:
		c.onGround = isFoot && f.mayBeOnGround(c.place)
	}
	if c.onGround && !isFoot {
		return Unfit(c.Name + " is on the ground, but the line does not go straight down to it and straight up from it; add a waypoint above it")
	}
	return nil
}

// asMission returns the mission that flies a line which has been flown, and the options with which to file that.
// No leg of it rises or falls by over stepM, unless that is zero. An error is an Unfit.
func (f *flight) asMission(stepM float64) (*mission.Mission, *Request, error) {
	r := f.request.withoutPath()
	if f.may(mission.Winged) {
		return nil, nil, Unfit("a line becomes a mission only for a copter; plan one for this aircraft, and file that")
	}
	corners, err := f.corners()
	if err != nil {
		return nil, nil, err
	}
	w := &missionWriter{line: f, options: r, stepM: stepM}
	w.Unprojected = true
	if err := w.write(corners); err != nil {
		return nil, nil, err
	}
	if r.PadMarginM != nil && !slices.ContainsFunc(w.Items, func(it mission.Item) bool { return isTakeOff(&it) || isLanding(it) }) {
		r.MarginM, r.PadMarginM = new(min(*r.PadMarginM, or(r.MarginM, DefaultMarginM))), nil
	}
	r.Aircraft = "copter"
	r.Stops, r.TakesOff, r.Lands, r.Above, r.AltitudeM, r.CruiseHeightsM = nil, nil, nil, "", nil, nil
	if w.Home == nil {
		r.TakesOff = new(false)
	}
	err = w.chooseAutopilot()
	return &w.Mission, r, err
}

// missionWriter gathers the items of a line's mission, and what its options must say.
type missionWriter struct {
	mission.Mission
	line    *flight
	options *Request
	stepM   float64
}

func (w *missionWriter) add(items ...mission.Item) {
	for _, it := range items {
		if it.Command == mission.NavWaypoint || it.Command == mission.NavTakeOff { // ArduPilot takes an altitude of zero for the one that it has.
			it.AltitudeM = cmp.Or(it.AltitudeM, 0.01)
		}
		w.Items = append(w.Items, it)
	}
}

func (w *missionWriter) write(corners []corner) error {
	f, first, last := w.line, &corners[0], len(corners)-1
	takesOff := first.onGround || f.request.takesOff()
	if first.onGround && first.Reference == mission.Takeoff && first.AltitudeM != 0 {
		return Unfit(first.Name + " is beneath the take-off, from which an autopilot measures its heights; give it a height of 0")
	}
	if takesOff {
		w.setHome()
	}
	for k, c := range corners {
		isFirstAloft := k == 0 || corners[k-1].onGround
		switch {
		case c.onGround:
			w.touchDown(c, k > 0, k < last)
			continue
		case !isFirstAloft:
			w.cutSlope(corners[k-1], c)
		case k > 0 || takesOff:
			w.setRate(climbSpeed, w.options.ClimbMS)
			w.add(mission.Item{Command: mission.NavTakeOff, Reference: c.Reference, At: c.At, AltitudeM: c.AltitudeM})
		}
		if w.arrive(c); isFirstAloft { // ArduCopter can forget speeds that come any sooner.
			w.setRate(climbSpeed, w.options.ClimbMS)
			w.setRate(descentSpeed, w.options.DescentMS)
			w.setSpeed(groundSpeed, w.options.SpeedMS)
		}
	}
	switch end := corners[last]; {
	case end.onGround:
	case f.request.lands():
		surface, _ := f.surfaceUnder(end.place)
		end.Name, end.AltitudeM = "", math.Ceil(100*(end.AltitudeM+f.lowestUnder(end.place)-end.place.altitude.low))/100
		if end.Reference == surface {
			end.AltitudeM = 0
		}
		w.touchDown(end, true, false)
	default:
		w.options.Finish = string(mission.Hover)
		// A duration also bounds all that follows a wait on the ground, and the line's own clock is too early for that.
		waits := slices.ContainsFunc(w.Items, func(it mission.Item) bool { return it.Command == mission.NavDelay })
		if w.options.DurationS == nil && !waits {
			w.options.DurationS = new(max(1, math.Ceil(1e3*f.clock.high)/1e3))
		}
	}
	return nil
}

// setHome puts home where the line leaves the ground. Its elevation is only for the ground station to show:
// either the options give the take-off, or no height is measured from it and all the ground's range is reserved.
func (w *missionWriter) setHome() {
	f := w.line
	surface, _ := f.surfaceUnder(f.moves[0].from)
	pad := f.raised(f.moves[0].from, surface, 0)
	w.Home, w.HomeElevationM = &pad.at, new(f.elevationM(pad.at, pad.altitude.middle()))
}

func (w *missionWriter) setSpeed(kind float64, speedMS *float64) {
	const sameThrottle = -1
	if speedMS != nil {
		w.add(mission.Item{Command: mission.DoChangeSpeed, Params: [4]float64{kind, *speedMS, sameThrottle}})
	}
}

// setRate sets one of climb or descent, if the mission is only for ArduPilot. PX4 would take it for its cruising speed.
func (w *missionWriter) setRate(kind float64, rateMS *float64) {
	if autopilotNamed[w.options.Autopilot] == mission.ArduPilot {
		w.setSpeed(kind, rateMS)
	}
}

// touchDown writes a corner that is on the ground: the landing on it, and the wait before the aircraft leaves it.
func (w *missionWriter) touchDown(c corner, lands, leaves bool) {
	if lands {
		w.add(mission.Item{Name: c.Name, Command: mission.NavLand, At: c.At, Reference: c.Reference, AltitudeM: c.AltitudeM})
	}
	if leaves && (lands || c.stop != nil) {
		const anyTime = -1
		w.add(mission.Item{Command: mission.NavDelay, Params: [4]float64{cmp.Or(c.stop, &client.Stop{HoverS: 1}).HoverS, anyTime, anyTime, anyTime}})
	}
}

// cutSlope adds waypoints between two corners, since an autopilot may do all of a leg's climb at either end.
func (w *missionWriter) cutSlope(from, to corner) {
	if w.stepM == 0 || *from.At == *to.At || from.Reference != to.Reference {
		return
	}
	pieces := min(maxPieces, math.Ceil(math.Abs(to.place.altitude.middle()-from.place.altitude.middle())/w.stepM))
	for n := 1.0; n < pieces && len(w.Items) < MaxMoves; n++ {
		at := position(s2.Interpolate(n/pieces, point(*from.At), point(*to.At)).Vector)
		w.add(viaItem(&at, to.Reference, math.Round(100*(from.AltitudeM+n/pieces*(to.AltitudeM-from.AltitudeM)))/100))
	}
}

// arrive writes a corner that is in the air. To lower a parcel, the aircraft comes to rest, and then lets out
// its winch for half of the stop and winds it in for the other half.
func (w *missionWriter) arrive(c corner) {
	holding := func(name string, seconds float64) mission.Item {
		it := c.Item
		it.Name, it.Params[0] = name, seconds
		return it
	}
	stop, depthM := cmp.Or(c.stop, new(client.Stop)), 0.0
	if stop.LowerToM != nil {
		depthM = math.Round(100*w.line.raised(c.place, mission.Unstated, *stop.LowerToM).riseTo(c.place).high) / 100
	}
	if depthM <= 0 {
		w.add(holding(c.Name, stop.HoverS))
		return
	}
	const restS, firstWinch = 1, 1
	outS := max(1, math.Floor((stop.HoverS-restS)/2))
	wind := func(metres float64) mission.Item {
		return mission.Item{Command: mission.DoWinch, Params: [4]float64{firstWinch, winchByLength, metres, math.Ceil(100*depthM/outS) / 100}}
	}
	w.add(holding(c.Name, restS), wind(depthM), holding("", outS), wind(-depthM), holding("", max(1, stop.HoverS-restS-outS)))
}

// chooseAutopilot labels the mission as ArduPilot's if PX4 could not fly it.
func (w *missionWriter) chooseAutopilot() error {
	r := w.options
	for _, it := range w.Items {
		var lack string
		switch {
		case it.Reference == mission.Ground:
			lack = "heights above the ground"
		case it.Command == mission.DoWinch:
			lack = "winch, which lower_to_m needs"
		default:
			continue
		}
		if r.Autopilot == "px4" {
			return Unfit("a mission for PX4 has no " + lack)
		}
		r.Autopilot = "ardupilot"
	}
	if or(r.SpeedMS, 0) > px4CopterMostMS { // PX4 would fall behind, unless its limit has been raised.
		r.Autopilot = cmp.Or(r.Autopilot, "ardupilot")
	}
	w.Flyers = mission.Copters & cmp.Or(autopilotNamed[r.Autopilot], mission.ArduPilot|mission.PX4)
	return nil
}
