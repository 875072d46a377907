package provider

// This file counts what each operator holds, and keeps it within its limits.
//
// The index knows what each flight holds and the book knows whose it is, so every node
// counts the live flights for itself. Filings that are under way are counted by their holds: see holds.go.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// recountInterval is how often a node counts the flights that have changed, so that a filing finds few.
const recountInterval = 50 * time.Millisecond

// share is what one flight counts for, or several.
type share struct{ flights, m2Hours, bytes int64 }

func (s share) plus(t share, sign int64) share {
	return share{s.flights + sign*t.flights, s.m2Hours + sign*t.m2Hours, s.bytes + sign*t.bytes}
}

func (s share) atLeast(t share) share {
	return share{max(s.flights, t.flights), max(s.m2Hours, t.m2Hours), max(s.bytes, t.bytes)}
}

// flightUsage is what one live flight counts for.
type flightUsage struct {
	// operator is "" while the book does not say.
	operator string
	live     share
	// astray is the m²·h of an intent that is off nominal, which are not in live: see astray.go.
	astray int64
}

// usage is this node's count for all of its provider's flights. It is safe for concurrent use.
type usage struct {
	stale   staleFlights
	holds   holds
	intents atomic.Pointer[Intents]

	mu sync.Mutex
	// byOperator is always the sum of the shares in flights.
	flights    map[index.ID]flightUsage
	byOperator map[string]share
	// astray is the same for their astray.
	astray map[string]int64

	filed filed
}

// set replaces one flight's usage. The caller holds mu.
func (u *usage) set(id index.ID, next flightUsage) {
	old := u.flights[id]
	u.byOperator[old.operator] = u.byOperator[old.operator].plus(old.live, -1)
	u.byOperator[next.operator] = u.byOperator[next.operator].plus(next.live, +1)
	u.astray[old.operator] -= old.astray
	u.astray[next.operator] += next.astray
	if next.live == (share{}) {
		delete(u.flights, id)
	} else {
		u.flights[id] = next
	}
}

// operatorOf returns the operator of a live flight that has been counted, or "".
func (u *usage) operatorOf(id index.ID) string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.flights[id].operator
}

// staleFlights collects the flights that must be looked at again. As an observer of the index, it takes those that change.
type staleFlights struct {
	owns func(*index.Entry) bool

	mu  sync.Mutex
	ids []index.ID
	all bool
	// named has the operators of the flights that last gained records, the newer ones
	// first. It spares every node a search of the book for each new flight.
	named [2]map[index.ID]string
}

// keptNames is how many flights each of staleFlights.named holds.
const keptNames = 4096

func (s *staleFlights) name(id index.ID, operator string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.named[0] == nil || len(s.named[0]) == keptNames {
		s.named = [2]map[index.ID]string{{}, s.named[0]}
	}
	s.named[0][id], s.ids = operator, append(s.ids, id)
}

func (s *staleFlights) operatorOf(id index.ID) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.named[0][id], s.named[1][id])
}

// Changed implements index.Observer.
func (s *staleFlights) Changed(c index.Change) {
	switch {
	case c.New != nil && s.owns(c.New):
		s.add(c.New.ID)
	case c.Old != nil && s.owns(c.Old):
		s.add(c.Old.ID)
	}
}

// Reset implements index.Observer.
func (s *staleFlights) Reset(index.Position) { s.addAll() }

func (s *staleFlights) add(id index.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ids = append(s.ids, id)
}

func (s *staleFlights) addAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = true
}

func (s *staleFlights) take() (ids []index.ID, all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ids, all = s.ids, s.all
	s.ids, s.all = nil, false
	return ids, all
}

// countUsage keeps the count until ctx ends and stop has been called.
func (p *Provider) countUsage(ctx context.Context) (stop func()) {
	u := &p.usage
	u.flights, u.byOperator, u.stale.owns = map[index.ID]flightUsage{}, map[string]share{}, p.counts
	u.astray = map[string]int64{}
	unobserve := p.index.Observe(&u.stale)
	unwatch := p.records.WatchNames(u.stale.name, u.stale.addAll)
	unwatchHolds := p.watchHolds()
	p.duties.Every(ctx, recountInterval, func() { p.withUsage(func(*usage) {}); p.dropHolds() })
	return func() { unobserve(); unwatch(); unwatchHolds() }
}

// withUsage recounts the flights that have changed, and then calls use under the lock.
func (p *Provider) withUsage(use func(*usage)) {
	u := &p.usage
	u.mu.Lock()
	defer u.mu.Unlock()
	ids, all := u.stale.take()
	if all {
		ids = slices.AppendSeq(ids, maps.Keys(u.flights))
		for _, e := range p.live(p.counts) {
			ids = append(ids, e.ID)
		}
	}
	for _, id := range ids {
		flight := u.flights[id]
		flight.live, flight.astray = share{}, 0
		e := p.index.Get(id)
		if e != nil && p.counts(e) && !e.State.Closed() {
			flight.live, flight.astray = shareOf(e)
		}
		if flight.live != (share{}) && e.Source == index.FromStandard {
			name := u.nameOfIntent(cmp.Or(e.Flight, id))
			if name == "" { // Its command is still being applied.
				u.stale.add(id)
			}
			flight.operator = cmp.Or(name, flight.operator)
		}
		if flight.operator == "" {
			flight.operator = u.stale.operatorOf(id)
		}
		if flight.operator == "" && flight.live.flights > 0 {
			if record, _ := p.records.Any(id); record != nil { // A book that cannot be read stops the node.
				flight.operator = record.Operator
			}
		}
		u.set(id, flight)
	}
	use(u)
}

// live returns the wanted entries that are in the local index's sky, by id.
func (p *Provider) live(wanted func(*index.Entry) bool) (flights []*index.Entry) {
	entries, _ := p.index.All()
	for e := range entries {
		if wanted(e) {
			flights = append(flights, e)
		}
	}
	return flights
}

// countFiling counts a filing against its operator's limits until release is called, or
// refuses it. It may take the operator no further past a limit than it already is.
func (p *Provider) countFiling(ctx context.Context, c Caller, id index.ID, priority int, plans ...*geo.Plan) (release func(), err error) {
	asked, err := p.weighFiling(ctx, c, id, priority, plans)
	if err != nil {
		return nil, err
	} else if c.Limits == (client.Limits{}) {
		return func() {}, nil
	}
	return p.takeHold(ctx, c, id, priority, asked)
}

// weighFiling returns what a filing counts for, or refuses it by what its operator holds already.
func (p *Provider) weighFiling(ctx context.Context, c Caller, id index.ID, priority int, plans []*geo.Plan) (asked share, err error) {
	if err := p.refuseSuspended(ctx, c, id); err != nil || c.Limits == (client.Limits{}) {
		return asked, err
	}
	asked = share{flights: 1}
	for _, plan := range plans {
		m2Hours, largestKm2 := index.Held(plan)
		if limit := c.Limits.VolumeKm2; limit > 0 && largestKm2 > float64(limit) {
			if err := p.Fresh(ctx); err != nil {
				return asked, err
			} else if !p.holdsVolumeOf(id, largestKm2) {
				return asked, OverLimit("volume_km2", limit)
			}
		}
		asked = asked.atLeast(share{m2Hours: m2Hours, bytes: index.Stored(plan)})
	}
	if p.checkLimits(c, id, priority, asked, nil) != nil {
		// This node may not yet have heard of a cancellation, or of an earlier try of this request.
		if err := p.Fresh(ctx); err != nil {
			return asked, err
		}
		if err := p.checkLimits(c, id, priority, asked, nil); err != nil {
			return asked, err
		}
	}
	return asked, nil
}

// holdsVolumeOf reports whether a flight's plan in force has a volume of at least some area.
func (p *Provider) holdsVolumeOf(id index.ID, km2 float64) bool {
	e := p.index.Get(id)
	if e == nil || !p.counts(e) || e.State.Closed() {
		return false
	}
	_, largestKm2 := index.Held(e.Plan)
	return km2 <= largestKm2
}

// checkLimits refuses a filing that would pass a limit, on top of its operator's live flights and of what others ask for.
func (p *Provider) checkLimits(c Caller, id index.ID, priority int, asked share, others map[index.ID]share) (err error) {
	passes := func(was, will, limit int64) bool {
		return limit > 0 && will > max(was, index.Allowance(limit, priority))
	}
	p.withUsage(func(u *usage) {
		live := func(of index.ID) share {
			if flight := u.flights[of]; flight.operator == c.Operator || of == id {
				return flight.live
			}
			return share{}
		}
		was := u.byOperator[c.Operator]
		if flight := u.flights[id]; flight.operator != c.Operator { // The book has yet to say that it is this operator's.
			was = was.plus(flight.live, +1)
		}
		own := u.flights[id].astray // An intent may come back with the sky that it has.
		was.m2Hours += own + max(0, u.astray[c.Operator]+u.holds.astrayWith(&astrayHold{operator: c.Operator})-own-astrayRoom(c.Limits))
		for other, held := range others {
			if other != id { // An earlier try's hold is no grant, so it excuses nothing.
				was = was.plus(live(other), -1).plus(live(other).atLeast(held), +1)
			}
		}
		has := live(id).plus(share{m2Hours: own}, +1)
		will := was.plus(has, -1).plus(has.atLeast(asked), +1)
		switch {
		case passes(was.flights, will.flights, int64(c.Limits.Flights)):
			err = OverLimit("flights", c.Limits.Flights)
		case passes(was.m2Hours, will.m2Hours, int64(c.Limits.HeldKm2Hours)*1e6):
			err = OverLimit("held_km2_hours", c.Limits.HeldKm2Hours)
		case passes(was.bytes, will.bytes, int64(c.Limits.StoredMiB)<<20):
			err = OverLimit("stored_mib", c.Limits.StoredMiB)
		}
	})
	return err
}

// SubscriptionWriter returns WriteRecord for a caller's subscriptions, whose keys start with prefix.
// The book itself counts them, so puts that are under way together cannot pass the caller's limit.
func (p *Provider) SubscriptionWriter(c Caller, prefix string) feed.Writer {
	limit := c.Limits.Subscriptions
	full := func() (bool, error) {
		held := 0
		err := p.book.Scan(book.Prefix(prefix), func(string, []byte) bool { held++; return held < limit })
		return held >= limit, err
	}
	return func(ctx context.Context, key string, value []byte, amend func(*book.Txn) error) (bool, error) {
		return p.WriteRecord(ctx, key, value, func(txn *book.Txn, adds bool) error {
			if err := amend(txn); err != nil || !adds || limit == 0 {
				return Explain(err)
			}
			txn.Conditions = append(txn.Conditions, book.Fewer(prefix, uint32(limit)))
			if seems, _ := full(); !seems { // The condition decides.
				return nil
			} else if err := p.FreshBook(ctx); err != nil {
				return err
			}
			is, err := full()
			_, exists, getErr := p.book.Get(key)
			if err := errors.Join(err, getErr); err != nil {
				return unavailable(theBook, err)
			} else if is && !exists {
				return OverLimit("subscriptions", limit)
			}
			return nil
		})
	}
}

// refuseSuspended refuses a suspended operator more sky, unless it is for a drone that is already in the air.
func (p *Provider) refuseSuspended(ctx context.Context, c Caller, id index.ID) error {
	if !c.Suspended {
		return nil
	}
	if err := p.Fresh(ctx); err != nil {
		return err
	}
	if e := p.index.Get(id); e != nil && p.counts(e) && e.InAir(p.now()) {
		return nil
	}
	return failure(http.StatusForbidden, "suspended",
		"the provider has suspended this operator, which can still read, cancel and end its flights and look after those in the air")
}

// OverLimit refuses a request that would take an operator past one of its limits.
// name is the limit's name in JSON.
func OverLimit(name string, limit int) *Error {
	return failure(http.StatusForbidden, "over_quota",
		"this would pass the operator's limit %s, which is %d: ask for less, free some, or have the provider raise it", name, limit)
}

// holdings implements access.Holdings.
type holdings struct{ *Provider }

// Holders implements access.Holdings.
func (p holdings) Holders() map[string]bool {
	holds := map[string]bool{}
	p.withUsage(func(u *usage) {
		for name, held := range u.byOperator {
			holds[name] = held != share{}
		}
	})
	return holds
}

// HeldBy implements access.Holdings.
func (p holdings) HeldBy(names []string) []client.Usage {
	each := make([]client.Usage, len(names))
	p.withUsage(func(u *usage) {
		for i, name := range names {
			held := u.byOperator[name]
			each[i] = client.Usage{Flights: int(held.flights), HeldKm2Hours: float64(held.m2Hours) / 1e6, StoredMiB: float64(held.bytes) / (1 << 20)}
		}
	})
	return each
}
