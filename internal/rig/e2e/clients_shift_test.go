package e2e

import (
	"context"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

func (d *dispatcher) shiftsFlights() {
	circle := d.area(0).Circle
	lng, lat := circle.Center[0], circle.Center[1]
	request := client.FlightRequest{
		Route: &client.Route{Waypoints: [][]float64{{lng, lat, 900}, {lng + 0.0001, lat, 900}}, SpeedMS: new(5.0), Depart: departure}, DelayUpToS: 600,
	}
	d.flight(order{Do: "file", ID: "elsewhere", Body: d.plan(5)})
	d.flight(order{Do: "file", ID: "first", Body: request})
	second := d.flight(order{Do: "file", ID: "second", Body: request})
	d.loseAnswer("/squall", func(*pool.Node) {})
	shift := obtain[client.Shift](d, 0, order{Do: "shift", ID: "squall", Body: client.ShiftRequest{Area: &client.Area{Circle: circle}, ByS: 30}})
	require.Len(d, shift.Done, 2)

	listed := obtain[[]client.Flight](d, 0, order{Do: "acceptedIn", Body: circle})
	require.Len(d, listed, 2)
	require.Equal(d, []any{shift.Done[1].Token, second.DelayS + 30, 0}, []any{listed[1].Token, listed[1].DelayS, len(listed[1].Volumes)})

	mission := obtain[client.Mission](d, 0, order{Do: "mission", ID: "first"})
	require.WithinDuration(d, departure.Add(30*time.Second), mission.Depart, 0)
	d.flight(order{Do: "change", ID: "first", Token: mission.Token, Body: client.FlightRequest{Route: &client.Route{File: mission.File}}})
}

func (g *goDriver) list(ctx context.Context, filter client.FlightFilter) (all []client.Flight, _ error) {
	for flight, err := range g.FlightsWhere(ctx, filter) {
		if all = append(all, flight); err != nil {
			return nil, err
		}
	}
	return all, nil
}
