package index

// A flight's pass and end secret work at providers that cannot ask its owner, so only the index can
// take them back. Both are made with the flight's seal, which means nothing here. A command that
// publishes the hash of either names the seal, so that it cannot bring back one that was withdrawn.

// MaxReseals is the most flights in one Reseal.
const MaxReseals = 256

// Reseal gives flights of the sender a new pass and end secret. It passes over one that has
// changed since it was read, and makes no Change. After it, no secret withdraws a cancelled flight's hazards.
type Reseal struct{ Flights []Resealed }

// Resealed is one flight in a Reseal.
type Resealed struct {
	ID ID
	// PlannedOn and Was must be the flight's present PlannedOn and Seal.
	PlannedOn uint64
	Was, Seal uint64
	EndHash   [32]byte
	PassHash  PassHash
	PassKey   PassKey
}

func (c *Reseal) fields(k *codec) {
	if k.former {
		k.fail(errEncoding)
	}
	list(k, &c.Flights, MaxReseals, func(f *Resealed) {
		k.array(f.ID[:])
		number(k, &f.PlannedOn)
		number(k, &f.Was)
		number(k, &f.Seal)
		k.array(f.EndHash[:])
		k.array(f.PassHash[:])
		if !k.before4 {
			k.array(f.PassKey[:])
		}
	})
}

func (c *Reseal) prepare(_ *state, party string) step {
	return func(s *state) *Verdict {
		for _, f := range c.Flights {
			r := s.row(f.ID)
			s.revokeTrail(party, f.ID)
			if s.ownsClosed(party, f.ID) {
				s.setEndHash(f.ID, [32]byte{}, 0)
			}
			if r.entry == nil {
				continue
			}
			e := *r.entry
			if e.Owner != party || !e.isFlight() || e.State.Closed() || e.PlannedOn != f.PlannedOn || e.Seal != f.Was {
				continue
			}
			e.Seal, e.EndHash = f.Seal, f.EndHash
			if e.State.Flying() && s.version() >= 5 {
				e.retirePass(s.version())
			}
			if e.State.Flying() {
				e.PassHash, e.PassKey = f.PassHash, f.PassKey
			}
			s.swap(s.entries, r, &e, nil, s.cursor)
		}
		return &Verdict{Outcome: Done}
	}
}

// checkSeal sends back a command that was made with another seal than that of e, which may be nil.
func (e *Entry) checkSeal(seal uint64) *Verdict {
	if e != nil && e.Seal != seal {
		return because(Behind, "the flight has a new pass and end secret: build the command again")
	}
	return nil
}
