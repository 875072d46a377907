package route

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/airpact/airpact/internal/geo"
)

// mission is a route as read, in MAVLink's terms whatever the format.
type mission struct {
	items []item
	// line means a drawn line, flown straight from point to point with no take-off.
	line       bool
	home       *geo.LngLat
	homeAboveM *float64 // above sea level
	speedMS    *float64
	hovers     bool // known to be a multirotor
}

// item is one MAVLink mission item.
type item struct {
	name      string // for errors: "line 4"
	id        int    // what a jump calls it
	command   int
	reference reference
	params    [4]float64  // zero where the file has null
	at        *geo.LngLat // nil for "here"
	altitudeM float64
}

// reference is what an altitude is measured from.
type reference int

const (
	noPosition  reference = iota // a frame with no place on the Earth
	notGiven                     // the request's altitude_m
	sameAsNow                    // the altitude that the aircraft has
	aboveWGS84                   // the ellipsoid
	aboveSea                     // mean sea level
	aboveHome                    // the take-off point
	aboveGround                  // the terrain
)

func (r *Request) read() (m *mission, err error) {
	switch {
	case (r.File == "") == (r.Waypoints == nil):
		return nil, refuse("waypoints", "give either waypoints or a file that is not empty")
	case r.File == "":
		m, err = readLine(r.Waypoints, aboveWGS84)
	default:
		m, err = readFile(r.File)
	}
	if err != nil {
		return nil, refuse(r.source(), "%v", err)
	}
	return m, nil
}

// readFile tells the format by the content, since a name may not come with it.
func readFile(content string) (*mission, error) {
	if len(content) > MaxFileBytes {
		return nil, fmt.Errorf("is over %d MiB", MaxFileBytes>>20)
	}
	text, _, err := transform.String(unicode.BOMOverride(unicode.UTF8.NewDecoder()), content)
	if err != nil {
		return nil, fmt.Errorf("is not text: %w", err)
	}
	switch start := strings.TrimSpace(text); {
	case strings.HasPrefix(start, "QGC"):
		return readWaypoints(text)
	case strings.HasPrefix(start, "<"):
		return readKML(start)
	case strings.HasPrefix(start, "{"):
		var kind struct{ FileType string }
		if err := json.Unmarshal([]byte(text), &kind); err != nil {
			if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
				err = fmt.Errorf("line %d: %w", 1+strings.Count(text[:syntax.Offset], "\n"), err)
			}
			return nil, fmt.Errorf("is not valid JSON: %w", err)
		}
		if kind.FileType != "" {
			return readPlan(text)
		}
		return readGeoJSON(text)
	case strings.HasPrefix(start, "PK"):
		return nil, fmt.Errorf("is a zip archive, such as a KMZ; unzip it and use the KML inside")
	}
	return nil, fmt.Errorf(`is not a QGroundControl .plan, a Mission Planner .waypoints (first line "QGC WPL 110"), KML or GeoJSON`)
}

// readLine reads positions whose third value, if any, is measured from ref.
func readLine(positions [][]float64, ref reference) (*mission, error) {
	if len(positions) < 2 || len(positions) > MaxMoves {
		return nil, fmt.Errorf("needs 2 to %d waypoints, and has %d", MaxMoves, len(positions))
	}
	m := &mission{line: true, items: make([]item, len(positions))}
	for k, p := range positions {
		it := item{name: fmt.Sprint("waypoint ", k+1), command: navWaypoint, reference: notGiven}
		if len(p) != 2 && len(p) != 3 {
			return nil, fmt.Errorf("%s must be [longitude, latitude] or [longitude, latitude, altitude]", it.name)
		}
		if len(p) == 3 {
			it.reference, it.altitudeM = ref, p[2]
		}
		it.at = &geo.LngLat{Lng: p[0], Lat: p[1]}
		if err := it.checkPlace(); err != nil {
			return nil, err
		}
		m.items[k] = it
	}
	return m, nil
}

// theLine picks a drawing's route: its one line or, if it has none, its points in order.
func theLine[P any](lines [][]P, points []P) ([]P, error) {
	switch {
	case len(lines) == 1:
		return lines[0], nil
	case len(lines) > 1:
		return nil, fmt.Errorf("has %d lines; keep only the one to fly", len(lines))
	case len(points) < 2:
		return nil, fmt.Errorf("has no line to fly; draw the route as a LineString (to reserve a polygon, file it as a volume)")
	}
	return points, nil
}

func (it *item) checkPlace() error {
	if it.at != nil && !it.at.Valid() {
		return fmt.Errorf("%s has longitude %v and latitude %v, which must be within ±180 and ±90", it.name, it.at.Lng, it.at.Lat)
	}
	if !(math.Abs(it.altitudeM) <= geo.MaxAltitudeM) {
		return fmt.Errorf("%s has altitude %v, which must be within ±%d m", it.name, it.altitudeM, geo.MaxAltitudeM)
	}
	return nil
}

// mavlinkItem makes an item from its seven parameters, which are NaN where null.
func mavlinkItem(name string, id, command, frame int, params [7]float64) item {
	it := item{name: name, id: id, command: command}
	switch frame {
	case 0, 5:
		it.reference = aboveSea
	case 3, 6:
		it.reference = aboveHome
	case 10, 11:
		it.reference = aboveGround
	}
	if math.IsNaN(params[6]) && it.reference != noPosition {
		it.reference = sameAsNow
	}
	if lat, lng := params[4], params[5]; (lat != 0 || lng != 0) && (!math.IsNaN(lat) || !math.IsNaN(lng)) {
		it.at = &geo.LngLat{Lng: lng, Lat: lat}
	}
	for k, p := range params {
		if math.IsNaN(p) {
			params[k] = 0
		}
	}
	it.params, it.altitudeM = [4]float64(params[:4]), params[6]
	return it
}

// setHome takes home from an item. Ground stations write zeros when they know none.
func (m *mission) setHome(it item) error {
	m.home = it.at
	if it.altitudeM != 0 && it.reference == aboveSea {
		m.homeAboveM = &it.altitudeM
	}
	return it.checkPlace()
}
