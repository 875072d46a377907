package index

// The standard does not tell a DSS an intent's priority, so an intent starts
// Undeclared, and nothing outranks it. Its provider's node then reads the priority
// from the intent's details and logs it. That holds for one version of the intent.

// Learn records the priority of an Undeclared intent. Only the F3548 registry makes one.
type Learn struct {
	ID ID
	// Token names the version whose details gave the priority.
	Token    Token
	Priority int
}

func (c *Learn) fields(k *codec) {
	k.array(c.ID[:])
	k.array(c.Token[:])
	number(k, &c.Priority)
}

func (c *Learn) prepare(s *state, party string) step {
	shapeOf := byPlan(s.get(c.ID), newShape)
	return on(c.ID, func(s *state, r row) *Verdict {
		rules, e := s.rules.Load(), *r.entry
		isPlain := e.Plain && rules.charter.Standard.PlainOverlap && s.version() < 5
		switch most := rules.members[party].MaxPriority; {
		case e.Owner != party || !e.Undeclared || e.Kind != Reservation:
			return notYours()
		case e.Token != c.Token:
			return wrongToken()
		case e.Learned:
			return &Verdict{Outcome: Repeated}
		case c.Priority < 0 || c.Priority > most:
			return because(Forbidden, "priority: the charter lets %s use 0 to %d", party, most)
		case e.Shared && c.Priority >= int(e.Under) && !isPlain:
			return because(WrongState, "it keeps an overlap with another reservation, whose priority it must stay below")
		}
		// It takes a new slot, because searches under way have judged it by its old priority.
		e.Priority, e.Learned = c.Priority, true
		s.write(r, &e, shapeOf(r.entry))
		return &Verdict{Outcome: Done, Entry: &e}
	})
}

// noteOverlaps sets Shared, Plain and Under for an Undeclared entry that replaces old, which may be nil.
func (e *Entry) noteOverlaps(s *state, old *Entry, overlapped []*Entry) {
	e.Plain = s.rules.Load().charter.Standard.PlainOverlap
	for _, other := range overlapped {
		if other.Kind != Reservation || s.legacy.Load() {
			continue
		}
		e.Plain = e.Plain || old != nil && old.Plain
		if !other.Undeclared && (!e.Shared || int32(other.Priority) < e.Under) {
			e.Shared, e.Under = true, int32(other.Priority)
		}
	}
	if s.former.Load() {
		e.Under = 0
		e.assumePlain()
	}
}

// Unranked reports whether e is a standard intent whose priority is not known.
func (e *Entry) Unranked() bool { return e.Undeclared && !e.Learned }

// Excludes reports whether the reservation e and another entry must never overlap.
// Only plain overlap excuses two reservations of one priority.
func (e *Entry) Excludes(other *Entry) bool {
	excuses := func(a, b *Entry) bool { return a.Plain && (a.Shared || b.Undeclared) }
	return other.Kind == Reservation && other.Priority == e.Priority && !excuses(e, other) && !excuses(other, e)
}
