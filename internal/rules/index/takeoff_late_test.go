package index

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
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

func TestKnownIssueALateDroneLeavesAClosureOverPartOfAVeryWideFirstVolume(t *testing.T) {
	p := newPool(t)
	f := p.file("a", flight("f", rectangle(0, 1000, 12_000, 60, 0, minute), disc(1000, 5000, 30, minute, hour)))
	p.tick(2 * minute)
	p.file("a", restriction("fire", rectangle(6000, 500, 7000, 1000, 2*minute, hour)))
	known.Issue(t, p.send("a", p.fresh(&Activate{ID: f.ID})).Outcome == Refused, "a drone that may stand in a restriction was cleared to take off")
}
