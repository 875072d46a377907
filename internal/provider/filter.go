package provider

// This file chooses among an operator's flights, for a list or a shift.

import (
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Filter chooses the flights that meet all that it has. The zero Filter chooses every flight.
type Filter struct {
	// States are named as in the API. So are the reasons in Flags, which may also be "any" or "none".
	States, Flags []string
	// One volume must be both in Area and During. Either may be nil.
	Area   *geo.Plan
	During *Period
}

// Period is half-open.
type Period struct{ Start, End int64 }

// HasEntry is the part of the choice that needs neither the book nor a search. m may stop it, and it then says no.
func (f Filter) HasEntry(e *index.Entry, m *geo.Meter) bool {
	if f.States != nil && !slices.Contains(f.States, e.State.String()) {
		return false
	}
	within := Period{geo.Always, geo.Forever}
	if f.Area != nil {
		within.Start, within.End = f.Area.Span()
	}
	if f.During != nil {
		within = Period{max(within.Start, f.During.Start), min(within.End, f.During.End)}
	}
	for i := range e.Plan.Len() {
		start, end := e.Plan.Times(i)
		switch {
		case max(start, within.Start) >= min(end, within.End):
		case f.Area == nil, f.Area.Extent(0).Meets(e.Plan.Extent(i)) && m.OutlinesOverlap(f.Area, 0, e.Plan, i):
			return true
		}
	}
	return false
}

func (f Filter) hasFlagsOf(flight *Flight) bool {
	var has []string
	for _, flag := range flight.Flags {
		has = append(has, news.FlagReason(flag), "any")
	}
	if flight.Undone {
		has = append(has, client.FlagUndone, "any")
	}
	if has == nil {
		has = []string{"none"}
	}
	return f.Flags == nil || slices.ContainsFunc(f.Flags, func(wanted string) bool { return slices.Contains(has, wanted) })
}
