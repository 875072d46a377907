package check

import "time"

// fliesAway reports a track to the 100th place, which is 8 km from the plan.
func (s *script) fliesAway() {
	s.takeOff(hovering)
	for x := 10.0; x <= 100; x += 10 {
		time.Sleep(10 * time.Second)
		s.report(x, outside, nil)
	}
}

var jumpFaults = []fault{
	{"a jump of 4 km in 10 s frees a drone's place", KeepsSky, overdue(func(s *script, _ time.Time) {
		s.report(pick(s, 35.0, 50), outside, nil)
	})},
	{"a jump back to the plan frees a drone that has flown 8 km from it", KeepsSky, func(s *script) {
		s.fliesAway()
		time.Sleep(time.Second)
		s.report(pick(s, 99.0, 4), outside, nil)
		s.file(rivalAt(100, 2))
	}},
	{"a report with no fix frees a far first fix", KeepsSky, func(s *script) {
		s.launch(hovering)
		s.report(100, outside, nil)
		s.report(4, nil, pick(s, nil, object{"altitude_m": -1000}))
		s.file(rivalAt(100, 0))
	}},
	{"a rival is cleared at every height that the built-in sea level allows", KeepsSky, func(s *script) {
		s.launch(hovering)
		s.report(4, outside, object{"altitude_m": 200, "above": "sea_level"})
		s.fileColumn(pick(s, 150, 50), 350)
	}},
	{"a rival is cleared at every height that the provider's tiles allow", KeepsSky, func(s *script) {
		s.launch(hovering)
		s.report(4, outside, object{"altitude_m": 200, "above": "ground"})
		s.fileColumn(-500, pick(s, 5000, 10_000))
	}},
}

// fileColumn clears a rival at the fourth place.
func (s *script) fileColumn(floorM, ceilingM int) {
	rival := rivalAt(4, 0)
	volumes := s.volumes(rival.cells, 0)
	volumes[0]["floor_m"], volumes[0]["ceiling_m"] = floorM, ceilingM
	rival.more = object{"volumes": volumes}
	s.exchange("b", "PUT", "/v1/flights/rival", "", rival.more, created, s.flight(rival))
}
