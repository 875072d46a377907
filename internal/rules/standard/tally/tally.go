// Package tally counts the changes that concern each standard subscription,
// outside the log's ordered step.
//
// The ordered step only appends events to a list. Whoever needs a count plays
// the list up to the event that it cares about, and a background goroutine keeps
// the rest short. Counts are a pure function of the events, so all nodes agree.
//
// The state that is hashed and saved is the table as it was one to two epochs
// ago, and the events since. So the ordered step needs a count only a whole epoch
// after its event, and waits only if counting has fallen that far behind.
package tally

import (
	"crypto/sha256"
	"hash"
	"sync"
	"sync/atomic"
	"unique"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// epochEvents is part of the format. It is about a second of a very busy pool.
	epochEvents = 16384
	// batchEvents is how many events may wait before a goroutine is started for them.
	batchEvents = 128
)

// Topics is a set of the kinds of change.
type Topics uint8

// The topics.
const (
	Intents Topics = 1 << iota
	Constraints
)

// Scope is where, when and of what a subscription wants to hear, or a change tells.
type Scope struct {
	Box        geo.Box
	Start, End int64 // inclusive
	Topics     Topics
}

// Subscriber is whom to tell about a subscription.
type Subscriber struct {
	ID            index.ID
	Provider, URL string
}

// Notice is a subscription, and how many changes have concerned it.
type Notice struct {
	*Subscriber
	Count uint32
}

// Audience asks who is concerned by one change. It is no part of the state.
type Audience struct {
	// Provider, if set, leaves out the subscriptions of all others.
	Provider string

	tally    *Tally
	position uint64
	notices  []Notice
}

// Notices returns those concerned, with their counts just after the change, in no order.
// It may run on any goroutine. A nil Audience has none.
func (a *Audience) Notices() []Notice {
	if a == nil || a.tally == nil {
		return nil
	}
	a.tally.playThrough(a.position)
	return a.notices
}

type kind uint8

const (
	changed kind = iota
	watched
	unwatched
)

// event is a change, with its other box, or the start or end of a subscription.
type event struct {
	kind     kind
	scope    Scope
	other    geo.Box
	who      *Subscriber
	audience *Audience
}

// epoch is a run of events. Only the ordered step appends, and only the holder of Tally.mu sets base.
type epoch struct {
	first  uint64 // how many events came before
	events [epochEvents]event
	next   *epoch
	base   *frozen // the table before its first event
	// digest covers events[:hashed], and belongs to the ordered step.
	digest hash.Hash
	hashed int
}

// Tally is the counts. Watch, Unwatch, Change, Hash and Snapshot belong to the
// ordered step; the rest may run on any goroutine.
type Tally struct {
	// oldest has the hashed table, and newest is it or the epoch after it.
	oldest, newest *epoch
	appended       atomic.Uint64
	helping        atomic.Bool

	// mu is held by whoever plays events, and guards the rest.
	mu     sync.Mutex
	played atomic.Uint64
	at     *epoch
	table  *table
}

// New returns a tally with no subscriptions.
func New() *Tally { return startAt(0, list{}) }

func startAt(first uint64, from list) *Tally {
	table := newTable(from)
	e := &epoch{first: first, base: table.freeze(), digest: sha256.New()}
	t := &Tally{oldest: e, newest: e, at: e, table: table}
	t.appended.Store(first)
	t.played.Store(first)
	return t
}

// Watch starts a subscription at a count of zero, or changes one and keeps its count.
func (t *Tally) Watch(who Subscriber, scope Scope) {
	who.URL = shared(who.URL)
	t.append(event{kind: watched, scope: scope, who: &who})
}

// shared lets a crowd's URLs be compared without being read.
func shared(url string) string { return unique.Make(url).Value() }

// Unwatch ends a subscription, and returns an audience of it alone, with its last count.
func (t *Tally) Unwatch(id index.ID) *Audience {
	last := new(Audience)
	t.append(event{kind: unwatched, who: &Subscriber{ID: id}, audience: last})
	return last
}

// Change adds one to each subscription that meets scope, or would with the other box.
// audience may be nil.
func (t *Tally) Change(scope Scope, other geo.Box, audience *Audience) {
	t.append(event{kind: changed, scope: scope, other: other, audience: audience})
}

func (t *Tally) append(ev event) {
	n, e := t.appended.Load()+1, t.newest
	e.events[n-1-e.first] = ev
	if ev.audience != nil {
		ev.audience.tally, ev.audience.position = t, n
	}
	if n == e.first+epochEvents {
		t.playThrough(e.first)
		e.next = &epoch{first: n, digest: sha256.New()}
		t.oldest, t.newest = e, e.next
	}
	t.appended.Store(n)
	if n%batchEvents == 0 && t.helping.CompareAndSwap(false, true) {
		go t.help()
	}
}

func (t *Tally) help() {
	defer t.helping.Store(false)
	for t.played.Load() < t.appended.Load() {
		t.playThrough(t.appended.Load())
	}
}

// playThrough returns once so many events have been counted.
func (t *Tally) playThrough(position uint64) {
	for t.played.Load() < position {
		t.mu.Lock()
		for n, stop := t.played.Load(), min(position, t.played.Load()+batchEvents); n < stop; n++ {
			t.table.play(&t.at.events[n-t.at.first])
			if n+1 == t.at.first+epochEvents {
				t.at = t.at.next
				t.at.base = t.table.freeze()
			}
			t.played.Store(n + 1)
		}
		t.mu.Unlock()
	}
}

// Count returns a subscription's count, as of no earlier than the call.
func (t *Tally) Count(id index.ID) (count uint32, ok bool) {
	t.playThrough(t.appended.Load())
	t.mu.Lock()
	defer t.mu.Unlock()
	i, ok := t.table.places[id]
	if !ok {
		return 0, false
	}
	return t.table.count(i), true
}

// Behind reports whether any subscription has a lower count than it has in another tally, which takes no more events.
func (t *Tally) Behind(other *Tally) bool {
	other.playThrough(other.appended.Load())
	other.mu.Lock()
	defer other.mu.Unlock()
	for i, who := range other.table.who {
		if count, ok := t.Count(who.ID); ok && count < other.table.count(i) {
			return true
		}
	}
	return false
}
