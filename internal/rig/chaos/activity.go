package chaos

// This file asks the healed pool for its report of the run's activity. Not every flight of a run is known in one
// place, so a report is held to the flights that history lists in one lane, and to the other providers' reports.

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
)

// compareActivity compares two answers only if they have the same gaps, since a node may fetch a page between them.
func (p *past) compareActivity(ctx context.Context) {
	var from time.Time
	p.journal.locked(func() { from = p.journal.from })
	until, area := time.Now().Truncate(time.Minute), client.Area{Polygon: p.away(pastLane, 0).Polygon}
	var proved []*client.Activity
	for _, at := range p.providers {
		report, err := at.unrecorded.Activity(ctx, from, until)
		if err != nil {
			continue
		}
		period, err := at.unrecorded.HistoryDuring(ctx, from, until, area)
		if err != nil || !reflect.DeepEqual(period.Coverage, report.Coverage) {
			continue
		}
		p.journal.locked(func() { p.journal.activityReports++ })
		if fault := faultOfActivity(report, period.Holdings); fault != "" {
			p.journal.fail("activity", "the report of %s %s: %+v", at.ID, fault, report)
		}
		for _, other := range proved {
			if reflect.DeepEqual(other.Coverage, report.Coverage) && !reflect.DeepEqual(other.Providers, report.Providers) {
				p.journal.fail("activity", "%s reported %+v, and a rival %+v", at.ID, report, other)
			}
		}
		if report.Proved {
			proved = append(proved, report)
		}
	}
}

// faultOfActivity returns "" for a report that adds up, and counts at least the flights of some holdings.
func faultOfActivity(report *client.Activity, holdings []client.Holding) string {
	for _, counts := range report.Providers {
		flights, activated, byPriority := map[string]bool{}, map[string]bool{}, 0
		for _, h := range holdings {
			if h.Provider != counts.Provider || h.Kind != "reservation" {
				continue
			}
			if flights[h.ID] = true; h.State == client.StateActivated {
				activated[h.ID] = true
			}
		}
		for _, use := range counts.Priorities {
			byPriority += use.Flights
		}
		switch {
		case counts.Flights < len(flights), counts.Activated < len(activated):
			return "leaves out flights of " + counts.Provider
		case byPriority != counts.Flights, !slices.IsSorted([]int{max(counts.Nonconforming, counts.Contingent), counts.Activated, counts.Flights}):
			return "does not add up for " + counts.Provider
		}
	}
	return ""
}
