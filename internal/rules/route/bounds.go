// This file says what a route tells of where else its aircraft may safely be sent.

package route

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

// Bounds are what binds an aircraft that has to leave its route.
type Bounds struct {
	// Hovers says that the aircraft can only be a copter. Otherwise the rest is left empty.
	Hovers bool
	// Fences are the mission's own, and HasOddFence says that it has one that cannot be read.
	Fences      []mission.Fence
	HasOddFence bool
	// IsForMAVLink says that the route is meant for an autopilot, which may well have been given a fence round it.
	IsForMAVLink bool
	// SpeedMS is the least at which the route has the aircraft fly, or zero if it gives none.
	SpeedMS   float64
	Stretches []Stretch
}

// Stretch is a straight part of a route. FromM and ToM are the highest that the route has the aircraft at its ends, above the ellipsoid.
type Stretch struct {
	From, To   geo.LngLat
	FromM, ToM float64
}

// BoundsOf returns those of a route that has been granted.
func BoundsOf(r *Request, terrain *heights.Terrain) Bounds {
	f, err := r.firstFlight(terrain)
	if err != nil || !f.onlyHovers() {
		return Bounds{}
	}
	fences, err := f.mission.Fences()
	b := Bounds{
		Hovers: true, Fences: fences, HasOddFence: err != nil, SpeedMS: f.leastSpeedMS(),
		IsForMAVLink: r.Autopilot != "" || f.mission.Flyers&^mission.DJI != 0,
	}
	if f.fly() != nil {
		return b
	}
	for _, m := range f.moves {
		s := Stretch{m.from.at, m.to.at, m.from.altitude.high, m.to.altitude.high}
		if !m.straight {
			topM := max(s.FromM, s.ToM)
			s.FromM, s.ToM = topM, topM
		}
		if m.bulgeM == 0 && s.From != s.To {
			b.Stretches = append(b.Stretches, s)
		}
	}
	return b
}

// onlyHovers is for a flight that has not begun, and leaves it so.
func (f *flight) onlyHovers() bool {
	if r := f.request; f.mission.Flyers == 0 {
		neverHalts := r.Aircraft == timetable && len(r.Stops) == 0
		return aircraftNamed[r.Aircraft]&mission.Winged == 0 && !neverHalts
	}
	trial := *f
	trial.chooseFlyers()
	return !trial.may(mission.Winged)
}

// leastSpeedMS is for a flight that has not begun, and leaves it so.
func (f *flight) leastSpeedMS() float64 {
	trial, leastMS := *f, or(f.request.SpeedMS, 0)
	if f.mission.Flyers == 0 {
		return leastMS
	}
	trial.chooseFlyers()
	trial.resetSpeeds(trial.flyers)
	for k := range f.mission.Items {
		if it := &f.mission.Items[k]; it.Command == mission.DoChangeSpeed {
			trial.changeSpeed(it)
			if speedMS := trial.knownSpeed(across).low; !math.IsNaN(speedMS) && (leastMS == 0 || speedMS < leastMS) {
				leastMS = speedMS
			}
		}
	}
	return leastMS
}
