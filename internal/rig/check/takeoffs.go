package check

// This file judges the activation of a flight that is activated already, and has had a new plan since.
// A drone that is known to be in the air gets 200. Any other is checked as for its first activation.
// It also knows when a closed pad may refuse a flight whose take-off is over.

import (
	"math"
	"net/http"
	"slices"
)

func (w *worker) judgeSecondActivation(f *flight, c *call) {
	if c.Status == http.StatusConflict && f.isSurelyAloft(c.span()) && !f.mayBeUndone(c.Done) {
		w.broke(TrueRefusal, "a drone in the air is refused by %v of %v", c, f.later(c.Done))
	}
	if c.Got == nil || c.Got.closed() || w.Declared {
		return
	}
	s := w.byToken[c.Got.Token]
	switch {
	case s.flight != f, s.plan == nil, !f.wasActivatedBefore(s):
		return
	case slices.ContainsFunc(f.reports, func(r *report) bool { return !r.Grounded && r.Sent <= c.Done }):
		return
	}
	during := span{f.firstTry(c), c.Done}
	met := w.contactsAhead(f, s.plan, s.delay, during, w.contacts(w.all, f, s.plan, s.delay, during))
	for _, other := range inTheWay(met, during, func(o *state) bool { return o.priority > s.priority }) {
		w.broke(Yields, "%v of %v\ncleared it for take-off into the higher priority of %v", c, f.later(c.Done), other.later(c.Done))
	}
}

// wasActivatedBefore reports whether an activation was answered with another version, before s can have been made.
func (f *flight) wasActivatedBefore(s *state) bool {
	return slices.ContainsFunc(f.calls, func(c *call) bool {
		activated := c.Verb == verbActivate && c.Got != nil
		return activated && c.Got.Token != s.token && c.Done < s.earliest
	})
}

// firstTry returns when the first activation was sent whose answer c may be repeating.
func (f *flight) firstTry(c *call) int64 {
	sent := c.Sent
	for _, other := range f.calls {
		isAlike := other.unknown() || other.Got != nil && other.Got.Token == c.Got.Token
		if other.Verb == verbActivate && isAlike {
			sent = min(sent, other.Sent)
		}
	}
	return sent
}

func (f *flight) saidGround(by int64) bool {
	return slices.ContainsFunc(f.reports, func(r *report) bool { return r.Grounded && r.Sent <= by })
}

// isSurelyAloft reports whether a drone has lately reported from the air before a span, and has never said that it landed.
func (f *flight) isSurelyAloft(during span) bool {
	return !f.saidGround(during.to) && slices.ContainsFunc(f.reports, func(r *report) bool {
		return r.Answered && r.Done < during.from && during.to < r.Sent+keptFor
	})
}

// soundTrail is more than pool time trails by, once the pool has been sound for that long.
const soundTrail = 20_000_000

// hasSurelyFlown reports whether the pool had taken a report from the air by a time. It drops one that a later `ground` has overtaken.
func (f *flight) hasSurelyFlown(by int64) bool {
	return slices.ContainsFunc(f.reports, func(r *report) bool {
		overtakes := func(other *report) bool { return other.Grounded && other.outdates(r) && other.Sent <= r.Done }
		isAnswered := r.Answered && !r.Grounded && r.Done < by
		return isAnswered && !slices.ContainsFunc(f.reports, overtakes)
	})
}

// hasSurelyLeft reports whether a flight counts as under way during a call, and is not on a pad whose time the pool has passed. f may be nil.
func (f *flight) hasSurelyLeft(c *call, pad solid) bool {
	if f == nil || f.mayBeUndone(c.Done) {
		return false
	}
	hasBegun := f.throughout(c.span(), func(s *state) bool { return s.phase == stateActivated && s.plan.start()+s.delay <= pad.End })
	return hasBegun && !f.mayStand(pad, c) || f.isSurelyAloft(c.span())
}

// mayStand reports whether the pool can have taken a `ground` for a drone's last word during a call. Once it has flown, that must be on a pad.
func (f *flight) mayStand(pad solid, c *call) bool {
	return slices.ContainsFunc(f.reports, func(ground *report) bool {
		isOutdated := slices.ContainsFunc(f.reports, func(r *report) bool {
			return r.Answered && !r.Grounded && r.Done < c.Sent && r.Dated > ground.Dated
		})
		if !ground.Grounded || ground.Sent > c.Done {
			return false
		}
		return !f.hasSurelyFlown(c.Sent) || !isOutdated && pad.mayHaveLanding(ground)
	})
}

// closesMissedPad reports whether a listed restriction may refuse a filing or a change, by being over the pad where it has missed its take-off. f may be nil.
func (w *worker) closesMissedPad(n uint32, f *flight, p *solids, c *call) bool {
	return !f.hasSurelyLeft(c, p.pad()) && w.isOverMissedPad(n, missedPad{p, 0, always}, c)
}

// closesAskedPad is closesMissedPad for an activation. The plan in force may have lost its pad with its past.
func (w *worker) closesAskedPad(n uint32, f *flight, c *call) bool {
	hasFlown := f.hasSurelyFlown(c.Sent) && !f.mayBeUndone(c.Done)
	return slices.ContainsFunc(f.puts(), func(put *call) bool {
		return put.Sent <= c.Done && slices.ContainsFunc(put.Ask.possible(), func(asked *plan) bool {
			return slices.ContainsFunc(f.padsOf(put, prepare(asked), c.span()), func(p missedPad) bool {
				return (!hasFlown || f.mayBeBackOn(p.pad(), c)) && w.isOverMissedPad(n, p, c)
			})
		})
	})
}

// mayBeBackOn reports whether a drone's last landing, as the pool has it during a call, can be on a pad.
func (f *flight) mayBeBackOn(pad solid, c *call) bool {
	return slices.ContainsFunc(f.reports, func(r *report) bool {
		return r.Grounded && r.Sent <= c.Done && pad.mayHaveLanding(r) && !f.hasHoppedSince(r, c.Sent)
	})
}

// hasHoppedSince reports whether the pool had surely taken a flight and another landing, between one landing and a time.
func (f *flight) hasHoppedSince(landing *report, by int64) bool {
	follows := func(r, last *report) bool {
		isInOrder := last.Answered && last.Done < r.Sent && last.Dated < r.Dated
		return isInOrder && r.Answered && r.stepsFrom(last)
	}
	return slices.ContainsFunc(f.reports, func(air *report) bool {
		return !air.Grounded && follows(air, landing) && slices.ContainsFunc(f.reports, func(next *report) bool {
			return next.Grounded && next.Done < by && follows(next, air)
		})
	})
}

// missedPad is a plan that begins on a flight's pad. The drone would leave no sooner than leaves.
type missedPad struct {
	*solids
	delay, leaves int64
}

// padsOf lists the ways in which a flight's pad can be that of a plan which a put offered. Either the plan is in force, or it
// lost its past and a later plan begins in one of its volumes, with no pad of its own. That plan gives the pad its time.
func (f *flight) padsOf(put *call, p *solids, during span) (pads []missedPad) {
	mayBeCut := put.Got == nil && p.start() < during.to+expirySlack
	if put.Got != nil {
		granted, _, _ := put.Ask.granted(put.Got)
		mayBeCut = granted.Asked == p.Shape && granted.cut() && prepare(granted).pad().place() != p.pad().place()
	}
	for _, s := range f.states {
		switch {
		case s.absent, !s.possible(during):
		case s.plan == nil, s.mayHavePlan(p, put.delay()):
			pads = append(pads, missedPad{p, put.delay(), always})
		case mayBeCut && s.plan.mayKeepPadOf(p):
			pads = append(pads, missedPad{p.withPadUnder(s.plan, s.delay-put.delay()), put.delay(), s.plan.start() + s.delay})
		}
	}
	return pads
}

// mayHavePlan reports whether a state can be of a plan that was asked for. A later plan may have the same shape.
func (s *state) mayHavePlan(asked *solids, delay int64) bool {
	isAsLate := s.plan.end == asked.end || s.plan.end+s.delay == asked.end+delay
	return s.plan.Asked == asked.Shape && isAsLate
}

// mayKeepPadOf reports whether a plan begins in a volume of an earlier one, and not on that one's pad.
func (p *solids) mayKeepPadOf(earlier *solids) bool {
	first, pad := p.pad(), earlier.pad()
	return slices.ContainsFunc(earlier.all, func(v solid) bool {
		isPad := slices.Equal(v.Outline, pad.Outline)
		return slices.Equal(v.Outline, first.Outline) && (!isPad || v.FloorM < first.FloorM)
	})
}

// withPadUnder returns the plan with the time that a later one gives its pad: that of a volume which begins there, and otherwise over.
func (p *solids) withPadUnder(later *solids, delay int64) *solids {
	pad, start := p.pad(), later.start()
	end := pad.Start + 1
	for _, v := range slices.Backward(later.all) {
		if v.Start == start && v.FloorM == pad.FloorM && slices.Equal(v.Outline, pad.Outline) {
			end = max(pad.Start+1, v.End+delay)
		}
	}
	kept := *p.plan
	kept.Volumes = slices.Clone(p.Volumes)
	kept.Volumes[slices.IndexFunc(p.all, func(v solid) bool { return v.volume == pad.volume })].End = end
	return prepare(&kept)
}

// isOverMissedPad reports whether a listed restriction may be over the part of a plan's first pad that is over,
// at the pool time of a call or when its drone would leave, whichever is later.
func (w *worker) isOverMissedPad(n uint32, p missedPad, c *call) bool {
	isUngated := !w.options.Version4Until.IsZero() && c.Done < micros(w.options.Version4Until)
	if c.Raw || isUngated || w.Entries[w.sights[n].entry].Kind != "restriction" {
		return false
	}
	pad, delay := p.pad(), p.delay
	poolTime := span{pad.End + delay, c.Done + expirySlack}
	if within(w.options.Certifying, "", span{c.Sent - soundTrail, c.Done}) { // Otherwise it may trail by any amount.
		poolTime.from = max(poolTime.from, c.Sent-soundTrail)
	}
	return slices.ContainsFunc(p.all, func(v solid) bool {
		now := *v.volume
		now.Start, now.End = max(poolTime.from, v.End+delay), poolTime.to+1
		if now.Start >= now.End || !slices.Equal(pad.Outline, v.Outline) {
			return false
		}
		now.Start, now.End = max(now.Start, p.leaves), max(now.End, p.leaves+1)
		w.probe.aim(solid{&now, v.points, v.outline, v.reach})
		closed := w.Sightings[n].Plan
		return closed == nil || w.probe.meetsAny(&state{plan: prepare(closed)}) != apart
	})
}

// pad is the volume in which a plan begins, and of several the first that is listed.
func (p *solids) pad() solid {
	start := p.start()
	return p.all[slices.IndexFunc(p.all, func(v solid) bool { return v.Start == start })]
}

// delay is the one that a put was granted, or zero if that is not known.
func (c *call) delay() int64 {
	if c.Got == nil {
		return 0
	}
	return c.Got.Delay
}

// mayHaveLanding reports whether a position can count as on a pad. The pool rounds it, and allows 100 m round the pad's box.
func (s solid) mayHaveLanding(r *report) bool {
	const allowedM, roundingDegrees, leastMetresPerDegree, earthM = 100, 0.0005, 110_000, 6.3e6
	bulgeM := s.widthM() * s.widthM() / earthM // An edge is a great circle.
	north := (allowedM + s.RadiusM + bulgeM) / leastMetresPerDegree
	east := north / math.Cos(min(math.Abs(r.At.Outline[1])+north, 90)*math.Pi/180)
	for axis, slack := range []float64{east + roundingDegrees, north + roundingDegrees} {
		least, most := math.Inf(1), math.Inf(-1)
		for i := axis; i < len(s.Outline); i += 2 {
			off := math.Remainder(s.Outline[i]-r.At.Outline[axis], 360)
			least, most = min(least, off), max(most, off)
		}
		if least > slack || most < -slack {
			return false
		}
	}
	return true
}

// widthM is at least how far the outline reaches from its first point.
func (s solid) widthM() (most float64) {
	for _, corner := range s.points {
		most = max(most, distanceM(s.points[0], corner))
	}
	return most + 2*s.RadiusM
}
