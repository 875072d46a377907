package index

// This file gives the editions of a set of geozones their one order.
//
// An authority sends an edition, which is held up. A colleague imports a newer one, with one more prohibited
// zone. The first then arrives, and would lift that zone. So each set remembers when its last change began,
// and takes only an edition that surely began later. Replacing or lifting a zone by hand is such a change too.

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxSets is how many sets' last changes are remembered for one authority.
const maxSets = 256

// Beginning is when an import began, by two measures. The log tells apart any two imports that have reached a
// node. The time also places one whose client waited long before any node heard of it.
type Beginning struct {
	Seq uint64
	// At is by the pool's present.
	At int64
}

func (b *Beginning) fields(k *codec) {
	number(k, &b.Seq)
	number(k, &b.At)
}

// presentDoubt is how far two nodes' readings of the present may be out with each other.
const presentDoubt = second

// Beginning returns that of an import whose client has been trying for so many microseconds. The index must be fresh.
func (x *Index) Beginning(waited int64) Beginning {
	s := x.state.Load()
	return Beginning{s.shownSeq.Load(), s.shownPresent.Load() - waited}
}

// SetChange is the last change of a set. The zero SetChange is none.
type SetChange struct {
	// Seq is the command that made it.
	Seq uint64
	// Began is no earlier than it began.
	Began Beginning
}

// YieldsTo reports whether the change is surely older than an import that began no earlier than since.
func (c SetChange) YieldsTo(since Beginning, present int64) bool {
	switch {
	case c.Seq == 0:
		return true
	case since.Seq <= c.Began.Seq:
		return false
	case c.Began.At > present: // Time has been set back, so the change's date says nothing.
		return true
	}
	return since.At+presentDoubt >= c.Began.At
}

func (c *SetChange) fields(k *codec) {
	number(k, &c.Seq)
	c.Began.fields(k)
}

// sets holds the last changes of one authority's sets. It is replaced and never modified, so a snapshot can share it.
type sets struct {
	recent []setChange // the oldest first
	// dropped is as late as every change that has left recent, and stands for any set that is not there.
	dropped SetChange
}

type setChange struct {
	set ID
	SetChange
}

func (t sets) last(set ID) SetChange {
	if at := slices.IndexFunc(t.recent, func(c setChange) bool { return c.set == set }); at >= 0 {
		return t.recent[at].SetChange
	}
	return t.dropped
}

func (t sets) with(change setChange) sets {
	t.recent = append(slices.DeleteFunc(slices.Clone(t.recent), func(c setChange) bool { return c.set == change.set }), change)
	if oldest, was := t.recent[0], t.dropped.Began; len(t.recent) > maxSets {
		t.recent, t.dropped = t.recent[1:], SetChange{oldest.Seq, Beginning{max(was.Seq, oldest.Began.Seq), max(was.At, oldest.Began.At)}}
	}
	return t
}

// LastChange returns that of an authority's set.
func (x *Index) LastChange(authority, set string) SetChange {
	s := x.state.Load()
	s.lockWhole()
	defer s.mu.RUnlock()
	return s.sets[authority].last(ImportedID(authority, set))
}

// changeSet notes that the present command changes a set.
func (s *state) changeSet(authority, set string, began Beginning) {
	began = Beginning{min(began.Seq, s.seq-1), min(began.At, s.present())}
	next := s.sets[authority].with(setChange{ImportedID(authority, set), SetChange{s.seq, began}})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sets[authority] = next
}

// changeByHand is for the moment before e, which may be nil or no zone, is replaced or lifted by hand.
func (s *state) changeByHand(e *Entry) {
	if e != nil && e.Notice.zone() != "" && !s.before4.Load() {
		s.changeSet(e.Authority, e.Set(), Beginning{s.seq, s.present()})
	}
}

// Set names the set of geozones that e is in, or is empty.
func (e *Entry) Set() string {
	set, _, _ := strings.Cut(e.Notice.zone(), "/")
	return set
}

// ImportedID returns the id, before its brand, of what an authority's import names: a zone, or a set.
func ImportedID(authority, name string) ID {
	sum := sha256.Sum256(fmt.Appendf(nil, "airpact geozone %q [%q]", authority, name))
	return Brand{}.On(NewID(sum[:]))
}

func (s *state) setFields(k *codec) {
	if k.before4 {
		return
	}
	authorities := slices.Sorted(maps.Keys(s.sets))
	list(k, &authorities, maxAccounts, func(authority *string) {
		k.text(authority)
		t := s.sets[*authority]
		t.dropped.fields(k)
		list(k, &t.recent, maxSets, func(c *setChange) {
			k.array(c.set[:])
			c.fields(k)
		})
		if k.reading {
			s.sets[*authority] = t
		}
	})
}
