package main

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestANullPriorityStatesNone(t *testing.T) {
	node := serveAsNode(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) }))
	defer node.Close()
	c, err := client.New(client.Config{URLs: []string{node.URL}, Token: "any"})
	require.NoError(t, err)
	for priority, ranked := range map[string]bool{"null": false, "0": true} {
		path := filepath.Join(t.TempDir(), "plan.json")
		require.NoError(t, os.WriteFile(path, []byte(`{"priority": `+priority+`, "volumes": [{"circle": {"center": [8, 47], "radius_m": 50},
			"floor_m": 500, "ceiling_m": 550, "start": "2030-01-01T00:00:00Z", "end": "2030-01-01T00:10:00Z"}]}`), 0o600))
		f := planFlags{cmd: &cobra.Command{}}
		_, err := f.request(t.Context(), c, []string{path})
		require.NoError(t, err)
		require.Equal(t, ranked, f.ranked, priority)
	}
}

func TestADetourIsAddedToARequestInAFile(t *testing.T) {
	var body []byte
	require.NoError(t, runAt(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ = io.ReadAll(r.Body)
		answering(200, "{}")(w, r)
	}, `{"route": {"waypoints": [[8, 47, 500], [8.01, 47, 500]], "depart": "2030-01-01T00:00:00Z"}}`, io.Discard, "fly", "-", "--id", "f", "--detour-up-to", "500"))
	require.Contains(t, string(body), `"extra_m":500`)
}
