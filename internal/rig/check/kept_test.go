package check

// replanUnder gives a, which is flying and outranked by an emergency with the given cells, a new plan.
func (s *script) replanUnder(emergency []cell, cells ...cell) {
	s.file(a)
	s.activate(a, ok)
	s.file(urgent.moved(urgent.token, emergency...))
	next := a.activated().moved("a-2", cells...)
	next.more = object{"flags": []object{{"reason": "outranked", "reservation": "r-rival"}}}
	s.put(next, a.activated().token, ok)
}

var keptFaults = []fault{
	{"a kept overlap grows in place", Yields, func(s *script) {
		s.replanUnder([]cell{{1.5, 1}}, cell{0, 0}, cell{pick(s, 0.8, 1.5), 1})
	}},
	{"a kept overlap grows in time", Yields, func(s *script) {
		s.replanUnder([]cell{{1.5, 1}, {1.5, 2}}, cell{0, 0}, cell{1, 1}, cell{pick(s, 0.0, 1), 2})
	}},
}
