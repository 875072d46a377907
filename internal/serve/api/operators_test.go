package api

import (
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
)

func (h *holder) limit(t *testing.T, settings client.OperatorSettings) {
	require.NoError(t, errOf(h.near.owner.SetOperator(t.Context(), "acme", settings)))
}

func all[T any](t *testing.T, items iter.Seq2[T, error]) (list []T) {
	for item, err := range items {
		require.NoError(t, err)
		list = append(list, item)
	}
	return list
}

// disc is a circle away from the pads, for a time.
func disc(radiusM float64, lasting time.Duration) client.Volume {
	v := pad(150)
	v.Circle.RadiusM, v.End = radiusM, v.Start.Add(lasting)
	return v
}

func TestByDefaultAnOperatorCannotBookARegion(t *testing.T) {
	t.Parallel()
	h := newHolder(t)
	for limit, volume := range map[string]client.Volume{"volume_km2": disc(15_000, time.Minute), "held_km2_hours": disc(2000, 20*24*time.Hour)} {
		refusal := failure(t, 403, errOf(h.File(t.Context(), "wide", plan(volume))))
		require.Equal(t, "over_quota", refusal.Code)
		require.Contains(t, refusal.Message, limit)
	}
	file(t, h.Client, "survey", plan(disc(2000, 8*time.Hour)))

	h.limit(t, client.OperatorSettings{Limits: client.Limits{VolumeKm2: 1000}})
	require.NoError(t, errOf(h.Cancel(t.Context(), "survey")))
	file(t, h.Client, "wide", plan(disc(15_000, time.Minute)))
}

func TestALimitCountsFlightsAtEveryNodeAndKeepsRoomForEmergencies(t *testing.T) {
	t.Parallel()
	h := newHolder(t)
	h.limit(t, client.OperatorSettings{Limits: client.Limits{Flights: 2}})
	issued, err := h.near.owner.IssueCredential(t.Context(), client.CredentialRequest{Operator: "acme", MaxPriority: 100})
	require.NoError(t, err)
	near := h.near.owner.WithToken(issued.Token)
	second := file(t, near, "g", plan(pad(1)))
	for _, c := range []*client.Client{near, h.Client} {
		require.Contains(t, failure(t, 403, errOf(c.File(t.Context(), "h", plan(pad(2))))).Message, "limit flights, which is 2")
	}
	file(t, h.Client, "g", plan(pad(1)))
	require.NoError(t, errOf(h.Change(t.Context(), "g", second.Token, plan(pad(3)))))
	file(t, near, "ambulance", client.FlightRequest{Volumes: []client.Volume{pad(4)}, Priority: 100})

	h.far.IndexLog.Lag(true)
	for _, id := range []string{"g", "ambulance"} {
		require.NoError(t, errOf(near.Cancel(t.Context(), id)))
	}
	file(t, h.Client, "h", plan(pad(2))) // A node that has not heard of the cancellations asks before it refuses.
}

func TestFilingsAtOnceAtOneNodeCannotPassALimitAndRefusalsCountForNothing(t *testing.T) {
	t.Parallel()
	h := newHolder(t)
	h.limit(t, client.OperatorSettings{Limits: client.Limits{Flights: 6}})
	for i := range 10 {
		failure(t, 409, errOf(h.File(t.Context(), fmt.Sprint("blocked", i), plan(pad(0)))))
	}
	var filing sync.WaitGroup
	var cleared atomic.Int32
	for i := range 30 {
		filing.Go(func() {
			if errOf(h.File(t.Context(), fmt.Sprint("g", i), plan(pad(1+i)))) == nil {
				cleared.Add(1)
			}
		})
	}
	filing.Wait()
	require.EqualValues(t, 5, cleared.Load())
}

func TestARestartedNodeCountsWhatAnOperatorHolds(t *testing.T) {
	t.Parallel()
	h := newHolder(t)
	h.far.Kill()
	h.far.Restart(t)
	seen, err := h.far.Operator(t.Context(), provider.Caller{Operator: "acme"}, "acme")
	require.NoError(t, err)
	require.Equal(t, 1, seen.Usage.Flights)
}

func TestAProviderOverseesItsOperatorsAndNobodyElseDoes(t *testing.T) {
	t.Parallel()
	h, ctx := newHolder(t), t.Context()
	owner, rival := h.near.owner, serve(t, h.pool, "bravo-1").owner
	file(t, h.near.operator, "other", plan(pad(1)))
	operators := all(t, owner.Operators(ctx))
	require.Len(t, operators, 2)
	require.Equal(t, client.Limits{}, operators[0].Limits, "a built-in credential has no limits")
	require.Equal(t, "acme", operators[1].Name)
	require.Equal(t, access.DefaultLimits, operators[1].Limits)
	require.Equal(t, 1, operators[1].Usage.Flights)
	require.InEpsilon(t, 3.1416*0.03*0.03/6, operators[1].Usage.HeldKm2Hours, 0.01)
	require.Equal(t, h.flight.Reservation, all(t, owner.OperatorFlights(ctx, "acme", true))[0].Reservation)
	require.Len(t, all(t, owner.OperatorFlights(ctx, "@operator", false)), 1)

	own, err := h.Operator(ctx, "acme")
	require.NoError(t, err)
	require.Equal(t, operators[1], *own)
	failure(t, 403, errOf(h.Operator(ctx, "@operator")))
	failure(t, 403, errOf(h.SetOperator(ctx, "acme", client.OperatorSettings{})))
	failure(t, 403, errOf(h.near.operator.Whose(ctx, h.flight.Reservation)))
	failure(t, 400, errOf(owner.SetOperator(ctx, "acme", client.OperatorSettings{Limits: client.Limits{Flights: -1}})))
	require.Empty(t, all(t, rival.Operators(ctx)))
	failure(t, 404, errOf(rival.Whose(ctx, h.flight.Reservation)))
	failure(t, 404, errOf(rival.CancelFlightOf(ctx, h.flight.Reservation, "")))

	require.NoError(t, owner.RevokeCredential(ctx, h.credential))
	for _, want := range []string{client.StateAccepted, client.StateCancelled} {
		owned, err := owner.Whose(ctx, h.flight.Reservation)
		require.NoError(t, err)
		require.Equal(t, []string{"acme", "f", want}, []string{owned.Operator, owned.Flight.ID, owned.Flight.State})
		require.NoError(t, errOf(owner.CancelFlightOf(ctx, h.flight.Reservation, "")))
	}
	file(t, rival, "freed", plan(pad(0)))
}

func TestASuspendedOperatorBooksNothingButLooksAfterWhatIsInTheAir(t *testing.T) {
	t.Parallel()
	h, ctx := newHolder(t), t.Context()
	begun := pad(0)
	begun.Start = time.Now()
	require.NoError(t, errOf(h.Change(ctx, "f", h.flight.Token, plan(begun))))
	airborne, err := h.Activate(ctx, "f")
	require.NoError(t, err)
	grounded := file(t, h.Client, "g", plan(pad(1)))
	file(t, h.Client, "early", plan(pad(4)))
	early, err := h.Activate(ctx, "early")
	require.NoError(t, err)
	h.far.BookLog.Lag(true)
	h.limit(t, client.OperatorSettings{Suspended: true})

	require.Equal(t, "suspended", failure(t, 403, errOf(h.File(ctx, "h", plan(pad(2))))).Code)
	failure(t, 403, errOf(h.Change(ctx, "g", grounded.Token, plan(pad(2)))))
	failure(t, 403, errOf(h.Activate(ctx, "g")))
	failure(t, 403, errOf(h.Change(ctx, "early", early.Token, plan(pad(2)))))
	require.NoError(t, errOf(h.Cancel(ctx, "g")))
	airborne, err = h.Change(ctx, "f", airborne.Token, plan(begun, pad(3)))
	require.NoError(t, err)
	failure(t, 428, errOf(h.near.owner.CancelFlightOf(ctx, airborne.Reservation, "")))
	require.NoError(t, errOf(h.End(ctx, "f")))

	h.limit(t, client.OperatorSettings{})
	file(t, h.Client, "h", plan(pad(2)))
}
