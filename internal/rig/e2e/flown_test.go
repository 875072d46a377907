package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
)

func TestAFlownTrackOutlastsTheFlightARestartAndADisk(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 2, Regions: pool.Larkmoor()[:2]})
	providers, always := p.Describe().Providers, time.Time{}
	home, request, now := operator(t, providers[0]), plan(1), time.Now().UTC().Truncate(time.Second)
	request.Volumes[0].Start, request.Volumes[0].End = now, now.Add(time.Hour)
	require.NoError(t, errOf(home.File(patient(t), "parcel", request)))
	flight, err := home.Activate(patient(t), "parcel")
	require.NoError(t, err)
	var want []client.FlownPoint
	for i, lng := range []float64{-97.49, -97.4899, -97.4885, -97.4898} {
		at := client.Position{Point: client.LngLat{lng, 38.1}, AltitudeM: 420.5, Time: time.Now().UTC().Truncate(time.Millisecond).Add(time.Duration(i) * 100 * time.Millisecond), SpeedMS: new(12.5)}
		answer, err := home.ReportPosition(patient(t), "parcel", at)
		require.NoError(t, err)
		require.Equal(t, i != 2, answer.Conforming)
		want = append(want, client.FlownPoint{Time: at.Time, Point: at.Point, AltitudeM: at.AltitudeM, Status: "airborne", Conforming: i != 2, SpeedMS: at.SpeedMS})
	}
	require.NoError(t, errOf(home.End(patient(t), "parcel")))
	requireTrack := func() {
		eventually(t, "every node is heard", func() error {
			track, err := home.FlownTrack(patient(t), "parcel", always, always)
			if err != nil || len(track.Unheard) > 0 {
				return fmt.Errorf("%+v, %w", track, err)
			}
			require.Equal(t, want, track.Points)
			return nil
		})
	}
	requireTrack()
	for i, n := range p.NodesOf(providers[0].ID) {
		n.Stop()
		if i == 0 {
			require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, node.FlownDir)))
		}
		require.NoError(t, n.Start())
	}
	requireTrack()

	require.Contains(t, airpact(t, "flown", "parcel", "--dir", p.Dir), "Reports: 4. Outside the plan: 1")
	require.Contains(t, airpact(t, "flown", "parcel", "--dir", p.Dir, "--csv"), ",-97.4885,38.1,420.5,airborne,false,12.5,,,\n")
	require.Contains(t, airpact(t, "flown", flight.Reservation, "--dir", p.Dir, "--geojson", "--reservation", "--as=provider"), `[[-97.49,38.1,420.5],[-97.4899,38.1,420.5]]`)
	require.Equal(t, http.StatusNotFound, client.StatusOf(errOf(home.WithToken(providers[0].Credentials.Emergency).FlownTrack(patient(t), "parcel", always, always))))
	require.Equal(t, http.StatusForbidden, client.StatusOf(errOf(home.ReservationFlownTrack(patient(t), flight.Reservation, always, always))))
	rival := operator(t, providers[1]).WithToken(providers[1].Credentials.Provider)
	require.Equal(t, http.StatusNotFound, client.StatusOf(errOf(rival.ReservationFlownTrack(patient(t), flight.Reservation, always, always))))
}
