package index

import (
	"github.com/airpact/airpact/internal/rules/geo"
)

// This file holds giving back as a command of its own, which it was until format 4, for replay alone.

// formerGiveBack shortens the volumes of the owner's activated flight, and gives it a new token.
type formerGiveBack struct {
	ID ID
	// IfMatch must be the present token.
	IfMatch Token
	// Sighted is the Seq of the sighting that the cuts follow from, which must be the present one.
	Sighted uint64
	// CustodySince must be the flight's. The sender has checked that the cuts undo no handoff up to then.
	CustodySince int64
	// Nonce goes into the new token. Encode draws one if it is zero.
	Nonce [16]byte
	// Cuts has one element for each volume.
	Cuts []Cut
}

func (c *formerGiveBack) fields(k *codec) {
	if !k.before4 {
		k.fail(errEncoding)
	}
	k.array(c.ID[:])
	k.array(c.IfMatch[:])
	k.nonce(&c.Nonce)
	if !k.former {
		number(k, &c.Sighted)
		number(k, &c.CustodySince)
	}
	k.cuts(&c.Cuts)
}

func (c *formerGiveBack) prepare(s *state, party string) step {
	shortened := byPlan(s.get(c.ID), func(p *geo.Plan) *shape { return shorten(p, c.Cuts) })
	return on(c.ID, func(s *state, r row) *Verdict {
		old := r.entry
		switch {
		case old.Owner != party || !old.isFlight():
			return notYours()
		case old.Token != c.IfMatch:
			return wrongToken()
		case old.State != Activated || old.Seen == nil || old.Overdue:
			return because(WrongState, "only a drone that is in the air, and keeps to its plan, can give some back")
		case old.Seen.Seq != c.Sighted:
			return because(WrongState, "the drone has reported since")
		case old.Seen.In == 0 && !s.former.Load(): // The cuts could hide which volume is to be held behind it.
			return because(WrongState, "the drone has not reported from inside this plan")
		case old.CustodySince != c.CustodySince && !s.former.Load():
			return because(WrongState, "custody has passed since")
		}
		if v := s.spend(party); v != nil {
			return v
		}
		if !s.former.Load() && s.claimed(old) {
			return because(WrongState, "a higher priority has a claim on the plan, so its token must stay for now")
		}
		sh := shortened(old)
		if sh == nil {
			return because(Invalid, "the cuts do not fit the plan")
		}
		// Its alarm must still be ahead, or the drone's sky would have a gap.
		_, end := sh.Plan.Span()
		if !s.former.Load() {
			_, end = Unbroken(sh.Plan, min(old.Seen.Dated, s.clock.Present()))
		}
		if end <= s.clock.Present()+OverdueLead || !(Alternative{Plan: sh.Plan}).holdsDrone(old, s.clock.Present()) {
			return leavesDrone()
		}
		e := *old
		e.Plan, e.weight, e.Token = sh.Plan, weigh(sh.Plan), newToken(c.Nonce, s.seq)
		if !s.former.Load() {
			e.GivenBack = true
			return &Verdict{Outcome: Done, Entry: s.retime(r, &e, sh)}
		}
		e.Expires = s.hazards.expiryOf(&e)
		s.write(r, &e, sh)
		return &Verdict{Outcome: Done, Entry: &e}
	})
}
