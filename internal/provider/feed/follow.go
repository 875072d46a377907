package feed

import (
	"fmt"
	"maps"
	"slices"

	"github.com/airpact/airpact/internal/rules/index"
)

// This file keeps a reader's matcher level with its operator's subscriptions, as they were at its cursor.
//
// A connected reader takes the edits in order, and waits at each mark until it has matched the
// changes before it. Its cursor names the versions and the marks that it has taken. A reader that
// resumes, or that has missed some edits, carries on only if that name proves that no area has been
// taken away since. Otherwise it gets a resync or, with nothing left to follow, ErrNotFound.

// maxFollowed bounds the subscriptions that one operator's streams follow at a node, in all.
const maxFollowed = 250_000

var errTooManyFollowed = fmt.Errorf("%w: yours would follow over %d subscriptions in all", ErrTooManyStreams, maxFollowed)

// follows reports whether a subscription is, or would be, one of the reader's.
func (r *Reader) follows(id string) bool {
	_, named := slices.BinarySearch(r.options.Subscriptions, id)
	return named || len(r.options.Subscriptions) == 0
}

// present returns the reader's subscriptions as they are now. The caller holds feed.mu.
func (r *Reader) present() (found []*Subscription) {
	if len(r.options.Subscriptions) == 0 {
		return slices.Collect(maps.Values(r.operator.subscriptions))
	}
	for _, id := range r.options.Subscriptions {
		if s := r.operator.subscriptions[id]; s != nil {
			found = append(found, s)
		}
	}
	return found
}

// following is what the reader's cursors say of its subscriptions. Its operator's mark shows
// whether one has come and gone, so a reader that has all that it named leaves it out.
func (r *Reader) following() uint64 {
	name := r.set ^ r.restored
	if named := len(r.options.Subscriptions); named == 0 || r.followed < named {
		name ^= r.mark.name
	}
	return name
}

// startOver gives the reader its subscriptions as they are now, and returns them as edits for an empty matcher.
// It also reports whether they include every area that there has been since a cursor had the given name.
// The caller holds feed.mu.
func (r *Reader) startOver(name uint64) (edits []edit, proved bool) {
	o := r.operator
	r.set, r.mark, r.restored, r.edited = 0, o.mark, r.feed.restored.name, o.edited
	for _, s := range r.present() {
		r.set, edits = r.set^s.version(), append(edits, edit{id: s.ID, to: s})
	}
	o.followed, r.followed = o.followed+len(edits)-r.followed, len(edits)
	return edits, name == r.following() || len(r.options.Subscriptions) == 0 && slices.Contains(o.subsets, name^r.following()^r.set)
}

// mayGoOn refuses a reader that follows too much, or that has lost all that it could follow. The caller holds feed.mu.
func (r *Reader) mayGoOn(lost bool) error {
	deleted := r.mark.name != 0 && !r.mark.expired
	switch {
	case r.operator.followed > maxFollowed:
		return errTooManyFollowed
	case r.followed == 0 && (len(r.options.Subscriptions) > 0 || lost && !deleted && !r.options.MayBeEmpty):
		return ErrNotFound
	}
	return nil
}

// begin gives a new reader its subscriptions, or refuses it. A query's cursor names only marks. If there have
// been more, and the reader names its subscriptions, begin returns the places from the query's on at which
// those may have been taken away. The caller holds feed.mu.
func (r *Reader) begin() (doubts []index.Position, err error) {
	o, named, after := r.operator, r.options.Subscriptions, r.options.After
	var from Cursor
	if after != nil {
		from = *after
	}
	var proved bool
	r.first, proved = r.startOver(from.following)
	if len(named) > r.followed && (after == nil || r.followed == 0) {
		missing := slices.IndexFunc(named, func(id string) bool { return o.subscriptions[id] == nil })
		return nil, fmt.Errorf("%q: %w", named[missing], ErrNotFound)
	}
	switch ofQuery := from.following == 0 && r.followed >= len(named); {
	case after == nil, ofQuery && from.marks == o.mark.name^r.restored:
	case ofQuery && len(named) > 0:
		if r.restored != 0 {
			doubts = append(doubts, r.feed.restored.place)
		}
		for _, id := range named {
			if s := o.subscriptions[id]; s.origin.place != never && !o.sawLastLoss(from.marks^r.restored, s) {
				doubts = append(doubts, s.origin.place)
			}
		}
		doubts = slices.DeleteFunc(doubts, func(p index.Position) bool { return 2*p.Cursor < from.place })
	case ofQuery || !proved:
		r.mustResync = SubscriptionsChanged
	}
	return doubts, r.mayGoOn(r.mustResync != "")
}

// sawLastLoss reports whether a query that saw a mark came after the last loss of an area by s's id.
func (o *operator) sawLastLoss(seen uint64, s *Subscription) bool {
	last := s.origin.name ^ nameAfter(0, s.ID, s.Area)
	at := slices.Index(o.marks, last)
	return seen == last || at >= 0 && slices.Index(o.marks, seen) > at
}

// takeEdits returns the edits that hold from the reader's cursor on. If afresh, they are for an empty matcher.
// The caller holds feed.mu.
func (r *Reader) takeEdits() (edits []edit, afresh bool, err error) {
	o, lost := r.operator, false
	if o.edited-r.edited > len(o.edits) {
		edits, proved := r.startOver(r.following())
		if r.first = nil; !proved {
			r.mustResync = SubscriptionsChanged
		}
		return edits, true, r.mayGoOn(!proved)
	}
	edits, r.first = r.first, nil
	for _, e := range o.edits[len(o.edits)-(o.edited-r.edited):] {
		switch {
		case e.id == "" && 2*e.mark.place.Cursor > r.cursor.place:
			return edits, false, r.mayGoOn(lost)
		case e.id == "":
			r.mark = e.mark
		case r.follows(e.id):
			r.set ^= e.from.version() ^ e.to.version()
			if e.from == nil {
				o.followed, r.followed = o.followed+1, r.followed+1
			} else if e.to == nil {
				o.followed, r.followed, lost = o.followed-1, r.followed-1, true
			}
			edits = append(edits, e)
		}
		r.edited++
	}
	if len(edits) == 0 {
		return nil, false, nil
	}
	return edits, false, r.mayGoOn(lost)
}

// awaits returns the place of the mark at which takeEdits has stopped, if it has. The caller holds feed.mu.
func (r *Reader) awaits() (index.Position, bool) {
	o := r.operator
	if r.edited == o.edited {
		return index.Position{}, false
	}
	return o.edits[len(o.edits)-(o.edited-r.edited)].mark.place, true
}

// apply brings the matcher up to date, and returns the ids that have gone.
func (r *Reader) apply(edits []edit, afresh bool) (gone []string) {
	if afresh {
		gone = slices.Collect(maps.Keys(r.matcher.byID))
		r.matcher = newMatcher()
	}
	for _, e := range edits {
		r.matcher.remove(e.id)
		if e.to != nil {
			r.matcher.add(e.id, e.to.Area)
		} else {
			gone = append(gone, e.id)
		}
	}
	slices.Sort(gone)
	gone = slices.DeleteFunc(slices.Compact(gone), func(id string) bool { return r.matcher.byID[id] != nil })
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
	r.stirred, r.quietUntil = true, index.Position{}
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
