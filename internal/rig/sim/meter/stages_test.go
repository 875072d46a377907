package meter

import (
	"strings"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
)

func TestTheSlowestHundredthHasItsOwnStages(t *testing.T) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(`# TYPE airpact_filings_total counter
airpact_filings_total{up_to_ms="53.8"} 995
airpact_filings_total{up_to_ms="+Inf"} 5
# TYPE airpact_filing_stage_seconds_total counter
airpact_filing_stage_seconds_total{stage="pool",up_to_ms="53.8"} 49.75
airpact_filing_stage_seconds_total{stage="leader",up_to_ms="53.8"} 39.8
airpact_filing_stage_seconds_total{stage="book",up_to_ms="+Inf"} 100
`))
	require.NoError(t, err)
	bands := readBands(families)
	require.InDelta(t, 50, bands.Typical().Ms, 1e-6)
	require.InDelta(t, 10, bands.Typical().ByStage["pool_rest"], 1e-6)
	// The slowest ten are the five that took 20 s, and five of the rest.
	require.InDelta(t, 10_025, bands.Slowest().Ms, 1e-6)
	require.InDelta(t, 10_000, bands.Slowest().ByStage["book"], 1e-6)

	bands.Add(readBands(families), -1)
	require.Nil(t, bands.Typical())
}
