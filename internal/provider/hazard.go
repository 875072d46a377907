package provider

// This file works out the volumes of the hazard round a drone that has left its plan.

import (
	"math"
	"slices"

	"github.com/golang/geo/s2"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// A hazard is moved once the drone has used half of any margin, and renewed once
// half of its life is over. Other reports cost no write.
const renewWithin = index.HazardLife / 2

// span is the present, as far as a node can tell. Its ends differ only while clocks disagree.
type span struct{ earliest, latest int64 }

// hazard is a flight's hazard in two parts.
type hazard struct {
	// declared are the operator's own volumes, which no report takes away.
	declared []geo.Volume
	// drawn, if there is one, is round the drone: its pad if it is there, and else a cylinder.
	drawn *geo.Volume
}

// parseHazard keeps the volumes of e, which may be nil, that could be published again now.
func parseHazard(e *index.Entry, flight *geo.Plan, now int64) (h hazard) {
	for i := 0; e != nil && i < e.Plan.Len(); i++ {
		switch v := e.Plan.Volume(i); {
		case v.End <= now || !geo.StaysWithin(e.Plan, i, flight, index.HazardReachM):
		case i == e.Plan.Len()-1 && e.Drawing != index.ByOperator:
			h.drawn = &v
		default:
			h.declared = append(h.declared, v)
		}
	}
	return h
}

// isOverPad reports whether the drawn volume is a pad, and not a cylinder.
func (h *hazard) isOverPad() bool {
	return h.drawn.RadiusM != index.NonconformingRadiusM && h.drawn.RadiusM != index.ContingentRadiusM
}

// follow draws round a position, and reports whether that is worth publishing. pad is as from index.PadAt.
func (h *hazard) follow(flight *geo.Plan, state index.State, at Position, pad int, now span) bool {
	start, end := min(at.Time, now.earliest), now.latest+index.HazardLife
	old := h.drawn
	if pad != 0 {
		h.drawn = new(index.OverPad(flight, pad, at.AltitudeM, start, end))
	} else {
		h.drawn = new(cylinderAround(flight, state, at, start, end))
	}
	switch next := h.drawn; {
	case old == nil || old.End-now.latest < renewWithin || old.RadiusM != next.RadiusM:
		return true
	case pad != 0:
		return old.Center != next.Center || old.CeilingM != next.CeilingM || at.AltitudeM < old.FloorM ||
			!slices.Equal(old.Polygon, next.Polygon)
	default:
		return metres(pointOf(old.Center), pointOf(next.Center)) >= next.RadiusM/2 || math.Abs(old.CeilingM-next.CeilingM) >= index.HazardAboveM/2
	}
}

// plan returns the hazard as it is published. It must have a drawn volume.
func (h *hazard) plan() *geo.Plan {
	plan, err := geo.NewPlan(append(h.declared, *h.drawn))
	if err != nil || plan.Len() > index.MaxHazardVolumes { // Only a rival's hazard can leave no room.
		plan, _ = geo.NewPlan([]geo.Volume{*h.drawn})
	}
	return plan
}

// cylinderAround is centred on a position. If the drone has gone beyond a
// hazard's reach, it is the nearest one that the index allows.
func cylinderAround(flight *geo.Plan, state index.State, at Position, start, end int64) geo.Volume {
	v := index.Cylinder(at.Point, at.AltitudeM, index.NonconformingRadiusM, start, end)
	if state == index.Contingent {
		v.RadiusM = index.ContingentRadiusM
	}
	allowed := func(center geo.LngLat) bool {
		v.Center = center
		plan, err := geo.NewPlan([]geo.Volume{v})
		return err == nil && geo.StaysWithin(plan, 0, flight, index.HazardReachM)
	}
	if allowed(at.Point) {
		return v
	}
	const closeEnoughM = 10
	far := pointOf(at.Point)
	near := nearestCorner(flight, far)
	for metres(near, far) > closeEnoughM {
		if middle := s2.Interpolate(0.5, near, far); allowed(lngLatOf(middle)) {
			near = middle
		} else {
			far = middle
		}
	}
	v.Center = lngLatOf(near)
	return v
}

// expectedAt guesses, for a drone that has sent no position, the volume that it should be in.
func expectedAt(flight *geo.Plan, now int64) Position {
	best, least := 0, int64(math.MaxInt64)
	for i := range flight.Len() {
		start, end := flight.Times(i)
		if off := max(start-now, now-end, 0); off < least {
			best, least = i, off
		}
	}
	volume := flight.Volume(best)
	var sum s2.Point
	for _, corner := range corners(volume) {
		sum.Vector = sum.Add(pointOf(corner).Vector)
	}
	return Position{Point: lngLatOf(sum), AltitudeM: volume.CeilingM, Time: now}
}

func nearestCorner(flight *geo.Plan, to s2.Point) (nearest s2.Point) {
	least := math.Inf(1)
	for i := range flight.Len() {
		for _, corner := range corners(flight.Volume(i)) {
			if point := pointOf(corner); metres(point, to) < least {
				nearest, least = point, metres(point, to)
			}
		}
	}
	return nearest
}

func corners(v geo.Volume) []geo.LngLat {
	if v.Polygon == nil {
		return []geo.LngLat{v.Center}
	}
	return v.Polygon
}

func pointOf(at geo.LngLat) s2.Point { return s2.PointFromLatLng(s2.LatLngFromDegrees(at.Lat, at.Lng)) }

func lngLatOf(point s2.Point) geo.LngLat {
	at := s2.LatLngFromPoint(point)
	return geo.LngLat{Lng: at.Lng.Degrees(), Lat: at.Lat.Degrees()}
}

func metres(a, b s2.Point) float64 {
	const earthRadiusM = 6_371_000
	return a.Distance(b).Radians() * earthRadiusM
}
