package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rig/sim/meter"
)

// class is a kind of request whose waits are reported apart.
type class uint8

const (
	unsent class = iota
	ordinary
	hub
	corridor
	query
	hubQuery
	rush
	contested
	watched
	emergency
	roundTrip
	report
	departure
	activation
	landing
	weatherHold
	flooding
	sharedEmergency
	errand
	classes
)

var classNames = [classes]string{
	"", "ordinary", "hub", "corridor", "query", "hub query", "rush", "contested", "watched", "emergency", "delivery",
	"report", "filing to fly now", "activation", "landing", "weather hold", "flood", "emergency in the flood's client", "detour",
}

type verb uint8

const (
	queried verb = iota
	filed
	changed
	cancelled
)

const answerUnitBytes = 64

// mostLateness is the most that the 99th percentile of a load machine's lateness may be, in a run that is not void.
const mostLateness meter.Wait = 2000

func lateness(samples []sample) meter.Summary {
	late := make([]meter.Wait, len(samples))
	for i := range samples {
		late[i] = samples[i].Late
	}
	return meter.Summarize(late)
}

// sample is one request, retries included. It holds no pointer, so millions
// cost the garbage collector nothing. Its fields are exported for gob.
type sample struct {
	DueMs            int32 // since the warm-up ended
	Wait, Late       meter.Wait
	Size             uint16 // a plan's volumes, or a query's answer in answerUnitBytes
	Class            class
	Verb             verb
	Provider, Metro  uint8
	Retries          uint8
	Refused, Crosses bool
	Bursts           bool // its operator is the one whose flights a burst moves
	ViaClient        bool // it went through the Go client, as most of its kind do not
}

// measurement is what load machines saw. Those of several merge without loss.
type measurement struct {
	Samples                     []sample
	Waits                       map[string][]meter.Wait // a scenario's own timings
	Counts                      map[string]int
	Errors                      map[string]string // the first of each provider
	Lost                        []int             // providers that were killed, and are left out of the classes
	Nodes                       []meter.Usage
	Generator                   meter.Spent
	WentFirst                   bool          // the first part had a higher priority than other processes
	Proxies                     time.Duration // their processor time
	Events                      int           // that came in the timed load
	WorstLateness               meter.Wait    // the p99 of the part that was latest
	VolumesBefore, VolumesAfter int64
	Capacity                    float64 // in the scenario overload
}

func (m *measurement) addWaits(name string, waits ...meter.Wait) {
	if m.Waits == nil {
		m.Waits = map[string][]meter.Wait{}
	}
	m.Waits[name] = append(m.Waits[name], waits...)
}

func (m *measurement) addCount(name string, n int) {
	if m.Counts == nil {
		m.Counts = map[string]int{}
	}
	m.Counts[name] += n
}

func (m *measurement) merge(other *measurement) {
	m.Samples, m.Nodes, m.Lost = append(m.Samples, other.Samples...), append(m.Nodes, other.Nodes...), append(m.Lost, other.Lost...)
	for name, waits := range other.Waits {
		m.addWaits(name, waits...)
	}
	for name, n := range other.Counts {
		m.addCount(name, n)
	}
	if m.Errors == nil {
		m.Errors = map[string]string{}
	}
	maps.Copy(m.Errors, other.Errors)
	m.Generator.Add(other.Generator)
	m.Events += other.Events
	m.WorstLateness = max(m.WorstLateness, other.WorstLateness)
	m.VolumesBefore += other.VolumesBefore
	m.VolumesAfter += other.VolumesAfter
}

// Result is the outcome of a run. A wait is counted from when its request was
// due, and a failed request waits for ever, which is null in JSON.
type Result struct {
	Config
	DurationS float64 `json:"duration_s"`
	// Void says that the generator was late, so the waits say nothing of the pool. The answers are judged all the same.
	Void bool `json:"void"`
	// ClearanceP99 is the worst 99th percentile of ordinary, hub and corridor plans.
	ClearanceP99 meter.Wait `json:"clearance_p99_ms"`
	// QueryP99 is the 99th percentile of all queries.
	QueryP99 meter.Wait `json:"query_p99_ms"`
	// ReportP50 and ReportP99 are of the position reports of the peak's drones.
	ReportP50 meter.Wait `json:"report_p50_ms"`
	ReportP99 meter.Wait `json:"report_p99_ms"`
	// Failed counts failed requests and timings, except at lost providers and in a flood.
	Failed  int     `json:"failed"`
	Classes []Group `json:"classes"`
	// ViaGoClient has again those plans, queries and reports that went through the Go client itself.
	ViaGoClient []Group `json:"via_go_client,omitempty"`
	// Providers has the scenario's own classes, for each provider.
	Providers []Group `json:"providers,omitempty"`
	// Metros is for the nation, Burst and Overload for those scenarios, and Outage for PowerCut and Withheld.
	// HoldThrough runs from a weather hold's start to its last answer.
	Burst       *BurstResult      `json:"burst,omitempty"`
	Overload    *OverloadResult   `json:"overload,omitempty"`
	Outage      *Phases           `json:"outage,omitempty"`
	Metros      []MetroResult     `json:"metros,omitempty"`
	HoldThrough meter.Wait        `json:"hold_through_ms,omitempty"`
	Lost        []string          `json:"lost_providers,omitempty"`
	Errors      map[string]string `json:"first_errors,omitempty"`
	Timings     []meter.Row       `json:"timings,omitempty"`
	Counts      map[string]int    `json:"counts,omitempty"`
	Mix         Mix               `json:"mix"`

	// TypicalFiling and SlowestFilings say what the middle tenth and the slowest hundredth waited for at their nodes.
	TypicalFiling  *meter.Stages `json:"typical_filing,omitempty"`
	SlowestFilings *meter.Stages `json:"slowest_filings,omitempty"`

	NodeCores      float64       `json:"node_cores"`
	NodeMostMB     int           `json:"node_most_mb"`
	Nodes          []meter.Usage `json:"nodes"`
	GeneratorCores float64       `json:"generator_cores"`
	// WentFirst says that the generator had a higher priority than the nodes on its machine.
	WentFirst  bool    `json:"generator_went_first"`
	ProxyCores float64 `json:"proxy_cores"`
	// The generator's processor time and new memory, for each request. They include what its events cost.
	GeneratorUs    float64 `json:"generator_us_per_request"`
	GeneratorBytes float64 `json:"generator_bytes_per_request"`
	// Collections counts the generator's garbage collections, each of which delays some requests.
	Collections int `json:"generator_collections"`
	// Lateness is how long after they were due requests were sent. It is part of their waits.
	Lateness meter.Summary `json:"lateness"`
	// WorstLateness is its 99th percentile at the load machine that was latest.
	WorstLateness meter.Wait `json:"worst_lateness_p99_ms"`
	// Seconds has the peak's requests by the second in which they were due.
	Seconds []Second      `json:"seconds"`
	Check   *check.Report `json:"check"`
}

// Group describes some of a run's requests.
type Group struct {
	meter.Row
	Refused int `json:"refused"`
	Retries int `json:"retries"`
}

// Second is one second of a run.
type Second struct {
	Writes  meter.Summary `json:"writes"`
	Queries meter.Summary `json:"queries"`
}

// Mix is the peak's traffic as it turned out. Shares are from 0 to 1.
type Mix struct {
	WritesPerS      float64 `json:"writes_per_s"`
	New             float64 `json:"new"`
	Changed         float64 `json:"changed"`
	Cancelled       float64 `json:"cancelled"`
	AtHubs          float64 `json:"at_hubs"`
	Corridors       float64 `json:"corridors"`
	Refused         float64 `json:"refused"`  // of plans
	Crossing        float64 `json:"crossing"` // of cleared plans
	OrdinaryVolumes float64 `json:"ordinary_volumes"`
	CorridorVolumes float64 `json:"corridor_volumes"`
	QueriesPerS     float64 `json:"queries_per_s"`
	QueriesAtHubs   float64 `json:"queries_at_hubs"`
	AnswerKB        float64 `json:"answer_kb"`
	HubAnswerKB     float64 `json:"hub_answer_kb"`
	ReportsPerS     float64 `json:"reports_per_s"`
	EventsPerS      float64 `json:"events_per_s"`
	VolumesBefore   int64   `json:"live_volumes_before"`
	VolumesAfter    int64   `json:"live_volumes_after"`
}

// tally gathers samples.
type tally struct {
	waits            []meter.Wait
	refused, retries int
}

func (t *tally) add(s *sample) {
	t.waits = append(t.waits, s.Wait)
	t.retries += int(s.Retries)
	if s.Refused {
		t.refused++
	}
}

func (t *tally) group(name string) Group {
	return Group{meter.Row{Name: name, Summary: meter.Summarize(t.waits)}, t.refused, t.retries}
}

func summarize(config Config, providers []client.PoolProvider, m *measurement) *Result {
	r := &Result{
		Config: config, DurationS: config.Duration.Seconds(), Errors: m.Errors, Counts: m.Counts,
		Nodes: m.Nodes, Mix: mixOf(m, config.Duration.Seconds()), Void: m.WorstLateness > mostLateness, WorstLateness: m.WorstLateness,
	}
	requests := float64(max(1, len(m.Samples)))
	r.GeneratorCores, r.Collections = m.Generator.CPU.Seconds()/r.DurationS, m.Generator.Collections
	r.GeneratorUs, r.GeneratorBytes = float64(m.Generator.CPU.Microseconds())/requests, float64(m.Generator.Bytes)/requests
	r.ProxyCores, r.WentFirst = m.Proxies.Seconds()/r.DurationS, m.WentFirst
	r.NodeCores, r.NodeMostMB = meter.Total(m.Nodes)
	filings := meter.Bands{}
	for _, node := range m.Nodes {
		filings.Add(node.Bands, 1)
	}
	r.TypicalFiling, r.SlowestFilings = filings.Typical(), filings.Slowest()
	scenario, _ := findScenario(config.Scenario)
	byProvider := make([]tally, len(providers))
	surviving := make([]sample, 0, len(m.Samples))
	for i := range m.Samples {
		s := &m.Samples[i]
		if slices.Contains(scenario.byProvider, s.Class) {
			byProvider[s.Provider].add(s)
		}
		if !slices.Contains(m.Lost, int(s.Provider)) {
			surviving = append(surviving, *s)
		}
	}
	for p, provider := range providers {
		if scenario.byProvider != nil {
			r.Providers = append(r.Providers, byProvider[p].group(provider.ID))
		}
		if slices.Contains(m.Lost, p) {
			r.Lost = append(r.Lost, provider.ID)
		}
	}
	r.Lateness = lateness(m.Samples)
	r.addClasses(surviving)
	r.addSeconds(surviving)
	if config.ViaClient > 1 {
		r.addViaClient(surviving)
	}
	if config.Scenario == Nation {
		r.addMetros(surviving)
	}
	if config.Bursts() {
		r.addBurst(surviving)
	}
	if config.Scenario == Overload {
		r.addOverload(surviving, m.Capacity)
	}
	if config.Scenario == PowerCut || config.Scenario == Withheld {
		r.addOutage(surviving)
	}
	for _, name := range slices.Sorted(maps.Keys(m.Waits)) {
		row := meter.Row{Name: name, Summary: meter.Summarize(m.Waits[name])}
		r.Timings, r.Failed = append(r.Timings, row), r.Failed+row.Failed
	}
	return r
}

// addClasses keeps the peak's cancellations apart, since they are cheap and would flatter a class.
func (r *Result) addClasses(samples []sample) {
	var byClass [classes]tally
	var cancellations tally
	for i := range samples {
		if s := &samples[i]; s.Verb == cancelled && s.Class <= corridor {
			cancellations.add(s)
		} else {
			byClass[s.Class].add(s)
		}
	}
	r.QueryP99 = meter.Summarize(slices.Concat(byClass[query].waits, byClass[hubQuery].waits)).P99
	for c := ordinary; c < classes; c++ {
		g := byClass[c].group(classNames[c])
		if c <= corridor {
			r.ClearanceP99 = max(r.ClearanceP99, g.P99)
		}
		if c == report {
			r.ReportP50, r.ReportP99 = g.P50, g.P99
		}
		r.Classes = append(r.Classes, g)
	}
	r.Classes = slices.DeleteFunc(append(r.Classes, cancellations.group("cancellation")), func(g Group) bool { return g.Count == 0 })
	for _, g := range r.Classes {
		if g.Name != classNames[flooding] {
			r.Failed += g.Failed
		}
	}
}

func (r *Result) addViaClient(samples []sample) {
	var plans, queries, reports tally
	for i := range samples {
		switch s := &samples[i]; {
		case !s.ViaClient || s.Verb == cancelled:
		case s.Class <= corridor:
			plans.add(s)
		case s.Class <= hubQuery:
			queries.add(s)
		case s.Class == report:
			reports.add(s)
		}
	}
	r.ViaGoClient = slices.DeleteFunc([]Group{plans.group("plan"), queries.group("query"), reports.group("report")}, func(g Group) bool { return g.Count == 0 })
}

func (r *Result) addSeconds(samples []sample) {
	var seconds []struct{ writes, queries []meter.Wait }
	for _, s := range samples {
		at := int(s.DueMs / 1000)
		if at >= len(seconds) {
			seconds = slices.Grow(seconds, at+1-len(seconds))[:at+1]
		}
		if s.Class <= corridor {
			seconds[at].writes = append(seconds[at].writes, s.Wait)
		} else if s.Class <= hubQuery {
			seconds[at].queries = append(seconds[at].queries, s.Wait)
		}
	}
	for _, second := range seconds {
		r.Seconds = append(r.Seconds, Second{meter.Summarize(second.writes), meter.Summarize(second.queries)})
	}
}

func mixOf(m *measurement, seconds float64) Mix {
	var all, sized, size [classes]float64
	var verbs [cancelled + 1]float64
	var refused, cleared, crossing float64
	for _, s := range m.Samples {
		if all[s.Class]++; s.Class > hubQuery {
			continue
		}
		verbs[s.Verb]++
		if s.Verb == cancelled || s.Wait == meter.Forever {
			continue
		}
		sized[s.Class]++
		size[s.Class] += float64(s.Size)
		if s.Refused {
			refused++
		} else if s.Verb != queried {
			cleared++
		}
		if s.Crosses {
			crossing++
		}
	}
	per := func(part, whole float64) float64 { return part / max(1, whole) }
	writes := verbs[filed] + verbs[changed] + verbs[cancelled]
	return Mix{
		WritesPerS: writes / seconds, New: per(verbs[filed], writes), Changed: per(verbs[changed], writes),
		Cancelled: per(verbs[cancelled], writes), AtHubs: per(all[hub], writes), Corridors: per(all[corridor], writes),
		Refused: per(refused, refused+cleared), Crossing: per(crossing, cleared),
		OrdinaryVolumes: per(size[ordinary], sized[ordinary]), CorridorVolumes: per(size[corridor], sized[corridor]),
		QueriesPerS: verbs[queried] / seconds, QueriesAtHubs: per(all[hubQuery], verbs[queried]),
		AnswerKB:    per(size[query], sized[query]) * answerUnitBytes / 1000,
		HubAnswerKB: per(size[hubQuery], sized[hubQuery]) * answerUnitBytes / 1000,
		ReportsPerS: all[report] / seconds, EventsPerS: float64(m.Events) / seconds,
		VolumesBefore: m.VolumesBefore, VolumesAfter: m.VolumesAfter,
	}
}
