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
}

func (m *Import) fields(k *codec) {
	if !k.legacy {
		k.array(m.Set[:])
		number(k, &m.Since)
	}
}

// overtaken reports whether a command is a part of an import that may no longer be its set's latest.
func (s *state) overtaken(party string, c Command) bool {
	var m Import
	switch c := c.(type) {
	case *Commit:
		m = c.Import
	case *Close:
		m = c.Import
	}
	return m != Import{} && !s.fence.clear(scoped(party, m.Set), m.Since)
}
