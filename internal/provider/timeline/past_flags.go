package timeline

// This file notes the flags that the tracker may not see.
//
// The tracker looks only at the sky as it now is, so any lag that is longer than a flag hides that flag. A node
// therefore looks for its flights under each version of each entry that can flag one. While it catches up it looks
// at once, in the ordered step. Otherwise the Keeper looks a moment later, so that no import or swarm holds up
// the log. The Keeper finds a flight that has changed in that moment among the held steps.

import (
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/rules/index"
)

// A search may cost pastLook, or pastHazardLook for a hazard, since a swarm has thousands.
const pastLook, pastHazardLook = 2 * time.Millisecond, 200 * time.Microsecond

// maxWaitingLooks is how many changes wait for the Keeper. Past it, the ordered step looks itself.
const maxWaitingLooks = 1 << 15

// causeChange brings, moves or removes an entry that can flag a flight.
type causeChange struct {
	index.Change
	// now is the pool time at which it was made, and present is its date.
	now, present int64
}

func mayChangeFlags(c index.Change) bool {
	if c.Old != nil && c.New != nil {
		if c.Old.Plan == c.New.Plan && c.Old.Priority == c.New.Priority {
			return false
		}
	}
	return news.MayFlag(c.Old) || news.MayFlag(c.New)
}

// lookLater reports whether the Keeper has room for a change.
func (s *Steps) lookLater(c causeChange) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unlooked) == maxWaitingLooks {
		return false
	}
	s.unlooked = append(s.unlooked, c)
	return true
}

// lookNow is for the ordered step.
func (s *Steps) lookNow(c causeChange) {
	for _, h := range s.flagSteps(c, s.flightsNear(c), map[index.ID]map[index.ID]bool{}) {
		s.add(h)
	}
}

// look notes the flags of the changes that wait. The steps that were taken since those changes must still be held.
func (k *Keeper) look(ctx context.Context) {
	select {
	case k.looking <- struct{}{}:
		defer func() { <-k.looking }()
	case <-ctx.Done():
		return
	}
	s, resets := k.steps, k.steps.resets.Load()
	s.mu.Lock()
	changes := s.unlooked
	s.unlooked = nil
	s.mu.Unlock()
	if len(changes) == 0 {
		return
	}
	near := make([][]*index.Entry, len(changes))
	for i, c := range changes {
		near[i] = s.flightsNear(c)
	}
	// The index shows a change a moment before it tells its observers.
	for searched := k.index.Cursor(); s.noted.Load() < min(searched, k.index.Cursor()) && ctx.Err() == nil; {
		attempts.Pause(ctx, time.Millisecond)
	}
	since := s.matching(func(h *heldStep) bool { return h.flag == nil && h.old != nil && h.cursor() > changes[0].Cursor })
	hazards := map[index.ID]map[index.ID]bool{}
	for i, c := range changes {
		for _, h := range s.flagSteps(c, asAt(c.Cursor, near[i], since), hazards) {
			if h.at = c.present; s.resets.Load() == resets {
				s.add(h)
			}
		}
	}
}

// asAt returns the flights that have not changed since a cursor, and the versions at that cursor of all that have.
func asAt(cursor uint64, flights []*index.Entry, since []*heldStep) []*index.Entry {
	then := slices.DeleteFunc(slices.Clone(flights), func(e *index.Entry) bool { return e.Cursor > cursor })
	for _, h := range since {
		if h.old.Cursor > cursor || h.entry.Cursor <= cursor {
			continue
		}
		if h.old.Plan != nil {
			then = append(then, h.old)
		} else if i := slices.IndexFunc(flights, func(e *index.Entry) bool { return e.ID == h.old.ID }); i >= 0 {
			old := *h.old // It has only given back since, and that step keeps no plan.
			old.Plan = flights[i].Plan
			then = append(then, &old)
		}
	}
	return then
}

func (s *Steps) glanceAt(cause *index.Entry) *index.Reader {
	if cause.Kind == index.Hazard {
		return s.index.Glance(pastHazardLook)
	}
	return s.index.Glance(pastLook)
}

// flightsNear returns the provider's flights that either version of a cause overlaps. A search that runs out finds none.
func (s *Steps) flightsNear(c causeChange) (flights []*index.Entry) {
	for _, cause := range []*index.Entry{c.Old, c.New} {
		if news.MayFlag(cause) {
			under, _ := s.glanceAt(cause).FlightsUnder(cause)
			flights = append(flights, slices.DeleteFunc(under, func(e *index.Entry) bool { return slices.Contains(flights, e) })...)
		}
	}
	return flights
}

// flagSteps returns the flags that a change gives to some flights, and takes from them. hazards has those of each flight in this look.
func (s *Steps) flagSteps(c causeChange, flights []*index.Entry, hazards map[index.ID]map[index.ID]bool) (steps []*heldStep) {
	for _, flight := range flights {
		was, wasErr := s.flags(c.Old, flight, c.now)
		is, isErr := s.flags(c.New, flight, c.now)
		if was == is || wasErr != nil || isErr != nil {
			continue
		}
		h := &heldStep{entry: flight, flag: c.New}
		if was {
			h.flag, h.lifted = c.Old, c.Cursor
		}
		if h.flag.Kind != index.Hazard || s.hasFewHazards(h, hazards) {
			steps = append(steps, h)
		}
	}
	return steps
}

func (s *Steps) flags(cause, flight *index.Entry, now int64) (bool, error) {
	if !news.MayFlag(cause) || !index.MayMeet(cause, flight) {
		return false, nil
	}
	return s.glanceAt(cause).Flags(cause, flight, now)
}

// hasFewHazards reports whether a flight has room for a step's hazard. A swarm is left to the
// tracker, which may choose other maxHazardSteps of it, and a timeline would show both choices.
func (s *Steps) hasFewHazards(h *heldStep, hazards map[index.ID]map[index.ID]bool) bool {
	own := hazards[h.entry.ID]
	if own == nil {
		own = map[index.ID]bool{}
		hazards[h.entry.ID] = own
		standing, err := s.index.Glance(pastLook).Standing(h.entry)
		if err != nil {
			own[index.ID{}] = true // This stands for too many to count.
		}
		for _, flag := range standing.Flags {
			if flag.Kind == index.Hazard {
				own[flag.ID] = true
			}
		}
	}
	own[h.flag.ID] = true
	return len(own) <= maxHazardSteps && !own[index.ID{}]
}
