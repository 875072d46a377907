package index

import "github.com/airpact/airpact/internal/rules/geo"

// This file keeps a change of plan from taking a waiting drone past the checks of its take-off.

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

// waitsToTakeOff reports whether c changes old, which may be nil, and both can wait for a later slot.
func (c *Commit) waitsToTakeOff(s *state, old *Entry) bool {
	if s.version() < 5 || old == nil {
		return false
	}
	return c.Window > 0 && !old.underWay(s.shownPresent.Load())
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
