package index

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A drone takes off, and its flight is cancelled before its first report. The index cannot tell it from a drone that
// never left, so it must close no sky. But the report may yet come, at any provider, when the tombstone has gone.
//
// So every activated flight that is cancelled leaves a trail (trail.go). With no hazard to carry it, the trail is
// dormant: an entry under the flight's id that no read shows and that blocks nobody. The first report from the air
// makes it a hazard. Until then its Places are the flight's pads, and Expires is the run time at which it lapses.

// dormantTrails is guarded by state.mu.
type dormantTrails struct {
	*table
	byLapse *btree.BTreeG[*Entry]
}

func newDormantTrails() dormantTrails {
	return dormantTrails{newTable(), btree.NewBTreeGOptions(func(a, b *Entry) bool {
		return a.Expires < b.Expires || a.Expires == b.Expires && idLess(a.ID, b.ID)
	}, btree.Options{NoLocks: true})}
}

// of returns a flight's, or nil.
func (d dormantTrails) of(flight ID) *Entry {
	r, _ := d.Get(row{id: flight})
	return r.entry
}

func (d dormantTrails) add(trail *Entry) {
	d.Set(row{id: trail.ID, entry: trail})
	d.byLapse.Set(trail)
}

// setDormant replaces a flight's dormant trail. Either may be absent.
func (s *state) setDormant(flight ID, trail *Entry) {
	old := s.dormant.of(flight)
	if trail != nil {
		trail.edition = s.edition()
	} else if old == nil {
		return
	}
	s.sum.replace(old, trail)
	s.mu.Lock()
	defer s.mu.Unlock()
	if old != nil {
		s.dormant.Delete(row{id: flight})
		s.dormant.byLapse.Delete(old)
	}
	if trail != nil {
		s.dormant.add(trail)
	}
}

// leaveDormant is for a flight that has its tether.
func (s *state) leaveDormant(flight *Entry) {
	unused := placeOver(geo.Volume{RadiusM: 1, CeilingM: 1}).Space // Every entry has a plan.
	trail := flight.hazardAt(unused, flight.Token, s.present())
	trail.takeTrail(flight)
	trail.ID, trail.Kind, trail.Places, trail.Expires = flight.ID, dormant, flight.padsAsPlaces(), s.runTime()+placeLife
	s.setDormant(flight.ID, trail)
}

// padsAsPlaces numbers the places from 1, since a report names its pad by that.
func (e *Entry) padsAsPlaces() (pads Places) {
	findPad(e.Plan, func(i int, _ bool) bool {
		if !e.mayBePad(i) {
			return false
		}
		v := e.Plan.Volume(i)
		if p := placeOver(overPad(v, v.FloorM)); p != nil {
			p.seq, p.onPad = uint64(len(pads)+1), true
			pads = append(pads, p)
		}
		return len(pads) == maxPlaces
	})
	return pads
}

// endDormant is for a flight that is said to be down. As with a hazard, a secret's bearer has none of its provider's rights.
func (s *state) endDormant(party string, c *Close) {
	switch trail := s.dormant.of(c.ID); {
	case trail == nil:
	case c.bears(trail), c.Secret == Secret{} && party == trail.Owner:
		s.setDormant(c.ID, nil)
	}
}

func (s *state) expireDormant() {
	for range expiryBudget / entryWork {
		oldest, found := s.dormant.byLapse.Min()
		if !found || oldest.Expires > s.runTime() {
			return
		}
		s.setDormant(oldest.ID, nil)
	}
}

// Remains returns a flight's hazards, and then its dormant trail if it has one. Those of a cancelled flight have its EndHash.
func (x *Index) Remains(flight ID) (left []*Entry) {
	s := x.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, id := range s.hazards[flight] {
		left = append(left, s.row(id).entry)
	}
	if trail := s.trailOf(flight); trail != nil && trail.Kind == dormant {
		left = append(left, trail)
	}
	return left
}

// DormantTrails returns a provider's.
func (x *Index) DormantTrails(provider string) []*Entry {
	s := x.state.Load()
	s.mu.RLock()
	all := s.dormant.byLapse.Items()
	s.mu.RUnlock()
	return slices.DeleteFunc(all, func(trail *Entry) bool { return trail.Owner != provider })
}
