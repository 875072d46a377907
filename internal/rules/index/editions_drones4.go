package index

import "github.com/airpact/airpact/internal/rules/geo"

// This file holds pool version 4's rules for drones, where they differ. Delete it once no stored log has that version.

// redated4 moved the Through of every place that the pool's clocks contradicted, even if its provider's clock still vouched for it.
func (ps Places) redated4(made, latest int64) Places {
	if !ps.misdated(latest) {
		return ps
	}
	return ps.edited(func(p *Place) {
		if p.Dated > latest {
			p.Dated, p.Through = made, latest
		}
	})
}

// mayReportFrom4 kept a false report from closing sky far from its flight. A new plan may be far from the drone.
func (e *Entry) mayReportFrom4(at Fix) bool {
	if withinReach(at.box().Grown(NonconformingRadiusM), e.Plan) {
		return true
	}
	last := e.Places.Believed()
	return last != nil && geo.DistanceM(last.Point(), at.Point()) <= HazardReachM
}

// mayHaveConformed4 reports whether a stray report may have been inside the plan of its time, which version 4 does not keep.
func (e *Entry) mayHaveConformed4(c *Sight) bool { return c.Dated < e.changedAt && c.Course.Astray() }
