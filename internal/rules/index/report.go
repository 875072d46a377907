package index

import (
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file is a node's part of the rule in place.go. It judges an exact position against a fresh copy
// of its flight, and chooses the place. Nothing here runs in the ordered step.

const (
	// renewalLead is how long before a place is due it stops standing for reports: the time in which a rival is answered, one report and one write.
	renewalLead = AnswerTime + 2*second
	// givingStand is for how long a place stands for reports that give back.
	givingStand = 7 * second
	// A jump is timed from a place's Through. So a drone that is faster than fastMS gets only fastStand, or its next report would pass for one.
	fastMS, fastStand = 50, 4 * second
	// nearPlanM is how far outside its plan a drone is still near it, if its position is good to nearErrorM.
	nearPlanM, nearErrorM = 40, 15
	// A drone that has gone this share of a hazard's radius, or so far up or down, is logged again. So a hazard that is drawn later still holds it.
	driftShare, driftHeightM = 0.6, 40
)

// Report is what a drone has said, exactly.
type Report struct {
	Point     geo.LngLat
	AltitudeM float64
	Time      int64
	// Parked implies OnGround. Before pool version 6 it means no more, and every Source is the same.
	OnGround, Parked bool
	Source           uint16
	// ErrorM and HeightErrorM are how far the position may be wrong across and in height, or zero if that is not known.
	ErrorM, HeightErrorM float64
	// blur is what the pool's version makes of those. Judge sets it.
	blur Blur
	// late is how far the present is past Time, from version 5. Judge sets it too.
	late int64
	// GivesBack says that the drone's reports may have cuts, and Cuts are this one's.
	GivesBack bool
	Cuts      []Cut
}

// Judge returns the command that logs a valid report, and whether that would change anything. If not,
// the report may be answered with no write. e must be a flying flight. Unless it was read after the report came, call RestOn.
func (x *Index) Judge(e *Entry, r Report) (c *Sight, needed bool) {
	s := x.state.Load()
	if s.version() >= 5 {
		r.blur, r.late = blurOf(r), max(0, s.shownPresent.Load()-r.Time)
	}
	c = &Sight{ID: e.ID, Token: e.Token, Fix: fixAt(r.Point, r.AltitudeM, 10), Dated: r.Time, Through: r.Time}
	if knowsSources(s.version()) {
		c.Device, c.Parked = deviceOf(r.Source), r.Parked
	}
	// The plan may have been changed since the report was made, for one that begins at the change, which the present trails.
	begins, _ := e.Plan.Span()
	when, own := max(r.Time, min(begins, e.changedAt+ClockLead)), 0
	latest := s.places.shownLatest.Load() + ClockLead + ReportLead
	if r.Time > latest { // The pool's clocks contradict its date, so they say where the drone should be.
		when = s.shownPresent.Load()
	}
	if !r.OnGround {
		own = VolumeAt(e.Plan, r.Point, r.AltitudeM, when)
	}
	switch {
	case c.Parked:
	case r.OnGround && s.version() >= 5 && e.landsAfield(r, c.Device, when):
		c.Afield, c.Fix = true, fixAt(r.Point, r.AltitudeM, 1)
	case own != 0, r.OnGround:
	case e.wasInPlan(r):
		c.Course, c.Fix, c.Until = inPlan, fixAt(r.Point, r.AltitudeM, 1), e.until
	default:
		c.judgeStray(e, r, when)
	}
	left := e.Places
	if c.Parked && e.landsBy(c) {
		left = left.cutShort(c.Device, x.RunTime())
	}
	left = left.without(func(p *Place) bool { return c.frees(p, s.shownPresent.Load()) })
	if own != 0 {
		c.judgeInPlan(e, r, left.against(s.version(), c.Device), when, s.places.shownTimes.Load().come)
	}
	if !r.OnGround && r.blur != (Blur{}) {
		c.judgeBlur(e.Plan, r)
	}
	switch {
	case e.before4: // The next command gives the flight its places.
		return c, true
	case e.Places.misdated(latest):
		return c, true
	case r.OnGround:
		return c, len(left) < len(e.Places) || x.isNewsFromGround(e, c)
	case e.hasLandedSince(c):
		return c, false
	}
	c.Stands = x.standing(e, left.of(c.Device), r, c)
	return c, c.Stands == 0 || len(left) < len(e.Places)
}

// landsAfield reports whether a drone that was in the air says `ground` outside its plan and its pads.
func (e *Entry) landsAfield(r Report, d Device, when int64) bool {
	return e.Places.of(d).Believed() != nil && e.PadAt(r.Point, r.AltitudeM) == 0 && VolumeAt(e.Plan, r.Point, r.AltitudeM, when) == 0
}

// isNewsFromGround reports whether a report from the ground must be logged although it frees no place.
func (x *Index) isNewsFromGround(e *Entry, c *Sight) bool {
	if x.PoolVersion() < 5 {
		return false
	}
	recovers := len(e.Places) == 0 && e.recoversOnGround(c.Dated) && !slices.ContainsFunc(x.Hazards(e.ID), isDeclared)
	return recovers || e.needsLanding(x.PoolVersion(), c)
}

// Doubt reports whether a report, as Judge has rounded it, is a jump, and whether it is refused for that.
func (x *Index) Doubt(e *Entry, r Report, c *Sight) (doubted, refused bool) {
	s := x.state.Load()
	if followsFastStrays(s.version()) {
		return c.breaksTrack(e.Places), c.Course.Astray() && !e.mayReportFrom(s.version(), c)
	}
	last := e.Places.Believed()
	doubted = last != nil && !last.Reaches(r.Point, r.AltitudeM, r.Time)
	return doubted, doubted && c.Course.Astray() && !e.IsNear(c.Fix)
}

// judgeStray chooses the place of a report from outside the plan. That stands for no later report. If it did,
// a report from inside the plan that was made between the two could pass for the newest, and withdraw the hazard.
func (c *Sight) judgeStray(e *Entry, r Report, when int64) {
	c.Course = offPlan
	if pad := e.PadAt(r.Point, r.AltitudeM); pad != 0 {
		c.Volumes, c.OnPad = []int{pad - 1}, true
		return
	}
	c.Fix = fixAt(r.Point, r.AltitudeM, 1)
	if max(r.ErrorM, r.HeightErrorM) <= nearErrorM && comesNear(e.Plan, r, when) {
		c.Course = nearPlan
	}
}

// comesNear reports whether a plan is within nearPlanM of a report at a time.
func comesNear(p *geo.Plan, r Report, when int64) bool {
	around, err := geo.NewPlan([]geo.Volume{{
		Center: r.Point, RadiusM: nearPlanM, FloorM: r.AltitudeM - nearPlanM, CeilingM: r.AltitudeM + nearPlanM, Start: when, End: when + 1,
	}})
	return err == nil && lastToEnd(p, func(i int) bool { return geo.Overlap(around, 0, p, i) }) != 0
}

// judgeInPlan chooses the place of a report from inside the plan. That is the volume which holds it and
// ends last, and those near by that have begun by now and end no sooner. Any that ends sooner is behind the drone.
// left are the places that stand against giving back.
func (c *Sight) judgeInPlan(e *Entry, r Report, left Places, when, now int64) {
	plan, stand := e.Plan, longestStand
	if r.GivesBack {
		stand = givingStand
	}
	if e.Places.of(c.Device).leadFastTo(r) {
		stand = fastStand
	}
	if e.mayBeCut(left, r.Time) {
		if shorter := Shortened(plan, r.Cuts); shorter != nil && VolumeAt(shorter, r.Point, r.AltitudeM, when) != 0 {
			plan, c.Cuts, c.CustodySince = shorter, r.Cuts, e.CustodySince
		}
	}
	own := VolumeAt(plan, r.Point, r.AltitudeM, when) - 1
	// Reports that come late are logged that much sooner, or silence would not show as the volume ends.
	due := min(plan.Extent(own).End-r.late, r.Time+stand+renewalLead)
	c.Course, c.Through, c.Volumes = inPlan, max(r.Time, due-renewalLead), []int{own}
	c.OnPad = e.mayBePad(own) && findPad(e.Plan, func(i int, _ bool) bool { return i == own }) != 0
	_, c.Until = Unbroken(plan, when)
	around := c.box().Grown(driftShare * NonconformingRadiusM)
	for i := range plan.Len() {
		start, end := plan.Times(i)
		switch {
		case i == own, start > min(when, now), end < plan.Extent(own).End:
		case !plan.Box(i).Meets(around), c.OnPad && !geo.SameOutline(plan, i, plan, own):
		case mayCopy(plan, append(c.Volumes, i)):
			c.Volumes = append(c.Volumes, i)
		}
	}
}

// leadFastTo reports whether a drone has flown faster than fastMS from its believed place to a report.
func (ps Places) leadFastTo(r Report) bool {
	last := ps.Believed()
	return last != nil && geo.DistanceM(last.Point(), r.Point) > float64(heldAcrossM+fastMS*max(0, r.Time-last.Dated)/second)
}

// standing returns the Seq of one of the places left that stands for a report from the air, or zero. For
// a report that is news, only the newest does, and only if the report would leave state and hazard as they are.
func (x *Index) standing(e *Entry, left Places, r Report, c *Sight) uint64 {
	s, run, newest := x.state.Load(), x.RunTime(), e.Places.of(c.Device).Newest()
	stands := func(p *Place) bool {
		isInTime := c.Dated <= p.datedBy(run) && p.lapses >= run+leastLife
		return isInTime && p.holds(e.Plan, r) && s.places.has(p) // A landing may have cut it short, by an earlier run time, since e was read.
	}
	if !e.isNews(s.version(), c, run) {
		mayBeLast := c.Course == inPlan && c.Dated > newest.Dated // Then a hazard that is drawn later must hold it.
		if at := slices.IndexFunc(left, func(p *Place) bool { return stands(p) && (!mayBeLast || !p.hasDrifted(r)) }); at >= 0 {
			return left[at].seq
		}
		return 0
	}
	switch {
	case !slices.Contains(left, newest), newest.Course != c.Course, newest.onPad != c.OnPad:
		return 0
	case !stands(newest), newest.hasDrifted(r):
		return 0
	case c.Course.Astray():
		return 0
	case newest.Dated < e.landingOf(c.Device).dated: // The drone has taken off again.
		return 0
	case e.Places.anotherStrays(c.Device):
	case c.Course == inPlan && e.recoversBy(c.Dated, c.Until, s.shownSoonest.Load()) && !slices.ContainsFunc(x.Hazards(e.ID), isDeclared):
		return 0
	}
	return newest.seq
}

// holds reports whether every position that a report allows is in the place's fringe, or in what the plan holds of the rest.
func (p *Place) holds(plan *geo.Plan, r Report) bool {
	isHeld := p.within == 0 || r.liesIn(plan, p.within-1)
	for i := range p.Space.Len() {
		if (isHeld || p.isFringe(i)) && r.liesIn(p.Space, i) {
			return true
		}
	}
	return false
}

func (p *Place) hasDrifted(r Report) bool {
	return math.Abs(r.AltitudeM-float64(p.AltitudeM)) > driftHeightM || geo.DistanceM(p.Point(), r.Point) > driftShare*NonconformingRadiusM
}

// VolumeAt returns one more than the number of the volume that holds a valid position
// at a time, or zero. Of several it is the one that ends last.
func VolumeAt(p *geo.Plan, at geo.LngLat, altitudeM float64, when int64) int {
	return lastToEnd(p, func(i int) bool {
		start, end := p.Times(i)
		return start <= when && when < end && spaceHolds(p, i, at, altitudeM)
	})
}

func spaceHolds(p *geo.Plan, i int, at geo.LngLat, altitudeM float64) bool {
	floorM, ceilingM := p.Altitudes(i)
	return floorM <= altitudeM && altitudeM < ceilingM && p.OutlineHolds(i, at)
}

func lastToEnd(p *geo.Plan, wanted func(i int) bool) (found int) {
	for i := range p.Len() {
		if (found == 0 || p.Extent(i).End > p.Extent(found-1).End) && wanted(i) {
			found = i + 1
		}
	}
	return found
}
