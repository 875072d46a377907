package traffic

// This file draws crewed aircraft, and the places of Remote ID.

import (
	"math"
	"math/rand/v2"

	"github.com/paulmach/orb"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

// Aircraft draws a crewed aircraft's track for each of some seconds, with no id or time. Half are helicopters, of which
// many are low enough to meet drones, and the others are light aeroplanes. Each spends a fifth of its time in standard turns.
func (m *Metro) Aircraft(rng *rand.Rand, seconds int) []client.Track {
	const standardTurn = 3 * math.Pi / 180
	speedMS, lowestM, highestM := between(rng, 30, 65), groundM+150.0, groundM+450.0
	if rng.IntN(2) == 0 {
		speedMS, lowestM, highestM = between(rng, 45, 75), groundM+300, groundM+1500
	}
	at, toward, altitudeM := m.anyPlace(rng), anyHeading(rng), between(rng, lowestM, highestM)
	var tracks []client.Track
	for len(tracks) < seconds {
		turn, lasts := 0.0, 10+rng.IntN(30)
		if rng.IntN(5) == 0 {
			turn = math.Copysign(standardTurn, rng.NormFloat64())
		}
		climbMS := min(max((between(rng, lowestM, highestM)-altitudeM)/float64(lasts), -2), 2)
		for range lasts {
			p := m.round(at)
			tracks = append(tracks, client.Track{
				Point: client.LngLat{p.Lng, p.Lat}, AltitudeM: altitudeM, SpeedMS: &speedMS, ClimbMS: &climbMS,
				TrackDeg: new(math.Mod(450-math.Remainder(toward*180/math.Pi, 360), 360)),
			})
			at, toward, altitudeM = step(at, toward, speedMS), toward+turn, altitudeM+climbMS
		}
	}
	return tracks[:seconds]
}

// Patch is ground between two parallels and two meridians.
type Patch struct {
	Corners [4]geo.LngLat
	flat    orb.Bound
}

// Patch draws a square among the city's traffic, whose side lies between two lengths.
func (m *Metro) Patch(rng *rand.Rand, leastM, mostM float64) Patch {
	p := Patch{flat: m.anyPlace(rng).Bound().Pad(between(rng, leastM, mostM) / 2)}
	for i := range p.Corners {
		p.Corners[i] = m.round(p.flat.ToRing()[i])
	}
	return p
}

// Within reports whether two patches come within a distance of each other, both east to west and north to south.
func (p *Patch) Within(metres float64, other *Patch) bool {
	return p.flat.Pad(metres).Intersects(other.flat)
}
