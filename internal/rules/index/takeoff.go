package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file keeps a change of plan, or a start in the past, from taking a waiting drone past the checks of its take-off.

// takeOffStep rounds up the delay of a missed take-off, so that the attempts of one request mostly find the same delay.
const takeOffStep = 10 * second

// awaitsTakeOffCheck reports whether e was activated under another plan, and is not known to be in the air. Say that its
// take-off was called off, it was postponed, and a restriction has come over the new plan. Its next activation is no repeat.
func (s *state) awaitsTakeOffCheck(e *Entry) bool {
	if s.version() < 5 || !e.State.Flying() {
		return false
	}
	return e.ActivatedWith == Token{} && !e.inTheAir()
}

// AwaitsTakeOffCheck reports whether a flight is activated, and yet its next activation is no repeat.
func (x *Index) AwaitsTakeOffCheck(e *Entry) bool { return x.state.Load().awaitsTakeOffCheck(e) }

// mayHaveLeft reports whether e, which may be nil, is a flight that cannot wait for a later slot.
func (e *Entry) mayHaveLeft(present int64) bool {
	return e.underWay(present) && !e.standsOnItsPad(present)
}

// standsOnItsPad reports whether a drone has only ever said `ground`, and lastly from the pad where its plan begins.
// One that said so in time for its take-off, and has since been silent for long, may have left as planned.
func (e *Entry) standsOnItsPad(present int64) bool {
	if hasFlown := e.heard != 0; e.landing.dated == 0 || hasFlown || e.inTheAir() {
		return false
	}
	first := firstVolume(e.Plan)
	isThere := isSmall(e.Plan, first) && e.Plan.Box(first).Meets(e.landing.box().Grown(heldAcrossM))
	return isThere && e.landing.dated > min(present-LinkLife, takeOffEnds(e.Plan))
}

// closingPad returns the restrictions that are now over the pad of a waiting flight whose take-off is over.
//
// The past blocks nobody, so such a plan meets nothing at its pad. But its drone would take off there, late and inside the
// restriction. The search is of one small volume at one instant, so it needs no meter.
func (s *state) closingPad(flight ID, p *geo.Plan) []*Entry {
	now := s.shownNow.Load()
	pad, missed := missedPad(p, now)
	if s.version() < 5 || !missed {
		return nil
	}
	pad.Start, pad.End = now, max(now, s.shownPresent.Load())+1
	asked, err := geo.NewPlan([]geo.Volume{pad})
	if err != nil {
		return nil
	}
	v := &survey{request: request{purpose: forClosures, self: flight, asked: asked}}
	return v.read(s, unmetered()).entries(geo.Always)
}

// missedPad returns a plan's first pad, if its time is over, with all the heights of the climb that are over too.
func missedPad(p *geo.Plan, now int64) (pad geo.Volume, missed bool) {
	first := firstVolume(p)
	if p.Extent(first).End > now || !mayCopy(p, []int{first}) {
		return pad, false
	}
	pad = p.Volume(first)
	for i := range p.Len() {
		if other := p.Extent(i); other.End <= now && geo.SameOutline(p, i, p, first) {
			pad.FloorM, pad.CeilingM = min(pad.FloorM, other.FloorM), max(pad.CeilingM, other.CeilingM)
		}
	}
	return pad, true
}

// cutPad returns the pad that a waiting flight's plan has lost with its past, or nil. Its activation must still be checked there.
func (f *filing) cutPad(s *state) *sketch {
	waits := f.Source == FromFlight && !f.survey.rivalry.underWay
	if s.version() < 5 || !waits || f.granted == f.survey.shape {
		return nil
	}
	if pad, missed := missedPad(f.survey.shape.Plan, s.shownNow.Load()); missed {
		return sketchOf([]geo.Volume{pad})
	}
	return nil
}

// planWithPad returns a plan that begins with the flight's pad.
func (e *Entry) planWithPad() *geo.Plan {
	if e.cutPad != nil {
		return e.cutPad.Plan
	}
	return e.Plan
}

// closingPad is that of a commit's plan. Raw reservations and standard intents have no take-off that the index knows of.
func (c *Commit) closingPad(s *state, r *request, p *geo.Plan) []*Entry {
	if c.Source != FromFlight || r.rivalry.underWay {
		return nil
	}
	return s.closingPad(r.self, p)
}

// delayFromClosedPad returns the delay below which a survey's take-off is over, if its pad is closed. Otherwise it returns zero.
func (c *Commit) delayFromClosedPad(s *state, v *survey) int64 {
	if len(c.closingPad(s, &v.request, v.firstShape().Plan)) == 0 {
		return 0
	}
	return delayToTakeOff(v.asked, v.from, s.shownNow.Load())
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
	return c.Window > 0 && !old.mayHaveLeft(s.shownPresent.Load())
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
