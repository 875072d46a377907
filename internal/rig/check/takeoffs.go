package check

// This file judges the activation of a flight that is activated already, and has had a new plan since.
// A drone that is known to be in the air gets 200. Any other is checked as for its first activation.

import (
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

// isSurelyAloft reports whether a drone has lately reported from the air before a span, and has never said that it landed.
func (f *flight) isSurelyAloft(during span) bool {
	landed := slices.ContainsFunc(f.reports, func(r *report) bool { return r.Grounded && r.Sent <= during.to })
	return !landed && slices.ContainsFunc(f.reports, func(r *report) bool {
		return r.Answered && r.Done < during.from && during.to < r.Sent+keptFor
	})
}
