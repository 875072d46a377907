package index

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// eitherSideOfGate7 gives a test the outcome of a late take-off from closed sky, which version 6 let through.
func eitherSideOfGate7(test func(version func(*charter.Charter), late Outcome)) {
	test(func(c *charter.Charter) { c.SetInForce(6) }, Done)
	test(func(c *charter.Charter) { c.SetInForce(7) }, Refused)
}

func TestAClosedPadRefusesALateDroneWhilePoolTimeTrails(t *testing.T) {
	eitherSideOfGate7(func(version func(*charter.Charter), late Outcome) {
		s := newSeats(t, version)
		order := flight("f", pad(30*second, 40*second), disc(3000, 1000, 30, 40*second, hour))
		f := s.file("a", order)
		s.threeReturn(minute)
		s.file("a", restriction("fire", pad(minute, hour)))
		require.Less(t, s.Now(), t0+30*second, "pool time trails")
		require.Equal(t, late == Refused, s.LatePad(f) != nil, "a ground stop goes by this")
		require.Equal(t, late == Refused, s.Refusal(&Shift{By: second}, f) != nil, "it would begin in the past")
		s.must(late, "a", &Activate{ID: f.ID})
	})
}

func TestAClosureOverALargeFirstVolumeRefusesALateDrone(t *testing.T) {
	intricate := disc(0, 0, 0, 0, minute)
	intricate.Center = geo.LngLat{}
	for i := range 2 * placeVertices {
		sin, cos := math.Sincos(math.Pi * float64(i) / placeVertices)
		intricate.Polygon = append(intricate.Polygon, at(1000+100*cos, 1000+100*sin))
	}
	for _, first := range []geo.Volume{rectangle(0, 1000, 1200, 60, 0, minute), rectangle(0, 1000, 12_000, 60, 0, minute), intricate} {
		eitherSideOfGate7(func(version func(*charter.Charter), late Outcome) {
			p := newPool(t, version)
			order := func(name string, northM float64) *Commit {
				return flight(name, first, disc(1000, northM, 30, minute, hour))
			}
			f := p.file("a", order("f", 5000))
			p.tick(2 * minute)
			p.file("a", restriction("fire", rectangle(-500, 500, 13_000, 1000, 2*minute, hour)))
			require.Equal(t, late, p.Check("a", order("g", 6000)).Outcome)
			p.must(late, "a", &Activate{ID: f.ID})
		})
	}
}

// comb has too many vertices to be kept.
func comb(northM, lengthM float64) geo.Volume {
	v := rectangle(0, northM, lengthM, 60, 0, minute)
	v.Polygon = []geo.LngLat{at(lengthM, northM), at(0, northM)}
	for i := range placeVertices + 1 {
		v.Polygon = append(v.Polygon, at(lengthM*float64(i)/placeVertices, northM+lengthM/100*float64(1+i%2)))
	}
	return v
}

func TestAClosureOverAnyPartOfAWideFirstVolumeRefusesALateDrone(t *testing.T) {
	for _, first := range []geo.Volume{rectangle(0, 1000, 12_000, 60, 0, minute), comb(1000, 12_000)} {
		for _, eastM := range []float64{-400, 6000, 11_900} {
			eitherSideOfGate7(func(version func(*charter.Charter), late Outcome) {
				p := newPool(t, version)
				order := func(name string, northM float64) *Commit {
					return flight(name, first, disc(1000, northM, 30, minute, hour))
				}
				f := p.file("a", order("f", 5000))
				p.tick(2 * minute)
				p.file("a", restriction("far", rectangle(20_000, 500, 500, 1000, 2*minute, hour)))
				require.Equal(t, Done, p.Check("a", order("g", 6000)).Outcome)
				p.file("a", restriction("fire", rectangle(eastM, 500, 500, 1000, 2*minute, hour)))
				require.Equal(t, late, p.Check("a", order("g", 6000)).Outcome)
				p.must(late, "a", &Activate{ID: f.ID})
			})
		}
	}
}

func TestALateDroneIsRefusedIfItsFirstVolumeCannotBeChecked(t *testing.T) {
	p := newPool(t)
	strip := rectangle(0, 1000, 12_000, 60, 0, minute)
	f := p.file("a", flight("f", strip, disc(1000, 5000, 30, minute, hour)))
	p.tick(2 * minute)
	p.must(Invalid, "a", flight("vast", comb(10_000, 600_000), disc(1000, 6000, 30, minute, hour)))
	p.file("b", flight("gone", disc(1000, 22_000, 100, 0, 3*minute), disc(0, -9000, 100, 3*minute, hour)))
	p.tick(4 * minute)
	begun := comb(20_000, 600_000)
	begun.End += hour
	p.file("a", flight("cut", begun)) // It loses its past, and has no pad that could be kept.
	for i := range wideStartWork / hitWork {
		p.file("a", restriction(fmt.Sprint("fire ", i), disc(5*float64(i), 1030, 10, 4*minute, hour)))
	}
	p.must(Invalid, "a", flight("g", strip, disc(1000, 6000, 30, minute, hour)))
	p.must(Invalid, "a", &Activate{ID: f.ID})
}
