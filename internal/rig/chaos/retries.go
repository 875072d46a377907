package chaos

// This file flies flights through the Go client's own retries, which outlast any outage of a run.
// The checker judges each attempt. Nothing else touches these flights, so no call may end in a refusal.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
)

const (
	persistEvery, persistsAtOnce = 100 * time.Millisecond, 40
	// persistLane and the next are just under the probes'.
	persistLane = -5
)

// persist files, changes and closes flights until stop is closed.
func (s *street) persist(ctx context.Context, stop <-chan struct{}, j *journal) {
	var flights atomic.Int64
	often(stop, persistEvery, persistsAtOnce, func() {
		p, n := s.providers[rand.N(len(s.providers))], int(flights.Add(1))
		c, id := p.patient, fmt.Sprintf("%s%s-retried-%d", check.Marker(p.ID), s.name, n)
		var f *client.Flight
		calls := []func() (*client.Flight, error){
			func() (*client.Flight, error) { return c.File(ctx, id, s.lone(p, persistLane, n)) },
			func() (*client.Flight, error) { return c.Change(ctx, id, f.Token, s.lone(p, persistLane+1, n)) },
			func() (*client.Flight, error) { return c.Cancel(ctx, id) },
		}
		if n%2 == 0 {
			calls = append(calls[:2],
				func() (*client.Flight, error) { return c.ActivateVersion(ctx, id, f.Token) },
				func() (*client.Flight, error) { return c.End(ctx, id) })
		}
		for i, call := range calls {
			var err error
			if f, err = call(); err != nil {
				if answered(err) {
					j.fail("retried call refused", "call %d of %s, by %s: %v", 1+i, id, time.Now().UTC().Format(timeLayout), err)
				}
				return
			}
		}
	})
}
