package api

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

func registration(number int) client.PadRequest {
	return client.PadRequest{Circle: *pad(number).Circle, FloorM: 200, CeilingM: 260}
}

const padPath = "/v1/pads/11111111-1111-4111-8111-111111111111"

var registerPad, removePad = send(http.MethodPut, padPath, registration(0)), send(http.MethodDelete, padPath, nil)

func TestARegisteredPadKeepsRivalsOut(t *testing.T) {
	pool := providertest.New(t, providertest.Options{})
	alpha, bravo, ctx, id := serve(t, pool, "alpha-1"), serve(t, pool, "bravo-1"), t.Context(), uuid.NewString()
	failure(t, 403, errOf(alpha.operator.PutPad(ctx, id, registration(0))))
	failure(t, 403, errOf(bravo.owner.PutPad(ctx, id, registration(0))))
	require.NoError(t, errOf(alpha.owner.PutPad(ctx, id, registration(0))))
	list, err := bravo.operator.Pads(ctx)
	require.NoError(t, err)
	require.Equal(t, []client.Pad{{ID: id, Provider: "alpha", PadRequest: registration(0)}}, list.Pads)

	squat := pad(0)
	squat.End = squat.Start.Add(90 * 24 * time.Hour)
	require.NoError(t, bravo.owner.DeletePad(ctx, id), "it has no such pad")
	for _, err := range []error{
		errOf(bravo.operator.File(ctx, "squat", plan(squat))),
		errOf(bravo.owner.PutReservation(ctx, uuid.NewString(), "", client.ReservationRequest{Volumes: []client.Volume{squat}})),
	} {
		refusal := failure(t, 409, err)
		require.Equal(t, []any{"pad_closed", []string{id}, []string{"alpha"}}, []any{refusal.Code, refusal.ClosedPads, refusal.ClosedRegions})
		require.Nil(t, refusal.EarliestDelayS)
	}
	found, err := bravo.operator.Check(ctx, plan(squat))
	require.NoError(t, err)
	require.Equal(t, []string{id}, found.ClosedPads)

	shared := registration(0)
	shared.Guests = []string{"bravo"}
	require.NoError(t, errOf(alpha.owner.PutPad(ctx, id, shared)))
	file(t, bravo.operator, "guest", plan(pad(0)))
	require.NoError(t, errOf(alpha.owner.PutPad(ctx, id, registration(1))))
	require.NoError(t, alpha.owner.DeletePad(ctx, id))
	file(t, bravo.operator, "after", plan(pad(1)))
}

func TestABadPadIsRefusedByItsField(t *testing.T) {
	n := serveOne(t)
	const circle = `"circle":{"center":[0.05,0],"radius_m":30}`
	for body, field := range map[string]string{
		`{"floor_m":0,"ceiling_m":1}`:                                            "circle",
		`{"circle":{"center":[0.05,0],"radius_m":51},"floor_m":0,"ceiling_m":1}`: "circle.radius_m",
		`{"circle":{"center":[0.05,91],"radius_m":5},"floor_m":0,"ceiling_m":1}`: "circle.center",
		`{` + circle + `,"ceiling_m":1}`:                                         "floor_m",
		`{` + circle + `,"floor_m":0,"ceiling_m":61}`:                            "ceiling_m",
		`{` + circle + `,"floor_m":1,"ceiling_m":0}`:                             "ceiling_m",
		`{` + circle + `,"floor_m":0,"ceiling_m":1,"guests":["nobody"]}`:         "guests[0]",
		`{` + circle + `,"floor_m":0,"ceiling_m":1,"group":-1}`:                  "group",
		`{` + circle + `,"floor_m":0,"ceiling_m":1,"above":"takeoff"}`:           "takeoff_elevation_m",
	} {
		err := n.owner.Do(t.Context(), client.Request{Method: http.MethodPut, Path: "/v1/pads/" + uuid.NewString(), Body: json.RawMessage(body)}, nil)
		require.Equal(t, field, failure(t, 400, err).Field, body)
	}
	list, err := n.owner.Pads(t.Context())
	require.NoError(t, err)
	require.Empty(t, list.Pads)
}

func flyingNow(v client.Volume) client.Volume {
	v.Start = time.Now()
	return v
}

func TestAPadsGroupKeepsOutTheProvidersOtherOperators(t *testing.T) {
	h, ctx := newHolder(t), t.Context()
	for number := range 2 {
		kept := registration(number)
		kept.Group = 7
		require.NoError(t, errOf(h.near.owner.PutPad(ctx, uuid.NewString(), kept)))
	}
	require.NoError(t, errOf(h.Pads(ctx)))
	late, err := client.New(client.Config{
		URLs: []string{h.far.web.URL}, Token: h.far.Credentials.Operator, NoRetry: true, Transport: statedAt(attempts.Newest(ctx, h.far.Index, h.far.IndexLog)),
	})
	require.NoError(t, err)
	failure(t, 403, errOf(h.far.operator.File(ctx, "late", plan(pad(1)))))
	require.NoError(t, errOf(h.near.owner.SetOperator(ctx, "@operator", client.OperatorSettings{PadGroups: []int{7}})))
	require.NoError(t, errOf(h.far.owner.Operator(ctx, "@operator")))
	failure(t, http.StatusTooEarly, errOf(late.File(ctx, "late", plan(pad(1)))))

	shift, err := h.Shift(ctx, "hold", client.ShiftRequest{Flights: []string{"f"}, ByS: 3600})
	require.NoError(t, err)
	require.Len(t, shift.Kept, 1)
	require.Equal(t, "pad_closed", failure(t, 403, errOf(h.File(ctx, "g", plan(pad(1))))).Code)
	failure(t, 403, errOf(h.Check(ctx, plan(pad(1)))))
	require.NoError(t, errOf(h.Change(ctx, "f", h.flight.Token, plan(pad(0), pad(5)))))
	overdue := client.FlightRequest{Volumes: []client.Volume{pad(1), flyingNow(pad(60))}, DelayUpToS: 3600}
	overdue.Volumes[0].Start, overdue.Volumes[0].End = time.Now().Add(-2*time.Minute), time.Now().Add(-time.Minute)
	require.Equal(t, "pad_closed", failure(t, 403, errOf(h.File(ctx, "overdue", overdue))).Code, "a delay would bring its pad back")
	failure(t, 403, errOf(h.Check(ctx, overdue)))
	file(t, h.Client, "far", client.FlightRequest{Volumes: []client.Volume{flyingNow(pad(50))}})
	require.NoError(t, errOf(h.Activate(ctx, "far")))
	require.Equal(t, "pad_closed", failure(t, 403, errOf(h.Change(ctx, "far", "*", plan(pad(1))))).Code, "though it may be in the air")

	failure(t, 400, errOf(h.near.owner.ChangeOperator(ctx, "acme", client.OperatorChange{PadGroups: &[]int{0}})))
	h.limit(t, client.OperatorSettings{PadGroups: []int{7}})
	earlierProgram := client.Request{Method: http.MethodPut, Path: "/v1/operators/acme", Body: json.RawMessage(`{"limits":{"flights":9}}`)}
	require.NoError(t, h.near.owner.Do(ctx, earlierProgram, nil))
	require.NoError(t, errOf(h.Check(ctx, plan(pad(1)))))
	h.limit(t, client.OperatorSettings{PadGroups: []int{}})
	failure(t, 403, errOf(h.File(ctx, "g", plan(pad(1)))))
}

func TestOutrankingIsLimitedAndCounted(t *testing.T) {
	pool := providertest.New(t, providertest.Options{})
	alpha, bravo, ctx := serve(t, pool, "alpha-1"), serve(t, pool, "bravo-1"), t.Context()
	file(t, alpha.operator, "f", plan(pad(150)))
	require.NoError(t, errOf(alpha.owner.PutTerms(ctx, []client.Closure{{BelowPriority: 101}})))
	wide := client.FlightRequest{Volumes: []client.Volume{disc(5000, time.Hour)}, Priority: 100}
	require.Contains(t, failure(t, 403, errOf(bravo.emergency.File(ctx, "wide", wide))).Message, "outranking_km2")
	failure(t, 403, errOf(bravo.emergency.Check(ctx, wide)))

	medical := file(t, bravo.emergency, "medical", client.FlightRequest{Volumes: []client.Volume{pad(150)}, Priority: 100})
	failure(t, 403, errOf(alpha.operator.Outrankings(ctx)))
	list, err := alpha.owner.Outrankings(ctx)
	require.NoError(t, err)
	require.Len(t, list.Outrankings, 1)
	list.Outrankings[0].LatestTime = time.Time{}
	require.Equal(t, client.Outranking{By: "bravo", Of: "alpha", Plans: 1, Flights: 1, Latest: medical.Reservation}, list.Outrankings[0])
}

func TestADetourGoesRoundPads(t *testing.T) {
	pool := providertest.New(t, providertest.Options{BookVersion: 6})
	alpha, bravo, ctx := serve(t, pool, "alpha-1"), serve(t, pool, "bravo-1"), t.Context()
	for _, lng := range []float64{0.0492, 0.05, 0.0508} {
		inTheWay := client.PadRequest{Circle: client.Circle{Center: client.LngLat{lng, 0.009}, RadiusM: 50}, FloorM: 220, CeilingM: 280, Group: 7}
		require.NoError(t, errOf(alpha.owner.PutPad(ctx, uuid.NewString(), inTheWay)))
	}
	request := client.FlightRequest{Route: delivery(0.05, []float64{50}), Detour: &client.DetourRequest{ExtraM: 1000}}
	refusal := failure(t, 409, errOf(bravo.operator.File(ctx, "f", request)))
	require.Equal(t, client.CodePadClosed, refusal.Code)
	require.NotNil(t, refusal.Detour)
	request.Detour.Take = true
	require.NotNil(t, file(t, bravo.operator, "f", request).Detour)
	require.NoError(t, errOf(bravo.operator.Cancel(ctx, "f")))

	// The shorter way round a rival's flight would cross the pads that are kept from this operator.
	wall := pad(0)
	wall.Circle, wall.FloorM, wall.CeilingM = &client.Circle{Center: client.LngLat{0.0535, 0.009}, RadiusM: 250}, 0, 1000
	file(t, alpha.emergency, "wall", plan(wall))
	request.Route = delivery(0.0525, []float64{50})
	require.NotNil(t, file(t, alpha.operator, "own", request).Detour)
}

func TestPadsWaitForTheGate(t *testing.T) {
	pool := providertest.New(t, providertest.Options{Charter: func(c *charter.Charter) { c.SetInForce(5) }})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	require.ErrorContains(t, errOf(n.owner.PutPad(ctx, uuid.NewString(), registration(0))), "pool version 6")
	require.ErrorContains(t, errOf(n.owner.ChangeOperator(ctx, "@operator", client.OperatorChange{PadGroups: &[]int{1}})), "pool version 6")
	list, err := n.operator.Pads(ctx)
	require.NoError(t, err)
	require.Empty(t, list.Pads)
}
