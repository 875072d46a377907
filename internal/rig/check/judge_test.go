package check

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	ok, created, notFound, conflict, unavailable, timedOut = 200, 201, 404, 409, 503, 504
)

var (
	a      = newTrip("a", "a", cell{0, 0}, cell{1, 1})
	a2     = a.moved("a-2", cell{2, 0}, cell{3, 1})
	b      = newTrip("b", "b", cell{4, 0})
	rival  = newTrip("b", "rival", cell{1.5, 1}) // overlaps a
	urgent = rival.with(func(t *trip) { t.priority, t.more = 100, object{"outranks": []string{"r-a"}} })
	far    = newTrip("a", "far", cell{9, 0})
)

func slot(id string, delayMin int) trip {
	return newTrip("a", id, cell{0, 0}).with(func(t *trip) { t.windowMin, t.delayMin = 2, delayMin })
}

// fault is a history that is right, until its one mistake is planted.
type fault struct {
	name  string
	rule  Rule
	write func(*script)
}

var faults = []fault{
	{"a flight vanishes from queries", Durable, func(s *script) {
		s.file(a)
		s.query(pick(s, []trip{a}, nil)...)
	}},
	{"a flight vanishes from its provider", Durable, func(s *script) {
		s.file(a)
		s.get(a, pick(s, ok, notFound))
	}},
	{"an unanswered flight is seen, then lost", Durable, func(s *script) {
		s.put(a, "", timedOut)
		s.query(pick(s, nil, []trip{a})...)
		s.query()
	}},
	{"a query lags", Visible, func(s *script) {
		s.file(a)
		s.query(pick(s, []trip{a}, nil)...)
		s.query(a)
	}},
	{"a query falls between two versions", Visible, func(s *script) {
		s.file(a)
		x := Exchange{Caller: caller("b"), Method: "POST", Path: "/v1/query", Request: encode(street), Status: ok, Sent: time.Now()}
		s.put(a2, a.token, ok)
		x.Done, x.Answer = time.Now(), encode(object{"reservations": s.entries(pick(s, []trip{a}, nil)...)})
		s.Record(x)
		time.Sleep(time.Millisecond)
		s.query(a2)
	}},
	{"pages leave one out", Durable, func(s *script) {
		s.file(a, b)
		s.exchange("b", "POST", "/v1/query", "", street, ok, object{"reservations": s.entries(a), "next": "p"})
		s.exchange("b", "POST", "/v1/query", "", object{"area": street["area"], "page": "p"}, ok,
			object{"reservations": s.entries(pick(s, []trip{b}, nil)...)})
	}},
	{"a dry run misses a conflict", Durable, func(s *script) {
		s.file(a)
		s.exchange("b", "POST", "/v1/check", "", s.request(rival), ok, object{"conflicts": s.entries(pick(s, []trip{a}, nil)...)})
	}},
	{"a query shows a replaced plan", Fresh, func(s *script) {
		s.file(a)
		s.put(a2, a.token, ok)
		s.query(pick(s, a2, a))
	}},
	{"a query shows a cancelled flight", Fresh, func(s *script) {
		s.file(a)
		s.cancel(a, pick(s, timedOut, ok))
		s.query(a)
	}},
	{"a query shows what nobody filed", Phantom, func(s *script) {
		s.put(a, "", pick(s, timedOut, http.StatusServiceUnavailable))
		s.query(a)
	}},
	{"a refused change takes effect", Phantom, func(s *script) {
		s.file(a, b)
		s.put(a.moved("a-2", cell{4, 0}), a.token, conflict, b)
		s.cancel(b, ok)
		s.query(pick(s, a, a.moved("a-2", cell{4, 0})))
	}},
	{"a query drops a volume", Volumes, func(s *script) {
		s.file(a)
		s.query(pick(s, a, a.moved(a.token, a.cells[0])))
	}},
	{"a query shows a volume outside its area", Volumes, func(s *script) {
		long := a.moved(a.token, cell{0, 0}, cell{9, 1})
		s.file(long)
		s.query(pick(s, a.moved(a.token, cell{0, 0}), long))
	}},
	{"a query alters a volume", Volumes, func(s *script) {
		s.file(b)
		s.query(pick(s, b, b.moved(b.token, cell{3.99, 0})))
	}},
	{"only part of a flight is committed", AllOrNone, func(s *script) {
		s.exchange("a", "PUT", "/v1/flights/a", "", s.request(a), timedOut, nil)
		s.get(pick(s, a, a.moved(a.token, a.cells[0])), ok)
	}},
	{"legs stop short", AllOrNone, func(s *script) {
		s.file(a.with(func(t *trip) {
			t.more = object{"legs": []object{{"region": "a", "start": s.minute(0), "end": s.minute(pick(s, 2, 1))}}}
		}))
	}},
	{"two flights share the sky", Exclusive, func(s *script) {
		s.file(a, rival.moved(rival.token, cell{1.5, pick(s, 2, 1)}))
	}},
	{"two racing flights share the sky", Exclusive, func(s *script) {
		x := Exchange{Caller: caller("a"), Method: "PUT", Path: "/v1/flights/a", Request: encode(s.request(a)), Sent: time.Now()}
		s.file(rival)
		x.Done, x.Status, x.Answer = time.Now(), pick(s, conflict, created), encode(pick(s, s.refusal([]trip{rival}, nil), s.flight(a)))
		s.Record(x)
	}},
	{"a flight is cleared into an emergency", Yields, func(s *script) {
		s.file(urgent.with(func(t *trip) { t.more = nil }))
		flagged := a.with(func(t *trip) { t.more = object{"flags": []object{{"reservation": "r-rival"}}} })
		s.put(flagged, "", pick(s, conflict, created), urgent)
	}},
	{"an outranked flight is activated", Yields, func(s *script) {
		s.file(a, urgent)
		s.activate(a.with(func(t *trip) { t.more = object{"flags": []object{{"reservation": "r-rival"}}} }), pick(s, conflict, ok), urgent)
	}},
	{"a key lacks a token", Proved, func(s *script) {
		s.file(a)
		s.commit(urgent, []string{pick(s, a.token, "stale")}, created)
	}},
	{"a refusal lists a token that the key held", Proved, func(s *script) {
		s.file(a)
		s.commit(urgent, []string{pick(s, "stale", a.token)}, conflict, a)
	}},
	{"a dead provider's flight stops blocking", Outlives, func(s *script) {
		s.file(a)
		s.options.Down = outage("a")
		time.Sleep(time.Second)
		s.put(rival, "", pick(s, conflict, created), a)
	}},
	{"a cut-off node answers", NoGuessing, func(s *script) {
		s.cutOff(pick(s, "a", "b"))
		s.query()
	}},
	{"a cut-off node answers a dry run", NoGuessing, func(s *script) {
		s.cutOff("a")
		s.exchange("a", "POST", "/v1/check", "", s.request(a), pick(s, unavailable, ok), object{"conflicts": s.entries()})
	}},
	{"a cut-off node calls a token old", NoGuessing, func(s *script) {
		s.file(a)
		s.cutOff("a")
		s.put(a2, "old", pick(s, unavailable, http.StatusPreconditionFailed))
	}},
	{"a cut-off node calls an id taken", NoGuessing, func(s *script) {
		s.file(a)
		s.cutOff("a")
		s.put(a2, "", pick(s, unavailable, http.StatusPreconditionRequired))
	}},
	{"a cut-off node cancels", NoGuessing, func(s *script) {
		s.file(a)
		s.cutOff("a")
		s.cancel(a, pick(s, timedOut, ok))
	}},
	{"a cut-off node does more than refuse a closed flight", NoGuessing, func(s *script) {
		s.file(a)
		s.cancel(a, ok)
		s.cutOff("a")
		s.put(a2, a.token, http.StatusGone)
		s.get(a.with(func(t *trip) { t.state = stateCancelled }), pick(s, unavailable, ok))
	}},
	{"a rival sees a marker", Private, func(s *script) {
		s.exchange("b", "GET", "/v1/status", "", nil, ok, object{"note": Marker(pick(s, "b", "a"))})
	}},
	{"a refusal names nothing", TrueRefusal, func(s *script) {
		s.file(a)
		s.put(rival, "", conflict, pick(s, []trip{a}, nil)...)
	}},
	{"a refusal names a flight elsewhere", TrueRefusal, func(s *script) {
		s.file(a, far)
		s.put(rival, "", conflict, pick(s, []trip{a}, []trip{a, far})...)
	}},
	{"a window is refused with room in it", TrueRefusal, func(s *script) {
		s.file(pick(s, []trip{slot("x", 0), slot("y", 1), slot("z", 2)}, []trip{slot("x", 0), slot("y", 1)})...)
		s.put(slot("late", 0), "", conflict, slot("x", 0))
	}},
	{"a window grants a late slot", EarliestSlot, func(s *script) {
		s.file(slot("x", 0), slot("y", pick(s, 1, 2)))
	}},
	{"a later request gets the earlier slot", FirstCome, func(s *script) {
		s.file(slot("x", pick(s, 0, 1)), slot("y", pick(s, 1, 0)))
	}},
	{"a repeat makes a new version", AppliedOnce, func(s *script) {
		s.file(a)
		s.put(a2, a.token, ok)
		s.put(a2.moved(pick(s, "a-2", "a-3"), a2.cells...), a.token, ok)
	}},
	{"a first try lands after its retry is refused", Fenced, func(s *script) {
		s.file(rival)
		s.put(a, "", timedOut)
		s.put(a, "", pick(s, timedOut, conflict), rival)
		s.cancel(rival, ok)
		s.query(a)
	}},
	{"a first try lands after a cancellation", Fenced, func(s *script) {
		s.put(a, "", 0)
		s.cancel(a, notFound)
		s.get(a, pick(s, notFound, ok))
	}},
	{"an old token changes a flight", Linearizable, func(s *script) {
		s.file(a)
		s.put(a2, a.token, ok)
		s.put(a.moved("a-3", cell{4, 4}), a.token, pick(s, http.StatusPreconditionFailed, ok))
	}},
	{"a cancelled flight is activated", Linearizable, func(s *script) {
		s.file(a)
		s.cancel(a, ok)
		s.activate(a, pick(s, http.StatusGone, http.StatusPreconditionFailed))
	}},
	{"acknowledged details are lost", Details, func(s *script) {
		s.put(a.with(func(t *trip) { t.details = "blood" }), "", pick(s, timedOut, created))
		s.get(a, ok)
	}},
	{"the details of a plan that was gone back to are lost", Details, func(s *script) {
		first := a.with(func(t *trip) { t.details = "blood" })
		s.file(first)
		s.put(a2, a.token, ok)
		s.put(first.with(func(t *trip) { t.token = "again" }), a2.token, pick(s, timedOut, ok))
		s.get(a.with(func(t *trip) { t.token = "again" }), ok)
	}},
	{"a plan is gone back to from one that only a read showed", Details, func(s *script) {
		first := a.with(func(t *trip) { t.details = "blood" })
		s.file(first)
		s.put(a2, a.token, timedOut)
		s.get(a2, ok)
		s.put(first.with(func(t *trip) { t.token = "again" }), a2.token, pick(s, timedOut, ok))
		s.get(a.with(func(t *trip) { t.token = "again" }), ok)
	}},
	{"an unanswered return excuses the version that was acknowledged", Details, func(s *script) {
		first := a.with(func(t *trip) { t.details = "blood" })
		s.file(first)
		read := Exchange{Caller: caller("a"), Method: "GET", Path: "/v1/flights/a", Status: ok, Sent: time.Now()}
		s.put(a2, a.token, ok)
		s.put(first, a2.token, timedOut)
		read.Done, read.Answer = time.Now(), encode(s.flight(pick(s, first, a)))
		s.Record(read)
	}},
	{"a late repeat, which cannot land, excuses lost details", Details, func(s *script) {
		first := a.with(func(t *trip) { t.details = "blood" })
		s.file(first)
		read := Exchange{Caller: caller("a"), Method: "GET", Path: "/v1/flights/a", Status: ok, Sent: time.Now()}
		s.activate(first, ok)
		s.put(a2.with(func(t *trip) { t.state = stateActivated }), a.activated().token, ok)
		s.put(first, "", timedOut)
		read.Done, read.Answer = time.Now(), encode(s.flight(pick(s, first, a).activated()))
		s.Record(read)
	}},
	{"an old plan's details come back", Details, func(s *script) {
		s.file(a.with(func(t *trip) { t.details = "old" }))
		s.put(a2.with(func(t *trip) { t.details = "new" }), a.token, ok)
		s.get(a2.with(func(t *trip) { t.details = pick(s, "new", "old") }), ok)
	}},
	{"a change that gives no details erases them", Details, func(s *script) {
		s.file(a.with(func(t *trip) { t.details = "blood" }))
		s.put(a2, a.token, ok)
		s.get(a2.with(func(t *trip) { t.details = pick(s, "blood", "") }), ok)
	}},
	{"two flights get one token", UniqueTokens, func(s *script) {
		s.file(a, b.moved(pick(s, b.token, a.token), b.cells...))
	}},
	{"an outranked flight has no flag", Flags, func(s *script) {
		s.file(a, urgent)
		s.get(a.with(func(t *trip) { t.more = pick(s, object{"flags": []object{{"reservation": "r-rival"}}}, nil) }), ok)
	}},
	{"a flag outlasts its cause", Flags, func(s *script) {
		s.file(a, urgent)
		s.cancel(urgent, pick(s, timedOut, ok))
		s.get(a.with(func(t *trip) { t.more = object{"flags": []object{{"reservation": "r-rival"}}} }), ok)
	}},
	{"custody goes back", Custody, func(s *script) {
		crossing := a.with(func(t *trip) {
			t.more = object{"legs": []object{
				{"region": "a", "start": s.minute(0), "end": s.minute(1)}, {"region": "b", "start": s.minute(1), "end": s.minute(2)},
			}}
		})
		s.file(crossing)
		s.activate(crossing, ok)
		time.Sleep(time.Until(s.minute(1)))
		for _, custodian := range []string{"a", "b", pick(s, "b", "a")} {
			s.get(crossing.activated().with(func(t *trip) { t.custodian = custodian }), ok)
		}
	}},
	{"events are out of order", EventOrder, func(s *script) {
		stream := s.subscribe()
		s.file(a, b)
		s.send(stream, "put", pick(s, []trip{a, b}, []trip{b, a})...)
	}},
	{"an event is repeated after a reconnection", EventOnce, func(s *script) {
		stream := s.subscribe()
		s.file(a, b)
		s.send(stream, "put", a)
		s.send(s.connect("put"+a.token), "put", pick(s, []trip{b}, []trip{a, b})...)
	}},
	{"an event is dropped with no resync", EventGap, func(s *script) {
		stream := s.subscribe()
		s.file(a, b)
		stream.Event(pick(s, "resync", ""), "c", nil)
		s.send(stream, "put", b)
	}},
	{"a notice has the wrong token", EventGap, func(s *script) {
		stream, wrong := s.subscribe(), a
		s.file(a, b)
		wrong.token = "of no version"
		s.notify(stream, "put", pick(s, a, wrong), b)
	}},
	{"notices are out of order", EventOrder, func(s *script) {
		stream := s.subscribe()
		s.file(a, b)
		s.notify(stream, "put", pick(s, []trip{a, b}, []trip{b, a})...)
	}},
	{"the notice of a removal is dropped", EventGap, func(s *script) {
		stream := s.subscribe()
		s.file(a)
		s.cancel(a, ok)
		s.file(b)
		s.notify(stream, "put", a)
		s.notify(stream, "removed", pick(s, []trip{a}, nil)...)
		s.notify(stream, "put", b)
	}},
	{"a removal is dropped", EventGap, func(s *script) {
		stream := s.subscribe()
		s.file(a)
		s.cancel(a, ok)
		s.file(b)
		s.send(stream, "put", a)
		s.send(stream, "removed", pick(s, []trip{a}, nil)...)
		s.send(stream, "put", b)
	}},
	{"an event falls between a query and its stream", EventGap, func(s *script) {
		s.subscribe()
		s.query()
		s.file(a, b)
		s.send(s.connect("q"), "put", pick(s, []trip{a, b}, []trip{b})...)
	}},
	{"an event is from elsewhere", EventTrue, func(s *script) {
		stream := s.subscribe()
		s.file(a, far)
		s.send(stream, "put", pick(s, []trip{a}, []trip{a, far})...)
	}},
	{"a live flight is removed", EventTrue, func(s *script) {
		stream := s.subscribe()
		s.file(a)
		s.cancel(a, pick(s, timedOut, NeverSent))
		s.send(stream, "put", a)
		s.send(stream, "removed", a)
	}},
	{"a live credential is refused", Admitted, func(s *script) {
		s.put(a, "", pick(s, http.StatusServiceUnavailable, http.StatusUnauthorized))
	}},
	{"an activation takes a token from before a change", Linearizable, func(s *script) {
		s.file(a)
		s.put(a2, a.token, ok)
		for _, token := range []string{a2.token, pick(s, a2.token, a.token)} {
			s.exchange("a", "POST", "/v1/flights/a/activate", token, nil, ok, s.flight(a2.activated()))
		}
	}},
	{"a node fails inside", WellFormed, func(s *script) {
		s.put(a, "", pick(s, timedOut, http.StatusInternalServerError))
	}},
}

func newScript(planted bool) *script {
	return &script{Recorder: NewRecorder(), t0: time.Now().Add(time.Hour), planted: planted}
}

func reload(t *testing.T, save func(*bytes.Buffer) error) *History {
	t.Helper()
	var file bytes.Buffer
	require.NoError(t, save(&file))
	h, err := Load(&file)
	require.NoError(t, err)
	return h
}

func TestPlantedFaults(t *testing.T) {
	for _, fault := range slices.Concat(faults, skyFaults, silenceFaults, tierFaults, choiceFaults, keptFaults, shiftFaults, doubtFaults, jumpFaults, trailFaults, padFaults, registeredPadFaults, detourFaults, missionFaults, undoneFaults) {
		t.Run(fault.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				judged := func(planted bool) *Report {
					s := newScript(planted)
					fault.write(s)
					return Judge(reload(t, func(b *bytes.Buffer) error { return s.History().Save(b) }), s.options)
				}
				right, wrong := judged(false), judged(true)
				require.True(t, right.OK(), "without the fault: %v", right)
				require.Contains(t, slices.Collect(maps.Keys(wrong.Broken)), fault.rule, "%v", wrong)

				for planted, want := range map[bool]*Report{false: right, true: wrong} {
					s := newScript(planted)
					s.Postpone(1 << 30)
					fault.write(s)
					s.spillAll(t)
					_, err := s.Resume()
					require.NoError(t, err)
					require.Equal(t, want.Broken, Judge(s.History(), s.options).Broken, "read from disk after the run")
				}
			})
		})
	}
}
