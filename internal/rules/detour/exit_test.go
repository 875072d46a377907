package detour

import (
	"fmt"
	"testing"
	"time"

	"github.com/golang/geo/r2"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route"
)

// outAndHome is a mission from a home at 400 m, which only its file gives.
func outAndHome(fences string) *client.Route {
	const plan = `{"fileType": "Plan", "version": 1, "geoFence": {"version": 2, "polygons": [], "circles": [%s]},
	"mission": {"version": 2, "firmwareType": 3, "vehicleType": 2, "plannedHomePosition": [0.5, 0.5, 400], "items": [
		{"type": "SimpleItem", "autoContinue": true, "command": 22, "frame": 3, "params": [0, 0, 0, null, 0.5, 0.5, 60]},
		{"type": "SimpleItem", "autoContinue": true, "command": 16, "frame": 3, "params": [0, 0, 0, null, 0.5, 0.508, 60]},
		{"type": "SimpleItem", "autoContinue": true, "command": 20, "frame": 2, "params": [0, 0, 0, 0, 0, 0, 0]}]}}`
	return &client.Route{File: fmt.Sprintf(plan, fences), ReturnAltitudeM: new(60.0), GeoidM: new(0.0)}
}

// firstWayOut catches a drone over (0.5, 0.5), in a closure whose nearest edge is 300 m to the west.
func firstWayOut(t *testing.T, r *client.Route, altitudeM float64) (kind string, end r2.Point) {
	t.Helper()
	at, now := geo.LngLat{Lng: 0.5, Lat: 0.5}, time.Date(2027, 3, 1, 17, 0, 0, 0, time.UTC)
	r.Depart, r.SpeedMS, r.ClimbMS = now, new(10.0), new(3.0)
	flights, err := route.Fly((*route.Request)(r), nil)
	require.NoError(t, err)
	chart := route.NewChart(at)
	closure, err := geo.NewPlan([]geo.Volume{{
		Center: chart.Position(r2.Point{X: 500}), RadiusM: 800, CeilingM: 2000, Start: now.UnixMicro(), End: now.Add(time.Hour).UnixMicro(),
	}})
	require.NoError(t, err)
	caught := Caught{At: at, AltitudeM: altitudeM, Now: now, Plan: flights[0].Plan, Route: r, Closures: []*geo.Plan{closure}}
	for way := range caught.WaysOut(geo.NewMeter(workLimit)) {
		last := way.Waypoints[len(way.Waypoints)-1]
		return way.Kind, chart.Point(geo.LngLat{Lng: last[0], Lat: last[1]})
	}
	return "", r2.Point{}
}

func TestNoExitIsFlownJustAboveTheRoutesPad(t *testing.T) {
	line := &client.Route{Above: client.AboveEllipsoid, Waypoints: [][]float64{{0.5, 0.5, 400}, {0.5, 0.5, 460}, {0.508, 0.5, 460}, {0.508, 0.5, 440}}}
	for name, r := range map[string]*client.Route{"mission": outAndHome(""), "line": line} {
		for altitudeM, want := range map[float64]string{404: client.WayLanding, 430: client.WayExit} {
			kind, _ := firstWayOut(t, r, altitudeM)
			require.Equal(t, want, kind, "%s at %v m", name, altitudeM)
		}
	}
}

func TestAnExitKeepsTheMissionsFences(t *testing.T) {
	const fence = `{"version": 1, "inclusion": %v, "circle": {"center": [0.5, %v], "radius": %v}}`
	kind, end := firstWayOut(t, outAndHome(fmt.Sprintf(fence, false, 0.4982, 100)), 450)
	require.Equal(t, client.WayExit, kind)
	require.Greater(t, max(end.Y, -end.Y), end.Norm()/2, "the fence hides 30 degrees to each side of the shortest way")

	kind, end = firstWayOut(t, outAndHome(fmt.Sprintf(fence, true, 0.5, 2000)), 450)
	require.Equal(t, client.WayExit, kind)
	require.InDelta(t, -355, end.X, 10)

	kind, _ = firstWayOut(t, outAndHome(fmt.Sprintf(fence, true, 0.5045, 700)), 450)
	require.Equal(t, client.WayLanding, kind, "all that is inside the fence is closed")
}
