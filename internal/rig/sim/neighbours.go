package sim

// This file sums up the runs of the scenario neighbours, which has one for each case.

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/rig/sim/meter"
)

// CaseResult is what one case cost everybody else.
type CaseResult struct {
	Case string `json:"case"`
	// ClearanceP99 is that of the provider whose ordinary writes fared worst.
	ClearanceP99 meter.Wait `json:"clearance_p99_ms"`
	QueryP99     meter.Wait `json:"query_p99_ms"`
	EventP99     meter.Wait `json:"event_p99_ms"`
	// EmergencyP99 is for converting a route and filing a flight.
	EmergencyP99 meter.Wait `json:"emergency_p99_ms"`
	// Longest is the longest wait of another operator or an emergency, and NeighbourLongest the neighbour's.
	Longest          meter.Wait `json:"longest_ms"`
	NeighbourLongest meter.Wait `json:"neighbour_longest_ms"`
	// Problem says why the run is no good, if it is not.
	Problem string `json:"problem,omitempty"`
	// Run is nil if the case could not be set up.
	Run *Result `json:"run"`
}

// NewCaseResult takes what Bench returned for a case.
func NewCaseResult(name string, r *Result, err error) CaseResult {
	if err != nil {
		return CaseResult{Case: name, Problem: err.Error()}
	}
	c := CaseResult{Case: name, QueryP99: r.QueryP99, Run: r}
	for _, g := range r.Providers {
		c.ClearanceP99 = max(c.ClearanceP99, g.P99)
	}
	for _, g := range r.Classes {
		c.Longest = max(c.Longest, g.Max)
		if g.Name == classNames[emergency] {
			c.EmergencyP99 = g.P99
		}
	}
	for _, row := range r.Timings {
		switch row.Name {
		case neighbourTiming:
			c.NeighbourLongest = row.Max
		case standingTiming:
			c.EventP99 = row.P99
		}
	}
	if err := r.Err(); err != nil {
		c.Problem = err.Error()
		for _, who := range slices.Sorted(maps.Keys(r.Errors)) {
			c.Problem += fmt.Sprintf("\n  %s: %s", who, r.Errors[who])
		}
		c.Problem += "\n  " + r.Check.String()
	}
	return c
}

// PrintCases writes a row for each case, and then what went wrong.
func PrintCases(w io.Writer, results []CaseResult) {
	lines := []string{"case\tclearance p99\tquery p99\tevent p99\temergency p99\tlongest\tneighbour's longest\tnode MB\tneighbour's answers"}
	for _, c := range results {
		if c.Run == nil {
			continue
		}
		var statuses []string
		for _, name := range slices.Sorted(maps.Keys(c.Run.Counts)) {
			if status, ok := strings.CutPrefix(name, answeredCount); ok {
				statuses = append(statuses, fmt.Sprintf("%s:%d", status, c.Run.Counts[name]))
			}
		}
		lines = append(lines, fmt.Sprintf("%s\t%v\t%v\t%v\t%v\t%v\t%v\t%d\t%s",
			c.Case, c.ClearanceP99, c.QueryP99, c.EventP99, c.EmergencyP99, c.Longest, c.NeighbourLongest, c.Run.NodeMostMB, strings.Join(statuses, " ")))
	}
	meter.PrintTable(w, lines...)
	_, _ = fmt.Fprintln(w, "\nWaits are in milliseconds. The first five columns are other operators'.")
	for _, c := range results {
		if c.Problem != "" {
			_, _ = fmt.Fprintf(w, "%s FAILED: %s\n", c.Case, c.Problem)
		}
		if c.Run != nil && c.Run.Void {
			_, _ = fmt.Fprintf(w, "%s VOID: %s\n", c.Case, c.Run.whyVoid())
		}
	}
}
