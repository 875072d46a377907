package index

// This file tells the repeat of the last amendment from a rival that lapsed when it was applied.
//
// Two amendments may admit one provider with different cards. The charter cannot show which was applied,
// since the newcomer may have changed its keys and nodes since. So from pool version 5 the state keeps a digest.

import "github.com/airpact/airpact/internal/rules/charter"

func (c *Amend) prepare(s *state, _ string) step {
	apply := s.recharter(c.JudgedOn, func(old *charter.Charter) (*charter.Charter, error) { return old.Amended(c.Amendment) })
	digest := c.Amendment.Digest()
	return func(s *state) *Verdict {
		if s.amendedBy == digest {
			return &Verdict{Outcome: Repeated}
		}
		v := apply(s)
		if v.Outcome == Done && s.version() >= 5 {
			s.amendedBy = digest
		}
		return v
	}
}

// JudgeOutdated returns the verdict on a change that the charter has moved past. amendment is nil if the change is an update.
func (x *Index) JudgeOutdated(amendment *charter.Amendment) *Verdict {
	x.ordered.Lock()
	defer x.ordered.Unlock()
	if amendment != nil && x.state.Load().amendedBy == amendment.Digest() {
		return &Verdict{Outcome: Repeated}
	}
	return because(WrongState, "%v", charter.ErrApplied)
}
