package e2e

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

func TestCheckNamesTheOverlapThatAFlightWouldKeep(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Regions: pool.Larkmoor()[:3]})
	home := p.Describe().Providers[0]
	sky := operator(t, home)
	over := func(lat float64) []client.Volume {
		circle := &client.Circle{Center: client.LngLat{-97.05, lat}, RadiusM: 60}
		return []client.Volume{{Circle: circle, FloorM: 400, CeilingM: 440, Start: departure, End: departure.Add(time.Hour)}}
	}
	_, err := sky.File(patient(t), "parcel", client.FlightRequest{Volumes: over(38.5)})
	require.NoError(t, err)
	_, err = sky.Activate(patient(t), "parcel")
	require.NoError(t, err)
	rescue, err := sky.WithToken(home.Credentials.Emergency).File(patient(t), "rescue", client.FlightRequest{Volumes: over(38.5), Priority: 50})
	require.NoError(t, err)

	check := func(lat float64) string {
		plan, err := json.Marshal(client.FlightRequest{Volumes: over(lat)})
		require.NoError(t, err)
		return airpact(t, "check", saved(t, string(plan)), "--dir", p.Dir, "--id=parcel", "--replace")
	}
	kept := check(38.5)
	require.NotContains(t, kept, "It is clear")
	require.Contains(t, kept, rescue.Reservation)
	require.Contains(t, check(38.51), "It is clear.")
}
