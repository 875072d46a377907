// This file reads a mission's own geofences. They bear on no plan, so they are read only for a detour.

package mission

import (
	"errors"
	"fmt"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route/fence"
)

// MAVLink's items for fences.
const (
	fenceCorner       = 5001
	keepOutCorner     = 5002
	fenceCircle       = 5003
	keepOutCircle     = 5004
	mostFenceVertices = 2000
)

// Fence is an outline that the aircraft must stay inside, or outside.
type Fence struct {
	geo.Volume
	Inside bool
}

func (f Fence) isOurs() bool { return f.Inside && fence.IsOurs(f.Polygon) }

// Fences returns the file's fences, but not one that WritePlan added, since WritePlan replaces that.
func (m *Mission) Fences() ([]Fence, error) {
	fences, err := m.planFences()
	if err != nil {
		return nil, err
	}
	for k := 0; k < len(m.Items); k++ {
		it := &m.Items[k]
		switch it.Command {
		case fenceCircle, keepOutCircle:
			if it.At == nil {
				return nil, fmt.Errorf("%s has no position", it.Name)
			}
			fences = append(fences, Fence{geo.Volume{Center: *it.At, RadiusM: it.Params[0]}, it.Command == fenceCircle})
		case fenceCorner, keepOutCorner:
			drawn := Fence{Inside: it.Command == fenceCorner}
			for _, corner := range m.Items[k:] {
				if corner.Command != it.Command || corner.At == nil || float64(len(drawn.Polygon)) >= it.Params[0] {
					break
				}
				drawn.Polygon = append(drawn.Polygon, *corner.At)
			}
			if n := len(drawn.Polygon); n == 0 || float64(n) != it.Params[0] {
				return nil, fmt.Errorf("%s does not begin a polygon with as many corners as it says", it.Name)
			}
			fences, k = append(fences, drawn), k+len(drawn.Polygon)-1
		}
	}
	fences = slices.DeleteFunc(fences, Fence.isOurs)
	return fences, checkFences(fences)
}

func checkFences(fences []Fence) error {
	vertices := 0
	for _, f := range fences {
		isCircle := f.Polygon == nil && f.Center.Valid() && f.RadiusM > 0
		isPolygon := len(f.Polygon) >= 3 && !slices.ContainsFunc(f.Polygon, func(at geo.LngLat) bool { return !at.Valid() })
		if !isCircle && !isPolygon {
			return errors.New("one is neither a circle nor a polygon")
		}
		vertices += max(1, len(f.Polygon))
	}
	if vertices > mostFenceVertices {
		return fmt.Errorf("they have over %d corners", mostFenceVertices)
	}
	return nil
}

func (m *Mission) planFences() (fences []Fence, _ error) {
	if m.plan == "" {
		return nil, nil
	}
	type shape struct {
		Inclusion *bool
		Airpact   bool // v0.6.0 marked its fence with this, and not in its corners.
		Polygon   [][2]float64
		Circle    struct {
			Center [2]float64
			Radius float64
		}
	}
	var file struct {
		GeoFence struct {
			Polygon           [][2]float64 // Version 1 has only this, which is to stay inside.
			Polygons, Circles []shape
		}
	}
	if err := decode(m.plan, &file); err != nil {
		return nil, err
	}
	shapes := slices.Concat(file.GeoFence.Polygons, file.GeoFence.Circles)
	if len(file.GeoFence.Polygon) > 0 {
		shapes = append(shapes, shape{Inclusion: new(true), Polygon: file.GeoFence.Polygon})
	}
	for _, s := range slices.DeleteFunc(shapes, func(s shape) bool { return s.Airpact }) {
		if s.Inclusion == nil {
			return nil, errors.New("one does not say whether it is to stay inside")
		}
		drawn := Fence{geo.Volume{Center: geo.LngLat{Lng: s.Circle.Center[1], Lat: s.Circle.Center[0]}, RadiusM: s.Circle.Radius}, *s.Inclusion}
		for _, at := range s.Polygon {
			drawn.Polygon = append(drawn.Polygon, geo.LngLat{Lng: at[1], Lat: at[0]})
		}
		fences = append(fences, drawn)
	}
	return slices.DeleteFunc(fences, Fence.isOurs), nil
}
