package route

import (
	"fmt"
	"math"
	"slices"
)

// The MAVLink commands that move the aircraft or change its timing.
const (
	navWaypoint         = 16
	navLoiterForever    = 17
	navLoiterTurns      = 18
	navLoiterTime       = 19
	navReturn           = 20
	navLand             = 21
	navTakeOff          = 22
	navLoiterToAltitude = 31
	navVTOLTakeOff      = 84
	navVTOLLand         = 85
	navDelay            = 93
	doJump              = 177
	doChangeSpeed       = 178
)

// harmless commands leave the path and its timing alone: conditions on other such
// commands, yaw, relays, servos, markers, gimbals, cameras and payloads. Any
// command that is in neither list is refused.
var harmless = []int{
	0, 112, 114, 115, 181, 182, 183, 184, 187, 188, 189, 195, 196, 197, 198, 200, 201, 202, 203, 204, 205, 206, 207,
	211, 214, 216, 530, 531, 532, 534, 600, 1000, 1001, 2000, 2001, 2003, 2500, 2501, 3000,
}

// run carries out the mission's items, following its jumps.
func (f *flight) run() error {
	items := f.mission.items
	byID := map[float64]int{}
	for k, it := range slices.Backward(items) {
		byID[float64(it.id)] = k
	}
	jumped := map[int]float64{} // how often each jump has been reached
	for k, count := 0, 0; k < len(items); count++ {
		if count == MaxMoves {
			return fmt.Errorf("has over %d waypoints and commands, with its loops unrolled", MaxMoves)
		}
		it := &items[k]
		if it.command != doJump {
			if err := f.obey(it); err != nil {
				return err
			}
			k++
			continue
		}
		target, found := byID[it.params[0]]
		repeats, forever := it.params[1], it.params[1] < 0
		if forever && target <= k {
			// One more lap covers the way back. The loop is taken to be left at this item.
			repeats = 1
			f.wait(0, true)
		}
		switch jumped[k]++; {
		case !found:
			return fmt.Errorf("%s jumps to item %v, which the mission does not fly", it.name, it.params[0])
		case jumped[k] <= repeats || (forever && target > k):
			k = target
		case jumped[k] > repeats+1 && target <= k && repeats > 0:
			return fmt.Errorf("%s is a loop within a loop, which autopilots count differently; unroll one of them", it.name)
		default:
			k++
		}
	}
	return nil
}

func (f *flight) obey(it *item) error {
	switch it.command {
	case doChangeSpeed:
		return f.changeSpeed(it)
	case navDelay:
		f.wait(max(0, it.params[0]), it.params[0] < 0) // negative: until a time of day
	case navReturn:
		f.returnHome()
	case navWaypoint, navLoiterForever, navLoiterTurns, navLoiterTime, navLoiterToAltitude,
		navLand, navVTOLLand, navTakeOff, navVTOLTakeOff:
		if it.reference == noPosition {
			return fmt.Errorf("%s has a frame that is not above sea level (0), home (3) or terrain (10)", it.name)
		}
		if it.reference == sameAsNow && !f.flying {
			return fmt.Errorf("%s leaves the ground but has no altitude; give it one", it.name)
		}
		if err := it.checkPlace(); err != nil {
			return err
		}
		f.navigate(it)
	default:
		if !slices.Contains(harmless, it.command) {
			return fmt.Errorf("%s has command %d, whose path the file does not fix; replace it with plain waypoints", it.name, it.command)
		}
	}
	return nil
}

func (f *flight) changeSpeed(it *item) error {
	const noChange, toDefault = -1, -2
	speed, initial := &f.speeds.ground, f.initial.ground
	switch it.params[0] {
	case 2:
		speed, initial = &f.speeds.climb, f.initial.climb
	case 3:
		speed, initial = &f.speeds.descent, f.initial.descent
	}
	switch value := it.params[1]; {
	case value == toDefault:
		*speed = initial
	case value >= minSpeedMS && value <= maxSpeedMS:
		*speed = &value
	case value != noChange && value != 0:
		return fmt.Errorf("%s sets a speed of %v m/s, which must be between %v and %v", it.name, value, minSpeedMS, maxSpeedMS)
	}
	return nil
}

// navigate carries out an item that has a place.
func (f *flight) navigate(it *item) {
	altitude := f.altitude(it)
	takeOff := it.command == navTakeOff || it.command == navVTOLTakeOff
	if takeOff || !f.flying {
		f.takeOff(it, altitude, takeOff)
	}
	to := place{at: f.now.at, altitude: altitude}
	if it.at != nil {
		to.at = *it.at
	}
	if it.altitudeM == 0 && !f.mission.line { // to ArduPilot, zero means "as now"
		to.altitude = to.altitude.with(f.now.altitude)
	}
	switch it.command {
	case navWaypoint:
		to.radiusM = max(it.params[1], math.Abs(it.params[2])) // where it counts as reached, or is passed
		f.goTo(to)
		f.wait(max(0, it.params[0]), false)
	case navLand, navVTOLLand:
		f.land(to.at, altitude.with(f.ground()))
	case navLoiterForever, navLoiterTurns, navLoiterTime, navLoiterToAltitude:
		f.loiter(it, to)
	}
}

func (f *flight) loiter(it *item, to place) {
	to.radiusM = math.Abs(it.params[2])
	if it.command == navLoiterToAltitude {
		to.radiusM = math.Abs(it.params[1])
	}
	// ArduPilot writes ±1 for a direction alone.
	if to.radiusM <= 1 && (!f.mission.hovers || it.command == navLoiterTurns) {
		to.radiusM = f.need("loiter_radius_m", f.request.LoiterRadiusM)
	}
	from := f.now.altitude
	f.goTo(to)
	if it.command == navLoiterToAltitude { // it may still be changing altitude as it circles
		f.add(move{to: to, altitude: from.with(to.altitude), moving: span{0, f.verticalS(from, to.altitude).high}})
	}
	lapS, turns := 2*math.Pi*to.radiusM/f.need("speed_m_s", f.speeds.ground), 0.0
	switch it.command {
	case navLoiterTurns:
		turns = math.Abs(it.params[0])
	case navLoiterTime:
		f.wait(max(0, it.params[0]), false)
	case navLoiterForever:
		f.wait(0, true)
	}
	// It goes on round until it faces the next waypoint.
	f.add(move{to: to, altitude: to.altitude, moving: span{turns * lapS, (turns + 1) * lapS}})
}
