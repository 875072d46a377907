package check

import "net/http"

var missionFaults = []fault{
	{"a mission departs as it did before a shift", Volumes, func(s *script) {
		s.file(ahead)
		s.shift(ok, nil, ahead.shifted(1))
		route := object{"route": object{"depart": s.t0}}
		s.exchange("a", http.MethodGet, "/v1/flights/ahead/mission", "", nil, ok, object{"token": ahead.shifted(1).token, "route": route["route"]})
		s.exchange("a", http.MethodPost, "/v1/route", "", route, ok, object{"volumes": s.volumes(ahead.cells, pick(s, 1, 0))})
	}},
}
