package registry

import (
	"cmp"
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// In the index, a native flight that is off nominal is a reservation and some hazards.
// The standard knows it as one intent, whose OVN and version change with any of them.
// So from a flight's first hazard until it closes, the registry keeps it as a stray.
// Only a stray's version is stored: the rest follows from the index.

type stray struct {
	*Reference
	// parts joins the tokens of the flight and its hazards. It comes back when a hazard
	// goes, so the OVN takes in the version too, if versioned is set.
	parts     index.Token
	versioned bool
}

func (t *stray) record() *wire.Record {
	return &wire.Record{Id: t.ID[:], Kind: &wire.Record_Reference{Reference: &wire.Reference{Version: t.Revision, VersionedOvn: t.versioned}}}
}

// newStray joins an open flight and its hazards.
func newStray(x *index.Index, flight *index.Entry, revision uint32, versioned bool) *stray {
	whole := *flight
	r := &Reference{Entry: &whole, Revision: revision, hazards: x.Hazards(flight.ID), extent: extentOf(flight.Plan)}
	for _, hazard := range r.hazards {
		whole.Token = index.Token(derive("stray", append(whole.Token[:], hazard.Token[:]...)))
		whole.State, r.extent = max(whole.State, hazard.State), r.extent.union(extentOf(hazard.Plan))
	}
	t := &stray{r, whole.Token, versioned}
	if versioned {
		whole.Token = index.Token(derive("stray version", le.AppendUint32(t.parts[:], revision)))
	}
	return t
}

// native returns the reference that shows a native entry. Outside the ordered step it needs s.mu.
func (s *state) native(e *index.Entry) *Reference {
	if t := s.strayOf(e); t != nil {
		return t.Reference
	}
	return Native(e)
}

func (s *state) strayOf(e *index.Entry) *stray {
	if s.strays.Len() == 0 {
		return nil
	}
	return s.strays.get(cmp.Or(e.Flight, e.ID))
}

// followStray reports whether a change to the native entry e is a stray's, and so has been dealt with.
// It sees the index as the whole command left it, so the command's first change says it all.
func (m *Machine) followStray(s *state, e *index.Entry) bool {
	old := s.strayOf(e)
	if old == nil && (e.Flight == index.ID{} || m.index.Legacy()) {
		return false
	}
	flight := m.index.Get(cmp.Or(e.Flight, e.ID))
	if flight == nil || !flight.State.Flying() || flight.Source == index.FromStandard {
		if old != nil && e.Flight == (index.ID{}) {
			m.closeStray(s, old)
		}
		return old != nil
	}
	before, revision := extentOf(flight.Plan), Native(flight).Revision
	if old != nil {
		before, revision = old.extent, old.Revision
	}
	next := newStray(m.index, flight, min(revision+1, math.MaxInt32), !m.index.Former())
	if old == nil || old.parts != next.parts || old.State != next.State {
		s.putStray(flight.ID, next)
		m.tellOf(s, News{reference: next.Reference}, before, next.extent)
	}
	return true
}

// closeStray ends the intent. Hazards that outlive a cancelled flight become intents of their own.
func (m *Machine) closeStray(s *state, old *stray) {
	s.putStray(old.ID, nil)
	m.tellOf(s, News{reference: old.Reference, Gone: true}, old.extent, old.extent)
	for _, hazard := range m.index.Hazards(old.ID) {
		x := extentOf(hazard.Plan)
		m.tellOf(s, News{entry: hazard}, x, x)
	}
}

func (s *state) putStray(id index.ID, t *stray) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.strays.put(s, id, t)
}

// tellOf counts a change that no USS tells of, to a reference that had one extent and has another.
func (m *Machine) tellOf(s *state, news News, before, after extent) {
	if s.subscriptions.Len() == 0 {
		return
	}
	news.earlierEnd = before.end
	listener := m.listen(&news)
	e, now := news.subject(), m.index.Now()
	// Version 4 counted a standard constraint that its provider deleted as an intent.
	isConstraint := e.Kind == index.Restriction && (e.Source != index.FromStandard || m.PoolVersion() >= 5)
	s.countExtents(before, after, isConstraint, now, news.Audience)
	if s.subscribed[m.provider] > 0 && vacates(before, after, news.Gone, now) {
		m.vacated.add(e, m.cursor, before)
	}
	listener(news)
}

// Span returns the first and last times of a reference's volumes.
func (r *Reference) Span() (start, end int64) {
	if r.isOnlyItsPlan() {
		return r.Plan.Span()
	}
	return r.extent.start, r.extent.end
}

// isOnlyItsPlan is false for a stray, which has hazards too, and for a recalled withdrawal, which has only an extent.
func (r *Reference) isOnlyItsPlan() bool { return len(r.hazards) == 0 && r.Plan != nil }

// Volumes returns a native reference's two lists, as the standard wants them for its state. A
// contingent intent may have no nominal volumes, so its plan, which it still holds, is listed as off nominal.
func (r *Reference) Volumes() (nominal, offNominal []geo.Volume) {
	for _, hazard := range r.hazards {
		offNominal = append(offNominal, hazard.Plan.Volumes()...)
	}
	switch planned := r.Plan.Volumes(); {
	case r.State == index.Contingent:
		return nil, append(offNominal, planned...)
	case r.State == index.Nonconforming && len(offNominal) == 0:
		return planned, planned
	default:
		return planned, offNominal
	}
}
