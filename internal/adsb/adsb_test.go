package adsb

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestAircraftJSON(t *testing.T) {
	tracks, err := ReadJSON(strings.NewReader(`{"now": 1800000010.5, "messages": 9, "aircraft": [
		{"hex": "A1B2C3", "alt_baro": 900, "alt_geom": 1000, "gs": 100, "track": 270.5, "baro_rate": -600, "lat": 38.5, "lon": -97.05, "seen_pos": 0.5},
		{"hex": "~2b0001", "altitude": 2000, "speed": 50, "lat": 38.6, "lon": -97},
		{"hex": "000001", "alt_baro": "ground", "alt_geom": 1300, "lat": 38.5, "lon": -97},
		{"hex": "000002", "alt_baro": 3000},
		{"hex": "000003", "lat": 38.5, "lon": -97}]}`), time.Unix(1800000011, 0))
	require.NoError(t, err)
	require.Len(t, tracks, 2)
	first, older := tracks[0], tracks[1]
	require.Equal(t, []any{"a1b2c3", client.LngLat{-97.05, 38.5}, int64(1800000010000)}, []any{first.ID, first.Point, first.Time.UnixMilli()})
	require.InDeltaSlice(t, []float64{304.8, 51.44, 270.5, -3.05}, []float64{first.AltitudeM, *first.SpeedMS, *first.TrackDeg, *first.ClimbMS}, 0.01)
	require.Nil(t, first.Datum)
	require.Equal(t, []any{"x2b0001", client.AboveSeaLevel}, []any{older.ID, older.Above})
	require.InDeltaSlice(t, []float64{609.6, 25.72, 250}, []float64{older.AltitudeM, *older.SpeedMS, *older.VerticalAccuracyM}, 0.01)

	for _, other := range []string{"", "<html>", "{}", `{"now": 1}`} {
		_, err := ReadJSON(strings.NewReader(other), time.Unix(1, 0))
		require.ErrorContains(t, err, "no aircraft.json")
	}
	_, err = ReadJSON(strings.NewReader(`{"now": 100, "aircraft": []}`), time.Unix(130, 0))
	require.ErrorContains(t, err, "30s old")
}

func TestBaseStationLines(t *testing.T) {
	var heard SBS
	now := time.Unix(1_800_000_000, 0)
	const dates = "1,2027/01/15,08:00:00.000,2027/01/15,08:00:00.000"
	position := "MSG,3,1,1,A1B2C3," + dates + ",,1000,,,38.50000,-97.05000,,,0,,0,0\r"
	for _, line := range []string{
		position, "MSG,4,1,1,A1B2C3," + dates + ",,,100,270,,,-600,,,,,0",
		"MSG,3,1,1,B00000," + dates + ",,2000H,,,38.6,-97,,,0,,0,0",
		"MSG,2,1,1,C00000," + dates + ",,0,10,90,38.6,-97,,,,,,-1",
		"MSG,3,1,1,D00000," + dates + ",,NaN,,,38.6,-97,,,0,,0,0", "MSG,3", "",
	} {
		heard.Hear(line, now)
	}
	tracks := heard.Take(now)
	require.Len(t, tracks, 2)
	first := tracks[0]
	require.Equal(t, []any{"a1b2c3", client.LngLat{-97.05, 38.5}, now, client.AboveSeaLevel}, []any{first.ID, first.Point, first.Time, first.Above})
	require.InDeltaSlice(t, []float64{304.8, 51.44, 270, -3.05}, []float64{first.AltitudeM, *first.SpeedMS, *first.TrackDeg, *first.ClimbMS}, 0.01)
	require.Nil(t, tracks[1].Datum)
	require.Empty(t, heard.Take(now))

	heard.Hear(position, now.Add(time.Minute))
	require.Nil(t, heard.Take(now.Add(time.Minute))[0].SpeedMS, "that velocity is stale")
}
