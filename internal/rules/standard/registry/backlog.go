package registry

// This file works out, from the present state, news that a node has not heard as it happened.

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/tally"
)

// Standing returns news of what has become of the subject of earlier news. Take a barrier first.
func (m *Machine) Standing(was News) News {
	now := News{Cursor: was.Cursor, reference: m.Reference(was.ID())}
	if now.reference == nil {
		was.Gone = true
		return was
	}
	for _, hazard := range m.index.Hazards(was.ID()) {
		if isOverstay(hazard) {
			now.overstay = hazard.Plan
		}
	}
	return now
}

// reader is a subscription, with its present count, that has heard all up to a cursor.
type reader struct {
	tally.Notice
	scope tally.Scope
	heard uint64
}

// readers returns this provider's subscriptions that any change has concerned, those that are furthest behind first.
func (m *Machine) readers(heard func(url string) uint64) (all []reader) {
	s := m.state.Load()
	s.subscriptions.frozen(s).Scan(func(r row[*Subscription]) bool {
		if sub := r.value; sub.Provider == m.provider {
			if count, _, _ := m.Usage(sub.ID); count > 0 {
				who := &tally.Subscriber{ID: sub.ID, Provider: sub.Provider, URL: sub.Url}
				all = append(all, reader{tally.Notice{Subscriber: who, Count: count}, sub.scope(), heard(sub.Url)})
			}
		}
		return true
	})
	slices.SortStableFunc(all, func(a, b reader) int { return cmp.Compare(a.heard, b.heard) })
	return all
}

// Backlog tells of what has changed since each base URL last heard, and returns the cursor up to which it has.
// It may tell of something twice. The index keeps no earlier plans, and of what has gone it keeps only flights, for seconds.
func (m *Machine) Backlog(heard func(url string) uint64, tell func(News, []tally.Notice)) uint64 {
	open, cursor := m.index.All()
	m.trail.last.Load().applied.Wait() // The listener has then heard of all that is open.
	readers, now := m.readers(heard), m.index.Now()
	if len(readers) == 0 {
		return cursor
	}
	offer := func(e *index.Entry, changed uint64) {
		if changed <= readers[0].heard {
			return
		}
		r := m.resolve(e)
		if notices := concerned(readers, e.Kind, reachOf(e.Plan), changed, now); r != nil && len(notices) > 0 {
			tell(News{Cursor: changed, Gone: e.State.Closed(), reference: r}, notices)
		}
	}
	// No entry says when a stray lost a hazard, or when a hazard outlived its flight. So all who have missed anything hear of those again.
	offerUndated := func(r *Reference, x extent) {
		for rest := readers; len(rest) > 0 && rest[0].heard < cursor; {
			changed := rest[0].heard + 1
			alike := sort.Search(len(rest), func(i int) bool { return rest[i].heard >= changed })
			if notices := concerned(rest[:alike], r.Kind, x, changed, now); len(notices) > 0 {
				tell(News{Cursor: changed, reference: r}, notices)
			}
			rest = rest[alike:]
		}
	}
	for e := range open {
		switch stray := m.strayOf(e); {
		case e.Source == index.FromStandard && !isOverstay(e): // Its own USS tells of it.
		case stray != nil:
			if stray.ID == e.ID {
				offerUndated(stray.Reference, stray.extent)
			}
		case e.Flight != index.ID{} && e.Kind == index.Hazard && !isOverstay(e): // It has become an intent of its own.
			offerUndated(Native(e), reachOf(e.Plan))
		case e.Kind == index.Hazard, e.State == index.Accepted, e.State == index.Activated: // A report or a handoff is no news.
			offer(e, e.Granted)
		default:
			offer(e, e.Cursor)
		}
	}
	for _, member := range m.index.Charter().Providers {
		for _, closed := range m.index.Tombstones(member.ID, readers[0].heard, math.MaxInt) {
			offer(closed, closed.Cursor)
		}
	}
	return cursor
}

func (m *Machine) resolve(e *index.Entry) *Reference {
	s := m.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.resolve(e)
}

func (m *Machine) strayOf(e *index.Entry) *stray {
	s := m.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.strayOf(e)
}

// concerned lists the readers that watch an entry's sky, and have not heard as far as its change.
func concerned(readers []reader, kind index.Kind, x extent, changed uint64, now int64) (notices []tally.Notice) {
	topic := tally.Intents
	if kind == index.Restriction {
		topic = tally.Constraints
	}
	for _, r := range readers {
		if r.heard >= changed || x.end <= now {
			break
		}
		isTimely := r.scope.Start <= x.end && max(x.start, now) <= r.scope.End
		if isTimely && r.scope.Topics&topic != 0 && r.scope.Box.Meets(x.box) {
			notices = append(notices, r.Notice)
		}
	}
	return notices
}
