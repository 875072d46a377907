package registry

// A search takes several steps: the index for each area, then the envelopes. Commands go on meanwhile, and
// each changes the index before it changes the registry. So the steps could find a reference by the place
// of one version and show another, or miss one that moved from a later area to an earlier.
//
// The steps are right about every reference that no command touched. The ordered step therefore keeps a
// trail of the ids that it touches. When the steps are done, the search waits for a gap between two commands,
// and takes those references as they then stand. That gap is the moment that the answer shows.

import (
	"context"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// touch is one link of the trail. Links lead forwards only, so those that no search has yet to pass are garbage.
type touch struct {
	id   index.ID
	next *touch
}

// touched runs in the ordered step.
func (s *state) touched(id index.ID) {
	if id != (index.ID{}) {
		s.trail.next = &touch{id: id}
		s.trail = s.trail.next
	}
}

// part is a shape by which a reference is found.
type part struct {
	of    *Reference
	shape *geo.Plan
}

// search returns the references that met the probe at one moment during the call.
func (m *Machine) search(ctx context.Context, q *probe) (found, error) {
	for {
		s := m.state.Load()
		begun := s.settled.Load()
		f, err := s.gather(ctx, m.index, q)
		if err != nil {
			return nil, err
		}
		parts, ok := m.retake(s, begun, f)
		if !ok {
			continue
		}
		for _, p := range parts {
			if f[p.of.ID] == nil && ctx.Err() == nil && q.meets(p.shape) {
				f.add(p.of)
			}
		}
		return f, ctx.Err()
	}
}

// retake drops from f the references that have been touched since begun, and returns their present parts.
// It returns false if a snapshot has replaced s.
func (m *Machine) retake(s *state, begun *touch, f found) (parts []part, ok bool) {
	m.applying.RLock()
	defer m.applying.RUnlock()
	if m.state.Load() != s {
		return nil, false
	}
	for t := begun.next; t != nil; t = t.next {
		delete(f, t.id)
		if r := s.references.get(t.id); r != nil {
			parts = append(parts, part{r, r.envelope})
		}
		for _, e := range append(m.index.Hazards(t.id), m.index.Get(t.id)) {
			if e == nil || e.State.Closed() {
				continue
			}
			delete(f, e.ID) // A hazard is a reference of its own only while it has no flight.
			if r := s.resolve(e); r != nil {
				parts = append(parts, part{r, e.Plan})
			}
		}
	}
	return parts, true
}
