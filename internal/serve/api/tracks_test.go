package api

import (
	"io"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
)

func TestTracksAndConformanceComeAsFiles(t *testing.T) {
	n, ctx := serveWithRoutes(t), t.Context()
	sky := pad(1)
	sky.Start = time.Now()
	flight := file(t, n.operator, "f", plan(sky))
	require.NoError(t, errOf(n.operator.Activate(ctx, "f")))
	require.NoError(t, errOf(n.operator.ReportPosition(ctx, "f", client.Position{Point: sky.Circle.Center, AltitudeM: 220, Time: time.Now()})))
	hour := time.Now().UTC().Truncate(time.Hour)
	hours := url.Values{"from": {hour.Format(time.RFC3339)}, "until": {hour.Add(time.Hour).Format(time.RFC3339)}}
	track := "/v1/reservations/" + flight.Reservation + "/track?format="
	for path, want := range map[string]struct{ contentType, text string }{
		track + "csv":     {csvType, ",air,0.05,0.002,220,"},
		track + "geojson": {"application/geo+json", `"coordinates":[0.05,0.002,220]`},
		"/v1/conformance?format=csv&" + hours.Encode(): {csvType, "from,until,what,operator,share"},
	} {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.web.URL+path, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+n.Credentials.Provider)
		answer, err := heldToSpec{t}.RoundTrip(request)
		require.NoError(t, err, path)
		text, err := io.ReadAll(answer.Body)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, want.contentType, answer.Header.Get("Content-Type"))
		require.Contains(t, string(text), want.text)
	}
}

func TestReportsThatAreRefusedInAnOutageAreInTheTrack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, do := direct(t)
		require.Equal(t, 201, do("PUT", "/v1/flights/f", http.Header{}, fromNow(0)).Code)
		require.Equal(t, 200, do("POST", "/v1/flights/f/activate", http.Header{}, nil).Code)
		at := func(altitudeM float64) client.Position {
			return client.Position{Point: pad(0).Circle.Center, AltitudeM: altitudeM, Time: time.Now()}
		}
		n.IndexLog.Cut(true)
		require.Equal(t, 503, do("POST", "/v1/flights/f/positions", http.Header{}, at(215)).Code)
		time.Sleep(time.Second)
		require.Equal(t, 503, do("POST", "/v1/positions", http.Header{}, map[string]any{"reports": []client.Report{{Flight: "f", Position: at(235)}}}).Code)
		n.IndexLog.Cut(false)
		time.Sleep(time.Second)
		track := do("GET", "/v1/flights/f/track", http.Header{}, nil).Body.String()
		require.JSONEq(t, "[215,235]", gjson.Get(track, "legs.#.points.#.altitude_m|@flatten").Raw, track)
	})
}
