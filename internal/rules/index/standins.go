package index

// While sky passes from one imported zone to another, a stand-in keeps it closed: a second restriction with
// the first zone's name and old volumes. An import that is cut short leaves it. So that the two never
// disagree, what is done to the zone by hand reaches its stand-ins in the same step.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
)

// ImportedID returns the id, before its brand, of what an authority's import names by parts. A zone's one part is its name.
func ImportedID(authority string, parts ...any) ID {
	sum := sha256.Sum256(fmt.Appendf(nil, "airpact geozone %q %q", authority, parts))
	return Brand{}.On(NewID(sum[:]))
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
	if zone, standsIn := e.zoneID(); standsIn && sign > 0 {
		s.standIns.Set(standIn{zone, e.ID})
	} else if standsIn {
		s.standIns.Delete(standIn{zone, e.ID})
	}
}

// standInsOf returns the stand-ins of e, which may be nil or no zone.
func (s *state) standInsOf(e *Entry) (rows []row) {
	if e == nil || s.former.Load() {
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
