package detour_test

// This file flies a copter over ground that only it knows, as a pilot or an autopilot would. It shares no code and no constant
// with the product: it reads lines and files itself, and has each fault of a ground station or an autopilot that Airpact allows for.

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/airpact/airpact/client"
)

// The scenes are at 38.6°N, where a degree has these many metres. Their sea is seaM above the ellipsoid.
const eastDegreeM, northDegreeM, seaM = 87_110, 111_010, -28

// place is a longitude, a latitude and an altitude above the ellipsoid.
type place [3]float64

func (p place) metresTo(q place) float64 {
	return math.Hypot(eastDegreeM*(q[0]-p[0]), northDegreeM*(q[1]-p[1]))
}

func (p place) at(altitudeM float64) place { return place{p[0], p[1], altitudeM} }

// hillside is the true ground: a slope between two levels.
type hillside struct{ lowM, highM, middleLng, metresPerDegree float64 }

func (h hillside) under(p place) float64 {
	return max(h.lowM, min(h.highM, (h.lowM+h.highM)/2+h.metresPerDegree*(p[0]-h.middleLng)))
}

// sighting is where a drone was, so many seconds after its departure.
type sighting struct {
	place
	seconds float64
}

type drone struct {
	ground hillside
	// homeM is the altitude of the take-off.
	homeM                 float64
	speed, climb, descent float64
	// pace scales every speed, as wind does. A drone that halts loses time at each waypoint.
	pace  float64
	halts bool

	now  sighting
	seen []sighting
}

func (d *drone) glide(to place, seconds float64) {
	from, steps := d.now, math.Ceil(seconds/2)
	for k := 1.0; k <= steps; k++ {
		for i := range to {
			d.now.place[i] = from.place[i] + k/steps*(to[i]-from.place[i])
		}
		d.now.seconds = from.seconds + k/steps*seconds
		d.seen = append(d.seen, d.now)
	}
}

func (d *drone) wait(seconds float64) { d.glide(d.now.place, seconds) }

func (d *drone) flyTo(to place) {
	lengthM, riseM := d.now.metresTo(to), to[2]-d.now.place[2]
	d.glide(to, max(lengthM/d.speed, riseM/d.climb, -riseM/d.descent)/d.pace)
	if d.halts && lengthM > 200 {
		d.wait(d.speed / 3)
	}
}

// comeDown goes on until it meets the ground, and crawls for the last metres.
func (d *drone) comeDown(crawlM float64) {
	groundM := d.ground.under(d.now.place)
	d.flyTo(d.now.at(min(d.now.place[2], groundM+crawlM)))
	d.glide(d.now.at(groundM), 2*(d.now.place[2]-groundM))
}

func (d *drone) standAt(p place) {
	d.now.place = p.at(d.ground.under(p))
	d.seen = append(d.seen, d.now)
}

func (d *drone) altitudeOf(p place, above string) float64 {
	return p[2] + map[string]float64{"takeoff": d.homeM, "sea_level": seaM, "ground": d.ground.under(p), "ellipsoid": 0}[above]
}

// intent is what the operator of a line means, whatever the route says.
type intent struct {
	takesOff, lands bool
	// feet are the waypoints that stand for the ground, wherever that really is.
	feet []place
}

func (d *drone) flyLine(r *client.Route, means intent) {
	stops := map[int]float64{}
	for _, stop := range r.Stops {
		stops[stop.Waypoint] = stop.HoverS
	}
	for k, w := range r.Waypoints {
		to, isFoot := place(w).at(d.altitudeOf(place(w), r.Above)), slices.Contains(means.feet, place(w))
		switch {
		case k == 0 && means.takesOff:
			d.standAt(to)
		case k == 0:
			d.now.place = to
		case isFoot:
			d.comeDown(0)
		}
		if !isFoot {
			d.flyTo(to)
		}
		d.wait(stops[k])
	}
	if means.lands {
		d.comeDown(10)
	}
}

// item is a MAVLink command, its frame, and its seven parameters.
type item struct {
	Command, Frame int
	Params         [7]float64
}

// itemsOf reads a file as its ground station does.
func itemsOf(file string) (items []item, _ error) {
	if strings.HasPrefix(file, "{") {
		var plan struct{ Mission struct{ Items []item } }
		err := json.Unmarshal([]byte(file), &plan)
		return plan.Mission.Items, err
	}
	for _, line := range strings.Split(strings.TrimSpace(file), "\n")[2:] {
		var numbers []float64
		for _, column := range strings.Fields(line) {
			number, err := strconv.ParseFloat(column, 64)
			if err != nil {
				return nil, err
			}
			numbers = append(numbers, number)
		}
		items = append(items, item{int(numbers[3]), int(numbers[2]), [7]float64(numbers[4:11])})
	}
	return items, nil
}

// flyMission is flown by PX4, or by a release of ArduCopter that forgets speeds. Either one's own speed is ownMS.
func (d *drone) flyMission(items []item, isPX4 bool, ownMS float64) {
	const personS = 100 // until somebody arms it again
	d.speed, d.halts = ownMS, true
	placeOf := func(it item) place {
		p := place{it.Params[5], it.Params[4], it.Params[6]}
		return p.at(d.altitudeOf(p, map[int]string{0: "sea_level", 3: "takeoff", 10: "ground"}[it.Frame]))
	}
	start := items[slices.IndexFunc(items, func(it item) bool { return it.Command == 16 || it.Command == 22 })]
	if d.now.place = placeOf(start); start.Command == 22 {
		d.standAt(d.now.place)
	}
	navigates := false
	for _, it := range items {
		p := placeOf(it)
		switch kind := it.Params[0]; {
		case it.Command == 22:
			d.flyTo(p)
			if navigates = false; !isPX4 {
				d.speed = ownMS
			}
		case it.Command == 16:
			d.flyTo(p)
			d.wait(it.Params[0])
			navigates = true
		case it.Command == 21:
			d.flyTo(p.at(d.now.place[2]))
			d.comeDown(10)
		case it.Command == 93 && !isPX4 && it.Params[0] > 10:
			d.wait(it.Params[0] + personS)
		case it.Command == 93:
			d.wait(it.Params[0])
		case it.Command == 178 && isPX4: // It takes any kind of speed for its cruising speed.
			d.speed = min(it.Params[1], 12)
		case it.Command == 178 && navigates:
			*map[float64]*float64{1: &d.speed, 2: &d.climb, 3: &d.descent}[kind] = it.Params[1]
		}
	}
}
