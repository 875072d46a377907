package registry

import (
	"cmp"
	"context"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// Race is the final result of one try at writing a reference. Nodes give writers
// turns by it. Like an echo it is only advice: no verdict depends on it.
type Race struct {
	Provider, Manager string
	ID                index.ID
	Plan              *geo.Plan
	// Lost says that the write has priority 0, and was refused for its key. A higher priority gets a claim.
	Lost bool
	// Missing is what its key lacked.
	Missing []*Reference
	// Won says that it was granted.
	Won bool
}

// WatchRaces sets who is told of every provider's races. It is told in the ordered step, so it must be quick.
func (m *Machine) WatchRaces(watch func(Race)) { m.raceWatcher.Store(&watch) }

// noteRace tells the watcher of a final result, which it returns.
func (f *filing) noteRace(result *Result) *Result {
	watch := f.machine.raceWatcher.Load()
	if watch == nil || result.Outcome == Again || result.CheckKey != nil {
		return result
	}
	lost := len(result.Missing) > 0 && f.put.GetPriority() == 0 && f.lacks != nil
	(*watch)(Race{Provider: f.party, Manager: f.Manager, ID: f.id, Plan: f.plan, Lost: lost, Missing: result.Missing, Won: result.Outcome == Done})
	if lost {
		result.Relist = func(ctx context.Context) *Result { return f.relist(ctx, result) }
	}
	return result
}

// relist brings a refusal's list up to date. It keeps the old list if it can make no other.
func (f *filing) relist(ctx context.Context, refusal *Result) *Result {
	missing, err := f.missingNow(ctx)
	if err != nil {
		return refusal
	}
	for _, listed := range refusal.Missing { // Those under the plan are not waived.
		if r := f.machine.Reference(listed.ID); f.lacks(r) && f.machine.Availability(r) == wire.Availability_Down {
			missing.add(r)
		}
	}
	return cmp.Or(lacking(missing), refusal)
}
