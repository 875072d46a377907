package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
)

type resetLog struct {
	Log
	resets *atomic.Int32
}

func (l resetLog) Resets() int { return int(l.resets.Load()) }

func TestARequestThatOutlastsAMachineShowsNothingThatItRead(t *testing.T) {
	var resets atomic.Int32
	n := serve(t, providertest.New(t, providertest.Options{}), "alpha-1", func(c *Config) { c.IndexLog = resetLog{c.IndexLog, &resets} })
	starved := func(_ context.Context, c *Call) error {
		resets.Add(1)
		return c.answerCharter(n.Index.Charter(), nil)
	}
	n.server.Handle("GET /starved", Route{Serve: starved})
	n.server.Handle("POST /starved", Route{Serve: starved, Class: Urgent})
	c, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: n.Credentials.Operator, NoRetry: true})
	require.NoError(t, err)
	defer c.Close()
	failure(t, http.StatusServiceUnavailable, c.Do(t.Context(), client.Request{Method: http.MethodGet, Path: "/starved"}, nil))
	failure(t, http.StatusGatewayTimeout, c.Do(t.Context(), client.Request{Method: http.MethodPost, Path: "/starved"}, nil))
	require.NoError(t, n.operator.Do(t.Context(), readCharter, nil))
}
