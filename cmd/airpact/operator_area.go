package main

// This file turns the flags of query and watch into areas. A box that is too
// large for one area, or regions that lie far apart, make several.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// poolMarginM is how far beyond the regions the default area reaches.
	poolMarginM = 20_000
	// boxSteps is how many edges stand for a parallel, from which one long edge would bow away.
	boxSteps = 128
	// pieceDegrees is the longest side of a box that always fits in one area.
	pieceDegrees = 9
	maxPieces    = 200
)

const areaHelp = `The area is --near a point, or a --bbox, whose west is above its east if it crosses
180°. By default it is the pool's regions and 20 km around them, at all altitudes and times.`

// areaFlags describe an area.
type areaFlags struct {
	area       client.Area
	near, bbox []float64
	radiusM    *float64
	heights    *heightFlags
}

// box is in degrees. East is above 180 if the box crosses that meridian.
type box struct{ west, south, east, north float64 }

func setMoment(into *time.Time) func(string) error {
	return func(text string) (err error) {
		*into, err = parseMoment(text)
		return err
	}
}

func (f *areaFlags) register(cmd *cobra.Command, heights *heightFlags) {
	f.registerPlace(cmd, heights)
	cmd.Flags().Func("from", "the first `TIME`: now, +10m or 2027-03-01T17:00:00Z", setMoment(&f.area.Start))
	cmd.Flags().Func("until", "the last `TIME`", setMoment(&f.area.End))
}

func (f *areaFlags) registerPlace(cmd *cobra.Command, heights *heightFlags) {
	flags := cmd.Flags()
	flags.Func("near", "the centre of a circle: `LNG,LAT`", setNumbers(&f.near, 2))
	flags.Func("radius", "its radius in `metres` (default 1000)", setNumber(&f.radiusM))
	flags.Func("bbox", "a box: `WEST,SOUTH,EAST,NORTH`", setNumbers(&f.bbox, 4))
	flags.Func("floor", "the lowest altitude, in `metres`", setNumber(&f.area.FloorM))
	flags.Func("ceiling", "the highest altitude, in `metres`", setNumber(&f.area.CeilingM))
	cmd.MarkFlagsMutuallyExclusive("near", "bbox")
	f.heights = heights
	heights.register(cmd)
}

func (f *areaFlags) resolve(ctx context.Context, c *client.Client) (areas []client.Area, err error) {
	area := f.area
	if (area.FloorM != nil || area.CeilingM != nil) && !reflect.ValueOf(f.heights.given).IsZero() {
		area.Datum = &f.heights.given
	}
	var boxes []box
	switch {
	case f.near != nil:
		area.Circle = &client.Circle{Center: client.LngLat(f.near), RadiusM: 1000}
		if f.radiusM != nil {
			area.Circle.RadiusM = *f.radiusM
		}
		return []client.Area{area}, nil
	case f.radiusM != nil:
		err = errors.New("--radius needs --near")
	case f.bbox == nil:
		boxes, err = poolBoxes(ctx, c)
	default:
		boxes, err = boxOf(f.bbox)
	}
	for _, whole := range boxes {
		for _, piece := range whole.pieces() {
			area.Polygon = piece.outline()
			areas = append(areas, area)
		}
	}
	if len(areas) > maxPieces {
		return nil, fmt.Errorf("the area needs over %d boxes of %d° by %[2]d°; give --near, or a smaller --bbox", maxPieces, pieceDegrees)
	}
	return areas, err
}

func boxOf(sides []float64) ([]box, error) {
	b := box{sides[0], sides[1], sides[2], sides[3]}
	if !(geo.LngLat{Lng: b.west, Lat: b.south}).Valid() || !(geo.LngLat{Lng: b.east, Lat: b.north}).Valid() || b.west == b.east || b.west == b.east+360 || b.south >= b.north {
		return nil, errors.New("--bbox is WEST,SOUTH,EAST,NORTH in degrees, with south below north and some width")
	}
	if b.east < b.west {
		b.east += 360
	}
	return []box{b}, nil
}

// poolBoxes returns one box round all the regions if that fits in one area, and otherwise one round each group of polygons that lie together.
func poolBoxes(ctx context.Context, c *client.Client) (each []box, _ error) {
	var pact charter.Charter
	if err := c.Do(ctx, client.Request{Method: http.MethodGet, Path: "/v1/charter"}, &pact); err != nil {
		return nil, err
	}
	var all geo.Box
	var groups []geo.Box
	for _, p := range pact.Outlines() {
		area, err := geo.NewArea(geo.Volume{Polygon: p.Polygon, CeilingM: 1, Start: geo.Always, End: geo.Forever})
		if err != nil {
			return nil, fmt.Errorf("the region of %s: %w", p.ID, err)
		}
		around := area.Box(0).Grown(poolMarginM)
		if groups == nil {
			all = around
		}
		all = all.Union(around)
		if k := slices.IndexFunc(groups, around.Meets); k >= 0 {
			groups[k] = groups[k].Union(around)
		} else {
			groups = append(groups, around)
		}
	}
	if groups == nil {
		return nil, errors.New("the pool has no regions, so give --near or --bbox")
	}
	if whole := inDegrees(all).pieces(); len(whole) == 1 {
		return whole, nil
	}
	for _, group := range groups {
		each = append(each, inDegrees(group))
	}
	return each, nil
}

func inDegrees(b geo.Box) box {
	const step = 360.0 / (1 << 32)
	west := float64(int32(b.West)) * step
	return box{west, float64(b.South) * step, west + float64(b.Width)*step, float64(b.North) * step}
}

func (b box) pieces() (pieces []box) {
	columns, rows := math.Ceil((b.east-b.west)/pieceDegrees), math.Ceil((b.north-b.south)/pieceDegrees)
	lng := func(column float64) float64 { return b.west + (b.east-b.west)*column/columns }
	lat := func(row float64) float64 { return max(-90, min(b.south+(b.north-b.south)*row/rows, 90)) }
	for row := 0.0; row < rows; row++ {
		for column := 0.0; column < columns; column++ {
			pieces = append(pieces, box{lng(column), lat(row), lng(column + 1), lat(row + 1)})
		}
	}
	return pieces
}

func (b box) outline() []client.LngLat {
	outline := make([]client.LngLat, 2*(boxSteps+1))
	for i := range boxSteps + 1 {
		lng := math.Remainder(b.west+(b.east-b.west)*float64(i)/boxSteps, 360)
		outline[i], outline[len(outline)-1-i] = client.LngLat{lng, b.south}, client.LngLat{lng, b.north}
	}
	return outline
}
