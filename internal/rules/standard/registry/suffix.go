package registry

import (
	"cmp"
	"encoding/binary"
	"strings"

	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// A requested OVN must never come back for other volumes, or a stale key would
// pass. Its suffix is a version 7 UUID, which sorts by time, so each must be
// later than the last for its id. A reference remembers its last while it lives.
// Afterwards a tombstone does, until that suffix is too old to be accepted.

const (
	// suffixLife is how far from pool time a suffix may be. Nodes allow half of it from their own clocks.
	suffixLife = 10 * minute
)

// tombstone is the last suffix of a reference that was deleted or has ended.
type tombstone struct {
	id     index.ID
	suffix string
}

func (t *tombstone) record() *wire.Record {
	return &wire.Record{Id: t.id[:], Kind: &wire.Record_Reference{Reference: &wire.Reference{SpentSuffix: t.suffix}}}
}

func (t *tombstone) lapse() lapse { return lapse{suffixTime(t.suffix) + suffixLife, t.id} }

// suffixTime is 0 for text that is no UUID.
func suffixTime(suffix string) int64 {
	id, _ := index.ParseID(suffix)
	return int64(binary.BigEndian.Uint64(id[:])>>16) * 1000
}

func (r *Reference) lastSuffix() string { return cmp.Or(r.Suffix, r.spentSuffix) }

func checkLater(suffix, last string) *Result {
	if suffix != "" && strings.ToLower(suffix) <= strings.ToLower(last) {
		return refuse(Invalid, "requested_ovn_suffix: must be later than the last one for this id")
	}
	return nil
}

func (m *Machine) keepsTombstones() bool { return !m.index.BeforeSecondEdition() }

func (f *filing) checkSuffix(s *state, old *Reference) *Result {
	suffix, last := f.next.Suffix, ""
	if old != nil {
		last = old.lastSuffix()
	}
	if suffix == "" {
		f.next.spentSuffix = last
		return nil
	} else if !f.machine.keepsTombstones() {
		return checkLater(suffix, last)
	}
	if t := s.tombstones.get(f.id); t != nil && last == "" {
		last = t.suffix
	}
	switch made := suffixTime(suffix); {
	case made <= f.machine.index.Now()-suffixLife:
		return refuse(Invalid, "requested_ovn_suffix: is too old by the pool's time")
	case made > f.latest()+suffixLife: // The pool's time lags for a moment after a stop.
		return refuse(Again, "requested_ovn_suffix: is too far ahead of the pool's time")
	}
	return checkLater(suffix, last)
}

// remove drops a reference, and remembers its last suffix.
func (m *Machine) remove(s *state, r *Reference) {
	s.replaceReference(r, nil)
	m.shrink(s, r.Subscription)
	t := &tombstone{r.ID, r.lastSuffix()}
	if t.suffix != "" && m.keepsTombstones() && t.lapse().at > m.index.Now() {
		s.bury(t.id, t)
	}
}

// bury replaces a tombstone, or deletes it for nil.
func (s *state) bury(id index.ID, t *tombstone) {
	if old := s.tombstones.get(id); old != nil {
		s.burials.Delete(old.lapse())
	}
	if t != nil {
		s.burials.Set(t.lapse())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tombstones.put(s, id, t)
}

// forget drops a few of the tombstones whose suffixes are too old to come back.
func (s *state) forget(now int64) {
	for range lapseBudget {
		first, ok := s.burials.Min()
		if !ok || first.at > now {
			return
		}
		s.bury(first.id, nil)
	}
}
