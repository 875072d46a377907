package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestNoLimitOfItsOwnProviderTrapsADrone(t *testing.T) {
	for name, bind := range map[string]func(*testing.T, *testNode){
		"its operator holds too much": func(t *testing.T, n *testNode) {
			file(t, n.operator, "survey", plan(around(spot(0, 4000), 1000)))
			require.NoError(t, errOf(n.owner.SetOperator(t.Context(), "@operator", client.OperatorSettings{Limits: client.Limits{HeldKm2Hours: 1}})))
		},
		"another group's pad is beneath it": func(t *testing.T, n *testNode) {
			pad := client.PadRequest{Circle: client.Circle{Center: spot(0, 540), RadiusM: 30}, FloorM: 180, CeilingM: 230, Group: 7}
			require.NoError(t, errOf(n.owner.PutPad(t.Context(), uuid.NewString(), pad)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, hover := serveOne(t), around(spot(0, 540), 2)
			hover.FloorM, hover.CeilingM = 290, 310
			file(t, n.operator, "f", plan(hover))
			require.NoError(t, errOf(n.operator.Activate(t.Context(), "f")))
			reportAt(t, n.operator, "f", spot(0, 540), 300)
			bind(t, n)
			n.cordon(t, 800)
			require.NoError(t, errOf(n.operator.Exit(t.Context(), "f", client.ExitRequest{Kind: client.WayLanding})))
		})
	}
}

func TestAnAeroplaneIsNotToldToHover(t *testing.T) {
	from, to := spot(-540, 0), spot(2000, 0)
	mission := func(vehicle int) client.Route {
		return client.Route{DurationS: new(600.0), LoiterRadiusM: new(80.0), ClimbMS: new(3.0), Finish: "hover", File: fmt.Sprintf(
			`{"fileType": "Plan", "mission": {"firmwareType": 12, "vehicleType": %d, "plannedHomePosition": [%f, %f, 240], "items": [
			{"type": "SimpleItem", "command": 22, "frame": 3, "params": [0, 0, 0, 0, %[2]f, %[3]f, 50]},
			{"type": "SimpleItem", "command": 16, "frame": 3, "params": [0, 0, 0, 0, %[4]f, %[5]f, 50]}]}}`, vehicle, from[1], from[0], to[1], to[0])}
	}
	for name, r := range map[string]client.Route{
		"a line":    {Waypoints: [][]float64{from[:], to[:]}, AltitudeM: new(300.0), Aircraft: "aeroplane"},
		"a mission": mission(1),
		"a copter":  mission(2),
	} {
		t.Run(name, func(t *testing.T) {
			n := serveOne(t)
			r.SpeedMS, r.TimeMarginS, r.Depart = new(15.0), new(300.0), time.Now()
			file(t, n.operator, "f", client.FlightRequest{Route: &r})
			require.NoError(t, errOf(n.operator.Activate(t.Context(), "f")))
			require.True(t, reportAt(t, n.operator, "f", from, 300).Conforming)
			n.cordon(t, 800)
			if _, err := n.operator.Exit(t.Context(), "f", client.ExitRequest{}); name == "a copter" {
				require.NoError(t, err)
			} else {
				require.Contains(t, failure(t, http.StatusConflict, err).Message, "aeroplane")
			}
		})
	}
}

func TestADroneOnTheGroundIsNotClearedToTakeOffInAClosure(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	onPad, climb := around(spot(0, 540), 20), around(spot(0, 540), 20)
	onPad.FloorM, onPad.CeilingM, climb.End = 290, 310, time.Now().Add(4*time.Minute)
	file(t, n.operator, "f", plan(onPad))
	require.NoError(t, errOf(n.operator.Activate(ctx, "f")))
	require.NoError(t, errOf(n.operator.ReportPosition(ctx, "f", client.Position{Point: spot(0, 540), AltitudeM: 300, Status: client.StatusGround})))
	n.cordon(t, 800)
	failure(t, http.StatusConflict, errOf(n.operator.Change(ctx, "f", "*", plan(climb))))
	reportAt(t, n.operator, "f", spot(0, 540), 305)
	require.NoError(t, errOf(n.operator.Change(ctx, "f", "*", plan(climb))))
}
