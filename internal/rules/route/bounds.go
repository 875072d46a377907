// This file says what a route tells of where else its aircraft may safely be sent.

package route

import (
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
	// padsM has the altitude, above the ellipsoid, of each pad that the route rises from or comes down on.
	padsM map[geo.LngLat]float64
}

// BoundsOf returns those of a route that has been granted.
func BoundsOf(r *Request, terrain *heights.Terrain) Bounds {
	f, err := r.firstFlight(terrain)
	if err != nil || !f.onlyHovers() {
		return Bounds{}
	}
	fences, err := f.mission.Fences()
	b := Bounds{Hovers: true, Fences: fences, HasOddFence: err != nil, padsM: map[geo.LngLat]float64{}}
	if f.fly() != nil {
		return b
	}
	for _, m := range f.moves {
		footM := min(m.from.altitude.high, m.to.altitude.high)
		if lowestM, isKnown := b.padsM[m.to.at]; m.atPad && (!isKnown || footM < lowestM) {
			b.padsM[m.to.at] = footM
		}
	}
	return b
}

// NearestPadM returns the altitude of the route's pad that is nearest to a position, if the route has any.
func (b *Bounds) NearestPadM(at geo.LngLat) (altitudeM float64, found bool) {
	leastM := 0.0
	for pad, padM := range b.padsM {
		if offM := geo.DistanceM(at, pad); !found || offM < leastM {
			altitudeM, leastM, found = padM, offM, true
		}
	}
	return altitudeM, found
}

// onlyHovers is for a flight that has not begun, and leaves it so.
func (f *flight) onlyHovers() bool {
	if f.mission.Flyers == 0 {
		return aircraftNamed[f.request.Aircraft]&mission.Winged == 0
	}
	trial := *f
	trial.chooseFlyers()
	return !trial.may(mission.Winged)
}
