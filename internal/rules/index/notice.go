package index

// This file holds what an authority publishes beside a restriction's volumes. All of it is
// public. An admitted flight is named by its reservation's id, which says nothing of its operator.

import (
	"cmp"
	"slices"
	"unicode/utf8"
)

const (
	// NoEnd is the end of a permanent restriction: the first moment of the year 9999.
	NoEnd int64 = 253370764800 * second
	// MaxReasonBytes bounds a restriction's reason.
	MaxReasonBytes = 2000
	// MaxZoneBytes bounds the name of the zone that it was imported from.
	MaxZoneBytes = 256
	// MaxScheduleBytes bounds that zone's schedule.
	MaxScheduleBytes = 16 << 10
	// MaxAdmits is the most reservations that one restriction admits.
	MaxAdmits = 1024
)

// Notice is what an authority says of a restriction. It never changes within a version,
// so a new notice takes a new token and a new slot.
type Notice struct {
	Reason string
	// Zone names the geozone that the restriction was imported from, or is empty.
	Zone string
	// Schedule is what its provider renews that zone's times from, or is empty. The index does not read it.
	Schedule string
	// Admits are the reservations that the restriction neither blocks nor flags, in
	// rising order. They need not exist yet. An admission ends when its reservation closes.
	Admits []ID
}

// Permanent reports whether e is a restriction that lasts until it is lifted.
func (e *Entry) Permanent() bool {
	_, end := e.Plan.Span()
	return e.Kind == Restriction && end >= NoEnd
}

// Admits reports whether e is a restriction that lets a reservation in.
func (e *Entry) Admits(id ID) (admitted bool) {
	if e.Kind == Restriction && e.Notice != nil {
		_, admitted = slices.BinarySearchFunc(e.Notice.Admits, id, ID.Compare)
	}
	return admitted
}

// zone returns the Zone of a notice that may be nil.
func (n *Notice) zone() string {
	if n == nil {
		return ""
	}
	return n.Zone
}

// admits returns the Admits of a notice that may be nil.
func (n *Notice) admits() []ID {
	if n == nil {
		return nil
	}
	return n.Admits
}

// after returns the notice that n gives a restriction which had was. A zone that is replaced by hand stays in its set.
func (n *Notice) after(was *Notice) *Notice {
	if n.zone() != "" || was.zone() == "" {
		return n
	}
	kept := *cmp.Or(n, &Notice{})
	kept.Zone = was.Zone
	return &kept
}

// admission says that a restriction admits a reservation.
type admission struct{ reservation, restriction ID }

func (a admission) less(b admission) bool {
	return cmp.Or(a.reservation.Compare(b.reservation), a.restriction.Compare(b.restriction)) < 0
}

func (s *state) countAdmissions(e *Entry, sign int64) {
	if e.Notice == nil {
		return
	}
	for _, id := range e.Notice.Admits {
		if sign > 0 {
			s.admissions.Set(admission{id, e.ID})
		} else {
			s.admissions.Delete(admission{id, e.ID})
		}
	}
}

// endAdmissions takes a flight, an intent or a raw reservation that has closed out of every
// restriction that admits it, since a later one may have the same id.
func (s *state) endAdmissions(flight ID) {
	var admitting []ID
	s.admissions.Ascend(admission{reservation: flight}, func(a admission) bool {
		if a.reservation == flight {
			admitting = append(admitting, a.restriction)
		}
		return a.reservation == flight
	})
	for _, id := range admitting {
		r := s.row(id)
		s.setAdmits(r, slices.DeleteFunc(slices.Clone(r.entry.Notice.Admits), func(other ID) bool { return other == flight }))
	}
}

// setAdmits gives a restriction a version that no request made, and so none repeats.
func (s *state) setAdmits(r row, admits []ID) {
	e, notice := *r.entry, *r.entry.Notice
	notice.Admits = admits
	e.Notice, e.Fingerprint, e.Replaced, e.Token = &notice, Fingerprint{}, e.Token, newToken(e.Token, s.seq)
	s.write(r, &e, newShape(e.Plan))
}

// IsOfNoRequest reports whether the index itself gave a restriction its token, as when an admission ends.
func (e *Entry) IsOfNoRequest() bool {
	return e.Kind == Restriction && e.Source == FromRaw && e.Fingerprint == Fingerprint{}
}

// check accepts a nil notice.
func (n *Notice) check() *Verdict {
	if n == nil {
		return nil
	}
	switch {
	case len(n.Reason) > MaxReasonBytes || !utf8.ValidString(n.Reason):
		return because(Invalid, "reason: must be text of at most %d bytes", MaxReasonBytes)
	case len(n.Zone) > MaxZoneBytes || !utf8.ValidString(n.Zone):
		return because(Invalid, "zone: must be text of at most %d bytes", MaxZoneBytes)
	case len(n.Schedule) > MaxScheduleBytes:
		return because(Invalid, "the zone's schedule must be at most %d bytes", MaxScheduleBytes)
	}
	var last ID
	for _, id := range n.Admits {
		if !idLess(last, id) {
			return because(Invalid, "admits: must be ids in rising order")
		}
		last = id
	}
	return nil
}

// bytes is what a notice, which may be nil, counts for against its provider's quota.
func (n *Notice) bytes() int64 {
	if n == nil {
		return 0
	}
	return int64(len(n.Reason) + len(n.Zone) + len(n.Schedule) + len(n.Admits)*len(ID{}))
}

// notice codes a notice, which takes no room in anything but a restriction.
func (k *codec) notice(kind Kind, v **Notice) {
	if has := kind == Restriction || kind == staged; has && !k.legacy && optional(k, v) {
		n := *v
		k.text(&n.Reason)
		k.text(&n.Zone)
		if !k.former {
			k.text(&n.Schedule)
		}
		list(k, &n.Admits, MaxAdmits, func(id *ID) { k.array(id[:]) })
	}
}
