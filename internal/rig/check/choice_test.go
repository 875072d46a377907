package check

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// offer files a flight with a plan at each place, and gets one of them, or a refusal if chosen is negative.
func (s *script) offer(places []float64, asRoute bool, chosen, delayMin int, conflicts ...trip) {
	var offers []object
	for _, x := range places {
		offers = append(offers, object{"volumes": s.volumes([]cell{{x, 0}}, 0)})
	}
	request := object{"volumes": offers[0]["volumes"], "alternatives": offers[1:]}
	if asRoute {
		s.exchange("a", http.MethodPost, "/v1/route", "", object{"route": object{"speed_m_s": 20}}, http.StatusOK, request)
		request = object{"route": object{"speed_m_s": 20}}
	}
	request["delay_up_to_s"] = 60
	if chosen < 0 {
		s.exchange("a", http.MethodPut, "/v1/flights/f", "", request, http.StatusConflict, s.refusal(conflicts, conflicts))
		return
	}
	granted := newTrip("a", "f", cell{places[min(chosen, len(places)-1)], 0})
	granted.delayMin, granted.more = delayMin, object{"alternative": chosen}
	s.exchange("a", http.MethodPut, "/v1/flights/f", "", request, http.StatusCreated, s.flight(granted))
}

var (
	threePads        = []float64{0, 1, 2}
	takenForAMinute  = newTrip("b", "minute", cell{0, 0})
	takenThroughout  = newTrip("b", "throughout", cell{0, 0}, cell{0, 1}, cell{1, 0}, cell{1, 1})
	thirdPadTakenToo = newTrip("b", "third", cell{2, 0}, cell{2, 1})
)

var choiceFaults = []fault{
	{"a later alternative wins a tie", EarliestSlot, func(s *script) {
		s.file(takenForAMinute)
		s.offer(threePads, false, pick(s, 1, 2), 0)
	}},
	{"a route waits, though another height is clear", EarliestSlot, func(s *script) {
		s.file(takenForAMinute)
		s.offer(threePads, true, pick(s, 1, 0), pick(s, 0, 1))
	}},
	{"the answer names the wrong alternative", Volumes, func(s *script) {
		s.file(takenThroughout)
		s.offer(threePads, false, pick(s, 2, 3), 0)
	}},
	{"a refusal overlooks an alternative", TrueRefusal, func(s *script) {
		s.file(pick(s, []trip{takenThroughout, thirdPadTakenToo}, []trip{takenThroughout})...)
		s.offer(threePads, false, -1, 0, takenThroughout)
	}},
}

func TestARequestMayMakeWhatIsAlsoLeftOfAnother(t *testing.T) {
	second := &ask{Plan: &plan{Shape: 2, Asked: 2}}
	require.True(t, second.mayMake(&plan{Shape: 2, Asked: 1}))
	require.False(t, second.mayMake(&plan{Shape: 3, Asked: 1}))
}

func TestAnEarlierPlansRemainderHidesNoLostWrite(t *testing.T) {
	first := newTrip("a", "a", cell{0, 0}, cell{1, 1})
	remainder := first.moved("a-2", cell{1, 1})
	for right, second := range map[bool]trip{true: remainder, false: first.moved("b", cell{1, 30})} {
		synctest.Test(t, func(t *testing.T) {
			s := newScript(false)
			s.file(first)
			time.Sleep(time.Until(s.minute(1)))
			s.put(second, first.token, ok)
			s.activate(second, timedOut)
			s.get(remainder.activated(), ok)
			require.Equal(t, right, Judge(s.History(), s.options).OK())
		})
	}
}
