package index

// This file gives the editions of a set of geozones their one order.
//
// An authority sends an edition, which is held up. A colleague imports a newer one, with one more prohibited
// zone. The first then arrives, and would lift that zone. No node can know which of the two began first.
// So whatever opens a set's sky names what it replaces. An import names the set's edition, which moves with every
// import and every change by hand. A change by hand names its zone's token.

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/base/versions"
)

// maxSets is how many sets' last changes are remembered for one authority.
const maxSets = 256

// setChange is the last change of a set.
type setChange struct {
	set ID
	// seq is the command that made it.
	seq uint64
	// began counts only in version 4: see editions_sets.go.
	began beginning
}

func (c *setChange) fields(k *codec) {
	number(k, &c.seq)
	c.began.fields(k)
}

// sets holds the last changes of one authority's sets. It is replaced and never modified, so a snapshot can share it.
type sets struct {
	recent []setChange // the oldest first
	// dropped is as late as every change that has left recent, and stands for any set that is not there.
	dropped setChange
}

type setsByAuthority map[string]sets

func (t sets) last(set ID) (_ setChange, remembered bool) {
	if at := slices.IndexFunc(t.recent, func(c setChange) bool { return c.set == set }); at >= 0 {
		return t.recent[at], true
	}
	return t.dropped, false
}

func (t sets) with(change setChange) sets {
	t.recent = append(slices.DeleteFunc(slices.Clone(t.recent), func(c setChange) bool { return c.set == change.set }), change)
	if oldest, was := t.recent[0], t.dropped.began; len(t.recent) > maxSets {
		began := beginning{max(was.seq, oldest.began.seq), max(was.at, oldest.began.at)}
		t.recent, t.dropped = t.recent[1:], setChange{seq: oldest.seq, began: began}
	}
	return t
}

// SetEdition names what a set holds, by positions in the log. Each position from Since to Until is a name for it.
//
// A set that is remembered has one name, which is its last change. Any other set is known only to have had no
// change since Since, which moves as other sets change. Its latest name then stays good for the longest.
type SetEdition struct{ Since, Until uint64 }

// Is reports whether name is one of the edition's.
func (e SetEdition) Is(name uint64) bool { return e.Since <= name && name <= e.Until }

// SetEdition returns the present one of an authority's set.
func (x *Index) SetEdition(authority, set string) SetEdition {
	s := x.state.Load()
	seq := s.shownSeq.Load()
	s.lockWhole()
	defer s.mu.RUnlock()
	return s.sets.editionOf(s.version(), authority, set, seq)
}

// editionOf needs every command up to seq to have been applied.
func (all setsByAuthority) editionOf(v versions.Pool, authority, set string, seq uint64) SetEdition {
	last, remembered := all[authority].last(ImportedID(authority, set))
	if remembered || v < 5 {
		return SetEdition{last.seq, last.seq}
	}
	return SetEdition{last.seq, max(last.seq, seq)}
}

// changeSet notes that the present command changes a set.
func (s *state) changeSet(authority, set string, began beginning) {
	began = beginning{min(began.seq, s.seq-1), min(began.at, s.clock.Present())}
	next := s.sets[authority].with(setChange{ImportedID(authority, set), s.seq, began})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sets[authority] = next
}

// importsInto is the name in the fence of a provider's imports into a set.
func importsInto(party, authority, set string) ID { return scoped(party, ImportedID(authority, set)) }

// checkByHand refuses to replace or lift e by hand, if e is a zone that a later edition may have put there or kept.
func (s *state) checkByHand(party string, e *Entry, named Token, basis uint64) *Verdict {
	switch {
	case s.halfWritten.Load().changes(e):
		return halfWritten()
	case s.version() < 5 || e.Notice.zone() == "":
		return nil
	case named == Token{} || named == anyToken:
		return because(NeedsToken, "this restriction is a geozone: send its token in If-Match to replace or lift it")
	case !s.fence.clear(importsInto(party, e.Authority, e.Set()), basis): // An import that keeps the zone leaves its token.
		return because(Superseded, "the zone's set has been imported since this attempt was made: build it again")
	}
	return nil
}

func halfWritten() *Verdict {
	return because(TooFast, "a large edition of geozones is still being written: try again shortly")
}

// changeByHand is for the moment before e, which may be nil or no zone, is replaced or lifted by hand.
func (s *state) changeByHand(e *Entry) {
	if e != nil && e.Notice.zone() != "" && !s.before4.Load() {
		s.changeSet(e.Authority, e.Set(), beginning{s.seq, s.clock.Present()})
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

func (all setsByAuthority) fields(k *codec) {
	if k.before4 {
		return
	}
	authorities := slices.Sorted(maps.Keys(all))
	list(k, &authorities, maxAccounts, func(authority *string) {
		k.text(authority)
		t := all[*authority]
		t.dropped.fields(k)
		list(k, &t.recent, maxSets, func(c *setChange) {
			k.array(c.set[:])
			c.fields(k)
		})
		if k.reading {
			all[*authority] = t
		}
	})
}
