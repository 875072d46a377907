package check

import "time"

func (s *script) readFlagged(t trip) {
	t.more = flaggedUndone
	s.get(t, ok)
}

var undoneFaults = []fault{
	{"a punctual flight is flagged for a report with no outcome", Assurance, func(s *script) {
		s.launch(hovering.assured(certified))
		s.fork(func() { s.report(pick(s, 3.0, 0), nil, nil) })
		s.readFlagged(hovering.activated())
	}},
	{"a flight is flagged for a report with no outcome, while its plan goes on", Assurance, func(s *script) {
		s.launch(pick(s, hovering, onward).assured(certified))
		time.Sleep(40 * time.Second)
		s.fork(func() {
			s.report(0, nil, nil)
			time.Sleep(20 * time.Second)
		})
		s.readFlagged(pick(s, hovering, onward).activated())
	}},
	{"a flight is flagged for a report with no outcome, with no long silence", Assurance, func(s *script) {
		long := hovering.moved(hovering.token, cell{0, 0}, cell{0, 1}, cell{0, 2})
		s.launch(long.assured(certified))
		s.report(0, inside, nil)
		time.Sleep(pick(s, time.Minute, time.Second))
		s.fork(func() { s.report(0, nil, nil) })
		s.readFlagged(long.activated())
	}},
	{"a flight is flagged for a report that got 410", Assurance, func(s *script) {
		s.launch(hovering.assured(certified))
		s.fork(func() {
			if s.reportGone(3); !s.planted {
				s.report(3, outside, nil)
			}
		})
		s.readFlagged(hovering.activated())
	}},
	{"the flag of a lost alarm outlasts a change of plan", Assurance, func(s *script) {
		s.launch(hovering.assured(certified))
		s.fork(func() { s.report(3, outside, nil) })
		flight := hovering.activated()
		if s.planted {
			flight = flight.moved("later", cell{3, 0})
			s.put(flight.assured(certified), "hovering-active", ok)
		}
		s.readFlagged(flight)
	}},
}
