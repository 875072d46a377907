package reports

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	departs = 1_800_000_000e6
	// degreeM is a degree along the equator.
	degreeM = 111_319.5
)

func eastOf(xM float64) geo.LngLat { return geo.LngLat{Lng: xM / degreeM} }

// outAndUp is a pad for a minute, and then a corridor to the east for ten.
func outAndUp(t *testing.T) *geo.Plan {
	const side = 0.0003
	west, east := eastOf(0).Lng, eastOf(1000).Lng
	p, err := geo.NewPlan([]geo.Volume{
		{RadiusM: 30, FloorM: 0, CeilingM: 60, Start: departs, End: departs + 60e6},
		{Polygon: []geo.LngLat{{Lng: west, Lat: -side}, {Lng: east, Lat: -side}, {Lng: east, Lat: side}, {Lng: west, Lat: side}}, FloorM: 40, CeilingM: 60, Start: departs + 60e6, End: departs + 660e6},
	})
	require.NoError(t, err)
	return p
}

func TestADeviationSaysWhatWasWrongAndByHowMuch(t *testing.T) {
	p := outAndUp(t)
	for _, test := range []struct {
		xM, altitudeM, atS float64
		want               client.Deviation
	}{
		{500, 72, 100, client.Deviation{Wrong: []string{"height"}, Volume: 1, AboveM: 12}},
		{500, 60, 100, client.Deviation{Wrong: []string{"height"}, Volume: 1, AboveM: 0.1}},
		{500, 35, 100, client.Deviation{Wrong: []string{"height"}, Volume: 1, BelowM: 5}},
		{500, 50, 52, client.Deviation{Wrong: []string{"time"}, Volume: 1, EarlyS: 8}},
		{500, 50, 700, client.Deviation{Wrong: []string{"time"}, Volume: 1, LateS: 40}},
		{-50, 20, 30, client.Deviation{Wrong: []string{"place"}, OutsideM: 20}},
		{1200, 70, 670, client.Deviation{Wrong: []string{"place", "height", "time"}, Volume: 1, OutsideM: 200, AboveM: 10, LateS: 10}},
	} {
		require.Equal(t, &test.want, deviationOf(p, index.Report{Point: eastOf(test.xM), AltitudeM: test.altitudeM, Time: departs + int64(test.atS*1e6)}))
	}
	require.InEpsilon(t, 5e6, deviationOf(p, index.Report{Point: eastOf(5e6), Time: departs}).OutsideM, 0.05)
}

func TestAPositionDeviatesJustIfNoVolumeHoldsIt(t *testing.T) {
	p, rng := outAndUp(t), rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		r := index.Report{Point: eastOf(rng.Float64()*1200 - 100), AltitudeM: float64(rng.IntN(80)), Time: departs + rng.Int64N(70)*10e6}
		require.Equal(t, index.VolumeAt(p, r.Point, r.AltitudeM, r.Time) != 0, deviationOf(p, r) == nil, "%+v", r)
	}
}
