package index

import (
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
)

// This file keeps a change of plan, or a start in the past, from taking a waiting drone past the checks of its take-off.

// takeOffStep rounds up the delay of a missed take-off, so that the attempts of one request mostly find the same delay.
const takeOffStep = 10 * second

// awaitsTakeOffCheck reports whether e was activated under another plan, and is not known to be in the air. Say that its
// take-off was called off, it was postponed, and a restriction has come over the new plan. Its next activation is no repeat.
func (e *Entry) awaitsTakeOffCheck(v versions.Pool) bool {
	if v < 5 || !e.State.Flying() {
		return false
	}
	return e.ActivatedWith == Token{} && !e.inTheAir()
}

// AwaitsTakeOffCheck reports whether a flight is activated, and yet its next activation is no repeat.
func (x *Index) AwaitsTakeOffCheck(e *Entry) bool { return e.awaitsTakeOffCheck(x.PoolVersion()) }

// mayHaveLeft reports whether e, which may be nil, is a flight that cannot wait for a later slot.
func (e *Entry) mayHaveLeft(v versions.Pool, present int64) bool {
	switch {
	case !e.underWay(present):
		return false
	case !e.hasOnlyStoodOnItsPad():
		return true
	case v < 7:
		return !e.saysGround6(present)
	}
	return e.InAir(present)
}

// hasOnlyStoodOnItsPad reports whether a drone has only ever said `ground`, and lastly from the pad where its plan begins.
func (e *Entry) hasOnlyStoodOnItsPad() bool {
	return !e.hasFlown() && isSmall(e.Plan, firstVolume(e.Plan)) && e.saysGroundAtPad(e.Plan, nil)
}

// saysGroundAtPad reports whether the last word of e, which may be nil, is `ground` from where a plan begins.
// Such a drone would take off there, whether or not it has flown before. cut is an Entry's cutPad.
func (e *Entry) saysGroundAtPad(p *geo.Plan, cut *sketch) bool {
	if e == nil || e.landing.dated == 0 || e.inTheAir() {
		return false
	}
	pad := p.Box(firstVolume(p))
	if cut != nil {
		pad = cut.Box(0)
	}
	return pad.Meets(e.landing.box().Grown(heldAcrossM))
}

// closingPad returns the restrictions over the pad of a waiting flight whose take-off is over, at the time when it would leave.
//
// The past blocks nobody, so such a plan meets nothing at its pad. But its drone would take off there, late and inside the
// restriction. The search is of one volume at one instant, so it needs a meter only if that is wide. isKnown is false if it cannot tell.
func (s *state) closingPad(flight ID, p *geo.Plan, cut *sketch) (closures []*Entry, isKnown bool) {
	asked, isLate := s.latePad(p, cut)
	if asked == nil {
		return nil, !isLate || s.version() < 7
	}
	v := &survey{request: request{purpose: forClosures, self: flight, asked: asked}}
	if asked.Box(0).Fits(narrowStartM) {
		return v.read(s, unmetered()).entries(geo.Always), true
	}
	s.sky.settle()
	if v.search(s, geo.NewMeter(wideStartWork)).meter.Over() {
		return nil, false
	}
	return v.entries(geo.Always), true
}

func startTooWide() *Verdict {
	return because(Invalid, "volumes: the first is over, and too large to check for restrictions: send a plan from where the drone is")
}

// LatePad returns the pad of a waiting flight whose take-off is over, at the time when it would leave. Otherwise it returns nil.
func (x *Index) LatePad(e *Entry) *geo.Plan {
	if e.hasLeftItsPad() {
		return nil
	}
	pad, _ := x.state.Load().latePad(e.Plan, e.cutPad)
	return pad
}

// latePad is LatePad for a plan. cut is an Entry's cutPad. It gives no pad for a late take-off that no volume can hold.
func (s *state) latePad(p *geo.Plan, cut *sketch) (_ *geo.Plan, isLate bool) {
	now, over := s.shownNow.Load(), s.takeOffsOverBy()
	if s.version() < 5 || cut == nil && takeOffEnds(p) > over {
		return nil, false
	}
	pad, found := firstPad(s.version(), p, cut, over)
	if !found || pad.End > over {
		return nil, false
	}
	begins, _ := p.Span() // It is ahead if a plan that has lost its pad is postponed.
	pad.Start, pad.End = max(now, begins), max(now, begins, s.shownPresent.Load())+1
	asked, err := geo.NewPlan([]geo.Volume{pad})
	if err != nil {
		return nil, true
	}
	return asked, true
}

// takeOffsOverBy is the time by which a drone counts as late. After an outage pool time trails, and a slot that
// is over would look open by it. A closure that began since would then miss the drone that still stands on its pad.
func (s *state) takeOffsOverBy() int64 {
	if s.version() < 7 {
		return s.shownNow.Load()
	}
	return s.shownPresent.Load()
}

// The search for closures over a first volume that is wider than narrowStartM may do wideStartWork.
const narrowStartM, wideStartWork = 10_000, 4 * baseWork

// startIn returns where to look for a drone that waits somewhere in a first volume which is no small pad.
// An entry may have to keep that, so a circle stands in for an outline of many vertices.
func startIn(p *geo.Plan, first int) geo.Volume {
	v := p.Volume(first)
	if len(v.Polygon) <= placeVertices {
		return v
	}
	box := p.Box(first)
	v.Polygon, v.Center = nil, cornerOf(geo.Box{West: box.West + box.Width/2, South: box.South/2 + box.North/2})
	for _, corner := range box.Corners() {
		v.RadiusM = max(v.RadiusM, geo.DistanceM(v.Center, corner)+1)
	}
	return v
}

// firstPad returns the pad where a plan begins, if it has one, with all the heights of the climb that are over. cut is an Entry's cutPad.
func firstPad(v versions.Pool, p *geo.Plan, cut *sketch, now int64) (pad geo.Volume, found bool) {
	in, first := p, firstVolume(p)
	if cut != nil {
		in, first = cut.Plan, 0
	}
	switch {
	case mayCopy(in, []int{first}):
		pad = in.Volume(first)
	case v >= 7:
		pad = startIn(in, first)
	default:
		return pad, false
	}
	for i := range p.Len() {
		if other := p.Extent(i); other.End <= now && geo.SameOutline(p, i, in, first) {
			pad.FloorM, pad.CeilingM = min(pad.FloorM, other.FloorM), max(pad.CeilingM, other.CeilingM)
		}
	}
	return pad, true
}

// cutPad returns the pad of a waiting flight whose plan has lost its past, or nil. Its activation must still be checked there.
// old may be nil.
func (f *filing) cutPad(s *state, old *Entry) *sketch {
	switch {
	case s.version() < 5, f.Source != FromFlight:
		return nil
	case old != nil && old.inTheAir():
		return nil
	}
	asked, now := f.survey.shape.Plan, s.shownNow.Load()
	cut := old.cutPadUnder(asked, now)
	if f.granted == f.survey.shape {
		return cut
	}
	pad, found := firstPad(s.version(), asked, cut, now)
	if !found {
		return nil
	}
	if cut = sketchOf([]geo.Volume{pad}); cut == nil {
		return nil
	}
	first := firstVolume(f.granted.Plan)
	left := f.granted.Plan.Extent(first)
	if hasHeights := left.FloorM <= pad.FloorM && left.CeilingM >= pad.CeilingM; hasHeights && geo.SameOutline(f.granted.Plan, first, cut.Plan, 0) {
		return nil
	}
	return cut
}

// cutPadUnder returns what becomes of the cutPad of e, which may be nil, under its next plan. The pad lasts while the plans
// begin alike, but its time is always the next plan's: that of the volume which begins there, and otherwise over.
func (e *Entry) cutPadUnder(next *geo.Plan, now int64) *sketch {
	if e == nil || e.cutPad == nil {
		return nil
	}
	was, first := firstVolume(e.Plan), firstVolume(next)
	if !geo.SameOutline(e.Plan, was, next, first) {
		return nil
	}
	pad, start := e.cutPad.Volume(0), next.Extent(first).Start
	for i := range next.Len() {
		own := next.Extent(i)
		isRestOfClimb := own.FloorM > pad.FloorM && (i != first || own.FloorM >= e.Plan.Extent(was).FloorM)
		switch {
		case own.Start != start, isRestOfClimb, !geo.SameOutline(next, i, e.cutPad.Plan, 0):
		case i == first:
			return nil
		default:
			return sketchOf([]geo.Volume{next.Volume(i)})
		}
	}
	pad.Start, pad.End = min(pad.Start, now-1), min(pad.End, now)
	return sketchOf([]geo.Volume{pad})
}

// hasLeftItsPad reports whether a drone that is not known to be in the air has flown, and did not last say `ground` from its pad.
func (e *Entry) hasLeftItsPad() bool { return e.hasFlown() && !e.saysGroundAtPad(e.Plan, e.cutPad) }

// hasFlown reports whether a flight's drone has ever reported from the air.
func (e *Entry) hasFlown() bool { return e.heard != 0 }

// closingPad is that of a commit's plan. Raw reservations and standard intents have no take-off that the index knows of.
func (c *Commit) closingPad(s *state, r *request, p *geo.Plan) (closures []*Entry, isKnown bool) {
	if c.Source != FromFlight || r.rivalry.underWay && !s.get(r.self).saysGroundAtPad(p, nil) {
		return nil, true
	}
	return s.closingPad(r.self, p, nil)
}

// delayFromClosedPad returns the delay below which a survey's take-off is over, if its pad is closed. Otherwise it returns zero.
func (c *Commit) delayFromClosedPad(s *state, v *survey) int64 {
	if closures, isKnown := c.closingPad(s, &v.request, v.firstShape().Plan); isKnown && len(closures) == 0 {
		return 0
	}
	return delayToTakeOff(v.asked, v.from, s.takeOffsOverBy())
}

// joined returns the entries of two lists, each once and by ID.
func joined(some, more []*Entry) []*Entry {
	if len(more) == 0 {
		return some
	}
	all := slices.Concat(some, more)
	slices.SortStableFunc(all, func(a, b *Entry) int { return a.ID.Compare(b.ID) })
	return slices.CompactFunc(all, func(a, b *Entry) bool { return a.ID == b.ID })
}

// waitsToTakeOff reports whether c changes old, which may be nil, and both can wait for a later slot.
func (c *Commit) waitsToTakeOff(s *state, old *Entry) bool {
	if s.version() < 5 || old == nil {
		return false
	}
	return c.Window > 0 && !old.mayHaveLeft(s.version(), s.shownPresent.Load())
}

// leastDelay returns the delay from which to search for the plan that r asks for.
//
// An order has queued for its pad, the pad is closed, and the order is sent again with the time that it first asked for. The past
// blocks nobody, so with no delay it would be clear, although its drone stands in the restriction. So a take-off that is over moves to now.
func (c *Commit) leastDelay(s *state, r *request) int64 {
	switch {
	case r.rivalry.underWay:
		return 0
	case r.rivalry.booked == nil || s.version() < 5:
		return c.From
	}
	return min(max(c.From, delayToTakeOff(r.asked, c.From, r.begun)), c.Window)
}

// delayToTakeOff returns from, unless p's take-off is over at that delay.
func delayToTakeOff(p *geo.Plan, from, begun int64) int64 {
	if begun == 0 || takeOffEnds(p)+from > begun {
		return from
	}
	start, _ := p.Span()
	return (begun - start + takeOffStep - 1) / takeOffStep * takeOffStep
}

// takeOffEnds returns the end of the volume in which a plan begins.
func takeOffEnds(p *geo.Plan) int64 {
	_, end := p.Times(firstVolume(p))
	return end
}
