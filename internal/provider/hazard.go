package provider

import (
	"math"

	"github.com/golang/geo/s2"

	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/index"
)

// The hazard around a stray drone is a cylinder. It reaches further down than
// up, because a drone in trouble comes down.
const (
	nonconformingRadiusM, contingentRadiusM = 500, 1500
	hazardBelowM, hazardAboveM              = 500, 100
	// A hazard is moved once the drone has used half of any margin, and renewed
	// once half of its life is over. Other reports cost no write.
	renewWithin = index.HazardLife / 2
)

// hazard is a flight's hazard in two parts.
type hazard struct {
	// declared are the operator's own volumes, which no report takes away.
	declared []geo.Volume
	// cylinder, if there is one, is drawn around the drone.
	cylinder *geo.Volume
}

// parseHazard keeps the volumes of e, which may be nil, that could be published again now.
func parseHazard(e *index.Entry, flight *geo.Plan, now int64) (h hazard) {
	for i := 0; e != nil && i < e.Plan.Len(); i++ {
		switch v := e.Plan.Volume(i); {
		case v.End <= now || !geo.StaysWithin(e.Plan, i, flight, index.HazardReachM):
		case i == e.Plan.Len()-1 && isCylinder(v):
			h.cylinder = &v
		default:
			h.declared = append(h.declared, v)
		}
	}
	return h
}

func isCylinder(v geo.Volume) bool {
	return (v.RadiusM == nonconformingRadiusM || v.RadiusM == contingentRadiusM) &&
		math.Abs(v.CeilingM-v.FloorM-hazardAboveM-hazardBelowM) < 1e-6
}

// follow draws the cylinder around a position, and reports whether that is worth publishing.
func (h *hazard) follow(flight *geo.Plan, state index.State, at Position, now int64) bool {
	old, next := h.cylinder, cylinderAround(flight, state, at, now)
	h.cylinder = &next
	return old == nil || old.End-now < renewWithin || old.RadiusM != next.RadiusM ||
		metres(pointOf(old.Center), pointOf(next.Center)) >= next.RadiusM/2 || math.Abs(old.CeilingM-next.CeilingM) >= hazardAboveM/2
}

// plan needs a cylinder.
func (h *hazard) plan() *geo.Plan {
	plan, err := geo.NewPlan(append(h.declared, *h.cylinder))
	if err != nil || plan.Len() > index.MaxHazardVolumes { // Only a rival's hazard can leave no room.
		plan, _ = geo.NewPlan([]geo.Volume{*h.cylinder})
	}
	return plan
}

// cylinderAround is centred on a position. If the drone has gone beyond a
// hazard's reach, it is the nearest one that the index allows.
func cylinderAround(flight *geo.Plan, state index.State, at Position, now int64) geo.Volume {
	ceiling := min(max(at.AltitudeM+hazardAboveM, geo.MinAltitudeM+hazardAboveM+hazardBelowM), geo.MaxAltitudeM)
	v := geo.Volume{
		RadiusM: nonconformingRadiusM, FloorM: ceiling - hazardAboveM - hazardBelowM, CeilingM: ceiling,
		Start: min(at.Time, now), End: now + index.HazardLife,
	}
	if state == index.Contingent {
		v.RadiusM = contingentRadiusM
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
