package check

import "net/http"

// registerPad gives b a pad at a place in the street.
func (s *script) registerPad(x float64, status int, guests ...string) {
	pad := object{"circle": object{"center": []float64{(x + 0.45) / 1000, 45.0005}, "radius_m": 20}, "floor_m": 0, "ceiling_m": 60, "guests": guests}
	s.exchange("b", http.MethodPut, "/v1/pads/hub", "", pad, status, pad)
}

func (s *script) removePad(status int) {
	s.exchange("b", http.MethodDelete, "/v1/pads/hub", "", nil, status, nil)
}

func (s *script) keptOut(t trip) {
	s.exchange("a", http.MethodPut, "/v1/flights/f", "", s.request(t), http.StatusConflict,
		object{"error": object{"code": "pad_closed"}, "closed_regions": []string{"b"}, "closed_pads": []string{"hub"}})
}

var onPad = newTrip("a", "f", cell{0, 0})

var registeredPadFaults = []fault{
	{"a pad lets in one who is not its guest", Pads, func(s *script) {
		s.registerPad(0, http.StatusCreated, pick(s, "a", "c"))
		s.file(onPad)
	}},
	{"a pad is lost", Pads, func(s *script) {
		s.registerPad(0, pick(s, 0, http.StatusCreated))
		s.commit(onPad, nil, http.StatusCreated)
	}},
	{"a pad outlives its removal", Pads, func(s *script) {
		s.registerPad(0, http.StatusCreated)
		s.removePad(pick(s, http.StatusGatewayTimeout, ok))
		s.keptOut(onPad)
	}},
	{"a late try moves a pad back", Pads, func(s *script) {
		s.registerPad(0, 0)
		s.registerPad(3, pick(s, 0, ok))
		s.keptOut(onPad)
	}},
	{"a pad keeps out an emergency", Pads, func(s *script) {
		s.registerPad(0, http.StatusCreated)
		s.keptOut(pick(s, onPad, onPad.urgent()))
	}},
}
