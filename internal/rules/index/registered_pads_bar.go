package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file finds the registered pads that a plan may not use. They refuse an ordinary plan as a closed
// region does. A higher priority outranks them, within the limits in outranking.go.

const (
	// padWork is the price of looking at a pad whose box a volume meets.
	padWork = 20
	// maxNamedPads is the most that a verdict lists.
	maxNamedPads = 64
	// padGrace is how far ahead a drone in the air may book the pad that it was cleared for.
	padGrace = hour
)

// isClosedTo reports whether a provider is neither the pad's owner nor its guest.
func (p *Pad) isClosedTo(party string) bool {
	return p.Owner != party && !slices.Contains(p.Guests, party)
}

// isKeptFrom reports whether the pad is party's own, and is kept for a group that an operator is not in.
func (p *Pad) isKeptFrom(party string, isIn func(group int) bool) bool {
	return p.Group != 0 && p.Owner == party && !isIn(p.Group)
}

// meets reports whether volume i of a plan is in the pad at any time.
func (p *Pad) meets(plan *geo.Plan, i int, m *geo.Meter) bool {
	floorM, ceilingM := plan.Altitudes(i)
	padFloorM, padCeilingM := p.Space.Altitudes(0)
	return floorM < padCeilingM && padFloorM < ceilingM && m.RecallOverlap(plan, i, p.Space, 0)
}

// entered returns the closed pads that the volumes of a plan which end after a time enter, and are not excused from.
// Its work is in proportion to the plan's size. Beyond that, each volume is taken to enter a pad nearby.
func (g *padRegister) entered(p *geo.Plan, after int64, closed func(*Pad) bool, excused func(pad *Pad, i int) bool) (pads []*Pad) {
	if len(g.pads) == 0 {
		return nil
	}
	nearby := g.find(p.BoxAround(0, p.Len()), nil, closed)
	if nearby == nil {
		return nil
	}
	m := geo.NewMeter(2*freeWork(p) + 2*p.RareWork())
	note := func(pad *Pad, i int) {
		if !excused(pad, i) && len(pads) < maxNamedPads && !slices.Contains(pads, pad) {
			pads = append(pads, pad)
		}
	}
	for i := range p.Len() {
		if _, end := p.Times(i); end <= after {
			continue
		}
		g.find(p.Box(i), m, func(pad *Pad) bool {
			if closed(pad) && pad.meets(p, i, m) {
				note(pad, i)
			}
			return false
		})
		if m.Over() {
			note(nearby, i)
		}
	}
	return pads
}

// nearPads is how a plan stands to the pads that are closed to its provider, whatever its flight may hold there.
type nearPads struct {
	enters    bool
	lingersBy []*Pad
}

func (n nearPads) matter() bool { return n.enters || len(n.lingersBy) > 0 }

func (r *rules) padsNear(party string, p *geo.Plan) nearPads {
	if len(r.pads.pads) == 0 {
		return nearPads{}
	}
	closed := func(pad *Pad) bool { return pad.isClosedTo(party) }
	return nearPads{r.pads.entered(p, geo.Always, closed, func(*Pad, int) bool { return false }) != nil, r.lingeredBy(party, p)}
}

// knownPads is how one plan stands to one register.
type knownPads struct {
	nearPads
	plan     *geo.Plan
	register *padRegister
	together bool
}

// padsNear is the same at every delay. So it is worked out ahead, and stays out of the ordered step when a window moves the plan.
func (v *survey) padsNear(r *rules, party string) nearPads {
	if v.pads.plan != v.asked || v.pads.register != r.pads || v.pads.together != r.judgesPadsTogether() {
		v.pads = knownPads{r.padsNear(party, v.asked), v.asked, r.pads, r.judgesPadsTogether()}
	}
	return v.pads.nearPads
}

// MayMeetPads reports whether a rival's pad could refuse party's plan at some time.
func (x *Index) MayMeetPads(party string, p *geo.Plan) bool {
	return x.state.Load().rules.Load().padsNear(party, p).matter()
}

func noVolume(int) bool { return false }

// padRights returns a test of whether volume i of the plan may be in a closed pad, for the sake of old, which may be nil.
func (f *filing) padRights(s *state, old *Entry) func(pad *Pad, i int) bool {
	if !s.goesByFooting() {
		return s.padRights6(old, f.survey.shape)
	}
	return s.newLeeway(old, f.survey.shape, f.Priority, f.survey.rivalry.flying == nil).mayUse
}

// rivalsPads returns the pads that the part of the plan after a time enters with no right. If there are none, it returns those that it hems in.
func (f *filing) rivalsPads(s *state, after int64) (pads []*Pad, areHemmed bool) {
	if !f.near.matter() {
		return nil, false
	}
	_, old := s.own(f.party, f.ID)
	if f.near.enters {
		closed := func(pad *Pad) bool { return pad.isClosedTo(f.party) }
		if pads = f.barredUnder.pads.entered(f.survey.shape.Plan, after, closed, f.padRights(s, old)); pads != nil {
			return pads, false
		}
	}
	pads = f.hemmedPads(s, old)
	return pads[:min(len(pads), maxNamedPads)], pads != nil
}

// shutOut sets the regions and the pads that refuse the part of the plan after a time. A pad's owner counts
// as a closed region, so that a client which knows nothing of pads does not take the plan for clear.
func (f *filing) shutOut(s *state, v *Verdict, after int64) {
	v.ClosedRegions = f.closedRegions(s, after)
	if f.Priority > 0 || !f.near.matter() {
		return
	}
	pads, areHemmed := f.rivalsPads(s, after)
	v.PadsHemmed = areHemmed
	v.closeBy(pads)
}

// closeBy names the pads that refuse a plan, and their owners.
func (v *Verdict) closeBy(pads []*Pad) {
	v.ClosedPads = pads
	for _, pad := range pads {
		v.ClosedRegions = append(v.ClosedRegions, pad.Owner)
	}
	slices.Sort(v.ClosedRegions)
	v.ClosedRegions = slices.Compact(v.ClosedRegions)
}

// OwnPadAgainstDelay is OwnPadAgainst for a plan that may be granted at a later time. No volume is then over, or held already.
func (x *Index) OwnPadAgainstDelay(party string, isIn func(group int) bool, id ID, p *geo.Plan) *Pad {
	s := x.state.Load()
	if _, old := s.own(party, id); old.mayHaveLeft(s.version(), s.shownPresent.Load()) { // It is never delayed.
		return x.OwnPadAgainst(party, isIn, id, p)
	}
	closed := func(pad *Pad) bool { return pad.isKeptFrom(party, isIn) }
	if pads := s.rules.Load().pads.entered(p, geo.Always, closed, func(*Pad, int) bool { return false }); pads != nil {
		return pads[0]
	}
	return nil
}

// OwnPadAgainst returns one of party's pads that keeps out an ordinary plan for an id, if its operator is in just
// the groups that pass a test, or nil. It decides no verdict, since the index knows no operators.
func (x *Index) OwnPadAgainst(party string, isIn func(group int) bool, id ID, p *geo.Plan) *Pad {
	s := x.state.Load()
	closed := func(pad *Pad) bool { return pad.isKeptFrom(party, isIn) }
	var rights func(*Pad, int) bool
	pads := s.rules.Load().pads.entered(p, s.shownNow.Load(), closed, func(pad *Pad, i int) bool {
		if rights == nil {
			_, old := s.own(party, id)
			rights = s.newLeeway(old, newShape(p), 0, false).mayUse
		}
		return rights(pad, i)
	})
	if pads == nil {
		return nil
	}
	return pads[0]
}
