package api

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestAGrantNamesItsPadAndLayer(t *testing.T) {
	n, ctx, id := serveOne(t), t.Context(), uuid.NewString()
	from := func(lat float64) *client.Route {
		return &client.Route{
			Waypoints: [][]float64{{0.05, lat, 0}, {0.05, lat}, {0.06, lat}, {0.06, lat, 0}}, CruiseHeightsM: [][]float64{{40}, {90}},
			Above: client.AboveTakeoff, TakeoffElevationM: new(100.0), SpeedMS: new(20.0), ClimbMS: new(3.0), DescentMS: new(3.0),
			GroundElevationM: []float64{100, 100}, Depart: time.Now().Add(time.Hour).Truncate(time.Second),
		}
	}
	order := client.FlightRequest{Route: from(0), Alternatives: []client.Alternative{{Route: from(0.01)}}}
	first := file(t, n.operator, "first", order)
	require.Equal(t, &client.Choice{Pad: client.LngLat{0.05, 0}, CruiseHeightsM: []float64{40}}, first.Choice)

	low := first.Volumes[len(first.Volumes)/2]
	low.Polygon, low.Circle = nil, &client.Circle{Center: client.LngLat{0.055, 0.01}, RadiusM: 10}
	low.Start, low.End = order.Route.Depart, order.Route.Depart.Add(time.Hour)
	file(t, n.operator, "low", plan(low))
	require.NoError(t, errOf(n.owner.PutPad(ctx, id, client.PadRequest{Circle: client.Circle{Center: client.LngLat{0.05, 0.01}, RadiusM: 30}, FloorM: 100, CeilingM: 160})))

	want := &client.Choice{Route: 1, Pad: client.LngLat{0.05, 0.01}, RegisteredPad: id, Layer: 1, CruiseHeightsM: []float64{90}}
	found, err := n.operator.Check(ctx, order)
	require.NoError(t, err)
	require.Equal(t, want, found.Choice)
	require.Equal(t, want, file(t, n.operator, "second", order).Choice)
}
