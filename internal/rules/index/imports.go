package index

// An import of geozones takes many commands, which it works out from the set as it stood at the
// start. Two that ran together could each lift a zone that the other relies on. So an import starts
// with a command about an id that stands for the set, and the fence then refuses any earlier import's.

// Import says which import a command is a part of. The zero Import is none.
type Import struct {
	// Set is the id that stands for the set.
	Set ID
	// Since is a Seq at which this import was the set's latest. It lasts as long as a Basis does.
	Since uint64
	// Zone is set in a stand-in's commit, and Copied is the token of the version whose admissions it has. An
	// admission that came before the stand-in would not find it, so under another token the verdict is Behind.
	Zone   ID
	Copied Token
}

func (m *Import) fields(k *codec) {
	if !k.legacy {
		k.array(m.Set[:])
		number(k, &m.Since)
	}
	if !k.former && m.Set != (ID{}) {
		k.array(m.Zone[:])
		k.array(m.Copied[:])
	}
}

// checkImport refuses a part of an import that may no longer be its set's latest, and a stand-in that is out of date.
func (s *state) checkImport(party string, c Command) *Verdict {
	var m Import
	switch c := c.(type) {
	case *Commit:
		m = c.Import
	case *Close:
		m = c.Import
	}
	if m != (Import{}) && !s.fence.clear(scoped(party, m.Set), m.Since) {
		return because(WrongToken, "another import of this set has begun, or this one was held up for too long")
	}
	if m.Zone != (ID{}) {
		if zone := s.row(m.Zone).entry; zone == nil || zone.Token != m.Copied {
			return because(Behind, "the zone has changed since it was copied: copy it again")
		}
	}
	return nil
}
