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

func TestOnlyADroneInTheAirMayLandOnUnknownGround(t *testing.T) {
	const hop = "QGC WPL 110\n0 1 0 16 0 0 0 0 38.7 -97.2 400 1\n1 0 3 22 0 0 0 0 0 0 60 1\n2 0 3 21 0 0 0 0 38.7 -97.19 0 1\n"
	n, depart := serveOne(t), time.Now().UTC().Format(time.RFC3339)
	var flight client.Flight
	put := func(more string) error {
		body := fmt.Appendf(nil, `{"route":{"file":%q,"aircraft":"copter","speed_m_s":10,"climb_m_s":2,"depart":%q%s}}`, hop, depart, more)
		return n.operator.Do(t.Context(), client.Request{Method: http.MethodPut, Path: "/v1/flights/hop", Body: body, IfMatch: flight.Token}, &flight)
	}
	require.Contains(t, failure(t, http.StatusBadRequest, put("")).Message, "ground_elevation_m")
	require.NoError(t, put(`,"ground_elevation_m":[390,400]`))
	failure(t, http.StatusBadRequest, put(""))
	require.NoError(t, n.operator.Do(t.Context(), client.Request{Method: http.MethodPost, Path: "/v1/flights/hop/activate"}, &flight))
	require.NoError(t, put(""))
	lowestM := flight.Volumes[0].FloorM
	for _, v := range flight.Volumes {
		lowestM = min(lowestM, v.FloorM)
	}
	require.Less(t, lowestM, 250.0)
}

func lineAt(heightM float64, above string) client.FlightRequest {
	return client.FlightRequest{Route: &client.Route{
		Waypoints: [][]float64{{0.05, 0, heightM}, {0.06, 0, heightM}}, Above: above, Depart: departure, SpeedMS: new(20.0),
	}}
}

// An earlier release granted a route with no `above` the volumes that "ellipsoid" gets now, and kept no route.
func TestARepeatOfAGrantedFilingIsNotRefusedForADoubt(t *testing.T) {
	for name, ends := range map[string]*bool{"the default ends": nil, "aloft at both ends": new(false)} {
		t.Run(name, func(t *testing.T) {
			n := serveOne(t)
			lineAt := func(heightM float64, above string) client.FlightRequest {
				line := lineAt(heightM, above)
				line.Route.TakesOff, line.Route.Lands = ends, ends
				if ends == nil {
					line.Route.GroundM = []float64{150, 160}
				}
				return line
			}
			require.Contains(t, failure(t, http.StatusBadRequest, errOf(n.operator.File(t.Context(), "f", lineAt(220, "")))).Message, "set above")
			failure(t, http.StatusBadRequest, errOf(n.operator.Check(t.Context(), lineAt(220, ""))))
			made, err := n.operator.RouteVolumes(t.Context(), lineAt(220, client.AboveEllipsoid).Route)
			require.NoError(t, err)
			granted := file(t, n.operator, "f", plan(made.Volumes...))
			repeated := file(t, n.operator, "f", lineAt(220, ""))
			repeated.Choice, repeated.Arrivals = nil, nil // Only a route has them.
			require.Equal(t, granted, repeated)
			failure(t, http.StatusBadRequest, errOf(n.operator.Change(t.Context(), "f", granted.Token, lineAt(230, ""))))
		})
	}
}

// The drone flies 60 m above ground that is 400 m above the sea, which is 17 m above the ellipsoid here.
func TestADroneInTheAirIsClearedForEveryReadingOfDoubtfulHeights(t *testing.T) {
	for name, test := range map[string]struct {
		spoil  func(*client.Route)
		meantM float64
	}{
		"above the sea, unsaid":      {func(r *client.Route) { *r = *lineAt(520, "").Route }, 537},
		"above the ground, unsaid":   {func(r *client.Route) { *r = *lineAt(110, "").Route }, 527},
		"above the take-off, unsaid": {func(r *client.Route) { *r = *lineAt(110, "").Route; r.TakeoffElevationM = new(400.0) }, 527},
		"beneath the ground":         {func(r *client.Route) { *r = *lineAt(110, "sea_level").Route; r.GroundElevationM = []float64{400, 400} }, 527},
		"a take-off in feet": {func(r *client.Route) {
			*r = *lineAt(110, "takeoff").Route
			r.TakeoffElevationM, r.GroundElevationM = new(1312.0), []float64{400, 400}
		}, 527},
	} {
		t.Run(name, func(t *testing.T) {
			n, route := serveOne(t), lineAt(460, client.AboveSeaLevel)
			depart := time.Now()
			route.Route.Depart, route.Route.GroundElevationM = depart, []float64{400, 400}
			file(t, n.operator, "f", route)
			flying, err := n.operator.Activate(t.Context(), "f")
			require.NoError(t, err)

			test.spoil(route.Route)
			route.Route.Depart = depart
			failure(t, http.StatusBadRequest, errOf(n.operator.File(t.Context(), "grounded", route)))
			failure(t, http.StatusBadRequest, errOf(n.operator.RouteVolumes(t.Context(), route.Route)))
			changed, err := n.operator.Change(t.Context(), "f", flying.Token, route)
			require.NoError(t, err)
			for _, v := range changed.Volumes {
				require.Less(t, v.FloorM, 477.0, "where the drone is")
				require.Greater(t, v.CeilingM, test.meantM)
			}
			again, err := n.operator.Change(t.Context(), "f", flying.Token, route)
			require.NoError(t, err)
			require.Equal(t, changed.Token, again.Token)
			anew, err := n.operator.Change(t.Context(), "f", changed.Token, route)
			require.NoError(t, err)
			require.Greater(t, anew.Volumes[0].CeilingM, test.meantM)
		})
	}
}

func TestAnActivatedFlightHoldsItsClimbWhileItMayStandOnItsPad(t *testing.T) {
	n, route := serveOne(t), lineAt(460, client.AboveEllipsoid)
	route.Route.Depart, route.Route.GroundM = time.Now(), []float64{300, 320}
	require.InDelta(t, 290, file(t, n.operator, "f", route).Volumes[0].FloorM, 0.2)
	flying, err := n.operator.Activate(t.Context(), "f")
	require.NoError(t, err)
	change := func() *client.Flight {
		changed, err := n.operator.Change(t.Context(), "f", flying.Token, route)
		require.NoError(t, err)
		again, err := n.operator.Change(t.Context(), "f", flying.Token, route)
		require.NoError(t, err)
		require.Equal(t, changed.Token, again.Token)
		flying = changed
		return changed
	}
	route.Route.Waypoints[1][1] = 0.01
	require.InDelta(t, 290, change().Volumes[0].FloorM, 0.2)
	route.Route.Waypoints[0][0] += 0.001
	require.InDelta(t, 450, change().Volumes[0].FloorM, 0.2, "away from its pad, it is given no climb that it did not ask for")
	route.Route.Waypoints[1][1], route.Route.GroundM = 0.02, nil
	volumes := change().Volumes
	require.InDelta(t, 450, volumes[0].FloorM, 0.2)
	require.Less(t, volumes[len(volumes)-1].FloorM, -420.0, "it may land on the lowest ground on Earth")
}

// overAValley goes from one longitude to another, 40 m above a take-off that is 100 m above the lowest ground.
func overAValley(from, to float64, depart time.Time) client.FlightRequest {
	return client.FlightRequest{Route: &client.Route{
		Waypoints: [][]float64{{from, 0, 40}, {to, 0, 40}}, Above: client.AboveTakeoff, HomeAltitudeM: new(400.0), GroundM: []float64{300, 405},
		TakesOff: new(true), Lands: new(true), SpeedMS: new(15.0), ClimbMS: new(3.0), Depart: depart,
	}}
}

func TestADroneThatStandsAtItsCustomerIsNotAtItsTakeOff(t *testing.T) {
	n, now := serveOne(t), time.Now()
	file(t, n.operator, "f", overAValley(0.05, 0.059, now.Add(-150*time.Second)))
	_, err := n.operator.Activate(t.Context(), "f")
	require.NoError(t, err)
	_, err = n.operator.ReportPosition(t.Context(), "f", client.Position{Point: client.LngLat{0.059, 0}, AltitudeM: 320, Time: now, Status: "ground"})
	require.NoError(t, err)
	standing, err := n.operator.Flight(t.Context(), "f")
	require.NoError(t, err)
	back, err := n.operator.Change(t.Context(), "f", standing.Token, overAValley(0.059, 0.05, now))
	require.NoError(t, err)
	require.Less(t, back.Volumes[0].FloorM, 300.0)
}

func TestADetourFromACustomerHoldsItsClimbFromTheValley(t *testing.T) {
	n, now, ctx := serveWithRoutes(t), time.Now(), t.Context()
	file(t, n.operator, "f", overAValley(0.05, 0.059, now.Add(-150*time.Second)))
	require.NoError(t, errOf(n.operator.Activate(ctx, "f")))
	require.NoError(t, errOf(n.operator.ReportPosition(ctx, "f", client.Position{Point: client.LngLat{0.059, 0}, AltitudeM: 320, Time: now, Status: "ground"})))
	closure := client.Volume{Circle: &client.Circle{Center: client.LngLat{0.064, 0}, RadiusM: 100}, FloorM: 0, CeilingM: 1000, Start: now, End: now.Add(time.Hour)}
	require.NoError(t, errOf(n.owner.PutRestriction(ctx, uuid.NewString(), "", client.RestrictionRequest{Volumes: []client.Volume{closure}})))
	standing, err := n.operator.Flight(ctx, "f")
	require.NoError(t, err)
	onward := overAValley(0.059, 0.069, now.Add(time.Minute))
	onward.Detour = &client.DetourRequest{ExtraM: 1000, Take: true}
	for range 2 { // The second is a repeat.
		round, err := n.operator.Change(ctx, "f", standing.Token, onward)
		require.NoError(t, err)
		require.NotNil(t, round.Detour)
		require.Less(t, round.Volumes[0].FloorM, 300.0)
	}
}
