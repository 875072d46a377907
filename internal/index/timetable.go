package index

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/internal/geo"
)

const (
	// busyCuts is how many volumes must stand in the way of one for its place to get a timetable.
	busyCuts      = 8
	maxTimetables = 64
	// rushMarks is how lately a place must have been booked to count as rushed.
	rushMarks = 32
	// timetableLife is how long one is kept unused. It holds on to plans that have left.
	timetableLife = 2 * second
)

// timetable lists volumes that hold one spot, such as a busy pad. A window for
// another that holds it steps over them with no search and no geometry.
//
// It is only what earlier sweeps happened to find. Whatever it lacks is searched
// for, and whatever it has is checked to be there still, so no verdict depends on it.
type timetable struct {
	spot   geo.Spot
	usedAt atomic.Int64  // steady time
	grewAt atomic.Uint64 // when the latest booking entered the sky

	mu       sync.Mutex
	bookings []booking // by start; what a reader has been given never changes
}

type booking struct {
	slot             *slot
	start, end       int64
	floorM, ceilingM float64
}

func byStart(a, b booking) int { return cmp.Compare(a.start, b.start) }

func (t *timetable) read() []booking {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.bookings
}

// add books those of the volumes that hold the spot, and drops some that had left by mark.
func (t *timetable) add(volumes []candidate, mark uint64) {
	var fresh []booking
	for _, c := range volumes {
		if c.slot.plan.Holds(c.volume, &t.spot) {
			b := booking{slot: c.slot}
			b.start, b.end = c.slot.plan.Times(c.volume)
			b.floorM, b.ceilingM = c.slot.plan.Altitudes(c.volume)
			fresh = append(fresh, b)
			t.grewAt.Store(max(t.grewAt.Load(), c.slot.born))
		}
	}
	slices.SortFunc(fresh, byStart)
	t.mu.Lock()
	defer t.mu.Unlock()
	old := t.bookings
	fresh = slices.DeleteFunc(slices.Compact(fresh), func(b booking) bool {
		at, _ := slices.BinarySearchFunc(old, b, byStart)
		for at < len(old) && old[at].start == b.start && old[at] != b {
			at++
		}
		return at < len(old) && old[at] == b
	})
	if len(fresh) == 0 || len(old)+len(fresh) <= cap(old) && (len(old) == 0 || old[len(old)-1].start <= fresh[0].start) {
		t.bookings = append(t.bookings, fresh...)
		return
	}
	merged := make([]booking, 0, (len(old)+len(fresh))*5/4+busyCuts)
	for _, b := range old {
		for ; len(fresh) > 0 && fresh[0].start < b.start; fresh = fresh[1:] {
			merged = append(merged, fresh[0])
		}
		if b.slot.liveAt(mark) {
			merged = append(merged, b)
		}
	}
	merged = append(merged, fresh...)
	t.bookings = merged
}

// timetables are those of the places where windows have lately been swept.
type timetables struct {
	mu   sync.Mutex
	list []*timetable // oldest first; what a reader has been given never changes
}

func (ts *timetables) read() []*timetable {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.list
}

// timetableOf returns the fullest timetable whose spot volume i of p holds, if any, and its bookings.
func timetableOf(tables []*timetable, p *geo.Plan, i int) (fullest *timetable, bookings []booking) {
	for _, t := range tables {
		if !p.Holds(i, &t.spot) {
			continue
		}
		if b := t.read(); fullest == nil || len(b) > len(bookings) {
			fullest, bookings = t, b
		}
	}
	return fullest, bookings
}

// rushed reports whether a small plan wants a place that others are booking one after another.
func (s *state) rushed(p *geo.Plan) bool {
	if isLarge(p) {
		return false
	}
	mark := s.sky.mark.Load()
	for _, t := range s.timetables.read() {
		for i := 0; i < p.Len() && t.grewAt.Load()+rushMarks > mark; i++ {
			if p.Holds(i, &t.spot) {
				return true
			}
		}
	}
	return false
}

// note records what a search found in the way of volume i of p.
func (s *state) note(p *geo.Plan, i int, found []candidate, mark uint64) {
	ts := &s.timetables
	t, _ := timetableOf(ts.read(), p, i)
	if t == nil && len(found) >= busyCuts {
		spot := p.Middle(i)
		holds := func(c candidate) bool { return c.slot.plan.Holds(c.volume, &spot) }
		if p.Holds(i, &spot) && len(slices.DeleteFunc(slices.Clone(found[:busyCuts]), holds)) <= busyCuts/2 {
			t = &timetable{spot: spot}
			t.usedAt.Store(s.shownSteady.Load())
			ts.mu.Lock()
			ts.list = append(slices.Clip(ts.list[max(0, len(ts.list)+1-maxTimetables):]), t)
			ts.mu.Unlock()
		}
	}
	if t != nil {
		t.add(found, mark)
	}
}

func (ts *timetables) age(steady int64) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.list = slices.DeleteFunc(slices.Clone(ts.list), func(t *timetable) bool { return t.usedAt.Load()+timetableLife < steady })
}
