package registry

// This file judges the commands of Remote ID, whose records package remoteid keeps.

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/remoteid"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// poleSteps is the latitude of the north pole, in a box's steps.
const poleSteps = 1 << 30

// RemoteWork is the rare toll of each write. Beside full quotas, one write costs every node about 0.1 ms, to count
// the subscriptions in a place. The usual toll would let a provider fill the ordered step with those. This allows 1,000 a second.
const RemoteWork = 1000 * index.RareRefill

func (c *command) writeRemote(write *wire.WriteRemote) step {
	c.bill.Rare.Spend(RemoteWork)
	box := write.GetExtent().Box()
	switch _, known := remoteid.TermsOf[write.GetKind()]; {
	case write == nil, !known, box.South > box.North, box.South < -poleSteps, box.North > poleSteps:
		return answer(refuse(Invalid, "the command's fields do not go together"))
	case write.Extent == nil && c.Version == "":
		return answer(refuse(Invalid, "a deletion needs the version in the path"))
	case write.Extent != nil:
		if refusal := checkURL("url", write.Url); refusal != nil {
			return answer(refusal)
		}
	}
	// InterUSS's suite lengthens a subscription without naming its version, and demands 400, not 409.
	if refusal := checkLife(write.Extent.GetStart(), write.Extent.GetEnd()); refusal != nil && write.Kind == remoteid.Subscription {
		return answer(refusal)
	}
	return func(s *state) *Result {
		c.machine.sweepRemote(s) // so that records lapse at least as fast as they are made
		old, now := s.remote.Get(write.Kind, c.id), c.believed(c.Now)
		if refusal := c.mayReplaceRemote(old, write); refusal != nil {
			return refusal
		}
		answered := c.party == c.machine.provider
		if write.Extent == nil {
			return &Result{Outcome: Done, Remote: old, Audience: s.remote.Replace(old, nil, now, answered)}
		}
		r, refusal := c.newRemote(old, write, now)
		if refusal != nil {
			return refusal
		} else if refusal := checkRemoteQuotas(s.remote, r, old == nil, now); refusal != nil {
			return refusal
		}
		return &Result{Outcome: Done, Remote: r, Audience: s.remote.Replace(old, r, now, answered)}
	}
}

// mayReplaceRemote has F3411's statuses, which are not F3548's. old is nil if there is no such record.
func (c *command) mayReplaceRemote(old *remoteid.Record, write *wire.WriteRemote) *Result {
	name, stale := remoteid.TermsOf[write.Kind].Name, Conflict
	if write.Kind == remoteid.Subscription && write.Extent == nil {
		stale = Invalid
	}
	switch {
	case old == nil && c.Version == "":
		return nil
	case old == nil:
		return refuse(NotFound, "there is no %s with this id", name)
	}
	return c.mayReplace(name, old.Provider, old.Manager, old.Version, stale)
}

func (c *command) newRemote(old *remoteid.Record, write *wire.WriteRemote, now int64) (*remoteid.Record, *Result) {
	var was *wire.Extent
	if old != nil {
		was = old.Extent
	}
	x := extent{box: write.Extent.Box(), start: write.Extent.Start, end: write.Extent.End}
	var refusal *Result
	switch {
	case write.Kind == remoteid.Subscription:
		refusal = x.settleSubscription(was, now)
	case x.end == geo.Forever && old == nil:
		refusal = refuse(Invalid, "extents.time_end: is missing")
	case x.end != geo.Forever && x.end > now+index.MaxEndAhead:
		refusal = refuse(Invalid, "extents.time_end: is over a year ahead")
	default:
		refusal = x.settleTimes(was, now)
	}
	return &remoteid.Record{ID: c.id, RemoteRecord: &wire.RemoteRecord{
		Kind: write.Kind, Provider: c.party, Manager: c.Manager, Url: write.Url, Version: c.newVersion(), Extent: x.wire(),
	}}, refusal
}

func checkRemoteQuotas(s *remoteid.State, r *remoteid.Record, isNew bool, now int64) *Result {
	switch terms := remoteid.TermsOf[r.Kind]; {
	case isNew && s.Held(r.Kind, r.Provider, r.Manager) >= terms.PerSubject:
		return refuse(TooMany, "a subject may have %d Remote ID %ss: delete some", terms.PerSubject, terms.Name)
	case isNew && s.Held(r.Kind, r.Provider, "") >= terms.PerProvider:
		return refuse(TooMany, "%s may have %d Remote ID %ss: delete some", r.Provider, terms.PerProvider, terms.Name)
	case r.Kind == remoteid.Subscription && s.Stacked(r, now) >= remoteid.MaxStacked:
		return refuse(TooMany, "a subject may have %d subscriptions in one place: delete one, or use it", remoteid.MaxStacked)
	}
	return nil
}

func (m *Machine) sweepRemote(s *state) { s.remote.Sweep(m.index.Now(), m.IsMember) }

// IsMember reports whether a provider is in the charter. A removed provider's Remote ID
// records are dropped a few at a time, and none is shown meanwhile.
func (m *Machine) IsMember(provider string) bool { return m.index.Charter().Provider(provider) != nil }

// Remote returns a service area or a Remote ID subscription, which may have ended, or nil.
func (m *Machine) Remote(kind remoteid.Kind, id index.ID) *remoteid.Record {
	if r := m.state.Load().remote.Get(kind, id); r != nil && m.IsMember(r.Provider) {
		return r
	}
	return nil
}

// SearchRemote returns, by id, those that are near a box at some time from start to end.
func (m *Machine) SearchRemote(kind remoteid.Kind, box geo.Box, start, end int64) []*remoteid.Record {
	found := m.state.Load().remote.Search(kind, box.Grown(remoteid.MarginM), start, end)
	return slices.DeleteFunc(found, func(r *remoteid.Record) bool { return !m.IsMember(r.Provider) })
}

// RemoteCount returns a Remote ID subscription's notification index, or false if the subscription has gone.
func (m *Machine) RemoteCount(id index.ID) (count uint32, ok bool) {
	if counts := m.state.Load().remote.Tally(); counts != nil {
		return counts.Count(id)
	}
	return 0, false
}
