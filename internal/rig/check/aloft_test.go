package check

import (
	"maps"
	"net/http"
	"time"
)

// now makes minute 0 of the script begin ten seconds ago.
func (s *script) now() { s.t0 = time.Now().Add(-10 * time.Second) }

// startingAt returns a flight's volumes with what comes before a time cut off the first.
func (s *script) startingAt(t trip, start time.Time) object {
	volumes := s.volumes(t.cells, 0)
	volumes[0]["start"] = start
	return object{"volumes": volumes, "legs": []object{{"region": t.provider, "start": start, "end": volumes[len(volumes)-1]["end"]}}}
}

// hovering holds place 0 for minute 0, and onward then moves on to place 1.
var (
	hovering = newTrip("a", "hovering", cell{0, 0})
	onward   = hovering.moved(hovering.token, cell{0, 0}, cell{1, 1})
)

// launch files and activates a flight whose first minute has begun.
func (s *script) launch(t trip) {
	s.now()
	s.file(t)
	s.activate(t, ok)
}

// takeOff launches a flight, and reports from inside its first cell.
func (s *script) takeOff(t trip) {
	s.launch(t)
	s.report(0, inside, nil)
}

// The answers to a report.
var (
	inside  = object{"conforming": true, "state": stateActivated}
	outside = object{"conforming": false, "state": "nonconforming"}
)

// report says that the drone of the flight hovering is in the air at the x-th place now, unless other says otherwise.
// With no answer, it has no outcome.
func (s *script) report(x float64, answer, other object) {
	request, status := object{"point": []float64{(x + 0.4) / 1000, 45.0005}, "altitude_m": 15, "time": time.Now()}, ok
	if maps.Copy(request, other); answer == nil {
		status = http.StatusGatewayTimeout
	}
	s.exchange("a", http.MethodPost, "/v1/flights/hovering/positions", "", request, status, answer)
}

var parked = object{"status": "ground"}

// closedPad is a refusal by a restriction over the street's first place.
func (s *script) closedPad(minute int) object {
	closed := s.entries(rivalAt(0, minute))
	closed[0]["kind"] = "restriction"
	return object{"error": object{"code": "conflict"}, "conflicts": closed, "missed": []object{}}
}

func (s *script) refuseChangeAtPad() {
	s.exchange("a", http.MethodPut, "/v1/flights/hovering", "hovering-active", s.request(onward.moved("later", cell{0, 0}, cell{2, 1})), conflict, s.closedPad(1))
}

func (s *script) refuseActivationAtPad(minute int) {
	s.exchange("a", http.MethodPost, "/v1/flights/hovering/activate", "", nil, conflict, s.closedPad(minute))
}

func rivalAt(x float64, minute int) trip { return newTrip("b", "rival", cell{x, minute}) }

func (t trip) urgent() trip { return t.with(func(t *trip) { t.priority = 100 }) }

// overdue has a drone report from its plan, and then another report follow once that plan has ended. A rival is cleared
// at the first position, which is right only if the other report frees it.
func overdue(other func(s *script, first time.Time)) func(*script) {
	return func(s *script) {
		s.launch(hovering)
		time.Sleep(45 * time.Second)
		first := time.Now()
		s.report(0, inside, nil)
		time.Sleep(10 * time.Second)
		other(s, first)
		s.file(rivalAt(0, 1))
	}
}

// activateOutranked changes an activated flight, has an emergency come over it, and activates it again.
func (s *script) activateOutranked(aloft bool, status int) {
	s.launch(hovering)
	if aloft {
		s.report(0, inside, nil)
	}
	changed := hovering.activated().moved("later", cell{0, 0}, cell{1, 5})
	s.put(changed, "hovering-active", ok)
	emergency := rivalAt(1, 5).urgent().with(func(t *trip) { t.more = object{"outranks": []string{"r-hovering"}} })
	s.file(emergency)
	changed.more = object{"flags": []object{{"reason": "outranked", "reservation": "r-rival"}}}
	answer := s.flight(changed)
	if status == conflict {
		answer = s.refusal([]trip{emergency}, nil)
	}
	s.exchange("a", http.MethodPost, "/v1/flights/hovering/activate", "", nil, status, answer)
}

var skyFaults = []fault{
	{"a rival is cleared at an overdue drone", KeepsSky, overdue(func(s *script, _ time.Time) {
		if !s.planted {
			s.exchange("a", "POST", "/v1/flights/hovering/end", "", nil, ok, nil)
		}
	})},
	{"a refused end frees a drone's place", KeepsSky, overdue(func(s *script, _ time.Time) {
		s.exchange("a", "POST", "/v1/flights/hovering/end", "", nil, pick(s, http.StatusGatewayTimeout, http.StatusServiceUnavailable), nil)
	})},
	{"an older report frees a drone's place", KeepsSky, overdue(func(s *script, first time.Time) {
		s.report(4, outside, object{"time": first.Add(pick(s, time.Microsecond, -time.Second))})
	})},
	{"a report with the same time frees a drone's place", KeepsSky, overdue(func(s *script, first time.Time) {
		s.report(4, outside, object{"time": first.Add(pick(s, time.Microsecond, 0))})
	})},
	{"an older report with no outcome frees a drone's place", KeepsSky, overdue(func(s *script, first time.Time) {
		s.report(4, nil, object{"time": first.Add(pick(s, time.Second, -time.Second))})
	})},
	{"an older report from the ground frees a drone's place", KeepsSky, overdue(func(s *script, first time.Time) {
		s.report(0, inside, object{"status": "ground", "time": first.Add(pick(s, time.Second, -time.Second))})
	})},
	{"a report from 1970 frees a drone's place", KeepsSky, overdue(func(s *script, _ time.Time) {
		s.report(4, outside, object{"time": pick(s, time.Now(), time.Unix(0, 0))})
	})},
	{"a report from 0, 0 frees a drone's place", KeepsSky, overdue(func(s *script, _ time.Time) {
		s.report(4, outside, pick(s, nil, object{"point": []float64{0, 0}}))
	})},
	{"a report with no height frees a drone's place", KeepsSky, overdue(func(s *script, _ time.Time) {
		s.report(4, outside, object{"status": "ground", "altitude_m": pick(s, 0, -1000)})
	})},
	{"a jump that no drone can make frees its place", KeepsSky, overdue(func(s *script, _ time.Time) {
		s.report(pick(s, 4.0, 1000), outside, nil)
	})},
	{"a jump of 8 km in 10 s frees a drone's place", KeepsSky, overdue(func(s *script, _ time.Time) {
		s.report(pick(s, 4.0, 100), outside, nil)
	})},
	{"a rival is cleared at a drone that is 8 km from its plan", KeepsSky, func(s *script) {
		s.launch(hovering)
		s.report(100, outside, nil)
		s.file(rivalAt(pick(s, 2.0, 100), 0))
	}},
	{"an older report from inside the plan lifts a later one's alarm", Conformance, func(s *script) {
		s.launch(hovering)
		time.Sleep(10 * time.Second)
		s.report(4, outside, nil)
		s.report(0, inside, object{"time": time.Now().Add(pick(s, time.Second, -time.Second))})
	}},
	{"a climb that no drone can make frees its place", KeepsSky, overdue(func(s *script, _ time.Time) {
		s.report(0, outside, object{"altitude_m": pick(s, 100, 60_000)})
	})},
	{"a report from the same position frees it", KeepsSky, overdue(func(s *script, _ time.Time) {
		s.report(0, outside, object{"status": pick(s, "ground", "airborne")})
	})},
	{"a rival is cleared at the second of two reports with one time", KeepsSky, func(s *script) {
		s.launch(hovering)
		tied := object{"time": time.Now()}
		s.report(0, inside, tied)
		s.report(4, outside, tied)
		s.file(rivalAt(pick(s, 2.0, 4), 0))
	}},
	{"a rival is cleared at a drone that gave its height above sea level", KeepsSky, func(s *script) {
		s.launch(hovering)
		s.report(4, outside, object{"altitude_m": 45, "above": "sea_level", "geoid_m": pick(s, 0, -30)})
		s.file(rivalAt(4, 0))
	}},
	{"a rival is cleared at a drone that reported with its pass", KeepsSky, func(s *script) {
		s.launch(hovering)
		at := object{"point": []float64{0.0044, 45.0005}, "altitude_m": 15, "time": time.Now()}
		s.exchange("c", "POST", "/v1/reservations/r-hovering/positions", "", at, pick(s, http.StatusServiceUnavailable, ok), outside)
		s.file(rivalAt(4, 0))
	}},
	{"a rival is cleared at a drone that was reported among others", KeepsSky, func(s *script) {
		s.launch(hovering)
		at := object{"flight": "hovering", "point": []float64{0.0044, 45.0005}, "altitude_m": 15, "time": time.Now()}
		result := pick(s, object{"status": http.StatusServiceUnavailable}, object{"status": ok, "conformance": outside})
		s.exchange("a", "POST", "/v1/positions", "", object{"reports": []object{{"flight": "other"}, at}}, ok, object{"results": []object{{"status": 400}, result}})
		s.file(rivalAt(4, 0))
	}},
	{"a rival is cleared at a drone that hovers before its plan begins", KeepsSky, func(s *script) {
		s.launch(hovering.moved(hovering.token, cell{0, 5}))
		s.report(0, outside, object{"status": pick(s, "ground", "airborne")})
		s.file(rivalAt(0, 0))
	}},
	{"a rival is cleared at the drone of a cancelled flight", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		s.cancel(hovering, ok)
		s.file(rivalAt(pick(s, 2.0, 0), 0))
	}},
	{"a rival is cleared at a drone that its new plan has left", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		s.put(hovering.activated().moved("later", cell{1, 0}), "hovering-active", ok)
		s.file(rivalAt(pick(s, 2.0, 0), 0))
	}},
	{"a rival is cleared behind a drone that has not been seen to move on", KeepsSky, func(s *script) {
		s.takeOff(onward)
		time.Sleep(time.Minute)
		if !s.planted {
			s.report(1, inside, nil)
		}
		s.file(rivalAt(0, 1))
	}},
	{"a rival is cleared at a drone that has been silent for under five minutes", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		time.Sleep(pick(s, 301*time.Second, 299*time.Second))
		s.file(rivalAt(0, 5))
	}},
	{"a rival is cleared to be at a stray drone within 70 s", KeepsSky, func(s *script) {
		s.launch(hovering)
		time.Sleep(pick(s, 39*time.Second, 41*time.Second))
		s.report(4, outside, nil)
		s.file(rivalAt(4, 2))
	}},
	{"a rival is cleared to follow a drone whose plan has ended", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		time.Sleep(pick(s, 45*time.Second, 51*time.Second))
		s.file(rivalAt(0, 2))
	}},
	{"an emergency is cleared at a drone where there is no plan to flag", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		time.Sleep(pick(s, 0, time.Minute))
		s.file(newTrip("b", "rival", cell{0, 0}, cell{0, 1}).urgent().with(func(t *trip) {
			t.more = object{"outranks": []string{"r-hovering"}}
		}))
	}},
	{"an earlier booking is activated at an overdue drone", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		s.file(rivalAt(0, 1))
		time.Sleep(pick(s, 0, time.Minute))
		s.activate(rivalAt(0, 1), ok)
	}},
	{"a flight under way is diverted into a stray drone", KeepsSky, func(s *script) {
		s.launch(hovering)
		rival := rivalAt(pick(s, 4.0, 3), 0)
		s.file(rival)
		s.activate(rival, ok)
		s.report(4, outside, nil)
		s.put(rival.activated().moved("diverted", cell{4, 0}, cell{2, 1}), "rival-active", ok)
	}},
	{"a flight under way brings its time at a stray drone forward", KeepsSky, func(s *script) {
		s.launch(hovering)
		rival := newTrip("b", "rival", cell{2, 0}, cell{4, 1})
		s.file(rival)
		s.activate(rival, ok)
		s.report(4, outside, nil)
		s.put(rival.activated().moved("sooner", cell{pick(s, 3.0, 4), 0}, cell{4, 1}), "rival-active", ok)
	}},
	{"a report from inside the plan is called outside", Conformance, func(s *script) {
		s.launch(hovering)
		s.report(0, pick(s, inside, outside), nil)
	}},
	{"a report from outside the plan is called inside", Conformance, func(s *script) {
		s.launch(hovering)
		s.report(4, pick(s, outside, inside), nil)
	}},
	{"a rough report from outside the plan is called inside", Conformance, func(s *script) {
		s.launch(hovering)
		s.report(4, pick(s, outside, inside), object{"accuracy_m": 30})
	}},
	{"a rival is cleared at a drone that gave its height above the ground", KeepsSky, func(s *script) {
		s.launch(hovering)
		s.report(4, outside, object{"altitude_m": 5, "above": "ground", "ground_m": pick(s, []int{50, 50}, []int{8, 12})})
		s.file(rivalAt(4, 0))
	}},
	{"a report from inside a plan that has been replaced since is called outside", Conformance, func(s *script) {
		s.launch(hovering)
		dated := object{"time": time.Now()}
		time.Sleep(3 * time.Second)
		s.put(hovering.activated().moved("later", cell{1, 0}), "hovering-active", ok)
		s.report(0, pick(s, inside, outside), dated)
	}},
	{"a stray's latest report raises no alarm", Conformance, func(s *script) {
		s.launch(hovering)
		s.report(4, pick(s, outside, object{"conforming": false, "state": stateActivated}), nil)
	}},
	{"a postponed flight is activated again into a higher priority", Yields, func(s *script) {
		s.activateOutranked(false, pick(s, conflict, ok))
	}},
	{"a drone in the air is refused the repeat of its activation", TrueRefusal, func(s *script) {
		s.activateOutranked(true, pick(s, ok, conflict))
	}},
	{"a closed pad refuses a drone that has left it", TrueRefusal, func(s *script) {
		s.launch(onward)
		time.Sleep(time.Minute)
		s.report(pick(s, 0.0, 1), inside, pick(s, parked, nil))
		s.refuseChangeAtPad()
	}},
	{"a closed pad refuses an activated flight that has never reported", TrueRefusal, func(s *script) {
		s.launch(onward)
		if time.Sleep(time.Minute); !s.planted {
			s.report(0, inside, parked)
		}
		s.refuseChangeAtPad()
	}},
	{"a closed pad refuses a flying drone that once said ground", TrueRefusal, func(s *script) {
		s.launch(onward)
		time.Sleep(time.Minute)
		if s.report(0, inside, parked); s.planted {
			s.report(1, inside, nil)
		}
		s.refuseChangeAtPad()
	}},
	{"a closed pad refuses the change of a drone that has not landed again", TrueRefusal, func(s *script) {
		s.launch(onward)
		s.report(0, inside, nil)
		if time.Sleep(time.Minute); !s.planted {
			s.report(0, inside, parked)
		}
		s.refuseChangeAtPad()
	}},
	{"a closed pad refuses the activation of a drone that has not landed again", TrueRefusal, func(s *script) {
		s.launch(onward)
		s.report(0, inside, nil)
		s.put(onward.activated().moved("later", cell{0, 0}, cell{2, 1}), "hovering-active", ok)
		if time.Sleep(time.Minute); !s.planted {
			s.report(0, inside, parked)
		}
		s.refuseActivationAtPad(1)
	}},
	{"a pad refuses a flight after its restriction has ended", TrueRefusal, func(s *script) {
		s.now()
		s.options.Certifying = outage("")
		s.file(onward.moved(onward.token, cell{0, 0}, cell{1, 5}).with(func(t *trip) { t.more = object{"assurance": "certified"} }))
		time.Sleep(3 * time.Minute)
		s.refuseActivationAtPad(pick(s, 3, 1))
	}},
	{"a closed pad refuses a flight that has moved to another", TrueRefusal, func(s *script) {
		s.now()
		s.file(onward)
		s.put(onward.moved("moved", cell{pick(s, 0.0, 3), 0}, cell{2, 1}), onward.token, ok)
		time.Sleep(time.Minute)
		s.refuseActivationAtPad(1)
	}},
	{"a closed pad refuses a missed take-off before pool version 5", TrueRefusal, func(s *script) {
		s.now()
		s.file(onward)
		s.options.Version4Until = time.Now().Add(pick(s, time.Second, time.Hour))
		time.Sleep(time.Minute)
		s.refuseActivationAtPad(1)
	}},
	{"a repeated report puts a landed drone back in the air", Conformance, func(s *script) {
		s.launch(hovering)
		s.options.Certifying = outage("")
		time.Sleep(40 * time.Second)
		s.report(0, inside, parked)
		s.report(2, pick(s, object{"conforming": false, "state": stateActivated}, outside), object{"time": time.Now().Add(-30 * time.Second)})
	}},
	{"a late report is judged by the present", Conformance, func(s *script) {
		s.launch(onward)
		time.Sleep(time.Minute)
		s.report(0, pick(s, inside, outside), object{"time": time.Now().Add(-20 * time.Second)})
	}},
	{"a flight that was only silent does not recover", Conformance, func(s *script) {
		s.takeOff(hovering.moved(hovering.token, cell{0, 0}, cell{0, 1}, cell{0, 2}))
		if !s.planted {
			s.report(4, outside, nil)
		}
		time.Sleep(130 * time.Second)
		s.report(0, object{"conforming": true, "state": "contingent"}, nil)
	}},
	{"a drone is called overdue while its plan goes on", Conformance, func(s *script) {
		s.launch(pick(s, hovering, onward))
		time.Sleep(51 * time.Second)
		s.report(0, object{"conforming": true, "state": "nonconforming"}, object{"time": time.Now().Add(-2 * time.Second)})
	}},
	{"a drone's place refuses a flight that is an hour ahead", TrueRefusal, func(s *script) {
		s.takeOff(hovering)
		rival := rivalAt(0, pick(s, 1, 60))
		place := s.entries(rival.moved("place", rival.cells...))
		place[0]["id"], place[0]["kind"] = "place", kindHazard
		refusal := object{"error": object{"code": "conflict"}, "conflicts": place, "missed": []object{}}
		s.exchange("b", http.MethodPut, "/v1/flights/rival", "", s.request(rival), conflict, refusal)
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
