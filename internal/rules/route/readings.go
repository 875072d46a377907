// This file finds the sky for a drone in the air whose new route has heights that cannot be believed.
//
// A route at "60 m" with no `above` may be over the ellipsoid, the sea, the take-off or the ground, and one beneath
// the ground names the wrong surface. On the ground that is refused. In the air, every reading is reserved.

package route

import (
	"cmp"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

// readings has what is needed to place a route's heights above each surface.
type readings struct {
	site heights.Site
	// written holds the route's heights as they were given, with the vertical margin.
	written span
	// homeM is a take-off that was given above the ellipsoid, or nil.
	homeM *float64
	// rateMS is the slowest that the aircraft is likely to climb or descend.
	rateMS float64
}

// otherReadings returns nil if the heights are in no doubt.
func (f *flight) otherReadings() *readings {
	doubted := f.unplaced || f.oddHeights != nil
	tooLow := f.gaps.TooLow || f.gaps.OwnTooLow
	if !doubted && !tooLow {
		return nil
	}
	r := f.request
	site, verticalM := f.site, or(r.VerticalMarginM, DefaultVerticalMarginM)
	site.TakeoffElevationM = cmp.Or(site.TakeoffElevationM, f.mission.HomeElevationM)
	written := cmp.Or(f.written, &span{}).with(exactly(or(r.ReturnAltitudeM, cmp.Or(f.written, &span{}).low)))
	return &readings{
		site: site, written: written.plus(span{-verticalM, verticalM}), homeM: r.HomeAltitudeM,
		rateMS: min(usualDescentMS, or(r.ClimbMS, usualDescentMS), or(r.DescentMS, usualDescentMS)),
	}
}

// UnderEveryReading returns the flight's plan for a drone that is flying the current one. If its heights are in doubt, each volume
// also holds them above every surface, and all the heights of the current plan, for as long as it takes to get to any of those.
func (f *Flight) UnderEveryReading(current *geo.Plan) (*geo.Plan, error) {
	if f.fromPad != nil && f.mayBeginOnAPad(current) {
		f = f.fromPad
	}
	if f.readings == nil {
		return f.Plan, nil
	}
	held, lowestCeilingM := span{math.Inf(1), math.Inf(-1)}, math.Inf(1)
	for k := range current.Len() {
		floorM, ceilingM := current.Altitudes(k)
		held, lowestCeilingM = held.with(span{floorM, ceilingM}), min(lowestCeilingM, ceilingM)
	}
	// The take-off, and ground that is unknown, are beneath the current plan.
	land := span{min(held.low, LowestGroundM), lowestCeilingM}
	volumes := f.Plan.Volumes()
	start, _ := f.Plan.Span()
	for k := range volumes {
		v := &volumes[k]
		all := f.readings.written.plus(f.readings.surfaces(v, land)).with(held).with(span{v.FloorM, v.CeilingM})
		longerUS := int64(math.Ceil(2*(all.high-all.low)/f.readings.rateMS)) * 1e6 // Up, and down again.
		v.FloorM, v.CeilingM = max(geo.MinAltitudeM, math.Floor(all.low)), min(geo.MaxAltitudeM, math.Ceil(all.high))
		v.Start, v.End = max(start, v.Start-longerUS), v.End+longerUS
	}
	return geo.NewPlan(volumes)
}

// mayBeginOnAPad reports whether a drone that flies the current plan may stand where this flight begins.
// That is its take-off only if the plan begins there too, at that level. It may be any other pad if the plan reaches lower there.
func (f *Flight) mayBeginOnAPad(current *geo.Plan) bool {
	isOver := func(v geo.Volume) bool { return depthM(&v, point(f.Start)) >= 0 }
	if first := current.Volume(0); f.fromPad.TrustsTakeOff {
		return isOver(first) && math.Abs(first.FloorM-f.fromPad.Plan.Volume(0).FloorM) <= DefaultVerticalMarginM
	}
	floorM := f.Plan.Volume(0).FloorM
	return slices.ContainsFunc(current.Volumes(), func(v geo.Volume) bool { return v.FloorM < floorM-homeOffGroundM && isOver(v) })
}

// surfaces returns the lowest and the highest that a height under an outline may be measured from.
func (r *readings) surfaces(under *geo.Volume, land span) span {
	all := exactly(0).with(exactly(or(r.homeM, 0)))
	for _, surface := range []mission.Reference{mission.Sea, mission.Takeoff, mission.Ground} {
		level, lacking := r.site.Level(string(surface), under)
		if lacking != "" {
			all = all.with(land)
			continue
		}
		all = all.with(span{level.LowM - level.ErrorM, level.HighM + level.ErrorM})
	}
	return all
}
