package feed

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// This file keeps a reader's matcher level with its operator's subscriptions, and
// makes sure that no reader is left listening for a subscription that has gone.
//
// A connected reader is told of each one that goes. For one that resumes, its
// cursor names what the stream then followed: the operator's whole set, or those
// of the named subscriptions that were missing. If this node cannot see how that
// became what there is now, as after a backup was restored, the reader gets a
// resync. With nothing left to follow, it gets ErrNotFound.

// maxFollowed bounds the subscriptions that one operator's streams follow at a node, in all.
const maxFollowed = 250_000

var errTooManyFollowed = fmt.Errorf("%w: yours would follow over %d subscriptions in all", ErrTooManyStreams, maxFollowed)

// following returns what the reader's cursors say of its subscriptions, and how many it has. The caller holds feed.mu.
func (r *Reader) following() (name uint64, count int) {
	o := r.operator
	if len(r.options.Subscriptions) == 0 {
		return o.set, len(o.subscriptions)
	}
	for _, id := range r.options.Subscriptions {
		if o.subscriptions[id] == nil {
			name ^= xxhash.Sum64String(id)
		} else {
			count++
		}
	}
	return name, count
}

// checkSubscriptions refuses a new reader, or says why it needs a resync. The caller holds feed.mu.
func (r *Reader) checkSubscriptions() (Reason, error) {
	o, named, after := r.operator, r.options.Subscriptions, r.options.After
	name, count := r.following()
	switch {
	case o.followed+count > maxFollowed:
		return "", errTooManyFollowed
	case len(named) > count && (after == nil || count == 0):
		missing := slices.IndexFunc(named, func(id string) bool { return o.subscriptions[id] == nil })
		return "", fmt.Errorf("%q: %w", named[missing], ErrNotFound)
	case after == nil, len(named) > 0 && after.following == name, len(named) == 0 && (after.following == 0 || o.had(after.following)):
		return "", nil
	case count == 0 && !r.options.MayBeEmpty:
		return "", ErrNotFound
	}
	return SubscriptionsChanged, nil
}

// takeEdits returns each followed subscription that has changed since the last
// call, or nil for one that is gone. The caller holds feed.mu.
func (r *Reader) takeEdits() (map[string]*Subscription, error) {
	o, named := r.operator, r.options.Subscriptions
	if r.edited == o.edited {
		return nil, nil
	}
	var ids []string
	switch since := o.edited - r.edited; {
	case r.edited >= 0 && since <= len(o.edits):
		for _, e := range o.edits[len(o.edits)-since:] {
			if _, follows := slices.BinarySearch(named, e.id); follows || len(named) == 0 {
				ids = append(ids, e.id)
			}
		}
	case len(named) > 0:
		ids = named
	default:
		ids = slices.AppendSeq(slices.Collect(maps.Keys(o.subscriptions)), maps.Keys(r.matcher.byID))
	}
	r.edited = o.edited
	if len(ids) == 0 {
		return nil, nil
	}
	name, count := r.following()
	switch {
	case count == 0 && (len(named) > 0 || o.lapsed && !r.options.MayBeEmpty):
		return nil, ErrNotFound
	case o.followed+count-r.followed > maxFollowed:
		return nil, errTooManyFollowed
	}
	o.followed, r.followed, r.cursor.following = o.followed+count-r.followed, count, name
	edits := make(map[string]*Subscription, len(ids))
	for _, id := range ids {
		edits[id] = o.subscriptions[id]
	}
	return edits, nil
}

// apply brings the matcher up to date, and returns the ids that have gone.
func (r *Reader) apply(edits map[string]*Subscription) (gone []string) {
	for id, s := range edits {
		had := r.matcher.remove(id)
		if s != nil {
			r.matcher.add(id, s.Area)
		} else if had {
			gone = append(gone, id)
		}
	}
	slices.Sort(gone)
	cells := r.matcher.watched()

	f := r.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	r.unlist()
	r.cells = cells
	for _, c := range cells {
		if f.watchers[c] == nil {
			f.watchers[c] = readerSet{}
		}
		f.watchers[c][r] = struct{}{}
	}
	if len(cells) > narrowCells {
		r.unlist()
		f.broad[r] = struct{}{}
	}
	// What was released meanwhile stirred only those who watched the old cells.
	r.stirred, r.quietUntil = true, r.end
	return gone
}

// unlist stops changes from stirring the reader. The caller holds feed.mu.
func (r *Reader) unlist() {
	f := r.feed
	delete(f.broad, r)
	for _, c := range r.cells {
		delete(f.watchers[c], r)
		if len(f.watchers[c]) == 0 {
			delete(f.watchers, c)
		}
	}
	r.cells = nil
}

// watched returns the cells that the matcher's areas touch, but stops once it has more than narrowCells.
func (m *matcher) watched() []cell {
	cells := map[cell]bool{}
	for _, s := range m.byArea {
		for c := range spanOf(s.area.Box(0)).cells() {
			cells[c] = true
			if len(cells) > narrowCells {
				return slices.Collect(maps.Keys(cells))
			}
		}
	}
	return slices.Collect(maps.Keys(cells))
}
