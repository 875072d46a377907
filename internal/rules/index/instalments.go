package index

// This file writes a large edition of geozones a part at a time, so that other commands pass between the parts.
//
// Its Switch decides everything, and from then on nothing can stop the edition. The writes come in two halves:
//
//   - Closing puts every staged zone in the sky. A zone whose plan is replaced leaves a cover (covers.go).
//   - Opening removes those covers, and lifts the zones that have gone.
//
// So all of the old edition is closed throughout the first half, and all of the new one throughout the second. A plan
// that is granted is clear of one whole edition. A query shows one whole edition too: see instalments_read.go.
//
// The importing node sends Proceed for each part. If it stops, the leader's node sends them while queries wait.
// Each reading of a clock writes a part as well.

import (
	"encoding/binary"
	"slices"
)

// instalmentZones is the most that one command writes, in the units of Switch.size. It takes about 3 ms.
const instalmentZones = 300

// writesInInstalments reports whether large switches do. Delete it once the oldest live version is 6.
func (s *state) writesInInstalments() bool { return s.version() >= 6 }

// chore is what an edition's instalments are doing. One that is in force passes through the first three, in order.
type chore uint8

const (
	closing chore = iota
	uncovering
	lifting
	finished
	dropping // The Switch was refused, and its sheaf is being removed.
)

// instalments is the rest of one Switch's work. An account has at most one. It is replaced and never modified.
type instalments struct {
	authority, set string
	sheaf          Sheaf
	zones          int
	// lifts and strangers are the Switch's, sorted.
	lifts, strangers []ID
	// seq is the Switch's, and after the cursor before its first write.
	seq, after uint64
	// leavingBytes is what the replaced and lifted zones store. Both editions are stored for a time, so the quota allows for it.
	leavingBytes int64
	// covers is the id of the first zone's cover.
	covers ID

	chore chore
	// done counts the zones or the lifts that the chore has passed.
	done int
}

func (w *instalments) fields(k *codec) {
	k.text(&w.authority)
	k.text(&w.set)
	w.sheaf.fields(k)
	number(k, &w.zones)
	list(k, &w.lifts, MaxLifts, func(id *ID) { k.array(id[:]) })
	list(k, &w.strangers, MaxSheafZones, func(id *ID) { k.array(id[:]) })
	number(k, &w.seq)
	number(k, &w.after)
	number(k, &w.leavingBytes)
	k.array(w.covers[:])
	enum(k, &w.chore, dropping)
	number(k, &w.done)
}

func (w *instalments) writesTo(authority, set string) bool {
	return w != nil && w.chore != dropping && w.authority == authority && w.set == set
}

// holds reports whether e, which may be nil, is a zone of the set.
func (w *instalments) holds(e *Entry) bool {
	return e != nil && e.Source == FromRaw && e.Authority == w.authority && e.Set() == w.set
}

// The ids of an edition's covers differ only in the two bytes from coverNumberAt, which are just before the brand.
const coverNumberAt = 10

func (w *instalments) coverID(zone int) ID {
	id := w.covers
	binary.BigEndian.PutUint16(id[coverNumberAt:], uint16(zone))
	return id
}

// isCover takes an entry that may be nil.
func (w *instalments) isCover(e *Entry) bool {
	return e != nil && e.Authority == w.authority && e.Notice.zone() == "" && [coverNumberAt]byte(e.ID[:]) == [coverNumberAt]byte(w.covers[:])
}

func sortedIDs(ids []ID) []ID { return slices.SortedFunc(slices.Values(ids), ID.Compare) }

func isAmong(sorted []ID, id ID) bool {
	_, found := slices.BinarySearchFunc(sorted, id, ID.Compare)
	return found
}

// Proceed writes the next part of the earliest edition that is unfinished, whoever's it is. Any number of them do no harm.
type Proceed struct{}

func (*Proceed) fields(k *codec) {
	if k.gated < 6 {
		k.fail(errEncoding)
	}
}

func (*Proceed) prepare(*state, string) step {
	return func(s *state) *Verdict {
		s.proceeds.Add(1)
		if zones := s.proceed(); s.paid != nil {
			s.paid.worked += switchZoneWork * zones
		}
		return &Verdict{Outcome: Done}
	}
}

// nextToProceed returns the account with the earliest instalments, or nil.
func (all accounts) nextToProceed() (a *account) {
	for _, other := range all {
		if other.instalments != nil && (a == nil || other.instalments.seq < a.instalments.seq) {
			a = other
		}
	}
	return a
}

func (s *state) finishInstalments() {
	for s.accounts.nextToProceed() != nil {
		s.proceed()
	}
}

// proceed writes one instalment, and returns its size.
func (s *state) proceed() (zones int64) {
	a := s.accounts.nextToProceed()
	if a == nil {
		return 0
	}
	w, parts := *a.instalments, int64(0)
	for parts < instalmentZones*partsPerZone && w.chore == a.instalments.chore {
		parts += w.next(s, a)
	}
	s.setInstalments(a, &w)
	return parts / partsPerZone
}

// next does the chore for one zone, or moves on to the next chore. It returns its work, in parts of zones.
func (w *instalments) next(s *state, a *account) (parts int64) {
	n := w.done
	w.done++
	switch {
	case w.chore == lifting && n < len(w.lifts):
		return s.lift(a, s.row(w.lifts[n]), w.holds)
	case w.chore == lifting, w.chore == dropping && n >= w.zones:
		w.chore = finished
	case n >= w.zones:
		w.chore, w.done = w.chore+1, 0
	case w.chore == uncovering:
		return s.lift(a, s.row(w.coverID(n)), w.isCover)
	default:
		if r, found := s.sheaves.Get(row{id: w.sheaf.place(a.id, n)}); found {
			s.sheaves.remove(r.entry)
			if w.chore == closing {
				return w.put(s, a, n, r.entry)
			}
			return partsPerZone / 2
		}
	}
	return 1
}

// lift removes a row's entry if it is still what was meant. Its time may have run out since the Switch.
func (s *state) lift(a *account, r row, isMeant func(*Entry) bool) (parts int64) {
	if !isMeant(r.entry) {
		return 1
	}
	s.close(r, Cancelled)
	s.fenceZone(a, r.id)
	return partsPerZone + int64(ExtraParts(r.entry.Plan))
}

// put writes the staged zone number n.
func (w *instalments) put(s *state, a *account, n int, zone *Entry) (parts int64) {
	id, old := zone.Flight, s.row(zone.Flight)
	if old.entry != nil && !w.holds(old.entry) { // Something has taken its id since the Switch. Both stand, until the next import.
		id, old = a.brand.On(s.unusedID(newToken(zone.ID, s.seq))), row{}
	}
	lapsed := s.hasRunOut(zone)
	if was := old.entry; was != nil && (lapsed || was.weight.digest != zone.weight.digest) && s.putCover(a, w.coverID(n), was) {
		parts = partsPerZone + int64(ExtraParts(was.Plan))
	}
	if lapsed {
		return parts + s.lift(a, old, w.holds)
	}
	next := s.restriction(zone, old.entry, isAmong(w.strangers, id))
	next.ID = id
	s.write(old, next, newShape(next.Plan))
	s.fenceZone(a, id)
	return parts + partsPerZone + int64(ExtraParts(next.Plan))
}

// setInstalments gives an account its next instalments, and tells readers if their chore is new.
func (s *state) setInstalments(a *account, w *instalments) {
	isNews := a.instalments == nil || a.instalments.chore != w.chore
	if w.chore == finished {
		w = nil
	}
	s.mu.Lock()
	a.instalments = w
	s.mu.Unlock()
	if isNews {
		s.showSwitching()
	}
}

// keepsSheaf reports whether a staged zone is in a sheaf that its Switch has taken.
func (all accounts) keepsSheaf(zone *Entry) bool {
	w := all[zone.Owner].instalments
	return w != nil && endOfSheaf(zone.ID) == endOfSheaf(w.sheaf.place(zone.Owner, 0))
}

// leavingBytes is how far the account may be over its quota, for an edition that is half written.
func (a *account) leavingBytes() int64 {
	if a.instalments == nil {
		return 0
	}
	return a.instalments.leavingBytes
}
