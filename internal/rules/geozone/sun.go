package geozone

// This file times sunrise, sunset and civil twilight. It places the sun by the
// Astronomical Almanac's low-precision formulae, and allows for their error.

import (
	"math"
	"time"

	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	degree = math.Pi / 180
	// sunError allows for refraction, and for the sun's movement between noon and the event.
	sunError = 0.5 * degree
	// leastDegreeM is under the length of any degree of latitude.
	leastDegreeM = 110_000
)

// sunEvent is when the sun's centre passes an elevation, before noon (side -1) or after it (side 1).
type sunEvent struct{ elevation, side float64 }

var sunEvents = map[string]*sunEvent{
	"BMCT": {-6 * degree, -1}, "SR": {-0.833 * degree, -1}, "SS": {-0.833 * degree, 1}, "EECT": {-6 * degree, 1},
}

// on returns the earliest and the latest that the event may come on a place's own date.
// Near the poles it may not come at all, and then that is the whole day.
func (e *sunEvent) on(date time.Time, at geo.LngLat) span {
	turn := func(angle float64) time.Duration { return time.Duration(angle / (2 * math.Pi) * float64(oneDay)) }
	noon := date.Add(oneDay/2 - turn(at.Lng*degree))
	days := noon.Sub(time.Date(2000, 1, 1, 12, 0, 0, 0, time.UTC)).Hours() / 24
	mean, anomaly := (280.460+0.9856474*days)*degree, (357.528+0.9856003*days)*degree
	longitude, tilt := mean+(1.915*math.Sin(anomaly)+0.020*math.Sin(2*anomaly))*degree, 23.437*degree
	declination := math.Asin(math.Sin(tilt) * math.Sin(longitude))
	noon = noon.Add(turn(math.Remainder(math.Atan2(math.Cos(tilt)*math.Sin(longitude), math.Cos(longitude))-mean, 2*math.Pi)))

	var times [2]time.Time
	for i, elevation := range []float64{e.elevation - sunError, e.elevation + sunError} {
		cosine := (math.Sin(elevation) - math.Sin(at.Lat*degree)*math.Sin(declination)) / (math.Cos(at.Lat*degree) * math.Cos(declination))
		if !(math.Abs(cosine) < 1) {
			return span{noon.Add(-oneDay / 2).Truncate(time.Minute), noon.Add(oneDay/2 + time.Minute).Truncate(time.Minute)}
		}
		times[i] = noon.Add(turn(e.side * math.Acos(cosine))).Truncate(time.Minute)
	}
	return span{earlier(times[0], times[1]), later(times[0], times[1]).Add(time.Minute)}
}

// cornersOf returns the corners of a box round some outlines.
func cornersOf(shapes []geo.Volume) []geo.LngLat {
	west, south, east, north := math.Inf(1), math.Inf(1), math.Inf(-1), math.Inf(-1)
	hold := func(at geo.LngLat, radiusM float64) {
		up := radiusM / leastDegreeM
		across := min(180, up/math.Cos(min(90, math.Abs(at.Lat)+up)*degree))
		west, south, east, north = min(west, at.Lng-across), min(south, at.Lat-up), max(east, at.Lng+across), max(north, at.Lat+up)
	}
	for _, v := range shapes {
		if v.Polygon == nil {
			hold(v.Center, v.RadiusM)
		}
		for _, at := range v.Polygon {
			hold(at, 0)
		}
	}
	return []geo.LngLat{{Lng: west, Lat: south}, {Lng: west, Lat: north}, {Lng: east, Lat: south}, {Lng: east, Lat: north}}
}
