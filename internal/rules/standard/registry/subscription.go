package registry

import (
	"cmp"
	"encoding/hex"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/tally"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// Subscription is a standard subscription. Its area is a box, which matches at any altitude.
type Subscription struct {
	ID index.ID
	*wire.Subscription
}

func (sub *Subscription) record() *wire.Record {
	return &wire.Record{Id: sub.ID[:], Kind: &wire.Record_Subscription{Subscription: sub.Subscription}}
}

func (sub *Subscription) extent() extent { return fromWire(sub.Extent) }

func (sub *Subscription) scope() tally.Scope {
	scope := tally.Scope{Box: sub.extent().box.Grown(marginM), Start: sub.Extent.Start, End: sub.Extent.End}
	if sub.Intents {
		scope.Topics |= tally.Intents
	}
	if sub.Constraints {
		scope.Topics |= tally.Constraints
	}
	return scope
}

func (sub *Subscription) lapse() lapse { return lapse{sub.Extent.End + lateness, sub.ID} }

// covers reports whether the subscription holds an intent's area and what is left
// of its time, if it may start so much later.
func (sub *Subscription) covers(x extent, now, late int64) bool {
	return sub.scope().Box.Holds(x.box) && sub.Extent.End >= x.end && sub.Extent.Start <= max(x.start+late, now+index.ClockLead)
}

// newSubscription completes a subscription of the command's manager.
func (c *command) newSubscription(id index.ID, x extent, sub *wire.Subscription) *Subscription {
	sub.Provider, sub.Manager, sub.Version, sub.Extent = c.party, c.Manager, c.newVersion(), x.wire()
	return &Subscription{id, sub}
}

func (c *command) newVersion() string {
	version := c.fresh("version")
	return hex.EncodeToString(version[:])
}

// grown returns an implicit subscription that also holds x.
func (c *command) grown(sub *Subscription, x extent) *Subscription {
	x = sub.extent().union(x)
	if x == sub.extent() {
		return sub
	}
	return c.newSubscription(sub.ID, x, &wire.Subscription{Url: sub.Url, Intents: sub.Intents, Constraints: sub.Constraints, Implicit: true})
}

// maxShrunk is the most intents that a subscription may have and still shrink, since each is looked at.
const maxShrunk = 256

// shrink fits a subscription that an intent has left, if it is implicit, to the intents that remain.
func (m *Machine) shrink(s *state, id index.ID) {
	old := s.subscriptions.get(id)
	if old == nil || !old.Implicit || m.index.Legacy() {
		return
	}
	var x extent
	count := 0
	s.eachDependent(id, func(intent index.ID) bool {
		if own := s.references.get(intent).extent; count == 0 {
			x = own
		} else {
			x = x.union(own)
		}
		count++
		return count <= maxShrunk
	})
	if count <= maxShrunk && x != old.extent() {
		s.replaceSubscription(old, &Subscription{id, &wire.Subscription{
			Provider: old.Provider, Manager: old.Manager, Url: old.Url, Version: old.Version,
			Intents: old.Intents, Constraints: old.Constraints, Implicit: true, Extent: x.wire(),
		}})
	}
}

func (sub *Subscription) isWide() bool { return sub != nil && !sub.extent().box.Fits(wideM) }

func (s *state) countSubscription(sub *Subscription, sign int) {
	s.subscribed[sub.Provider] += sign
	if of := (manager{sub.Provider, sub.Manager}); !sub.Implicit {
		s.explicit[of] += sign
		if s.explicit[of] == 0 {
			delete(s.explicit, of)
		}
	}
	if !sub.isWide() {
		return
	}
	if s.wide[sub.Provider] == nil {
		s.wide[sub.Provider] = map[geo.Box]int{}
	}
	counts, box := s.wide[sub.Provider], sub.extent().box
	counts[box] += sign
	if counts[box] == 0 {
		delete(counts, box)
	}
}

// checkWidth refuses to replace old by sub, either of which may be nil, if that passes a limit on wide subscriptions.
func (c *command) checkWidth(s *state, old, sub *Subscription, limit int) *Result {
	counts := s.wide[c.party]
	if c.legacy || len(counts) < limit || !sub.isWide() || counts[sub.extent().box] > 0 || old.isWide() && counts[old.extent().box] == 1 {
		return nil
	}
	return refuse(Forbidden, "%s may subscribe to %d different areas over %d km across: delete some, or let intents share one", c.party, maxWide, wideM/1000)
}

// checkLimit refuses a manager one more explicit subscription than its provider allows. old may be nil.
func (c *command) checkLimit(s *state, old *Subscription, limit int) *Result {
	switch {
	case limit == 0, c.version() < 5:
	case old != nil && !old.Implicit:
	case s.explicit[manager{c.party, c.Manager}] >= limit:
		return refuse(Forbidden, "this would pass the subject's limit subscriptions, which is %d: delete some, or have the provider raise it", limit)
	}
	return nil
}

func tooManySubscriptions(provider string) *Result {
	return refuse(Forbidden, "%s may have %d standard subscriptions: delete some, or let intents share one", provider, maxSubscriptions)
}

// presentSubscription returns the one that the command may replace or delete, which is nil for a creation.
func (c *command) presentSubscription(s *state, absent Outcome) (*Subscription, *Result) {
	switch old := s.subscriptions.get(c.id); {
	case old == nil && c.Version == "":
		return nil, nil
	case old == nil:
		return nil, refuse(absent, "there is no subscription with this id")
	case c.Version == "":
		return nil, refuse(Conflict, "this id is in use: to change its subscription, put the version in the path")
	case !c.owns(old.Provider, old.Manager):
		return nil, refuse(Forbidden, "this subscription has another manager")
	case c.Version != old.Version:
		return nil, refuse(Conflict, "the version is not the present one: read it again")
	default:
		return old, nil
	}
}

func (c *command) putSubscription(put *wire.PutSubscription) step {
	area, err := c.bill.Rare.Decode(put.GetArea(), true)
	if err != nil {
		return answer(refuse(Invalid, "%v", err))
	} else if !put.Intents && !put.Constraints {
		return answer(refuse(Invalid, "notify_for_operational_intents or notify_for_constraints must be true"))
	} else if refusal := checkURL("uss_base_url", put.Url); refusal != nil {
		return answer(refusal)
	}
	return func(s *state) *Result {
		old, refusal := c.presentSubscription(s, Invalid)
		if refusal != nil {
			return refusal
		} else if old == nil && s.subscribed[c.party] >= maxSubscriptions {
			return tooManySubscriptions(c.party)
		}
		x, now := extentOf(area), c.machine.index.Now()
		if c.version() < 5 {
			x.keepTimesVersion4(old)
		}
		if refusal := x.settleTimes(old, min(max(put.Now, now-lateness), c.latest()+lateness)); refusal != nil {
			return refusal
		}
		sub := c.newSubscription(c.id, x, &wire.Subscription{Url: put.Url, Intents: put.Intents, Constraints: put.Constraints})
		if refusal := cmp.Or(c.checkDependents(s, old, sub, now), c.checkWidth(s, old, sub, maxWide), c.checkLimit(s, old, int(put.Limit))); refusal != nil {
			return refusal
		}
		s.replaceSubscription(old, sub)
		return &Result{Outcome: Done, Subscription: sub}
	}
}

// settleTimes fills in the times that a subscription left out, and checks them.
func (x *extent) settleTimes(old *Subscription, now int64) *Result {
	switch {
	case x.start == geo.Always:
		x.start = now
	case x.start < now-lateness && (old == nil || x.start < old.Extent.Start):
		return refuse(Invalid, "extents.time_start: is over %d minutes ago", lateness/minute)
	}
	if x.end == geo.Forever {
		x.end = x.start + maxSubscriptionLife
		if old != nil && old.Extent.End > max(x.start, now) { // An update keeps its end, as far as that is allowed.
			x.end = min(x.end, old.Extent.End)
		}
	}
	switch {
	case x.end <= max(x.start, now):
		return refuse(Invalid, "extents.time_end: must be after the start, and in the future")
	case x.end-x.start > maxSubscriptionLife:
		return refuse(Invalid, "extents.time_end: a subscription may last 24 hours")
	case x.start > now+index.MaxEndAhead:
		return refuse(Invalid, "extents.time_start: is over a year ahead")
	}
	return nil
}

func (c *command) checkDependents(s *state, old, sub *Subscription, now int64) (refusal *Result) {
	s.eachDependent(sub.ID, func(intent index.ID) bool {
		r := s.references.get(intent)
		x := r.extent
		if !c.former { // An intent may attach at any altitude, so a change must cover only what was covered.
			x.floorM, x.ceilingM = max(x.floorM, old.Extent.FloorM), min(x.ceilingM, old.Extent.CeilingM)
		}
		if !sub.covers(x, now, lateness) || sub.Extent.FloorM > x.floorM || sub.Extent.CeilingM < x.ceilingM {
			refusal = refuse(Invalid, "extents: would not cover the operational intent %s, which depends on this subscription", intent)
		} else if !sub.Intents && r.State == index.Activated && !c.former {
			refusal = refuse(Invalid, "notify_for_operational_intents: the Activated intent %s depends on it", intent)
		}
		return refusal == nil
	})
	return refusal
}

func (c *command) deleteSubscription(s *state) *Result {
	if c.Version == "" {
		return refuse(Invalid, "a deletion needs the version in the path")
	}
	old, refusal := c.presentSubscription(s, NotFound)
	if refusal != nil {
		return refusal
	} else if s.hasDependents(c.id) {
		return refuse(Invalid, "operational intents depend on this subscription: detach or delete them first")
	}
	return &Result{Outcome: Done, Subscription: old, Audience: s.replaceSubscription(old, nil)}
}
