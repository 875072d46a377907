package check

import (
	"cmp"
	"fmt"
	"slices"
)

const queriesPerTask = 1000

// placedQuery says where a query is kept, and what part of the sky it asks about.
type placedQuery struct {
	patch         uint64
	chunk, offset uint32
}

// patchOf numbers patches of about 2 km and 20 minutes.
func patchOf(area *volume) (patch uint64) {
	const perDegree, lasts = 50, 1200e6
	for _, degrees := range area.Outline[:min(2, len(area.Outline))] {
		patch = patch<<16 | uint64(uint16(int64((degrees+180)*perDegree)))
	}
	return patch<<32 | uint64(uint32(area.Start/lasts))
}

// judgeQueries takes them patch by patch. In the order in which they were asked, most of the time goes in waiting for memory.
func (j *judge) judgeQueries(chunks [][]byte) {
	byChunk := make([][]placedQuery, len(chunks))
	onAllCores(len(chunks), func() func(int) {
		var q query
		return func(i int) {
			for rest := chunks[i]; len(rest) > 0; {
				offset := len(chunks[i]) - len(rest)
				rest = q.readFrom(rest)
				byChunk[i] = append(byChunk[i], placedQuery{patchOf(&q.area), uint32(i), uint32(offset)})
			}
		}
	})
	all := slices.Concat(byChunk...)
	slices.SortFunc(all, func(a, b placedQuery) int { return cmp.Compare(a.patch, b.patch) })
	each(j, slices.Collect(slices.Chunk(all, queriesPerTask)), func(w *worker, task []placedQuery) {
		var q query
		for _, at := range task {
			q.readFrom(chunks[at.chunk][at.offset:])
			w.judgeQuery(&q)
		}
		j.tally(func(r *Report) { r.Queries += len(task) })
	})
}

func (w *worker) judgeQuery(q *query) {
	during, node := span{q.sent, q.done}, w.Callers[q.caller].Node
	what := lazy(func() string { return fmt.Sprintf("the query of %v at %s", during, node) })
	if within(w.options.Isolated, node, during) {
		w.broke(NoGuessing, "%v was answered with no majority", what)
	}
	if w.volumeMarks == nil {
		w.volumeMarks, w.flightMarks = make([]uint32, w.volumes), make([]uint32, len(w.flights))
		w.shownStates = make([]*state, len(w.flights))
	}
	w.turn++
	w.probe.aim(newSolid(&q.area, w.probe.points[:0]))
	for _, n := range q.seen {
		w.judgeShown(&w.sights[n], during, what)
	}
	if !q.partial {
		w.judgeUnshown(during, what)
	}
}

// judgeShown checks that what a query showed was current and in its area.
func (w *worker) judgeShown(seen *sight, during span, what lazy) {
	s := seen.state
	if s == nil && w.forked(during) { // It is no evidence, so its volumes have not been located.
		e := w.Entries[seen.entry]
		if f := w.byReservation[e.ID]; f != nil {
			w.flightMarks[f.number], w.shownStates[f.number] = w.turn, nil
		}
		if known := w.byToken[e.Token]; known != nil && e.Kind == kindReservation && !w.differs(known.flight, during) {
			w.judgeFresh(known, during, what)
		}
	}
	if s == nil || w.differs(s.flight, during) {
		return
	}
	w.judgeFresh(s, during, what)
	if w.flightMarks[s.flight.number] == w.turn {
		w.broke(Phantom, "%v showed twice %v", what, s.flight.later(during.to))
	}
	w.flightMarks[s.flight.number], w.shownStates[s.flight.number] = w.turn, s
	if seen.volumes != nil && len(seen.volumes) == 0 {
		w.broke(Volumes, "%v showed no volume of %v", what, s.flight.later(during.to))
	}
	for _, i := range seen.volumes {
		w.volumeMarks[s.stamp+i] = w.turn
		if w.probe.meets(s.plan.all[i], s.delay) == apart {
			w.broke(Volumes, "%v showed volume %d, which is outside its area, of %v", what, i, s.flight.later(during.to))
		}
	}
}

func (j *judge) judgeFresh(s *state, during span, what fmt.Stringer) {
	if s.gone < during.from {
		j.broke(Fresh, "%v showed token %s, which was gone by %s, of %v", what, s.token, clock(s.gone), s.flight.later(during.to))
	}
}

// judgeUnshown checks that a query left out nothing in its area.
func (w *worker) judgeUnshown(during span, what lazy) {
	area := w.box(w.probe.solid, span{w.probe.Start, w.probe.End}, during)
	w.all.search(&area, func(it *item) {
		s := w.states[it.state]
		if w.volumeMarks[s.stamp+it.volume] == w.turn || s.ghost || !s.possible(during) || w.differs(s.flight, during) {
			return
		}
		f := s.flight
		listed := w.flightMarks[f.number] == w.turn
		if listed && w.shownStates[f.number] != s || w.probe.meets(s.plan.all[it.volume], s.delay) != overlapping {
			return
		}
		if listed {
			w.broke(Volumes, "%v left out volume %d of %v", what, it.volume, f.later(during.to))
		} else if f.throughout(during, func(s *state) bool { return w.probe.meetsAny(s) == overlapping }) {
			w.broke(w.ruleForMissing(f, during), "%v left out %v", what, f.later(during.to))
			w.flightMarks[f.number], w.shownStates[f.number] = w.turn, nil
		}
	})
}

func (p *probe) meetsAny(s *state) contact {
	result := apart
	for _, v := range s.plan.all {
		if result = max(result, p.meets(v, s.delay)); result == overlapping {
			break
		}
	}
	return result
}

// ruleForMissing names the promise that an answer broke by ignoring a flight.
func (j *judge) ruleForMissing(f *flight, during span) Rule {
	if within(j.options.Down, f.provider, during) {
		return Outlives
	}
	for _, s := range f.states {
		if s.version() && s.lastSeen > during.to {
			return Visible
		}
	}
	return Durable
}
