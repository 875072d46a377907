// Command etcd measures a bare etcd cluster at Larkmoor's rates, by the same
// open-loop method as "airpact bench", as the price of agreement alone.
//
// It is a module of its own so that Airpact does not depend on etcd's server.
//
//	go run -C bench/etcd .
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"
	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/internal/rig/sim/meter"
)

const (
	keys   = 30_000 // as many as there are live flights at the peak
	warmUp = 3 * time.Second
)

var (
	members    = flag.Int("nodes", 5, "members of the cluster")
	firstPort  = flag.Int("port", 7900, "first of the loopback ports to use, two for each member")
	putsPerS   = flag.Float64("writes", 1500, "puts a second")
	getsPerS   = flag.Float64("queries", 20_000, "linearizable gets a second")
	valueBytes = flag.Int("value-bytes", 256, "size of a value")
	duration   = flag.Duration("duration", time.Minute, "length of the timed load")
	seed       = flag.Uint64("seed", 1, "seed of the arrival times and keys")
	asJSON     = flag.Bool("json", false, "print the result as JSON")
)

type result struct {
	Classes        []meter.Row   `json:"classes"`
	Lateness       meter.Summary `json:"lateness"`
	Cores          float64       `json:"node_cores"`
	MostMB         int           `json:"node_most_mb"`
	GeneratorCores float64       `json:"generator_cores"`
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == memberCommand {
		etcdmain.Main(os.Args[1:])
		return
	}
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "etcd bench:", err)
		os.Exit(1)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	c, err := startCluster(ctx, *members, *firstPort)
	if err != nil {
		return err
	}
	defer c.stop()
	value := string(make([]byte, *valueBytes))
	if err := c.preload(ctx, value); err != nil {
		return fmt.Errorf("preload (are the ports from %d free?): %w", *firstPort, err)
	}
	r := c.measure(ctx, value)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if *asJSON {
		return json.NewEncoder(os.Stdout).Encode(r)
	}
	meter.PrintTable(os.Stdout, "class\t"+meter.Columns, r.Classes[0].Cells(), r.Classes[1].Cells(),
		meter.Row{Name: "generator's lateness", Summary: r.Lateness}.Cells())
	fmt.Printf("nodes: %.1f cores in all, at most %d MB each; generator: %.1f cores\n", r.Cores, r.MostMB, r.GeneratorCores)
	return nil
}

func key(i int) string { return fmt.Sprintf("flight/%06d", i) }

func (c *cluster) preload(ctx context.Context, value string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var puts errgroup.Group
	puts.SetLimit(200)
	for i := range keys {
		puts.Go(func() error {
			_, err := c.clients[i%len(c.clients)].Put(ctx, key(i), value)
			return err
		})
	}
	return puts.Wait()
}

func (c *cluster) measure(ctx context.Context, value string) result {
	defer meter.PostponeCollection(int((*putsPerS + *getsPerS) * duration.Seconds()))()
	var r result
	var puts, gets, latePuts, lateGets []meter.Wait
	var all sync.WaitGroup
	start := time.Now().Add(time.Second)
	all.Go(func() {
		puts, latePuts = load(ctx, start, 1, *putsPerS, func(ctx context.Context, i, k int) error {
			_, err := c.clients[i%len(c.clients)].Put(ctx, key(k), value)
			return err
		})
	})
	all.Go(func() {
		gets, lateGets = load(ctx, start, 2, *getsPerS, func(ctx context.Context, i, k int) error {
			answer, err := c.clients[i%len(c.clients)].Get(ctx, key(k))
			if err == nil && len(answer.Kvs) != 1 {
				return fmt.Errorf("%s is missing", key(k))
			}
			return err
		})
	})
	all.Go(func() {
		r.GeneratorCores = meter.Own(ctx, start.Add(warmUp), *duration).CPU.Seconds() / duration.Seconds()
	})
	r.Cores, r.MostMB = meter.Total(meter.Watch(ctx, c.servers, start.Add(warmUp), *duration))
	all.Wait()
	r.Classes = []meter.Row{{Name: "put", Summary: meter.Summarize(puts)}, {Name: "get", Summary: meter.Summarize(gets)}}
	r.Lateness = meter.Summarize(append(latePuts, lateGets...))
	return r
}

// load returns the wait of each request after the warm-up, and how late it was sent.
func load(ctx context.Context, start time.Time, stream uint64, perSecond float64,
	send func(ctx context.Context, i, key int) error,
) (waits, late []meter.Wait) {
	rng := rand.New(rand.NewPCG(*seed, stream))
	due := meter.Arrivals(rng, perSecond, warmUp+*duration)
	chosen := make([]int, len(due))
	first := 0
	for i := range due {
		chosen[i] = rng.IntN(keys)
		if due[i] < warmUp {
			first++
		}
	}
	waits, late = make([]meter.Wait, len(due)), make([]meter.Wait, len(due))
	meter.Fire(ctx, start, due, func(i int) {
		late[i] = meter.WaitOf(time.Since(start) - due[i])
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		waits[i] = meter.Forever
		if send(ctx, i, chosen[i]) == nil {
			waits[i] = meter.WaitOf(time.Since(start) - due[i])
		}
	})
	return waits[first:], late[first:]
}
