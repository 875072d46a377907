// This file picks the line to fly from a drawing: KML, GPX, GeoJSON or a list of waypoints.

package mission

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/airpact/airpact/internal/rules/geo"
)

// BadChoice is an error in the choice of a line, and not in the file.
type BadChoice string

func (b BadChoice) Error() string { return string(b) }

const errNoChoice = BadChoice("is for a file with lines to choose from, and this route has none; leave it out")

// line is read only once it is chosen, so a fault in another does no harm.
type line struct {
	name string
	read func(*Mission) error
}

// drawing holds a file's geometry.
type drawing struct {
	lines []line
	// points are flown in order if there is no line. Beside a line they are its labels.
	points []func(*Mission) error
	// other names a kind of geometry in the file that cannot be flown.
	other string
}

// fly reads the chosen line. With no choice, the drawing must hold one line and nothing else that could be meant.
func (d *drawing) fly(pick string) (*Mission, error) {
	if len(d.lines) == 0 && len(d.points) > 1 {
		d.lines = []line{{"points", func(m *Mission) error {
			for _, read := range d.points {
				if err := read(m); err != nil {
					return err
				}
			}
			return nil
		}}}
	}
	if len(d.lines) == 0 {
		return nil, errors.New("has no line to fly; draw the route as a line (to reserve a polygon, file it as a volume)")
	}
	if pick == "" && d.other != "" {
		return nil, BadChoice(fmt.Sprintf("is needed, since the file also has a %s, which would not be reserved; to fly a line alone, give its name or number: %s",
			d.other, listLines(d.lines)))
	}
	chosen, err := choose(d.lines, pick)
	if err != nil {
		return nil, err
	}
	m := &Mission{}
	if err := chosen.read(m); err != nil {
		return nil, err
	}
	return m, m.finishLine()
}

func choose(lines []line, pick string) (*line, error) {
	named := func(l line) bool { return l.name == pick }
	first := slices.IndexFunc(lines, named)
	ordinal, _ := strconv.Atoi(pick)
	switch {
	case pick == "" && len(lines) == 1:
		return &lines[0], nil
	case pick == "":
		return nil, BadChoice(fmt.Sprintf("is needed, since the file has %d lines; give the name or number of the one to fly: %s", len(lines), listLines(lines)))
	case first >= 0 && !slices.ContainsFunc(lines[first+1:], named):
		return &lines[first], nil
	case ordinal >= 1 && ordinal <= len(lines):
		return &lines[ordinal-1], nil
	}
	return nil, BadChoice("must be the name or number of exactly one of the file's lines: " + listLines(lines))
}

func listLines(lines []line) string {
	const most = 20
	var names []string
	for k, l := range lines[:min(len(lines), most)] {
		names = append(names, fmt.Sprintf("%d %.60q", k+1, l.name))
	}
	if len(lines) > most {
		names = append(names, fmt.Sprintf("and %d more", len(lines)-most))
	}
	return strings.Join(names, ", ")
}

// FromWaypoints makes a line of positions, each with an optional altitude.
func FromWaypoints(positions [][]float64, pick string) (*Mission, error) {
	if pick != "" {
		return nil, errNoChoice
	}
	m := &Mission{}
	for _, position := range positions {
		if err := m.addPoint(position, Unstated); err != nil {
			return nil, err
		}
	}
	return m, m.finishLine()
}

func (m *Mission) nextName() string { return fmt.Sprint("waypoint ", len(m.Items)+1) }

// addPoint adds a position whose third value, if it has one, is measured from reference.
func (m *Mission) addPoint(position []float64, reference Reference) error {
	it := Item{Name: m.nextName(), Command: NavWaypoint, Reference: NotGiven}
	if len(position) != 2 && len(position) != 3 {
		return fmt.Errorf("%s must be [longitude, latitude] or [longitude, latitude, altitude]", it.Name)
	}
	if len(position) == 3 {
		it.Reference, it.AltitudeM = reference, position[2]
	}
	it.At = &geo.LngLat{Lng: position[0], Lat: position[1]}
	if err := it.CheckPlace(); err != nil {
		return err
	}
	return m.add(it)
}

// finishLine takes a line whose every height is zero to have none, since that is how converters write it.
func (m *Mission) finishLine() error {
	if len(m.Items) < 2 {
		return fmt.Errorf("needs 2 to %d waypoints, and has %d", MaxItems, len(m.Items))
	}
	if !slices.ContainsFunc(m.Items, func(it Item) bool { return it.AltitudeM != 0 || it.Reference == NotGiven }) {
		for k := range m.Items {
			m.Items[k].Reference = NotGiven
		}
	}
	return nil
}
