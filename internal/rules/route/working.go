// This file tells on which legs of a mission a load may be at work. A detour there would spray or film ground that nobody chose.
//
// A command that is not known to be over at once is taken to start something, which goes on until the mission is known to stop it.

package route

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/route/mission"
)

// The commands whose loads can be told to have stopped.
const (
	setRelay, setServo, setActuator                     = 181, 183, 187
	triggerByDistance, triggerByInterval, obliqueSurvey = 206, 214, 260
	startPictures, stopPictures                         = 2000, 2001
	trackPoint, trackRectangle, stopTracking            = 2004, 2005, 2010
	startVideo, stopVideo                               = 2500, 2501
)

// momentary commands leave nothing at work. Nor do those that steer the aircraft.
var momentary = slices.Concat(
	markers,
	[]int{mission.ConditionDelay, mission.ConditionDistance, mission.ConditionYaw, mission.ConditionGate},
	[]int{mission.DoChangeSpeed, mission.DoSetHome, mission.DoParachute, mission.DoVTOLTransition, doArm},
	[]int{195, 196, 197, 198, 201, 204, 205, 220, 1000, 1001},                  // gimbals, and where they point
	[]int{202, 203, 211, 525, 526, 529, 530, 531, 532, 533, 534, 2002},         // one picture, a gripper, and a camera's settings
	[]int{207, 210, 212, 2502, 2503, 2510, 2511, 5000, 5001, 5002, 5003, 5004}, // fences, tuning, streams and logs
)

// load is something that a mission switches: a command that starts it, and which of several it is.
type load struct {
	command int
	number  float64
}

// switching is what an item does to a load.
type switching struct {
	load
	isOn bool
	// value is what an output is set to, if nothing says which value is off.
	value *[5]float64
	// isBlind says that even off may mean on, as for a relay that is wired the other way.
	isBlind bool
}

func switchingOf(it *mission.Item) switching {
	p, own := it.Params, load{command: it.Command}
	switch it.Command {
	case mission.DoSprayer:
		return switching{load: own, isOn: p[0] != 0}
	case triggerByDistance, obliqueSurvey:
		return switching{load: load{command: triggerByDistance}, isOn: p[0] > 0}
	case triggerByInterval:
		return switching{load: own, isOn: p[0] > 0}
	case startPictures, stopPictures:
		if it.Command == startPictures && p[2] == 1 { // It takes one picture.
			return switching{}
		}
		return switching{load: load{command: startPictures}, isOn: it.Command == startPictures}
	case startVideo, stopVideo:
		return switching{load: load{command: startVideo}, isOn: it.Command == startVideo}
	case trackPoint, trackRectangle, stopTracking:
		return switching{load: load{command: trackPoint}, isOn: it.Command != stopTracking}
	case setRelay, mission.DoAuxFunction:
		return switching{load: load{it.Command, p[0]}, isOn: p[1] != 0, isBlind: true}
	case mission.DoWinch: // One that lets out a length is at work for as long as its load hangs.
		return switching{load: load{it.Command, p[0]}, isOn: p[1] != winchByLength, isBlind: true}
	case setServo:
		return switching{load: load{it.Command, p[0]}, value: &[5]float64{p[1]}, isBlind: true}
	case setActuator:
		return switching{load: own, value: &[5]float64{p[0], p[1], p[2], p[3], it.AltitudeM}, isBlind: true}
	}
	return switching{load: own, isOn: !isNavigation(*it) && !slices.Contains(momentary, it.Command)}
}

// workingLegs says of each item whether a sprayer, a camera or some other load may be at work on the way to it.
func workingLegs(items []mission.Item) []bool {
	working := make([]bool, len(items))
	on, atRest, setAt := map[load]bool{}, map[load][5]float64{}, map[load]int{}
	hasTakenOff := false
	for k := range items {
		working[k] = len(on) > 0
		s := switchingOf(&items[k])
		if s.value != nil && !hasTakenOff { // What it is given on the pad is taken for off.
			atRest[s.load] = *s.value
		} else if s.value != nil {
			rest, isKnown := atRest[s.load]
			s.isOn = !isKnown || rest != *s.value
		}
		if delete(on, s.load); s.isOn {
			on[s.load] = true
		}
		if since, wasSet := setAt[s.load]; wasSet {
			copy(working[since:k], slices.Repeat([]bool{true}, k-since))
		}
		if s.isBlind && hasTakenOff {
			setAt[s.load] = k
		}
		hasTakenOff = hasTakenOff || hasPlace(&items[k])
	}
	return working
}
