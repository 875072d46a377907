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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/disk/faults"
)

const followInterval = 50 * time.Millisecond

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

// followFile passes on a file's text, now and then often until ctx ends. The text of a missing file is empty.
func followFile(ctx context.Context, path string, take func(text string)) {
	read := func() {
		text, _ := os.ReadFile(path)
		take(string(bytes.TrimSpace(text)))
	}
	read()
	go func() {
		for tick := time.Tick(followInterval); ctx.Err() == nil; <-tick {
			read()
		}
		take("")
	}()
}

// skewedClock is the wall clock plus the duration written in a file. A missing or unreadable file changes nothing.
func skewedClock(ctx context.Context, path string) func() time.Time {
	var offset atomic.Int64
	followFile(ctx, path, func(text string) {
		if d, err := time.ParseDuration(text); err == nil {
			offset.Store(int64(d))
		}
	})
	return func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
}

// faultyDisk is the real disk with the fault that a file names.
func faultyDisk(ctx context.Context, path string) vfs.FS {
	var fault atomic.Pointer[string]
	followFile(ctx, path, func(text string) { fault.Store(&text) })
	return faults.Wrap(vfs.Default, func() string { return *fault.Load() })
}
