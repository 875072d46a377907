package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// nextOf skips to a stream's next event of a type.
func nextOf(t *testing.T, stream *client.Stream, kind string) client.Event {
	t.Helper()
	for {
		event, err := stream.Next()
		require.NoError(t, err, "waiting for %s", kind)
		if event.Type == kind {
			return event
		}
	}
}

func TestTheReceivingProviderWatchesOverARivalsFlight(t *testing.T) {
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 3, Regions: pool.Larkmoor()[:3]})
	clients, ctx := operators(t, p.Describe()), patient(t)
	home, receiver := clients[homeID], clients[senderID]
	token := strings.TrimSpace(airpact(t, "credentials", "issue", "desk", "--custody", "--dir", p.Dir, "--provider", senderID))
	desk, asDesk := receiver.WithToken(token), []string{"--dir", p.Dir, "--provider", senderID, "--token-file", savedAs(t, "token", token)}
	require.Equal(t, 403, client.StatusOf(errOf(receiver.WatchCustody(ctx))))
	require.Equal(t, 403, client.StatusOf(errOf(desk.Logins(ctx))), "it is short of the provider's own")
	stream, err := desk.WatchCustody(ctx)
	require.NoError(t, err)
	defer stream.Close()
	require.Empty(t, nextOf(t, stream, client.EventHeld).Held.Reservations)
	watch := background(t, append([]string{"custody", "watch"}, asDesk...)...)
	printed := func(line string) {
		eventually(t, "the command prints "+line, func() error {
			text, err := os.ReadFile(watch.Stdout.(*os.File).Name())
			if err == nil && !strings.Contains(string(text), line) {
				return fmt.Errorf("it has printed %q", text)
			}
			return err
		})
	}
	printed("0 in custody")

	began := time.Now()
	over := func(at client.LngLat, floorM float64, start, end time.Time) client.Volume {
		return client.Volume{Circle: &client.Circle{Center: at, RadiusM: 300}, FloorM: floorM, CeilingM: floorM + 50, Start: start, End: end}
	}
	launch := func(id string, floorM float64) *client.Flight {
		_, err := home.File(ctx, id, client.FlightRequest{Volumes: []client.Volume{over(atSender, floorM, began.Add(-time.Minute), began.Add(time.Hour))}})
		require.NoError(t, err)
		flight, err := home.Activate(ctx, id)
		require.NoError(t, err)
		arrived := nextOf(t, stream, client.EventCustody).Custody
		require.Equal(t, []string{flight.Reservation, homeID, senderID}, []string{arrived.ID, arrived.Provider, arrived.Custodian})
		return flight
	}
	stray, passing := launch("stray", 400), launch("passing", 3000)
	for node := range 3 {
		var held []string
		for r, err := range desk.At(node).Custody(ctx) {
			require.NoError(t, err)
			held = append(held, r.ID)
		}
		require.ElementsMatch(t, []string{stray.Reservation, passing.Reservation}, held)
	}
	require.Contains(t, airpact(t, append([]string{"custody", "list"}, asDesk...)...), stray.Reservation)

	// A report reaches the stream whether it goes to the flight's home or to its custodian.
	at := client.Position{Point: atSender, AltitudeM: 410}
	require.NoError(t, errOf(home.ReportPosition(ctx, "stray", at)))
	require.Equal(t, at.AltitudeM, nextOf(t, stream, client.EventPosition).Position.AltitudeM)
	at.AltitudeM++
	require.NoError(t, errOf(receiver.ReportPositionWithPass(ctx, stray.Reservation, stray.Pass, at)))
	seen := nextOf(t, stream, client.EventPosition).Position
	require.Equal(t, []any{stray.Reservation, at.Point, at.AltitudeM}, []any{seen.Reservation, seen.Point, seen.AltitudeM})
	printed("position " + stray.Reservation + "  -97.500000,38.900000  411 m")

	// Custody goes on to the next region.
	now := time.Now()
	require.NoError(t, errOf(home.Change(ctx, "passing", passing.Token, client.FlightRequest{Volumes: []client.Volume{
		over(atSender, 3000, began.Add(-time.Minute), now), over(atReceiver, 3000, now, began.Add(time.Hour)),
	}})))
	require.Equal(t, client.Release{Reservation: passing.Reservation, Custodian: receiverID}, *nextOf(t, stream, client.EventReleased).Released)
	word := client.Declaration{State: client.StateNonconforming}
	require.Equal(t, 409, client.StatusOf(errOf(desk.DeclareInCustody(ctx, passing.Reservation, word))))

	// The custodian sees the drone elsewhere than it says, and its word outlasts the drone's.
	elsewhere := over(client.LngLat{atSender[0] + 0.012, atSender[1]}, 400, time.Now(), time.Now().Add(50*time.Second))
	word.Volumes = []client.Volume{elsewhere}
	require.Equal(t, 403, client.StatusOf(errOf(receiver.DeclareInCustody(ctx, stray.Reservation, word))))
	require.Equal(t, 400, client.StatusOf(errOf(desk.DeclareInCustody(ctx, stray.Reservation, client.Declaration{State: client.StateActivated}))))
	require.NoError(t, errOf(desk.DeclareInCustody(ctx, stray.Reservation, word)))
	require.Equal(t, client.StateNonconforming, nextOf(t, stream, client.EventCustody).Custody.State)
	answer, err := home.ReportPosition(ctx, "stray", at)
	require.NoError(t, err)
	require.Equal(t, client.StateNonconforming, answer.State)
	found, err := clients[receiverID].Query(ctx, elsewhere.Area()) // It is in the compact encoding, and a refusal in JSON.
	require.NoError(t, err)
	blocked := client.Refusal(errOf(clients[receiverID].File(ctx, "into-it", client.FlightRequest{Volumes: word.Volumes})))
	require.NotNil(t, blocked)
	for _, list := range [][]client.Reservation{found.Reservations, blocked.Conflicts} {
		require.Len(t, list, 1)
		require.Equal(t, []string{client.KindHazard, senderID, stray.Reservation}, []string{list[0].Kind, list[0].Provider, list[0].Reservation})
	}

	// The stream carries on at other nodes, and the custodian needs nothing of the flight's home.
	require.NoError(t, errOf(home.End(ctx, "passing")))
	for _, n := range p.NodesOf(senderID) {
		n.Kill()
		require.NoError(t, n.Start())
		require.NoError(t, pool.WaitReady(patient(t), n))
	}
	require.Equal(t, []string{stray.Reservation}, nextOf(t, stream, client.EventHeld).Held.Reservations)
	for _, n := range p.NodesOf(homeID) {
		n.Kill()
	}
	require.Contains(t, airpact(t, append([]string{"custody", "declare", stray.Reservation, "--contingent"}, asDesk...)...), "is contingent")
	require.NoError(t, errOf(receiver.EndWithSecret(ctx, stray.Reservation, stray.Pass, stray.EndSecret)))
	require.Equal(t, client.Release{Reservation: stray.Reservation}, *nextOf(t, stream, client.EventReleased).Released)
	printed("released " + stray.Reservation + "  is over")
}
