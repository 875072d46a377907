package traffic

// This file draws flights that ask for a way round whatever blocks them.

import (
	"math/rand/v2"
	"time"

	"github.com/paulmach/orb"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

// Errand draws a flight of 3 to 8 km from one pad to another, among the city's traffic and with the default margins. It
// takes a detour of up to half its length, at any height from 40 to 120 m, and will wait two minutes. closure is a circle
// with a radius of 800 m across its way, for as long as it could wait.
func (m *Metro) Errand(rng *rand.Rand, departs time.Time) (request client.FlightRequest, closure geo.Volume) {
	position := func(p orb.Point, heightM float64) []float64 {
		at := m.round(p)
		return []float64{at.Lng, at.Lat, heightM}
	}
	from, toward, lengthM, cruiseM := m.anyPlace(rng), anyHeading(rng), between(rng, 3000, 8000), float64(40+rng.IntN(81))
	to := step(from, toward, lengthM)
	request = client.FlightRequest{
		Route: &client.Route{
			Waypoints: [][]float64{position(from, 0), position(from, cruiseM), position(to, cruiseM), position(to, 0)},
			Above:     client.AboveTakeoff, HomeAltitudeM: new(float64(groundM)), GroundM: []float64{groundM, groundM},
			Depart: departs.UTC(), SpeedMS: new(cityBand.speedMS), ClimbMS: new(3.0),
		},
		DelayUpToS: 120, Detour: &client.DetourRequest{ExtraM: lengthM / 2, HeightsM: []float64{40, 120}, Take: true},
	}
	centre := step(step(from, toward, lengthM/2), anyHeading(rng), between(rng, 0, 500))
	return request, m.volume(piece{
		inside: centre, radiusM: 800, floorM: groundM, ceilingM: groundM + 150, start: departs.UnixMicro(), end: departs.Add(10 * time.Minute).UnixMicro(),
	})
}
