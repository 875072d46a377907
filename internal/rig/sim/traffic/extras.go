package traffic

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/paulmach/orb"

	"github.com/airpact/airpact/internal/rules/geo"
)

// RushSlot is how long each flight of a rush holds the pad.
const RushSlot = 5 * time.Second

// ContestedSlots is how many launches fit in the contested cell.
const ContestedSlots = pads * int(Horizon/padSlot)

// Query draws an area of 1 km² and ten minutes, at all altitudes. One in five
// is at a hub, chosen by how busy it is.
func (m *Metro) Query(rng *rand.Rand) (area geo.Volume, atHub bool) {
	var centre orb.Point
	if atHub = rng.IntN(5) == 0; atHub {
		centre = step(m.busyHub(rng), anyHeading(rng), between(rng, 0, 200))
	} else {
		centre = m.anyPlace(rng)
	}
	p := piece{inside: centre, radiusM: 564}
	if rng.IntN(4) > 0 {
		p = square(centre, anyHeading(rng))
	}
	p.start = m.first + rng.Int64N(int64(Horizon/time.Second))*1e6
	p.end = p.start + (10 * time.Minute).Microseconds()
	return m.volume(p), atHub
}

// square returns an outline of 1 km².
func square(centre orb.Point, turn float64) piece {
	p := piece{outline: make([]orb.Point, 4)}
	for i := range p.outline {
		p.outline[i] = step(centre, turn+float64(i)*math.Pi/2, 500*math.Sqrt2)
	}
	return p
}

// Circle returns a circle that holds every region.
func (m *Metro) Circle() (centre geo.LngLat, radiusM float64) {
	for _, r := range m.regions {
		for _, corner := range r.outline {
			radiusM = max(radiusM, math.Hypot(corner[0], corner[1]))
		}
	}
	return m.centre, math.Ceil(radiusM)
}

// Site is a place that a scenario adds to the metro.
type Site struct {
	metro  *Metro
	centre orb.Point
}

// NewSite picks a place anywhere in the metro.
func (m *Metro) NewSite(rng *rand.Rand) Site {
	return Site{m, m.regions[rng.IntN(len(m.regions))].anywhere(rng)}
}

// Area returns the square kilometre round the site. Only its outline is set.
func (s Site) Area() geo.Volume { return s.metro.volume(square(s.centre, math.Pi/4)) }

// Rush draws a flight that wants the site's one pad at the first departure time.
func (s Site) Rush(rng *rand.Rand) []geo.Volume {
	k := newSketch(rng, cityBand, s.centre, anyHeading(rng), s.metro.first)
	k.column(padM, RushSlot)
	k.leavePad()
	k.wander(volumeCount(rng))
	k.site()
	return s.metro.volumes(k)
}

// Launch draws a slot and a lane at the site, laid out as a hub, with no
// regard for what is already booked.
func (s Site) Launch(rng *rand.Rand) []geo.Volume {
	return s.metro.volumes(launch(rng, s.centre, s.metro.departure(rng)))
}

// Trip is a flight to be flown: its volumes, and the drone's way through them.
type Trip struct {
	metro  *Metro
	sketch *sketch
}

// Trip draws an ordinary flight from a region that departs at time zero.
func (m *Metro) Trip(rng *rand.Rand, home int, cross bool) Trip {
	return Trip{m, m.ordinary(rng, home, cross, 0)}
}

// HubTrip draws a flight from a hub that departs at time zero.
func (m *Metro) HubTrip(rng *rand.Rand) Trip { return Trip{m, fromHub(rng, m.busyHub(rng), 0)} }

// Length is the time from departure to landing.
func (t Trip) Length() time.Duration { return time.Duration(t.sketch.now) * time.Microsecond }

// Volumes returns the plan for a given departure.
func (t Trip) Volumes(departure time.Time) []geo.Volume {
	volumes := t.metro.volumes(t.sketch)
	for i := range volumes {
		volumes[i].Start += departure.UnixMicro()
		volumes[i].End += departure.UnixMicro()
	}
	return volumes
}

// Position says where the drone is some time after its departure, if it has
// drifted the given distance north of its track.
func (t Trip) Position(after time.Duration, driftM float64) (at geo.LngLat, altitudeM float64) {
	track, now := t.sketch.track, min(max(after, 0), t.Length()).Microseconds()
	i := 1
	for track[i].time < now {
		i++
	}
	a, b := track[i-1], track[i]
	share := float64(now-a.time) / float64(max(1, b.time-a.time))
	p := orb.Point{a.at[0] + share*(b.at[0]-a.at[0]), a.at[1] + share*(b.at[1]-a.at[1]) + driftM}
	return t.metro.round(p), (t.sketch.floorM + t.sketch.ceilingM) / 2
}
