// This file changes a VTOL between hovering and flying on its wings.

package route

import (
	"math"

	"github.com/airpact/airpact/internal/rules/route/mission"
)

const (
	// transitionS is allowed for a VTOL to change between hovering and flying on its wings.
	transitionS = 20
	// By default PX4 flies straight on until it has px4WingsMS of airspeed, for at most px4WingsS, and heeds no waypoint meanwhile.
	px4WingsMS, px4WingsS = 10, 15
	gravityMS2            = 9.81
)

// transition allows the time for one.
func (f *flight) transition(toCopter bool) {
	if f.may(mission.VTOLs) {
		f.asCopter = toCopter
		f.resetSpeeds(mission.PX4VTOL)
		f.lose(transitionS)
	}
}

// hovers reports whether a VTOL may be flying as a copter. A QuadPlane that was told to goes on so after a take-off.
func (f *flight) hovers() bool {
	return f.asCopter && f.may(mission.VTOLs) || f.toldToHover && f.may(mission.ArduVTOL)
}

// obeyTransition carries out a command to make a transition.
func (f *flight) obeyTransition(it *mission.Item) {
	const hovering, wings = 3, 4
	state := math.Trunc(it.Params[0])
	switch {
	case !f.may(mission.VTOLs):
	case state != hovering && state != wings: // ArduPilot ignores it, and PX4 waits for ever.
		f.fail("%s is a transition to state %v, which must be 3 for hovering or 4 for wings", it.Name, it.Params[0])
	case f.conditional && f.may(mission.ArduVTOL):
		f.fail("%s is a transition that waits for a condition, so the file does not fix its place; put it straight after a waypoint", it.Name)
	case !f.flying:
	case state == hovering && f.onWings():
		f.lastMS = max(f.lastMS, f.speed(across).high*(1+f.tolerance))
		// It pitches up to brake, and at the most its wings turn all its speed into height.
		f.stopInTheAir(max(balloonM, f.lastMS*f.lastMS/(2*gravityMS2)))
	case state == wings && f.hovers():
		f.gatherSpeed()
		f.stay(span{}, span{}) // It may face any way.
	}
	f.toldToHover = state == hovering
	f.transition(f.toldToHover)
}

// onWings reports whether a VTOL may have speed to lose. A QuadPlane has none until it has left the column of its take-off.
func (f *flight) onWings() bool {
	return f.may(mission.PX4VTOL) && !f.asCopter || f.may(mission.ArduVTOL) && !f.toldToHover && (f.lastMS > 0 || f.now.radiusM > 0)
}

// gatherSpeed lets PX4 make its run for the airspeed that its wings need. A faster aircraft is taken to need more.
func (f *flight) gatherSpeed() {
	if f.may(mission.PX4VTOL) {
		f.overrunM = px4WingsS * max(px4WingsMS, f.speed(across).high/2)
		f.now.radiusM += f.overrunM
	}
}
