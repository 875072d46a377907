package check

import (
	"net/http"
	"time"
)

// postponeAfterFlying has a drone report from the air, and its flight get another plan. It returns once that plan's pad is over.
func (s *script) postponeAfterFlying() {
	s.takeOff(onward)
	s.put(onward.activated().moved("later", cell{0, 0}, cell{2, 1}), "hovering-active", ok)
	time.Sleep(time.Minute)
}

// fileCut files a plan whose volumes before the given one are lost with its past.
func (s *script) fileCut(t trip, kept int) {
	granted := t.moved(t.token, t.cells[kept:]...)
	granted.more = s.startingAt(granted, time.Now())
	s.exchange("a", http.MethodPut, "/v1/flights/hovering", "", s.request(t), created, s.flight(granted))
}

var padFaults = []fault{
	{"a closed pad refuses the activation of a drone that has landed elsewhere", TrueRefusal, func(s *script) {
		s.postponeAfterFlying()
		s.report(pick(s, 0.0, 10), inside, parked)
		s.refuseActivationAtPad(1)
	}},
	{"a closed pad refuses the activation of a drone that has hopped away from it", TrueRefusal, func(s *script) {
		s.postponeAfterFlying()
		s.report(0, inside, parked)
		time.Sleep(time.Second)
		s.report(0, outside, nil)
		time.Sleep(10 * time.Second)
		s.report(pick(s, 0.0, 10), inside, parked)
		s.refuseActivationAtPad(1)
	}},
	{"a cut pad refuses a flight that has been postponed from it", TrueRefusal, func(s *script) {
		s.now()
		time.Sleep(time.Minute)
		s.fileCut(onward, 1)
		s.put(onward.moved("later", pick(s, []cell{{1, 20}}, []cell{{0, 20}, {1, 21}})...), onward.token, ok)
		s.refuseActivationAtPad(pick(s, 20, 1))
	}},
	{"a cut pad refuses a postponed flight for a restriction that ends before it leaves", TrueRefusal, func(s *script) {
		s.now()
		time.Sleep(time.Minute)
		s.fileCut(onward, 1)
		s.put(onward.moved("later", cell{1, 20}), onward.token, ok)
		s.refuseActivationAtPad(pick(s, 20, 1))
	}},
	{"a cut pad refuses a flight that has been postponed, and lists it last", TrueRefusal, func(s *script) {
		s.now()
		time.Sleep(time.Minute)
		s.fileCut(onward, 1)
		s.put(onward.moved("later", cell{1, 20}, cell{pick(s, 2.0, 0), 20}), onward.token, ok)
		s.refuseActivationAtPad(pick(s, 20, 1))
	}},
	{"a pad that was never cut off refuses a flight that has given it up", TrueRefusal, func(s *script) {
		s.now()
		time.Sleep(pick(s, time.Minute, 0))
		s.fileCut(onward, pick(s, 1, 0))
		s.put(onward.moved("later", cell{1, 20}), onward.token, ok)
		time.Sleep(pick(s, 0, time.Minute))
		s.refuseActivationAtPad(20)
	}},
}
