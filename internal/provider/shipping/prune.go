package shipping

// This file keeps the store from growing, and from holding records long after the book has dropped them.

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// pruneLimit is the time for listing and deleting a day's objects.
const pruneLimit = 10 * time.Minute

// prune follows each try at shipping a whole book.
func (s *Shipper) prune(ctx context.Context, tried object) error {
	ctx, cancel := context.WithTimeout(ctx, pruneLimit)
	defer cancel()
	store := s.config.Store
	runs, strays, err := store.list(ctx, "")
	if err != nil {
		return err
	}
	kept := lastTwoWholes(runs, tried.run)
	landed := slices.IndexFunc(kept, func(o object) bool { return o.name() == tried.name() })
	// Until this node's whole book lands, its runs that have none may be all that carries another run on (join.go).
	mayJoin := landed < 0 && hasWholeOf(runs, tried.book)
	// Whole books go first. If the rest then stays, it does not look like a run that has lost objects.
	var wholes, rest []string
	for r, objects := range runs {
		needless := objects
		if r.sharesNodeWith(tried.run) && mayJoin && !slices.ContainsFunc(objects, isWhole) {
			continue
		}
		if r.sharesNodeWith(tried.run) {
			needless = slices.DeleteFunc(objects, func(o object) bool { return slices.ContainsFunc(kept, o.restsOn) })
		} else if landed < 0 || !s.isAbandoned(objects, kept[landed]) {
			delete(strays, r)
			continue
		}
		for _, o := range needless {
			if o.whole {
				wholes = append(wholes, store.path(o.name()))
			} else {
				rest = append(rest, store.path(o.name()))
			}
		}
	}
	// A crash leaves a draft. But one in this run, or in a sibling's run that has just begun, may still be written.
	for r, names := range strays {
		if r != tried.run && (runs[r] != nil || r.sharesNodeWith(tried.run)) {
			for _, name := range names {
				rest = append(rest, store.path(name))
			}
		}
	}
	return store.bucket.Delete(ctx, append(wholes, rest...))
}

func hasWholeOf(runs map[run][]object, book string) bool {
	for r, objects := range runs {
		if r.book == book && slices.ContainsFunc(objects, isWhole) {
			return true
		}
	}
	return false
}

func (r run) sharesNodeWith(other run) bool { return r.book == other.book && r.node == other.node }

// restsOn reports whether o is that whole book, or changes that follow it.
func (o object) restsOn(whole object) bool {
	if o.whole {
		return o == whole
	}
	return o.run == whole.run && o.number > whole.number
}

// lastTwoWholes returns those of the node that ships a run. The older one serves if the newer is damaged, and a fetch may be reading it.
// The present run's come first whatever their dates, since a clock can go back.
func lastTwoWholes(runs map[run][]object, present run) []object {
	var own, earlier []object
	for r, objects := range runs {
		for _, o := range objects {
			if o.whole && r == present {
				own = append(own, o)
			} else if o.whole && r.sharesNodeWith(present) {
				earlier = append(earlier, o)
			}
		}
	}
	slices.SortFunc(own, byNumber)
	slices.SortFunc(earlier, byMoment)
	all := slices.Concat(earlier, own)
	return all[max(0, len(all)-2):]
}

func byNumber(a, b object) int { return cmp.Compare(a.number, b.number) }

func byMoment(a, b object) int {
	return cmp.Or(cmp.Compare(a.position, b.position), a.reach.Compare(b.reach))
}

// isAbandoned judges another node's run, or another book's, once a whole book has landed. That replaces the run of a
// sibling that has gone. But this book may have been opened empty or from the wrong backup, so a lost book's run stays longer.
func (s *Shipper) isAbandoned(objects []object, landed object) bool {
	last := slices.MaxFunc(objects, func(a, b object) int { return a.stored.Compare(b.stored) })
	silence := landed.stored.Sub(last.stored) // Both are by the store's clock.
	if last.book == landed.book {
		return silence > s.wholeEvery
	}
	return silence > s.config.Retention()
}
