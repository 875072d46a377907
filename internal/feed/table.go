package feed

import (
	"bytes"

	"github.com/airpact/airpact/internal/book"
	"github.com/airpact/airpact/internal/geo"
)

// maxEdits bounds the queue from the book. Past it, the table is read afresh.
const maxEdits = 1 << 16

// followers is a set of readers.
type followers struct{ readers []*Reader }

// operator is what this node knows of one operator's subscriptions.
type operator struct {
	targets map[string]*target
	// followers follow all of the subscriptions, and named some of them by id.
	// An id stays in named while it has a reader or a subscription.
	followers followers
	named     map[string]*followers
}

func (f *Feed) operator(name string) *operator {
	found := f.operators[name]
	if found == nil {
		found = &operator{targets: map[string]*target{}, named: map[string]*followers{}}
		f.operators[name] = found
	}
	return found
}

func (o *operator) followersOf(id string) *followers {
	if o.named[id] == nil {
		o.named[id] = new(followers)
	}
	return o.named[id]
}

// tidy forgets an id, and then its operator, once nothing refers to them.
func (f *Feed) tidy(name, id string) {
	o := f.operator(name)
	if named := o.named[id]; named != nil && len(named.readers) == 0 && o.targets[id] == nil {
		delete(o.named, id)
	}
	if len(o.named) == 0 && len(o.followers.readers) == 0 {
		delete(f.operators, name)
	}
}

// noteEdit runs in the book's ordered step, so it only queues.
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

// applyEdits brings the table up to the local book. The caller holds f.mu.
func (f *Feed) applyEdits() error {
	f.editsMu.Lock()
	edits, stale := f.edits, f.stale
	f.edits, f.stale = nil, false
	f.editsMu.Unlock()
	if stale {
		return f.reload()
	}
	for _, edit := range edits {
		if edit.Deleted {
			f.drop(splitKey(edit.Key))
		} else {
			f.load(edit.Key, edit.Value)
		}
	}
	return nil
}

func (f *Feed) reload() error {
	present := map[string]bool{}
	err := f.config.Book.Scan(book.Prefix(keyPrefix), func(key string, value []byte) bool {
		present[key] = true
		f.load(key, value)
		return true
	})
	if err != nil {
		f.noteEdit(book.Event{Reset: true})
		return err
	}
	for name, o := range f.operators {
		for id := range o.targets {
			if !present[keyOf(name, id)] {
				f.drop(name, id)
			}
		}
	}
	return nil
}

func (f *Feed) load(key string, value []byte) {
	s, err := decode(key, value)
	if err != nil {
		f.config.Logger.Error("a subscription cannot be served at this node", "error", err)
		f.drop(splitKey(key))
		return
	}
	o := f.operator(s.Operator)
	f.unindex(o.targets[s.ID])
	t := &target{Subscription: s, owner: o, followers: o.followersOf(s.ID)}
	o.targets[s.ID] = t
	f.place(t)
	f.count.Add(1)
	f.areaBytes.Add(int64(s.Area.SizeBytes()))
	f.firstExpiry = min(f.firstExpiry, s.Expires)
}

// place keeps a subscription in the matcher only while it has a reader at this node.
func (f *Feed) place(t *target) {
	if len(t.followers.readers)+len(t.owner.followers.readers) == 0 {
		f.matcher.remove(t)
	} else if t.site == nil {
		f.matcher.add(t)
	}
}

// review places the subscriptions whose reader has come or gone. No ids means all.
func (f *Feed) review(o *operator, ids []string) {
	if len(ids) == 0 && len(o.followers.readers) <= 1 {
		for _, t := range o.targets {
			f.place(t)
		}
	}
	for _, id := range ids {
		if t := o.targets[id]; t != nil {
			f.place(t)
		}
	}
}

func (f *Feed) unindex(t *target) {
	if t != nil {
		f.matcher.remove(t)
		f.count.Add(-1)
		f.areaBytes.Add(-int64(t.Area.SizeBytes()))
	}
}

// drop removes a subscription, and ends the streams that it leaves with nothing to follow.
func (f *Feed) drop(name, id string) {
	o := f.operator(name)
	if t := o.targets[id]; t != nil {
		f.unindex(t)
		delete(o.targets, id)
		for _, r := range t.followers.readers {
			if o.known(r.options.Subscriptions) == 0 {
				r.fail(ErrNotFound)
			}
		}
	}
	f.tidy(name, id)
}

// known counts the ids that name a subscription.
func (o *operator) known(ids []string) (n int) {
	for _, id := range ids {
		if o.targets[id] != nil {
			n++
		}
	}
	return n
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
		for _, t := range o.targets {
			f.firstExpiry = min(f.firstExpiry, t.Expires)
			if t.Expires <= now {
				found = append(found, t.Subscription)
			}
		}
	}
	return found
}
