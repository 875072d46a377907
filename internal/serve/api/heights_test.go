package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/heights"
)

// Sea level is 17.1 m above the ellipsoid at the pads.
func raised(v client.Volume, floorM, ceilingM float64, datum client.Datum) client.Volume {
	v.FloorM, v.CeilingM, v.Datum = floorM, ceilingM, &datum
	return v
}

func requireHeights(t *testing.T, v client.Volume, floorM, ceilingM float64) {
	t.Helper()
	require.InDeltaSlice(t, []float64{floorM, ceilingM}, []float64{v.FloorM, v.CeilingM}, 0.15)
}

func TestHeightsAboveSeaLevelAndTheTakeOff(t *testing.T) {
	n := serveOne(t)
	takeoff := client.Datum{Above: client.AboveTakeoff, TakeoffElevationM: new(100.0)}
	request := plan(raised(pad(1), 60, 90, takeoff), raised(pad(2), 160, 190, client.Datum{Above: client.AboveSeaLevel, GeoidM: new(20.0)}), pad(3))
	request.Details = json.RawMessage(`{"volumes":[{"circle":{"center":[0,0],"radius_m":1},"floor_m":1,"ceiling_m":2}]}`)
	flight := file(t, n.operator, "f", request)
	for k, want := range [][2]float64{{175.1, 209.1}, {180, 210}, {210, 240}} {
		require.Nil(t, flight.Volumes[k].Datum)
		requireHeights(t, flight.Volumes[k], want[0], want[1])
	}

	pilot := n.operator.WithHeights(takeoff)
	shown, err := pilot.Flight(t.Context(), "f")
	require.NoError(t, err)
	require.Equal(t, &takeoff, shown.Volumes[0].Datum)
	requireHeights(t, shown.Volumes[0], 60, 90)
	require.JSONEq(t, string(request.Details), string(shown.Details))
	blocked := failure(t, http.StatusConflict, errOf(pilot.File(t.Context(), "g", plan(pad(3)))))
	requireHeights(t, blocked.Conflicts[0].Volumes[len(blocked.Conflicts[0].Volumes)-1], 94.9, 120.9)

	for ceilingM, want := range map[float64]int{50: 0, 65: 1} {
		found, err := pilot.Query(t.Context(), client.Area{Circle: pad(1).Circle, CeilingM: &ceilingM, Datum: &takeoff})
		require.NoError(t, err)
		require.Len(t, found.Reservations, want)
	}

	// An answer is never refused for want of the ground, since its write may have been made.
	shown, err = n.operator.WithHeights(client.Datum{Above: client.AboveGround}).Flight(t.Context(), "f")
	require.NoError(t, err)
	require.Equal(t, raised(pad(3), 210, 240, client.Datum{Above: client.AboveEllipsoid}), shown.Volumes[2])
	lacking := n.operator.WithHeights(client.Datum{Above: client.AboveTakeoff})
	require.Equal(t, "takeoff_elevation_m", failure(t, http.StatusBadRequest, errOf(lacking.File(t.Context(), "h", plan(pad(5))))).Field)
	failure(t, http.StatusNotFound, errOf(n.operator.Flight(t.Context(), "h")))

	for field, datum := range map[string]client.Datum{
		"volumes[0].ground_elevation_m": {Above: client.AboveGround}, "volumes[0].geoid_m": {GeoidM: new(20.0)},
		"volumes": {Above: client.AboveEllipsoid, GroundM: []float64{300, 310}},
	} {
		require.Equal(t, field, failure(t, http.StatusBadRequest, errOf(n.operator.Check(t.Context(), plan(raised(pad(5), 60, 90, datum))))).Field)
	}
}

func TestHeightsAboveTheProvidersTiles(t *testing.T) {
	// The ground is 256 m above sea level, and 512 m along a ridge at 0.1° east.
	row, dir := bytes.Repeat([]byte{1, 0}, 1201), t.TempDir()
	row[2*120] = 2
	require.NoError(t, os.WriteFile(filepath.Join(dir, "N00E000.hgt"), bytes.Repeat(row, 1201), 0o600))
	terrain, err := heights.OpenTerrain(dir, 3)
	require.NoError(t, err)
	n := serve(t, providertest.New(t, providertest.Options{}), "alpha-1", func(c *Config) { c.Terrain = terrain })

	require.Contains(t, failure(t, http.StatusBadRequest, errOf(n.operator.File(t.Context(), "f", plan(pad(1))))).Message, "beneath the ground")
	ground := client.Datum{Above: client.AboveGround}
	requireHeights(t, file(t, n.operator, "f", plan(raised(pad(1), 60, 90, ground))).Volumes[0], 328.1, 368.1)
	shown, err := n.operator.WithHeights(ground).Flight(t.Context(), "f")
	require.NoError(t, err)
	requireHeights(t, shown.Volumes[0], 60, 90)

	route := &client.Route{Waypoints: [][]float64{{0.05, 0.02, 60}, {0.15, 0.02, 60}}, Depart: departure, SpeedMS: new(20.0)}
	require.Contains(t, failure(t, http.StatusBadRequest, errOf(n.operator.RouteVolumes(t.Context(), route))).Message, "beneath the ground")
	route.Above = client.AboveGround
	require.Contains(t, failure(t, http.StatusBadRequest, errOf(n.operator.RouteVolumes(t.Context(), route))).Message, "set climb_m_s")
	route.ClimbMS, route.TakesOff, route.Lands = new(3.0), new(false), new(false)
	made, err := n.operator.RouteVolumes(t.Context(), route)
	require.NoError(t, err)
	for _, v := range made.Volumes {
		requireHeights(t, v, 318, map[bool]float64{false: 348.1, true: 604.1}[v.Polygon[0][0] < 0.1009 && v.Polygon[1][0] > 0.0991])
	}
}

func TestAFlightThatIsShownAndSentBackHoldsTheSameSky(t *testing.T) {
	n := serveOne(t)
	ground := client.Datum{Above: client.AboveGround, GroundElevationM: []float64{80, 120}}
	held := file(t, n.operator, "f", plan(raised(pad(1), 40, 60, ground), pad(2)))
	for _, view := range []client.Datum{ground, {Above: client.AboveSeaLevel}, {Above: client.AboveTakeoff, TakeoffElevationM: new(100.0)}} {
		shown, err := n.operator.WithHeights(view).Flight(t.Context(), "f")
		require.NoError(t, err)
		if view.Above == client.AboveGround {
			requireHeights(t, shown.Volumes[0], 40, 60)
			require.Equal(t, client.AboveEllipsoid, shown.Volumes[1].Above, "it has no height above the ground all over")
		}
		back, err := n.operator.Change(t.Context(), "f", shown.Token, plan(shown.Volumes...))
		require.NoError(t, err)
		require.Equal(t, held.Volumes, back.Volumes, view.Above)
	}
}

func TestADelayedFlightArrivesLater(t *testing.T) {
	n := serveOne(t)
	route := &client.Route{Waypoints: [][]float64{{0.05, 0, 220}, {0.05, 0.018, 220}}, Above: client.AboveEllipsoid, GroundM: []float64{70, 70}, Depart: departure, SpeedMS: new(19.9)}
	file(t, n.operator, "first", plan(pad(0)))
	flight := file(t, n.operator, "second", client.FlightRequest{Route: route, DelayUpToS: 3600})
	require.InDelta(t, 630, flight.DelayS, 0.01)
	require.Len(t, flight.Arrivals, 2)
	require.WithinDuration(t, departure.Add(735*time.Second), flight.Arrivals[1].Expected, time.Second)
}

func TestARoutesListsAreBounded(t *testing.T) {
	n := serveOne(t)
	for field, route := range map[string]string{
		"route.waypoints":    `"waypoints":[` + strings.Repeat("[],", 1<<20) + "[]]",
		"route.waypoints[0]": `"waypoints":[[` + strings.Repeat("0,", 1<<20) + "0]]",
		"route.stops":        `"stops":[` + strings.Repeat(`{"waypoint":0},`, 1<<17) + "{}]",
		"route.ground_m[1]":  `"ground_m":[1,null]`,
	} {
		err := n.operator.Do(t.Context(), client.Request{Method: http.MethodPost, Path: "/v1/route", Body: []byte(`{"route":{` + route + "}}")}, nil)
		require.Equal(t, field, failure(t, http.StatusBadRequest, err).Field)
	}
}

// Sea level differs by metres across a wide area, and no flight may be listed for that.
func TestAQueryAboveSeaLevelListsWhatHoldsThoseHeights(t *testing.T) {
	n, sea := serveOne(t), client.Datum{Above: client.AboveSeaLevel}
	var inside []string
	for number, floorM := range []float64{200, 278, 281, 313, 315, 318} { // Each holds from 2 m lower, to 22 m higher.
		f := file(t, n.operator, fmt.Sprint("f", number), plan(raised(pad(number), floorM, floorM+20, sea)))
		if floorM == 281 || floorM == 313 {
			inside = append(inside, f.Reservation)
		}
	}
	wide := client.Area{Polygon: []client.LngLat{{-3, -3}, {3, -3}, {3, 3}, {-3, 3}}, FloorM: new(301.0), CeilingM: new(312.0), Datum: &sea}
	elsewhere := client.Area{Circle: &client.Circle{Center: client.LngLat{5, 5}, RadiusM: 100}}
	for _, areas := range [][]client.Area{{wide}, {elsewhere, wide}} {
		found, err := n.operator.QueryAreas(t.Context(), areas[0], areas[1:]...)
		require.NoError(t, err)
		var listed []string
		for _, r := range found.Reservations {
			listed = append(listed, r.ID)
		}
		require.ElementsMatch(t, inside, listed)
	}
}

func TestAStopNamesItsWaypoint(t *testing.T) {
	for _, stop := range []string{`{"waypoint": null, "hover_s": 5}`, `{"hover_s": 5}`} {
		var in struct {
			Route *routeInput `json:"route"`
		}
		require.ErrorContains(t, decodeJSON([]byte(`{"route": {"stops": [`+stop+`]}}`), &in), "route.stops[0].waypoint: must be a number")
	}
}
