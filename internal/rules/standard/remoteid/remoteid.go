// Package remoteid is the replicated state behind both versions of the ASTM F3411 API: service
// areas, which say whom to ask about the drones in a place, and subscriptions to them.
//
// Neither reserves sky, so the index never hears of them. A record holds only the box round its
// outline, so each has a small, fixed size and the ordered step does no geometry. Notification
// indices are counted outside that step, in a tally of their own that no flight's change reaches.
//
// Package registry judges the commands, and hashes and saves the records beside its own.
package remoteid

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/tally"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// Kind tells a service area from a subscription. Each kind has its own ids.
type Kind = wire.RemoteKind

// The kinds.
const (
	Area         = wire.RemoteKind_ServiceArea
	Subscription = wire.RemoteKind_AreaSubscription
)

// Terms are the limits on one kind of record. They are part of every verdict.
type Terms struct {
	Name string
	// PerProvider and PerSubject count records that have ended too, until they are dropped.
	PerProvider, PerSubject int
	// Linger is how long after its end a record can still be read by its id.
	Linger time.Duration
}

// TermsOf has the terms of each kind.
var TermsOf = map[Kind]Terms{
	Area:         {"service area", 20_000, 10_000, 30 * time.Minute},
	Subscription: {"subscription", 10_000, 5000, 5 * time.Minute},
}

const (
	// MaxStacked is the most subscriptions that one subject has in one place.
	MaxStacked = 10
	// sweepBudget is the most records of one provider that a sweep drops.
	sweepBudget = 16
)

// Record is a service area or a subscription. It never changes.
type Record struct {
	ID index.ID
	*wire.RemoteRecord
}

// Stored returns the form in which it is hashed and saved.
func (r *Record) Stored() *wire.Record {
	return &wire.Record{Id: r.ID[:], Kind: &wire.Record_Remote{Remote: r.RemoteRecord}}
}

// row repeats what a search looks at, so that it follows no pointer to a record that does not match.
type row struct {
	kind       Kind
	id         index.ID
	box        geo.Box
	start, end int64
	record     *Record
}

// holder is a subject's records of one kind or, with no subject, a provider's.
type holder struct {
	kind              Kind
	provider, subject string
}

// State is every record. Get, Search, All and Tally may run on any goroutine; the rest belong to the ordered step.
type State struct {
	// hashed is told of each record that comes or goes.
	hashed func(r *wire.Record, comes bool)
	held   map[holder]int
	// subscribed has each subject's subscriptions, and endings each provider's records in the order that they lapse.
	// Like held, they have no empty values.
	subscribed map[holder]map[index.ID]row
	endings    map[string]*btree.BTreeG[*Record]
	// tally is nil until there has been a subscription.
	tally atomic.Pointer[tally.Tally]

	// mu guards rows. A search holds it only to take a lazy copy.
	mu   sync.Mutex
	rows *btree.BTreeG[row]
}

var noLocks = btree.Options{NoLocks: true}

// New returns an empty state, which tells hashed of each record that comes or goes.
func New(hashed func(r *wire.Record, comes bool)) *State {
	return &State{
		hashed: hashed, held: map[holder]int{}, subscribed: map[holder]map[index.ID]row{}, endings: map[string]*btree.BTreeG[*Record]{},
		rows: btree.NewBTreeGOptions(func(a, b row) bool { return cmp.Or(cmp.Compare(a.kind, b.kind), a.id.Compare(b.id)) < 0 }, noLocks),
	}
}

// Get returns a record, which may have ended, or nil.
func (s *State) Get(kind Kind, id index.ID) *Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	found, _ := s.rows.Get(row{kind: kind, id: id})
	return found.record
}

func (s *State) frozen() *btree.BTreeG[row] {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rows.IsoCopy()
}

// All returns the records as they are at the call, by kind and then id.
func (s *State) All() iter.Seq[*Record] {
	rows := s.frozen()
	return func(yield func(*Record) bool) { rows.Scan(func(r row) bool { return yield(r.record) }) }
}

func (r *row) meets(box geo.Box, start, end int64) bool {
	return r.start <= end && start <= r.end && r.box.Meets(box)
}

// Search returns, by id, the records that met a box at one moment during the call. Both times are included.
func (s *State) Search(kind Kind, box geo.Box, start, end int64) (found []*Record) {
	s.frozen().Ascend(row{kind: kind}, func(r row) bool {
		if r.kind == kind && r.meets(box, start, end) {
			found = append(found, r.record)
		}
		return r.kind == kind
	})
	return found
}

// Held returns how many records of a kind a subject has or, for "", the whole provider.
func (s *State) Held(kind Kind, provider, subject string) int {
	return s.held[holder{kind, provider, subject}]
}

// Stacked counts the subject's other subscriptions that hold the middle of this one, during what is left of its time.
// Counting all that it meets would refuse one wide subscription over ten small ones that lie far apart.
func (s *State) Stacked(sub *Record, now int64) (n int) {
	box := sub.Extent.Box()
	latitude := int32((int64(box.South) + int64(box.North)) / 2)
	middle := geo.Box{West: box.West + box.Width/2, South: latitude, North: latitude}
	for id, other := range s.subscribed[holder{Subscription, sub.Provider, sub.Manager}] {
		if id != sub.ID && other.meets(middle, max(sub.Extent.Start, now), sub.Extent.End) {
			n++
		}
	}
	return n
}

// Replace puts r in the place of old. Either may be nil.
//
// A change of a service area counts for each subscription over its old or new box that has not ended by now,
// and the audience is those, if it is wanted. The audience of a deleted subscription holds its last count.
func (s *State) Replace(old, r *Record, now int64, wanted bool) (audience *tally.Audience) {
	s.swap(old, r)
	before, after, counts := cmp.Or(old, r), cmp.Or(r, old), s.Tally()
	switch {
	case after.Kind == Area && counts == nil:
	case after.Kind == Area:
		if wanted {
			audience = new(tally.Audience)
		}
		counts.Change(tally.Scope{Box: after.Extent.Box(), Start: now, End: geo.Forever, Topics: tally.Intents}, before.Extent.Box(), audience)
	case r == nil:
		return counts.Unwatch(old.ID)
	default:
		if counts == nil {
			counts = tally.New()
			s.SetTally(counts)
		}
		counts.Watch(tally.Subscriber{ID: r.ID, Provider: r.Provider, URL: r.Url},
			tally.Scope{Box: r.Extent.Box().Grown(MarginM), Start: geo.Always, End: r.Extent.End, Topics: tally.Intents})
	}
	return audience
}

// MarginM is how near a box must be to match.
const MarginM = 50

// Load takes a record from a snapshot, whose tally has its count already.
func (s *State) Load(r *Record) { s.swap(s.Get(r.Kind, r.ID), r) }

// Tally returns the notification indices, or nil if there has never been a subscription.
func (s *State) Tally() *tally.Tally { return s.tally.Load() }

// SetTally takes the notification indices from a snapshot.
func (s *State) SetTally(t *tally.Tally) { s.tally.Store(t) }

func (r *Record) row() row { return row{r.Kind, r.ID, r.Extent.Box(), r.Extent.Start, r.Extent.End, r} }

func (s *State) swap(old, r *Record) {
	if old != nil {
		s.forget(old)
	}
	if r != nil {
		s.enter(r)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if r == nil {
		s.rows.Delete(old.row())
	} else {
		s.rows.Set(r.row())
	}
}

func (r *Record) holders() (subject, provider holder) {
	return holder{r.Kind, r.Provider, r.Manager}, holder{r.Kind, r.Provider, ""}
}

func (s *State) enter(r *Record) {
	s.hashed(r.Stored(), true)
	subject, provider := r.holders()
	s.held[subject]++
	s.held[provider]++
	if s.endings[r.Provider] == nil {
		s.endings[r.Provider] = btree.NewBTreeGOptions(lapsesBefore, noLocks)
	}
	s.endings[r.Provider].Set(r)
	if r.Kind != Subscription {
		return
	}
	if s.subscribed[subject] == nil {
		s.subscribed[subject] = map[index.ID]row{}
	}
	s.subscribed[subject][r.ID] = r.row()
}

func (s *State) forget(r *Record) {
	s.hashed(r.Stored(), false)
	subject, provider := r.holders()
	delete(s.subscribed[subject], r.ID)
	for _, h := range [...]holder{subject, provider} {
		s.held[h]--
		if s.held[h] == 0 {
			delete(s.held, h)
			delete(s.subscribed, h)
		}
	}
	s.endings[r.Provider].Delete(r)
	if s.endings[r.Provider].Len() == 0 {
		delete(s.endings, r.Provider)
	}
}

func (r *Record) lapse() int64 { return r.Extent.End + TermsOf[r.Kind].Linger.Microseconds() }

func lapsesBefore(a, b *Record) bool {
	return cmp.Or(cmp.Compare(a.lapse(), b.lapse()), cmp.Compare(a.Kind, b.Kind), a.ID.Compare(b.ID)) < 0
}

// Sweep drops a few of each provider's records that have lapsed by now. All of a provider's have lapsed once it is no member.
func (s *State) Sweep(now int64, isMember func(provider string) bool) {
	for _, provider := range slices.Sorted(maps.Keys(s.endings)) { // The tally's hash depends on the order.
		endings, member := s.endings[provider], isMember(provider)
		for range sweepBudget {
			first, ok := endings.Min()
			if !ok || member && first.lapse() > now {
				break
			}
			s.swap(first, nil)
			if first.Kind == Subscription {
				s.Tally().Unwatch(first.ID)
			}
		}
	}
}
