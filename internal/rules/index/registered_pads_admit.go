package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A pad could ground a rival in its turn. This file refuses one that would take a rival's site, hem in a rival's pad, or make a fence.

const (
	// PadGapM is the least distance between two providers' pads, at any heights, and between two hubs.
	PadGapM = 200
	// MaxHubM is the widest that a hub may be. A hub is a provider's pads that are joined by gaps under PadGapM.
	MaxHubM = 1500
	// siteUse is how far ahead a rival's flights show that it uses a site.
	siteUse = 6 * hour
)

// admitPad refuses a pad that may not stand beside the others. was is the pad that it replaces, or nil.
func (s *state) admitPad(pad, was *Pad, others *padRegister) *Verdict {
	r := s.rules.Load()
	member := r.members[pad.Owner]
	if member == nil {
		return notMember(pad.Owner)
	}
	if i := slices.IndexFunc(pad.Guests, func(id string) bool { return r.members[id] == nil }); i >= 0 {
		return because(Invalid, "guests[%d]: is not a provider of the pool", i)
	}
	if !r.regions.Holds(pad.Owner, pad.Space, 0) {
		return because(Forbidden, "a pad must lie wholly in one polygon of the region of %s", pad.Owner)
	}
	own := slices.DeleteFunc(slices.Clone(others.pads), func(p *Pad) bool { return p.Owner != pad.Owner })
	if quota := r.charter.RivalQuotasOf(member).Pads; int64(len(own)) >= quota {
		return because(OverQuota, "%s may register %d pads: remove one, or have the charter's quota raised", pad.Owner, quota)
	}
	around := pad.surroundings(s.clock.Now)
	isTooNear := func(p *Pad) bool { return p.Owner != pad.Owner && geo.OutlinesOverlap(around, 0, p.Space, 0) }
	if near := others.find(around.Box(0), nil, isTooNear); near != nil {
		return because(WrongState, "it is within %d m of pad %s of %s: ask to be a guest there, or move it", PadGapM, near.ID, near.Owner)
	}
	hub := hubOf(pad, own)
	if !hub.Fits(MaxHubM) {
		return because(WrongState, "it would make a row of pads over %d m across: leave a gap of %d m for others to pass", MaxHubM, PadGapM)
	}
	if hemmed := others.hemmedBy(pad, own); hemmed != nil {
		return because(WrongState, "with your other pads, it would block over half of the ways to pad %s of %s: make that provider a guest, or move it", hemmed.ID, hemmed.Owner)
	}
	if was != nil && geo.SameOutline(was.Space, 0, pad.Space, 0) {
		return nil
	}
	if user := s.rivalAtSite(pad, around, hub, others); user != "" {
		return because(WrongState, "flights of %s begin or end within %d m or amid your pads, and its region has the place too: move the pad", user, PadGapM)
	}
	return nil
}

// surroundings returns all the sky within PadGapM of a pad, from a time for siteUse.
func (p *Pad) surroundings(from int64) *geo.Plan {
	v := p.Space.Volume(0)
	v.RadiusM, v.FloorM, v.CeilingM, v.Start, v.End = v.RadiusM+PadGapM, geo.MinAltitudeM, geo.MaxAltitudeM, from, from+siteUse
	around, _ := geo.NewPlan([]geo.Volume{v}) // It differs from a valid one by a small radius.
	return around
}

// hubOf returns the box round the hub that a pad would be part of, or round enough of it to be too wide.
func hubOf(pad *Pad, own []*Pad) geo.Box {
	hub, rest := pad.Space.Box(0), slices.Clone(own)
	for joined := []*Pad{pad}; len(joined) > 0 && hub.Fits(MaxHubM); joined = joined[1:] {
		reach := joined[0].Space.Box(0).Grown(PadGapM)
		rest = slices.DeleteFunc(rest, func(p *Pad) bool {
			if !reach.Meets(p.Space.Box(0)) {
				return false
			}
			hub, joined = hub.Union(p.Space.Box(0)), append(joined, p)
			return true
		})
	}
	return hub
}

// hemmedBy returns a rival's pad of whose ways a new pad and its owner's others would block more than half, or nil.
func (g *padRegister) hemmedBy(pad *Pad, own []*Pad) *Pad {
	m := unmetered()
	return g.find(pad.Space.Box(0).Grown(waysReachM), nil, func(rivals *Pad) bool {
		if !pad.isClosedTo(rivals.Owner) {
			return false
		}
		w := waysOf(rivals)
		blocked := w.share(pad.Space, 0, m)
		if blocked == 0 {
			return false
		}
		for _, other := range own {
			if other.isClosedTo(rivals.Owner) {
				blocked += w.share(other.Space, 0, m)
			}
		}
		return blocked > allWays/2
	})
}

// rivalAtSite returns a provider that a pad would shut out of a site that it uses, or "". Only one whose region touches
// the pad counts. Any other could otherwise keep a provider from its own hub, by booking a flight there.
// A guest counts too, since it can be struck off later.
//
// Pads could also shut a site in from further off, as a ring. A ring with no gap to fly through is one hub, whose box
// holds the site. So a site in that box counts as well, unless it is at a registered pad, whose ways hemmedBy guards.
func (s *state) rivalAtSite(pad *Pad, around *geo.Plan, hub geo.Box, others *padRegister) string {
	r := s.rules.Load()
	var sharers []string
	for ordinal, id := range r.regionIDs {
		if id != pad.Owner && r.regions.MayTouch(ordinal, pad.Space, 0, unmetered()) {
			sharers = append(sharers, id)
		}
	}
	if len(sharers) == 0 {
		return ""
	}
	amid := around.Volume(0)
	amid.Center, amid.RadiusM, amid.Polygon = geo.LngLat{}, 0, hub.Corners()
	searched, err := geo.NewPlan([]geo.Volume{around.Volume(0), amid})
	if err != nil { // A box round a pole is no polygon.
		searched = around
	}
	v := &survey{request: request{purpose: forListing, asked: searched}}
	for _, e := range v.read(s, unmetered()).entries(geo.Always) {
		isThere := func(i int, _ bool) bool {
			isAt := func(p *Pad) bool { return geo.OutlinesOverlap(e.Plan, i, p.Space, 0) }
			return geo.OutlinesOverlap(e.Plan, i, around, 0) || hub.Meets(e.Plan.Box(i)) && others.find(e.Plan.Box(i), nil, isAt) == nil
		}
		if e.Kind == Reservation && slices.Contains(sharers, e.Owner) && findPad(e.Plan, isThere) != 0 {
			return e.Owner
		}
	}
	return ""
}
