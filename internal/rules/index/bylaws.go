package index

// A provider's bylaws are the rules that its nodes check by themselves, since the index knows no operators:
// ground stops, pads' groups, suspensions and limits. Say that a node has checked an activation, and the command
// is slow to reach the log. A ground stop is made and answered meanwhile. The command must not land now.
//
// So a change of bylaws is answered only once it has been enacted: the log has a place for it. A command that asks
// for sky on an earlier Basis is Unvetted. Its node checks the bylaws again, and sends it on a later one.

// Enact says that the sender has changed its bylaws. Rivals learn nothing of the change.
type Enact struct{}

func (*Enact) fields(k *codec) {
	if k.gated < 7 {
		k.fail(errEncoding)
	}
}

func (*Enact) prepare(_ *state, party string) step {
	return func(s *state) *Verdict {
		s.enact(party)
		return &Verdict{Outcome: Done}
	}
}

// TakesEnactments reports whether Enact may be proposed. Delete it once the oldest live version is 7.
func (x *Index) TakesEnactments() bool { return x.PoolVersion() >= 7 }

func (s *state) enact(party string) {
	if s.version() < 7 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.accounts[party].enacted = s.seq
}

// Enacted returns the Seq at which a provider last changed its bylaws, or 0.
func (x *Index) Enacted(party string) uint64 {
	return fromAccount(x, party, func(a *account) uint64 { return a.enacted })
}

// checkVetted refuses a command that is past the fence, if it asks for sky and is older than its sender's bylaws.
// A standard intent is checked by the registry, and nothing holds up a command that frees sky or protects a drone.
func (s *state) checkVetted(party string, p *Prepared) *Verdict {
	var isBound bool
	switch c := p.command.(type) {
	case *Commit, *Activate:
		isBound = p.fenced
	case *Switch: // It minds the fence by itself, and Superseded must come first.
		isBound = !c.Abandons && s.fence.clear(p.key, p.basis)
	}
	if isBound && p.basis < s.accounts[party].enacted {
		return unvetted()
	}
	return nil
}

func unvetted() *Verdict {
	return because(Unvetted, "the provider has changed its own rules since this command was built: check them again")
}
