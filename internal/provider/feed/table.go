package feed

// This file keeps this node's table of subscriptions level with the book.

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// maxEdits bounds the queue from the book. Past it, the table is read afresh.
	maxEdits = 1 << 16
	// keptEdits is the least that an operator's list of edits goes back.
	keptEdits = 1 << 10
	// expirySlack allows for a node whose pool time trails that of the node that swept.
	expirySlack = 5_000_000
)

// operator is what this node knows of one operator's subscriptions. Feed.mu guards it.
type operator struct {
	subscriptions map[string]*Subscription
	// set is the exclusive or of the hashes of their ids.
	set uint64
	// edits are the latest of the edited changes that they have had.
	edits  []edit
	edited int
	// lapsed is set if the last of them went without being deleted by its owner.
	lapsed bool

	readers readerSet
	// followed is how many subscriptions those readers hold in their matchers, in all.
	followed int
}

// edit is a change of one subscription, and the operator's set before it.
type edit struct {
	id  string
	set uint64
}

func (f *Feed) operator(name string) *operator {
	found := f.operators[name]
	if found == nil {
		found = &operator{subscriptions: map[string]*Subscription{}, readers: readerSet{}}
		f.operators[name] = found
	}
	return found
}

// tidy forgets an operator once nothing refers to it.
func (f *Feed) tidy(name string) {
	if o := f.operator(name); len(o.subscriptions)+len(o.readers) == 0 {
		delete(f.operators, name)
	}
}

// had reports whether the operator's subscriptions are, or lately were, the given set.
func (o *operator) had(set uint64) bool {
	return set == o.set || !o.lapsed && slices.ContainsFunc(o.edits, func(e edit) bool { return e.set == set })
}

// noteEdit runs while the book applies a command, so it only queues.
func (f *Feed) noteEdit(edit book.Event) {
	f.editsMu.Lock()
	switch {
	case edit.Reset || len(f.edits) == maxEdits:
		f.edits, f.stale = nil, true
	case !f.stale:
		edit.Value = bytes.Clone(edit.Value)
		f.edits = append(f.edits, edit)
	}
	f.editsMu.Unlock()
	signal(f.work)
}

// applyEdits brings the table up to the local book, and stirs the readers of
// each operator that it changes. The caller holds f.mu.
func (f *Feed) applyEdits() (err error) {
	f.editsMu.Lock()
	edits, stale := f.edits, f.stale
	f.edits, f.stale = nil, false
	f.editsMu.Unlock()
	changed := map[string]bool{}
	if stale {
		err = f.reload(changed)
	}
	for _, edit := range edits {
		changed[f.load(edit.Key, edit.Value, edit.Deleted)] = true
	}
	for name := range changed {
		f.stir(f.operator(name).readers)
		f.tidy(name)
	}
	return err
}

func (f *Feed) reload(changed map[string]bool) error {
	present := map[string]bool{}
	err := f.config.Book.Scan(book.Prefix(keyPrefix), func(key string, value []byte) bool {
		present[key], changed[f.load(key, value, false)] = true, true
		return true
	})
	if err != nil {
		f.noteEdit(book.Event{Reset: true})
		return err
	}
	for name, o := range f.operators {
		for id := range o.subscriptions {
			if !present[keyOf(name, id)] {
				f.replace(o, id, nil)
				o.lapsed, changed[name] = len(o.subscriptions) == 0, true
			}
		}
	}
	return nil
}

// load takes in one of the book's records, and returns the name of its operator.
func (f *Feed) load(key string, value []byte, deleted bool) string {
	name, id := splitKey(key)
	var s *Subscription
	if !deleted {
		var err error
		s, err = decode(key, value)
		if err != nil {
			f.config.Logger.Error("a subscription cannot be served at this node", "error", err)
		}
	}
	f.replace(f.operator(name), id, s)
	return name
}

// replace sets a subscription, or drops it for nil.
func (f *Feed) replace(o *operator, id string, s *Subscription) {
	if len(o.edits) == 2*keptEdits {
		o.edits = slices.Delete(o.edits, 0, keptEdits)
	}
	o.edits = append(o.edits, edit{id, o.set})
	o.edited++
	if old := o.subscriptions[id]; old != nil {
		delete(o.subscriptions, id)
		f.tally(o, old, -1)
		o.lapsed = len(o.subscriptions) == 0 && old.Expires <= f.config.Now()+expirySlack
	}
	if s != nil {
		o.subscriptions[id], o.lapsed = s, false
		f.tally(o, s, +1)
		f.firstExpiry = min(f.firstExpiry, s.Expires)
	}
}

func (f *Feed) tally(o *operator, s *Subscription, sign int64) {
	o.set ^= xxhash.Sum64String(s.ID)
	f.count.Add(sign)
	f.areaBytes.Add(sign * int64(s.Area.SizeBytes()))
}

// expired lists the subscriptions whose time is up.
func (f *Feed) expired(now int64) (found []*Subscription) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now < f.firstExpiry {
		return nil
	}
	f.firstExpiry = geo.Forever
	for _, o := range f.operators {
		for _, s := range o.subscriptions {
			f.firstExpiry = min(f.firstExpiry, s.Expires)
			if s.Expires <= now {
				found = append(found, s)
			}
		}
	}
	return found
}
