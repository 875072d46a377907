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

// isSurelyAloft reports whether a drone has lately reported from the air before a span, and has never said that it landed.
func (f *flight) isSurelyAloft(during span) bool {
	landed := slices.ContainsFunc(f.reports, func(r *report) bool { return r.Grounded && r.Sent <= during.to })
	return !landed && slices.ContainsFunc(f.reports, func(r *report) bool {
		return r.Answered && r.Done < during.from && during.to < r.Sent+keptFor
	})
}

// widestPadM is more than the diagonal of any pad.
const widestPadM = 1500

// closesMissedPad reports whether a listed restriction may, during a call, be over the pad of a plan that has missed its take-off. f may be nil.
func (w *worker) closesMissedPad(n uint32, f *flight, p *solids, delay int64, c *call) bool {
	hasLeft := f != nil && f.isSurelyAloft(c.span())
	if c.Raw || hasLeft || w.Entries[w.sights[n].entry].Kind != "restriction" {
		return false
	}
	return slices.ContainsFunc(p.all, func(v solid) bool {
		isUnder := func(pad solid) bool { return pad.Start == p.start() && slices.Equal(pad.Outline, v.Outline) }
		if !v.mayBePad() || !slices.ContainsFunc(p.all, isUnder) || v.End+delay > c.Done+expirySlack {
			return false
		}
		now := *v.volume
		now.Start, now.End = v.End+delay, c.Done+expirySlack+1 // Pool time may trail by any amount.
		w.probe.aim(solid{&now, v.points, v.outline})
		closed := w.Sightings[n].Plan
		return closed == nil || w.probe.meetsAny(&state{plan: prepare(closed)}) != apart
	})
}

// closesAskedPad is closesMissedPad for an activation. The plan in force may have lost its pad with its past.
func (w *worker) closesAskedPad(n uint32, f *flight, c *call) bool {
	return slices.ContainsFunc(f.puts(), func(put *call) bool {
		return put.Sent <= c.Done && slices.ContainsFunc(put.Ask.plans(), func(p *plan) bool { return w.closesMissedPad(n, f, prepare(p), put.delay(), c) })
	})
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
