package check

import "time"

// now makes minute 0 of the script begin ten seconds ago.
func (s *script) now() { s.t0 = time.Now().Add(-10 * time.Second) }

// takeOff files and activates a flight of one cell, and reports from inside it.
func (s *script) takeOff(t trip) {
	s.now()
	s.file(t)
	s.activate(t, ok)
	s.exchange(t.provider, "POST", "/v1/flights/"+t.id+"/positions", "",
		object{"point": []float64{t.cells[0].x/1000 + 0.0004, 45.0005}, "altitude_m": 15}, ok, object{"conforming": true})
}

// startingAt returns a flight's volumes with what comes before a time cut off the first.
func (s *script) startingAt(t trip, start time.Time) object {
	volumes := s.volumes(t.cells, 0)
	volumes[0]["start"] = start
	return object{"volumes": volumes, "legs": []object{{"region": t.provider, "start": start, "end": volumes[len(volumes)-1]["end"]}}}
}

var hovering = newTrip("a", "hovering", cell{0, 0})

// reportAt sends a dated report of the flight hovering.
func (s *script) reportAt(lng float64, dated time.Time, status int) {
	s.exchange("a", "POST", "/v1/flights/hovering/positions", "",
		object{"point": []float64{lng, 45.0005}, "altitude_m": 15, "time": dated}, status, object{"conforming": lng < 0.001})
}

var skyFaults = []fault{
	{"a rival is cleared at an overdue drone", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		time.Sleep(time.Minute)
		if !s.planted {
			s.exchange("a", "POST", "/v1/flights/hovering/end", "", nil, ok, nil)
		}
		s.file(newTrip("b", "rival", cell{0, 1}))
	}},
	{"a rival is cleared at the drone of a cancelled flight", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		s.cancel(hovering, ok)
		s.file(newTrip("b", "rival", cell{pick(s, 2.0, 0), 0}))
	}},
	{"a rival is cleared behind a drone that has not been seen to move on", KeepsSky, func(s *script) {
		s.takeOff(hovering.moved(hovering.token, cell{0, 0}, cell{1, 1}))
		time.Sleep(time.Minute)
		if !s.planted {
			s.exchange("a", "POST", "/v1/flights/hovering/positions", "", object{"point": []float64{0.0014, 45.0005}, "altitude_m": 15}, ok, object{"conforming": true})
		}
		s.file(newTrip("b", "rival", cell{0, 1}))
	}},
	{"a rival is cleared where a drone lost its link", KeepsSky, func(s *script) {
		s.takeOff(hovering.moved(hovering.token, cell{0, 0}, cell{1, 1}))
		time.Sleep(70 * time.Second)
		s.file(newTrip("b", "rival", cell{pick(s, 2.0, 0), 1}))
	}},
	{"a rival is cleared at a drone whose older report came last", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		now := time.Now()
		for i, dated := range []time.Time{now, now.Add(pick(s, time.Millisecond, -time.Second))} {
			s.exchange("a", "POST", "/v1/flights/hovering/positions", "",
				object{"point": []float64{0.0004 + 0.02*float64(i), 45.0005}, "altitude_m": 15, "time": dated}, ok, object{"conforming": i == 0})
		}
		time.Sleep(time.Minute)
		s.file(newTrip("b", "rival", cell{0, 1}))
	}},
	{"a rival is cleared at the place of an older report that came last", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		now := time.Now()
		for i, dated := range []time.Time{now, now.Add(-time.Second), now.Add(time.Second)}[:pick(s, 3, 2)] {
			s.exchange("a", "POST", "/v1/flights/hovering/positions", "",
				object{"point": []float64{0.0004 + 0.02*float64(1-i%2), 45.0005}, "altitude_m": 15, "time": dated}, ok, object{"conforming": i == 1})
		}
		time.Sleep(time.Minute)
		s.file(newTrip("b", "rival", cell{0, 1}))
	}},
	{"a rival is cleared at an older report, after earlier ones got no verdict", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		for range olderPlaces {
			s.reportAt(0.0004, time.Now().Add(-3*time.Second), 504)
		}
		s.reportAt(0.0204, time.Now(), ok)
		s.reportAt(0.0004, time.Now().Add(-time.Second), ok)
		time.Sleep(time.Minute)
		s.file(newTrip("b", "rival", cell{pick(s, 2.0, 0), 1}))
	}},
	{"a rival is cleared at an older report, after a newer one's first tries got no verdict", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		now := time.Now()
		for range olderPlaces {
			s.reportAt(0.0204, now, 504)
		}
		s.reportAt(0.0204, now, ok)
		s.reportAt(0.0004, now.Add(-time.Second), ok)
		time.Sleep(time.Minute)
		s.file(newTrip("b", "rival", cell{pick(s, 2.0, 0), 1}))
	}},
	{"a rival is cleared at an older report, which one with no verdict cannot have freed", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		now := time.Now()
		s.reportAt(0.0204, now.Add(pick(s, time.Millisecond, -time.Millisecond)), 504)
		s.reportAt(0.0204, now, ok)
		s.reportAt(0.0004, now.Add(-time.Second), ok)
		time.Sleep(time.Minute)
		s.file(newTrip("b", "rival", cell{0, 1}))
	}},
	{"a new plan leaves its drone", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		s.put(hovering.activated().moved("later", cell{0, pick(s, 0, 5)}, cell{1, 6}), "hovering-active", ok)
	}},
	{"a plan is cut by more than has passed", Volumes, func(s *script) {
		s.now()
		s.file(a.with(func(t *trip) { t.more = s.startingAt(a, time.Now().Add(pick(s, 0, 10*time.Second))) }))
	}},
	{"a refusal leaves out a conflict that has not passed", Durable, func(s *script) {
		s.now()
		s.file(a, b.moved(b.token, cell{4, 1}))
		time.Sleep(pick(s, time.Minute, 0))
		s.put(newTrip("b", "rival", cell{0, 0}, cell{4, 1}), "", conflict, b.moved(b.token, cell{4, 1}))
	}},
}
