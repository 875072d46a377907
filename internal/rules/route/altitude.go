// This file turns a mission's heights into altitudes above the ellipsoid.

package route

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

// homeOffGroundM is how far a file's home may be from known ground. It covers rounding, and the error of the built-in sea level.
const homeOffGroundM = 3

// homeUse is what a flight has made of the height that its file gives for home.
type homeUse int

const (
	notNeeded homeUse = iota
	believed
	offTheGround
)

// level places the sea or the ground under an outline, if it is known.
func (f *flight) level(surface mission.Reference, under *geo.Volume) (_ span, known bool) {
	level, lacking := f.site.Level(string(surface), under)
	if surface == mission.Sea {
		f.seaErrorM, level.ErrorM = level.ErrorM, 0
	}
	return span{level.LowM - level.ErrorM, level.HighM + level.ErrorM}, lacking == ""
}

// neededLevel is level for a surface that the route cannot do without.
func (f *flight) neededLevel(surface mission.Reference, under *geo.Volume) span {
	level, known := f.level(surface, under)
	if !known {
		f.need(string(heights.NoGround), nil)
	}
	return level
}

// placeOf returns where an item is. One with no position is where the aircraft is.
func (f *flight) placeOf(it *mission.Item) place {
	to := f.now
	if it.At != nil {
		to.at, to.radiusM = *it.At, 0
	}
	switch it.Reference {
	case mission.SameAsNow:
		to.follows = ""
		return to
	case mission.NotGiven:
		if f.cruiseM == nil {
			return f.raised(to, mission.Unstated, f.need("altitude_m", nil))
		}
		to = f.raised(to, mission.Unstated, f.cruiseM[0])
		f.gaps.TooLow = f.gaps.TooLow || f.isTooLow(to, f.cruiseM[0])
		return to
	case mission.GroundAsAtFirst:
		to.altitude, to.follows, to.height = f.litchiGround(*cmp.Or(it.At, f.firstAt)).plus(exactly(it.AltitudeM)), "", span{}
		return to
	default:
		return f.raised(to, it.Reference, it.AltitudeM)
	}
}

// litchiGround returns where Litchi may take the ground to be. It senses none, and adds to the
// take-off the rise from the first waypoint. The maker does not say so, and the true ground is kept too.
func (f *flight) litchiGround(at geo.LngLat) span {
	ground, rise := f.neededLevel(mission.Ground, &geo.Volume{Center: at}), span{}
	if at != *f.firstAt {
		rise = ground.minus(f.neededLevel(mission.Ground, &geo.Volume{Center: *f.firstAt}))
	}
	return ground.with(f.homeAltitude().plus(rise))
}

// raised returns a place at a height above something.
func (f *flight) raised(p place, above mission.Reference, heightM float64) place {
	if above == mission.Unstated {
		if f.request.Above == "" {
			f.doubts.ask("above", "nothing says what the heights are measured from; say ground, sea_level, takeoff or ellipsoid")
			f.unplaced = true
		}
		above = cmp.Or(mission.Reference(f.request.Above), mission.Ellipsoid)
	}
	f.written = new(cmp.Or(f.written, &span{heightM, heightM}).with(exactly(heightM)))
	p.altitude, p.follows, p.height = exactly(heightM), "", span{}
	switch above {
	case mission.Takeoff:
		p.altitude = p.altitude.plus(f.homeAltitude())
	case mission.Sea, mission.Ground:
		p.follows, p.height = above, p.altitude
		p.altitude = p.height.plus(f.neededLevel(above, &geo.Volume{Center: p.at}))
	default:
	}
	return p
}

// heightOf returns how far a place is above the sea or the ground.
func (f *flight) heightOf(p place, surface mission.Reference) span {
	if p.follows == surface {
		return p.height
	}
	return p.altitude.minus(f.neededLevel(surface, &geo.Volume{Center: p.at}))
}

// orAsNow widens a place's altitude to hold the one that the aircraft has.
func (f *flight) orAsNow(p place) place {
	p.altitude = p.altitude.with(f.now.altitude)
	if p.follows != "" {
		p.height = p.height.with(f.heightOf(f.now, p.follows))
	}
	return p
}

// rise returns how far above the aircraft a place is.
func (f *flight) rise(to place) span { return f.now.riseTo(to) }

// riseTo returns how far above one place another is. Straight above, the range of the ground cancels out.
func (p place) riseTo(to place) span {
	if to.at == p.at && to.follows != "" && to.follows == p.follows {
		return to.height.minus(p.height)
	}
	return to.altitude.minus(p.altitude)
}

// homePosition returns where the aircraft takes off, if the route says.
func (f *flight) homePosition() *geo.LngLat {
	if home := f.request.Home; home != nil {
		return &geo.LngLat{Lng: home[0], Lat: home[1]}
	}
	return f.mission.Home
}

// homeAltitude returns what heights above the take-off are measured from.
func (f *flight) homeAltitude() span {
	all := f.setHomeAltitude()
	for _, stop := range f.stops {
		all = all.with(stop.altitude)
	}
	return all
}

// setHomeAltitude is homeAltitude for an aircraft that stays armed at its stops.
func (f *flight) setHomeAltitude() span {
	if f.homes != nil { // A command to move home may fail.
		all := f.homes[0].altitude
		for _, home := range f.homes {
			all = all.with(home.altitude)
		}
		return all
	}
	r := f.request
	elevationM := r.TakeoffElevationM
	if r.Home == nil { // The file's elevation is that of the file's home.
		elevationM = cmp.Or(elevationM, f.mission.HomeElevationM)
	}
	if r.HomeAltitudeM != nil || elevationM == nil {
		return f.givenHome("home_altitude_m", exactly(f.need(string(heights.NoTakeoff), r.HomeAltitudeM)))
	}
	at := cmp.Or(f.homePosition(), f.firstAt, &f.now.at)
	home := f.neededLevel(mission.Sea, &geo.Volume{Center: *at}).plus(exactly(*elevationM))
	if r.TakeoffElevationM != nil {
		return f.givenHome("takeoff_elevation_m", home)
	}
	// The file's figure never reaches the aircraft. It may be left over from another site, or be a copy of the flying height.
	const advice = "give the take-off's true height above sea level"
	ground, known := f.level(mission.Ground, &geo.Volume{Center: *at})
	if f.fileHome == notNeeded {
		f.fileHome = believed
	}
	switch offM := max(ground.low-home.high, home.low-ground.high); {
	case known && offM > homeOffGroundM:
		f.fileHome = offTheGround
		f.ask(string(heights.NoTakeoff), fmt.Sprintf("the file's home, at %.0f m, is %.0f m from the ground there; %s", *elevationM, offM, advice))
	case known && (f.likeHome != nil || !measuresFromHome(f.mission)):
		return home.with(ground)
	case f.likeHome != nil:
		f.ask(string(heights.NoTakeoff), fmt.Sprintf("the file's home has the height of %s, %.0f m, as some tools write it; %s", f.likeHome.Name, *elevationM, advice))
	}
	return home
}

// measuresFromHome reports whether any waypoint's height is above the take-off. If none is, its author had no need to know how high that is.
func measuresFromHome(m *mission.Mission) bool {
	return slices.ContainsFunc(m.Items, func(it mission.Item) bool {
		return hasPlace(&it) && (it.Reference == mission.Takeoff || it.Reference == mission.GroundAsAtFirst)
	})
}

// firstLikeHome returns the first item in the air whose altitude is the very number that the file gives for home, or nil.
func (f *flight) firstLikeHome() *mission.Item {
	const sameM = 0.01
	homeM := or(f.mission.HomeElevationM, math.NaN())
	for k := range f.mission.Items {
		it := &f.mission.Items[k]
		if hasPlace(it) && !isLanding(*it) && math.Abs(it.AltitudeM-homeM) < sameM {
			return it
		}
	}
	return nil
}

func (f *flight) firstPosition() *geo.LngLat {
	for k := range f.mission.Items {
		if it := &f.mission.Items[k]; it.At != nil && it.At.Valid() && hasPlace(it) {
			return it.At
		}
	}
	return nil
}
