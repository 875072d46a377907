// This file reads GPX, whose elevations are above sea level.

package mission

import (
	"cmp"
	"fmt"
)

func readGPX(root *element, pick string) (*Mission, error) {
	var d drawing
	for _, child := range root.children {
		switch child.name {
		case "wpt":
			d.points = append(d.points, func(m *Mission) error { return m.addGPXPoints(child) })
		case "rte":
			d.lines = append(d.lines, line{child.text("name"), func(m *Mission) error { return m.addGPXPoints(child.all("rtept")...) }})
		case "trk":
			d.lines = append(d.lines, line{child.text("name"), func(m *Mission) error { return m.addGPXPoints(child.all("trkseg", "trkpt")...) }})
		}
	}
	return d.fly(pick)
}

func (m *Mission) addGPXPoints(points ...*element) error {
	for _, point := range points {
		lng, errLng := point.number("@lon")
		lat, errLat := point.number("@lat")
		elevationM, errElevation := point.number("ele")
		if err := cmp.Or(errLng, errLat, errElevation); err != nil {
			return fmt.Errorf("%s %w", m.nextName(), err)
		} else if lng == nil || lat == nil {
			return fmt.Errorf("%s needs lat and lon", m.nextName())
		}
		position := []float64{*lng, *lat}
		if elevationM != nil {
			position = append(position, *elevationM)
		}
		if err := m.addPoint(position, Sea); err != nil {
			return err
		}
	}
	return nil
}
