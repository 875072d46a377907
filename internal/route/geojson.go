package route

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// geoJSON is any GeoJSON object. The usual libraries drop the third coordinate.
type geoJSON struct {
	Type                 string
	Coordinates          json.RawMessage
	Geometry             *geoJSON
	Features, Geometries []geoJSON
	CRS                  struct{ Properties struct{ Name string } }
}

// drawing collects lines and points. A nil number is a null, which is not a zero.
type drawing struct {
	lines  [][][]*float64
	points [][]*float64
}

// readGeoJSON reads the one LineString of a GeoJSON file, or else its Points.
func readGeoJSON(text string) (*mission, error) {
	var root geoJSON
	var d drawing
	err := json.Unmarshal([]byte(text), &root)
	if err == nil {
		err = d.add(&root)
	}
	if err != nil {
		return nil, fmt.Errorf("is not valid GeoJSON: %w", err)
	}
	if crs := root.CRS.Properties.Name; crs != "" && !strings.HasSuffix(crs, "CRS84") && !strings.HasSuffix(crs, ":4326") {
		return nil, fmt.Errorf("has crs %.60q; export it as WGS84 longitude and latitude", crs)
	}
	line, err := theLine(d.lines, d.points)
	if err != nil {
		return nil, err
	}
	positions := make([][]float64, len(line))
	for k, position := range line {
		for _, v := range position {
			if v == nil {
				return nil, fmt.Errorf("waypoint %d has a null coordinate", k+1)
			}
			positions[k] = append(positions[k], *v)
		}
	}
	return readLine(positions, aboveWGS84)
}

func (d *drawing) add(g *geoJSON) (err error) {
	var more drawing
	switch g.Type {
	case "Point":
		more.points = make([][]*float64, 1)
		err = json.Unmarshal(g.Coordinates, &more.points[0])
	case "MultiPoint":
		err = json.Unmarshal(g.Coordinates, &more.points)
	case "LineString":
		more.lines = make([][][]*float64, 1)
		err = json.Unmarshal(g.Coordinates, &more.lines[0])
	case "MultiLineString":
		err = json.Unmarshal(g.Coordinates, &more.lines)
	case "":
		err = errors.New(`an object has no "type"`)
	}
	d.lines, d.points = append(d.lines, more.lines...), append(d.points, more.points...)
	children := append(append([]geoJSON{}, g.Features...), g.Geometries...)
	if g.Geometry != nil {
		children = append(children, *g.Geometry)
	}
	for k := 0; k < len(children) && err == nil; k++ {
		err = d.add(&children[k])
	}
	return err
}
