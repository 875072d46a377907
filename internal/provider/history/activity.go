package history

// This file adds up what each provider did in a period.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/index"
)

// maxCounted bounds the memory of one report.
const maxCounted = 4_000_000

// ErrTooMany means that a period has more flights than one report can count.
var ErrTooMany = errors.New("that period has over 4,000,000 flights; ask for a shorter one")

// conduct is what one flight did. A flight is counted once, however many versions it had.
type conduct struct {
	priority int32 // its highest
	states   uint8 // a bit for each index.State that it was in
}

func (c conduct) was(states ...index.State) int {
	if slices.ContainsFunc(states, func(s index.State) bool { return c.states&(1<<s) != 0 }) {
		return 1
	}
	return 0
}

type tally struct {
	flights map[index.ID]conduct
	// microseconds is the time that its flights spent in each state.
	microseconds [index.Cancelled + 1]int64
}

// Activity returns the flights, priorities and conformance of each provider in a period.
func (h *History) Activity(ctx context.Context, from, until int64) (*client.Activity, error) {
	tallies, counted := map[string]*tally{}, 0
	tallyOf := func(provider string) *tally {
		if tallies[provider] == nil {
			tallies[provider] = &tally{flights: map[index.ID]conduct{}}
		}
		return tallies[provider]
	}
	for _, p := range h.config.Index.Charter().Providers {
		tallyOf(p.ID)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	coverage, err := h.walk(ctx, from, until, func(held holding) {
		e := held.entry
		if e.Kind != index.Reservation {
			return
		}
		t := tallyOf(e.Owner)
		was, seen := t.flights[e.ID]
		t.flights[e.ID] = conduct{max(was.priority, int32(e.Priority)), was.states | 1<<e.State}
		t.microseconds[e.State] += held.until - held.from
		if !seen {
			counted++
		}
		if counted > maxCounted {
			stop(ErrTooMany)
		}
	})
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	report := &client.Activity{Coverage: coverage}
	for _, provider := range slices.Sorted(maps.Keys(tallies)) {
		report.Providers = append(report.Providers, tallies[provider].public(provider))
	}
	return report, nil
}

func (t *tally) public(provider string) client.ProviderActivity {
	offNominal := t.microseconds[index.Nonconforming] + t.microseconds[index.Contingent]
	out := client.ProviderActivity{
		Provider: provider, Flights: len(t.flights), Priorities: []client.PriorityUse{},
		ActiveS: float64(t.microseconds[index.Activated]+offNominal) / 1e6, OffNominalS: float64(offNominal) / 1e6,
	}
	byPriority := map[int]int{}
	for _, c := range t.flights {
		out.Activated += c.was(index.Activated, index.Nonconforming, index.Contingent)
		out.Nonconforming += c.was(index.Nonconforming)
		out.Contingent += c.was(index.Contingent)
		byPriority[int(c.priority)]++
	}
	for _, priority := range slices.Sorted(maps.Keys(byPriority)) {
		out.Priorities = append(out.Priorities, client.PriorityUse{Priority: priority, Flights: byPriority[priority]})
	}
	return out
}
