package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A closure's nearest edge may lie in a region that is closed to the drone, and a rival's pad may be beneath it.
// Terms, pads and quotas keep nobody safe, so they give way to an exit.
//
// But a drone that is in a closed region or was cleared for a pad may go on using it, and any operator can
// declare a hazard to be caught by. So a flight that has been let through gains no such right, and has only its rooms.

// An exit that holds no more than this may use the part of its provider's quota that is kept for emergencies.
const smallExitM2Hours, smallExitBytes = 1_000_000, 32 << 10

// letThrough takes back a refusal by terms and pads, if all that they bar lies in the flight's rooms.
func (f *filing) letThrough(s *state, v *Verdict, after int64) {
	caught := f.catches
	if flight := s.get(f.ID); caught == nil && flight != nil {
		caught = flight.catches
	}
	if len(caught) == 0 {
		return
	}
	limit := f.exitWork()
	m := geo.NewMeter(limit)
	var rooms []*keeper
	for _, c := range caught {
		if e := s.get(c.by); e != nil && c.isOf(e) && m.Spend(pairWork*e.Plan.Len()) {
			rooms = append(rooms, newKeeper(c.room(c.waysOut(e.Plan, m), m), f.survey.shape, false))
		}
	}
	var rest Verdict
	f.shutOut(s, &rest, after, func(i int) bool {
		return slices.ContainsFunc(rooms, func(k *keeper) bool { return k.holdsAfter(after, i, f.survey.shape.Plan, i, m) })
	})
	f.places.work += min(m.Spent(), limit)
	if len(rest.ClosedRegions) == 0 {
		v.ClosedRegions, v.ClosedPads, f.catches = nil, nil, slices.Clone(caught)
		f.catches[0].letThrough = true
	}
}

// wereLetThrough reports whether terms or a pad have ever given way to the flight.
func (cs catches) wereLetThrough() bool {
	return slices.ContainsFunc(cs, func(c catch) bool { return c.letThrough })
}

func (f *filing) isSmallExit() bool {
	return f.catches != nil && f.weight.m2Hours <= smallExitM2Hours && f.weight.bytes <= smallExitBytes
}

// QuotaPriority is the priority whose Allowance binds a plan that has this verdict.
func (v *Verdict) QuotaPriority(priority int) int {
	if v.smallExit {
		return max(priority, 1)
	}
	return priority
}

func noVolume(int) bool { return false }
