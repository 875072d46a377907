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

// hazardAround returns the hazard for a drone at a position. If the drone has
// gone beyond a hazard's reach, it is the nearest one that the index allows.
func hazardAround(flight *geo.Plan, state index.State, at Position, now int64) *geo.Plan {
	volume := geo.Volume{
		RadiusM: nonconformingRadiusM, Start: min(at.Time, now), End: now + index.HazardLife,
		FloorM: max(at.AltitudeM-hazardBelowM, geo.MinAltitudeM), CeilingM: min(at.AltitudeM+hazardAboveM, geo.MaxAltitudeM),
	}
	if state == index.Contingent {
		volume.RadiusM = contingentRadiusM
	}
	around := func(center geo.LngLat) (*geo.Plan, bool) {
		volume.Center = center
		plan, err := geo.NewPlan([]geo.Volume{volume})
		return plan, err == nil && geo.StaysWithin(plan, 0, flight, index.HazardReachM)
	}
	if plan, ok := around(at.Point); ok {
		return plan
	}
	const closeEnoughM = 10
	far := pointOf(at.Point)
	near := nearestCorner(flight, far)
	best, _ := around(lngLatOf(near))
	for metres(near, far) > closeEnoughM {
		middle := s2.Interpolate(0.5, near, far)
		if plan, ok := around(lngLatOf(middle)); ok {
			best, near = plan, middle
		} else {
			far = middle
		}
	}
	return best
}

// serves reports whether a published hazard can stand in for a new one from hazardAround.
func serves(hazard *index.Entry, wanted *geo.Plan, now int64) bool {
	if hazard == nil || hazard.Expires-now < renewWithin || hazard.Plan.Len() != 1 {
		return false
	}
	has, want := hazard.Plan.Volume(0), wanted.Volume(0)
	return has.RadiusM == want.RadiusM && metres(pointOf(has.Center), pointOf(want.Center)) < want.RadiusM/2 &&
		math.Abs(has.CeilingM-want.CeilingM) < hazardAboveM/2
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
