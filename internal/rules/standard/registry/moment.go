package registry

// A search takes several steps: the index for each area, then the envelopes. Commands go on meanwhile, and
// each changes the index before it changes the registry. So the steps could find a reference by the place
// of one version and show another, or miss one that moved from a later area to an earlier.
//
// The steps are right about every reference that no command touched. So while anyone reads, each command
// leaves a link in a trail, with the references that it touched as it left them. A reader ends by following
// the trail to the end of the latest command, which is the moment that it shows. No command waits for a reader.

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// trail leads forwards only, so the links that every reader has passed are garbage.
type trail struct {
	// last is the command that is being applied, or else the one before. It is never nil.
	last    atomic.Pointer[link]
	readers atomic.Int64
	// touched is the ordered step's list for the present command.
	touched []index.ID
}

// link is one command, or one replacement of the whole state. ids and parts may be read once it is applied.
type link struct {
	applied sync.WaitGroup
	ids     []index.ID
	parts   []part
	next    *link
}

// part is a shape by which a reference is found.
type part struct {
	of    *Reference
	shape *geo.Plan
}

func (t *trail) touch(id index.ID) {
	if id != (index.ID{}) {
		t.touched = append(t.touched, id)
	}
}

// begin comes before a change of the index or the state. The caller marks the link applied afterwards.
func (t *trail) begin() *link {
	l := new(link)
	l.applied.Add(1)
	t.last.Load().next = l
	t.last.Store(l)
	return l
}

// fill gives a link what its command has touched.
func (m *Machine) fill(l *link) {
	touched := m.trail.touched
	m.trail.touched = touched[:0]
	if m.trail.readers.Load() == 0 { // A later reader finds the command complete.
		return
	}
	s := m.state.Load()
	for _, id := range touched {
		l.ids = append(l.ids, id)
		if r := s.references.get(id); r != nil {
			l.parts = append(l.parts, part{r, r.envelope})
		}
		for _, e := range append(m.index.Hazards(id), m.index.Get(id)) {
			if e == nil || e.State.Closed() {
				continue
			}
			l.ids = append(l.ids, e.ID) // A hazard is a reference of its own only while it has no flight.
			if r := s.resolve(e); r != nil {
				l.parts = append(l.parts, part{r, e.Plan})
			}
		}
	}
}

// atOneMoment corrects what look finds by the commands that ran meanwhile. wanted says which of their parts belong.
func (m *Machine) atOneMoment(look func(*state) (found, error), wanted func(part) bool) (found, error) {
	m.trail.readers.Add(1)
	defer m.trail.readers.Add(-1)
	for {
		s := m.state.Load()
		l := m.trail.last.Load() // It is read second, so that it is no link of an earlier state.
		f, err := look(s)
		if err != nil {
			return nil, err
		}
		last := m.trail.last.Load()
		last.applied.Wait()
		if m.state.Load() != s { // A snapshot has replaced it.
			continue
		}
		for ; ; l = l.next {
			l.correct(f, wanted)
			if l == last {
				return f, nil
			}
		}
	}
}

func (l *link) correct(f found, wanted func(part) bool) {
	for _, id := range l.ids {
		delete(f, id)
	}
	for _, p := range l.parts {
		if f[p.of.ID] == nil && wanted(p) {
			f.add(p.of)
		}
	}
}

// search returns the references that met the probe at one moment during the call.
func (m *Machine) search(ctx context.Context, q *probe) (f found, _ error) {
	err := m.index.ReadWhole(ctx, func(h *index.Switching) (waits bool, err error) {
		f, err = m.atOneMoment(
			func(s *state) (found, error) { return s.gather(ctx, m.index, q) },
			func(p part) bool { return ctx.Err() == nil && q.meets(p.shape) },
		)
		for _, r := range f {
			waits = waits || h.Awaits(r.Entry)
		}
		return waits, err
	})
	if err != nil {
		return nil, err
	}
	return f, ctx.Err()
}
