package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

const (
	peakLiveVolumes = 300_000
	standingTiming  = "standing subscriptions: acknowledgement to delivery"
)

var flightClasses = [...]class{traffic.Ordinary: ordinary, traffic.Hub: hub, traffic.Corridor: corridor}

// setUpPeak draws and preloads the load that every scenario stands on.
func (l *Load) setUpPeak(ctx context.Context, corridorShare float64) error {
	if err := l.openAccounts(ctx); err != nil {
		return err
	}
	began := time.Now()
	due := l.arrivals("writes", l.config.WritesPerS)
	schedule, err := l.metro.Schedule(ctx, traffic.Mix{
		Seed: l.config.Seed, LiveVolumes: int(peakLiveVolumes * l.config.Scale), Due: due, CorridorShare: corridorShare,
		Foreign: func(w traffic.Write) bool { return !l.config.owns(w.Provider, len(l.operators), w.Flight) },
	})
	if err != nil {
		return err
	}
	l.config.sayf("drew %d flights and %d writes in %.1f s", len(schedule.Preload), len(schedule.Writes), time.Since(began).Seconds())

	flights := l.newFlights(schedule.Flights)
	for _, w := range slices.Concat(schedule.Preload, schedule.Writes) {
		l.name(&flights[w.Flight], w.Provider, "f", w.Flight).owner = l.account(w.Provider, "flight's operator", w.Flight).writes
	}
	write := func(ctx context.Context, w traffic.Write, s *sample) error {
		if s.Class = flightClasses[w.Class]; w.Plan == nil {
			return l.cancel(ctx, &flights[w.Flight], s)
		}
		return l.put(ctx, &flights[w.Flight], traffic.Volumes(w.Plan), 0, s)
	}
	own, ownDue := schedule.Writes, make([]time.Duration, len(schedule.Writes))
	for i, w := range own {
		ownDue[i] = w.Due
	}
	l.addStream(ownDue, func(ctx context.Context, i int, s *sample) error { return write(ctx, own[i], s) })
	l.addQueries()
	if err := l.addFleet(ctx); err != nil {
		return err
	}

	began = time.Now()
	preload := schedule.Preload
	err = inParallel(ctx, len(preload), func(ctx context.Context, i int) error { return write(ctx, preload[i], new(sample)) })
	if err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	l.config.sayf("preloaded %d volumes in %.1f s", l.liveVolumes.Load(), time.Since(began).Seconds())
	return l.addStandingSubscriptions(ctx)
}

func (l *Load) addQueries() {
	share := 0.0
	for _, p := range l.served {
		share += 1 / float64(len(l.operators)*l.config.sharers(p, len(l.operators)))
	}
	purpose := fmt.Sprint("queries of part ", l.config.Part)
	l.addStream(l.arrivals(purpose, l.config.QueriesPerS*share), func(ctx context.Context, i int, s *sample) error {
		rng := traffic.Rand(l.config.Seed, purpose, 1+i)
		area, atHub := l.metro.Query(rng)
		provider := l.served[rng.IntN(len(l.served))]
		if s.Class, s.Provider = query, uint8(provider); atHub {
			s.Class = hubQuery
		}
		o := l.operators[provider]
		defer o.querying.Add(-1)
		if o.querying.Add(1) > queriesWhileDown && o.down.Load() {
			return errors.New("the provider is down")
		}
		size, err := l.readArea(ctx, o.accounts[l.sizes.Pick(rng)].queries, wireArea(area))
		s.Size = uint16(min((size+answerUnitBytes/2)/answerUnitBytes, 1<<16-1))
		return err
	})
}

// readArea fetches every page of a query and returns their size. It leaves
// their reservations undecoded: check has recorded them, and judges them later.
func (l *Load) readArea(ctx context.Context, c *client.Client, area client.Area) (total int, err error) {
	for query := (client.QueryRequest{Area: area}); ; {
		var size int
		var next string
		if l.config.Client == PlainClient {
			size, next, err = readPlainPage(ctx, c, query)
		} else {
			err = c.QueryRaw(ctx, query, func(page client.RawPage) error {
				size, next = len(page.Bytes), page.Next()
				return nil
			})
		}
		if total, query.Page = total+size, next; err != nil || next == "" {
			return total, err
		}
	}
}

// addStandingSubscriptions spreads subscriptions as queries are spread, with
// no limit in time, and reads each operator's over one stream.
func (l *Load) addStandingSubscriptions(ctx context.Context) error {
	providers, began := len(l.operators), time.Now()
	var wanted []subscription
	var subscribers []*account
	for i := range l.config.Subscriptions {
		if p := i % providers; l.config.owns(p, providers, 0) {
			area, _ := l.metro.Query(traffic.Rand(l.config.Seed, "subscription", i))
			area.Start, area.End = 0, 0
			owner := l.account(p, "subscriber", i)
			wanted = append(wanted, subscription{owner.writes, fmt.Sprint("s", i), wireArea(area)})
			if !slices.Contains(subscribers, owner) {
				subscribers = append(subscribers, owner)
			}
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	if err := l.subscribe(ctx, wanted); err != nil {
		return err
	}
	var readers []*reader
	for _, owner := range subscribers {
		r := new(reader)
		if err := l.listen(r, owner.events, nil); err != nil {
			return err
		}
		readers = append(readers, r)
	}
	l.findings = append(l.findings, func(m *measurement) {
		for _, r := range readers {
			m.addWaits(standingTiming, l.acknowledged.lags(r, flightClasses[:]...)...)
			m.Events += r.heardBetween(l.ends.Add(-l.config.Duration), l.ends)
			m.addCount("standing subscriptions: resyncs", int(r.resyncs.Load()))
		}
	})
	l.config.sayf("made %d subscriptions in %.1f s", len(wanted), time.Since(began).Seconds())
	return nil
}
