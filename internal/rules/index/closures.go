package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A closure leaves granted reservations alone, so a new plan may keep what the old one holds in
// a closed region. A drone in the air cannot wait for the region to open. If its present flight
// touches the region, or it has strayed there, it may go anywhere there, for as long as it flies on without a break.
//
// A plan that can wait is delayed until the region opens, as it would be for a restriction.

// closedRegions returns the regions that refuse the part of the plan after a time.
func (f *filing) closedRegions(s *state, after int64) []string {
	if len(f.barring) == 0 || s.former.Load() {
		return f.closedRegionsFormer()
	} else if f.asksNoMore(s) {
		return nil
	}
	r, next := f.barredUnder, f.survey.shape
	excusedIn := f.survey.excuses(s, r, next)
	return slices.DeleteFunc(slices.Clone(f.barring), func(id string) bool {
		ordinal := slices.Index(r.regionIDs, id)
		return !r.bars(ordinal, f.party, f.Priority, next.Plan, after, excusedIn(ordinal))
	})
}

// excuses returns, for each region, a test of whether a volume of next may be in the region while that is closed.
func (v *survey) excuses(s *state, r *rules, next *shape) func(ordinal int) func(i int) bool {
	if !s.goesByFooting() {
		return v.excuses6(s, r, next)
	}
	l := s.newLeeway(s.get(v.self), next, v.rivalry.priority, v.rivalry.flying == nil)
	return func(ordinal int) func(int) bool {
		isCaught := l.footing.MayBeUp() && (r.closedAround(ordinal, l.old, l.present) || r.holdsStray(ordinal, l.old))
		return func(i int) bool { return isCaught && l.isBeforeLanding(i) || l.keeps(i) }
	}
}

// holdsStray reports whether some source has a flight's drone outside its plan, and in a region.
func (r *rules) holdsStray(ordinal int, e *Entry) bool {
	m := geo.NewMeter(freeWork(e.Plan))
	return slices.ContainsFunc(e.Places, func(p *Place) bool {
		if !p.Course.Astray() || p.remote {
			return false
		}
		there := placeOver(p.around(nearRadiusM, nearHeightM))
		return there != nil && r.governs(ordinal, e.Owner, there.Space, 0, m) && !m.Over()
	})
}

// waitsOutClosures reports whether a window passes over the delays at which a region is closed. Delete it once the oldest live version is 6.
func (s *state) waitsOutClosures() bool { return s.version() >= 6 }

// fewStays is how many stays are told apart however many closures there are.
const fewStays = 16

// mostStays bounds the work of closedDelays in a region with so many closures in reach. A plan's later stays there count as one.
func (s *state) mostStays(closures int) int {
	if s.version() < 7 {
		return fewStays
	}
	return fewStays * MaxClosures / closures
}

// closedDelays returns the delays up to a window at which terms keep party's plan out of some region.
// It leaves out the volumes that are excused at the least delay, so the plan that is found must still be judged.
func (v *survey) closedDelays(s *state, party string, window int64) (closed []delays) {
	r := s.rules.Load()
	if len(r.terms) == 0 || !s.waitsOutClosures() || r.isEmergency(v.rivalry.priority) {
		return nil
	}
	now, m := s.shownNow.Load(), geo.NewMeter(2*freeWork(v.asked)+2*v.asked.RareWork())
	begins, ends := v.asked.Span()
	excusedIn := v.excuses(s, r, v.firstShape())
	for _, ordinal := range r.regions.Near(make([]int, 0, 8), v.asked.BoxAround(0, v.asked.Len())) {
		id := r.regionIDs[ordinal]
		closures := slices.DeleteFunc(slices.Clone(r.terms[id]), func(c Closure) bool {
			isOutOfReach := c.End <= max(now, begins+v.from) || c.Start >= ends+window
			return id == party || v.rivalry.priority >= c.BelowPriority || isOutOfReach
		})
		if len(closures) == 0 {
			continue
		}
		isExcused := excusedIn(ordinal)
		for _, stay := range stays(v.asked, s.mostStays(len(closures)), func(i int) bool { return r.governs(ordinal, party, v.asked, i, m) && !isExcused(i) }) {
			for _, c := range closures {
				closed = append(closed, meeting(stay, geo.Extent{Start: max(c.Start, now), End: c.End}))
			}
		}
	}
	return closed
}

// stays returns the unbroken times that a plan spends in the volumes which are wanted. The last of the most has all the rest.
func stays(p *geo.Plan, most int, wanted func(i int) bool) (all []geo.Extent) {
	var times []delays
	for i := range p.Len() {
		if start, end := p.Times(i); wanted(i) {
			times = append(times, delays{start, end})
		}
	}
	for _, t := range merged(times) {
		if len(all) == most {
			all[most-1].End = t.to
		} else {
			all = append(all, geo.Extent{Start: t.from, End: t.to})
		}
	}
	return all
}

// closedAround reports whether a region's terms keep out what is left of the flight that a drone is on.
// One that is late or off its plan may be anywhere along it.
func (r *rules) closedAround(ordinal int, e *Entry, present int64) bool {
	_, landsAt := Unbroken(e.Plan, present)
	after := present
	if e.State != Activated || e.Overdue {
		after = geo.Always
	}
	return r.bars(ordinal, e.Owner, e.Priority, e.Plan, after, func(i int) bool {
		start, _ := e.Plan.Times(i)
		return start >= landsAt
	})
}
