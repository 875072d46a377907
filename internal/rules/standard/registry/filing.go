package registry

import (
	"cmp"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// filing is the creation or update of a reference, with the work done on it ahead.
type filing struct {
	*command
	put      *wire.PutReference
	plan     *geo.Plan
	next     *Reference // without its entry
	commit   *index.Prepared
	standard *index.Standard // the commit's
	// storedBytes is set only for a constraint.
	storedBytes int64
	// probe is nil if it needs no key.
	probe *probe
	key   map[index.Token]bool
	// lacks is set once the key has been checked.
	lacks func(*Reference) bool
}

func (c *command) putReference(put *wire.PutReference) step {
	f := &filing{command: c, put: cmp.Or(put, &wire.PutReference{})}
	if refusal := f.check(); refusal != nil {
		return answer(refusal)
	}
	if err := f.prepare(); err != nil {
		return answer(refuse(Invalid, "%v", err))
	}
	return func(s *state) *Result {
		isNominal := index.State(f.put.State) < index.Nonconforming // A stray drone's sky waits for no second check.
		if isNominal && c.Basis < c.machine.index.Enacted(c.party) {
			return refuse(Again, "the provider has changed its own rules since this command was built")
		}
		return f.noteRace(f.apply(s))
	}
}

// check finds what is wrong with the filing in any state.
func (f *filing) check() *Result {
	put := f.put
	subscribes := len(put.Subscription) > 0 || put.NewSubscription != nil
	switch {
	case put.State > uint32(index.Contingent), put.Constraint && (put.State != 0 || put.Priority != nil || subscribes),
		len(put.Key)%len(index.Token{}) != 0, len(put.Subscription) != 0 && len(put.Subscription) != len(index.ID{}),
		put.OvnSuffix != "" && !isText(put.OvnSuffix, maxSuffixBytes), put.GetPriority() > charter.MaxPriority:
		return refuse(Invalid, "the command's fields do not go together")
	case len(put.Key) > index.MaxKey*len(index.Token{}):
		return refuse(Invalid, "key: the limit is %d OVNs", index.MaxKey)
	case f.Version == "" && index.State(put.State) > f.lastFirstState():
		return refuse(Invalid, "state: a new operational intent must be Accepted or Activated, since only a cleared one can go off nominal")
	case len(put.Subscription) > 0 && put.NewSubscription != nil:
		return refuse(Invalid, "subscription_id: cannot go with new_subscription")
	case !subscribes && index.State(put.State) != index.Accepted:
		return refuse(Invalid, "subscription_id: this state needs a subscription, or new_subscription")
	case put.NewSubscription != nil:
		return cmp.Or(checkURL("uss_base_url", put.Url), checkURL("new_subscription.uss_base_url", put.NewSubscription.Url))
	}
	return checkURL("uss_base_url", put.Url)
}

// lastFirstState is the highest state in which an intent may be created.
func (f *filing) lastFirstState() index.State {
	switch {
	case f.before4:
		return index.Accepted
	case f.version() < 5:
		return index.Activated
	}
	return index.Contingent
}

func (f *filing) prepare() (err error) {
	put := f.put
	f.bill.Rare.Spend(index.TokenWork * len(put.Key) / len(index.Token{}))
	if f.plan, err = f.bill.Rare.Decode(put.Plan, false); err != nil {
		return err
	}
	f.bill.AddPlan(f.plan)
	f.bill.AddPlan(f.plan) // for its envelope, and the check of its key
	f.next = &Reference{Manager: f.Manager, URL: put.Url, Suffix: put.OvnSuffix, Revision: 1}
	if err := f.next.setPlan(f.plan); err != nil {
		return err
	}
	commit := &index.Commit{
		ID: f.id, Source: index.FromStandard, Nonce: [nonceBytes]byte(f.Nonce), Priority: int(put.GetPriority()), Plan: f.plan,
		AnswerBy: f.AnswerBy, Standard: &index.Standard{State: index.State(put.State), Undeclared: put.Priority == nil},
	}
	if put.OvnSuffix != "" {
		commit.Standard.Token = TokenOf(f.id.String() + "_" + put.OvnSuffix)
	}
	switch {
	case put.Constraint:
		commit.Kind, f.storedBytes = index.Restriction, index.Stored(f.plan)
	case commit.Standard.State >= index.Nonconforming:
		commit.Kind = index.Hazard
	default:
		probe, err := newProbe(f.plan)
		if err != nil {
			return err
		}
		f.probe, f.key = probe, make(map[index.Token]bool, len(put.Key)/len(index.Token{}))
		for token := range slices.Chunk(put.Key, len(index.Token{})) {
			f.key[index.Token(token)] = true
		}
	}
	f.commit, f.standard = f.prepareInIndex(commit), commit.Standard
	return nil
}

func (f *filing) apply(s *state) *Result {
	absent := Invalid
	if f.put.Constraint {
		absent = Conflict
	}
	old, refusal := f.present(s, f.put.Constraint, absent)
	refusal = cmp.Or(f.checkAuthority(), refusal)
	if refusal == nil && f.probe != nil { // Word that a drone has strayed is taken from anyone.
		refusal = f.checkUp(s)
	}
	if refusal != nil {
		return refusal
	}
	if old != nil && old.State.Flying() {
		f.standard.StandIns = f.ownStandIns()
	}
	was, sub, refusal := f.admit(s, old)
	if refusal != nil {
		return refusal
	}
	if refusal := f.checkKey(s, sub != nil && sub.Constraints); refusal != nil {
		f.machine.index.KeepID(f.party, f.id)
		f.claim()
		return refusal
	}
	held := f.held(old)
	v := f.machine.index.ApplyPrepared(f.party, f.commit)
	if len(v.Missed) > 0 {
		missing := found{}
		for _, e := range v.Missed {
			missing.add(s.resolve(e))
		}
		return lacking(missing)
	}
	if !v.Outcome.OK() {
		result, conflicts := fromVerdict(v), found{}
		for _, e := range v.Conflicts {
			conflicts.add(s.resolve(e))
		}
		result.Conflicts = conflicts.sorted()
		return result
	}
	f.next.Entry = f.machine.index.Whole(v.Entry)
	if f.next.Plan != f.plan { // The index has cut off its past, or taken it apart.
		_ = f.next.setPlan(f.next.Plan) // It has the outlines that were sent, or fewer.
	}
	if old != nil {
		f.next.Revision = min(old.Revision+1, math.MaxInt32)
	}
	if sub != nil {
		f.next.Subscription = sub.ID
	}
	if sub != was {
		s.replaceSubscription(was, sub)
	}
	s.replaceReference(old, f.next)
	if old != nil && old.Subscription != f.next.Subscription {
		defer f.machine.shrink(s, old.Subscription) // It hears of the change first.
	}
	defer f.relieveAfter(old) // Subscribers hear of the intent first.
	return f.announce(s, old, f.next, held)
}

// admit makes the checks that come before the key's. It returns the subscription to attach, if any, as it is and as it must become.
func (f *filing) admit(s *state, old *Reference) (was, sub *Subscription, refusal *Result) {
	if f.version() < 5 {
		return f.admitVersion4(s, old)
	}
	was, sub, refusal = f.subscription(s)
	if refusal = cmp.Or(refusal, f.tether(astraySince(old, f.standard.StandIns)), f.checkSuffix(s, old), f.checkStored(s, old)); refusal != nil {
		return nil, nil, refusal
	}
	var has *Subscription
	if old != nil {
		has = s.subscriptions.get(old.Subscription)
	}
	refusal = f.checkRoom(s, has, was, sub)
	if refusal != nil && index.State(f.put.State) >= index.Nonconforming {
		return has, has, nil // A stray's sky is closed even if neighbours have used up the subscriptions.
	}
	return was, sub, refusal
}

// checkRoom holds the change from was to sub to the provider's limits. has is the intent's subscription so far. Any may be nil.
func (f *filing) checkRoom(s *state, has, was, sub *Subscription) *Result {
	if was == nil && s.goesWith(has, f.id) {
		was = has
	}
	all, wide := maxSubscriptions, maxWide
	if index.State(f.put.State) != index.Accepted { // It must have one, so bookings leave it a tenth more.
		all, wide = all+all/10, wide+wide/10
	}
	if was == nil && sub != nil && s.subscribed[f.party] >= all {
		return tooManySubscriptions(f.party)
	}
	return f.checkWidth(s, was, sub, wide)
}

// checkAuthority keeps a provider from closing the sky with a token that it issued to itself.
func (f *filing) checkAuthority() *Result {
	if f.put.Constraint && !f.machine.hasAuthority(f.party) {
		return refuse(Forbidden, "constraints come from authorities, and the charter names none at %s", f.party)
	}
	return nil
}

// hasAuthority reports whether an authority of the charter acts through a provider.
func (m *Machine) hasAuthority(provider string) bool {
	return slices.ContainsFunc(m.index.Charter().Authorities, func(a charter.Authority) bool { return a.Provider == provider })
}

// tether refuses off-nominal volumes that are far from what the intent was last cleared for,
// since they become a hazard, which blocks every priority.
func (f *filing) tether(old *Reference) *Result {
	if index.State(f.put.State) < index.Nonconforming {
		return nil
	}
	if old == nil {
		f.next.cleared = f.next.extent.wire()
		return f.checkFound()
	}
	f.next.cleared = cmp.Or(old.cleared, old.extent.wire())
	cleared, x := fromWire(f.next.cleared), f.next.extent
	if !cleared.box.Grown(index.HazardReachM).Holds(x.box) || x.end > max(cleared.end, f.latest())+hazardOverrun {
		return refuse(Invalid, "extents: off nominal, they must stay within %d m of the box round the last cleared ones, "+
			"and end within %d minutes of those or of now", index.HazardReachM, hazardOverrun/minute)
	}
	if !f.former && max(x.start, f.machine.index.Present()) < cleared.start-hazardOverrun {
		return refuse(Invalid, "extents: off nominal, they may start at most %d minutes before the last cleared ones", hazardOverrun/minute)
	}
	if f.legacy {
		return nil
	}
	return f.checkReach(old, cleared.box)
}

// checkFound bounds an intent that begins off nominal, as when a USS has deleted one and finds its drone still
// in the air. No clearance says where that could be, so it gets no more sky than one drone that has been found.
func (f *filing) checkFound() *Result {
	const mostKm2 = index.DrawnWidthM * index.DrawnWidthM / 1e6
	km2, x := 0.0, f.next.extent
	for i := range f.plan.Len() {
		if f.plan.Leads(i) {
			km2 += f.plan.AreaKm2(i)
		}
	}
	if km2 > mostKm2 || !x.box.Fits(foundSpreadM) || x.end > f.latest()+hazardOverrun {
		return refuse(Invalid, "extents: a new intent that is off nominal may cover %.0f km², must fit a square of %d km, "+
			"and must end within %d minutes", mostKm2, foundSpreadM/1000, hazardOverrun/minute)
	}
	return nil
}

// checkReach keeps a hazard no larger than its drone could reach. One small volume
// may lie further out, since the drone may have been found there.
func (f *filing) checkReach(old *Reference, cleared geo.Box) *Result {
	present := f.machine.index.Present()
	since, found := present, false
	if old.State >= index.Nonconforming {
		since = old.StateSince
	}
	for i := range f.plan.Len() {
		start, _ := f.plan.Times(i)
		switch reachM := index.ReachM(max(start, present) - since); {
		case cleared.Grown(reachM).Holds(f.plan.Box(i)):
		case !found && f.plan.Box(i).Fits(index.DrawnWidthM):
			found = true
		default:
			return refuse(Invalid, "extents: number %d must stay within %.0f m of the box round the last cleared ones, "+
				"which is all that the drone could reach by then", i, reachM)
		}
	}
	return nil
}

// subscription returns the one to attach, if any, as it is and as it must become.
func (f *filing) subscription(s *state) (was, sub *Subscription, refusal *Result) {
	if implicit := f.put.NewSubscription; implicit != nil {
		return nil, f.implicitSubscription(s, implicit), nil
	} else if len(f.put.Subscription) == 0 {
		return nil, nil, nil
	}
	was = s.subscriptions.get(index.ID(f.put.Subscription))
	switch {
	case was == nil:
		return nil, nil, refuse(Invalid, "subscription_id: there is no such subscription")
	case !f.owns(was.Provider, was.Manager):
		return nil, nil, refuse(Forbidden, "subscription_id: this subscription has another manager")
	case !was.Intents && index.State(f.put.State) == index.Activated && !f.former:
		return nil, nil, refuse(Invalid, "subscription_id: an Activated intent needs one with notify_for_operational_intents")
	case was.Implicit:
		return was, f.grown(was, f.next.extent), nil
	case !was.covers(f.next.extent, f.machine.index.Now(), 0):
		return nil, nil, refuse(Invalid, "subscription_id: this subscription does not cover the intent's area and times")
	}
	return was, was, nil
}

func (f *filing) implicitSubscription(s *state, implicit *wire.ImplicitSubscription) *Subscription {
	id := f.fresh("subscription")
	for s.subscriptions.get(id) != nil {
		id = derive("subscription", id[:])
	}
	return f.newSubscription(id, f.next.extent, &wire.Subscription{
		Url: implicit.Url, Intents: true, Constraints: implicit.Constraints, Implicit: true,
	})
}
