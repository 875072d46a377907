package check

// This file judges the activation of a flight that is activated already, and has had a new plan since.
// A drone that is known to be in the air gets 200. Any other is checked as for its first activation.
// It also knows when a closed pad may refuse a flight whose take-off is over.

import (
	"net/http"
	"slices"

	"github.com/golang/geo/r3"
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

const (
	// widestPadM is more than the diagonal of any pad.
	widestPadM = 1500
	// soundTrail is more than pool time trails by, once the pool has been sound for that long.
	soundTrail = 20_000_000
)

// hasSurelyFlown reports whether the pool had taken a report from the air by a time. It drops one that a later `ground` has overtaken.
func (f *flight) hasSurelyFlown(by int64) bool {
	return slices.ContainsFunc(f.reports, func(r *report) bool {
		overtakes := func(other *report) bool { return other.Grounded && other.Dated > r.Dated && other.Sent <= r.Done }
		isAnswered := r.Answered && !r.Grounded && r.Done < by
		return isAnswered && !slices.ContainsFunc(f.reports, overtakes)
	})
}

// hasSurelyLeft reports whether a flight counts as under way during a call, given a time that the pool has reached. f may be nil.
func (f *flight) hasSurelyLeft(c *call, reached int64) bool {
	if f == nil || f.mayBeUndone(c.Done) {
		return false
	}
	hasBegun := f.throughout(c.span(), func(s *state) bool { return s.phase == stateActivated && s.plan.start()+s.delay <= reached })
	mayStand := f.saidGround(c.Done) && !f.hasSurelyFlown(c.Sent)
	return hasBegun && !mayStand || f.isSurelyAloft(c.span())
}

// closesMissedPad reports whether a listed restriction may refuse a filing or a change, by being over the pad where it has missed its take-off. f may be nil.
func (w *worker) closesMissedPad(n uint32, f *flight, p *solids, c *call) bool {
	return !f.hasSurelyLeft(c, p.pad().End) && w.isOverMissedPad(n, p, 0, c)
}

// closesAskedPad is closesMissedPad for an activation. The plan in force may have lost its pad with its past.
func (w *worker) closesAskedPad(n uint32, f *flight, c *call) bool {
	if f.hasSurelyFlown(c.Sent) && !f.saidGround(c.Done) && !f.mayBeUndone(c.Done) {
		return false
	}
	return slices.ContainsFunc(f.puts(), func(put *call) bool {
		return put.Sent <= c.Done && slices.ContainsFunc(put.Ask.plans(), func(p *plan) bool {
			return f.mayHavePadOf(put, p, c.span()) && w.isOverMissedPad(n, prepare(p), put.delay(), c)
		})
	})
}

// mayHavePadOf reports whether a flight's pad can be that of a plan which a put offered. Either that plan
// is in force, or it lost its past and the plan in force begins in one of its volumes.
func (f *flight) mayHavePadOf(put *call, p *plan, during span) bool {
	mayBeCut := put.Got == nil && p.start() < during.to+expirySlack
	if put.Got != nil {
		granted, _, _ := put.Ask.granted(put.Got)
		mayBeCut = granted.Asked == p.Shape && granted.cut()
	}
	return slices.ContainsFunc(f.states, func(s *state) bool {
		switch {
		case s.absent, !s.possible(during):
			return false
		case s.plan == nil, s.plan.Asked == p.Shape:
			return true
		}
		return mayBeCut && slices.ContainsFunc(p.Volumes, func(v volume) bool { return slices.Equal(v.Outline, s.plan.pad().Outline) })
	})
}

// isOverMissedPad reports whether a listed restriction may be over the part of a plan's first pad that is over, at the pool time of a call.
func (w *worker) isOverMissedPad(n uint32, p *solids, delay int64, c *call) bool {
	isUngated := !w.options.Version4Until.IsZero() && c.Done < micros(w.options.Version4Until)
	if c.Raw || isUngated || w.Entries[w.sights[n].entry].Kind != "restriction" {
		return false
	}
	pad := p.pad()
	poolTime := span{pad.End + delay, c.Done + expirySlack}
	if within(w.options.Certifying, "", span{c.Sent - soundTrail, c.Done}) { // Otherwise it may trail by any amount.
		poolTime.from = max(poolTime.from, c.Sent-soundTrail)
	}
	return pad.mayBePad() && slices.ContainsFunc(p.all, func(v solid) bool {
		now := *v.volume
		now.Start, now.End = max(poolTime.from, v.End+delay), poolTime.to+1
		if now.Start >= now.End || !slices.Equal(pad.Outline, v.Outline) {
			return false
		}
		w.probe.aim(solid{&now, v.points, v.outline})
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

func (s solid) mayBePad() bool {
	isFar := func(corner r3.Vector) bool { return distanceM(s.points[0], corner)+2*s.RadiusM > widestPadM }
	return !slices.ContainsFunc(s.points, isFar)
}
