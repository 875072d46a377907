package timeline

// This file says when a flight was in the air, and in which state.

import (
	"maps"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// Spell is a time that a flight spent in one state.
type Spell struct {
	From, Until int64
	// State is activated, nonconforming or contingent. It is empty if the flight may have been in the air, and its state is not recorded.
	State string
}

func isFlying(state string) bool {
	return state == client.StateActivated || state == client.StateNonconforming || state == client.StateContingent
}

// Spells returns those of a flight up to now, in order. It reads the local book, so barriers must come first.
func (k *Keeper) Spells(e *index.Entry, now int64) (spells []Spell, _ error) {
	changes, err := k.standingChanges(e)
	if err != nil {
		return nil, err
	}
	// Nothing is known of the time before the first change, so the plan's start stands in for it.
	at, _ := e.Plan.Span()
	state, last := "", uint64(0)
	reach := func(until int64, state string) {
		if until = min(until, now); until > at {
			spells = append(spells, Spell{at, until, state})
		}
	}
	for _, s := range changes {
		earliest := s.At.UnixMicro()
		switch {
		case s.After != last && s.State != client.StateAccepted: // No flight returns to the ground and stays open.
			reach(earliest, "")
		case isFlying(state):
			reach(earliest, state)
		}
		at = max(earliest, endOf(spells))
		if !s.AtLatest.IsZero() && s.State != state && (isFlying(state) || isFlying(s.State)) {
			reach(s.AtLatest.UnixMicro(), "")
			at = max(at, endOf(spells))
		}
		state, last = s.State, s.Cursor
	}
	if last < e.Cursor && e.State != index.Accepted { // Its last changes are not recorded.
		since := e.StateSince
		if e.State.Closed() && since <= at { // A restore has closed it, and does not know when.
			_, since = e.Plan.Span()
		}
		reach(since, "")
		at, state = max(at, since), e.State.String()
	}
	if isFlying(state) {
		reach(now, state)
	}
	return spells, nil
}

func endOf(spells []Spell) int64 {
	if len(spells) == 0 {
		return 0
	}
	return spells[len(spells)-1].Until
}

// standingChanges returns the recorded changes that have led to e, in order.
func (k *Keeper) standingChanges(e *index.Entry) (changes []*records.Step, _ error) {
	found := map[string]*records.Step{}
	err := k.eachChange(e.ID, e.Cursor, func(s *records.Step) {
		if found[s.Place()] == nil && s.Event != unrecorded && !s.Lifted { // A held change may be about to replace one that was undone.
			found[s.Place()] = s
		}
	})
	if err != nil {
		return nil, err
	}
	standing, err := k.standingSteps(e, slices.Collect(maps.Values(found)))
	last := uint64(0)
	for _, place := range slices.Sorted(maps.Keys(found)) {
		if s := found[place]; !isVoid(s, last, standing) {
			changes, last = append(changes, s), s.Cursor
		}
	}
	return changes, err
}
