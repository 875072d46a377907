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
// untold is true if it has given up a change whose fate the certified charter does not show.
func (s *Standing) Follow(logged *Charter, certified bool) (changed, untold bool) {
	if certified && logged.Version >= s.Certified {
		changed, s.Certified = logged.Version > s.Certified, logged.Version
		if _, lost := s.Over(logged); len(lost) == 0 && len(s.Uncertified) > 0 {
			untold = s.hiddenBy(logged)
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
	return changed, untold
}

// hiddenBy reports whether a charter has outrun all the kept changes of some author.
// One that it shows replaces what the same author's earlier ones did.
func (s *Standing) hiddenBy(logged *Charter) bool {
	return slices.ContainsFunc(s.Uncertified, func(change Change) bool {
		return !slices.ContainsFunc(s.Uncertified, func(kept Change) bool { return kept.author() == change.author() && !logged.hasOutrun(kept) })
	})
}

func (c Change) same(other Change) bool {
	return c == other || slices.Equal(canonical(c), canonical(other))
}

// Over returns the kept changes that the log's charter lacks, and the charter that those which still fit make of it.
func (s *Standing) Over(logged *Charter) (next *Charter, lost []Change) {
	next = logged
	for _, change := range s.Uncertified {
		if c, err := next.Changed(change); err == nil {
			next, lost = c, append(lost, change)
		} else if logged.hasRivalTo(change) {
			lost = append(lost, change)
		}
	}
	return next, lost
}

// hasOutrun reports whether the charter is so far past a change's number that it cannot show which change took it.
func (c *Charter) hasOutrun(change Change) bool {
	for _, other := range c.Recent() {
		if other.author() == change.author() && other.number() == change.number() {
			return false
		}
	}
	if u := change.Update; u != nil {
		p := c.Provider(u.Provider)
		return p != nil && u.Counts && p.Revision > u.Revision+1
	}
	return c.Amendments > change.number()
}

// hasRivalTo reports whether another change has taken this one's number. A charter from a snapshot shows that only of the latest.
func (c *Charter) hasRivalTo(change Change) bool {
	for _, other := range c.Recent() {
		if other.author() == change.author() && other.number() == change.number() {
			return !other.same(change)
		}
	}
	if u := change.Update; u != nil {
		p := c.Provider(u.Provider)
		return p != nil && u.Counts && p.Revision == u.Revision+1 && (!p.Key.Equal(u.Key) || !slices.Equal(canonical(p.Nodes), canonical(u.Nodes)))
	}
	return c.Amendments == change.number() && !slices.Equal(c.amendedText(), change.Amendment.Charter.amendedText())
}

func (c Change) number() uint64 {
	if c.Update != nil {
		return c.Update.Revision
	}
	return c.Amendment.Charter.Amendments
}

// amendedText is the part of a charter that only amendments change.
func (c *Charter) amendedText() []byte {
	text := c.Clone()
	text.Version, text.Departed = 0, nil
	for i := range text.Providers {
		p := &text.Providers[i]
		p.Key, p.Nodes, p.Revision, p.Book = nil, nil, 0, nil
	}
	return canonical(text)
}

// Drop gives up a change that the log will not take.
func (s *Standing) Drop(change Change) { s.Uncertified = slices.DeleteFunc(s.Uncertified, change.same) }
