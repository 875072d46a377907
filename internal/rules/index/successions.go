package index

// A successor goes on from the last change that its founders had, and uses the later cursors again. So a cursor in a
// backup of the old pool does not say whether the successor has that change. The index therefore notes where each successor began.

const maxSuccessions = 1 << 16

// Succession is the last command and the last change that a successor took from the pool before it.
type Succession struct{ Seq, Cursor uint64 }

// Lacks reports whether the earlier pool gave an open entry its token or its state after the succession.
func (at Succession) Lacks(e *Entry) bool {
	return !e.State.Closed() && max(e.Granted, e.Restated) > at.Cursor
}

func (s *state) noteSuccession() {
	if s.version() >= 5 && len(s.successions) < maxSuccessions {
		s.successions = append(s.successions, Succession{s.seq, s.cursor})
	}
}

func (s *state) successionFields(k *codec) {
	list(k, &s.successions, maxSuccessions, func(at *Succession) {
		number(k, &at.Seq)
		number(k, &at.Cursor)
	})
}

// Successions returns those that led to this pool, the oldest first. Version 4 noted none. They must not be modified.
func (x *Index) Successions() []Succession {
	x.ordered.Lock()
	defer x.ordered.Unlock()
	return x.state.Load().successions
}
