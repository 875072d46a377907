package traffic

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/paulmach/orb"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestTheNationsMetrosAndProvidersAreUneven(t *testing.T) {
	c, err := NewNation(NationProviders, 0.01, 1, first)
	require.NoError(t, err)
	require.InDelta(t, 1, c.all.total(), 1e-9)
	require.InDelta(t, 0.25, c.Metros[0].Share, 1e-9)
	require.Less(t, c.Metros[39].Share, 0.01)
	require.Greater(t, c.Share(0), 10*c.Share(NationProviders-1))
	total := 0.0
	for p := range NationProviders {
		present := 0
		for metro := range c.Metros {
			present += int(one(c.ShareIn(metro, p) > 0))
		}
		require.GreaterOrEqual(t, present, 15, "provider %d", p)
		total += c.Share(p)
	}
	require.InDelta(t, 1, total, 1e-9)
}

func nationBorders(t *testing.T, providers int) *geo.Regions {
	var pact charter.Charter
	for i, polygons := range NationRegions(providers) {
		require.NotEmpty(t, polygons, "provider %d of %d", i, providers)
		pact.Providers = append(pact.Providers, charter.Provider{ID: fmt.Sprint(i), Region: polygons[0], MorePolygons: polygons[1:]})
	}
	regions, err := geo.NewRegions(pact.Outlines())
	require.NoError(t, err)
	return regions
}

func TestEveryDistrictBelongsToAProviderThatServesItsMetro(t *testing.T) {
	for _, providers := range []int{1, 2, 3, 4, 5, 6, 7, 10, NationProviders, 25, 26, 100, 128} {
		regions := nationBorders(t, providers)
		for metro, centre := range metroCentres() {
			for _, way := range []orb.Point{{1, 1}, {-1, 1}, {-1, -1}, {1, -1}} {
				holder, err := strconv.Atoi(regions.At(geo.LngLat{Lng: centre.Lon() + way[0]/10, Lat: centre.Lat() + way[1]/10}))
				require.NoError(t, err)
				require.Positive(t, marketOf(metro, providers)[holder])
			}
		}
	}
}

func TestOneOfTheNationsPlansInFiveCrossesABorder(t *testing.T) {
	c, err := NewNation(NationProviders, 0.02, 1, first)
	require.NoError(t, err)
	regions, plans, crossing := nationBorders(t, NationProviders), 0.0, 0.0
	for _, m := range c.Metros {
		s, err := m.Schedule(t.Context(), Mix{Seed: 1, LiveVolumes: int(60_000 * m.Share)})
		require.NoError(t, err)
		for _, w := range s.Preload {
			plans, crossing = plans+1, crossing+one(len(regions.Legs(w.Plan)) > 1)
		}
	}
	t.Logf("%v of %v plans cross", crossing, plans)
	require.InDelta(t, 0.2, crossing/plans, 0.03)
}

func TestAWeatherHoldPutsOffBookedFlightsAndSomeCorridorsJoinMetros(t *testing.T) {
	c, err := NewNation(NationProviders, 0.1, 1, first)
	require.NoError(t, err)
	s, err := c.Metros[0].Schedule(t.Context(), Mix{Seed: 1, LiveVolumes: 75_000, Held: make([]time.Duration, 1500)})
	require.NoError(t, err)
	booked, joining := map[int]*geo.Plan{}, 0
	for _, w := range s.Preload {
		booked[w.Flight] = w.Plan
		for _, other := range c.Metros[1:] {
			joining += int(one(other.regionAt(other.flat(w.Plan.Volume(0).Center)) >= 0))
		}
	}
	require.Positive(t, joining)
	require.Len(t, s.Writes, 1500)
	for _, w := range s.Writes {
		before, _ := booked[w.Flight].Span()
		after, _ := w.Plan.Span()
		require.True(t, w.Held)
		require.GreaterOrEqual(t, after-before, (30 * time.Minute).Microseconds())
		require.Equal(t, booked[w.Flight].Volume(0).Center, w.Plan.Volume(0).Center)
		delete(booked, w.Flight) // None is held twice.
	}
}
