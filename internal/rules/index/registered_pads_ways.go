package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A rival that cannot book a pad could still book a ring round it, or a roof over it. A larger pad would only
// move the ring, and would fence off more of a city. So the sky round a pad stays open to all, but the plans
// of one provider that linger there may not block more than half of the ways to it.
//
// A way is a climb over the pad, and then one bearing at one height. A volume blocks the bearings that
// it hides at its own heights. If it is over the pad, it blocks every way above it as well.

const (
	// waysReachM is how far from a pad its ways count, and waysHeightM how far above its floor.
	waysReachM, waysHeightM = 2000, 120
	// A gap that no drone could pass is no way, so a volume counts as larger by these margins.
	wayMarginM, wayMarginHeightM, wayMarginTime = 20, 10, 20 * second
	// allWays is the unit of a share.
	allWays = geo.Turn * waysHeightM
	// waysPeriod is the time over which the share of a shorter volume is spread.
	waysPeriod = 900 * second
	// A plan lingers if its shares come to all of a pad's ways for lingerTime. Flights that pass by or over
	// do not, however many there are. For its volumes that last standingTime, standingLinger is enough.
	lingerTime, standingTime, standingLinger = 240 * second, 600 * second, 10 * second
	// maxLingering is how many such plans one provider may have.
	maxLingering = 1024
	// waysWork is the most that is spent on adding up their shares, and lingeringWork the price of finding one.
	waysWork, lingeringWork = 2_000_000, 150
)

// ways are those of one pad, or of a site with several: see registered_pads_groups.go.
type ways struct {
	// pad is nil for a site.
	pad *Pad
	geo.Viewpoint
	// site holds the pads, which are within spreadM of the viewpoint each way. Their floors are from lowestM to highestM.
	site              geo.Box
	spreadM           int64
	lowestM, highestM float64
}

func waysOf(pad *Pad) ways {
	box := pad.Space.Box(0)
	floorM, _ := pad.Space.Altitudes(0)
	return ways{pad: pad, Viewpoint: geo.NewViewpoint(box, waysReachM), site: box, lowestM: floorM, highestM: floorM}
}

// share returns how much of allWays volume i of a plan blocks.
func (w *ways) share(p *geo.Plan, i int, m *geo.Meter) int64 {
	if !m.Spend(pairWork) || !w.Sees(p.Box(i)) {
		return 0
	}
	floorM, ceilingM := p.Altitudes(i)
	low, high := max(0, int64(floorM-w.highestM)-wayMarginHeightM), min(waysHeightM, int64(ceilingM-w.lowestM)+wayMarginHeightM)
	switch {
	case low >= high:
		return 0
	case p.Box(i).Meets(w.site) && (w.pad == nil || m.OutlinesOverlap(p, i, w.pad.Space, 0)):
		return geo.Turn * (waysHeightM - low)
	}
	return w.Hides(p, i, wayMarginM+w.spreadM, m) * (high - low)
}

// lingersIn judges a plan without the volumes that are excused. It is true too once m is over.
func (w *ways) lingersIn(p *geo.Plan, excused func(i int) bool, m *geo.Meter) bool {
	var all, standing int64
	for i := 0; i < p.Len() && !m.Over(); i++ {
		if excused(i) {
			continue
		}
		start, end := p.Times(i)
		blocked := w.share(p, i, m) * (min(end-start, 24*hour) + wayMarginTime) / allWays
		if all += blocked; end-start >= standingTime {
			standing += blocked
		}
	}
	return all >= lingerTime || standing >= standingLinger || m.Over()
}

// lingeredBy returns the pads of party's rivals by which its plan lingers, and any nearby that are too much work to judge.
func (r *rules) lingeredBy(party string, p *geo.Plan) (pads []*Pad) {
	m, near := geo.NewMeter(4*freeWork(p)+2*p.RareWork()), r.pads.closedWithinReach(party, p)
	if r.judgesPadsTogether() {
		near = mayLingerBy(near, p)
	}
	for _, pad := range near {
		if w := waysOf(pad); w.lingersIn(p, noVolume, m) {
			pads = append(pads, pad)
		}
	}
	return pads
}

// shareStep is a rise or a fall in the share of a pad's ways that is blocked.
type shareStep struct {
	at, by int64
	// isNew marks the volumes that the plan being judged would add.
	isNew bool
}

// appendSteps appends those of a plan's volumes after a time.
func (w *ways) appendSteps(steps []shareStep, p *geo.Plan, after int64, isNew func(i int) bool, m *geo.Meter) []shareStep {
	for i := 0; i < p.Len() && !m.Over(); i++ {
		start, end := p.Times(i)
		if start = max(start, after); start >= end {
			continue
		}
		share := w.share(p, i, m)
		if share > 0 && m.Spend(4*obstacleWork) {
			share = share * min(end-start+wayMarginTime, waysPeriod) / waysPeriod
			added := isNew(i)
			steps = append(steps, shareStep{start, share, added}, shareStep{max(end, start+waysPeriod), -share, added})
		}
	}
	return steps
}

// passesHalf reports whether more than half of the ways are blocked at any time that a new volume has a share.
func passesHalf(steps []shareStep) bool {
	slices.SortFunc(steps, func(a, b shareStep) int { return cmp.Compare(a.at, b.at) })
	var blocked, newly int64
	for k, step := range steps {
		if blocked += step.by; step.isNew {
			newly += step.by
		}
		isLastAtItsTime := k+1 == len(steps) || steps[k+1].at > step.at
		if isLastAtItsTime && newly > 0 && blocked > allWays/2 {
			return true
		}
	}
	return false
}

// hemmedPads returns the pads of whose ways the plan and its provider's others would block more than half.
// So are any that are too much work to judge. What the flight has a right to already is never the cause,
// and nor is what a drone in the air adds, unless that lingers by itself.
func (f *filing) hemmedPads(s *state, old *Entry) (hemmed []*Pad) {
	if len(f.near.lingersBy) == 0 {
		return nil
	}
	now, plan, m := s.shownNow.Load(), f.survey.shape.Plan, geo.NewMeter(waysWork)
	others := f.otherLingering(s)
	isFull := len(others) >= maxLingering
	m.Spend(lingeringWork * len(others))
	begins, ends := plan.Span()
	others = slices.DeleteFunc(others, func(p *geo.Plan) bool {
		start, end := p.Span()
		return start >= ends+waysPeriod || end+waysPeriod <= begins
	})
	hasRight, box := f.padRights(s, old), plan.BoxAround(0, plan.Len())
	inAir := old != nil && old.Kind == Reservation && old.inAir6(s.shownPresent.Load())
	if s.goesByFooting() {
		inAir = inAir && old.InAir(s.shownPresent.Load())
	}
	pads := f.near.lingersBy
	if s.rules.Load().judgesPadsTogether() && !isFull {
		bySite := geo.NewMeter(waysWork)
		pads = mayHemIn(pads, append(slices.Clip(others), plan), now, bySite)
		f.waysWork += min(bySite.Spent(), waysWork)
	}
	for _, pad := range pads {
		w := waysOf(pad)
		inSight, all := w.inSight(others, box, m)
		if !isFull && !m.Over() && !all.Grown(wayMarginM).Meets(pad.Space.Box(0)) {
			continue // They lie to one side, so they hide under half of the bearings, however many volumes they have.
		}
		isKept := func(i int) bool {
			_, end := plan.Times(i)
			return end <= now || hasRight(pad, i)
		}
		if inAir && !w.lingersIn(plan, isKept, m) {
			continue
		}
		steps := w.appendSteps(nil, plan, now, func(i int) bool { return !isKept(i) }, m)
		if !m.Over() && !slices.ContainsFunc(steps, func(step shareStep) bool { return step.isNew }) {
			continue
		}
		for _, p := range inSight {
			steps = w.appendSteps(steps, p, now, noVolume, m)
		}
		if isFull || m.Over() || passesHalf(steps) {
			hemmed = append(hemmed, pad)
		}
	}
	f.waysWork += min(m.Spent(), waysWork)
	return hemmed
}

// inSight returns the plans that may block a way, and a box that is grown to hold them.
func (w *ways) inSight(plans []*geo.Plan, box geo.Box, m *geo.Meter) (seen []*geo.Plan, all geo.Box) {
	for i := 0; i < len(plans) && m.Spend(padWork); i++ {
		if around := plans[i].BoxAround(0, plans[i].Len()); w.Sees(around) {
			seen, box = append(seen, plans[i]), box.Union(around)
		}
	}
	return seen, box
}

// otherLingering returns the provider's other lingering plans, as they are once this one is granted.
func (f *filing) otherLingering(s *state) (plans []*geo.Plan) {
	isOther := func(id ID) bool { return id != f.ID }
	for _, e := range s.lingering(f.party) {
		if isOther(e.ID) && !slices.ContainsFunc(f.fellows, func(g *filing) bool { return g.ID == e.ID }) {
			plans = append(plans, e.Plan)
		}
	}
	for _, g := range f.fellows {
		if isOther(g.ID) {
			plans = append(plans, g.Plan)
		}
	}
	return plans
}

// lingering returns party's open reservations that lingered by a rival's pad when they were granted.
func (s *state) lingering(party string) (open []*Entry) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, id := range s.accounts[party].lingering {
		if e := s.row(id).entry; e != nil && e.Owner == party && !e.State.Closed() {
			open = append(open, e)
		}
	}
	return open
}

// noteLingering lists a plan that is about to be written, if it lingers, and drops those that have closed.
func (f *filing) noteLingering(s *state) {
	if len(f.near.lingersBy) == 0 {
		return
	}
	ids := []ID{f.ID}
	for _, e := range s.lingering(f.party) {
		if e.ID != f.ID && len(ids) < maxLingering {
			ids = append(ids, e.ID)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.accounts[f.party].lingering = ids
}
