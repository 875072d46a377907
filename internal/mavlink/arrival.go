package mavlink

import (
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

// arrived reports whether a drone that is parked can only be at the end of its plan. It has been as far as farthest.
//
// A plan may come to one pad three times: to take off, to reload, and to land. Each run of volumes over the drone
// is one visit. The last visit must close the plan and have begun, and each earlier one must be over.
// The take-off is also over once the drone has been elsewhere.
func arrived(plan []client.Volume, at client.Position, farthest client.LngLat) bool {
	plan = slices.Clone(plan)
	slices.SortStableFunc(plan, func(a, b client.Volume) int { return a.End.Compare(b.End) })
	last := len(plan)
	for last > 0 && covers(plan[last-1], at.Point) {
		last--
	}
	if !slices.ContainsFunc(plan[last:], func(v client.Volume) bool { return !v.Start.After(at.Time) }) {
		return false
	}
	if last == 0 { // A plan that is one area does not show whether this landing is for a new battery.
		return plan[len(plan)-1].End.Sub(at.Time) < time.Minute
	}
	earlier, takeoff := plan[:last], 0
	for takeoff < last && covers(plan[takeoff], at.Point) {
		takeoff++
	}
	if !slices.ContainsFunc(plan[:takeoff], func(v client.Volume) bool { return covers(v, farthest) }) {
		earlier = earlier[takeoff:]
	}
	return !slices.ContainsFunc(earlier, func(v client.Volume) bool { return v.End.After(at.Time) && covers(v, at.Point) })
}

// covers reports whether a point is within a volume's outline.
func covers(v client.Volume, point client.LngLat) bool {
	outline := geo.Volume{CeilingM: 1, Start: v.Start.UnixMicro(), End: v.End.UnixMicro()}
	if v.Circle != nil {
		outline.Center, outline.RadiusM = lngLat(v.Circle.Center), v.Circle.RadiusM
	}
	for _, corner := range v.Polygon {
		outline.Polygon = append(outline.Polygon, lngLat(corner))
	}
	area, err := geo.NewArea(outline)
	return err == nil && area.OutlineHolds(0, lngLat(point))
}
