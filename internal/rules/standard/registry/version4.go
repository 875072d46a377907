package registry

// This file has the rules of pool version 4 that version 5 replaced. Delete it with support for version 4.

import (
	"cmp"

	"github.com/airpact/airpact/internal/rules/geo"
)

// admitVersion4 gives any update a tenth more subscriptions, and spares no stray.
func (f *filing) admitVersion4(s *state, old *Reference) (was, sub *Subscription, refusal *Result) {
	all, wide := maxSubscriptions, maxWide
	if old != nil {
		all, wide = all+all/10, wide+wide/10
	}
	if f.put.NewSubscription != nil && s.subscribed[f.party] >= all {
		return nil, nil, tooManySubscriptions(f.party)
	}
	was, sub, refusal = f.subscription(s)
	return was, sub, cmp.Or(refusal, f.tether(old), f.checkSuffix(s, old), f.checkWidth(s, was, sub, wide))
}

// keepTimesVersion4 gives an update with no start or no end that of the subscription, which may be nil.
func (x *extent) keepTimesVersion4(old *Subscription) {
	if x.end == geo.Forever && old != nil {
		x.end = old.Extent.End
	}
	if x.start == geo.Always && old != nil {
		x.start = old.Extent.Start
	}
}
