package registry

import (
	"context"
	"maps"
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// Reads may run on any goroutine. They show the local copy: take a replica
// barrier first if they must be fresh.

// Reference returns the open entry with this id, native or not, or nil. It waits for a command
// that is being applied, so an observer must not call it.
func (m *Machine) Reference(id index.ID) *Reference {
	f, _ := m.atOneMoment(func(s *state) (found, error) { // It has no error to give.
		return found{id: s.reference(id, m.index.Get(id))}, nil
	}, func(p part) bool { return p.of.ID == id })
	return f[id]
}

// reference returns the one with this id, given the index's entry for it. Either may be nil.
func (s *state) reference(id index.ID, e *index.Entry) *Reference {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if r := s.references.get(id); r != nil || e == nil || e.Source == index.FromStandard || e.State.Closed() {
		return r
	} else if r := s.native(e); r.ID == id { // A stray's hazard is no reference.
		return r
	}
	return nil
}

// Manager returns the manager of a standard reference, or "". It waits for no command.
func (m *Machine) Manager(id index.ID) string {
	s := m.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	if r := s.references.get(id); r != nil {
		return r.Manager
	}
	return ""
}

// Search returns, by id, the constraints or the operational intents that match an area at one moment. It stops once ctx ends.
func (m *Machine) Search(ctx context.Context, area *geo.Plan, constraints bool) ([]*Reference, error) {
	q, err := newProbe(area)
	if err != nil {
		return nil, err
	}
	f, err := m.search(ctx, q)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(f, func(_ index.ID, r *Reference) bool { return r.IsConstraint() != constraints })
	return f.sorted(), nil
}

// Unranked returns those of a provider's intents whose priority is still to be learned.
func (m *Machine) Unranked(provider string) (intents []*Reference) {
	s := m.state.Load()
	s.references.frozen(s).Scan(func(r row[*Reference]) bool {
		if r.value.Owner == provider && r.value.AwaitsPriority() {
			intents = append(intents, r.value)
		}
		return true
	})
	return intents
}

// Status returns what is known of a USS. Its version is empty if nothing is.
func (m *Machine) Status(uss string) *Status {
	s := m.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.status(uss)
}

// Availability is that of a reference's manager.
func (m *Machine) Availability(r *Reference) wire.Availability {
	s := m.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.statuses.Len() == 0 || r.IsConstraint() {
		return wire.Availability_Unknown
	}
	return m.availability(s, r.Owner, r.ManagerName())
}

// Subscription returns the one with this id, or nil. It may have ended.
func (m *Machine) Subscription(id index.ID) *Subscription {
	s := m.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.subscriptions.get(id)
}

// HasSubscriptions reports whether a provider has any.
func (m *Machine) HasSubscriptions(provider string) bool {
	s := m.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.subscribed[provider] > 0
}

// Subscriptions returns, by id, those of a manager that match an area and have not ended by now.
func (m *Machine) Subscriptions(provider, manager string, area *geo.Plan, now int64) (subs []*Subscription) {
	s, x := m.state.Load(), extentOf(area)
	box := x.box.Grown(marginM)
	s.subscriptions.frozen(s).Scan(func(r row[*Subscription]) bool {
		if sub := r.value; sub.Manager == manager && sub.Provider == provider &&
			sub.Extent.Start < x.end && sub.Extent.End >= max(x.start, now) && box.Meets(sub.extent().box) {
			subs = append(subs, sub)
		}
		return true
	})
	return subs
}

// Usage returns a subscription's notification index, and the intents that depend on it. It returns false if the subscription has gone.
func (m *Machine) Usage(id index.ID) (count uint32, dependents []index.ID, ok bool) {
	s := m.state.Load()
	s.mu.RLock()
	counts := s.tally
	s.eachDependent(id, func(intent index.ID) bool {
		dependents = append(dependents, intent)
		return true
	})
	s.mu.RUnlock()
	if counts != nil {
		count, ok = counts.Count(id)
	}
	return count, dependents, ok
}

// Area returns an area's outline during the subscription's times, at any altitude.
func (sub *Subscription) Area(outline *geo.Plan) (*geo.Plan, error) {
	return geo.NewArea(extent{floorM: math.Inf(-1), ceilingM: math.Inf(1), start: sub.Extent.Start, end: sub.Extent.End}.stretch(outline.Volume(0)))
}
