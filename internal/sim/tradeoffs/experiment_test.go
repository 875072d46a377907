package tradeoffs

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/pool"
	"github.com/airpact/airpact/internal/sim/meter"
	"github.com/airpact/airpact/internal/sim/traffic"
)

var (
	seed      = flag.Uint64("seed", 0, "draws the traffic; without one, nothing runs")
	perRegion = flag.Bool("regions", false, "a log for each region")
	trusted   = flag.Bool("trusted", false, "sign nothing")
	realTime  = flag.Bool("real", false, "use the real clock")
	trip      = flag.Duration("trip", 30*time.Millisecond, "round trip between providers")
	nodes     = flag.Int("nodes", 1, "nodes for each provider")
	scale     = flag.Float64("scale", 1, "of 300,000 live volumes")
	writeRate = flag.Float64("writes", 1500, "a second")
	queryRate = flag.Float64("queries", 0, "a second")
	search    = flag.Bool("search", true, "queries search the index after their barrier")
	length    = flag.Duration("length", 5*time.Second, "of the run")
	flood     = flag.Int("flood", 0, "ignore the schedule's times and keep this many writes under way")
	failover  = flag.String("failover", "", "lose the leader's provider after a second: kill or silent")
	folder    = flag.String("dir", "/dev/shm", "for the logs")
)

func TestExperiment(t *testing.T) {
	if *seed == 0 {
		t.Skip("needs -seed")
	}
	t.Setenv("AIRPACT_SNAPSHOT_BYTES", "536870912") // no snapshot falls in a run
	r := draw(t)
	if *realTime {
		r.run(t)
		return
	}
	today := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(today)) // replicas count from the start of the process
		r.run(t)
	})
}

type experiment struct {
	design
	flights            []*flight
	preload, writes    []*write
	writeDue, queryDue []time.Duration
	areas              []*geo.Plan
	areaLogs           []parts

	mu    sync.Mutex
	waits map[string][]time.Duration
}

func draw(t *testing.T) *experiment {
	var described []client.PoolProvider
	var regions []geo.Region
	for _, region := range pool.Larkmoor() {
		described = append(described, client.PoolProvider{ID: region.ID, Region: region.Polygon})
		regions = append(regions, geo.Region{ID: region.ID, Polygon: stretched(region.Polygon)})
	}
	r := &experiment{waits: map[string][]time.Duration{}, writeDue: meter.Arrivals(traffic.Rand(*seed, "writes", 0), *writeRate, *length)}
	metro, err := traffic.NewMetro(described, *scale, *seed, time.Now().Add(time.Hour))
	require.NoError(t, err)
	r.regions, err = geo.NewRegions(regions)
	require.NoError(t, err)
	procs := runtime.GOMAXPROCS(8)
	s, err := metro.Schedule(t.Context(), traffic.Mix{Seed: *seed, LiveVolumes: int(300_000 * *scale), Due: r.writeDue, CorridorShare: traffic.PeakCorridorShare})
	runtime.GOMAXPROCS(procs)
	require.NoError(t, err)
	r.flights = make([]*flight, s.Flights)
	r.preload, r.writes = r.adopt(s.Preload), r.adopt(s.Writes)
	if *queryRate > 0 {
		r.queryDue = meter.Arrivals(traffic.Rand(*seed, "queries", 0), *queryRate, *length)
	}
	for rng := traffic.Rand(*seed, "areas", 0); len(r.areas) < 5003; {
		volume, _ := metro.Query(rng)
		volume.FloorM, volume.CeilingM = math.Inf(-1), math.Inf(1)
		area, err := geo.NewArea(volume)
		require.NoError(t, err)
		logs, _ := r.split(area)
		r.areas, r.areaLogs = append(r.areas, area), append(r.areaLogs, logs)
	}
	return r
}

// stretched carries a region on for a degree past the metro's edge. Sky that belongs
// to no region belongs to no log, and two flights could both be cleared into it.
func stretched(ring []client.LngLat) (out []geo.LngLat) {
	outward := map[float64]float64{-97.70: -1, -96.30: 1, 37.95: -1, 39.05: 1}
	inner := func(i int) bool { p := ring[i%len(ring)]; return outward[p[0]] == 0 && outward[p[1]] == 0 }
	for i, p := range ring {
		near, far := geo.LngLat{Lng: p[0], Lat: p[1]}, geo.LngLat{Lng: p[0] + outward[p[0]], Lat: p[1] + outward[p[1]]}
		switch {
		case inner(i):
			out = append(out, near)
		case inner(i + 1):
			out = append(out, far, near)
		case inner(i + len(ring) - 1):
			out = append(out, near, far)
		default:
			out = append(out, far)
		}
	}
	return out
}

// adopt gives each flight to the provider of the region where it first departs.
func (r *experiment) adopt(drawn []traffic.Write) (writes []*write) {
	for _, d := range drawn {
		toParts, touched := r.split(d.Plan)
		if r.flights[d.Flight] == nil {
			r.flights[d.Flight] = &flight{id: idOf(d.Flight), provider: touched[0]}
		}
		f := r.flights[d.Flight]
		f.last = &write{flight: f, to: d.Plan, toParts: toParts, crosses: len(touched) > 1, previous: f.last}
		writes = append(writes, f.last)
	}
	return writes
}

func (r *experiment) run(t *testing.T) {
	r.logs = make([]*group, 1)
	if *perRegion {
		r.logs = make([]*group, providers)
	}
	_ = inEach(func(log int) bool { return log < len(r.logs) }, func(log int) error {
		if *perRegion {
			r.logs[log] = openLedBy(t, log)
		} else {
			r.logs[log] = openGroup(t)
		}
		return nil
	})
	for _, g := range r.logs {
		defer g.stop()
	}
	for _, w := range slices.Concat(r.preload, r.writes) {
		w.done = make(chan struct{})
	}
	r.pour(t, r.preload, 2000)
	time.Sleep(time.Second)
	runtime.GC()
	leader := r.logs[0].leader()
	before, began := r.count(leader), time.Now()
	if *flood > 0 {
		r.pour(t, r.writes, *flood)
	} else {
		r.play(t, leader.provider)
	}
	r.report(before, r.count(leader), time.Since(began))
	if *failover == "" {
		r.verify(t)
	}
}

func (r *experiment) pour(t *testing.T, writes []*write, width int) {
	var all sync.WaitGroup
	next := make(chan *write, width)
	for range width {
		all.Go(func() {
			for w := range next {
				assert.NoError(t, r.perform(w))
			}
		})
	}
	for _, w := range writes {
		next <- w
	}
	close(next)
	all.Wait()
}

// play sends on schedule. In a failover, the doomed provider gets no requests.
func (r *experiment) play(t *testing.T, leader int) {
	var all sync.WaitGroup
	start := time.Now()
	fire := func(due []time.Duration, send func(i int, at time.Time)) {
		for i, after := range due {
			time.Sleep(time.Until(start.Add(after)))
			all.Go(func() { send(i, start.Add(after)) })
		}
	}
	if *failover != "" {
		all.Go(func() {
			time.Sleep(time.Second)
			r.logs[0].kill(leader, *failover == "silent")
		})
	}
	all.Go(func() {
		fire(r.queryDue, func(i int, at time.Time) {
			if node := i % (providers * *nodes); *failover == "" || node / *nodes != leader {
				assert.NoError(t, r.query(node, r.areas[i%len(r.areas)], r.areaLogs[i%len(r.areas)]))
				r.note("query", time.Since(at))
			}
		})
	})
	fire(r.writeDue, func(i int, at time.Time) {
		w := r.writes[i]
		if *failover != "" && w.provider == leader {
			return
		}
		assert.NoError(t, r.perform(w))
		r.note("write", w.decided.Sub(at))
		if !w.crosses {
			r.note("local", w.decided.Sub(at))
		} else {
			r.note("crossing", w.decided.Sub(at))
			r.note("held", w.held.Sub(at))
		}
	})
	all.Wait()
}

func (r *experiment) note(class string, wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waits[class] = append(r.waits[class], wait)
}

type counts struct {
	cpuNanos, messages, bytes, atLeader, commands int64
	orderedNanos                                  [providers]int64
}

func (r *experiment) count(leader *member) counts {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	c := counts{cpuNanos: usage.Utime.Nano() + usage.Stime.Nano(), atLeader: leader.sent.Load() + leader.received.Load(), commands: r.commands.Load()}
	for log, g := range r.logs {
		for _, m := range g.members {
			c.messages += m.sent.Load()
			c.bytes += m.sentBytes.Load()
			c.orderedNanos[log] += m.machine.orderedNanos.Load() / int64(len(g.members))
		}
	}
	return c
}

func (r *experiment) report(a, b counts, took time.Duration) {
	n, refused, crossing, ordered := float64(len(r.writes)), 0, 0, int64(0)
	for _, w := range r.writes {
		if w.refused {
			refused++
		}
		if w.crosses {
			crossing++
		}
	}
	for log := range r.logs {
		ordered = max(ordered, b.orderedNanos[log]-a.orderedNanos[log])
	}
	fmt.Printf("RESULT writes/s=%.0f cpu_us=%.0f ordered_us=%.1f msgs=%.2f bytes=%.0f commands=%.2f msgs/s=%.0f leader/s=%.0f refused=%d unrestored=%d crossing=%.3f",
		n/took.Seconds(), float64(b.cpuNanos-a.cpuNanos)/n/1e3, float64(ordered)/n/1e3, float64(b.messages-a.messages)/n, float64(b.bytes-a.bytes)/n,
		float64(b.commands-a.commands)/n, float64(b.messages-a.messages)/took.Seconds(), float64(b.atLeader-a.atLeader)/took.Seconds(), refused, r.unrestored.Load(), float64(crossing)/n)
	for _, class := range []string{"write", "local", "crossing", "held", "query"} {
		if w := r.waits[class]; len(w) > 0 {
			slices.Sort(w)
			fmt.Printf(" %s=%.1f/%.1f/%.0f", class, w[len(w)/2].Seconds()*1e3, w[len(w)*99/100].Seconds()*1e3, w[len(w)-1].Seconds()*1e3)
		}
	}
	fmt.Println()
}

// verify files every whole plan that stands in one new index, which must refuse none.
func (r *experiment) verify(t *testing.T) {
	x, err := index.New(r.logs[0].members[0].machine.Charter())
	require.NoError(t, err)
	for _, f := range r.flights {
		if f = cmp.Or(f, &flight{}); f.plan != nil {
			c := &index.Commit{ID: f.id, Basis: x.Seq(), Kind: index.Reservation, Source: index.FromRaw, Plan: f.plan}
			v := x.ApplyPrepared("a", x.PrepareCommand("a", c))
			require.Equal(t, index.Created, v.Outcome, v.Reason)
		}
	}
}
