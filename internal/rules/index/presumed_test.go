package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestADeclaredHazardHoldsEveryVolumeThatAnUnseenDroneShouldBeIn(t *testing.T) {
	var legs []geo.Volume
	for n := range int64(40) { // Those from 1 to 5 km are open.
		legs = append(legs, rectangle(float64(1000+200*n), 970, 200, 60, (10*n-195)*second, (10*n+5)*second))
	}
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for _, volumes := range [][]geo.Volume{legs, {rectangle(1000, 970, 4000, 60, 0, hour)}} {
			p := newPool(t, version)
			f := p.fly("a", flight("f", volumes...))
			p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming})
			for _, now := range []int64{0, 2 * minute} {
				p.tick(now)
				p.reload()
				require.Equal(t, gated, p.guards(f, 1050, 1000) && p.guards(f, 3000, 1060) && p.guards(f, 4950, 1000))
				require.False(t, p.guards(f, 8900, 1000))
			}
		}
	})
}

func TestALateFirstReportMovesNoDeclaredHazard(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		f := p.fly("a", flight("f", pad(-minute, -20*second), disc(2000, 1000, 30, -20*second, hour)))
		p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming})
		p.report(f, 1000, 50, -30*second, false)
		require.True(t, p.guards(f, 1000, 1000))
		require.Equal(t, gated, p.guards(f, 2300, 1000))
		p.tick(10 * second)
		p.hover(f, 1100)
		require.False(t, p.guards(f, 2300, 1000))
	})
}

func TestADeclarationOverScatteredDotsClosesLittleMoreThanThose(t *testing.T) {
	p := newPool(t)
	dots := []geo.Volume{rectangle(1000, 1000, 900, 900, 0, minute)}
	for n := range 31 {
		dots = append(dots, disc(float64(4000+3000*n), 1000, 5, 0, minute))
	}
	f := p.fly("a", flight("f", dots...))
	p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming})
	require.True(t, p.guards(f, 1010, 1010) && p.guards(f, 40_000, 1000))
	require.False(t, p.guards(f, 40_100, 1000))
}

func TestADeclaredHazardHoldsThePadThatADroneHasJustReportedFrom(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(-minute, -20*second), disc(3000, 1000, 30, -20*second, hour)))
	p.report(f, 1000, 0, 0, true)
	p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming})
	require.True(t, p.guards(f, 1000, 1000) && p.guards(f, 3000, 1000))
}
