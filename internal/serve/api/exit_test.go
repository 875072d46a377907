package api

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

// spot is so many metres east and north of the middle of the closure in these tests.
func spot(eastM, northM float64) client.LngLat {
	at := geo.LngLat{Lng: 0.05, Lat: 0.05}.Facing(0).At(northM, eastM)
	return client.LngLat{at.Lng, at.Lat}
}

// eastbound flies a drone on a line through that closure, and reports it at a spot on the line.
func eastbound(t testing.TB, c *client.Client, id string, eastM, northM float64) *client.Flight {
	from, to := spot(-2000, northM), spot(2000, northM)
	file(t, c, id, client.FlightRequest{Details: []byte(`{"parcel":7}`), Route: &client.Route{
		Waypoints: [][]float64{from[:], to[:]}, AltitudeM: new(300.0), SpeedMS: new(15.0), TimeMarginS: new(90.0),
		Depart: time.Now().Add(-time.Duration(eastM+2000) * time.Second / 15),
	}})
	flight, err := c.Activate(t.Context(), id)
	require.NoError(t, err)
	require.True(t, reportAt(t, c, id, spot(eastM, northM), 300).Conforming)
	return flight
}

func reportAt(t testing.TB, c *client.Client, id string, at client.LngLat, altitudeM float64) *client.PositionResult {
	result, err := c.ReportPosition(t.Context(), id, client.Position{Point: at, AltitudeM: altitudeM})
	require.NoError(t, err)
	return result
}

func around(at client.LngLat, radiusM float64) client.Volume {
	return client.Volume{Circle: &client.Circle{Center: at, RadiusM: radiusM}, CeilingM: 900, Start: time.Now().Add(-time.Minute), End: time.Now().Add(time.Hour)}
}

func (n *testNode) cordon(t testing.TB, radiusM float64) string {
	id := uuid.NewString()
	require.NoError(t, errOf(n.owner.PutRestriction(t.Context(), id, "", client.RestrictionRequest{Volumes: []client.Volume{around(spot(0, 0), radiusM)}})))
	return id
}

func TestACaughtDroneIsOfferedTheShortestExitAndTakesItInOneCall(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	before := eastbound(t, n.operator, "f", -540, 0)
	stream, err := n.operator.Events(ctx, client.EventOptions{Flights: true})
	require.NoError(t, err)
	defer stream.Close()
	closure := n.cordon(t, 800)
	status := func() string {
		inside, err := n.owner.Inside(ctx, closure)
		require.NoError(t, err)
		require.Len(t, inside, 1)
		require.Equal(t, before.Reservation, inside[0].Reservation)
		return inside[0].Status
	}
	require.Equal(t, client.InsideCaught, status())

	event, err := stream.Next()
	require.NoError(t, err)
	require.Len(t, event.Flight.Flags, 1)
	dry, err := n.operator.Exit(ctx, "f", client.ExitRequest{DryRun: true})
	require.NoError(t, err)
	offer := dry.WayOut
	require.Equal(t, []any{client.WayExit, false, 15.0, before.Token}, []any{offer.Kind, offer.Taken, offer.SpeedMS, dry.Token})
	require.InDelta(t, 260+50, offer.DistanceM, 12, "to the edge, and clear of it")
	read, err := n.operator.Flight(ctx, "f")
	require.NoError(t, err)
	for _, shown := range []*client.WayOut{read.WayOut, event.Flight.WayOut} {
		if shown != nil { // A starved node leaves it out. TestAFlagComesWithItsWayOut waits for it.
			require.Equal(t, offer, shown)
		}
	}

	taken, err := n.operator.Exit(ctx, "f", client.ExitRequest{})
	require.NoError(t, err)
	offer.Taken = true
	require.Equal(t, offer, taken.WayOut)
	require.NotEqual(t, before.Token, taken.Token)
	require.Equal(t, client.InsideLeaving, status())
	again, err := n.operator.Exit(ctx, "f", client.ExitRequest{})
	require.NoError(t, err)
	require.Equal(t, []any{taken.Token, offer}, []any{again.Token, again.WayOut}, "a repeat changes nothing")
	require.JSONEq(t, `{"parcel":7}`, string(again.Details))
	require.True(t, reportAt(t, n.operator, "f", spot(-600, 0), 300).Conforming)
}

func TestAFlagComesWithItsWayOut(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	eastbound(t, n.operator, "f", -540, 0)
	n.cordon(t, 800)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		read, err := n.operator.Flight(ctx, "f")
		require.NoError(t, err)
		require.NotNil(t, read.WayOut)
		stream, err := n.operator.Events(ctx, client.EventOptions{Flights: true})
		require.NoError(t, err)
		defer stream.Close()
		event, err := stream.Next()
		require.NoError(t, err)
		require.Equal(t, read.WayOut, event.Flight.WayOut)
	}, time.Minute, 10*time.Millisecond)
}

func TestAWayOutKeepsClearOfOtherFlights(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	urgent := plan(around(spot(0, 540), 30)) // It could outrank the flight that is in its way.
	urgent.Priority = 100
	file(t, n.emergency, "f", urgent)
	require.NoError(t, errOf(n.emergency.Activate(ctx, "f")))
	reportAt(t, n.emergency, "f", spot(0, 540), 450)
	file(t, n.operator, "in-the-way", plan(around(spot(0, 800), 60)))
	n.cordon(t, 800)
	taken, err := n.emergency.Exit(ctx, "f", client.ExitRequest{})
	require.NoError(t, err)
	require.Empty(t, taken.Outranks)
	require.Equal(t, client.WayExit, taken.WayOut.Kind)
	require.Greater(t, taken.WayOut.DistanceM, 322.0)
	require.Less(t, taken.WayOut.DistanceM, 400.0)
}

func TestADroneWithNoExitLandsAndOneWithNeitherKeepsItsPlan(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	before := eastbound(t, n.operator, "f", 0, 0)
	beneath := around(spot(0, 0), 100)
	beneath.CeilingM = 250
	file(t, n.operator, "beneath", plan(beneath))
	n.cordon(t, 8000)
	require.Equal(t, "no_way_out", failure(t, http.StatusConflict, errOf(n.operator.Exit(ctx, "f", client.ExitRequest{}))).Code)
	read, err := n.operator.Flight(ctx, "f")
	require.NoError(t, err)
	require.Equal(t, before.Token, read.Token)
	require.Nil(t, read.WayOut)

	require.NoError(t, errOf(n.operator.Cancel(ctx, "beneath")))
	require.Equal(t, "no_way_out", failure(t, http.StatusConflict, errOf(n.operator.Exit(ctx, "f", client.ExitRequest{Kind: client.WayExit}))).Code)
	landing, err := n.operator.Exit(ctx, "f", client.ExitRequest{ClimbMS: new(1.0)})
	require.NoError(t, err)
	require.Equal(t, client.WayLanding, landing.WayOut.Kind)
	require.True(t, reportAt(t, n.operator, "f", spot(0, 0), 260).Conforming)
}

func TestDronesThatOneClosureCatchesAllGetOut(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	for i := range 8 {
		eastbound(t, n.operator, fmt.Sprint("f", i), -500, float64(i*140-500))
	}
	n.cordon(t, 800)
	var leaving sync.WaitGroup
	for i := range 8 {
		leaving.Go(func() { assert.NoError(t, errOf(n.operator.Exit(ctx, fmt.Sprint("f", i), client.ExitRequest{}))) })
	}
	leaving.Wait()
}

func TestAClosureThatGrowsOverAnExitGivesANewOne(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	eastbound(t, n.operator, "f", -540, 0)
	closure := n.cordon(t, 800)
	require.NoError(t, errOf(n.operator.Exit(ctx, "f", client.ExitRequest{})))
	require.NoError(t, errOf(n.owner.PutRestriction(ctx, closure, "*", client.RestrictionRequest{Volumes: []client.Volume{around(spot(0, 0), 2000)}})))
	longer, err := n.operator.Exit(ctx, "f", client.ExitRequest{})
	require.NoError(t, err)
	require.InDelta(t, 1460+50, longer.WayOut.DistanceM, 40)
}

func TestAnExitIsRefusedClearly(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	inside := eastbound(t, n.operator, "inside", -540, 0)
	eastbound(t, n.operator, "approaching", -1800, 200)
	file(t, n.operator, "parked", plan(around(spot(0, 400), 30)))
	eastbound(t, n.operator, "ended", -540, -200)
	require.NoError(t, errOf(n.operator.End(ctx, "ended")))
	closure := n.cordon(t, 800)
	exit := func(id, token string, body any) error {
		return n.operator.Do(ctx, client.Request{Method: http.MethodPost, Path: "/v1/flights/" + id + "/exit", IfMatch: token, Body: body}, nil)
	}
	for _, id := range []string{"approaching", "parked"} {
		require.Equal(t, "not_caught", failure(t, http.StatusConflict, exit(id, "", nil)).Code)
	}
	failure(t, http.StatusGone, exit("ended", "", nil))
	failure(t, http.StatusNotFound, exit("unknown", "", nil))
	failure(t, http.StatusPreconditionFailed, exit("inside", "stale", nil))
	for field, value := range map[string]any{"kind": "through", "speed_m_s": 0, "climb_m_s": 1e9, "volumes": 1} {
		require.Equal(t, field, failure(t, http.StatusBadRequest, exit("inside", "", map[string]any{field: value})).Field)
	}
	for range 2 {
		require.NoError(t, exit("inside", inside.Token, nil))
	}

	listed, err := n.owner.Inside(ctx, closure)
	require.NoError(t, err)
	require.Len(t, listed, 1)
	failure(t, http.StatusForbidden, errOf(n.operator.Inside(ctx, closure)))
	failure(t, http.StatusNotFound, errOf(n.owner.Inside(ctx, inside.Reservation)))
}

func BenchmarkWayOut(b *testing.B) {
	for _, sky := range []string{"open", "walled in"} {
		b.Run(sky, func(b *testing.B) {
			n := serveOne(b)
			file(b, n.operator, "f", plan(around(spot(0, 0), 20)))
			require.NoError(b, errOf(n.operator.Activate(b.Context(), "f")))
			reportAt(b, n.operator, "f", spot(0, 0), 450)
			if sky != "open" {
				file(b, n.operator, "wall", plan(around(spot(400, 0), 300), around(spot(-400, 0), 300), around(spot(0, 400), 300), around(spot(0, -400), 300)))
			}
			n.cordon(b, 800)
			for b.Loop() {
				read, err := n.operator.Flight(b.Context(), "f")
				require.NoError(b, err)
				require.NotNil(b, read.WayOut)
			}
		})
	}
}
