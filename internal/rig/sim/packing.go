package sim

// This file writes and reads volumes in the compact encoding, in which a schedule keeps them too.

import (
	"math"

	"github.com/airpact/airpact/internal/base/compact"
	"github.com/airpact/airpact/internal/rules/geo"
)

func appendVolumes(dst []byte, volumes ...geo.Volume) []byte {
	var pen compact.Pen
	for _, v := range volumes {
		positions := v.Polygon
		if positions == nil {
			positions = []geo.LngLat{v.Center}
		}
		dst = pen.AppendHead(dst, compact.Head{Positions: len(positions), Start: v.Start, End: v.End, FloorM: v.FloorM, CeilingM: v.CeilingM, RadiusM: v.RadiusM})
		for _, at := range positions {
			dst = pen.AppendPosition(dst, at.Lng, at.Lat)
		}
	}
	return dst
}

// appendArea appends a query's area, which is at all altitudes.
func appendArea(dst []byte, area geo.Volume) []byte {
	area.FloorM, area.CeilingM = math.Inf(-1), math.Inf(1)
	return appendVolumes(dst, area)
}

// readVolumes reads what appendVolumes wrote, and moves it later in time.
func readVolumes(packed []byte, laterUs int64) (volumes []geo.Volume) {
	var pen compact.Pen
	for in := (compact.Reader{Rest: packed}); len(in.Rest) > 0; {
		head := in.Head(&pen)
		v := geo.Volume{Start: head.Start + laterUs, End: head.End + laterUs, FloorM: head.FloorM, CeilingM: head.CeilingM, RadiusM: head.RadiusM}
		positions := make([]geo.LngLat, head.Positions)
		for i := range positions {
			positions[i].Lng, positions[i].Lat = in.Position(&pen)
		}
		if len(positions) == 1 {
			v.Center = positions[0]
		} else {
			v.Polygon = positions
		}
		volumes = append(volumes, v)
	}
	return volumes
}
