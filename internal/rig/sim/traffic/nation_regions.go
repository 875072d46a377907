package traffic

// This file gives each of the nation's providers a region: districts of the metros that it serves.
// Flights are drawn so that one in five leaves its district, so as many cross a border.

import (
	"slices"

	"github.com/airpact/airpact/client"
)

// NationRegions returns the polygons of each provider's region.
func NationRegions(providers int) [][][]client.LngLat {
	regions := make([][][]client.LngLat, providers)
	for metro, centre := range metroCentres() {
		districts := quarters(centre, metroSideM(metro))
		holders := holdersOf(metro, providers, len(districts))
		if len(holders) == 3 {
			holders = append(holders, holders[1]) // Its two districts are opposite, so that every border stays one.
		}
		for k, district := range districts {
			holder := holders[k%len(holders)]
			regions[holder] = append(regions[holder], district.Region)
		}
	}
	return regions
}

// holdersOf picks up to count of a metro's providers: those whose home it is, and then by their traffic there.
func holdersOf(metro, providers, count int) (holders []int) {
	rng, market := Rand(mapSeed, "districts", metro), marketOf(metro, providers)
	for p := metro; p < providers; p += nationMetros {
		holders, market[p] = append(holders, p), 0
	}
	for len(holders) < count && slices.Max(market) > 0 {
		var rest Weights
		for _, part := range market {
			rest = rest.with(part)
		}
		p := rest.Pick(rng)
		holders, market[p] = append(holders, p), 0
	}
	return holders
}
