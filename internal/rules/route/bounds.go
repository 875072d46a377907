// This file says what a route tells of where else its aircraft may safely be sent.

package route

import (
	"cmp"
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
	Parts     []Part
	// SlowsAtM is the highest altitude at which its autopilot may slow down to land, or minus infinity if it has none.
	SlowsAtM float64
}

// Part says how the aircraft flies within ReachM of a straight line, which may have no length.
type Part struct {
	From, To geo.LngLat
	ReachM   float64
	// It may be there from FirstS to LastS after its departure.
	FirstS, LastS float64
	// LeastMS and MostMS are zero where it stays in one place.
	LeastMS, MostMS float64
	// HangsM is how far a load may hang beneath it.
	HangsM float64
}

// CrawlS returns how much longer than at its own rate the aircraft takes to land through some altitudes.
func (b *Bounds) CrawlS(fromM, toM, rateMS float64) float64 {
	return max(0, min(fromM, b.SlowsAtM)-toM) * max(0, 1/slowMS-1/rateMS)
}

// BrakingS returns how long a copter takes to stop.
func BrakingS(speedMS float64) float64 { return speedMS / acrossMS2 }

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
	if b.SlowsAtM = math.Inf(-1); b.IsForMAVLink {
		b.SlowsAtM = math.Inf(1)
	}
	if f.fly() != nil {
		return b
	}
	flown := f.asItsAutopilotFlies()
	b.Parts, b.SlowsAtM = flown.parts(), min(b.SlowsAtM, flown.highestHomeM()+slowM)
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

// TurnM returns how far from its place the volumes of a route's aircraft may reach, beyond their margin, as it sets off
// on another heading. That is zero unless it may have wings.
func TurnM(r *Request) float64 {
	f, err := r.firstFlight(nil)
	if err != nil || f.onlyHovers() {
		return 0
	}
	speedMS := f.leastSpeedMS()
	f.aloft, f.hasLeft = true, true
	_ = f.fly() // It may stop for want of the terrain, which changes no speed.
	if !f.may(mission.Winged) {
		return 0
	}
	for _, m := range f.moves {
		if m.speedMS.high > speedMS {
			speedMS = m.speedMS.high
		}
	}
	return turnReach * (2*turnRadiusAt(speedMS*(1+f.tolerance)) + speedMS*beforeTurnS)
}

// turnReach allows for the corners of a volume round a circle, and beforeTurnS for a leg on which the order reaches the aircraft.
const turnReach, beforeTurnS = 1.5, 4

// asItsAutopilotFlies returns the mission that a flown line becomes, if it becomes one, and otherwise the flight itself.
func (f *flight) asItsAutopilotFlies() *flight {
	if !f.becomesMission() {
		return f
	}
	m, options, err := f.asMission(0)
	if err != nil {
		return f
	}
	flown := &flight{request: options, mission: m, site: options.site(f.site.Terrain)}
	if flown.fly() != nil {
		return f
	}
	return flown
}

// highestHomeM is infinite if the route does not say where home is.
func (f *flight) highestHomeM() float64 {
	trial := *f
	trial.now.altitude = exactly(math.Inf(1))
	return trial.homeOrNowM()
}

func (f *flight) parts() (parts []Part) {
	for _, m := range f.moves {
		p := Part{From: m.from.at, To: m.to.at, ReachM: m.bulgeM + max(m.from.radiusM, m.to.radiusM), HangsM: m.hangsM}
		when := *cmp.Or(m.open, &span{m.start.low, m.start.high + m.seconds.high})
		p.FirstS, p.LastS = when.low-f.marginS, when.high+f.marginS
		if p.From != p.To && !math.IsNaN(m.speedMS.low) {
			p.LeastMS, p.MostMS = f.withinLimit(m.speedMS.low), m.speedMS.high
		}
		if isStop := f.mission.Flyers == 0 && m.waiting.low > 0; isStop && !m.lowersNothing {
			p.HangsM = m.to.altitude.low - m.altitude.low
		}
		parts = append(parts, p)
	}
	return parts
}

// withinLimit returns the speed that a line's autopilot is sure to reach when it is told to fly at one.
func (f *flight) withinLimit(speedMS float64) float64 {
	if f.becomesMission() && autopilotNamed[f.request.Autopilot] == mission.PX4 {
		return min(speedMS, px4CopterMostMS)
	}
	return speedMS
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
		return f.withinLimit(leastMS)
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
