package index

import "maps"

// termsUnder returns the terms that outlast a change to the next rules. v0.4.0 and earlier dropped a removed provider's.
func (s *state) termsUnder(next *rules) map[string][]Closure {
	terms := maps.Clone(s.rules.Load().terms)
	if s.former.Load() {
		maps.DeleteFunc(terms, func(id string, _ []Closure) bool { return next.members[id] == nil })
	}
	return terms
}
