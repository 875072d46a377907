package feed

// This file keeps this node's table of subscriptions level with the book.

import (
	"bytes"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// maxEdits bounds the queue from the book. Past it, the table is read afresh.
	maxEdits = 1 << 16
	// keptEdits is the least that an operator's lists of edits and of sets go back.
	keptEdits = 1 << 10
)

// operator is what this node knows of one operator's subscriptions. Feed.mu guards it.
type operator struct {
	subscriptions map[string]*Subscription
	// set is the exclusive or of their versions, and subsets are the latest values that it has had while it only grew.
	set     uint64
	subsets []uint64
	// mark is the last one written. Of two that were written at once, that need not have the later place.
	mark mark
	// marks names the latest that this node has seen written, in the book's order.
	marks []uint64
	// edits are the latest of the edited changes that they have had, as far back as some reader needs.
	edits  []edit
	edited int

	readers readerSet
	// followed is how many subscriptions those readers hold in their matchers, in all.
	followed int
}

// edit is a subscription's change from one version to another, either of which may be nil. With no id
// it is a mark, and the edits that come after it hold only for the changes after its place.
type edit struct {
	id       string
	from, to *Subscription
	mark     mark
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
	if o := f.operator(name); len(o.subscriptions)+len(o.readers) == 0 && o.mark.name == 0 {
		delete(f.operators, name)
	}
}

// noteEdit runs while the book applies a command, so it only queues. It queues whole transactions, marks first.
func (f *Feed) noteEdit(edit book.Event) {
	f.editsMu.Lock()
	defer f.editsMu.Unlock()
	edit.Value = bytes.Clone(edit.Value)
	if strings.HasPrefix(edit.Key, markPrefix) {
		f.begun = slices.Insert(f.begun, 0, edit)
	} else {
		f.begun = append(f.begun, edit)
	}
	switch {
	case edit.More:
		return
	case edit.Reset || f.stale || len(f.edits) >= maxEdits:
		f.edits, f.stale = nil, true
	default:
		f.edits = append(f.edits, f.begun...)
	}
	f.begun = nil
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
		o := f.operator(name)
		needed := 0
		for r := range o.readers {
			needed = max(needed, o.edited-r.edited)
		}
		if stale { // What came between the old table and the new is not known.
			needed = 0
		}
		o.edits = slices.Delete(o.edits, 0, max(0, len(o.edits)-min(needed, 2*keptEdits)))
		f.stir(o.readers)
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
	if !present[restoreKey] {
		f.restored = mark{}
	}
	for name, o := range f.operators {
		changed[name], o.marks = true, nil // The book may have gone back.
		if !present[markPrefix+name] {
			f.setMark(o, mark{})
		} else {
			o.marks = []uint64{o.mark.name}
		}
		for id := range o.subscriptions {
			if !present[keyOf(name, id)] {
				f.replace(o, id, nil)
			}
		}
	}
	return nil
}

// load takes in one of the book's records, and returns the name of its operator.
func (f *Feed) load(key string, value []byte, deleted bool) string {
	name, isMark := strings.CutPrefix(key, markPrefix)
	if isMark || key == restoreKey {
		m, err := decodeMark(value)
		if err != nil {
			m.name = newName() // No reader has seen it.
		}
		if !isMark {
			f.restored = m
			return ""
		}
		f.setMark(f.operator(name), m)
		return name
	}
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

func (f *Feed) setMark(o *operator, m mark) {
	if m == o.mark {
		return
	}
	if len(o.readers) > 0 && m.place.Cursor > f.released.Cursor {
		f.awaited = append(f.awaited, m.place)
	}
	if len(o.marks) == 2*keptEdits {
		o.marks = slices.Delete(o.marks, 0, keptEdits)
	}
	o.mark, o.marks, o.subsets = m, append(o.marks, m.name), nil
	o.edits, o.edited = append(o.edits, edit{mark: m}), o.edited+1
}

// replace sets a subscription, or drops it for nil.
func (f *Feed) replace(o *operator, id string, s *Subscription) {
	old := o.subscriptions[id]
	if old.version() != s.version() { // A renewal is nothing to a reader.
		o.edits, o.edited = append(o.edits, edit{id: id, from: old, to: s}), o.edited+1
		if len(o.subsets) == 2*keptEdits {
			o.subsets = slices.Delete(o.subsets, 0, keptEdits)
		}
		if o.subsets = append(o.subsets, o.set); old != nil {
			o.subsets = nil
		}
	}
	if old != nil {
		delete(o.subscriptions, id)
		f.tally(o, old, -1)
	}
	if s != nil {
		o.subscriptions[id] = s
		f.tally(o, s, +1)
		f.firstExpiry = min(f.firstExpiry, s.Expires)
	}
}

func (f *Feed) tally(o *operator, s *Subscription, sign int64) {
	o.set ^= s.version()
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
