package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
)

// A drone's pass is replaced in the air, by a revocation or a restore, and the drone strays before it has been given the
// new one. If its reports were thrown away, a rival could be cleared onto it. But a thief may hold that pass too.
//
// So until a source shows the new pass, its reports with a replaced one add unvouched places. Such a place blocks as any
// other does, shows that the drone may be in the air, and is part of its hazard. It has no Course, so it is never the newest
// or the believed one: it frees no other kind of place, lifts no alarm, and ends no silence.

const (
	// A source keeps its maxUnvouched latest places, and a flight the last allUnvouched to be logged.
	maxUnvouched, allUnvouched = 2, 8
	// maxReplacedBetween is how many replaced passes a flight knows beside its first and last.
	maxReplacedBetween = 14
)

// HasReplaced reports whether a key is that of a pass which some source of the flight may still be using. e may be nil.
func (e *Entry) HasReplaced(key PassKey) bool {
	if !e.AwaitsNewPass() || key == (PassKey{}) {
		return false
	}
	return slices.Contains(e.replacedKeys[:], key) || slices.Contains(e.replacedBetween, key)
}

// AwaitsNewPass reports whether a flight knows any pass that was replaced in the air. e may be nil.
func (e *Entry) AwaitsNewPass() bool {
	return e != nil && e.State.Flying() && e.replacedKeys != [2]PassKey{}
}

// AwaitsPassFrom reports whether the index must be shown that a source has the new pass, if it has.
func (e *Entry) AwaitsPassFrom(source uint16) bool {
	r, _ := e.sources.of(deviceOf(source))
	return e.AwaitsNewPass() && !r.hasPass
}

// TakesReplaced reports whether a source's reports with the pass that has a key are given unvouched places. e may be nil.
func (e *Entry) TakesReplaced(key PassKey, source uint16) bool {
	return e.takesReplaced(key, deviceOf(source))
}

// Once the operator has handed out the new pass, a source that has never been heard is more likely the thief.
func (e *Entry) takesReplaced(key PassKey, d Device) bool {
	if !e.HasReplaced(key) {
		return false
	}
	if r, isKnown := e.sources.of(d); isKnown {
		return !r.hasPass
	}
	return !slices.ContainsFunc(e.sources, func(r sourceRecord) bool { return r.hasPass })
}

// notePass follows a vouched report. proved is zero if that came with no proof.
func (e *Entry) notePass(v versions.Pool, d Device, proved PassKey) {
	if !keepsSourceRecords(v) {
		e.replacedKeys = [2]PassKey{}
		return
	}
	r, _ := e.sources.of(d)
	r.hasPass = r.hasPass || proved != PassKey{} && proved == e.PassKey
	e.keepRecord(r)
}

// retirePass is for the moment before a flight or a trail loses its pass. Some source may only just have been given that one,
// and another may still have the first.
func (e *Entry) retirePass(v versions.Pool) {
	if keepsSourceRecords(v) {
		if e.PassKey == (PassKey{}) {
			return
		}
		e.adoptSources()
		if len(e.sources) > 0 && !slices.ContainsFunc(e.sources, func(r sourceRecord) bool { return !r.hasPass }) {
			e.replacedKeys, e.replacedBetween = [2]PassKey{}, nil
		}
		if last := e.replacedKeys[1]; last != e.replacedKeys[0] {
			e.replacedBetween = slices.Concat([]PassKey{last}, e.replacedBetween[:min(len(e.replacedBetween), maxReplacedBetween-1)])
		}
		e.sources = e.sources.edited(func(r *sourceRecord) { r.hasPass = false })
	}
	e.replacedKeys = [2]PassKey{cmp.Or(e.replacedKeys[0], e.PassKey), e.PassKey}
}

// withFewUnvouched drops an unvouched place if a source, which has just been given one, or its flight has too many.
func (ps Places) withFewUnvouched(d Device) Places {
	var gone *Place
	all := ps.without(func(p *Place) bool { return !p.unvouched })
	if own := all.of(d); len(own) > maxUnvouched {
		byDate := slices.SortedStableFunc(slices.Values(own), func(a, b *Place) int { return cmp.Compare(a.Dated, b.Dated) })
		if gone = byDate[0]; gone.mayBeAheadOf(byDate[1]) { // It may be from a second device, whose clock is slow.
			gone = byDate[1]
		}
	} else if len(all) > allUnvouched {
		gone = all[0]
	}
	return ps.without(func(p *Place) bool { return p == gone })
}

// JudgeUnvouched is Judge for a report that has come with a replaced pass. If that needs no write, holds says whether a place stands for it.
func (x *Index) JudgeUnvouched(e *Entry, r Report) (c *Sight, needed, holds bool) {
	c, _ = x.Judge(e, r)
	r.blur = blurOf(r)
	stands := func(p *Place) bool {
		isCurrent := c.Dated <= p.Through && p.lapses >= x.RunTime()+leastLife
		return isCurrent && p.holds(e.Plan, r)
	}
	if r.OnGround || e.hasLandedSince(c) {
		return c, false, false
	}
	needed = c.Course.Astray() || !slices.ContainsFunc(e.Places.of(c.Device), stands)
	return c, needed, !needed
}
