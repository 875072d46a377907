// This file joins a line to the ground: a climb to its first point, and a descent from its last.
//
// An end holds the sky down to the lowest ground unless it says false. A descent that the line draws itself is no
// exception, since the aircraft comes down until it meets the ground, wherever the drawing has put that.

package route

import (
	"cmp"

	"github.com/airpact/airpact/internal/rules/geo"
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

// asWritten returns a waypoint's height as a number, and what that is above.
func (f *flight) asWritten(it *mission.Item, cruiseM []float64) (mission.Reference, float64) {
	switch {
	case it.Reference == mission.NotGiven && cruiseM != nil:
		return mission.Reference(f.request.Above), cruiseM[0]
	case it.Reference == mission.NotGiven, it.Reference == mission.Unstated:
		return mission.Reference(f.request.Above), it.AltitudeM
	}
	return it.Reference, it.AltitudeM
}

// mustSay reports whether an end has to say if it takes off or lands: it is plainly in the air, or no column would hold an aeroplane's way to it.
func (f *flight) mustSay(end *mission.Item) bool {
	surface, heightM := f.asWritten(end, f.cruiseM)
	isOverLand := surface == mission.Takeoff || surface == mission.Ground
	return f.may(mission.Winged) || isOverLand && heightM > or(f.request.VerticalMarginM, DefaultVerticalMarginM)
}

// endChoices says what takes_off or lands may be.
func (f *flight) endChoices(forACopter string) string {
	if f.may(mission.Winged) {
		return "a line holds no take-off or landing of an aeroplane; say false, or plan the whole flight as a mission"
	}
	return forACopter
}

// isClearOfGround reports whether the ground may be further beneath the aircraft than its margins reach.
func (f *flight) isClearOfGround() bool {
	heightM := f.now.altitude.high - f.lowestUnder(f.now)
	if f.now.follows == mission.Ground {
		heightM = f.now.height.high
	}
	return heightM > f.reachM()
}

// reachM is how far off the ground may be for the margins to hold both the way there and the time that it takes.
func (f *flight) reachM() float64 {
	return min(DefaultVerticalMarginM, or(f.request.VerticalMarginM, DefaultVerticalMarginM))
}

// beginLine puts the aircraft at the first point, or on the ground beneath that.
func (f *flight) beginLine(first *mission.Item) {
	r := f.request
	f.now, f.flying = f.placeOf(first), true
	asked := r.TakesOff == nil && f.mustSay(first)
	if asked {
		f.doubts.ask("takes_off", f.endChoices("the line starts in the air; true reserves a climb to its first point, and false reserves none"))
	}
	switch surface, known := f.surfaceUnder(f.now); {
	case r.takesOff() && known:
		f.now = f.padUnder(f.now, surface)
	case r.takesOff():
		f.speed(up) // It notes a rate that is lacking.
		f.holdColumn(0, r.ClimbMS)
	case r.TakesOff != nil, f.hasLeft, f.may(mission.Winged), asked && !f.aloft:
	case f.isClearOfGround():
		f.mayClimb = true
		f.holdColumn(0, r.ClimbMS)
	}
}

// endLine follows the last point. A landing comes straight down, and its last part is slow.
func (f *flight) endLine(last *mission.Item) {
	r := f.request
	asked := r.Lands == nil && f.mustSay(last)
	if asked {
		f.doubts.ask("lands", f.endChoices("the line ends in the air; true reserves a descent from its last point, and false reserves none"))
	}
	switch surface, known := f.surfaceUnder(f.now); {
	case r.lands() && known:
		pad := f.padUnder(f.now, surface)
		f.goTo(pad)
		f.add(move{to: pad, altitude: pad.altitude.plus(upTo(slowM)), moving: upTo(slowM / slowMS)})
	case r.lands():
		f.speed(down)
		f.holdColumn(slowM/slowMS, f.descentMS())
	case r.Lands != nil, f.may(mission.Winged), asked && !f.aloft:
	case f.isClearOfGround():
		f.mayDescend = true
		f.holdColumn(slowM/slowMS, f.descentMS())
	}
}

// isFoot reports whether the line goes straight down to its next waypoint and straight up from it, unless it begins or ends there.
func (f *flight) isFoot(k int, at place) bool {
	items := f.mission.Items
	comesDown := k == 0 || *items[k-1].At == at.at && f.rise(at).middle() < 0
	return comesDown && (k+1 == len(items) || *items[k+1].At == at.at)
}

// mayTouchDown reports whether the foot at which the aircraft is may be meant for the ground, which is seldom just where a foot puts it.
func (f *flight) mayTouchDown(k int) bool {
	r, items := f.request, f.mission.Items
	switch surface, heightM := f.asWritten(&items[k], f.cruiseM); {
	case k == 0 && r.TakesOff != nil && !r.takesOff(), k+1 == len(items) && r.Lands != nil && !r.lands():
		return false
	case surface == mission.Ground:
		return heightM <= 0
	case surface == mission.Takeoff:
		return heightM <= 0 || f.mayBeOnGround(f.now)
	}
	return !f.knowsGround(&geo.Volume{Center: f.now.at}) || f.mayBeOnGround(f.now)
}

// touchDown lets the aircraft stand on ground that is beneath a foot, or above it. It returns the altitudes at which it may then be.
// Unknown ground may be as high as topM, from which it has come down.
func (f *flight) touchDown(k int, topM float64) span {
	column, isFirst, isLast := f.now.altitude, k == 0, k+1 == len(f.mission.Items)
	if f.isClearOfGround() {
		column = column.with(exactly(f.lowestUnder(f.now)))
		if !isFirst && !isLast { // An end has its own column.
			f.holdColumn(slowM/slowMS, f.descentMS(), f.request.ClimbMS)
		}
	}
	switch surface, known := f.surfaceUnder(f.now); {
	case surface == mission.Takeoff, f.now.follows == surface:
		return column
	case known:
		topM = f.neededLevel(surface, &geo.Volume{Center: f.now.at}).high
	}
	// Higher ground spares it some of the way down and up, so it may leave sooner.
	if sparedM := topM - f.now.altitude.high; sparedM > f.reachM() {
		column.high += sparedM
		if !isFirst {
			f.clock.low -= f.tolerated(f.verticalS(exactly(-sparedM))).low
		}
		if !isLast {
			f.clock.low -= f.tolerated(f.verticalS(exactly(sparedM))).low
		}
	}
	return column
}

func (f *flight) descentMS() *float64 { return cmp.Or(f.request.DescentMS, f.request.ClimbMS) }

// holdColumn reserves the way between the aircraft and the lowest ground. It may or may not fly that once at each rate, or at the usual one if that is slower.
func (f *flight) holdColumn(seconds float64, ratesMS ...*float64) {
	column := f.now.altitude.with(exactly(f.lowestUnder(f.now)))
	for _, rateMS := range ratesMS {
		seconds += (column.high - column.low) / min(usualDescentMS, or(rateMS, usualDescentMS))
	}
	expectedS := f.expectedS
	f.add(move{to: f.now, altitude: column, waiting: upTo(seconds)})
	f.expectedS = expectedS
}

// padUnder returns the ground beneath one of a line's ends.
func (f *flight) padUnder(end place, surface mission.Reference) place {
	pad := f.raised(end, surface, 0)
	// A line at 60 m above the sea, over ground at 400 m, was meant to be above something else.
	depthM := pad.altitude.low - end.altitude.high
	if f.Needs == nil && depthM > or(f.request.VerticalMarginM, DefaultVerticalMarginM) {
		f.oddHeights = refuse(f.request.source(), "has an end %.0f m beneath the ground; check its heights, and what they are above", depthM)
	}
	return pad
}

// markPads notes where the line begins by going straight up, and ends by coming straight down.
func (f *flight) markPads() {
	mark := func(k, step int, hasColumn bool) {
		column := &f.moves[k]
		if hasColumn {
			k += step
		}
		for ; k >= 0 && k < len(f.moves) && f.moves[k].from.at == f.moves[k].to.at && f.moves[k].moving.high > 0; k += step {
			column.atPad, f.moves[k].atPad = true, true
		}
	}
	mark(0, 1, f.mayClimb)
	mark(len(f.moves)-1, -1, f.mayDescend)
}
