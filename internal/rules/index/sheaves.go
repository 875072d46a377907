package index

// This file keeps sheaves. A sheaf is the new and changed zones of one edition of geozones, on their way
// to a Switch (switch.go). They come one to a command, so that each pays its own toll, and close no sky meanwhile.

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// MaxSheafZones is the most zones in a sheaf.
	MaxSheafZones = 50_000
	// sheafLife is how long a sheaf waits for its Switch.
	sheafLife = 15 * 60 * second
	// sheavesPassed is the most sheaves of other sets that makeRoom looks past.
	sheavesPassed = 256
)

// Sheaf names one of a provider's sheaves.
type Sheaf struct {
	// Opened is the run time at which the sheaf was begun, in seconds.
	Opened uint32
	Nonce  ID
}

// NewSheaf names a sheaf that begins now. random must differ from that of any other.
func (x *Index) NewSheaf(random ID) Sheaf {
	return Sheaf{Opened: uint32(x.state.Load().shownSteady.Load() / second), Nonce: random}
}

func (d *Sheaf) fields(k *codec) {
	if k.before4 {
		k.fail(errEncoding)
	}
	number(k, &d.Opened)
	k.array(d.Nonce[:])
}

// place is the id under which party's sheaf keeps its zone number n. So the oldest sheaves come first, and each lies together.
func (d Sheaf) place(party string, n int) (id ID) {
	owned := scoped(party, d.Nonce)
	binary.BigEndian.PutUint32(id[:4], d.Opened)
	copy(id[4:14], owned[:])
	binary.BigEndian.PutUint16(id[14:], uint16(n))
	return id
}

// openedAt is the run time at which the sheaf of a place was begun.
func openedAt(place ID) int64 { return int64(binary.BigEndian.Uint32(place[:4])) * second }

func sheafLapsed() *Verdict {
	return because(Invalid, "file: its zones did not all reach the pool within %.0f minutes, or gave their room to another import of the set; "+
		"import it again, or in parts", (time.Duration(sheafLife) * time.Microsecond).Minutes())
}

// Stage puts a zone in a sheaf. It changes nothing that any read shows, so a late or repeated one does no harm.
type Stage struct {
	Sheaf Sheaf
	// Number is the zone's place in the sheaf, from 0.
	Number    int
	Authority string
	// ID is that of the restriction that the zone is to be, and Fingerprint is as in Commit.
	ID          ID
	Fingerprint Fingerprint
	// Notice names the zone, and admits nobody.
	Notice *Notice
	Plan   *geo.Plan
}

func (c *Stage) fields(k *codec) {
	c.Sheaf.fields(k)
	number(k, &c.Number)
	k.text(&c.Authority)
	k.array(c.ID[:])
	k.array(c.Fingerprint[:])
	k.notice(Restriction, &c.Notice)
	k.plan(&c.Plan)
}

func (c *Stage) prepare(_ *state, party string) step {
	asCommit := &Commit{ID: c.ID, Kind: Restriction, Source: FromRaw, Authority: c.Authority, Notice: c.Notice, Plan: c.Plan}
	switch v := asCommit.check(); {
	case v != nil:
		return answer(v)
	case c.Notice.zone() == "" || len(c.Notice.Admits) > 0:
		return answer(because(Invalid, "a staged zone has a name, and admits nobody"))
	case c.Number < 0 || c.Number >= MaxSheafZones:
		return answer(because(Invalid, "an edition may add and change %d zones", MaxSheafZones))
	}
	weight := weigh(c.Plan)
	return func(s *state) *Verdict {
		if v := asCommit.checkRights(s, party, nil); v != nil {
			return v
		}
		owner := s.accounts[party].id
		return s.stage(&Entry{
			ID: c.Sheaf.place(party, c.Number), Kind: staged, Source: FromRaw, Owner: owner, Custodian: owner, Flight: c.ID,
			Authority: c.Authority, Notice: c.Notice, Fingerprint: c.Fingerprint, Plan: c.Plan, weight: weight, edition: s.edition(),
		})
	}
}

// stage stores a staged zone. That is an entry whose ID is its place, and whose Flight is the id that it is to have.
func (s *state) stage(e *Entry) *Verdict {
	age, quotaMiB := s.clock.Run-openedAt(e.ID), s.rules.Load().quotas(e.Owner).StoredMiB
	switch _, taken := s.sheaves.Get(row{id: e.ID}); {
	case taken:
		return &Verdict{Outcome: Repeated}
	case age < 0 || age > sheafLife:
		return sheafLapsed()
	case !s.sheaves.makeRoom(e, quotaMiB<<20): // Sheaves have a quota of their own, so they crowd out no flight.
		return because(OverQuota, "%s may store %d MiB of plans: import fewer zones", e.Owner, quotaMiB)
	}
	if v := s.spend(e.Owner); v != nil {
		return v
	}
	s.sum.replace(nil, e)
	s.sheaves.load(e)
	return &Verdict{Outcome: Done}
}

// sheaves holds the staged zones, by Sheaf.place.
type sheaves struct {
	*table
	// bytes is what each provider's take, and sum is the state's.
	bytes map[string]int64
	sum   *trailingSum
	// isTaken reports whether a zone is one that only its Switch's instalments may remove.
	isTaken func(*Entry) bool
}

// makeRoom reports whether a staged zone fits in its provider's quota. A node that dies in an import leaves its sheaf,
// which would keep the repeat out until it lapsed. So the set's earlier sheaves give up zones, and can then switch no more.
func (h *sheaves) makeRoom(e *Entry, quotaBytes int64) bool {
	var from ID
	for passed := 0; h.bytes[e.Owner]+e.storedBytes() > quotaBytes; {
		var next *Entry
		h.Ascend(row{id: from}, func(r row) bool { next = r.entry; return false })
		switch {
		case next == nil, !idLess(endOfSheaf(next.ID), e.ID), passed == sheavesPassed:
			return false
		case next.Owner == e.Owner && next.Authority == e.Authority && next.Set() == e.Set() && !h.isTaken(next):
			h.remove(next)
		default:
			from, passed = endOfSheaf(next.ID), passed+1
		}
	}
	return true
}

// endOfSheaf returns an id that is after every place of a place's sheaf, and before any of the next.
func endOfSheaf(place ID) ID {
	binary.BigEndian.PutUint16(place[14:], MaxSheafZones)
	return place
}

func (e *Entry) storedBytes() int64 { return e.weight.bytes + e.Notice.bytes() }

func (h *sheaves) load(e *Entry) {
	h.Set(row{id: e.ID, entry: e})
	h.bytes[e.Owner] += e.storedBytes()
}

func (h *sheaves) remove(e *Entry) {
	h.sum.replace(e, nil)
	h.Delete(row{id: e.ID})
	h.bytes[e.Owner] -= e.storedBytes()
}

// list returns the zones numbered below count in one of party's sheaves, in order.
func (h *sheaves) list(party string, d Sheaf, count int) (zones []*Entry) {
	last := d.place(party, count)
	h.Ascend(row{id: d.place(party, 0)}, func(r row) bool {
		within := idLess(r.id, last)
		if within {
			zones = append(zones, r.entry)
		}
		return within
	})
	return slices.DeleteFunc(zones, func(e *Entry) bool { return e.Owner != party })
}

// expire drops a few zones of the sheaves that have waited too long.
func (h *sheaves) expire(run int64) {
	for range expiryBudget / entryWork {
		oldest, found := h.Min()
		if !found || run-openedAt(oldest.id) <= sheafLife || h.isTaken(oldest.entry) {
			return
		}
		h.remove(oldest.entry)
	}
}
