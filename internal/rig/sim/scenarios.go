package sim

import (
	"context"
	"fmt"
	"strings"

	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

const (
	// Echo is the scenario whose target is no pool, so that its answers are recorded and not judged.
	Echo = "echo"
	// Nation is the scenario that has its own country and load, in place of the peak's.
	Nation = "nation"
)

// Scenario is something that happens on top of the peak.
type Scenario struct {
	Name, About   string
	corridorShare float64
	// setUp adds the scenario's own load.
	setUp func(context.Context, *Load) error
	// byProvider lists the classes that are also reported for each provider.
	byProvider []class
}

// Scenarios lists what can be run.
func Scenarios() []Scenario {
	const usual = traffic.PeakCorridorShare
	peakClasses := []class{ordinary, hub, corridor, query, hubQuery}
	return []Scenario{
		{"peak", "Larkmoor's peak alone", usual, setUpMoves, nil},
		{Nation, "40 metros and 100,000 drones, with a weather hold and a surge, in place of the peak", usual, nil, peakClasses},
		{Echo, "the peak, to a server that does no work: what the generator can send", usual, nil, nil},
		{"hub", "600 flights ask for one pad at once, with departure windows", usual, setUpRush, []class{rush}},
		{Burst, "a weather hold moves 15,000 flights in 2 s, from plain clients unless --client is given", usual, nil, nil},
		{Storm, "burst, while 4,000 drones report and the peak comes over 6,000 connections", usual, nil, nil},
		{Overload, "one provider is sent --times as many filings as it can clear, with emergencies among them", usual, setUpOverload, nil},
		{"deliveries", "two rivals file an hour of a hub's 600 round trips, as routes with alternatives", usual, setUpDeliveries, []class{roundTrip}},
		{"shift", "every 10 s, one call moves a hub's 500 round trips", usual, setUpShifts, nil},
		{"detours", "75 flights a second take a detour if they are blocked, and half meet a closure", usual, setUpDetours, []class{errand}},
		{"contested", "five providers write to one cell 10,000 times a second", usual, setUpContested, []class{contested}},
		{"corridor", "corridors are 5% of writes, some of 2,000 volumes", 0.05, nil, nil},
		{"fanout", "10,000 subscriptions on one area, over 100 streams", usual, fanout{100, 100}.setUp, nil},
		{"fanout-connections", "10,000 subscriptions on one area, a stream each", usual, fanout{1, 10}.setUp, nil},
		{"handoff", "flights are flown across boundaries", usual, setUpHandoff, nil},
		{"aloft", "drones fly late, stray, re-plan and report badly, while rivals ask for their places", usual, setUpMishaps, nil},
		{"failover", "the leader's whole provider is killed", usual, nil, peakClasses},
		{"zone", "the nodes of the leader's zone, one at each provider, fall silent for good", usual, nil, peakClasses},
		{"frozen-node", "a mirror freezes, and then a seat, while their providers' clients go on", usual, nil, peakClasses},
		{"slow-mirror", "a mirror runs for half of the time, in stalls of 50 to 500 ms", usual, nil, peakClasses},
		{"slow-seat", "a seat that does not lead stalls in the same way", usual, nil, peakClasses},
		{"slow-leader", "the leader stalls in the same way", usual, nil, peakClasses},
		{"frozen", "the leader's provider freezes, and then the next leader's", usual, nil, peakClasses},
		{"slow", "the leader's provider slows to a round trip of 160 ms", usual, nil, peakClasses},
		{"starved", "the leader's provider runs for a tenth of the time", usual, nil, peakClasses},
		{PowerCut, "every node is killed, and started again 4 s later", usual, nil, nil},
		{Withheld, "every node runs for a quarter of the time, until half of the run is over", usual, nil, nil},
		{"rolling", "every node is stopped and started in turn", usual, nil, peakClasses},
		{"empty", "a provider returns with nothing of the index, over 50 Mbit/s", usual, nil, peakClasses},
		{"handshakes", "4,000 new callers reach the leader over TLS at once, three times", usual, nil, peakClasses},
		{"restart", "a node is restarted, then restarted with an empty disk", usual, nil, nil},
		{"neighbours", "one operator is as costly as it can be, in a run for each --case", usual, setUpNeighbour, []class{ordinary, hub, corridor}},
		{"f3548", "the peak through the ASTM F3548 API", usual, nil, nil},
		{StandardHub, "16 standard clients rewrite intents that overlap at one hub, in place of the peak", usual, nil, []class{hub}},
		{"f3548-fanout", "10,000 standard subscriptions on the busiest hub", usual, setUpStandardFanout, nil},
	}
}

func findScenario(name string) (Scenario, error) {
	var names []string
	for _, s := range Scenarios() {
		if s.Name == name {
			return s, nil
		}
		names = append(names, s.Name)
	}
	return Scenario{}, fmt.Errorf("there is no scenario %q: choose from %s", name, strings.Join(names, ", "))
}
