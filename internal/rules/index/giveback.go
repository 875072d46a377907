package index

import (
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
)

// A report can give back what its flight no longer needs. Only times change, and only
// inward, so that needs no search and can conflict with nothing. Every volume stays in
// the plan, and so its pads are still its pads.

// Cut is how much later a volume starts, and how much sooner it ends. Some of it must be left.
type Cut struct{ Later, Sooner int64 }

func (k *codec) cuts(v *[]Cut) {
	list(k, v, geo.MaxVolumes, func(cut *Cut) {
		number(k, &cut.Later)
		number(k, &cut.Sooner)
	})
}

// Shortened returns what cuts leave of a plan, or nil if they do not fit it. There is one for each volume.
func Shortened(p *geo.Plan, cuts []Cut) *geo.Plan {
	outOfRange := func(cut Cut) bool { return min(cut.Later, cut.Sooner) < 0 || max(cut.Later, cut.Sooner) > lastTime }
	if len(cuts) != p.Len() || slices.ContainsFunc(cuts, outOfRange) {
		return nil
	}
	volumes := p.Volumes()
	for i, cut := range cuts {
		volumes[i].Start += cut.Later
		volumes[i].End -= cut.Sooner
	}
	shorter, _ := geo.NewPlan(volumes)
	return shorter
}

func shorten(p *geo.Plan, cuts []Cut) *shape {
	if shorter := Shortened(p, cuts); shorter != nil {
		return newShape(shorter)
	}
	return nil
}

// mayBeCut reports whether a report from inside the plan may shorten it. Each place that the report leaves
// may stand for a later one. And the operator's word outweighs a report that may have been made before it.
func (e *Entry) mayBeCut(left Places, dated int64) bool {
	return len(left) == 0 && e.State == Activated && surelyAfter(dated, max(e.changedAt, e.declaredAt))
}

// against returns the places that keep a source from giving back, which are its own. Another source's place is unbooked
// when its volumes go, and so blocks by itself.
func (ps Places) against(v versions.Pool, d Device) Places {
	if !keepsSourceRecords(v) {
		return ps
	}
	return ps.of(d)
}

// mayGiveBack spends one of the provider's writes if it says yes. e has the places that the report leaves.
func (c *Sight) mayGiveBack(s *state, party string, e *Entry) bool {
	switch {
	case party != e.Owner, c.Course != inPlan, !e.mayBeCut(e.Places.against(s.version(), c.Device), c.Dated):
		return false
	case e.CustodySince != c.CustodySince: // The cuts might send custody backwards.
		return false
	}
	return s.spend(party) == nil && !s.claimed(e) // A higher priority's claim needs the token to stay.
}

// giveBack gives e a shortened plan, if there is one, and a new token.
func (c *Sight) giveBack(s *state, e *Entry, sh *shape) {
	if sh != nil {
		e.Places = e.Places.rebooked(e.Plan, sh.Plan, s.clock.Present())
		e.Plan, e.weight, e.Token, e.GivenBack = sh.Plan, weigh(sh.Plan), newToken(c.Nonce, s.seq), true
	}
}
