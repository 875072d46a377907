package index

import (
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/pooltime"
)

// This file has the command that logs a report, and makes its place. Index.Judge builds one from the exact position, which
// the index never sees, and hearing.go applies it.

const (
	// ReportLead is how far ahead of the true time a report may be dated.
	ReportLead = 5 * second
	// longestStand is the most by which a place's Through follows its report. A drone that reports every 45 s is then logged within LinkLife.
	longestStand = 14 * second
	// The cylinder of a report that is near its plan has this radius, and reaches so far above and below it.
	nearRadiusM, nearHeightM = 50, 20
	// sightWork is the toll for copying a place's volumes, and for checking a proof.
	sightWork = 60_000
)

// Sight is a position report that changes its flight's places. It does not enter the fence, where it
// would keep the basis of the flight's operator stale. A repeat, however late, frees nothing new.
type Sight struct {
	ID ID
	// Token names the plan that the rest refers to. Under another, the verdict is Behind.
	Token Token
	// Proof is needed from all but the flight's owner: see NeedsProof.
	Proof PassProof
	// Signed is nil unless Proof is the sender's signature of this report: see pass_signed.go.
	Signed *Signed
	Fix
	Dated, Through int64
	Course         Course
	// Volumes are the numbers of those that make the place. In the plan, the first holds the position.
	// Outside it, there is the pad that the position is in or under, if any. A report from a plan that has been replaced has none.
	Volumes []int
	// OnPad says that they are a pad.
	OnPad bool
	// Afield says that a drone which was in the air reports from the ground, outside its plan and its pads.
	Afield bool
	// Device names the report's source, and Parked says that a drone on the ground is disarmed. Both came with pool version 6.
	Device Device
	Parked bool
	// IsLast says that no report has followed this one from the ground: see last_word.go.
	IsLast bool
	// Blur is zero unless the place needs a fringe.
	Blur Blur
	// Until is when the plan next pauses or ends, for a report from inside it.
	Until int64
	// Stands is the Seq of a place that stands for the report already, or zero. If that is still there, none is added.
	Stands uint64
	// Cuts, if there are any, give back some of the plan. The sender has checked that they undo no handoff up to CustodySince.
	Cuts         []Cut
	CustodySince int64
	// Nonce goes into the new token, and is encoded only with Cuts. Encode draws one if it is zero.
	Nonce [16]byte
	// premise is set by RestOn.
	premise premise
}

// premise is what a report's answer depends on, beside the plan: the flight's seal, which changes
// with its pass, and the Seq of the place from which a jump is measured.
type premise struct {
	made           bool
	seal, believed uint64
}

func premiseOf(e *Entry, d Device) premise {
	p := premise{made: true, seal: e.Seal}
	if last := e.Places.of(d).Believed(); last != nil {
		p.believed = last.seq
	}
	return p
}

// RestOn is for a report that was judged by a copy of its flight which may be stale. If that matters, the verdict is Behind.
func (c *Sight) RestOn(e *Entry) { c.premise = premiseOf(e, c.Device) }

func (c *Sight) fields(k *codec) {
	if k.before4 {
		k.fail(errEncoding)
	}
	k.array(c.ID[:])
	k.array(c.Token[:])
	c.Proof.fields(k)
	c.Fix.fields(k)
	number(k, &c.Dated)
	number(k, &c.Through)
	enum(k, &c.Course, offPlan)
	list(k, &c.Volumes, placeVolumes, func(i *int) { number(k, i) })
	k.flag(&c.OnPad)
	number(k, &c.Until)
	number(k, &c.Stands)
	k.cuts(&c.Cuts)
	if len(c.Cuts) > 0 {
		number(k, &c.CustodySince)
		k.nonce(&c.Nonce)
	}
	k.flag(&c.premise.made)
	if c.premise.made {
		number(k, &c.premise.seal)
		number(k, &c.premise.believed)
	}
	if k.gated >= 5 {
		c.Blur.fields(k)
		k.flag(&c.Afield)
		k.flag(&c.IsLast)
	}
	if k.gated >= 6 {
		number(k, &c.Device)
		k.flag(&c.Parked)
		k.signed(&c.Signed)
	}
}

func (c *Sight) word() word { return word{c.Fix, c.Dated, c.Device, c.Parked} }

func (c *Sight) prepare(s *state, party string) step {
	switch {
	case !c.valid(), !c.Blur.valid():
		return answer(because(Invalid, "point: is not a position"))
	case !c.Device.valid(), c.Parked && c.Course != noCourse:
		return answer(because(Invalid, "the report has no such source or status"))
	case c.Dated < 0 || c.Dated > lastTime:
		return answer(because(Invalid, "time: is not a time"))
	case c.Through < c.Dated || c.Through > c.Dated+longestStand:
		return answer(because(Invalid, "a place cannot stand for so long"))
	}
	proved := c.provedKey(party)
	if c.Signed != nil && proved == (PassKey{}) {
		return answer(because(Forbidden, "the signature is not this report's"))
	}
	return c.newHearing(s, party, proved).apply
}

func misfit() *Verdict { return because(Invalid, "the place does not fit the plan") }

// freeing returns a copy of a flight without the places that the report frees.
func (c *Sight) freeing(s *state, old *Entry) *Entry {
	e := *old
	if keepsSourceRecords(s.version()) && len(e.sources) == 0 {
		e.adoptSources()
	}
	if c.Dated <= latestDate(&s.clock) {
		e.Places = e.Places.redated(&s.clock, min(c.Dated, s.clock.Present())-1)
	}
	if c.Course == noCourse && s.version() >= 5 {
		e.noteLanding(&s.clock, c)
	}
	e.Places = e.Places.without(func(p *Place) bool { return c.frees(p, s.clock.Present()) })
	return &e
}

// addPlace gives e, which is what freeing has left of old, the report's place. space may be nil.
func (c *Sight) addPlace(s *state, old, e *Entry, space *Place) *Verdict {
	followed := old.leashTo(&s.clock, c)
	if followed.remote && space != nil {
		space = placeOver(append([]geo.Volume{c.around(nearRadiusM, nearHeightM)}, c.fringe(old.Plan)...)...)
	}
	if space == nil {
		return misfit()
	}
	added := c.place(s, e, space)
	added.leash = followed
	if s.version() >= 5 {
		added.late, added.agreed = max(0, s.clock.Present()-c.Dated), old.Places.of(c.Device).agreeing(c)
		added.doubted = added.doubted && !added.outvotes(e.Places.of(c.Device).Believed())
	}
	if followsFastStrays(s.version()) {
		added.doubted = added.doubted && c.breaksTrack(old.Places)
	}
	if e.Places = e.Places.with(s.version(), added); e.Places == nil {
		return because(OverQuota, "the source has %d places from reports with about this time: date each report as it is made", maxPlaces)
	}
	return nil
}

func (c *Sight) isInReplacedPlan() bool { return c.Course == inPlan && len(c.Volumes) == 0 }

// latestDate is the latest that a true report can have, by the pool's clocks.
func latestDate(t *pooltime.Clock) int64 { return t.LatestPossible() + ClockLead + ReportLead }

// checkTruth refuses a report that cannot be true, or was judged by what is no longer so.
func (c *Sight) checkTruth(s *state, party string, e *Entry) *Verdict {
	switch {
	case c.Dated > max(latestDate(&s.clock), max(s.clock.LatestFor(party), s.clock.LatestRead())+ClockLead+ReportLead):
		return because(Invalid, "time: is ahead of the pool's")
	case c.Token != e.Token:
		return because(Behind, "the report was judged by another plan: judge it again")
	case c.premise.made && c.premise != premiseOf(e, c.Device):
		return because(Behind, "the report was judged by a stale copy of its flight: judge it again")
	case c.Course != noCourse && !e.mayReportFrom(s.version(), c):
		return because(Invalid, "point: is too far from the flight's plan")
	}
	return c.checkJudgement(s, e)
}

// mayReportFrom refuses a jump that also ends far from the plan.
func (e *Entry) mayReportFrom(v versions.Pool, c *Sight) bool {
	if v < 5 {
		return e.mayReportFrom4(c.Fix)
	}
	if e.IsNear(c.Fix) || !c.jumpsFrom(e.Places) {
		return true
	}
	return followsFastStrays(v) && e.Places.of(c.Device).Believed().mayHaveFlownTo(c)
}

// followsFastStrays reports whether a jump is judged before the report frees anything, and whether
// it may count from the making of a place. Delete it once the oldest live version is 6.
func followsFastStrays(v versions.Pool) bool { return v >= 6 }

// jumpsFrom reports whether no drone can have flown between the believed place of the report's source and the report.
func (c *Sight) jumpsFrom(ps Places) bool {
	last := ps.of(c.Device).Believed()
	return last != nil && !last.Reaches(c.Point(), float64(c.AltitudeM), c.Dated)
}

// breaksTrack is jumpsFrom, for the places from before the report.
//
// A jump is timed from the end of a place's stand. A fast drone that reports seldom was gone long before then, and would
// seem to jump ever after. So once that stand is over, a report that bears out an earlier jump is timed from its start.
func (c *Sight) breaksTrack(ps Places) bool {
	if !c.jumpsFrom(ps) {
		return false
	}
	own := ps.of(c.Device)
	last := own.Believed()
	bearsOut := slices.ContainsFunc(own, func(p *Place) bool { return p.doubted && p.freedBy(c.word()) })
	return !bearsOut || c.Dated <= last.Through || !last.mayHaveFlownTo(c)
}

// isStoodFor reports whether the place that the sender found is still there, and no report that was logged since makes this one news.
func (c *Sight) isStoodFor(s *state, e *Entry) bool {
	at := slices.IndexFunc(e.Places, func(p *Place) bool { return p.seq == c.Stands && c.Dated <= p.Through && p.device.mayBe(c.Device) })
	if c.Stands == 0 || at < 0 {
		return false
	}
	return e.Places[at] == e.Places.of(c.Device).Newest() || !e.isNews(s.version(), c, s.clock.Run)
}

// space returns the report's place with nothing but its space, or nil if the report does not fit the plan.
func (c *Sight) space(p *geo.Plan) *Place {
	around := c.box().Grown(NonconformingRadiusM)
	var volumes []geo.Volume
	for _, i := range c.Volumes {
		if i < 0 || i >= p.Len() || !p.Box(i).Meets(around) {
			return nil
		}
		volumes = append(volumes, p.Volume(i))
	}
	altitudeM := float64(c.AltitudeM)
	switch copied := mayCopy(p, c.Volumes); {
	case c.Course == noCourse:
		return nil
	case c.Course == inPlan && copied:
	case copied:
		volumes = []geo.Volume{overPad(volumes[0], altitudeM)}
	case c.Course == nearPlan, c.isInReplacedPlan():
		volumes = []geo.Volume{c.around(nearRadiusM, nearHeightM)}
	default:
		volumes = []geo.Volume{cylinder(c.Point(), altitudeM, NonconformingRadiusM)}
	}
	return placeOver(append(volumes, c.fringe(p)...)...)
}

// mayCopy reports whether some volumes are small and plain enough to be a place's space.
func mayCopy(p *geo.Plan, volumes []int) bool {
	vertices := 0
	for _, i := range volumes {
		if !isSmall(p, i) {
			return false
		}
		vertices += len(p.Volume(i).Polygon)
	}
	return len(volumes) > 0 && len(volumes) <= placeVolumes && vertices <= placeVertices
}

// place completes a space. e has the plan that will be in force, and the places that stay.
func (c *Sight) place(s *state, e *Entry, space *Place) *Place {
	p, copied := *space, mayCopy(e.Plan, c.Volumes)
	p.Fix, p.Dated, p.Through, p.Course, p.onPad = c.Fix, c.Dated, c.Through, c.Course, c.OnPad && copied
	p.seq, p.lapses, p.paced = s.seq, s.clock.Run+placeLife, s.version() >= 5
	p.device, p.doubted, p.fringed = c.Device, c.jumpsFrom(e.Places), c.Blur != Blur{}
	p.unnamed = keepsSourceRecords(s.version()) && c.Device == unnamedDevice
	if p.doubted || len(e.Places.of(c.Device)) >= roomyPlaces {
		p.Through = p.Dated
	}
	if c.Course != inPlan || c.isInReplacedPlan() {
		return &p
	}
	p.since, p.due = geo.Always, geo.Forever
	for _, i := range c.Volumes {
		start, end := e.Plan.Times(i)
		p.since, p.due = max(p.since, start), min(p.due, end)
	}
	if !copied {
		p.within = c.Volumes[0] + 1
	}
	return &p
}
