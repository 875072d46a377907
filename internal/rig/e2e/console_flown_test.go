package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestConsoleShowsFlownTracksAndCrewedTraffic(t *testing.T) {
	atDesks(t, aDroneStraysAndAHelicopterPasses)
}

func aDroneStraysAndAHelicopterPasses(d *desk) {
	plan := over(38.70, time.Now().Add(-time.Minute))
	centre, flight := plan.Volumes[0].Circle.Center, d.file(d.own, "strays", plan)
	require.NoError(d.t, errOf(d.own.Activate(patient(d.t), flight.ID)))
	d.pick(flight.ID)
	d.sees("#selected .flown", "No report is on record.")
	// It flies no faster than a drone can, since a doubted report is in no track.
	for i, off := range []client.LngLat{{0.006, -0.001}, {0.0078, -0.0005}, {0.006, 0}, {0.0078, 0.0005}, {0.006, 0.001}} {
		at := client.Position{Point: client.LngLat{centre[0] + off[0], centre[1] + off[1]}, AltitudeM: 875, Time: time.Now().Add(time.Duration(i-4) * 4 * time.Second)}
		require.NoError(d.t, errOf(d.own.ReportPosition(patient(d.t), flight.ID, at)))
	}
	require.NoError(d.t, errOf(d.own.End(patient(d.t), flight.ID)))
	d.sees("#selected .flown", "2 reports in 2 excursions")
	// The hazard, which is amber too, has ended with the flight.
	d.sees("#in-view", "0 volumes")
	d.until(`((c) => new Uint32Array(c.getContext("2d").getImageData(0, 0, c.width, c.height).data.buffer).includes(0xff47c2ff))($("#map canvas"))`)
	d.screenshot("flown")

	track := client.Track{ID: "helicopter", Point: client.LngLat{centre[0] - 0.01, centre[1]}, AltitudeM: 900, SpeedMS: new(40.0), TrackDeg: new(90.0)}
	require.Eventually(d.t, func() bool {
		track.Time = time.Now()
		results, err := d.provider.FeedTracks(d.t.Context(), []client.Track{track})
		return err == nil && results[0].Restriction != ""
	}, time.Minute, 100*time.Millisecond)
	d.sees("#in-view", "0 reservations and 1 crewed aircraft")
	d.screenshot("crewed")
	d.clickAt("#map", 0, 0)
	d.sees("#selected h3", client.CrewedTraffic)
}
