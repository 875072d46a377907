package reports

// This file tells an operator how a position misses its plan. It decides nothing.

import (
	"cmp"
	"math"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// The nearest volume is the one that a drone with these speeds would take least time to get into.
const acrossMS, climbMS = 15, 3

// deviationOf returns how a report misses the nearest volume of a plan, or nil if one holds it.
func deviationOf(p *geo.Plan, r index.Report) *client.Deviation {
	misses := make([]client.Deviation, p.Len())
	for i := range misses {
		e, miss := p.Extent(i), &misses[i]
		miss.Volume = i
		switch {
		case r.AltitudeM < e.FloorM:
			miss.BelowM = inTenths(e.FloorM - r.AltitudeM)
		case r.AltitudeM >= e.CeilingM:
			miss.AboveM = inTenths(r.AltitudeM - e.CeilingM)
		}
		switch {
		case r.Time < e.Start:
			miss.EarlyS = inTenths(float64(e.Start-r.Time) / 1e6)
		case r.Time >= e.End:
			miss.LateS = inTenths(float64(r.Time-e.End) / 1e6)
		}
	}
	// Heights and times are cheap to compare, and mostly leave only a few outlines to measure.
	slices.SortStableFunc(misses, func(a, b client.Deviation) int { return cmp.Compare(secondsToMend(a), secondsToMend(b)) })
	nearest := client.Deviation{OutsideM: math.Inf(1)}
	for _, miss := range misses {
		spareS := secondsToMend(nearest) - secondsToMend(miss)
		if spareS <= 0 {
			break
		}
		if outsideM, isNearer := p.DistanceWithin(miss.Volume, r.Point, spareS*acrossMS); isNearer {
			if nearest = miss; outsideM > 0 {
				nearest.OutsideM = inTenths(outsideM)
			}
		}
	}
	if nearest.OutsideM > 0 {
		nearest.Wrong = append(nearest.Wrong, client.WrongPlace)
	}
	if nearest.AboveM+nearest.BelowM > 0 {
		nearest.Wrong = append(nearest.Wrong, client.WrongHeight)
	}
	if nearest.EarlyS+nearest.LateS > 0 {
		nearest.Wrong = append(nearest.Wrong, client.WrongTime)
	}
	if nearest.Wrong == nil {
		return nil
	}
	return &nearest
}

func secondsToMend(d client.Deviation) float64 {
	return d.OutsideM/acrossMS + (d.AboveM+d.BelowM)/climbMS + d.EarlyS + d.LateS
}

// inTenths never gives 0, which would say that nothing is wrong.
func inTenths(x float64) float64 { return max(1, math.Round(10*x)) / 10 }
