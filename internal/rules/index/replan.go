package index

import "github.com/airpact/airpact/internal/rules/geo"

// This file holds what a change of plan must respect while the flight is in the air: see aloft.go.

// checkSighted sends back a commit whose plans were not checked against the flight's sighting. Reports
// then wait for a moment, or a drone that reports often enough would never let its plan be changed.
func (c *Commit) checkSighted(s *state, old *Entry) *Verdict {
	if old == nil || old.Seen == nil || old.Seen.Seq == c.Sighted || s.former.Load() {
		return nil
	}
	if old.replanning <= s.clock.steady {
		e := *old
		e.replanning = s.clock.steady + claimLife
		s.swap(s.entries, s.row(e.ID), &e, nil, s.cursor)
	}
	return because(Behind, "the drone has reported since the plan was checked: check it again")
}

// holdsDrone reports whether a new plan holds the place where old's drone is, if that is in the air.
// The proposer knows that place exactly, and says so in LeavesDrone; the index checks it roughly.
// This applies to a flight that is off nominal too, since a hazard can follow its drone only near the plan.
func (a Alternative) holdsDrone(old *Entry, present int64) bool {
	if old == nil || old.Seen == nil {
		return true
	}
	around := old.Seen.box().Grown(NonconformingRadiusM)
	for i := 0; i < a.Plan.Len() && !a.LeavesDrone; i++ {
		if start, end := a.Plan.Times(i); start <= present+2*ClockLead && present < end && around.Meets(a.Plan.Box(i)) {
			return true
		}
	}
	return false
}

// checkHoldsDrone refuses a commit that has no plan which holds its drone.
func (c *Commit) checkHoldsDrone(old *Entry, present int64) *Verdict {
	if c.eligible(old, present) == 0 {
		return leavesDrone()
	}
	return nil
}

func leavesDrone() *Verdict {
	return because(WrongState, "volumes: the drone is in the air, so the new plan must hold its last reported position "+
		"from now on; if it does, report the position again first")
}

// replan puts in force a version of a flight in the air that has a new plan, which holds its drone.
func (s *state) replan(r row, e *Entry, sh *shape) *Entry {
	old := r.entry
	e.Conduct = old.Conduct
	e.Older = nil
	for _, g := range old.Older {
		e.Older = append(e.Older, g.under(old.Plan, e.Plan, s.present()))
	}
	e.Seen, e.Waiting = old.Seen.under(old.Plan, e.Plan, s.present()), old.Waiting.under(old.Plan, e.Plan, s.present())
	if pad := firstVolume(old.Plan); e.Waiting != nil && e.formerPad == nil && !keepsPad(old.Plan, e.Plan, float64(e.Waiting.AltitudeM)) {
		until := e.Waiting.lapses()
		if hasLeftPad(old.Plan, float64(e.Waiting.AltitudeM), s.present()) { // The drone is presumably on its way, so nothing is held anew.
			until = old.waitsUntil()
		}
		e.holdFormerPad(e.Waiting.simplified(old.Plan.Volume(pad)), until)
	}
	return s.retime(r, e, sh)
}

// holdFormerPad makes a volume of a valid plan the former pad, and says when its hold ends.
func (e *Entry) holdFormerPad(v geo.Volume, until int64) {
	v.Start, v.End = until-1, until
	e.formerPad, _ = geo.NewPlan([]geo.Volume{v})
}

// retime puts in force a new plan to which e's reports refer already.
func (s *state) retime(r row, e *Entry, sh *shape) *Entry {
	e.Overdue, e.replanning = false, 0
	if e.Seen != nil {
		e.Seen = new(*e.Seen)
		_, e.Seen.Until = Unbroken(e.Plan, s.present())
		e.locate(s.present())
	}
	return s.settle(r, e, sh, byIndex)
}
