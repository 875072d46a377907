package index

import (
	"iter"
	"slices"
	"sort"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// This file holds the reads that need no search. Any goroutine may call them.

// Seq counts the commands applied. It is the Basis for a new command, and must
// be read before whatever that command is built from.
func (x *Index) Seq() uint64 { return x.state.Load().shownSeq.Load() }

// Floor is the lowest Basis that can still be applied. It only rises.
func (x *Index) Floor() uint64 { return x.state.Load().shownFloor.Load() }

// Now is pool time, or zero until a majority has sent a Clock.
func (x *Index) Now() int64 { return x.state.Load().shownNow.Load() }

// Cursor is that of the last Change.
func (x *Index) Cursor() uint64 {
	s := x.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.cursor
}

// Charter returns the charter in force: the same pointer while it is unchanged.
func (x *Index) Charter() *charter.Charter { return x.state.Load().rules.Load().charter }

// Regions returns the charter's regions, for the legs of an owner's plans.
func (x *Index) Regions(owner string) *geo.Regions {
	return x.state.Load().rules.Load().regionsFor(owner)
}

// Terms returns the closures of a provider's region, which must not be modified.
func (x *Index) Terms(provider string) []Closure { return x.state.Load().rules.Load().terms[provider] }

// Get returns the open entry or the tombstone with this id, or nil.
func (x *Index) Get(id ID) *Entry { return x.state.Load().get(id) }

// All yields the open entries of one moment, by ID, and holds no lock meanwhile.
func (x *Index) All() (entries iter.Seq[*Entry], cursor uint64) { return x.state.Load().all() }

func (s *state) all() (entries iter.Seq[*Entry], cursor uint64) {
	frozen, at := s.frozen()
	return func(yield func(*Entry) bool) {
		frozen.Scan(func(r row) bool { return r.slot == nil || yield(r.entry) })
	}, at.Cursor
}

// Hazards returns a flight's hazards: at most one from each provider that has watched it.
func (x *Index) Hazards(flight ID) []*Entry {
	s := x.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	var hazards []*Entry
	for _, id := range s.hazards.of(flight) {
		hazards = append(hazards, s.row(id).entry)
	}
	return hazards
}

// fromAccount reads the account of a provider, which is empty if it was never a member.
func fromAccount[T any](x *Index, provider string, read func(*account) T) T {
	s := x.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	if a := s.accounts[provider]; a != nil {
		return read(a)
	}
	return read(&account{})
}

// Usage returns what a provider holds.
func (x *Index) Usage(provider string) Usage {
	return fromAccount(x, provider, func(a *account) Usage { return a.usage })
}

// Forgotten returns the Cursor of the last of an owner's tombstones to be dropped.
func (x *Index) Forgotten(owner string) uint64 {
	return fromAccount(x, owner, func(a *account) uint64 { return a.forgotten })
}

// Tombstones returns up to limit of an owner's closed flights whose Cursor is
// above after, in the order of closing.
func (x *Index) Tombstones(owner string, after uint64, limit int) []*Entry {
	return fromAccount(x, owner, func(a *account) []*Entry {
		rest := a.tombstones[sort.Search(len(a.tombstones), func(i int) bool { return a.tombstones[i].Cursor > after }):]
		return slices.Clone(rest[:min(limit, len(rest))])
	})
}
