package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

const standingTiming = "standing subscriptions: acknowledgement to delivery"

var flightClasses = [...]class{traffic.Ordinary: ordinary, traffic.Hub: hub, traffic.Corridor: corridor}

// write is a scheduled write. Its flight is numbered among those of all metros.
type write struct {
	traffic.Write
	metro int
}

// drawWrites returns this part's writes in every metro, and how many flight numbers are used.
func (l *Load) drawWrites(ctx context.Context, corridorShare float64) (preload, timed []write, flights int, _ error) {
	schedules := make([]*traffic.Schedule, len(l.country.Metros))
	err := inParallel(ctx, len(schedules), func(ctx context.Context, i int) (err error) {
		m := l.country.Metros[i]
		perSecond := l.config.WritesPerS * m.Share
		schedules[i], err = m.Schedule(ctx, traffic.Mix{
			Seed: l.config.Seed, LiveVolumes: int(l.config.volumes() * m.Share), CorridorShare: corridorShare, Held: l.config.weatherHold(i),
			Due:     append(l.arrivals("writes", i, perSecond), l.config.surge("writes", i, perSecond)...),
			Foreign: func(w traffic.Write) bool { return !l.config.owns(w.Provider, len(l.operators), w.Flight) },
		})
		return err
	})
	if err != nil {
		return nil, nil, 0, err
	}
	for metro, s := range schedules {
		add := func(to []write, writes []traffic.Write) []write {
			for _, w := range writes {
				w.Flight += flights
				to = append(to, write{w, metro})
			}
			return to
		}
		preload, timed = add(preload, s.Preload), add(timed, s.Writes)
		flights += s.Flights
	}
	slices.SortStableFunc(timed, func(a, b write) int { return cmp.Compare(a.Due, b.Due) })
	return preload, timed, flights, nil
}

// setUpPeak draws and preloads the load that every scenario stands on.
func (l *Load) setUpPeak(ctx context.Context, corridorShare float64) error {
	if err := l.openAccounts(ctx); err != nil {
		return err
	}
	began := time.Now()
	preload, timed, count, err := l.drawWrites(ctx, corridorShare)
	if err != nil {
		return err
	}
	l.config.sayf("drew %d flights and %d writes in %.1f s", len(preload), len(timed), time.Since(began).Seconds())

	flights := l.newFlights(count)
	for _, w := range slices.Concat(preload, timed) {
		l.name(&flights[w.Flight], w.Provider, "f", w.Flight).owner = l.account(w.Provider, "flight's operator", w.Flight).writes
	}
	send := func(ctx context.Context, w write, s *sample) error {
		if s.Class, s.Metro = flightClasses[w.Class], uint8(w.metro); w.Plan == nil {
			return l.cancel(ctx, &flights[w.Flight], s)
		}
		if w.Held {
			s.Class = weatherHold
		}
		return l.put(ctx, &flights[w.Flight], traffic.Volumes(w.Plan), 0, s)
	}
	due := make([]time.Duration, len(timed))
	for i, w := range timed {
		due[i] = w.Due
	}
	l.addStream(due, func(ctx context.Context, i int, s *sample) error { return send(ctx, timed[i], s) })
	l.addQueries()
	if err := l.addFleet(ctx); err != nil {
		return err
	}

	began = time.Now()
	err = inParallel(ctx, len(preload), func(ctx context.Context, i int) error { return send(ctx, preload[i], new(sample)) })
	if err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	l.config.sayf("preloaded %d volumes in %.1f s", l.liveVolumes.Load(), time.Since(began).Seconds())
	return l.addStandingSubscriptions(ctx)
}

// slot is when, where and at whom a query is due.
type slot struct {
	due             time.Duration
	provider, metro uint8
}

// querySlots returns this part's queries, in order.
func (l *Load) querySlots() (slots []slot) {
	for _, p := range l.served {
		purpose := fmt.Sprintf("queries of part %d at %d", l.config.Part, p)
		perSecond := l.config.QueriesPerS / float64(l.config.sharers(p, len(l.operators)))
		rng := traffic.Rand(l.config.Seed, "metros of "+purpose, 0)
		for _, due := range l.arrivals(purpose, 0, perSecond*l.country.Share(p)) {
			slots = append(slots, slot{due, uint8(p), uint8(l.country.MetroOf(rng, p))})
		}
		for metro := range l.country.Metros {
			for _, due := range l.config.surge(purpose, metro, perSecond*l.country.ShareIn(metro, p)) {
				slots = append(slots, slot{due, uint8(p), uint8(metro)})
			}
		}
	}
	slices.SortFunc(slots, func(a, b slot) int { return cmp.Compare(a.due, b.due) })
	return slots
}

func (l *Load) addQueries() {
	slots, purpose := l.querySlots(), fmt.Sprint("queries of part ", l.config.Part)
	due := make([]time.Duration, len(slots))
	for i, s := range slots {
		due[i] = s.due
	}
	l.addStream(due, func(ctx context.Context, i int, s *sample) error {
		rng := traffic.Rand(l.config.Seed, purpose, i)
		area, atHub := l.country.Metros[slots[i].metro].Query(rng)
		if s.Class, s.Provider, s.Metro = query, slots[i].provider, slots[i].metro; atHub {
			s.Class = hubQuery
		}
		o := l.operators[s.Provider]
		defer o.querying.Add(-1)
		if o.querying.Add(1) > queriesWhileDown && o.down.Load() {
			return errors.New("the provider is down")
		}
		size, err := l.readArea(ctx, o.accounts[o.sizes.Pick(rng)].queries, wireArea(area))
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
		rng := traffic.Rand(l.config.Seed, "subscription", i)
		metro := l.country.Metros[l.country.AnyMetro(rng)]
		if p := metro.Provider(rng, i%providers); l.config.owns(p, providers, 0) {
			area, _ := metro.Query(rng)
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
