package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/geo"
)

// maxWindowSearches bounds the searches that one window can cost. Whatever
// blocks a volume does so for at least that volume's own duration, so a window
// falls into at most window / shortest duration gaps, and each gap is searched
// once for each volume.
const maxWindowSearches = 1 << 21

func shortest(p *geo.Plan) int64 {
	least := geo.Forever
	for i := range p.Len() {
		start, end := p.Times(i)
		least = min(least, end-start)
	}
	return least
}

// LongestWindow is the longest Window that a commit of p may carry.
func LongestWindow(p *geo.Plan) int64 {
	return min(MaxWindow, min(shortest(p), MaxWindow)*int64(maxWindowSearches/p.Len()))
}

// delays is a half-open range of delays.
type delays struct{ from, to int64 }

// witness is a slot that blocks some delays, none of them before from.
type witness struct {
	slot *slot
	from int64
}

// obstacle is a candidate, and the delays that it blocks if it overlaps in space.
type obstacle struct {
	candidate
	delays
}

// sweeper is one sweep of a survey's window.
type sweeper struct {
	*survey
	q *searcher
	// bookings are those of the fullest timetable on the way, which volume booked holds.
	bookings []booking
	booked   int

	obstacles []obstacle
	found     map[int][]candidate // the witnesses that searches gave, by the volume that they block
}

// sweep finds the earliest clear delay that is not before from. It takes ever
// longer stretches of what a timetable leaves of the window, and lets each volume
// cut what it must out of what the others left. At a busy pad one volume cuts
// everything, and the others are never searched.
func (v *survey) sweep(q *searcher, from int64) {
	w := sweeper{survey: v, q: q, found: map[int][]candidate{}}
	w.consult()
	v.delay, v.full = w.earliest(from)
	for i, found := range w.found {
		v.s.note(v.asked, i, found, v.mark)
	}
}

func (w *sweeper) consult() {
	tables := w.s.timetables.read()
	for i := 0; i < w.asked.Len() && len(tables) > 0; i++ {
		if t, bookings := timetableOf(tables, w.asked, i); len(bookings) > len(w.bookings) {
			t.usedAt.Store(w.s.shownSteady.Load())
			w.bookings, w.booked = bookings, i
		}
	}
}

func (w *sweeper) earliest(from int64) (delay int64, full bool) {
	var gaps, left []delays
	n, first := w.asked.Len(), w.booked
	for stretch := min(shortest(w.asked), MaxWindow); from <= w.window; stretch *= 4 {
		gaps, from = w.unbooked(gaps[:0], from, stretch)
		for k := 0; k < n && len(gaps) > 0; k++ {
			i := (first + k) % n
			left = w.cut(left[:0], i, gaps)
			if gaps, left = left, gaps; len(gaps) == 0 {
				first = i
			}
		}
		if len(gaps) > 0 {
			return gaps[0].from, false
		}
	}
	return 0, true
}

// unbooked appends the first delays, stretch of them in all, that are not before
// from and that no booking blocks. It returns the delay at which it stopped.
func (w *sweeper) unbooked(dst []delays, from, stretch int64) ([]delays, int64) {
	start, end := w.asked.Times(w.booked)
	floorM, ceilingM := w.asked.Altitudes(w.booked)
	at, _ := slices.BinarySearchFunc(w.bookings, booking{start: start + from + 1}, byStart)
	ahead := w.bookings[max(0, at-1):]
	for k := range ahead {
		b := &ahead[k]
		blocked := delays{max(from, b.start-end+1), b.end - start}
		if blocked.from > w.window || blocked.from-from >= stretch {
			break
		}
		if blocked.to <= from || b.floorM >= ceilingM || floorM >= b.ceilingM || !b.slot.liveAt(w.mark) || !w.blockedBy(b.slot) {
			continue
		}
		if blocked.from > from {
			dst, stretch = append(dst, delays{from, blocked.from}), stretch-(blocked.from-from)
		}
		if len(w.witnesses) == cap(w.witnesses) {
			w.witnesses = slices.Grow(w.witnesses, min(len(ahead)-k, 4*len(w.witnesses)+256))
		}
		w.witnesses, from = append(w.witnesses, witness{b.slot, blocked.from}), blocked.to
	}
	if from > w.window {
		return dst, from
	}
	to := min(from+stretch, w.window+1)
	return append(dst, delays{from, to}), to
}

func (r *request) blockedBy(t *slot) bool {
	e := t.entry.Load()
	return r.concerns(e) && r.blocks(e)
}

// cut appends the parts of gaps in which volume i is clear. Gaps so close that
// the volume would span them share one search.
func (w *sweeper) cut(dst []delays, i int, gaps []delays) []delays {
	start, end := w.asked.Times(i)
	for len(gaps) > 0 {
		n := 1
		for n < len(gaps) && gaps[n].from-gaps[n-1].to <= 2*(end-start) {
			n++
		}
		w.obstacles = w.obstacles[:0]
		w.q.each(w.asked, i, start+gaps[0].from, end+gaps[n-1].to-1, func(c candidate) bool {
			begins, ends := c.slot.plan.Times(c.volume)
			w.obstacles = append(w.obstacles, obstacle{c, delays{begins - end + 1, ends - start}})
			return true
		})
		slices.SortFunc(w.obstacles, func(a, b obstacle) int { return cmp.Compare(a.from, b.from) })
		dst, gaps = w.cutObstacles(dst, i, gaps[:n]), gaps[n:]
	}
	return dst
}

// cutObstacles uses up gaps.
func (w *sweeper) cutObstacles(dst []delays, i int, gaps []delays) []delays {
	found := w.found[i]
	for _, o := range w.obstacles {
		for len(gaps) > 0 && gaps[0].to <= o.from {
			dst, gaps = append(dst, gaps[0]), gaps[1:]
		}
		if len(gaps) == 0 {
			break
		}
		from := gaps[0].from
		if o.to <= from || !w.blockedBy(o.slot) || !geo.OverlapInSpace(w.asked, i, o.slot.plan, o.volume) {
			continue
		}
		w.witnesses, found = append(w.witnesses, witness{o.slot, max(o.from, from)}), append(found, o.candidate)
		if o.from > from {
			dst = append(dst, delays{from, o.from})
		}
		for len(gaps) > 0 && gaps[0].to <= o.to {
			gaps = gaps[1:]
		}
		if len(gaps) > 0 {
			gaps[0].from = max(gaps[0].from, o.to)
		}
	}
	if len(found) > 0 {
		w.found[i] = found
	}
	return append(dst, gaps...)
}

// recallWitnesses drops those that have left. It returns the delay before which
// the rest still block everything, and whether that is as far as it was.
func (v *survey) recallWitnesses() (proved int64, holds bool) {
	needed := v.delay
	if v.full {
		needed = v.window + 1
	}
	proved = needed
	v.witnesses = slices.DeleteFunc(v.witnesses, func(w witness) bool {
		if w.slot.liveAt(v.mark) {
			return false
		}
		proved = min(proved, w.from)
		return true
	})
	return proved, proved == needed
}
