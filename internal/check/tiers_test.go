package check

func (t trip) assured(tier string) trip {
	t.more = object{"assurance": tier}
	return t
}

var tierFaults = []fault{
	{"a liar gets two conflicting flights certified", Exclusive, func(s *script) {
		s.options.Lying = outage("c")
		s.file(b.assured(majority), a.assured(certified), rival.assured(pick(s, majority, certified)))
	}},
	{"a majority's answer is contradicted with no liar", Exclusive, func(s *script) {
		s.options.Lying = pick(s, outage("c"), nil)
		s.file(a.assured(majority), rival.assured(majority))
	}},
	{"a query is wrong beside a liar, although every answer is certified", Durable, func(s *script) {
		s.options.Lying = outage("c")
		s.file(a.assured(certified), far.assured(pick(s, majority, certified)))
		s.query()
	}},
	{"a majority's flight is undone without a word", Assurance, func(s *script) {
		s.options.Lying = outage("c")
		s.file(a.assured(majority))
		s.get(a.assured(majority), pick(s, ok, notFound))
	}},
	{"a certified flight goes back to a majority", Assurance, func(s *script) {
		s.file(a.assured(pick(s, majority, certified)))
		s.get(a.assured(majority), ok)
	}},
}
