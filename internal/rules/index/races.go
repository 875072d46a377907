package index

import "github.com/airpact/airpact/internal/rules/geo"

// Race is the verdict on a write whose client made its own key: a raw reservation or a standard intent.
// Package turns orders such writers by it. Like an echo it is only advice: no verdict depends on it.
type Race struct {
	// Manager is the standard's manager, or empty.
	Provider, Manager string
	ID                ID
	Plan              *geo.Plan
	// Lost says that the write has priority 0, and was refused for its key. A higher priority gets a claim.
	Lost bool
}

// WatchRaces sets who is told of every provider's races. It is told in the ordered step, so it must be quick.
func (x *Index) WatchRaces(watch func(Race)) { x.raceWatcher.Store(&watch) }

// NoteRace tells the watcher, if there is one.
func (x *Index) NoteRace(r Race) {
	if watch := x.raceWatcher.Load(); watch != nil {
		(*watch)(r)
	}
}

func (x *Index) noteRawRace(party string, command Command, v *Verdict) {
	c, ok := command.(*Commit)
	if !ok || c.Source != FromRaw || c.Kind != Reservation {
		return
	}
	if v.Outcome.OK() || v.Outcome == Refused {
		x.NoteRace(Race{Provider: party, ID: c.ID, Plan: c.Plan, Lost: c.Priority == 0 && v.LacksOnlyTokens()})
	}
}

// LacksOnlyTokens reports whether a commit was refused for nothing but its key.
func (v *Verdict) LacksOnlyTokens() bool {
	blocked := len(v.Conflicts) > 0 || len(v.ClosedRegions) > 0 || v.WindowFull
	return v.Outcome == Refused && !blocked
}
