package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestAReportKeepsItsStatusAndMeasuresAndIsPlacedOnTheEllipsoid(t *testing.T) {
	n, aloft := serveOne(t), pad(0)
	aloft.Start = time.Now().Add(-time.Minute)
	file(t, n.operator, "f", plan(aloft))
	require.NoError(t, errOf(n.operator.Activate(t.Context(), "f")))

	sent := client.Position{
		Point: aloft.Circle.Center, AltitudeM: 250, Datum: &client.Datum{Above: client.AboveSeaLevel, GeoidM: new(-30.0)},
		SpeedMS: new(12.5), TrackDeg: new(0.0),
	}
	result, err := n.operator.ReportPosition(t.Context(), "f", sent)
	require.NoError(t, err)
	require.True(t, result.Conforming)
	got, err := n.operator.Position(t.Context(), "f")
	require.NoError(t, err)
	want := client.Position{Point: sent.Point, AltitudeM: 220, Time: got.Time, Status: client.StatusAirborne, SpeedMS: new(12.5), TrackDeg: new(0.0)}
	require.Equal(t, want, *got)

	landed := client.Position{Point: sent.Point, AltitudeM: 215, Status: client.StatusGround, AccuracyM: new(3.0)}
	require.NoError(t, errOf(n.operator.ReportPosition(t.Context(), "f", landed)))
	got, err = n.operator.Position(t.Context(), "f")
	require.NoError(t, err)
	landed.Time = got.Time
	require.Equal(t, landed, *got)
}

func TestABadReportNamesItsField(t *testing.T) {
	n := serveOne(t)
	for field, report := range map[string]client.Position{
		"status":              {Status: "landed"},
		"speed_m_s":           {SpeedMS: new(-1.0)},
		"track_deg":           {TrackDeg: new(361.0)},
		"accuracy_m":          {AccuracyM: new(1e6)},
		"above":               {Datum: &client.Datum{Above: "roof"}},
		"takeoff_elevation_m": {Datum: &client.Datum{Above: client.AboveTakeoff}},
		"ground_elevation_m":  {Datum: &client.Datum{Above: client.AboveGround}},
		"point":               {Point: client.LngLat{0, 91}, Datum: &client.Datum{Above: client.AboveSeaLevel}},
	} {
		require.Equal(t, field, failure(t, 400, errOf(n.operator.ReportPosition(t.Context(), "f", report))).Field)
	}
}

func TestAReportNeedsATimeAndThatOf1970IsTooOld(t *testing.T) {
	n := serveOne(t)
	takeOff(t, n.operator)
	body := map[string]any{"point": pad(0).Circle.Center, "altitude_m": 220}
	require.Contains(t, failure(t, 400, send("POST", "/v1/flights/f/positions", body)(t.Context(), n.operator)).Message, "time: is missing")
	body["time"] = time.Unix(0, 0).UTC()
	require.Contains(t, failure(t, 400, send("POST", "/v1/flights/f/positions", body)(t.Context(), n.operator)).Message, "at most 60 seconds old")
}
