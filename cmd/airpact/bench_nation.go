package main

import (
	"cmp"
	"time"

	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

// The nation's round trips are between these two, unless a run gives its own.
const nationLeastTrip, nationLongestTrip = 10 * time.Millisecond, 70 * time.Millisecond

// nationRegions takes 0 for the usual number of providers.
func nationRegions(providers int) []pool.Region {
	regions := pool.Grid(cmp.Or(providers, traffic.NationProviders))
	for i, polygon := range traffic.NationRegions(len(regions)) {
		regions[i].Polygon = polygon
	}
	return regions
}
