package check

import (
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

const violationsPerRule = 3

// judge holds a history's flights. After build it changes only under mu.
type judge struct {
	records
	options Options

	flights       []*flight
	states        []*state
	sights        []sight // by sighting
	byReservation map[string]*flight
	byToken       map[string]*state
	shownAs       map[*state]*shown
	sightedAs     map[*state][]*sighting
	orphanPuts    map[*flight][]*call

	forks []span // the lies in which some answer had only a majority
	// What was answered in those, and is judged but is no evidence.
	forkedQueries    [][]byte
	forkedClearances []*call

	answerTimes func() []int64 // sortAnswerTimes, once

	epoch   int64
	run     span
	volumes int32 // of all states
	all     *tree
	urgent  *tree // the volumes above priority 0

	mu     sync.Mutex
	report Report
}

// sight is a sighting, resolved.
type sight struct {
	state   *state // nil for a hazard, a restriction or what nobody here filed
	entry   uint32
	volumes []int32 // which of the plan's were shown; nil if that is not known
}

// Judge checks a history against every rule, on all cores.
func Judge(h *History, options Options) *Report {
	j := newJudge(&h.data, options)
	j.judgeAll()
	return &j.report
}

func newJudge(history *records, options Options) *judge {
	j := &judge{
		records: *history, options: options,
		byReservation: map[string]*flight{}, byToken: map[string]*state{},
		shownAs: map[*state]*shown{}, sightedAs: map[*state][]*sighting{}, orphanPuts: map[*flight][]*call{},
	}
	j.answerTimes = sync.OnceValue(j.sortAnswerTimes)
	return j
}

func (j *judge) judgeAll() {
	for _, v := range j.Noticed {
		j.broke(v.Rule, "%s", v.Message)
	}
	j.judgeTiers()
	j.judgePasses()
	j.setAsideUncertified()
	j.build()
	each(j, j.flights, (*worker).judgeFlight)
	each(j, j.Calls, func(w *worker, c *call) {
		// A flight closes for good, so its provider's book can prove a 410 alone.
		if !c.unknown() && c.Status != http.StatusGone && within(j.options.Isolated, c.Node, c.span()) {
			w.broke(NoGuessing, "a node with no majority answered %v, for %q", c, c.ID)
		}
		if c.Verb == verbCheck && c.Obstacles != nil {
			w.judgeObstacles(nil, c)
		}
	})
	each(j, j.Missions, (*worker).judgeMission)
	each(j, j.Stays, (*worker).judgeStay)
	each(j, j.forkedClearances, (*worker).judgeForkedClearance)
	j.judgeQueries(slices.Concat(j.Queries, j.forkedQueries))
	j.judgeStreams()
	j.countCalls()
}

func (j *judge) build() {
	j.gatherFlights()
	for _, f := range j.flights {
		f.gatherDetours()
	}
	j.gatherAnswers()
	j.gatherSightings()
	each(j, j.flights, func(_ *worker, f *flight) { j.resolve(f) })
	if len(j.Calls) > 0 {
		j.epoch = j.Calls[0].Sent
	}
	for _, f := range j.flights {
		for _, s := range f.states {
			if s.plan != nil {
				s.number, s.stamp = int32(len(j.states)), j.volumes
				j.states, j.volumes = append(j.states, s), j.volumes+int32(len(s.plan.all))
			}
		}
	}
	j.buildTrees()
	each(j, j.states, func(_ *worker, s *state) {
		for _, seen := range j.sightedAs[s] {
			if _, ok := s.plan.locate(seen.Pieces, s.delay); !ok {
				j.broke(Volumes, "token %s was shown with a volume that is not in its plan: %v", s.token, s.flight.later(s.firstSeen))
			}
		}
	})
	for i := range j.sights {
		if s := j.sights[i].state; s != nil && s.plan != nil {
			j.sights[i].volumes, _ = s.plan.locate(j.Sightings[i].Pieces, s.delay)
		}
	}
}

func (j *judge) buildTrees() {
	// Lives are cut to the run, or the unbounded ones would decide every split.
	run := span{forever, always}
	for _, s := range j.states {
		run = span{min(run.from, s.firstSeen), max(run.to, s.lastSeen, s.earliest)}
	}
	j.run = run
	items := make([]item, j.volumes)
	each(j, j.states, func(_ *worker, s *state) {
		for i, v := range s.plan.all {
			flown := span{v.Start + s.delay, v.End + s.delay + s.window}
			items[int(s.stamp)+i] = item{j.box(v, flown, span{s.earliest, max(s.earliest, s.gone)}), s.number, int32(i)}
		}
	})
	var urgent []item
	for i := range items {
		if j.states[items[i].state].priority > 0 {
			urgent = append(urgent, items[i])
		}
	}
	j.all, j.urgent = newTree(items), newTree(urgent)
}

func (j *judge) box(s solid, flown, during span) box {
	cut := func(t int64) int64 { return max(j.run.from, min(j.run.to, t)) }
	return boxAround(s, flown, span{cut(during.from), cut(during.to)}, j.epoch)
}

func (j *judge) countCalls() {
	r := &j.report
	for _, c := range j.Calls {
		switch {
		case c.Verb == verbGet:
			r.Reads++
		case c.Verb == verbCheck:
			r.Queries++
		case c.unknown():
			r.Writes, r.Unknown = r.Writes+1, r.Unknown+1
		case c.Status == http.StatusConflict:
			r.Writes, r.Refusals = r.Writes+1, r.Refusals+1
		default:
			r.Writes++
		}
	}
}

func (j *judge) tally(change func(*Report)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	change(&j.report)
}

// broke counts a violation. It formats only the first few of each rule.
func (j *judge) broke(rule Rule, format string, args ...any) {
	j.tally(func(r *Report) {
		if r.Broken == nil {
			r.Broken = map[Rule]int{}
		}
		if r.Broken[rule]++; r.Broken[rule] <= violationsPerRule {
			r.Violations = append(r.Violations, Violation{rule, fmt.Sprintf(format, args...)})
		}
	})
}

// worker is one goroutine's scratch space.
type worker struct {
	*judge
	probe probe
	again bool // another share counts the flight that is being judged

	// A mark equals turn if the answer being judged showed that volume or flight.
	turn                     uint32
	volumeMarks, flightMarks []uint32
	shownStates              []*state // by flight
}

func (w *worker) tally(change func(*Report)) {
	if !w.again {
		w.judge.tally(change)
	}
}

// each visits a list on all cores.
func each[T any](j *judge, list []T, visit func(*worker, T)) {
	onAllCores(len(list), func() func(int) {
		w := &worker{judge: j}
		return func(i int) { visit(w, list[i]) }
	})
}

// onAllCores visits each number below count. Each core makes a visitor of its own.
func onAllCores(count int, newVisitor func() func(int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			visit := newVisitor()
			for i := int(next.Add(1)); i <= count; i = int(next.Add(1)) {
				visit(i - 1)
			}
		})
	}
	workers.Wait()
}

// lazy is text that is built only if it is printed.
type lazy func() string

func (l lazy) String() string { return l() }

func (f *flight) later(until int64) lazy { return func() string { return f.story(until) } }

func (s span) String() string { return clock(s.from) + " to " + clock(s.to) }

func (c *call) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%v %v at %s", c.span(), c.Verb, c.Node)
	if c.Ask != nil {
		fmt.Fprintf(&b, " body %04x", uint16(c.Ask.Body))
	}
	if c.IfMatch != "" {
		fmt.Fprintf(&b, " if-match %s", c.IfMatch)
	}
	fmt.Fprintf(&b, ": %d", c.Status)
	if c.Got != nil {
		fmt.Fprintf(&b, " %s %s", c.Got.State, c.Got.Token)
	}
	if c.Obstacles != nil {
		fmt.Fprintf(&b, " %s, %d conflicts, %d missed", c.Obstacles.Code, len(c.Obstacles.Conflicts), len(c.Obstacles.Missed))
	}
	return b.String()
}
