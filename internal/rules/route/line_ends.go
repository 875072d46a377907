// This file joins a line to the ground: a climb to its first point, and a descent from its last.

package route

import (
	"cmp"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

func (r *Request) takesOff() bool { return r.TakesOff != nil && *r.TakesOff }
func (r *Request) lands() bool    { return r.Lands != nil && *r.Lands }

// checkEnds refuses a take-off or a landing that cannot be added to this route.
func (r *Request) checkEnds(m *mission.Mission) error {
	option := "takes_off"
	if !r.takesOff() {
		option = "lands"
	}
	switch {
	case !r.takesOff() && !r.lands():
		return nil
	case m.Flyers != 0:
		return refuse(option, "is for a line, since a mission has its own take-off and landing; leave it out")
	case r.Aircraft == "aeroplane":
		return refuse(option, "needs an aircraft that goes straight up and down; plan an aeroplane's take-off and landing in a mission")
	}
	return nil
}

// hangsOverGround reports whether a line's end is measured from the take-off or the ground, and its margin stops short of that.
func (f *flight) hangsOverGround(end *mission.Item) bool {
	heightM := end.AltitudeM
	if end.Reference == mission.NotGiven && f.cruiseM != nil {
		heightM = f.cruiseM[0]
	}
	return f.isOverLand(end) && heightM > or(f.request.VerticalMarginM, DefaultVerticalMarginM)
}

// isOverLand reports whether an item's height is measured from the take-off or the ground.
func (f *flight) isOverLand(it *mission.Item) bool {
	surface := it.Reference
	if surface == mission.NotGiven || surface == mission.Unstated {
		surface = mission.Reference(f.request.Above)
	}
	return surface == mission.Takeoff || surface == mission.Ground
}

// mayHang reports whether the aircraft is at an end that may be in the air, although its height does not say so.
// A height above the take-off says that only over the take-off: elsewhere the ground may be a valley's.
// An end straight beneath its neighbour is a pad, unless the ground is known to be lower.
func (f *flight) mayHang(end, neighbour *mission.Item) bool {
	fromLandBeneath := f.isOverLand(end) && (f.now.follows == mission.Ground || isSamePad(*f.firstAt, *end.At))
	if fromLandBeneath || f.request.Aircraft == "aeroplane" {
		return false
	}
	_, groundKnown := f.level(mission.Ground, &geo.Volume{Center: f.now.at})
	beneath := *end.At == *neighbour.At && f.now.altitude.high < f.placeOf(neighbour).altitude.low
	if beneath && (!groundKnown || f.mayBeOnGround(f.now)) {
		return false
	}
	return f.mostAboveGroundM(f.now) > or(f.request.VerticalMarginM, DefaultVerticalMarginM)
}

// holdColumn reserves the way between the aircraft and the ground, which it may or may not fly at the slowest likely rate.
func (f *flight) holdColumn(ground span, rateMS *float64, moreS float64) {
	column := f.now.altitude.with(ground)
	seconds := (column.high - column.low) / min(usualDescentMS, or(rateMS, usualDescentMS))
	expectedS := f.expectedS
	f.add(move{to: f.now, altitude: column, waiting: upTo(seconds + moreS)})
	f.expectedS = expectedS
}

// groundOrDrop returns the ground beneath the aircraft, or unknownDropM below the aircraft if that is unknown.
func (f *flight) groundOrDrop() span {
	if ground, known := f.level(mission.Ground, &geo.Volume{Center: f.now.at}); known {
		return exactly(ground.low)
	}
	return exactly(f.now.altitude.low - unknownDropM)
}

// holdDescent reserves a landing that the line may end with.
func (f *flight) holdDescent(ground span) {
	f.holdColumn(ground, cmp.Or(f.request.DescentMS, f.request.ClimbMS), slowM/slowMS)
}

// lineStart returns where a line's flight begins: at its first point, or on the ground beneath that.
func (f *flight) lineStart(first place) place {
	if !f.request.takesOff() {
		return first
	}
	return f.padUnder(first)
}

// landLine comes straight down from where the aircraft is, and allows for the slow last part.
func (f *flight) landLine() {
	atTakeOff := f.surfaceUnder(f.now) == mission.Takeoff
	if !atTakeOff && !f.knowsGround(&geo.Volume{Center: f.now.at}) {
		f.landOnUnknownGround()
		return
	}
	pad := f.padUnder(f.now)
	f.goTo(pad)
	f.add(move{to: pad, altitude: pad.altitude.plus(upTo(slowM)), moving: upTo(slowM / slowMS)})
}

// landOnUnknownGround is a doubt, and no refusal, so that a drone in the air gets its descent.
func (f *flight) landOnUnknownGround() {
	ground := f.groundOrDrop()
	if f.request.Above == client.AboveTakeoff {
		ground = ground.with(exactly(f.homeAltitude().low - unknownDropM))
	}
	f.verticalS(ground.minus(f.now.altitude)) // It notes a rate that is lacking.
	f.holdDescent(ground)
	asks := &f.doubts
	if f.Needs != nil { // The route is refused anyway, and one retry should be enough.
		asks = &f.Missing
	}
	asks.need(string(heights.NoGround), nil)
}

// mayLandLine is for a line that does not say whether it lands. A drone in the air gets the column beneath its last point.
func (f *flight) mayLandLine() {
	f.doubts.ask("lands", "the line ends in the air; true reserves a descent from its last point, and false reserves none")
	if f.aloft {
		f.holdDescent(f.groundAt(f.now))
	}
}

// surfaceUnder returns what gives the ground beneath one of a line's ends. The take-off's elevation says nothing of another place.
func (f *flight) surfaceUnder(end place) mission.Reference {
	if f.request.takesOff() && f.request.Above == client.AboveTakeoff && end.at == *f.firstAt {
		return mission.Takeoff
	}
	return mission.Ground
}

// padUnder returns the ground beneath one of a line's ends.
func (f *flight) padUnder(end place) place {
	pad := f.raised(end, f.surfaceUnder(end), 0)
	// A line at 60 m above the sea, over ground at 400 m, was meant to be above something else.
	depthM := pad.altitude.low - end.altitude.high
	if f.Needs == nil && depthM > or(f.request.VerticalMarginM, DefaultVerticalMarginM) {
		f.oddHeights = refuse(f.request.source(), "has an end %.0f m beneath the ground; check its heights, and what they are above", depthM)
	}
	return pad
}
