package api

import (
	"bytes"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/compact"
)

// formsSeen notes the media types of the last request and its answer.
type formsSeen struct{ sent, got string }

func (f *formsSeen) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil {
		*f = formsSeen{r.Header.Get("Content-Type"), response.Header.Get("Content-Type")}
	}
	return response, err
}

func strips(count int) (volumes []client.Volume) {
	for i := range count {
		v, lat := pad(i), 0.002*float64(i)+math.Pi/1e4
		if v.Start = v.Start.Add(time.Duration(i) * time.Microsecond); i > 0 {
			v.Circle, v.Polygon = nil, []client.LngLat{{0.05, lat}, {0.0501, lat}, {0.0501, lat + 0.001}, {0.05, lat}}
		}
		volumes = append(volumes, v)
	}
	return volumes
}

func TestALongPlanMeansTheSameInEitherForm(t *testing.T) {
	n, ctx, forms := serveOne(t), t.Context(), new(formsSeen)
	c, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: n.Credentials.Operator, NoRetry: true, Transport: forms})
	require.NoError(t, err)
	request := client.FlightRequest{Volumes: strips(9), Details: []byte(`{"order":7}`), DelayUpToS: 60}
	first := file(t, c, "f", request)
	require.Equal(t, formsSeen{"application/json", compact.MediaType}, *forms)
	require.Equal(t, first, file(t, c, "f", request), "it is a repeat")
	require.Equal(t, formsSeen{compact.MediaType, compact.MediaType}, *forms)
	read, err := c.Flight(ctx, "f")
	require.NoError(t, err)
	require.Equal(t, read.Volumes, first.Volumes)
	require.Len(t, failure(t, 409, errOf(c.File(ctx, "g", request))).Conflicts, 1)

	for _, spoil := range []func(*client.Volume){
		func(v *client.Volume) { v.CeilingM = v.FloorM },
		func(v *client.Volume) { v.End = time.Time{} },
		func(v *client.Volume) { v.Polygon[1][1] = 91 },
		func(v *client.Volume) { v.Polygon, v.Circle = nil, &client.Circle{} },
	} {
		bad := plan(strips(9)...)
		spoil(&bad.Volumes[3])
		asJSON := c.Do(ctx, client.Request{Method: http.MethodPut, Path: "/v1/flights/bad", Body: &bad}, nil)
		require.Equal(t, failure(t, 400, asJSON).Problem, failure(t, 400, errOf(c.File(ctx, "bad", bad))).Problem)
	}
}

func TestACompactPlanThatJSONCouldNotCarryIsRefused(t *testing.T) {
	n, start := serveOne(t), departure.UnixMicro()
	put := func(edit func(*compact.Head), lat float64, copies int, rest string) int {
		var pen compact.Pen
		var volumes []byte
		head := compact.Head{Positions: 1, Start: start, End: start + 1e6, FloorM: 200, CeilingM: 210, RadiusM: 9}
		edit(&head)
		for range copies {
			volumes = pen.AppendPosition(pen.AppendHead(volumes, head), 0.05, lat)
		}
		body := append(compact.AppendText([]byte{compact.Format}, string(volumes)), rest...)
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPut, n.web.URL+"/v1/flights/f", bytes.NewReader(body))
		require.NoError(t, err)
		r.Header = http.Header{"Content-Type": {compact.MediaType}, "Authorization": {"Bearer " + n.Credentials.Operator}}
		response, err := http.DefaultClient.Do(r)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for i, edit := range []func(*compact.Head){
		func(h *compact.Head) { h.FloorM = math.NaN() },
		func(h *compact.Head) { h.CeilingM = math.Inf(1) },
		func(h *compact.Head) { h.RadiusM = math.NaN() },
		func(h *compact.Head) { h.Start = math.MinInt64 },
		func(h *compact.Head) { h.Start = compact.Always + 1 },
		func(h *compact.Head) { h.End = compact.Forever },
		func(h *compact.Head) { h.End = math.MaxInt64 },
		func(h *compact.Head) { h.Positions = 0 },
		func(h *compact.Head) { h.Positions = 3 },
	} {
		require.Equal(t, 400, put(edit, 0, 1, "{}"), "edit %d", i)
	}
	sound := func(*compact.Head) {}
	require.Equal(t, 400, put(sound, math.NaN(), 1, "{}"))
	require.Equal(t, 400, put(sound, 0, 0, "{}"))
	require.Equal(t, 400, put(sound, 0, 4001, "{}"))
	require.Equal(t, 400, put(sound, 0, 1, ""))
	require.Equal(t, 400, put(sound, 0, 1, `{"volumes":[]}`))
	require.Equal(t, 201, put(sound, 0, 1, "{}"))
}
