// This file reads KML.

package mission

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
)

// addKML gathers the geometry under an element. A MultiTrack hands its altitudeMode down.
func (d *drawing) addKML(e *element, name, mode string) {
	mode = cmp.Or(e.text("altitudeMode"), mode)
	read := func(m *Mission) error { return m.addKMLGeometry(e, mode) }
	switch e.name {
	case "Point":
		d.points = append(d.points, read)
	case "LineString", "LinearRing", "Track":
		d.lines = append(d.lines, line{name, read})
	case "Polygon", "Model", "NetworkLink":
		d.other = e.name
	case "PhotoOverlay": // Its Point only places an icon.
	default:
		if e.name == "Placemark" {
			name = e.text("name")
		}
		if e.name != "MultiTrack" {
			mode = ""
		}
		for _, child := range e.children {
			d.addKML(child, name, mode)
		}
	}
}

// kmlTuple returns the first numbers that are joined by commas, beside which people
// leave spaces. It stops at the fourth, which is one too many.
func kmlTuple(text string) string {
	const spaces = " \t\n\f\r"
	rest := text
	for numbers := 1; ; numbers++ {
		rest = strings.TrimLeft(rest, spaces)
		end := strings.IndexAny(rest, spaces+",")
		if end < 0 {
			return text
		}
		next, joined := strings.CutPrefix(strings.TrimLeft(rest[end:], spaces), ",")
		if !joined || numbers == 4 {
			return text[:len(text)-len(rest)+end]
		}
		rest = next
	}
}

func (m *Mission) addKMLGeometry(e *element, mode string) error {
	reference, known := map[string]Reference{"absolute": Sea, "relativeToGround": Ground, "clampToGround": NotGiven, "": NotGiven}[mode]
	if !known {
		return fmt.Errorf("has altitudeMode %.40q; use absolute, relativeToGround or clampToGround", mode)
	}
	offsetM, err := e.number("altitudeOffset")
	if err != nil {
		return err
	}
	offsetM = cmp.Or(offsetM, new(0.0))
	if *offsetM != 0 && reference == NotGiven {
		return errors.New("has an altitudeOffset on a line that is clamped to the ground; set its altitudeMode to absolute or relativeToGround")
	}
	for _, coord := range e.all("coord") {
		if err := m.addKMLPoint(strings.FieldsSeq(coord.text()), reference, *offsetM); err != nil {
			return err
		}
	}
	for _, coordinates := range e.all("coordinates") {
		for rest := coordinates.text(); rest != ""; {
			tuple := kmlTuple(rest)
			if err := m.addKMLPoint(strings.SplitSeq(tuple, ","), reference, *offsetM); err != nil {
				return err
			}
			rest = rest[len(tuple):]
		}
	}
	return nil
}

func (m *Mission) addKMLPoint(parts func(func(string) bool), reference Reference, offsetM float64) error {
	var position []float64
	for part := range parts {
		v, ok := number(part)
		if !ok || len(position) == 3 {
			return fmt.Errorf("%s must be longitude,latitude,altitude in numbers written like 12.5, and has %.40q", m.nextName(), part)
		}
		position = append(position, v)
	}
	if len(position) == 2 && offsetM != 0 {
		position = append(position, 0)
	}
	if len(position) == 3 {
		position[2] += offsetM
	}
	return m.addPoint(position, reference)
}
