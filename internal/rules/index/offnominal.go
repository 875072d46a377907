package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/pooltime"
)

// A standard intent that is off nominal sends its planned volumes and its
// off-nominal ones in one list. The index takes them apart again, so that it looks
// like a native flight: what lies in the cleared plan stays a reservation, and only
// the rest is a hazard. That hazard lasts as long as the intent's version does.
// If nothing planned is left, the intent's own entry is the hazard.

// sparedHazardBytes holds a few dozen circles, or a hundred corners.
const sparedHazardBytes = 4 << 10

// astray is what an intent's entry must know of its off-nominal volumes, which may be in another. It is immutable.
type astray struct {
	// began is when the flight began. The planned volumes that are left may all lie ahead.
	began int64
	// ends is when the first off-nominal volume ends, or zero if none does before the intent.
	ends int64
	// place holds all the intent's volumes.
	place geo.Box
	// overdue says that the index has published its hazard for that end.
	overdue bool
}

func (a *astray) fields(k *codec) {
	number(k, &a.began)
	number(k, &a.ends)
	number(k, &a.place.West)
	number(k, &a.place.Width)
	number(k, &a.place.South)
	number(k, &a.place.North)
	k.flag(&a.overdue)
}

// isPending reports whether an off-nominal volume is still to end before its intent. a may be nil.
func (a *astray) isPending() bool { return a != nil && a.ends != 0 && !a.overdue }

// marked returns a copy that is overdue or not. a may be nil.
func (a *astray) marked(overdue bool) *astray {
	if a == nil {
		return nil
	}
	return &astray{a.began, a.ends, a.place, overdue}
}

// newAstray describes a write of the volumes whole, of which offNominal are a hazard. That and old may be nil.
func (s *state) newAstray(old *Entry, whole, offNominal *geo.Plan) *astray {
	start, last := whole.Span()
	a := &astray{began: start, place: whole.BoxAround(0, whole.Len())}
	if old != nil && old.InAir(s.clock.Present()) {
		a.began = min(start, old.began())
	}
	for i := 0; offNominal != nil && i < offNominal.Len(); i++ {
		if _, end := offNominal.Times(i); s.clock.Now < end && end < cmp.Or(a.ends, last) {
			a.ends = end
		}
	}
	return a
}

// applyOffNominal writes an intent that is off nominal. It needs no search, since it clears nothing new.
func (f *filing) applyOffNominal(s *state, old row) *Verdict {
	e := new(f.entry(s, old.entry))
	if !s.former.Load() {
		e.Priority = min(e.Priority, s.rules.Load().members[f.party].MaxPriority)
		e.Unactivated = old.entry == nil || old.entry.State == Accepted || old.entry.Unactivated
	}
	sh, a, quotas := f.granted, s.accounts[f.party], s.rules.Load().quotas(f.party)
	kept, added := f.parts(old.entry)
	if s.former.Load() {
		kept, added = splitOffNominal(f.Plan, old.entry, firstMatch)
	}
	// No quota refuses a drone in the air a hazard of ordinary size.
	afford := func(q charter.Quotas, was, next *Entry) *Verdict {
		if next.Kind == Hazard && next.weight.bytes <= sparedHazardBytes && !s.former.Load() && old.entry != nil && old.entry.InAir(s.clock.Present()) {
			return nil
		}
		return a.afford(q, was, next)
	}
	var hazard *Entry
	if kept != nil {
		sh = newShape(kept)
		e.Kind, e.Plan, e.weight = Reservation, kept, weigh(kept)
		e.Priority, e.Undeclared, e.Shared = old.entry.Priority, old.entry.Undeclared, old.entry.Shared
		e.Plain, e.Under = old.entry.Plain, old.entry.Under
		if old.entry.Learned { // That priority was the last version's, and may have been outranked.
			e.Priority, e.Shared, e.Under = 0, true, 0
		}
	}
	if added != nil {
		hazard = &Entry{
			Kind: Hazard, Source: FromStandard, State: e.State, Undeclared: e.Undeclared, Plain: e.Plain, Owner: e.Owner, Custodian: e.Owner,
			Token: newToken(e.Token, s.cursor), Plan: added, Flight: e.ID, StateSince: e.StateSince, Expires: lastTime, weight: weigh(added),
		}
		if over := afford(quotas, s.hazards.publishedBy(e.ID, f.party).entry, hazard); over != nil {
			return over.about(old.entry)
		}
	}
	if over := afford(s.rules.Load().quotasAt(f.party, e.Priority), old.entry, e); over != nil {
		return over.about(old.entry)
	}
	was := s.outdatedBy(e.ID, f.granted)
	if hazard != nil {
		hazard.ID = s.unusedID(hazard.Token)
		s.write(row{}, hazard, newShape(added))
	}
	_, e.Expires = f.Plan.Span()
	if s.version() >= 5 {
		if kept == nil {
			added = f.Plan
		}
		e.astray = s.newAstray(old.entry, f.Plan, added)
	}
	s.write(old, e, sh)
	s.withdraw(was)
	return &Verdict{Outcome: Done, Entry: e}
}

// outdatedBy returns the hazards that go when an off-nominal version of an intent is about to be written.
//
// A USS that has lost its drone's telemetry raises the intent to Contingent, with the volumes that it had. Those that are over
// are left out, but the drone has not been seen to leave them. So the sky that is kept for it stays until a version says where it is.
func (s *state) outdatedBy(intent ID, next *shape) []ID {
	old := s.row(intent).entry
	if s.version() < 5 || old == nil || s.hazards.saysWhereDroneIs(&s.clock, old, next) {
		return s.hazards.of(intent)
	}
	if old.astray.isPending() && old.astray.ends <= s.clock.Present()+MaxForesight { // It may be over by the sender's clock.
		s.overstayAstray(old)
	}
	s.keepAstray(old, s.hazards.droppedBy(&s.clock, old, next))
	kept := s.hazards.drawn(old.ID).id
	return slices.DeleteFunc(slices.Clone(s.hazards.of(old.ID)), func(id ID) bool { return id == kept })
}

// droppedBy returns, for overstayLife from now, the off-nominal volumes that are open and that an intent's next version lacks.
func (h *hazards) droppedBy(t *pooltime.Clock, old *Entry, next *shape) (dropped []geo.Volume) {
	hazard := h.offNominalOf(old)
	if hazard == nil {
		return nil
	}
	ends := hazard.Plan.Volumes() // A repeat may have lost its past, so only the end of each must be held.
	for i, v := range ends {
		ends[i].Start = max(v.Start, min(v.End-1, t.Present()+MaxForesight))
	}
	asked, _ := geo.NewPlan(ends)
	held := holder(next.Plan, newShape(cmp.Or(asked, hazard.Plan)), t.Now)
	for i, v := range hazard.Plan.Volumes() {
		if v.Start <= t.Present()+ClockLead && !held(i) {
			v.Start, v.End = t.Now, t.Present()+overstayLife
			dropped = append(dropped, v)
		}
	}
	return dropped
}

// offNominalOf returns the entry that has an intent's off-nominal volumes, or nil.
func (h *hazards) offNominalOf(e *Entry) *Entry {
	if e.Kind == Hazard {
		return e
	}
	return h.publishedBy(e.ID, e.Owner).entry
}

// saysWhereDroneIs reports whether an intent's next version has a volume that has begun, and is new.
// One that lies within the old off-nominal sky is new too, unless it only repeats a volume or a part of the route.
func (h *hazards) saysWhereDroneIs(t *pooltime.Clock, old *Entry, next *shape) bool {
	whole := h.whole(old)
	held, onRoute := holder(whole, next, t.Now), holder(old.Plan, next, t.Now)
	alike, budget := byBox(whole), keepBudget
	repeats := func(i int) bool {
		is, others := next.Plan.Extent(i), alike[next.Plan.Box(i)]
		budget -= len(others)
		return budget < 0 || slices.ContainsFunc(others, func(n int) bool {
			was := whole.Extent(n)
			return was.FloorM == is.FloorM && was.CeilingM == is.CeilingM && geo.SameOutline(whole, n, next.Plan, i)
		})
	}
	for i := range next.Plan.Len() {
		switch {
		case next.Plan.Extent(i).Start > t.Present()+ClockLead, next.Plan.Extent(i).End <= t.Now:
		case !held(i):
			return true
		case repeats(i), old.Kind == Reservation && onRoute(i):
		default:
			return true
		}
	}
	return false
}

// splitOffNominal returns the parts of p that lie in the plan that old was cleared for, and those
// that do not. Both are nil if p cannot be taken apart. Each volume is matched with one cleared
// volume: the first that shares enough of its time, or else the one that shares most.
func splitOffNominal(p *geo.Plan, old *Entry, enough func(geo.Volume) int64) (kept, added *geo.Plan) {
	if old == nil || old.Kind != Reservation {
		return nil, nil
	}
	var planned, extra []geo.Volume
	cleared := old.Plan
	alike, budget := byBox(cleared), keepBudget*16
	for i, v := range p.Volumes() {
		candidates := alike[p.Box(i)]
		budget -= len(candidates)
		if budget < 0 {
			return nil, nil
		}
		at, most := -1, int64(0)
		for _, n := range candidates {
			o := cleared.Extent(n)
			shared := min(o.End, v.End) - max(o.Start, v.Start)
			if shared > most && o.FloorM <= v.FloorM && v.CeilingM <= o.CeilingM && geo.SameOutline(cleared, n, p, i) {
				at, most = n, shared
			}
			if most >= enough(v) {
				break
			}
		}
		if at < 0 {
			extra = append(extra, v)
			continue
		}
		start, end := cleared.Times(at)
		planned = appendDuring(planned, v, start, end)
		extra = appendDuring(appendDuring(extra, v, v.Start, start), v, end, v.End)
	}
	if _, err := geo.NewPlan(slices.Concat(planned, extra)); err != nil || len(planned) == 0 {
		return nil, nil
	}
	kept, _ = geo.NewPlan(planned)
	added, _ = geo.NewPlan(extra) // It is nil if there are none.
	return kept, added
}

// appendDuring appends the part of v that lies between two times, if there is one.
func appendDuring(dst []geo.Volume, v geo.Volume, start, end int64) []geo.Volume {
	v.Start, v.End = max(v.Start, start), min(v.End, end)
	if v.Start >= v.End {
		return dst
	}
	return append(dst, v)
}

// parts is splitOffNominal against the entry in force, which it remembers.
func (f *filing) parts(old *Entry) (kept, added *geo.Plan) {
	if old == nil || old.Kind != Reservation {
		return nil, nil
	}
	if f.splitBy != old.Plan {
		f.splitBy = old.Plan
		f.kept, f.added = splitOffNominal(f.Plan, old, func(v geo.Volume) int64 { return v.End - v.Start })
	}
	return f.kept, f.added
}

// began is when a standard intent's flight began, or is to.
func (e *Entry) began() int64 {
	if e.astray != nil {
		return e.astray.began
	}
	start, _ := e.Plan.Span()
	return start
}

// asksNoMore reports whether a standard commit asks, from now on, only for volumes that its intent
// holds, at no lower a priority. Every change of an intent's state is such a commit.
func (f *filing) asksNoMore(s *state) bool {
	if f.Standard == nil || s.former.Load() {
		return false
	}
	old := s.row(f.ID).entry
	kept, added := f.parts(old)
	if kept == nil || f.Priority < old.Priority && !old.Learned {
		return false
	}
	if added == nil {
		return true
	}
	_, end := added.Span()
	return end <= s.clock.Now
}

// overstayAstray acts as the first off-nominal volume ends with no new version. A USS that said "my drone is here
// for ten seconds" has fallen silent. The intent goes on, but perhaps only with the route that the drone has left, and
// nothing shows which volume is which. So each off-nominal volume is kept for overstayLife past its end.
func (s *state) overstayAstray(e *Entry) {
	var kept []geo.Volume
	for _, v := range s.hazards.endingAstray(e) {
		v.Start, v.End = v.End, max(v.End, s.clock.Present())+overstayLife
		kept = append(kept, v)
	}
	s.keepAstray(e, kept)
}

// keepAstray adds any volumes to the index's hazard for an intent.
func (s *state) keepAstray(e *Entry, kept []geo.Volume) {
	p, err := geo.NewPlan(kept)
	if err != nil {
		return
	}
	if drawn := s.hazards.drawn(e.ID).entry; drawn != nil { // What was kept of an earlier version stays.
		for _, v := range drawn.Plan.Volumes() {
			kept = appendDuring(kept, v, s.clock.Now, v.End)
		}
		both, _ := geo.NewPlan(kept)
		p = cmp.Or(both, p)
	}
	s.publishHazard(e, p)
}

// endingAstray returns the off-nominal volumes that end before their intent, but for any that were over when it was written.
func (h *hazards) endingAstray(e *Entry) []geo.Volume {
	hazard := h.offNominalOf(e)
	if hazard == nil || e.astray == nil || e.astray.ends == 0 {
		return nil
	}
	_, last := h.whole(e).Span()
	return slices.DeleteFunc(hazard.Plan.Volumes(), func(v geo.Volume) bool { return v.End < e.astray.ends || v.End == last })
}

// overstay keeps the last volumes of a standard intent whose time is about to end.
// The standard gives a DSS no positions, so that is all that is known of its drone.
func (s *state) overstay(e *Entry) {
	var last []geo.Volume
	whole := s.hazards.whole(e)
	for i := 0; i < whole.Len() && (!s.former.Load() || len(last) < formerOverstayVolumes); i++ {
		if _, end := whole.Times(i); end == e.Expires {
			v := whole.Volume(i)
			v.Start, v.End = end, max(end, s.clock.Present())+overstayLife
			last = append(last, v)
		}
	}
	p, err := geo.NewPlan(last)
	if err != nil {
		return
	}
	if drawn := s.hazards.drawn(e.ID).entry; drawn != nil && e.astray != nil { // What overstayAstray has kept stays.
		both, _ := geo.NewPlan(append(last, drawn.Plan.Volumes()...))
		p = cmp.Or(both, p)
	}
	s.publishHazard(e, p)
}

// whole joins an intent's plan and its off-nominal volumes. Outside the ordered step it needs mu.
func (h *hazards) whole(e *Entry) *geo.Plan {
	added := h.publishedBy(e.ID, e.Owner).entry
	if added == nil {
		return e.Plan
	}
	p, _ := geo.NewPlan(append(e.Plan.Volumes(), added.Plan.Volumes()...)) // splitOffNominal has tried it.
	return p
}

// Whole returns a standard reference as its manager sees it: with its off-nominal volumes in its plan.
func (x *Index) Whole(e *Entry) *Entry {
	if e.State < Nonconforming {
		return e
	}
	s := x.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	whole := *e
	whole.Plan = s.hazards.whole(e)
	return &whole
}
