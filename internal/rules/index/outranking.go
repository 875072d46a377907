package index

import (
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A plan that is cleared over lower priorities grounds them all. So a plan that outranks any reservation
// or pad has limits, and the index counts what it newly outranks for every provider to see.

// Outranking counts what one provider's plans have outranked of another's, or of its own.
type Outranking struct {
	// Of is the provider that was outranked.
	Of string
	// Plans counts the filings and changes that did it, and Flights and Pads what they outranked.
	Plans, Flights, Pads int64
	// Latest is the last such reservation, and LatestAt when it was cleared.
	Latest   ID
	LatestAt int64
}

func (k *codec) outrankings(v *[]Outranking) {
	list(k, v, maxAccounts, func(o *Outranking) {
		k.text(&o.Of)
		number(k, &o.Plans)
		number(k, &o.Flights)
		number(k, &o.Pads)
		k.array(o.Latest[:])
		number(k, &o.LatestAt)
	})
}

// Outrankings returns what a provider has outranked, by the other's id. Do not modify it.
func (x *Index) Outrankings(by string) []Outranking {
	return fromAccount(x, by, func(a *account) []Outranking { return a.outrankings })
}

// displaced is what a plan outranks, and the plan that it replaces did not.
type displaced struct {
	flights []*Entry
	pads    []*Pad
}

// limitOutranking sets f.displaced, and refuses a plan that is too large or too long for that. Nothing else may block the plan.
func (f *filing) limitOutranking(s *state) *Verdict {
	r, now, plan := s.rules.Load(), s.shownNow.Load(), f.survey.shape.Plan
	_, old := s.own(f.party, f.ID)
	if old != nil && (old.Kind != Reservation || old.State.Closed()) {
		old = nil
	}
	lower := s.standing(f.Priority, f.survey.entries(now)).Outranks
	f.displaced = displaced{}
	if len(lower) == 0 && !f.near.matter() || r.members[f.party] == nil {
		return nil
	}
	// A plan that was granted in an empty sky may be of any size. So a change is measured by what it adds.
	held := noVolume
	if old != nil && old.Priority >= f.Priority {
		held = holder(old.Plan, f.survey.shape, now)
	}
	added := make([]bool, plan.Len())
	for i := range added {
		_, end := plan.Times(i)
		added[i] = end > now && !held(i)
	}
	if !slices.Contains(added, true) {
		return nil
	}
	flights := int64(len(lower))
	f.displaced.pads, _ = f.rivalsPads(s, now)
	km2, lasts := sizeOf(plan, now, f.measured(added, lower, now))
	f.displaced.flights = notOutrankedBy(old, lower, 2*freeWork(plan))
	const advice = "ask for less, or have an authority publish a restriction"
	switch q := r.charter.RivalQuotasOf(r.members[f.party]); {
	case len(lower) == 0 && f.displaced.pads == nil:
	case km2 > float64(q.OutrankingKm2):
		return because(OverQuota, "a plan that outranks others may cover %d km² (outranking_km2), and this covers %.1f: %s", q.OutrankingKm2, km2, advice)
	case lasts > q.OutrankingMinutes*60*second:
		return because(OverQuota, "a plan that outranks others may last %d minutes (outranking_minutes): %s", q.OutrankingMinutes, advice)
	case len(f.displaced.flights) == 0:
	case flights > q.OutrankedFlights && f.Priority < r.emergency:
		return because(OverQuota, "a plan below priority %d may outrank %d others (outranked_flights), and this outranks %d: %s",
			r.emergency, q.OutrankedFlights, flights, advice)
	}
	return nil
}

// measured returns which of a plan's volumes the limits bind. A plan outranks a patrol for three hours, and a change
// adds three more. So if an added volume outranks anything, each kept volume that does so counts too.
func (f *filing) measured(added []bool, lower []*Entry, now int64) []bool {
	if !slices.Contains(added, false) {
		return added
	}
	outranks, measured, outranksMore := f.outrankingVolumes(lower, now), slices.Clone(added), false
	for i := range added {
		outranksMore = outranksMore || added[i] && outranks[i]
		measured[i] = added[i] || outranks[i] && !f.isOverLimitsAlone(i, now)
	}
	if !outranksMore {
		return added
	}
	return measured
}

// isOverLimitsAlone reports whether no change could have added volume i. It was granted before the limits
// were lowered or a pad was put under it, and must not keep its flight from adding a landing.
func (f *filing) isOverLimitsAlone(i int, now int64) bool {
	r, plan := f.barredUnder, f.survey.shape.Plan
	q := r.charter.RivalQuotasOf(r.members[f.party])
	start, end := plan.Times(i)
	return plan.AreaKm2(i) > float64(q.OutrankingKm2) || end-max(start, now) > q.OutrankingMinutes*60*second
}

// outrankingVolumes returns which of a plan's volumes overlap a lower priority or a rival's pad, or block the ways of a pad that it displaces.
// If that is too much work to tell, all do.
func (f *filing) outrankingVolumes(lower []*Entry, now int64) []bool {
	sh := f.survey.shape
	outranks, m := make([]bool, sh.Plan.Len()), geo.NewMeter(2*freeWork(sh.Plan))
	note := func(i, _ int) bool {
		outranks[i] = true
		return true
	}
	for _, e := range lower {
		if !eachOverlap(sh, e.Plan, m, note) {
			return slices.Repeat([]bool{true}, len(outranks))
		}
	}
	if f.near.enters {
		closed := func(pad *Pad) bool { return pad.isClosedTo(f.party) }
		f.barredUnder.pads.entered(sh.Plan, now, closed, func(_ *Pad, i int) bool { return note(i, 0) })
	}
	for _, pad := range f.displaced.pads {
		w := waysOf(pad)
		for i := range outranks {
			outranks[i] = outranks[i] || w.share(sh.Plan, i, m) > 0 || m.Over()
		}
	}
	return outranks
}

// sizeOf returns the area of a plan's measured volumes that are not over, and the time that they span. Layers count as one.
func sizeOf(p *geo.Plan, now int64, measured []bool) (km2 float64, lasts int64) {
	first, last, counted := geo.Forever, geo.Always, -1
	for i := range p.Len() {
		start, end := p.Times(i)
		if end <= now || !measured[i] {
			continue
		}
		if counted < 0 || !geo.SameOutline(p, counted, p, i) {
			km2 += float64(p.AreaKm2(i)) // The conversion keeps the sum from being fused.
		}
		first, last, counted = min(first, max(start, now)), max(last, end), i
	}
	return km2, max(0, last-first)
}

// notOutrankedBy drops from lower those that old, which may be nil, outranks already, as far as some work can tell.
func notOutrankedBy(old *Entry, lower []*Entry, work int64) []*Entry {
	if old == nil || old.Priority == 0 {
		return lower
	}
	sh, m := newShape(old.Plan), geo.NewMeter(work)
	return slices.DeleteFunc(lower, func(e *Entry) bool {
		if m.Over() || e.Priority >= old.Priority {
			return false
		}
		return !eachOverlap(sh, e.Plan, m, func(int, int) bool { return false }) && !m.Over()
	})
}

// noteRivalry follows the grant of a plan.
func (f *filing) noteRivalry(s *state) {
	f.countOutranking(s)
	f.noteLingering(s)
}

// countOutranking adds what a granted plan displaces to its provider's account.
func (f *filing) countOutranking(s *state) {
	if len(f.displaced.flights)+len(f.displaced.pads) == 0 {
		return
	}
	a := s.accounts[f.party]
	rows, counted := slices.Clone(a.outrankings), map[string]bool{}
	rowOf := func(owner string) *Outranking {
		at, found := slices.BinarySearchFunc(rows, owner, func(o Outranking, id string) int { return strings.Compare(o.Of, id) })
		if !found {
			rows = slices.Insert(rows, at, Outranking{Of: owner})
		}
		if row := &rows[at]; !counted[owner] {
			counted[owner], row.Plans, row.Latest, row.LatestAt = true, row.Plans+1, f.ID, s.clock.Present()
		}
		return &rows[at]
	}
	for _, e := range f.displaced.flights {
		rowOf(e.Owner).Flights++
	}
	for _, pad := range f.displaced.pads {
		rowOf(pad.Owner).Pads++
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	a.outrankings = rows
}
