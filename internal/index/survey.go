package index

import (
	"slices"

	"github.com/airpact/airpact/internal/geo"
)

// request is what a survey is asked.
type request struct {
	// self is the entry that the plan belongs to. It and its hazards are passed over.
	self   ID
	asked  *geo.Plan
	window int64
	// blocks is needed only with a window. Its answer for a slot must never change.
	blocks func(*Entry) bool
	// limit is the number of overlapping pairs past which the search may stop.
	limit int
}

// survey is what a plan overlaps, at its earliest clear delay, as of a mark.
// It is made without stopping the index, and made exact by refresh.
type survey struct {
	request
	s    *state
	mark uint64
	// delay is zero if full. Every earlier delay, or if full every one, is blocked by a witness.
	delay     int64
	full      bool
	witnesses []witness
	shape     *shape // of the plan at that delay
	// hits are the slots born by mark that overlap the plan, in pairs pairs of
	// volumes. There may be others only if partial.
	hits    []hit
	pairs   int
	partial bool
}

type hit struct {
	slot  *slot
	pairs int
	// until is when the last of those pairs stops overlapping.
	until int64
}

// add counts the overlap of volume i of p with the slot's volume j.
func (h *hit) add(p *geo.Plan, i, j int) {
	_, end := p.Times(i)
	_, ends := h.slot.plan.Times(j)
	h.pairs, h.until = h.pairs+1, max(h.until, min(end, ends))
}

func (s *state) survey(r request) *survey {
	v := &survey{request: r, s: s}
	v.search(0)
	return v
}

func (r *request) concerns(e *Entry) bool {
	return r.self == ID{} || e.Kind == claim || e.ID != r.self && e.Flight != r.self
}

// search looks at the whole sky, given that every delay before from is blocked.
func (v *survey) search(from int64) {
	v.mark = v.s.sky.mark.Load()
	q := v.s.searcher()
	defer q.release()
	before := v.delay
	if v.window > 0 {
		v.sweep(q, from)
	}
	if v.shape == nil || v.delay != before {
		v.shape = newShape(v.asked.Shift(v.delay))
	}
	v.find(q)
}

func (v *survey) find(q *searcher) {
	v.hits, v.pairs, v.partial = nil, 0, false
	plan, at := v.shape.plan, map[*slot]int{}
	v.partial = !q.eachOf(plan, 0, func(i int, c candidate) bool {
		if c.slot.born > v.mark || !v.concerns(c.slot.entry.Load()) || !geo.Overlap(plan, i, c.slot.plan, c.volume) {
			return true
		}
		if _, ok := at[c.slot]; !ok {
			at[c.slot] = len(v.hits)
			v.hits = append(v.hits, hit{slot: c.slot})
		}
		v.hits[at[c.slot]].add(plan, i, c.volume)
		v.pairs++
		return v.pairs <= v.limit
	})
}

// refresh brings the survey up to the present state s. In the ordered step
// nothing moves meanwhile, so it searches again at most twice and is then exact.
// Elsewhere it settles for the last search if the sky keeps changing.
func (v *survey) refresh(s *state) {
	if v.s != s {
		v.s, v.witnesses = s, nil
		v.search(0)
	}
	for range 4 {
		from, holds := v.catchUp()
		if holds {
			return
		}
		s.sky.settle()
		v.search(from)
	}
}

// catchUp moves the survey to the present mark. If it no longer holds there,
// it returns the delay from which to search again.
func (v *survey) catchUp() (from int64, holds bool) {
	var room [32]arrival
	arrivals, now, known := v.s.since(room[:0], v.mark, &v.shape.nodes[1])
	v.mark = now.mark

	if from, holds = v.recallWitnesses(); !holds || !known {
		return from, false
	}
	v.hits = slices.DeleteFunc(v.hits, func(h hit) bool {
		if h.slot.liveAt(v.mark) {
			return false
		}
		v.pairs -= h.pairs
		return true
	})
	taken := v.window > 0 && !v.full && v.blocked(v.hits)
	for k := 0; k < len(arrivals) && !taken; k++ {
		if a, known := arrivals[k], len(v.hits); v.concerns(a.slot.entry.Load()) {
			v.meet(a)
			taken = v.window > 0 && !v.full && v.blocked(v.hits[known:])
		}
	}
	return from, !taken && (!v.partial || v.pairs > v.limit)
}

func (v *survey) meet(a arrival) {
	h := hit{slot: a.slot}
	stopped := !v.shape.pairs(a.shape, func(i, j int) bool {
		h.add(v.shape.plan, i, j)
		return v.pairs+h.pairs <= v.limit
	})
	if h.pairs > 0 {
		v.hits, v.pairs, v.partial = append(v.hits, h), v.pairs+h.pairs, v.partial || stopped
	}
}

func (v *survey) blocked(hits []hit) bool {
	return slices.ContainsFunc(hits, func(h hit) bool { return v.blocks(h.slot.entry.Load()) })
}

// entries returns what the plan overlaps, claims included, sorted by ID.
func (v *survey) entries() []*Entry { return v.entriesAfter(geo.Always) }

// entriesAfter leaves out the entries that the plan overlaps only until a time.
func (v *survey) entriesAfter(time int64) []*Entry {
	entries := make([]*Entry, 0, len(v.hits))
	for _, h := range v.hits {
		if h.until > time {
			entries = append(entries, h.slot.entry.Load())
		}
	}
	slices.SortFunc(entries, func(a, b *Entry) int { return a.ID.Compare(b.ID) })
	return entries
}
