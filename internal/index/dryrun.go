package index

import (
	"cmp"
	"maps"
	"slices"

	"github.com/airpact/airpact/internal/geo"
)

// Check judges a reservation's plan as a Commit from party would be judged now,
// with a whole key, and changes nothing. The outcome is Done, Refused, WrongState,
// Invalid or Forbidden. Only Priority, Plan, Window and LeavesDrone are used, and ID
// if it is party's, so that a flight does not conflict with its own plan.
func (x *Index) Check(party string, c *Commit) *Verdict {
	s := x.state.Load()
	id, old := s.own(party, c.ID)
	dry := &Commit{ID: id, Priority: c.Priority, Plan: c.Plan, Window: c.Window, LeavesDrone: c.LeavesDrone}
	if v := dry.checkPlan(); v != nil {
		return v
	}
	if v := cmp.Or(dry.checkRights(s.rules.Load(), party), dry.checkTimes(s.shownNow.Load()), s.checkCrowding(dry)); v != nil {
		return v
	}
	if v := dry.checkHoldsDrone(old, s.shownPresent.Load()); v != nil {
		return v
	}
	f := newFiling(s, party, dry)
	f.refresh(s, old)
	v, _ := f.weighUp(s, false)
	return v.about(old)
}

// EarliestDelay returns the least delay at which nothing would block c's plan,
// whatever its Window. It returns false if there is none within LongestWindow,
// or the flight is under way.
func (x *Index) EarliestDelay(party string, c *Commit) (int64, bool) {
	s := x.state.Load()
	id, old := s.own(party, c.ID)
	var r rivalry
	if r.set(s, c.Priority, false, old); r.underWay {
		return 0, false
	}
	v := &survey{s: s, request: request{self: id, asked: c.Plan, window: LongestWindow(c.Plan), blocks: r.blocks}}
	s.sky.settle()
	v.mark = s.sky.mark.Load()
	q := s.searcher()
	defer q.release()
	v.sweep(q, 0)
	return v.delay, !v.full
}

// Key returns the tokens that c needs at any delay in its window: those of the
// entries that it overlaps and that may not block it. At the lowest priority, on
// the ground, there can be none, and it does not search.
func (x *Index) Key(c *Commit) []Token {
	s := x.state.Load()
	var r rivalry
	r.set(s, c.Priority, false, s.get(c.ID))
	if c.Kind != Reservation || r.priority == 0 && r.flying == nil || c.checkPlan() != nil {
		return nil
	}
	s.sky.settle()
	q, own, key, pairs := s.searcher(), request{self: c.ID}, map[Token]bool{}, 0
	defer q.release()
	q.eachOf(c.Plan, c.Window, func(i int, o candidate) bool {
		e := o.slot.entry.Load()
		if e.Kind != claim && own.concerns(e) && (!r.blocks(e) || r.mayKeep(e)) && geo.OverlapInSpace(c.Plan, i, e.Plan, o.volume) {
			key[e.Token] = true
			pairs++
		}
		return pairs < MaxKey
	})
	return slices.Collect(maps.Keys(key))
}

// Meeting is one overlap between a plan and an entry.
type Meeting struct {
	Entry *Entry
	// Volume is the plan's, and EntryVolume the entry's.
	Volume, EntryVolume int
	// Start and End are the time that they share.
	Start, End int64
}

// Meetings returns where p meets the entries, in their order and then by volume.
// For a Verdict's lists, shift the plan by its Delay first.
func Meetings(p *geo.Plan, entries []*Entry) []Meeting {
	var meetings []Meeting
	sh := newShape(p)
	for _, e := range entries {
		first := len(meetings)
		sh.pairs(newShape(e.Plan), func(i, j int) bool {
			start, end := p.Times(i)
			begins, ends := e.Plan.Times(j)
			meetings = append(meetings, Meeting{e, i, j, max(start, begins), min(end, ends)})
			return true
		})
		slices.SortFunc(meetings[first:], func(a, b Meeting) int {
			return cmp.Or(a.Volume-b.Volume, a.EntryVolume-b.EntryVolume)
		})
	}
	return meetings
}
