package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// noSiblings is the network of a node that can reach no other.
type noSiblings struct{}

func (noSiblings) Dial(context.Context, string) (net.Conn, error)                            { return nil, net.ErrClosed }
func (noSiblings) Listen(func(string, string, []byte), func(string), func(string, net.Conn)) {}

func TestAFlownTrackComesInThreeFormats(t *testing.T) {
	t.Parallel()
	n := serveOne(t)
	file(t, n.operator, "f", plan(pad(0)))
	for query, want := range map[string][2]string{
		"":                {"application/json", `"gaps":[]`},
		"?format=geojson": {"application/geo+json", `"type":"FeatureCollection"`},
		"?format=csv":     {"text/csv", "time,longitude,latitude"},
		"?format=kml":     {"application/json", `"field":"format"`},
		"?from=noon":      {"application/json", `"field":"from"`},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.web.URL+"/v1/flights/f/flown"+query, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+n.Credentials.Operator)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, _ := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		require.Equal(t, want[0], response.Header.Get("Content-Type"))
		require.Contains(t, string(body), want[1])
	}
}
