package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// These tests leave a price in the state's hash, so that a release's recorded logs notice if it changes.

func TestOneReadingEndsOnlyItsShareOfSmallEntries(t *testing.T) {
	const flights = 900
	p := newPool(t)
	for i := range flights {
		p.file("a", flight(i, disc(float64(100*(i%30)), float64(100*(i/30)), 10, 0, minute)))
		if i%100 == 99 {
			p.run(second)
		}
	}
	var most uint64
	for now := p.Now(); now < t0+2*minute; now += second {
		for _, party := range parties {
			before := p.Cursor()
			p.send(party, &Clock{Now: now})
			most = max(most, p.Cursor()-before)
		}
	}
	require.EqualValues(t, expiryBudget/(entryWork+1), most)
}

func TestABudgetRefillsOnlyInPartBetweenTwoDraws(t *testing.T) {
	p := newPool(t)
	p.file("e", flight("layers", layers(geo.MaxVolumes, true)...))
	for i := int64(0); p.drawn("b") < budgetWork+2*maxDraw; i++ {
		p.file("b", flight(i, pad(i*minute, (i+1)*minute)).priority(1))
	}
	before := p.drawn("b")
	for _, party := range parties {
		p.send(party, &Clock{Now: t0 + 1000})
	}
	p.file("b", flight("later", pad(24*hour, 24*hour+minute)).priority(1))
	require.Less(t, p.drawn("b"), before/2)
	require.Greater(t, p.drawn("b"), int64(maxDraw/2))
}

func TestAPlanNearManyDronesDrawsOnItsBudget(t *testing.T) {
	const drones, volumes = 100, 100
	p := newPool(t)
	for i := range drones {
		p.hover(p.fly("a", flight(i, disc(float64(200*i), 1000, 90, 0, 30*second))), float64(200*i))
	}
	p.send("b", p.fresh(flight("after them", slices.Repeat([]geo.Volume{disc(10_000, 1000, 11_000, 30*second, minute)}, volumes)...)))
	require.GreaterOrEqual(t, p.drawn("b"), int64(placePairWork*drones*volumes-baseWork))
	require.Less(t, p.drawn("b"), int64(maxDraw))
}
