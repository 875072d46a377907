package charter

// This file keeps a change of the charter from being lost when a liar undoes it.
//
// A change that only a bare majority holds takes effect at once, and by the time it is undone
// its author has destroyed an old key or a retired node. So it is not rolled back. It is signed
// and applies at most once, so whoever applied it keeps it until it is certified, and offers it
// again to a log that lacks it.

import (
	"slices"
)

// Standing is what one node knows of how far its charter can be relied on.
type Standing struct {
	// Certified is the newest version that the node has seen certified. No history lacks it.
	Certified uint64 `json:"certified"`
	// Uncertified holds the changes that it has applied since, oldest first.
	Uncertified []Change `json:"uncertified,omitempty"`
}

// keptPerAuthor bounds the uncertified changes of one provider, and the amendments.
const keptPerAuthor = 16

func (c Change) author() string {
	if c.Update == nil {
		return ""
	}
	return c.Update.Provider
}

// Follow takes the charter of the log, and whether that is certified. It keeps the
// changes that led to it for as long as they can be undone, and reports whether s changed.
func (s *Standing) Follow(logged *Charter, certified bool) (changed bool) {
	if certified && logged.Version >= s.Certified {
		changed, s.Certified = logged.Version > s.Certified, logged.Version
		if _, lost := s.Over(logged); len(lost) == 0 && len(s.Uncertified) > 0 {
			changed, s.Uncertified = true, nil
		}
	}
	for version, change := range logged.Recent() {
		if version <= s.Certified {
			continue
		}
		own := slices.DeleteFunc(slices.Clone(s.Uncertified), func(kept Change) bool { return kept.author() != change.author() })
		if len(own) < keptPerAuthor && !slices.ContainsFunc(own, change.same) {
			changed, s.Uncertified = true, append(s.Uncertified, change)
		}
	}
	return changed
}

func (c Change) same(other Change) bool {
	return c == other || slices.Equal(canonical(c), canonical(other))
}

// Over returns the kept changes that the log's charter lacks and can still take, and the charter that they make of it.
func (s *Standing) Over(logged *Charter) (next *Charter, lost []Change) {
	next = logged
	for _, change := range s.Uncertified {
		if c, err := next.Changed(change); err == nil {
			next, lost = c, append(lost, change)
		}
	}
	return next, lost
}

// Drop gives up a change that the log will not take.
func (s *Standing) Drop(change Change) { s.Uncertified = slices.DeleteFunc(s.Uncertified, change.same) }
