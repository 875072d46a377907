package meter

// This file reads what the nodes' filings waited for, and gives it for the typical filing and for the slowest hundredth.

import (
	"maps"
	"slices"
	"strconv"

	dto "github.com/prometheus/client_model/go"
)

// Bands holds filings by the upper end, in ms, of the band of their whole wait at the node.
type Bands map[float64]Band

// Band is some filings, and the seconds that they spent in each stage in all.
type Band struct {
	Filings float64
	Seconds map[string]float64
}

// StageNames are stages that add up to a filing's whole wait at its node, in the order in which a table gives them.
// The node's stage "pool" holds the next three after "admission", and "pool_rest" is what is left of it.
var StageNames = []string{"admission", "leader", "disk", "applying", "pool_rest", "pool_behind", "book", "other"}

// Stages is the mean wait of some filings at their node, in ms, and how that divides.
type Stages struct {
	Ms      float64            `json:"ms"`
	ByStage map[string]float64 `json:"by_stage_ms"`
}

func readBands(families map[string]*dto.MetricFamily) Bands {
	bands := Bands{}
	for _, metric := range slices.Concat(families["airpact_filings_total"].GetMetric(), families["airpact_filing_stage_seconds_total"].GetMetric()) {
		labels := map[string]string{}
		for _, label := range metric.GetLabel() {
			labels[label.GetName()] = label.GetValue()
		}
		upTo, _ := strconv.ParseFloat(labels["up_to_ms"], 64) // The node wrote it with FormatFloat.
		value := metric.GetCounter().GetValue()
		band := Band{Filings: value}
		if stage, ok := labels["stage"]; ok {
			band = Band{Seconds: map[string]float64{stage: value}}
		}
		bands.Add(Bands{upTo: band}, 1)
	}
	return bands
}

// Add adds so many times the other bands.
func (b Bands) Add(other Bands, times float64) {
	for upTo, theirs := range other {
		ours, ok := b[upTo]
		if !ok {
			ours.Seconds = map[string]float64{}
		}
		ours.Filings += times * theirs.Filings
		for stage, seconds := range theirs.Seconds {
			ours.Seconds[stage] += times * seconds
		}
		b[upTo] = ours
	}
}

// Typical describes the middle tenth of the filings. It is nil if there were none.
func (b Bands) Typical() *Stages { return b.between(0.45, 0.55) }

// Slowest describes the slowest hundredth of the filings. It is nil if there were none.
func (b Bands) Slowest() *Stages { return b.between(0.99, 1) }

// between describes the filings between two quantiles. A band that lies partly there counts in proportion.
func (b Bands) between(from, to float64) *Stages {
	var all, quicker float64
	for _, band := range b {
		all += band.Filings
	}
	if all == 0 {
		return nil
	}
	ms := map[string]float64{}
	for _, upTo := range slices.Sorted(maps.Keys(b)) {
		band := b[upTo]
		if inside := min(quicker+band.Filings, to*all) - max(quicker, from*all); inside > 0 {
			for stage, seconds := range band.Seconds {
				ms[stage] += 1000 * seconds * inside / band.Filings / ((to - from) * all)
			}
		}
		quicker += band.Filings
	}
	ms["pool_rest"] = max(0, ms["pool"]-ms["leader"]-ms["disk"]-ms["applying"])
	delete(ms, "pool")
	stages := &Stages{ByStage: ms}
	for _, name := range StageNames {
		stages.Ms += ms[name]
	}
	return stages
}
