package check

import "net/http"

// underEmergency has the drone of hovering report from place 0, and an emergency take some cells, each for ten minutes.
// It then gives the drone's flight each of some plans in turn.
func (s *script) underEmergency(places []float64, plans ...[]cell) {
	s.takeOff(hovering)
	var cells []cell
	for _, x := range places {
		for minute := range 10 {
			cells = append(cells, cell{x, minute})
		}
	}
	s.file(newTrip("b", "rival", cells...).urgent().with(func(t *trip) {
		if places[0] == 0 {
			t.more = object{"outranks": []string{"r-hovering"}}
		}
	}))
	last := hovering.activated()
	for _, cells := range plans {
		next := last.moved(last.token+"+", cells...)
		if places[0] == 0 || s.planted {
			next.more = object{"flags": []object{{"reason": "outranked", "reservation": "r-rival"}}}
		}
		s.put(next, last.token, ok)
		last = next
	}
}

var exitFaults = []fault{
	{"a crewed aircraft's envelope does not lapse", TrueRefusal, func(s *script) {
		s.exchange("b", http.MethodPost, "/v1/tracks", "", object{}, ok, object{})
		volumes := s.volumes(a.cells[:1], 0)
		volumes[0]["end"] = s.minute(pick(s, 1, 3))
		envelope := object{"id": "ahead", "token": "ahead-1", "kind": "restriction", "provider": "b", "state": stateAccepted, "authority": "crewed traffic", "volumes": volumes}
		s.exchange("a", http.MethodPut, "/v1/flights/f", "", s.request(a), http.StatusConflict, object{"conflicts": []object{envelope}})
	}},
	{"an exit goes far into a higher priority", WayOut, func(s *script) {
		s.underEmergency([]float64{0, 1, 20}, []cell{{0, 0}, {pick(s, 1.0, 20), 1}})
	}},
	{"an exit stays in a higher priority", WayOut, func(s *script) {
		s.underEmergency([]float64{0}, []cell{{0, 0}, {0, 1}}, []cell{{0, 0}, {0, pick(s, 2, 8)}})
	}},
	{"a drone that is not caught enters a higher priority", Yields, func(s *script) {
		s.underEmergency([]float64{8}, []cell{{0, 0}, {pick(s, 6.0, 8), 1}})
	}},
}
