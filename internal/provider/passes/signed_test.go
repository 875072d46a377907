package passes

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestANodeTakesWhatTheClientsSign(t *testing.T) {
	text, err := os.ReadFile("../../../sdk/signed-calls.json")
	require.NoError(t, err)
	var cases []struct {
		Pass, Token string
		Report      *client.Position
	}
	require.NoError(t, json.Unmarshal(text, &cases))
	for _, c := range cases {
		pass, shown := Read(c.Pass), Read(c.Token)
		require.Equal(t, pass.Key(), shown.Key())
		if shown.Signed == nil {
			continue
		}
		if require.Equal(t, c.Report == nil, shown.Signed.ProveKey(index.ID(pass.Pass[1:]))); c.Report == nil {
			continue
		}
		r := index.Report{
			Point: geo.LngLat{Lng: c.Report.Point[0], Lat: c.Report.Point[1]}, AltitudeM: c.Report.AltitudeM, Time: c.Report.Time.UnixMicro(),
			Source: c.Report.Source, Parked: c.Report.Status == client.StatusParked,
		}
		if datum := c.Report.Datum; datum != nil && r.AltitudeM != -1000 {
			level, _ := (&heights.Site{Datum: *datum}).Level(datum.Above, &geo.Volume{Center: r.Point, RadiusM: 1})
			r.AltitudeM += (level.LowM + level.HighM) / 2
		}
		r.OnGround = r.Parked || c.Report.Status == client.StatusGround
		if c.Report.AccuracyM != nil {
			r.ErrorM = *c.Report.AccuracyM
		}
		require.True(t, shown.Signed.Cover(index.ID(pass.Pass[1:]), r))
		higher := r
		higher.AltitudeM += 30
		require.Equal(t, shown.Signed.Height.Base == index.Unsigned, shown.Signed.Cover(index.ID(pass.Pass[1:]), higher))
		r.Time++
		require.False(t, shown.Signed.Cover(index.ID(pass.Pass[1:]), r))
	}
}
