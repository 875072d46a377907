package index

// This file keeps a stream from showing sky as open while it passes between two zones.
//
// Two zones swap places in a new edition. Whichever is written first, a reader that acts on each event sees one
// place open until the next. So the switch first writes a cover, which is a copy of such a zone under another id,
// and removes that once every zone is written. No query shows one, and a plan can meet one only between instalments.

// putCovers writes a cover for each replaced zone that is in Covered, and returns their ids.
func (e *edit) putCovers() (covers []ID) {
	covered := make(map[ID]bool, len(e.Covered))
	for _, id := range e.Covered {
		covered[id] = true
	}
	for step := range e.stepsLike(replaced) {
		if !covered[step.ID] {
			continue
		}
		id := e.account.brand.On(e.s.unusedID(newToken(step.ID, e.s.seq)))
		if e.s.putCover(e.account, id, step.old.entry) {
			covers = append(covers, id)
		}
	}
	return covers
}

// putCover writes a zone's cover, unless its id is taken.
func (s *state) putCover(a *account, id ID, zone *Entry) (written bool) {
	if s.row(id).entry != nil {
		return false
	}
	s.write(row{}, &Entry{
		ID: id, Kind: Restriction, Source: FromRaw, Owner: a.id, Custodian: a.id, Token: newToken(zone.ID, s.seq),
		Plan: zone.Plan, Authority: zone.Authority, StateSince: s.clock.Present(), Expires: zone.Expires, weight: zone.weight,
		// With the zone's name, its removal would read as the zone's.
		Notice: &Notice{Reason: zone.Notice.Reason, Admits: zone.Notice.Admits},
	}, newShape(zone.Plan))
	return true
}
