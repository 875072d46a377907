package e2e

import (
	"slices"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func (d *dispatcher) registersAPad() {
	id := uuid.NewString()
	pad := client.PadRequest{Circle: client.Circle{Center: client.LngLat{-97.1, 38.6}, RadiusM: 30}, CeilingM: 60, Guests: []string{"corvid"}, Group: 3}
	obtain[any](d, 403, order{Do: "putPad", ID: id, Body: pad})
	d.flight(order{Do: "file", ID: "f", Body: d.plan(0)})

	d.token = d.providersToken
	d.startDriver()
	require.Equal(d, pad, obtain[client.Pad](d, 0, order{Do: "putPad", ID: id, Body: pad}).PadRequest)
	require.Equal(d, []client.Pad{{ID: id, Provider: "skyledger", PadRequest: pad}}, obtain[[]client.Pad](d, 0, order{Do: "pads"}))
	obtain[any](d, 0, order{Do: "deletePad", ID: id})
	require.Empty(d, obtain[[]client.Pad](d, 0, order{Do: "pads"}))

	urgent := d.plan(0)
	urgent.Priority = 100
	filed := d.flight(order{Do: "file", ID: id, Body: urgent})
	require.True(d, slices.ContainsFunc(obtain[[]client.Outranking](d, 0, order{Do: "outrankings"}), func(o client.Outranking) bool {
		return o.Latest == filed.Reservation && o.LatestTime != time.Time{}
	}))
}
