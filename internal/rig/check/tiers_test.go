package check

import (
	"net/http"
	"time"
)

func (t trip) assured(tier string) trip {
	t.more = object{"assurance": tier}
	return t
}

var undone = a.with(func(t *trip) {
	t.state, t.more = stateCancelled, object{"assurance": majority, "flags": []object{{"reason": "undone", "reservation": "r-a"}}}
})

var flaggedUndone = object{"assurance": certified, "flags": []object{{"reason": "undone", "reservation": "r-hovering"}}}

// undo files a flight beside a liar, and ends the lie.
func (s *script) undo(tier string) {
	s.options.Lying = outage("c")
	s.file(a.assured(tier))
	s.options.Lying[0].To = time.Now()
	time.Sleep(time.Millisecond)
}

// fork has a liar while some requests are made, and a majority's answer among them.
func (s *script) fork(meanwhile func()) {
	s.options.Lying = outage("c")
	s.file(far.assured(majority))
	meanwhile()
	time.Sleep(time.Millisecond)
	s.options.Lying[0].To = time.Now()
	time.Sleep(time.Millisecond)
}

// refusePassOnceHealed activates a flight beside a liar. If the fault is planted, show comes between the lie's end and the refusal.
func (s *script) refusePassOnceHealed(show func()) {
	s.file(a.assured(certified))
	s.options.Lying = outage("c")
	s.activate(a.assured(majority), ok)
	s.options.Lying[0].To = time.Now()
	time.Sleep(time.Millisecond)
	if s.planted {
		show()
	}
	s.exchange("c", http.MethodPost, "/v1/reservations/r-a/positions", "", object{}, http.StatusUnauthorized, object{})
}

var tierFaults = []fault{
	{"a liar gets two conflicting flights certified", Exclusive, func(s *script) {
		s.options.Lying = outage("c")
		s.file(b.assured(majority), rival.assured(pick(s, majority, certified)), a.assured(certified))
	}},
	{"a majority's answer is contradicted with no liar", Exclusive, func(s *script) {
		s.options.Lying = pick(s, outage("c"), nil)
		s.file(a.assured(majority), rival.assured(majority))
	}},
	{"a query is wrong beside a liar, although every answer is certified", Durable, func(s *script) {
		s.options.Lying = outage("c")
		s.file(a.assured(certified), far.assured(certified))
		s.query(pick(s, []trip{a}, nil)...)
	}},
	{"a query in a fork leaves out a certified flight", Durable, func(s *script) {
		s.options.Lying = outage("c")
		s.file(a.assured(pick(s, majority, certified)), far.assured(majority))
		s.query()
	}},
	{"a query in a fork leaves out a certified flight that nobody has cancelled", Visible, func(s *script) {
		s.file(a.assured(certified))
		s.fork(func() {
			if !s.planted {
				s.cancel(a, ok)
			}
			s.query()
		})
		s.query(a)
	}},
	{"a query in a fork shows what a certified change had replaced", Fresh, func(s *script) {
		s.file(a.assured(certified))
		s.fork(func() {
			s.put(a2.assured(pick(s, majority, certified)), a.token, ok)
			s.query(a)
		})
	}},
	{"a majority in a fork clears a flight into a certified one", Exclusive, func(s *script) {
		s.fork(func() { s.file(a.assured(pick(s, majority, certified)), rival.assured(majority)) })
	}},
	{"a filing is undone after a read called it certified", Assurance, func(s *script) {
		s.fork(func() {
			s.file(a.assured(majority))
			s.get(a.assured(pick(s, majority, certified)), ok)
		})
		s.get(undone, ok)
	}},
	{"a change is undone after a read called it certified", Assurance, func(s *script) {
		s.file(a.assured(certified))
		s.fork(func() {
			s.put(a2.assured(majority), a.token, ok)
			s.get(a2.assured(pick(s, majority, certified)), ok)
		})
		s.get(a.assured(certified), ok)
	}},
	{"an event is dropped after a fork", EventGap, func(s *script) {
		stream := s.subscribe()
		s.fork(func() { s.send(stream, "put", far) })
		s.file(a, b)
		s.send(stream, "put", pick(s, []trip{a, b}, []trip{b})...)
	}},
	{"an event is repeated after a fork's own have been read", EventOnce, func(s *script) {
		stream := s.subscribe()
		s.fork(func() { s.file(a.assured(majority)) })
		s.send(stream, "put", a, a) // one from each branch
		s.file(b)
		s.send(stream, "put", pick(s, []trip{b}, []trip{b, b})...)
	}},
	{"the event of an earlier flight's change is repeated after a fork", EventOnce, func(s *script) {
		stream := s.subscribe()
		s.file(a.assured(certified))
		s.send(stream, "put", a)
		s.fork(func() {})
		s.put(a2, a.token, ok)
		s.send(stream, "put", pick(s, []trip{a2}, []trip{a2, a2})...)
	}},
	{"the event of a change is repeated, although no try of it was made in the fork", EventOnce, func(s *script) {
		stream := s.subscribe()
		s.file(a.assured(certified))
		s.send(stream, "put", a)
		s.fork(func() {
			if !s.planted {
				s.put(a2, a.token, http.StatusGatewayTimeout)
			}
		})
		s.put(a2, a.token, ok)
		s.send(stream, "put", a2, a2)
	}},
	{"a rival is cleared at a drone after a fork", KeepsSky, func(s *script) {
		s.fork(func() {})
		s.takeOff(hovering)
		s.cancel(hovering, ok)
		s.file(newTrip("b", "rival", cell{pick(s, 2.0, 0), 0}))
	}},
	{"a majority's flight is undone without a word", Assurance, func(s *script) {
		s.options.Lying = outage("c")
		s.file(a.assured(majority))
		s.get(a.assured(majority), pick(s, ok, notFound))
	}},
	{"an undone flight does not say so", Assurance, func(s *script) {
		s.undo(majority)
		s.get(undone.with(func(t *trip) { t.more = pick(s, t.more, nil) }), ok)
	}},
	{"a certified flight is undone", Assurance, func(s *script) {
		s.undo(pick(s, majority, certified))
		s.get(undone, ok)
	}},
	{"a flight is flagged, though no report in the fork found it off nominal", Assurance, func(s *script) {
		s.launch(hovering.assured(certified))
		s.fork(func() { s.report(pick(s, 3.0, 0), pick(s, outside, inside), nil) })
		s.get(hovering.with(func(t *trip) { t.token, t.state, t.more = "hovering-active", stateActivated, flaggedUndone }), ok)
	}},
	{"a certified flight is gone, though only a report of it can have been undone", Assurance, func(s *script) {
		s.launch(hovering.assured(certified))
		s.fork(func() { s.report(3, outside, nil) })
		s.get(hovering.with(func(t *trip) {
			t.token, t.state, t.more = "hovering-active", pick(s, stateActivated, stateCancelled), flaggedUndone
		}), ok)
	}},
	{"a filing with no outcome is undone, though it was fenced before the lie", Assurance, func(s *script) {
		s.put(a, "", http.StatusGatewayTimeout)
		if s.planted {
			s.file(a.assured(certified))
		}
		s.options.Lying = outage("c")
		s.file(far.assured(majority))
		s.options.Lying[0].To = time.Now()
		time.Sleep(time.Millisecond)
		s.get(undone, ok)
	}},
	{"a pass is refused beside a liar, though its activation was certified", Admitted, func(s *script) {
		s.file(a.assured(certified))
		s.options.Lying = outage("c")
		s.activate(a.assured(pick(s, majority, certified)), ok)
		s.exchange("c", http.MethodPost, "/v1/reservations/r-a/positions", "", object{}, http.StatusUnauthorized, object{})
	}},
	{"a pass is refused once the healed pool has shown its activation", Admitted, func(s *script) {
		s.refusePassOnceHealed(func() { s.get(a.assured(majority).activated(), ok) })
	}},
	{"a pass is refused once the healed pool has taken it", Admitted, func(s *script) {
		s.refusePassOnceHealed(func() {
			s.exchange("c", http.MethodPost, "/v1/reservations/r-a/positions", "", object{"point": []float64{0.0004, 45.0005}, "altitude_m": 15}, ok, object{"conforming": true})
		})
	}},
	{"a pass is refused with no liar", Admitted, func(s *script) {
		s.file(a.assured(certified))
		s.options.Lying = pick(s, outage("c"), nil)
		s.activate(a.assured(majority), ok)
		s.exchange("c", http.MethodPost, "/v1/reservations/r-a/positions", "", object{}, http.StatusUnauthorized, object{})
	}},
	{"an answer has only a majority while one provider is down", Assurance, func(s *script) {
		s.options.Certifying = outage("")
		time.Sleep(time.Millisecond)
		s.file(a.assured(pick(s, certified, majority)))
	}},
	{"a certified flight goes back to a majority", Assurance, func(s *script) {
		s.file(a.assured(pick(s, majority, certified)))
		s.get(a.assured(majority), ok)
	}},
}
