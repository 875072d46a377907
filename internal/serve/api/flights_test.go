package api

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestAFlightsLife(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	request := plan(pad(0))
	request.Details = json.RawMessage(`{"payload": "<blood>", "kg": 12345678901234567890}`)
	filed := file(t, n.operator, "f1", request)
	require.Equal(t, request.Volumes, filed.Volumes)
	require.Equal(t, []client.Leg{{Region: "alpha", Start: pad(0).Start, End: pad(0).End}}, filed.Legs)
	require.Equal(t, filed, file(t, n.operator, "f1", request), "a repeat changes nothing")

	read, err := n.operator.Flight(ctx, "f1")
	require.NoError(t, err)
	require.Equal(t, `{"payload":"<blood>","kg":12345678901234567890}`, string(read.Details))
	failure(t, 404, errOf(n.emergency.Flight(ctx, "f1")))

	failure(t, 428, errOf(n.operator.File(ctx, "f1", plan(pad(1)))))
	changed, err := n.operator.Change(ctx, "f1", filed.Token, plan(pad(1)))
	require.NoError(t, err)
	failure(t, 412, errOf(n.operator.Change(ctx, "f1", filed.Token, plan(pad(2)))))

	active, err := n.operator.Activate(ctx, "f1")
	require.NoError(t, err)
	require.NotEqual(t, changed.Token, active.Token)
	ended, err := n.operator.End(ctx, "f1")
	require.NoError(t, err)
	require.Equal(t, client.StateEnded, ended.State)
	failure(t, 410, errOf(n.operator.File(ctx, "f1", request)))

	file(t, n.operator, "f2", request)
	for range 2 {
		cancelled, err := n.operator.Cancel(ctx, "f2")
		require.NoError(t, err)
		require.Equal(t, client.StateCancelled, cancelled.State)
	}
	var first client.FlightList
	require.NoError(t, n.operator.Do(ctx, client.Request{Method: "GET", Path: "/v1/flights?limit=1"}, &first))
	rest, err := n.operator.FlightsPage(ctx, first.Next)
	require.NoError(t, err)
	require.Equal(t, []string{"f1", "f2", ""}, []string{first.Flights[0].ID, rest.Flights[0].ID, rest.Next})
}

func TestAFlightIsFiledAsARoute(t *testing.T) {
	n := serveOne(t)
	route := &client.Route{Waypoints: [][]float64{{0.05, 0, 220}, {0.15, 0.01, 220}}, Above: client.AboveEllipsoid, GroundM: []float64{70, 70}, Depart: departure, SpeedMS: new(20.0)}
	preview, err := n.operator.RouteVolumes(t.Context(), route)
	require.NoError(t, err)
	flight := file(t, n.operator, "f", client.FlightRequest{Route: route})
	require.Equal(t, preview.Volumes, flight.Volumes)
	require.Len(t, flight.Legs, 2)
	require.Equal(t, flight, file(t, n.operator, "f", client.FlightRequest{Route: route}))
}

func TestARefusalExplainsItself(t *testing.T) {
	pool := providertest.New(t, providertest.Options{})
	alpha, bravo, ctx := serve(t, pool, "alpha-1"), serve(t, pool, "bravo-1"), t.Context()
	first := file(t, alpha.operator, "first", plan(pad(0)))

	second := plan(pad(1), pad(0))
	dry, err := bravo.operator.Check(ctx, second)
	require.NoError(t, err)
	for _, blocked := range []client.Obstacles{*dry, failure(t, 409, errOf(bravo.operator.File(ctx, "second", second))).Obstacles} {
		require.Equal(t, []string{first.Reservation}, ids(blocked.Conflicts))
		require.Equal(t, []client.Meeting{{Volume: 1, Reservation: first.Reservation, Start: pad(0).Start, End: pad(0).End}}, blocked.Meetings)
		require.Equal(t, 600.0, *blocked.EarliestDelayS)
	}
	second.DelayUpToS = 600
	require.Equal(t, 600.0, file(t, bravo.operator, "second", second).DelayS)

	urgent := client.FlightRequest{Volumes: []client.Volume{pad(0)}, Priority: 50}
	failure(t, 403, errOf(bravo.operator.File(ctx, "urgent", urgent)))
	over := file(t, bravo.emergency, "urgent", urgent)
	require.Equal(t, []string{first.Reservation}, over.Outranks)
	require.Equal(t, []string{over.Reservation}, ids(failure(t, 409, errOf(alpha.operator.Activate(ctx, "first"))).Conflicts))
}

func TestARawCommitNeedsItsKey(t *testing.T) {
	n, ctx, id := serveOne(t), t.Context(), uuid.NewString()
	under := file(t, n.operator, "under", plan(pad(0)))
	commit := client.ReservationRequest{Volumes: []client.Volume{pad(0)}, Priority: 1}
	failure(t, 403, errOf(n.emergency.PutReservation(ctx, id, "", commit)))
	refusal := failure(t, 409, errOf(n.owner.PutReservation(ctx, id, "", commit)))
	require.Empty(t, refusal.Conflicts)
	require.Equal(t, []string{under.Reservation}, ids(refusal.Missed))

	commit.Key = []string{refusal.Missed[0].Token}
	made, err := n.owner.PutReservation(ctx, id, "", commit)
	require.NoError(t, err)
	read, err := n.operator.Reservation(ctx, id)
	require.NoError(t, err)
	require.Equal(t, made, read)
	require.NoError(t, n.owner.DeleteReservation(ctx, id))
	failure(t, 404, errOf(n.operator.Reservation(ctx, id)))
}

func TestLongListsArePagedAndWhole(t *testing.T) {
	n, ctx := serveOne(t), t.Context()
	var want []string
	for number := range 12 {
		volumes := make([]client.Volume, 3000)
		for i := range volumes {
			volumes[i] = pad(number)
			volumes[i].Start = departure.Add(time.Duration(i) * time.Second)
			volumes[i].End = volumes[i].Start.Add(time.Second)
		}
		want = append(want, file(t, n.operator, fmt.Sprint(number), plan(volumes...)).Reservation)
	}
	slices.Sort(want)
	everywhere := pad(0)
	everywhere.Circle.RadiusM = 10_000

	area := client.Area{Circle: everywhere.Circle}
	page, err := n.operator.QueryPage(ctx, client.QueryRequest{Area: area})
	require.NoError(t, err)
	require.NotEmpty(t, page.Next)
	file(t, n.operator, "meanwhile", plan(pad(200)))
	rest, err := n.operator.QueryPage(ctx, client.QueryRequest{Area: area, Page: page.Next})
	require.NoError(t, err)
	require.Equal(t, page.Cursor, rest.Cursor)
	require.Equal(t, want, append(ids(page.Reservations), ids(rest.Reservations)...))

	everywhere.End = departure.Add(time.Second)
	request := client.Request{Method: "PUT", Path: "/v1/flights/wide", Body: plan(everywhere)}
	next := failure(t, 409, n.operator.Do(ctx, request, nil)).Next
	require.NotEmpty(t, next)
	for _, err := range []error{
		errOf(n.operator.File(ctx, "wide", plan(everywhere))),
		errOf(n.owner.PutReservation(ctx, uuid.NewString(), "", client.ReservationRequest{Volumes: []client.Volume{everywhere}})),
	} {
		refusal := failure(t, 409, err)
		require.Equal(t, want, ids(refusal.Conflicts))
		require.Equal(t, want, ids(refusal.Missed))
		require.Len(t, refusal.Meetings, len(want))
	}

	request.Path, request.Body = request.Path+"?page="+next, plan(pad(100))
	failure(t, 409, n.operator.Do(ctx, request, nil))
	failure(t, 404, errOf(n.operator.Flight(ctx, "wide")))
}

func TestAQueryShowsOnlyTheVolumesInItsArea(t *testing.T) {
	n := serveOne(t)
	file(t, n.operator, "f", plan(pad(0), pad(1), pad(2)))
	for _, area := range []client.Area{pad(1).Area(), {Circle: pad(1).Circle}, {Circle: pad(1).Circle, FloorM: new(239.0), Start: departure}} {
		found, err := n.operator.Query(t.Context(), area)
		require.NoError(t, err)
		require.Equal(t, []client.Volume{pad(1)}, found.Reservations[0].Volumes)
	}
}

func TestPositionsAndThePass(t *testing.T) {
	pool := providertest.New(t, providertest.Options{})
	alpha, bravo, ctx := serve(t, pool, "alpha-1"), serve(t, pool, "bravo-1"), t.Context()
	aloft := pad(0)
	aloft.Start = time.Now().Add(-time.Minute)
	file(t, alpha.operator, "f", plan(aloft))
	flight, err := alpha.operator.Activate(ctx, "f")
	require.NoError(t, err)

	at := client.Position{Point: aloft.Circle.Center, AltitudeM: 220}
	result, err := alpha.operator.ReportPositionWithPass(ctx, flight.Reservation, flight.Pass, at)
	require.NoError(t, err)
	require.Equal(t, client.PositionResult{Conforming: true, State: client.StateActivated, Custodian: "alpha"}, *result)
	failure(t, 401, errOf(alpha.operator.ReportPositionWithPass(ctx, flight.Reservation, "made-up", at)))
	latest, err := alpha.operator.Position(ctx, "f")
	require.NoError(t, err)
	require.Equal(t, at.Point, latest.Point)

	at.AltitudeM = 400
	result, err = alpha.operator.ReportPosition(ctx, "f", at)
	require.NoError(t, err)
	require.Equal(t, client.StateNonconforming, result.State)
	declared, err := alpha.operator.Declare(ctx, "f", client.Declaration{State: client.StateContingent})
	require.NoError(t, err)
	require.Equal(t, client.StateContingent, declared.State)

	ended, err := bravo.operator.EndWithSecret(ctx, flight.Reservation, flight.Pass, flight.EndSecret)
	require.NoError(t, err)
	require.Equal(t, client.StateEnded, ended.State)
}

func TestRestrictionsAndTerms(t *testing.T) {
	pool := providertest.New(t, providertest.Options{})
	alpha, bravo, ctx, id := serve(t, pool, "alpha-1"), serve(t, pool, "bravo-1"), t.Context(), uuid.NewString()
	file(t, bravo.operator, "f", plan(pad(0)))
	fire := client.RestrictionRequest{Volumes: []client.Volume{pad(0)}}
	failure(t, 403, errOf(alpha.operator.PutRestriction(ctx, id, "", fire)))
	require.NoError(t, errOf(alpha.owner.PutRestriction(ctx, id, "", fire)))
	flagged, err := bravo.operator.Flight(ctx, "f")
	require.NoError(t, err)
	require.Equal(t, []client.Flag{{Reason: "restriction", Reservation: id}}, flagged.Flags)
	require.NoError(t, alpha.owner.DeleteRestriction(ctx, id))

	closures := []client.Closure{{Start: departure, BelowPriority: 10}}
	require.NoError(t, errOf(alpha.owner.PutTerms(ctx, closures)))
	all, err := bravo.operator.Terms(ctx)
	require.NoError(t, err)
	require.Equal(t, client.Terms{Region: "alpha", Closures: closures}, all.Terms[0])
	require.Equal(t, []string{"alpha"}, failure(t, 409, errOf(bravo.operator.File(ctx, "g", plan(pad(1))))).ClosedRegions)
}
