package sim

import (
	"container/list"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/rig/sim/meter"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

const (
	rushEvery      = 10 * time.Second
	rushFlights    = 600
	contestedPerS  = 10_000
	contestedShare = 0.25 // of the cell's slots that are kept booked
)

// setUpRush makes 600 flights, from all providers, ask for the same pad and
// moment at once, every ten seconds at a new pad. Their window has room for
// about nine in ten, so that some get a true "the window is full".
func setUpRush(_ context.Context, l *Load) error {
	each := min(rushFlights, max(20, int(rushFlights*l.config.Scale)))
	window := time.Duration(each) * traffic.RushSlot
	var due []time.Duration
	for at := min(rushEvery, l.config.Duration) / 2; at < l.config.Duration; at += rushEvery {
		for range each {
			due = append(due, l.config.WarmUp+at)
		}
	}
	flights := l.newFlights(len(due))
	l.addStream(due, func(ctx context.Context, i int, s *sample) error {
		site := l.metro.NewSite(traffic.Rand(l.config.Seed, "rush site", i/each))
		s.Class = rush
		return l.put(ctx, l.name(&flights[i], i%len(l.operators), "r", i), site.Rush(traffic.Rand(l.config.Seed, "rush", i)), window, s)
	})
	return nil
}

// setUpContested makes all providers book and free the slots of one cell, blindly.
func setUpContested(ctx context.Context, l *Load) error {
	booked := contestedShare * float64(traffic.ContestedSlots) * min(1, l.config.Scale)
	c := l.newChurn(contested, contestedPerS*l.config.Scale, max(10, int(booked)))
	return inParallel(ctx, 2*c.target, func(ctx context.Context, i int) error { return c.send(ctx, len(c.flights)-1-i, new(sample)) })
}

// churn files, changes and cancels launches at one site, and keeps about
// target of them booked. Each write goes to the flight that has rested longest.
type churn struct {
	load    *Load
	class   class
	site    traffic.Site
	target  int
	flights []flight // one for each write, which uses it if it files a new flight

	mu     sync.Mutex
	queue  list.List // of *flight: those booked or being filed, the longest rested first
	places map[*flight]*list.Element
}

func (l *Load) newChurn(kind class, perSecond float64, target int) *churn {
	due := l.config.arrivals("churn", 0, perSecond)
	c := &churn{load: l, class: kind, site: l.metro.NewSite(traffic.Rand(l.config.Seed, "site", 0)), target: target}
	c.flights, c.places = l.newFlights(len(due)+2*target), map[*flight]*list.Element{}
	l.addStream(due, c.send)
	return c
}

func (c *churn) send(ctx context.Context, i int, s *sample) error {
	l, rng := c.load, traffic.Rand(c.load.config.Seed, "churn", 1+i)
	s.Class = c.class
	f, cancel := c.pick(rng.Float64() < 0.4, l.name(&c.flights[i], rng.IntN(len(l.operators)), "c", i))
	if cancel {
		return l.cancel(ctx, f, s)
	}
	err := l.put(ctx, f, c.site.Launch(rng), 0, s)
	if !f.mayHoldSky() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.drop(f)
	}
	return err
}

// pick counts flights whose writes are still under way. Otherwise a slow pool
// would be sent nothing but new flights, and the cell would fill.
func (c *churn) pick(change bool, fresh *flight) (f *flight, cancel bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queue.Len() == 0 || !change && c.queue.Len() < c.target {
		c.places[fresh] = c.queue.PushBack(fresh)
		return fresh, false
	}
	f = c.queue.Front().Value.(*flight)
	if c.queue.MoveToBack(c.places[f]); !change {
		c.drop(f)
	}
	return f, !change
}

func (c *churn) drop(f *flight) {
	if place := c.places[f]; place != nil {
		c.queue.Remove(place)
		delete(c.places, f)
	}
}

// fanout puts 10,000 subscriptions on one area, and changes what is in it.
// Of every 100 streams, five are read at half the rate of change and one is not read.
type fanout struct {
	perStream   int
	changesPerS float64
}

func (f fanout) setUp(ctx context.Context, l *Load) error {
	streams := max(1, int(math.Round(10_000*l.config.Scale))/f.perStream)
	changes := l.newChurn(watched, f.changesPerS, 20)
	area := wireArea(changes.site.Area())
	readers, ids := make([]*reader, streams), make([][]string, streams)
	var wanted []subscription
	for i := range readers {
		// Lists that all grew at the same event would stall the writers too.
		readers[i] = &reader{heard: make([]delivery, 0, len(changes.flights))}
		if place := i % 100; place == 7 {
			readers[i].dawdle = math.MaxInt64
		} else if place%21 == 3 {
			readers[i].dawdle = time.Duration(2 / f.changesPerS * float64(time.Second))
		}
		for range f.perStream {
			s := subscription{l.operators[i%len(l.operators)].second, fmt.Sprint("w", len(wanted)), area}
			wanted, ids[i] = append(wanted, s), append(ids[i], s.id)
		}
	}
	if err := l.subscribe(ctx, wanted); err != nil {
		return err
	}
	l.listeners.crowd = readers
	l.findings = append(l.findings, func(m *measurement) { reportFanout(l, readers, m) })
	return inParallel(ctx, streams, func(_ context.Context, i int) error {
		return l.listen(readers[i], l.operators[i%len(l.operators)].second, ids[i])
	})
}

// reportFanout counts a plan that a reader never heard of as an infinite wait,
// unless the reader was slow and was told to resync.
func reportFanout(l *Load, readers []*reader, m *measurement) {
	plans := l.acknowledged.count(watched)
	for _, r := range readers {
		kind, lags := "healthy readers", l.acknowledged.lags(r, watched)
		if r.dawdle > 0 {
			kind = "slow and dead readers"
		}
		for len(lags) < plans && (r.dawdle == 0 || r.resyncs.Load() == 0) {
			lags = append(lags, meter.Forever)
		}
		m.addWaits(kind+": acknowledgement to delivery", lags...)
		m.addCount(kind, 1)
		m.addCount(kind+": resyncs", int(r.resyncs.Load()))
	}
}
