package detour

// This file keeps a detour out of the areas that the operator names, and its new legs within the mission's own fences.

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

// MaxAvoided is the most areas that a request may name.
const MaxAvoided = 100

// A fence is passed by fenceSlackM more than the margin, and by fenceError of its size. That covers the
// chart's stretch, and an autopilot's edges, which are straight in longitude and latitude.
const fenceSlackM, fenceError = 2, 0.002

func areasOf(outlines []client.Outline) (areas []*geo.Plan, _ error) {
	for k, outline := range outlines {
		name := fmt.Sprintf("detour.avoid[%d]", k)
		v := geo.Volume{FloorM: math.Inf(-1), CeilingM: math.Inf(1), Start: geo.Always, End: geo.Forever}
		if (outline.Circle == nil) == (outline.Polygon == nil) {
			return nil, &geo.FieldError{Field: name, Problem: "must have a polygon or a circle, and not both"}
		}
		if c := outline.Circle; c != nil {
			v.Center, v.RadiusM = geo.LngLat{Lng: c.Center[0], Lat: c.Center[1]}, c.RadiusM
		}
		for _, at := range outline.Polygon {
			v.Polygon = append(v.Polygon, geo.LngLat{Lng: at[0], Lat: at[1]})
		}
		area, err := geo.NewArea(v)
		if bad, ok := errors.AsType[*geo.FieldError](err); ok {
			return nil, &geo.FieldError{Field: name + strings.TrimPrefix(bad.Field, "area"), Problem: bad.Problem}
		} else if err != nil {
			return nil, err
		}
		areas = append(areas, area)
	}
	return areas, nil
}

// touchesAvoided asks the verdict's own geometry.
func (a *Ask) touchesAvoided(p *geo.Plan) bool {
	for _, area := range a.avoided {
		for i := range p.Len() {
			if p.Box(i).Meets(area.Box(0)) && geo.OutlinesOverlap(p, i, area, 0) {
				return true
			}
		}
	}
	return false
}

// fence is one of a mission's, on the chart.
type fence struct {
	*shape
	inside bool
	slackM float64
}

func fencesOf(own []mission.Fence, chart *route.Chart) (fences []fence) {
	for _, f := range own {
		sh := shapeOf(&f.Volume, chart)
		sizeM := max(sh.box.east-sh.box.west, sh.box.north-sh.box.south)
		fences = append(fences, fence{sh, f.Inside, fenceSlackM + fenceError*sizeM})
	}
	return fences
}

// isKeptBy reports whether a slice is wholly on the right side of the fence, and how many edges and runs it looked at.
func (f *fence) isKeptBy(slice *route.Slice) (isKept bool, steps int) {
	p := probeOf(slice, f.slackM)
	if f.inside {
		return p.within(f.shape)
	}
	meets, steps := p.meets(f.shape)
	return !meets, steps
}

// keepsFences reports whether the slices that were last flown stay inside every fence that is to be stayed in, and outside the others.
func (s *search) keepsFences() bool {
	for _, f := range s.fences {
		for k := range s.slices {
			isKept, steps := f.isKeptBy(&s.slices[k])
			if s.sky.work.spend(glanceWork + edgeWork*steps); !isKept {
				return false
			}
		}
	}
	return true
}
