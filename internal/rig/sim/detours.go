package sim

// This file files flights that take a detour if they are blocked.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/meter"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
	"github.com/airpact/airpact/internal/rules/geo"
)

// errandsPerSecond is as many as the peak has refusals.
const errandsPerSecond = 75

type errands struct {
	*Load
	flights, closures []flight
	requests          []client.FlightRequest
	// These count what became of them.
	straight, taken, refused atomic.Int64
}

// setUpDetours files errands. Half fly among the peak's flights. The others each meet a closure, and leave
// after the peak's last flight, so that the closures refuse none of those.
func setUpDetours(ctx context.Context, l *Load) error {
	rate := errandsPerSecond * max(0.1, l.config.Scale)
	due := meter.Arrivals(traffic.Rand(l.config.Seed, "errands", 0), rate, l.config.WarmUp+l.config.Duration)
	e := &errands{Load: l, flights: l.newFlights(len(due)), closures: l.newFlights(len(due)), requests: make([]client.FlightRequest, len(due))}
	l.addStream(due, e.file)
	l.findings = append(l.findings, func(m *measurement) {
		m.addCount("detours: not needed", int(e.straight.Load()))
		m.addCount("detours: taken", int(e.taken.Load()))
		m.addCount("detours: none found", int(e.refused.Load()))
	})
	if err := inParallel(ctx, len(due), e.draw); err != nil {
		return err
	}
	return setUpMoves(ctx, l) // So it differs from the scenario peak in nothing else.
}

func (e *errands) draw(ctx context.Context, i int) error {
	const closuresAfter, closuresOver = 2 * 24 * time.Hour, 20 * 24 * time.Hour
	rng, meetsClosure := traffic.Rand(e.config.Seed, "errand", i), i%2 == 0
	after := time.Duration(rng.Int64N(int64(traffic.Horizon)))
	if meetsClosure {
		after = closuresAfter + time.Duration(rng.Int64N(int64(closuresOver)))
	}
	f := e.name(&e.flights[i], rng.IntN(len(e.operators)), "e", i)
	request, closure := e.metro.Errand(rng, e.terms.First.Add(after).Truncate(time.Second))
	request.Details = e.operators[f.provider].details(f.id)
	e.requests[i] = request
	// The checker learns the route's volumes from this answer.
	if _, err := f.owner.RouteVolumes(ctx, request.Route); err != nil || !meetsClosure {
		return err
	}
	// A rival's flight stands for the closure, since the checker follows flights.
	return e.put(ctx, e.name(&e.closures[i], rng.IntN(len(e.operators)), "closure", i), []geo.Volume{closure}, 0, new(sample))
}

func (e *errands) file(ctx context.Context, i int, s *sample) error {
	f := &e.flights[i]
	f.mu.Lock()
	defer f.mu.Unlock()
	s.Class = errand
	granted, err := e.send(ctx, f, e.requests[i], s)
	switch {
	case err != nil:
	case granted == nil:
		e.refused.Add(1)
	case granted.Detour == nil:
		e.straight.Add(1)
	default:
		e.taken.Add(1)
	}
	return err
}
