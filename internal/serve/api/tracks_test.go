package api

import (
	"io"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
