package meter

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sys/unix"
)

// Server is a process that publishes Prometheus's standard process metrics.
type Server struct {
	Name       string
	MetricsURL string
	Credential string      // a bearer token, or empty
	TLS        *tls.Config // nil for the system's roots
}

// Usage is what one server spent while it was watched.
type Usage struct {
	Name  string  `json:"name"`
	Cores float64 `json:"cores"` // CPU seconds a second, over the whole watch
	// MemoryMB is its resident memory at each reading that it answered.
	MemoryMB []int `json:"memory_mb"`
	// Bands has the filings that it answered during the watch, and the next two sum them up.
	Bands   Bands   `json:"-"`
	Typical *Stages `json:"typical_filing,omitempty"`
	Slowest *Stages `json:"slowest_filings,omitempty"`
}

// Watch reads the servers' CPU and memory about twenty times, evenly from
// start to start+length.
func Watch(ctx context.Context, servers []Server, start time.Time, length time.Duration) []Usage {
	readings := min(20, max(1, int(length/time.Second)))
	usage := make([]Usage, len(servers))
	var all sync.WaitGroup
	for i, server := range servers {
		all.Go(func() {
			u := &usage[i]
			u.Name, u.Bands = server.Name, Bands{}
			var last reading
			for r := 0; r <= readings && sleepUntil(ctx, start.Add(length*time.Duration(r)/time.Duration(readings))); r++ {
				now, err := server.read(ctx)
				if err != nil {
					continue // it may have been killed on purpose
				}
				if now.cpuSeconds < last.cpuSeconds {
					last = reading{} // restarted
				}
				if u.MemoryMB != nil {
					u.Cores += (now.cpuSeconds - last.cpuSeconds) / length.Seconds()
					u.Bands.Add(now.bands, 1)
					u.Bands.Add(last.bands, -1)
				}
				last = now
				u.MemoryMB = append(u.MemoryMB, int(now.memoryBytes/1e6))
			}
			u.Typical, u.Slowest = u.Bands.Typical(), u.Bands.Slowest()
		})
	}
	all.Wait()
	return usage
}

type reading struct {
	cpuSeconds, memoryBytes float64
	bands                   Bands
}

func (s Server) read(ctx context.Context) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.MetricsURL, nil)
	if err != nil {
		return reading{}, err
	}
	if s.Credential != "" {
		request.Header.Set("Authorization", "Bearer "+s.Credential)
	}
	response, err := (&http.Transport{TLSClientConfig: s.TLS, DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return reading{}, err
	}
	defer func() { _ = response.Body.Close() }()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return reading{}, err
	}
	cpu, memory := families["process_cpu_seconds_total"].GetMetric(), families["process_resident_memory_bytes"].GetMetric()
	if len(cpu) == 0 || len(memory) == 0 {
		return reading{}, fmt.Errorf("%s publishes no process metrics", s.MetricsURL)
	}
	return reading{cpu[0].GetCounter().GetValue(), memory[0].GetGauge().GetValue(), readBands(families)}, nil
}

// Total returns the cores used by all the servers, and the most memory that
// any one of them held.
func Total(usage []Usage) (cores float64, mostMB int) {
	for _, u := range usage {
		cores += u.Cores
		for _, mb := range u.MemoryMB {
			mostMB = max(mostMB, mb)
		}
	}
	return cores, mostMB
}

// Spent is what this process has used.
type Spent struct {
	CPU         time.Duration
	Bytes       uint64 // allocated
	Collections int
}

// Add adds another process's share.
func (s *Spent) Add(other Spent) {
	s.CPU, s.Bytes, s.Collections = s.CPU+other.CPU, s.Bytes+other.Bytes, s.Collections+other.Collections
}

// Own returns what this process uses from start to start+length.
func Own(ctx context.Context, start time.Time, length time.Duration) Spent {
	sleepUntil(ctx, start)
	before := spentSoFar()
	sleepUntil(ctx, start.Add(length))
	after := spentSoFar()
	return Spent{after.CPU - before.CPU, after.Bytes - before.Bytes, after.Collections - before.Collections}
}

func spentSoFar() Spent {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only on a bad argument
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(heap)
	return Spent{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), heap[0].Value.Uint64(), int(heap[1].Value.Uint64())}
}
