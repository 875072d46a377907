package index

// This file shows a query one whole edition of geozones, while a large one is being written (instalments.go).
//
// While it closes sky, a query that meets nothing which it has written has found just the old edition.
// Any other waits. While it opens sky, a query that meets nothing which it has yet to remove has found just
// the new edition. Any other waits too. If it left those out, a stream from its cursor would remove what it had never shown.

import (
	"context"
	"iter"
	"slices"
)

// Switching has the editions that are half written. It is replaced whenever one of them begins a chore or finishes.
type Switching struct {
	editions []*instalments
	replaced chan struct{}
}

// showSwitching comes between the last write of one chore and the first of the next.
func (s *state) showSwitching() {
	next := &Switching{replaced: make(chan struct{})}
	for _, a := range s.accounts {
		if w := a.instalments; w != nil && w.chore != dropping {
			next.editions = append(next.editions, w)
		}
	}
	if old := s.halfWritten.Swap(next); old != nil {
		close(old.replaced)
	}
}

// Awaits reports whether a query that has found e must wait.
func (h *Switching) Awaits(e *Entry) bool {
	return slices.ContainsFunc(h.editions, func(w *instalments) bool {
		if w.chore == closing {
			return e.Cursor > w.after && (w.holds(e) || w.isCover(e))
		}
		return w.isCover(e) || w.holds(e) && isAmong(w.lifts, e.ID)
	})
}

// writesTo returns the instalments that are changing a set, or nil.
func (h *Switching) writesTo(authority, set string) *instalments {
	for _, w := range h.editions {
		if w.writesTo(authority, set) {
			return w
		}
	}
	return nil
}

// changes reports whether e is a cover, or a zone of a set that is being changed.
func (h *Switching) changes(e *Entry) bool {
	for _, w := range h.editions {
		if w.holds(e) || w.isCover(e) {
			return true
		}
	}
	return false
}

// ReadWhole calls read until that has run within one Switching, and has not asked to wait. It fails as read does, or once ctx ends.
func (x *Index) ReadWhole(ctx context.Context, read func(*Switching) (waits bool, err error)) error {
	for {
		h := x.state.Load().halfWritten.Load()
		waits, err := read(h)
		switch {
		case err != nil:
			return err
		case x.state.Load().halfWritten.Load() != h:
		case !waits:
			return nil
		default:
			select {
			case <-h.replaced:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

// AllButCovers is All, less the covers of editions that are half written. It never waits for those.
func (x *Index) AllButCovers() (entries iter.Seq[*Entry], cursor uint64) {
	_ = x.ReadWhole(context.Background(), func(h *Switching) (waits bool, _ error) { // It cannot fail.
		all, at := x.All()
		cursor, entries = at, func(yield func(*Entry) bool) {
			all(func(e *Entry) bool {
				return slices.ContainsFunc(h.editions, func(w *instalments) bool { return w.isCover(e) }) || yield(e)
			})
		}
		return false, nil
	})
	return entries, cursor
}

// IsSwitching reports whether an edition of a set is half written.
func (x *Index) IsSwitching(authority, set string) bool {
	return x.state.Load().halfWritten.Load().writesTo(authority, set) != nil
}

// HasInstalments reports whether a provider's last large Switch has work left. Its next must wait for that.
func (x *Index) HasInstalments(party string) bool {
	return fromAccount(x, party, func(a *account) bool { return a.instalments != nil })
}

// HoldsUpQueries reports whether any edition is half written.
func (x *Index) HoldsUpQueries() bool { return len(x.state.Load().halfWritten.Load().editions) > 0 }

// Proceeds returns a count that changes whenever a Proceed is applied.
func (x *Index) Proceeds() uint64 { return x.state.Load().proceeds.Load() }
