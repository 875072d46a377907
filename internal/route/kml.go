package route

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
)

// kmlPosition is one tuple, as text, with the altitudeMode of its geometry.
type kmlPosition struct{ tuple, mode string }

var spacedComma = regexp.MustCompile(`\s*,\s*`)

// readKML reads the one LineString of a KML file, or else its Points.
func readKML(text string) (*mission, error) {
	lines, points, err := kmlGeometries(text)
	if err != nil {
		return nil, fmt.Errorf("is not valid KML: %w", err)
	}
	line, err := theLine(lines, points)
	if err != nil {
		return nil, err
	}
	positions := make([][]float64, len(line))
	for k, p := range line {
		for part := range strings.SplitSeq(p.tuple, ",") {
			v, err := strconv.ParseFloat(part, 64)
			if err != nil {
				return nil, fmt.Errorf("waypoint %d: %.60q is not longitude,latitude,altitude", k+1, p.tuple)
			}
			positions[k] = append(positions[k], v)
		}
	}
	m, err := readLine(positions, aboveSea)
	if err != nil {
		return nil, err
	}
	for k := range m.items {
		switch it, mode := &m.items[k], line[k].mode; {
		case it.reference == notGiven || mode == "absolute":
		case mode == "relativeToGround":
			it.reference = aboveGround
		case mode == "" || mode == "clampToGround":
			it.reference = notGiven
		default:
			return nil, fmt.Errorf("has altitudeMode %.40q; use absolute, relativeToGround or clampToGround", mode)
		}
	}
	return m, nil
}

func kmlGeometries(text string) (lines [][]kmlPosition, points []kmlPosition, err error) {
	decoder := xml.NewDecoder(strings.NewReader(text))
	// The text is UTF-8 by now, whatever it declares.
	decoder.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return lines, points, nil
		} else if err != nil {
			return nil, nil, err
		}
		start, ok := token.(xml.StartElement)
		if !ok || (start.Name.Local != "LineString" && start.Name.Local != "Point") {
			continue
		}
		var geometry struct {
			Coordinates  string `xml:"coordinates"`
			AltitudeMode string `xml:"altitudeMode"`
		}
		if err := decoder.DecodeElement(&geometry, &start); err != nil {
			return nil, nil, err
		}
		var positions []kmlPosition
		for tuple := range strings.FieldsSeq(spacedComma.ReplaceAllString(geometry.Coordinates, ",")) {
			positions = append(positions, kmlPosition{tuple, strings.TrimSpace(geometry.AltitudeMode)})
		}
		if start.Name.Local == "Point" {
			points = append(points, positions...)
		} else {
			lines = append(lines, positions)
		}
	}
}
