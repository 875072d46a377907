package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/space"
)

// A survey finds what a plan overlaps, at its earliest clear delay. search makes it without stopping
// the index, and catchUp compares it with the plans that have come or gone since.
//
// A meter pays for all of it. A verdict's survey has a replicated meter, which counts alike at every
// node. Once up to date, it has spent at least what a fresh search would: budget.go relies on that.
// A read has a local meter, which only stops it at its deadline.

// Whatever here concerns holds is for replaying format 3: see editions_holds.go. Places are in no survey's hits.

// hitWork is what an overlapped entry costs to list and judge.
const hitWork = 300

// purpose says which entries a survey looks for.
type purpose uint8

const (
	forFiling   purpose = iota // all that may refuse the plan, or whose token it needs
	forStanding                // the same, less its own priority, which a plan in force overlaps only if that is Shared
	forListing                 // every entry, and no claim or hold
	forClosures                // restrictions alone
	forFlights                 // the flights of the provider that this copy serves
)

// request is what a survey is asked.
type request struct {
	purpose purpose
	// self is the entry that the plan belongs to. It, its hazards and the restrictions that admit it are passed over.
	self    ID
	asked   *geo.Plan
	rivalry rivalry
	// from and window are the least and the greatest delay to try. If window is not greater, only from is tried.
	from, window int64
	// begun is pool time if a plan with a window has begun by then, and otherwise 0. No overlap that is over by then postpones it.
	begun int64
}

// begunBy returns a request's begun, for some plans with a window.
func (s *state) begunBy(plans ...*geo.Plan) int64 {
	now := s.shownNow.Load()
	for _, p := range plans {
		if start, _ := p.Span(); start < now && !s.former.Load() {
			return now
		}
	}
	return 0
}

// past is the time up to which a sweep overlooks overlaps.
func (r *request) past() int64 { return cmp.Or(r.begun, geo.Always) }

// concerns reports whether the survey must look at e. The answer stays the same while e keeps its slot.
func (r *request) concerns(e *Entry) bool {
	switch {
	case r.purpose == forClosures && e.Kind != Restriction:
		return false
	case e.Kind == claim:
		return r.purpose != forListing && (e.Priority > r.rivalry.priority || r.rivalry.legacy != nil)
	case r.purpose == forStanding && e.Kind == Reservation && e.Priority == r.rivalry.priority && !e.Shared, e.Admits(r.self),
		r.purpose == forListing && e.isHold(), e.yieldsTo(r.rivalry.priority):
		return false
	}
	return r.self == ID{} || e.ID != r.self && e.Flight != r.self
}

type survey struct {
	request
	// s, lastMove and meter are those of the last search. Nothing below holds once the meter is over.
	s        *state
	lastMove uint64
	meter    *geo.Meter
	// first is the plan at the delay from, and shape is the plan at delay.
	first, shape *shape
	delay        int64
	// full says that no delay is clear. The delay is then from.
	full  bool
	swept sweep
	// hits are the slots that had arrived by lastMove and overlap shape. at finds the latest of them in that list.
	hits   []hit
	at     map[*slot]int
	keeper *keeper
	// skip is how far past from the pad is known to be blocked. The ordered step sets it: see solid.go.
	skip int64
	// barred is the delay below which drones' places or a closed region block the plan: see placeTest.bar.
	barred int64
	// barredLater are further delays, in order of their starts, that bring a volume which is over back onto a place, or meet a closure.
	barredLater []delays
	// pads is what padsNear last found.
	pads knownPads
}

// hit is an entry that a plan overlaps.
type hit struct {
	id   ID
	slot *slot
	// until is when the plan stops overlapping it.
	until int64
	// keeping says whether a flying drone may keep this overlap: see overlap_kept.go.
	keeping keeping
}

// search makes the survey afresh, on the sky as far as that has settled.
func (v *survey) search(s *state, m *geo.Meter) *survey {
	v.s, v.lastMove, v.meter, v.full, v.swept = s, s.sky.lastMove.Load(), m, false, sweep{}
	if !m.Spend(space.ShapeWork * v.asked.Len()) {
		return v
	}
	if v.skip > 0 && v.advance() {
		return v
	}
	q := s.searcher()
	v.find(q, v.from, v.firstShape())
	q.release()
	v.postpone()
	return v
}

// postpone moves a survey that is blocked at its least delay to the earliest that is clear, and reports whether it did.
func (v *survey) postpone() bool {
	return v.window > v.from && !v.full && !v.meter.Over() && v.blocked(v.hits) && v.advance()
}

// advance is postpone for a survey that is known to be blocked.
func (v *survey) advance() bool {
	q := v.s.searcher()
	defer q.release()
	delay, found := v.sweep(q)
	v.full = !found
	if found && v.meter.Spend(space.ShapeWork*v.asked.Len()) {
		v.find(q, delay, newShape(v.asked.Shift(delay)))
	}
	return found
}

func (v *survey) firstShape() *shape {
	if v.first == nil {
		v.first = newShape(v.asked.Shift(v.from))
	}
	return v.first
}

// find lists the hits of the plan at one delay, whose shape is sh.
func (v *survey) find(q *searcher, delay int64, sh *shape) {
	v.delay, v.shape, v.hits, v.at, v.keeper = delay, sh, nil, nil, nil
	among := &v.s.sky.index
	if v.purpose == forClosures || v.purpose == forStanding && v.rivalry.priority == 0 {
		among = &v.s.sky.ranked
	} else if v.purpose == forFlights {
		among = &v.s.sky.flights
	}
	q.Seek(among, sh.Plan, v.meter, func(c space.Candidate[*slot]) {
		if c.Value.born <= v.lastMove {
			v.meet(c.Value, int(c.Sought), int(c.Leader))
		}
	})
}

// meet adds a slot to the hits if volume i of the plan overlaps its volume j. Each stands for
// its stack, which is all the volumes of its plan with that outline.
func (v *survey) meet(t *slot, i, j int) {
	e, plan := t.entry.Load(), v.shape.Plan
	if !v.concerns(e) || v.staysOnItsPad(e, i) {
		return
	}
	if !v.meter.Replicated() { // What this saves depends on the order of the candidates.
		if k, seen := v.at[t]; seen && min(plan.StackExtent(i).End, t.plan.StackExtent(j).End) <= v.hits[k].until {
			return
		}
	}
	until, overlap := v.meter.StacksOverlap(plan, i, t.plan, j)
	if !overlap {
		return
	}
	if k, seen := v.at[t]; seen {
		v.hits[k].until = max(v.hits[k].until, until)
		return
	}
	h := hit{id: e.ID, slot: t, until: until}
	if v.meter.Spend(hitWork) && v.rivalry.blocks(e) && v.rivalry.mayKeep(e) {
		if v.keeper == nil {
			v.keeper = newKeeper(v.rivalry.booked, v.shape, v.rivalry.former)
		}
		h.keeping = v.keeper.keeps(t.plan, v.meter)
	}
	if v.at == nil {
		v.at = map[*slot]int{}
	}
	v.at[t], v.hits = len(v.hits), append(v.hits, h)
}

// meetWhole is meet for every volume of a plan that has arrived since the search.
func (v *survey) meetWhole(a arrival) {
	v.at = nil
	v.shape.Pairs(a.shape, 0, v.meter, func(i, j int) bool {
		v.meet(a.slot, i, j)
		return true
	})
}

// catchUp takes in the moves since the survey was made. It returns false if the survey must be
// made again: the meter is over, the moves are forgotten, or they may change the delay.
func (v *survey) catchUp() bool {
	if v.meter.Over() {
		return false
	}
	var room [32]arrival
	longer := max(0, v.swept.to-v.from)
	arrivals, now, known := v.s.since(room[:0], v.lastMove, v.first.Bounds().Longer(longer), v.meter.Replicated())
	v.lastMove = now.lastMove
	// A hold that the plan may displace or keep proves nothing: what caused the sweep may have gone.
	doubted := func(t *slot) bool {
		return !t.liveAt(v.lastMove) || (v.rivalry.priority > 0 || v.rivalry.booked != nil) && t.entry.Load().isHold()
	}
	if !known || slices.ContainsFunc(v.swept.witnesses, doubted) {
		return false
	}
	v.hits = slices.DeleteFunc(v.hits, func(h hit) bool { return !h.slot.liveAt(v.lastMove) })
	for _, a := range arrivals {
		if v.purpose == forFlights && !a.slot.entry.Load().IsFlightOf(v.s.sky.provider) {
			continue
		}
		if longer > 0 && v.meter.Replicated() {
			// A plan that the sweep might have met may change its course, and so its cost.
			v.meter.Spend((v.swept.searches + 2*v.first.Runs()) * a.shape.Stacks * space.VolumeWork)
			if !v.first.Pairs(a.shape, longer, v.meter, func(int, int) bool { return false }) {
				return false
			}
			continue
		}
		before := len(v.hits)
		v.meetWhole(a)
		if v.window > v.from && !v.full && v.blocked(v.hits[before:]) {
			return false
		}
	}
	return !v.meter.Over()
}

// read makes the survey under a local meter. In the ordered step nothing moves
// meanwhile, so it is exact. Elsewhere it settles for the last search if the sky keeps changing.
func (v *survey) read(s *state, m *geo.Meter) *survey {
	for tries := 1; !v.search(s, m).catchUp() && tries < 4 && !m.Over(); tries++ {
		s.sky.settle()
	}
	return v
}

// blocked errs towards yes for a survey with no window, which does not know what is past.
func (v *survey) blocked(hits []hit) bool {
	return v.delay < v.barred || slices.ContainsFunc(hits, func(h hit) bool {
		e := h.slot.entry.Load()
		passed := e.isHold() && h.keeping.keptAfter(v.past()) || v.window > v.from && v.displaces(e, v.past())
		return h.until > v.past() && v.rivalry.blocks(e) && !passed
	})
}

func byID(a, b hit) int {
	if a.id == b.id {
		return a.slot.compare(b.slot)
	}
	return a.id.Compare(b.id)
}

// compare orders slots by ID. Nothing stops an entry from taking the ID of a hold.
func (t *slot) compare(other *slot) int {
	a, b := t.entry.Load(), other.entry.Load()
	return cmp.Or(a.ID.Compare(b.ID), cmp.Compare(a.Drawing, b.Drawing))
}

// overlapped returns the hits that last beyond a time, by ID, less the claims and the holds that it displaces. It
// reports whether a claim defers the plan.
func (v *survey) overlapped(after int64) (hits []hit, deferred bool) {
	slices.SortFunc(v.hits, byID)
	hits = slices.Grow(hits, len(v.hits))
	for _, h := range v.hits {
		if e := h.slot.entry.Load(); e.Kind == claim {
			deferred = deferred || e.Priority > v.rivalry.priority
		} else if h.until > after && !v.displaces(e, v.s.shownNow.Load()) {
			hits = append(hits, h)
		}
	}
	return hits, deferred
}

// entries returns the entries of the hits that overlapped gives, less the holds.
func (v *survey) entries(after int64) []*Entry {
	hits, _ := v.overlapped(after)
	return entriesOf(hits)
}

func entriesOf(hits []hit) []*Entry {
	entries := make([]*Entry, 0, len(hits))
	for _, h := range hits {
		if e := h.slot.entry.Load(); !e.isHold() {
			entries = append(entries, e)
		}
	}
	return entries
}
