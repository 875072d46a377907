package index

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestKnownIssueALargeEditionIsWrittenInOneOrderedStep(t *testing.T) {
	p := newPool(t)
	c := p.staging(cells(5*fewZones, 0)...)
	before := p.Cursor()
	p.must(Done, "a", c)
	written := p.Cursor() - before
	known.Issue(t, written <= fewZones, "one command wrote %d zones, while every other waited", written)
}

func TestKnownIssueAnEditionOfFewIntricateZonesEarnsNoRest(t *testing.T) {
	earnsRest := func(zones []*geo.Plan) bool {
		p := newPool(t)
		p.must(Done, "a", p.staging(zones...))
		return p.RestBefore("a", &Switch{Zones: fewZones + 1}) > 0
	}
	require.True(t, earnsRest(cells(fewZones+1, 0)))
	var intricate []*geo.Plan
	for row := range 20 {
		var parts []geo.Volume
		for column := range 200 {
			parts = append(parts, rectangle(50*float64(column), 100*float64(row), 20, 20, 0, hour))
		}
		intricate = append(intricate, plan(parts...))
	}
	known.Issue(t, earnsRest(intricate), "zones with 16,000 vertices earn no rest, although 201 circles do")
}
