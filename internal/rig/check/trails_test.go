package check

import (
	"net/http"
	"time"
)

// reportGone is a report from the air at the x-th place that gets 410.
func (s *script) reportGone(x float64) {
	at := object{"point": []float64{(x + 0.4) / 1000, 45.0005}, "altitude_m": 15, "time": time.Now()}
	s.exchange("a", http.MethodPost, "/v1/flights/hovering/positions", "", at, http.StatusGone, object{})
}

var trailFaults = []fault{
	{"a rival is cleared at a drone that flew on after its cancellation", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		s.cancel(hovering, ok)
		s.reportGone(4)
		s.file(rivalAt(pick(s, 2.0, 4), 0))
	}},
	{"a rival is cleared at a drone that took off after its flight had expired", KeepsSky, func(s *script) {
		s.launch(hovering)
		time.Sleep(pick(s, 12*time.Minute, 2*time.Minute))
		s.reportGone(4)
		s.file(rivalAt(4, pick(s, 12, 2)))
	}},
	{"a rival is cleared at a cancelled drone that has left no gap of ten minutes", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		s.cancel(hovering, ok)
		for i := range 3 {
			if time.Sleep(6 * time.Minute); s.planted || i != 1 {
				s.reportGone(4)
			}
		}
		s.file(rivalAt(4, 18))
	}},
	{"a rival is cleared at a drone whose refused report was said to keep its place", KeepsSky, func(s *script) {
		s.launch(hovering)
		time.Sleep(20 * time.Minute)
		at := object{"point": []float64{4.4 / 1000, 45.0005}, "altitude_m": 15, "time": time.Now()}
		s.exchange("a", http.MethodPost, "/v1/flights/hovering/positions", "", at, http.StatusGone, object{"error": object{"place_held": s.planted}})
		s.file(rivalAt(4, 20))
	}},
	{"a rival is cleared at a cancelled drone whose flight nobody has ended", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		if s.cancel(hovering, ok); !s.planted {
			s.exchange("a", http.MethodPost, "/v1/flights/hovering/end", "", nil, http.StatusGone, nil)
		}
		s.reportGone(4)
		s.file(rivalAt(4, 0))
	}},
	{"a flight expires under a drone that has not landed", KeepsSky, func(s *script) {
		s.takeOff(hovering)
		s.report(0, inside, object{"status": "ground", "time": time.Now().Add(pick(s, time.Second, -time.Second))})
		time.Sleep(time.Minute)
		s.reportGone(0)
	}},
}
