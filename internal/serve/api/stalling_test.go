package api

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestANodeThatKeepsStallingSaysSoToCallsAndToProbes(t *testing.T) {
	t.Parallel()
	var stalling atomic.Bool
	n := serve(t, providertest.New(t, providertest.Options{}), "alpha-1", func(c *Config) { c.Stalling = stalling.Load })
	for _, want := range []string{"", "100", ""} {
		stalling.Store(want != "")
		for _, path := range []string{"/healthz", "/v1/flights"} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.web.URL+path, nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+n.Credentials.Operator)
			answer, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, answer.Body.Close())
			require.Equal(t, want, answer.Header.Get(client.SpareHeader), path)
		}
	}
}
