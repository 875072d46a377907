package registry

// One subject's constraints must not use up its provider's storage. They have a room of
// their own, so that ordinary intents never keep an authority from closing sky.

func (s *state) countConstraint(r *Reference, sign int64) {
	if !r.IsConstraint() {
		return
	}
	of := manager{r.Owner, r.Manager}
	s.constraintBytes[of] += sign * r.StoredBytes()
	if s.constraintBytes[of] == 0 {
		delete(s.constraintBytes, of)
	}
}

// checkStored refuses a constraint that would grow its manager's past their room. old may be nil.
func (f *filing) checkStored(s *state, old *Reference) *Result {
	limit, more := int64(f.put.ConstraintsMib), f.storedBytes
	if old != nil {
		more -= old.StoredBytes()
	}
	if limit == 0 || more <= 0 || s.constraintBytes[manager{f.party, f.Manager}]+more <= limit<<20 {
		return nil
	}
	return refuse(Forbidden, "this would pass the subject's limit stored_mib, which is %d: delete some constraints, or have the provider raise it", limit)
}
