package e2e

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

const traceID = "4bf92f3577b34da6a3ce929d0e0e4736"

// traced sends every request as a part of one trace, and keeps the id of the latest answer.
type traced struct{ requestID string }

func (tr *traced) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("Traceparent", "00-"+traceID+"-00f067aa0ba902b7-01")
	answer, err := http.DefaultTransport.RoundTrip(r)
	if err == nil {
		tr.requestID = answer.Header.Get(client.RequestIDHeader)
	}
	return answer, err
}

func TestASlowOrRefusedRequestCanBeFoundByItsID(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	var mu sync.Mutex
	var exported bytes.Buffer
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		_, _ = io.Copy(&exported, r.Body)
	}))
	defer collector.Close()
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1]})
	n := p.Nodes[0]
	n.Env = []string{"OTEL_EXPORTER_OTLP_ENDPOINT=" + collector.URL, "OTEL_BSP_SCHEDULE_DELAY=50"}
	setDisk := settable(t, n, "--disk-fault-file")
	require.NoError(t, p.Start(patient(t)))
	clients := operators(t, p.Describe())
	load, latest := startTraffic(t, clients), new(traced)
	c, err := client.New(client.Config{URLs: []string{n.URL}, Token: n.Credentials().Operator, Transport: latest})
	require.NoError(t, err)
	story := func() (line map[string]any) {
		require.Len(t, latest.requestID, 16)
		require.NoError(t, json.Unmarshal([]byte(awaitLogLine(t, n, latest.requestID)), &line))
		require.Equal(t, "PUT /v1/flights/{id}", line["route"])
		require.Equal(t, traceID, line["trace_id"])
		return line
	}

	setDisk("slow 600ms")
	eventually(t, "the disk is slow", func() error {
		file(t, c, 9002)
		if text, _ := os.ReadFile(filepath.Join(n.Dir, pool.LogFile)); !bytes.Contains(text, []byte("slow or failed")) {
			return errors.New("nothing is logged")
		}
		return nil
	})
	request := plan(9001)
	request.Details = json.RawMessage(insulin)
	_, err = c.File(patient(t), "insulin-run", request)
	require.NoError(t, err)
	slow := story()
	require.Greater(t, slow["pool_ms"], 500.0)
	require.Greater(t, slow["disk_ms"], 500.0)
	require.InDelta(t, slow["pool_ms"], slow["leader_ms"].(float64)+slow["disk_ms"].(float64)+slow["applying_ms"].(float64), 100)
	require.Greater(t, slow["last_sync_ms"], 500.0)
	require.Equal(t, n.Name, slow["leader"])
	setDisk("")

	_, err = c.File(patient(t), "insulin-again", request)
	refusal, _ := errors.AsType[*client.Error](err)
	require.NotNil(t, refusal, "%v", err)
	require.Equal(t, latest.requestID, refusal.RequestID)
	require.Equal(t, refusal.Code, story()["code"])

	load.awaitMore(t, []string{n.Provider})
	requireAllBlock(t, load.finish(t), clients[n.Provider])
	n.Stop()
	mu.Lock()
	defer mu.Unlock()
	inBytes, _ := hex.DecodeString(traceID)
	logged, err := os.ReadFile(filepath.Join(n.Dir, pool.LogFile))
	require.NoError(t, err)
	for _, wanted := range []string{string(inBytes), refusal.RequestID, slow["request_id"].(string), "pool_ms", "leader_ms", "disk_ms", "applying_ms"} {
		require.True(t, bytes.Contains(exported.Bytes(), []byte(wanted)), "the collector has no %q", wanted)
	}
	require.False(t, bytes.Contains(append(logged, exported.Bytes()...), []byte("insulin")), "a private detail has left the book")
}
