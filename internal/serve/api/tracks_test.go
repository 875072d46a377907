package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
)

// helicopter flies north at 60 m/s from a spot.
func helicopter(id string, eastM, northM float64, when time.Time) client.Track {
	return client.Track{ID: id, Point: spot(eastM, northM), AltitudeM: 320, Time: when, SpeedMS: new(60.0), TrackDeg: new(0.0)}
}

func outcomes(t *testing.T, c *client.Client, tracks ...client.Track) (list []string) {
	results, err := c.FeedTracks(t.Context(), tracks)
	if time.Since(tracks[len(tracks)-1].Time) > 4*time.Second {
		t.Skip("the machine has stalled, and tracks go stale")
	}
	require.NoError(t, err)
	for _, r := range results {
		if r.Error != nil {
			r.Outcome += ": " + strings.TrimSpace(r.Error.Code+" "+r.Error.Field)
		}
		list = append(list, r.Outcome)
	}
	return list
}

func TestAHelicopterFlagsTheDronesAheadAndStopsTakeOffs(t *testing.T) {
	effort.Undisturbed(t, func(t *testing.T) {
		n, ctx := serveOne(t), t.Context()
		issued, err := n.owner.IssueCredential(ctx, client.CredentialRequest{Operator: "receiver", Crewed: true})
		require.NoError(t, err)
		feed := n.owner.WithToken(issued.Token)
		eastbound(t, n.operator, "f", 0, 0)
		medical := plan(around(spot(0, 500), 30))
		medical.Priority = 100
		file(t, n.emergency, "medical", medical)

		now := time.Now()
		failure(t, http.StatusForbidden, errOf(n.emergency.FeedTracks(ctx, []client.Track{helicopter("h", 0, -1000, now)})))
		require.Equal(t, []string{"published"}, outcomes(t, feed, helicopter("h", 0, -1000, now)))
		envelope := failure(t, http.StatusConflict, errOf(n.emergency.Activate(ctx, "medical"))).Conflicts[0]
		require.Equal(t, client.CrewedTraffic, envelope.Authority)
		leaving, err := n.operator.Exit(ctx, "f", client.ExitRequest{})
		require.NoError(t, err)
		require.Equal(t, []client.Flag{{Reason: "restriction", Reservation: envelope.ID}}, leaving.Flags)
		require.Equal(t, client.WayExit, leaving.WayOut.Kind)

		token := func() string {
			read, err := n.owner.Reservation(ctx, envelope.ID)
			require.NoError(t, err)
			return read.Token
		}
		require.Equal(t, []string{"covered"}, outcomes(t, feed, helicopter("h", 0, -880, now.Add(2*time.Second))))
		require.Equal(t, []string{"ignored"}, outcomes(t, feed, helicopter("h", 900, -1000, now.Add(-time.Second))), "it is late")
		require.Equal(t, []string{"published"}, outcomes(t, n.owner, helicopter("h", 900, -820, now.Add(3*time.Second))), "this is another feed's")
		require.Equal(t, envelope.Token, token())
		require.Equal(t, []string{"published"}, outcomes(t, feed, helicopter("h", 200, -820, now.Add(3*time.Second))))
		require.NotEqual(t, envelope.Token, token())
	})
}

func TestABadTrackCostsTheOthersNothing(t *testing.T) {
	effort.Undisturbed(t, func(t *testing.T) {
		n, now := serveOne(t), time.Now()
		with := func(edit func(*client.Track)) client.Track {
			track := helicopter("h", 0, 0, now)
			edit(&track)
			return track
		}
		require.Equal(t, []string{
			"failed: invalid id", "failed: invalid point", "failed: invalid time", "ignored", "ignored", "published",
		}, outcomes(t, n.owner,
			with(func(t *client.Track) { t.ID = "" }),
			with(func(t *client.Track) { t.Point = client.LngLat{} }),
			with(func(t *client.Track) { t.Time = now.Add(time.Hour) }),
			with(func(t *client.Track) { t.Time = now.Add(-time.Minute) }),
			with(func(t *client.Track) { t.Status = client.StatusGround }),
			with(func(t *client.Track) { t.SpeedMS, t.TrackDeg = nil, nil })))
	})
}

func TestNoFeedClosesACity(t *testing.T) {
	effort.Undisturbed(t, func(t *testing.T) {
		n, counts := serveOne(t), map[string]int{}
		var tracks []client.Track
		for i := range 12 { // With no heading, each has a circle of 22 km².
			tracks = append(tracks, client.Track{ID: fmt.Sprint(i), Point: spot(0, 0), AltitudeM: 300, Time: time.Now(), SpeedMS: new(100.0)})
		}
		for _, outcome := range outcomes(t, n.owner, tracks...) {
			counts[outcome]++
		}
		require.Equal(t, map[string]int{"published": 6, "failed: over_quota": 6}, counts)
	})
}
