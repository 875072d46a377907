package sim

// This file times changes of subscriptions. At each provider, one follows a moving area.

import (
	"context"
	"fmt"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

const (
	moveTiming = "changing a subscription"
	moveEvery  = 500 * time.Millisecond
)

func setUpMoves(ctx context.Context, l *Load) error {
	for p, o := range l.operators {
		if l.config.Subscriptions == 0 || !l.config.owns(p, len(l.operators), 0) {
			continue
		}
		rng := traffic.Rand(l.config.Seed, "moves", p)
		nextArea := func() client.Area {
			area, _ := l.metro.Query(rng)
			area.Start, area.End = 0, 0
			return wireArea(area)
		}
		id := fmt.Sprint("moving-", l.terms.RunID)
		if err := l.subscribe(ctx, []subscription{{o.writes, id, nextArea()}}); err != nil {
			return err
		}
		l.tasks = append(l.tasks, func(ctx context.Context, start time.Time) {
			due := start.Add(time.Duration(rng.Int64N(int64(moveEvery))))
			for ; due.Before(l.ends) && pause(ctx, time.Until(due)); due = due.Add(moveEvery) {
				_, err := o.writes.Subscribe(ctx, id, client.SubscriptionRequest{Area: nextArea()})
				l.notes.time(moveTiming, due, o.ID, err)
				if err != nil && time.Now().After(l.ends) { // Each overdue one would wait as long for a pool that has stopped.
					return
				}
			}
		})
	}
	return nil
}
