package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file applies a logged report. One function changes its source's record and places, whether the flight is open or has
// left a trail, and whether or not its pass has been replaced. The flight's state and hazard then follow from those.

// hearing is a Sight with the work that has been done on it ahead.
type hearing struct {
	*Sight
	party string
	// proved is the key of the pass that vouches for the report, or zero.
	proved PassKey
	// spaceIn and shortened go by an entry's plan.
	spaceIn   func(*Entry) *Place
	shortened func(*Entry) *shape
}

// effect is what a report has done to its source's places.
type effect uint8

const (
	noEffect effect = iota // its drone has landed since, or a replaced pass says `ground`
	grounded               // it is from the ground, and has freed what it can
	stoodFor               // it has freed what it can, and needs no place
	older                  // it has a place, which is not its source's newest vouched one
	newest                 // it has its source's newest place
)

// heard is a flight or a trail once a report has been applied.
type heard struct {
	*Entry
	effect effect
	// unvouched says that the report came with a replaced pass.
	unvouched bool
	// shorter is set if the report has given back some of the plan.
	shorter *shape
}

func (c *Sight) newHearing(s *state, party string, proved PassKey) *hearing {
	ahead := s.get(c.ID)
	return &hearing{c, party, proved, byPlan(ahead, c.space), byPlan(ahead, func(p *geo.Plan) *shape { return shorten(p, c.Cuts) })}
}

func (h *hearing) apply(s *state) *Verdict {
	if old := s.trailOf(h.ID); old != nil && old.Token == h.Token {
		next, refusal := h.hear(s, old)
		if refusal != nil {
			return refusal
		}
		s.followTrail(old, next, h.Sight)
		return next.verdict(nil)
	}
	return on(h.ID, h.applyToFlight)(s)
}

func (h *hearing) applyToFlight(s *state, r row) *Verdict {
	next, refusal := h.hear(s, r.entry)
	switch {
	case refusal != nil:
		return refusal
	case next.effect == noEffect:
		return next.verdict(nil)
	case next.effect == grounded:
		return next.verdict(s.followLanding(r, next.Entry, h.Sight))
	case next.effect == newest:
		return next.verdict(s.followReport(r, next.Entry, next.shorter, h.Sight))
	}
	return next.verdict(s.follow(r, next.Entry, next.shorter, byIndex))
}

// verdict refuses a replaced pass, even if its report has been given a place. e may be nil.
func (next heard) verdict(e *Entry) *Verdict {
	v := &Verdict{Outcome: Done}
	if next.unvouched {
		v = because(Forbidden, "the pass has been replaced")
	}
	v.Entry, v.HoldsPlace = e, next.effect >= stoodFor
	return v
}

// hear returns what a report makes of a flight or a trail, or else refuses it. Only giving back changes the state.
func (h *hearing) hear(s *state, old *Entry) (heard, *Verdict) {
	unvouched := old.takesReplaced(h.proved, h.Device)
	if !unvouched {
		if v := h.admit(s, old); v != nil {
			return heard{}, v
		}
	}
	if v := h.checkTruth(s, h.party, old); v != nil {
		return heard{}, v
	}
	switch {
	case old.hasLandedSince(h.Sight):
		return heard{unvouched: unvouched}, nil
	case unvouched:
		return h.hearUnvouched(s, old)
	}
	next := heard{Entry: h.freeing(s, old)}
	next.notePass(s.version(), h.Device, h.proved)
	switch {
	case h.Course == noCourse:
		next.effect = grounded
		return next, nil
	case h.isStoodFor(s, next.Entry):
		next.effect = stoodFor
		return next, nil
	case h.spaceIn(old) == nil, h.isInReplacedPlan() && s.version() < 5:
		return heard{}, misfit()
	}
	if len(h.Cuts) > 0 && h.mayGiveBack(s, h.party, next.Entry) {
		next.shorter = h.shortened(old)
		h.giveBack(s, next.Entry, next.shorter)
	}
	if next.effect = older; next.isNews(s.version(), h.Sight, s.clock.Run) {
		next.effect = newest
	}
	return next, h.addPlace(s, old, next.Entry, h.spaceIn(old))
}

// admit refuses a sender that cannot vouch for a report.
func (h *hearing) admit(s *state, e *Entry) *Verdict {
	hasProof := h.proved != PassKey{}
	hasPass := hasProof && h.proved == e.PassKey
	if e.Kind == trail {
		if hasPass || !hasProof && h.party == e.Owner {
			return nil
		}
		return because(Forbidden, "only a cancelled flight's owner, or the bearer of its pass, may report on it")
	}
	if hasPass {
		return e.checkFlying()
	}
	switch v := e.checkWatcher(h.party); {
	case v != nil:
		return v
	case hasProof && e.PassKey != (PassKey{}) && s.version() >= 5: // An owner passes on reports with a replaced pass, which are not its own.
		return because(Forbidden, "the pass has been replaced")
	case !hasProof && e.needsProof(s.version(), h.party):
		return because(Forbidden, "a custodian's report needs the flight's pass")
	}
	return nil
}

// hearUnvouched is hear for a report that has come with a replaced pass: see pass_replaced.go.
func (h *hearing) hearUnvouched(s *state, old *Entry) (heard, *Verdict) {
	if h.Course == noCourse {
		return heard{unvouched: true}, nil
	}
	e := *old
	e.Places = nil // The new place is judged by no other, and none gives way to it.
	if v := h.addPlace(s, old, &e, h.spaceIn(old)); v != nil {
		return heard{}, v
	}
	added := *e.Places[0]
	added.Course, added.unvouched = noCourse, true
	if !keepsSourceRecords(s.version()) {
		return h.hearUnvouched6(&e, old.Places, &added), nil
	}
	added.followed, added.lost = true, h.Course.Astray()
	e.Places = append(slices.Clip(old.Places), &added).withFewUnvouched(h.Device)
	if record, isKnown := e.sources.of(h.Device); !isKnown && len(e.sources) < maxSources { // A thief must push out no record.
		e.keepRecord(record)
	}
	if e.State == Activated && !old.isAwaited() { // This is its take-off, so its silence begins.
		_, e.until = e.Plan.Span()
		e.heard, e.heardFrom = s.clock.Run, h.Device
	}
	return heard{Entry: &e, effect: older, unvouched: true}, nil
}
