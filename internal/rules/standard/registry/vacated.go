package registry

// The node that notifies dies, and a flight is cancelled or moved before a sibling takes over. The state does not show
// where that flight was. So every node remembers the sky that references have lately left. This is no part of the state.

import (
	"slices"
	"sync"

	"github.com/airpact/airpact/internal/rules/index"
)

// maxVacated is over 40 s of a metro's peak, even if every write leaves some sky. They take about 7 MB.
const maxVacated = 1 << 16

// vacancy is what a reference held before the change at which it went, or left some of that.
type vacancy struct {
	id     index.ID
	owner  string
	kind   index.Kind
	cursor uint64
	held   extent
}

// vacancies is a ring of the latest.
type vacancies struct {
	mu     sync.Mutex
	ring   []vacancy
	oldest int
}

func (all *vacancies) add(e *index.Entry, cursor uint64, held extent) {
	v := vacancy{e.ID, e.Owner, e.Kind, cursor, held}
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.ring) < maxVacated {
		all.ring = append(all.ring, v)
		return
	}
	all.ring[all.oldest] = v
	all.oldest = (all.oldest + 1) % maxVacated
}

// list returns them in the order in which they came.
func (all *vacancies) list() []vacancy {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Concat(all.ring[all.oldest:], all.ring[:all.oldest])
}

// vacates reports whether a change from before to after leaves sky that is not yet past.
func vacates(before, after extent, gone bool, now int64) bool {
	keepsTimes := after.start <= max(before.start, now) && after.end >= before.end
	keepsAll := !gone && keepsTimes && after.box.Holds(before.box)
	return before.end > now && !keepsAll
}

// beforeSkipping comes before a snapshot replaces the state. What it returns comes after, and notes what has been left in between.
func (m *Machine) beforeSkipping() (skipped func()) {
	if !m.HasSubscriptions(m.provider) {
		return func() {}
	}
	s := m.state.Load()
	open, _ := m.index.All()
	return func() {
		cursor, now := m.index.Cursor(), m.index.Now()
		for old := range open {
			before := reachOf(old.Plan)
			if old.Source == index.FromStandard {
				// Its own USS tells of any change, unless its provider has cancelled it. Two states do not show who took it away.
				if old.Flight == (index.ID{}) && m.index.Get(old.ID) == nil && before.end > now {
					m.vacated.add(old, cursor, before)
				}
				continue
			}
			after, gone := before, true
			if e := m.index.Get(old.ID); e != nil && !e.State.Closed() {
				after, gone = reachOf(e.Plan), false
			}
			if vacates(before, after, gone, now) {
				m.vacated.add(s.native(old).Entry, cursor, before)
			}
		}
	}
}
