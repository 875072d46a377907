package sim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/rig/sim/meter"
)

// Print writes the result for people, all but its verdict. JSON has more: each node, and each second.
func (r *Result) Print(w io.Writer) {
	sayf := func(format string, args ...any) { _, _ = fmt.Fprintf(w, format+"\n", args...) }
	sayf("%s at scale %g, seed %d, %v, with the %s client\n", r.Scenario, r.Scale, r.Seed, r.Duration, r.Client)
	printGroups(w, "class", r.Classes)
	printGroups(w, "via the Go client", r.ViaGoClient)
	printGroups(w, "provider", r.Providers)
	r.printMetros(w)
	timings := []string{"timing\t" + meter.Columns}
	for _, row := range r.Timings {
		timings = append(timings, row.Cells())
	}
	meter.PrintTable(w, append(timings, meter.Row{Name: "generator's lateness", Summary: r.Lateness}.Cells())...)
	sayf("")
	r.printStages(w)
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		sayf("%s: %d", name, r.Counts[name])
	}
	m := r.Mix
	sayf("writes: %.0f a second; %.1f%% new, %.1f%% changed, %.1f%% cancelled; %.1f%% at hubs, %.2f%% corridors",
		m.WritesPerS, 100*m.New, 100*m.Changed, 100*m.Cancelled, 100*m.AtHubs, 100*m.Corridors)
	sayf("plans: %.1f%% refused, %.1f%% crossing; %.1f volumes if ordinary, %.0f if a corridor; live volumes %d before, %d after",
		100*m.Refused, 100*m.Crossing, m.OrdinaryVolumes, m.CorridorVolumes, m.VolumesBefore, m.VolumesAfter)
	sayf("queries: %.0f a second, %.1f%% at hubs; answers of %.1f kB, and %.1f kB at hubs; %d standing subscriptions hear of %.0f plans a second, as %s",
		m.QueriesPerS, 100*m.QueriesAtHubs, m.AnswerKB, m.HubAnswerKB, r.Subscriptions, m.EventsPerS, r.EventForm())
	if m.ReportsPerS > 0 {
		sayf("reports: %.0f a second, p50 %v ms, p99 %v ms", m.ReportsPerS, r.ReportP50, r.ReportP99)
	}
	if r.NodeMostMB == 0 {
		sayf("nodes: no CPU or memory figures at /metrics")
	} else {
		sayf("nodes: %.2f cores in all %d, at most %d MB each", r.NodeCores, len(r.Nodes), r.NodeMostMB)
	}
	sayf("generator: %.2f cores, %.1f µs and %.0f bytes for each request, %d garbage collections",
		r.GeneratorCores, r.GeneratorUs, r.GeneratorBytes, r.Collections)
	if r.ProxyCores > 0 {
		sayf("proxies: %.2f cores", r.ProxyCores)
	}
	for _, provider := range slices.Sorted(maps.Keys(r.Errors)) {
		sayf("first failure at %s: %s", provider, r.Errors[provider])
	}
	r.printBurst(w)
	r.printOverload(w)
	r.printOutage(w)
	if troubles[r.Scenario] != nil || r.Burst != nil {
		var medians, longest []meter.Wait
		for _, s := range r.Seconds {
			medians, longest = append(medians, s.Writes.P50), append(longest, max(s.Writes.Max, s.Queries.Max))
		}
		sayf("median write in each second: %v\nlongest wait in each second: %v", medians, longest)
	}
	if len(r.Lost) > 0 {
		var longest meter.Wait
		for _, g := range r.Classes {
			longest = max(longest, g.Max)
		}
		sayf("lost or slowed %v; at the other providers, the longest wait was %v ms and %d requests failed", r.Lost, longest, r.Failed)
	}
	sayf("clearance p99 %v ms in the worst class, query p99 %v ms, %d failed", r.ClearanceP99, r.QueryP99, r.Failed)
	if r.Void {
		sayf("VOID: %s", r.whyVoid())
	}
}

func (r *Result) printStages(w io.Writer) {
	if r.TypicalFiling == nil {
		return
	}
	row := func(name string, stages *meter.Stages) string {
		cells := []string{name, fmt.Sprintf("%.1f", stages.Ms)}
		for _, stage := range meter.StageNames {
			cells = append(cells, fmt.Sprintf("%.1f", stages.ByStage[stage]))
		}
		return strings.Join(cells, "\t")
	}
	meter.PrintTable(w, "a filing at its node, ms\tin all\t"+strings.Join(meter.StageNames, "\t"), row("typical", r.TypicalFiling), row("slowest 1%", r.SlowestFilings))
	_, _ = fmt.Fprintln(w)
}

func (r *Result) whyVoid() string {
	return fmt.Sprintf("the generator's lateness had a p99 of %v ms, which is over %v, so these waits do not measure the pool", r.WorstLateness, mostLateness)
}

func printGroups(w io.Writer, heading string, groups []Group) {
	if len(groups) == 0 {
		return
	}
	lines := []string{heading + "\t" + meter.Columns + "\trefused\tretries"}
	for _, g := range groups {
		lines = append(lines, fmt.Sprintf("%s\t%d\t%d", g.Cells(), g.Refused, g.Retries))
	}
	meter.PrintTable(w, lines...)
	_, _ = fmt.Fprintln(w)
}
