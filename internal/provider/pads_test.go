package provider

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/route"
)

func TestADeliveryHasItsPadsAndNoPause(t *testing.T) {
	flights, err := route.Fly(&route.Request{
		Waypoints: [][]float64{{0, 0, 0}, {0, 0}, {0, 0.02}, {0.001, 0}, {0.001, 0, 0}}, Stops: []client.Stop{{Waypoint: 2, HoverS: 40, LowerToM: new(0.0)}},
		CruiseHeightsM: [][]float64{{40, 55}}, Depart: time.Unix(1_800_000_000, 0), SpeedMS: new(20.0), ClimbMS: new(3.0), TimeMarginS: new(2.0),
	}, nil)
	require.NoError(t, err)
	plan := flights[0].Plan
	require.Equal(t, 1, (&index.Entry{Plan: plan}).PadAt(geo.LngLat{}, 0))
	require.Equal(t, plan.Len(), (&index.Entry{Plan: plan}).PadAt(geo.LngLat{Lng: 0.001}, 0))
	require.Zero(t, (&index.Entry{Plan: plan}).PadAt(geo.LngLat{Lat: 0.02}, 0))
	begins, ends := plan.Span()
	_, until := index.Unbroken(plan, begins)
	require.Equal(t, ends, until)
}
