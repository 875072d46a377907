package index

// This file replays the imports of geozones in logs before format 4, which wrote an edition one zone at a time.
//
// An import began with a command about an id that stood for its set, and the fence then refused any earlier
// import's. While sky passed from one zone to another, a stand-in kept it closed: a second restriction with the
// first zone's name and old volumes. What was done to the zone by hand reached its stand-ins in the same step.
//
// A stand-in that such a log leaves is from then on an ordinary restriction of its set, which the next import lifts.

import (
	"cmp"
	"slices"
)

// Import says which import a command was a part of. The zero Import is none.
type Import struct {
	// Set is the id that stands for the set, and Since a Seq at which this import was the set's latest.
	Set   ID
	Since uint64
	// Zone is set in a stand-in's commit, and Copied is the token of the version whose admissions it has.
	Zone   ID
	Copied Token
}

func (m *Import) fields(k *codec) {
	if k.before4 && !k.legacy {
		k.array(m.Set[:])
		number(k, &m.Since)
	}
	if k.before4 && !k.former && m.Set != (ID{}) {
		k.array(m.Zone[:])
		k.array(m.Copied[:])
	}
}

// checkImport refuses a part of an import that may no longer be its set's latest, and a stand-in that is out of date.
func (s *state) checkImport(party string, c Command) *Verdict {
	var m Import
	switch c := c.(type) {
	case *Commit:
		m = c.Import
	case *Close:
		m = c.Import
	}
	if m != (Import{}) && !s.fence.clear(scoped(party, m.Set), m.Since) {
		return because(WrongToken, "another import of this set has begun, or this one was held up for too long")
	}
	if m.Zone != (ID{}) {
		if zone := s.row(m.Zone).entry; zone == nil || zone.Token != m.Copied {
			return because(Behind, "the zone has changed since it was copied: copy it again")
		}
	}
	return nil
}

// zoneID returns the ImportedID of the zone that e names, if any, and whether e is a stand-in for that.
func (e *Entry) zoneID() (id ID, standsIn bool) {
	if e.Notice.zone() == "" {
		return ID{}, false
	}
	id = ImportedID(e.Authority, e.Notice.Zone)
	return id, id != Brand{}.On(e.ID)
}

// standIn pairs a zone's ImportedID with a stand-in's id.
type standIn struct{ zone, id ID }

func (a standIn) less(b standIn) bool { return cmp.Or(a.zone.Compare(b.zone), a.id.Compare(b.id)) < 0 }

func (s *state) countStandIn(e *Entry, sign int64) {
	if !s.before4.Load() {
		return
	}
	if zone, standsIn := e.zoneID(); standsIn && sign > 0 {
		s.standIns.Set(standIn{zone, e.ID})
	} else if standsIn {
		s.standIns.Delete(standIn{zone, e.ID})
	}
}

// standInsOf returns the stand-ins of e, which may be nil or no zone.
func (s *state) standInsOf(e *Entry) (rows []row) {
	if e == nil || s.former.Load() || !s.before4.Load() {
		return nil
	}
	if zone, standsIn := e.zoneID(); zone != (ID{}) && !standsIn {
		s.standIns.Ascend(standIn{zone: zone}, func(a standIn) bool {
			if a.zone == zone {
				rows = append(rows, s.row(a.id))
			}
			return a.zone == zone
		})
	}
	return rows
}

// liftCopiesOf is for a zone that is being replaced or lifted by hand. Its stand-ins go too, if they close
// just what it does. Any other holds sky that the zone has already given up for a neighbour to take.
func (s *state) liftCopiesOf(zone *Entry) {
	for _, r := range s.standInsOf(zone) {
		if r.entry.weight.digest == zone.weight.digest {
			s.close(r, Cancelled)
		}
	}
}

// bringStandIns is for the moment before a commit puts next in the place of old, which may be nil.
func (s *state) bringStandIns(c *Commit, old, next *Entry) {
	if c.Kind != Restriction || c.Import != (Import{}) {
		return
	}
	if c.Notice.zone() == "" { // An admission or a renewal names the zone.
		s.liftCopiesOf(old)
	}
	for _, r := range s.standInsOf(old) {
		admits := slices.DeleteFunc(slices.Clone(r.entry.Notice.Admits), old.Admits) // The rest were admitted to the stand-in alone.
		admits = slices.Compact(slices.SortedFunc(slices.Values(append(admits, next.Notice.Admits...)), ID.Compare))
		if len(admits) > MaxAdmits {
			admits = next.Notice.Admits
		}
		if !slices.Equal(admits, r.entry.Notice.Admits) {
			s.setAdmits(r, admits)
		}
	}
}
