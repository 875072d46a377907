package registry

import (
	"cmp"
	"crypto/sha256"
	"math"
	"sync"

	"github.com/tidwall/btree"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/space"
	"github.com/airpact/airpact/internal/rules/standard/tally"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// lapseBudget is the most ended subscriptions, and the most tombstones, that one command drops.
const lapseBudget = 8

// state is what the log decides beyond the index. Only the ordered step writes
// it, so the ordered step reads it without a lock. Its records are immutable.
type state struct {
	// The ordered step's alone.
	used    bool // whether any record was ever kept
	sum     index.SetHash
	lapses  *btree.BTreeG[lapse] // of the subscriptions that no intent depends on
	burials *btree.BTreeG[lapse] // of the tombstones
	// nextLapse is at most the first of lapses.
	nextLapse int64
	// subscribed and reported count each provider's subscriptions, and the statuses that it has set.
	subscribed, reported map[string]int
	// explicit counts each manager's subscriptions that are not implicit.
	explicit map[manager]int
	// constraintBytes is what each manager's constraints store.
	constraintBytes map[manager]int64
	// wide counts each provider's subscriptions to each wide box.
	wide map[string]map[geo.Box]int

	tally *tally.Tally // nil until there has been a subscription

	// mu guards tally's pointer and the rest. Native commands take it only to expire something here.
	mu            sync.RWMutex
	references    table[*Reference]
	subscriptions table[*Subscription]
	statuses      table[*Status]
	tombstones    table[*tombstone]
	strays        table[*stray]
	dependents    *btree.BTreeG[dependent]
	envelopes     space.Index[*Reference]
}

type lapse struct {
	at int64
	id index.ID
}

func (a lapse) before(b lapse) bool { return cmp.Or(cmp.Compare(a.at, b.at), a.id.Compare(b.id)) < 0 }

type manager struct{ provider, subject string }

type dependent struct{ subscription, intent index.ID }

var noLocks = btree.Options{NoLocks: true}

func newState() *state {
	return &state{
		references: newTable[*Reference](), subscriptions: newTable[*Subscription](), statuses: newTable[*Status](),
		strays: newTable[*stray](), explicit: map[manager]int{}, constraintBytes: map[manager]int64{},
		nextLapse: math.MaxInt64, subscribed: map[string]int{}, wide: map[string]map[geo.Box]int{}, reported: map[string]int{},
		tombstones: newTable[*tombstone](), lapses: btree.NewBTreeGOptions(lapse.before, noLocks), burials: btree.NewBTreeGOptions(lapse.before, noLocks),
		dependents: btree.NewBTreeGOptions(func(a, b dependent) bool {
			return cmp.Or(a.subscription.Compare(b.subscription), a.intent.Compare(b.intent)) < 0
		}, noLocks),
	}
}

// stored is a record that is hashed and saved.
type stored interface {
	comparable
	record() *wire.Record
}

// table is ordered by id, and copies itself lazily for snapshots and wide reads.
type table[T stored] struct{ *btree.BTreeG[row[T]] }

type row[T stored] struct {
	id    index.ID
	value T
}

func newTable[T stored]() table[T] {
	return table[T]{btree.NewBTreeGOptions(func(a, b row[T]) bool { return a.id.Compare(b.id) < 0 }, noLocks)}
}

// get returns nil if there is no such record.
func (t table[T]) get(id index.ID) T {
	r, _ := t.Get(row[T]{id: id})
	return r.value
}

// put replaces a record, or deletes it for nil. It needs s.mu.
func (t table[T]) put(s *state, id index.ID, value T) {
	var none T
	var old row[T]
	s.used = true
	if value == none {
		old, _ = t.Delete(row[T]{id: id})
	} else {
		old, _ = t.Set(row[T]{id, value})
		s.sum.Add(digest(value.record()))
	}
	if old.value != none {
		s.sum.Remove(digest(old.value.record()))
	}
}

// frozen returns a copy that can be read with no lock.
func (t table[T]) frozen(s *state) table[T] {
	s.mu.Lock()
	defer s.mu.Unlock()
	return table[T]{t.IsoCopy()}
}

func digest(r *wire.Record) [32]byte {
	data, _ := r.MarshalVT() // A generated message always encodes.
	return sha256.Sum256(data)
}

// replaceReference puts r in the place of old. Either may be nil.
func (s *state) replaceReference(old, r *Reference) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old != nil {
		s.envelopes.Remove(old.handle)
		s.countConstraint(old, -1)
		s.dependents.Delete(dependent{old.Subscription, old.ID})
	}
	if r == nil {
		s.references.put(s, old.ID, nil)
	} else {
		s.references.put(s, r.ID, r)
		s.place(r)
	}
	if old != nil && old.Subscription != (index.ID{}) {
		s.release(s.subscriptions.get(old.Subscription))
	}
}

// place enters a reference in the index of envelopes, in its manager's count, and among its subscription's dependents.
func (s *state) place(r *Reference) {
	r.handle = s.envelopes.Insert(r.envelope, r)
	s.countConstraint(r, +1)
	if sub := s.subscriptions.get(r.Subscription); sub != nil {
		s.dependents.Set(dependent{sub.ID, r.ID})
		s.lapses.Delete(sub.lapse())
	}
}

// release follows an intent's leaving a subscription. If it was the last, an implicit subscription
// goes, and any other is left to lapse.
func (s *state) release(sub *Subscription) {
	switch {
	case s.hasDependents(sub.ID):
	case sub.Implicit:
		s.swapSubscription(sub, nil)
	default:
		s.schedule(sub)
	}
}

func (s *state) eachDependent(subscription index.ID, visit func(intent index.ID) bool) {
	s.dependents.Ascend(dependent{subscription: subscription}, func(d dependent) bool {
		return d.subscription == subscription && visit(d.intent)
	})
}

func (s *state) hasDependents(subscription index.ID) (has bool) {
	s.eachDependent(subscription, func(index.ID) bool { has = true; return false })
	return has
}

// goesWith reports whether a subscription, which may be nil, ends when one of its intents leaves it.
func (s *state) goesWith(sub *Subscription, intent index.ID) (alone bool) {
	if sub == nil || !sub.Implicit {
		return false
	}
	s.eachDependent(sub.ID, func(id index.ID) bool { alone = id == intent; return alone })
	return alone
}

func (s *state) schedule(sub *Subscription) {
	if !s.hasDependents(sub.ID) {
		s.lapses.Set(sub.lapse())
		s.nextLapse = min(s.nextLapse, sub.lapse().at)
	}
}

// replaceSubscription puts sub in the place of old. Either may be nil.
// For a deletion it returns what will tell the last count.
func (s *state) replaceSubscription(old, sub *Subscription) *tally.Audience {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.swapSubscription(old, sub)
}

func (s *state) swapSubscription(old, sub *Subscription) *tally.Audience {
	if old != nil {
		s.lapses.Delete(old.lapse())
		s.countSubscription(old, -1)
	}
	if sub == nil {
		s.subscriptions.put(s, old.ID, nil)
		return s.tally.Unwatch(old.ID)
	}
	if s.tally == nil {
		s.tally = tally.New()
	}
	s.subscriptions.put(s, sub.ID, sub)
	s.countSubscription(sub, +1)
	s.schedule(sub)
	s.tally.Watch(tally.Subscriber{ID: sub.ID, Provider: sub.Provider, URL: sub.Url}, sub.scope())
	return nil
}

// lapse drops a few of the subscriptions that ended a while ago.
func (s *state) lapse(now int64) {
	for dropped := 0; dropped < lapseBudget && s.nextLapse <= now; dropped++ {
		first, ok := s.lapses.Min()
		if !ok {
			s.nextLapse = math.MaxInt64
			return
		}
		s.nextLapse = first.at
		if first.at <= now {
			s.replaceSubscription(s.subscriptions.get(first.id), nil)
		}
	}
}

// reachOf is extentOf without the altitudes, which no subscription is matched by.
func reachOf(p *geo.Plan) extent {
	start, end := p.Span()
	return extent{box: p.BoxAround(0, p.Len()), start: start, end: end}
}

// countExtents tells the tally of a change. Time that has passed concerns nobody, so neither does an expiry.
func (s *state) countExtents(before, after extent, constraint bool, now int64, audience *tally.Audience) {
	scope := tally.Scope{Box: after.box, Topics: tally.Intents, Start: max(min(before.start, after.start), now), End: max(before.end, after.end)}
	if constraint {
		scope.Topics = tally.Constraints
	}
	if scope.Start < scope.End {
		s.tally.Change(scope, before.box, audience)
	}
}
