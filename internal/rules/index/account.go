package index

import (
	"crypto/sha256"
	"sync"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// This file keeps each provider's account, and checks its quotas on what it holds.

// account is what the index knows of one provider.
type account struct {
	id     string
	budget budget
	tolls  tolls
	// debt counts its recent writes, in millionths of one, as of the steady time debtAt: see rate.go.
	debt, debtAt int64
	// restsUntil is the run time from which it may send a large Switch.
	restsUntil int64
	// instalments is what its last large Switch has yet to do, or nil.
	instalments *instalments
	// enacted is the Seq of the last change to its bylaws. Writing it needs the state's mu.
	enacted uint64
	// forgotten is the Cursor of the last tombstone dropped.
	forgotten uint64
	// deeds keep the ids that it has used.
	deeds [deedQueues]deeds
	spent spent
	keys  pastKeys
	brand Brand
	// outrankings and lingering are replaced, and never changed in place. See state.lingering.
	outrankings []Outranking
	lingering   []ID

	// Derived from its entries.
	usage      Usage
	claims     int64
	tombstones []*Entry // by Cursor
}

// accounts has one for everyone who is or was a member.
type accounts map[string]*account

func newAccount(id string) *account { return &account{id: id, brand: BrandOf(id)} }

// Usage is what a provider's entries count for against its quotas.
type Usage struct {
	// Entries and Volumes leave out tombstones.
	Entries, Volumes, Hazards int64
	// HeldM2Hours is area times duration, summed over its reservations.
	HeldM2Hours int64
	// StoredBytes includes tombstones.
	StoredBytes int64
}

func (u *Usage) add(e *Entry, sign int64) {
	if e == nil {
		return
	}
	u.StoredBytes += sign * e.storedBytes()
	if e.State.Closed() {
		return
	}
	u.Entries += sign
	u.Volumes += sign * int64(e.Plan.Len())
	switch e.Kind {
	case Reservation:
		u.HeldM2Hours += sign * e.weight.m2Hours
	case Hazard:
		if e.countsAsHazard() {
			u.Hazards += sign
		}
	}
}

// count adds e to the account, or for a sign of -1 takes it off. Tombstones must come and go in the order of their cursors.
func (a *account) count(e *Entry, sign int64) {
	if e.Kind == claim {
		a.claims += sign
		return
	}
	a.usage.add(e, sign)
	if e.State.Closed() && sign > 0 {
		a.tombstones = append(a.tombstones, e)
	} else if e.State.Closed() {
		a.tombstones[0], a.tombstones, a.forgotten = nil, a.tombstones[1:], e.Cursor
	}
}

// weight is the digest of a plan, and what the plan counts for against quotas. It is worked out once.
type weight struct {
	digest         [32]byte
	bytes, m2Hours int64
}

var planBuffers = sync.Pool{New: func() any { return new([]byte) }}

func weigh(p *geo.Plan) weight {
	buf := planBuffers.Get().(*[]byte)
	defer planBuffers.Put(buf)
	*buf = p.AppendBinary((*buf)[:0])
	m2Hours, _ := Held(p)
	return weight{sha256.Sum256(*buf), entryBytes + int64(len(*buf)), m2Hours}
}

// afford refuses to replace old by e if that takes the provider further over a
// quota. A hazard reports a drone that is already there, so only their number is limited.
func (a *account) afford(q charter.Quotas, old, e *Entry) *Verdict {
	was, u := a.usage, a.usage
	u.add(old, -1)
	u.add(e, +1)
	switch {
	case u.Hazards > max(was.Hazards, q.Hazards):
		return because(OverQuota, "%s may have %d hazards at once", a.id, q.Hazards)
	case u.HeldM2Hours > max(was.HeldM2Hours, q.HeldKm2Hours*1_000_000):
		return because(OverQuota, "%s may hold %d km²·h of airspace: cancel some, or ask for less", a.id, q.HeldKm2Hours)
	case u.StoredBytes > max(was.StoredBytes, q.StoredMiB<<20+a.leavingBytes()) && e.Flight == ID{}:
		return because(OverQuota, "%s may store %d MiB of plans: cancel some, or ask for less", a.id, q.StoredMiB)
	}
	return nil
}

func (c *Forget) prepare(_ *state, party string) step {
	return func(s *state) *Verdict {
		s.forget(s.accounts[party], c.Through)
		return &Verdict{Outcome: Done}
	}
}

func (s *state) forget(a *account, through uint64) {
	for n := 0; n < MaxForget && len(a.tombstones) > 0 && a.tombstones[0].Cursor <= through; n++ {
		if e := a.tombstones[0]; !s.former.Load() {
			f := Spent{ID: e.ID, Closed: e.StateSince}
			if s.version() >= 5 {
				f.Ended, f.Cancelled = e.State == Ended, e.State == Cancelled
			}
			a.spent.add(f)
		}
		s.swap(s.entries, row{id: a.tombstones[0].ID, entry: a.tombstones[0]}, nil, nil, s.cursor)
	}
}

// byProvider holds a T for each provider, outside the replicated state. Any goroutine may use it.
type byProvider[T any] struct{ values sync.Map }

func (b *byProvider[T]) of(party string) *T {
	v, known := b.values.Load(party)
	if !known {
		v, _ = b.values.LoadOrStore(party, new(T))
	}
	return v.(*T)
}
