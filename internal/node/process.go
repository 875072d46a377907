package node

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/airpact/airpact/internal/replica/mesh"
)

const offsetReadInterval = 50 * time.Millisecond

// servePprof serves Go's profiles, which show memory and so flight details, on loopback only.
func servePprof(addr string) (stop func(), err error) {
	if host, _, _ := net.SplitHostPort(addr); !IsLoopback(host) {
		return nil, fmt.Errorf("--pprof %q: give a loopback address, such as 127.0.0.1:6060", addr)
	}
	listener, err := listen("profiles", addr)
	if err != nil {
		return nil, err
	}
	runtime.SetMutexProfileFraction(100)
	routes := http.NewServeMux()
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 5 * time.Second}
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }, nil
}

// skewedClock is the wall clock plus the duration written in a file, which it
// keeps reading until ctx ends. A missing or unreadable file changes nothing.
func skewedClock(ctx context.Context, path string) func() time.Time {
	var offset atomic.Int64
	read := func() {
		text, _ := os.ReadFile(path)
		if d, err := time.ParseDuration(string(bytes.TrimSpace(text))); err == nil {
			offset.Store(int64(d))
		}
	}
	read()
	go func() {
		for tick := time.Tick(offsetReadInterval); ctx.Err() == nil; <-tick {
			read()
		}
	}()
	return func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
}

// meshMetrics returns a registry with the mesh's drop counters.
func meshMetrics(m *mesh.Mesh) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	for reason := range m.Drops() {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "airpact_mesh_drops_total", Help: "Messages and connections between nodes that were discarded.",
			ConstLabels: prometheus.Labels{"reason": reason},
		}, func() float64 { return float64(m.Drops()[reason]) }))
	}
	return registry
}
