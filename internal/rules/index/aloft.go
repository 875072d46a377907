package index

import (
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/pooltime"
)

// This file works out a flying flight's state from its places, its plan and what has been declared. That is news for
// operators and neighbours, and the index sees to it by itself, so that it goes on while the drone's provider is down.
//
//	Activated     → Nonconforming  its newest report is astray, its plan pauses or ends, it is silent, or it is declared so
//	Nonconforming → Contingent     after contingentAfter, or it is declared so
//	either        → Activated      by a report from inside the plan or from the ground (recoversBy), or its owner's word
//
// Silence and the time off nominal are counted in run time, so no leap of a clock escalates a flight.

const (
	// LinkLife is how long after its last logged report an activated flight becomes nonconforming.
	LinkLife = 60 * second
	// contingentAfter is how long a flight may stay nonconforming.
	contingentAfter = 60 * second
	// briefly is how long a drone may be near its plan before its hazard grows. ASTM F3548 allows spells of 10 s.
	briefly = 12 * second
	// OverdueLead is how long before a standard intent ends its hazard is published, so that
	// those who have booked its place hear in time. A new clearance does not rely on it: see foresight.go.
	OverdueLead = second
	// overstayLife is how long a standard intent in the air keeps its last volumes past its end.
	overstayLife = 300 * second
)

// Conduct is what the index keeps of a flight in the air, beside its state.
type Conduct struct {
	// Places are where its drone may be. A hazard has those that were declared, or that a cancelled flight left.
	Places Places
	// Restated is the Cursor of the last Change that made the flight off nominal or brought it back,
	// or that a declaration made. Declared is that of the last declaration.
	Restated, Declared uint64
	// DeclaredIn is the Seq of that declaration, by which a node knows which branch of the log has it.
	DeclaredIn uint64

	// declaredAt is the latest that it can have been at the last declaration, and changedAt the present at the last change of plan.
	declaredAt, changedAt int64
	// alarmed is the Seq of the last command that found the flight off nominal. Nothing older may lift that.
	alarmed uint64
	// until is when the plan that held the newest report pauses or ends.
	until int64
	// These are run times: from when silence counts, when the flight went off nominal, and when a declaration's hazard ends.
	heard, offSince, declaredUntil int64
	// declared is set while a declaration keeps the flight off nominal, and sticks while only its owner's word brings it back.
	declared, sticks bool
	// brief is set while the drone has been astray only briefly, and only near its plan.
	brief bool
	// beginsAloft says that the plan was changed in the air, and that its first volume is no pad.
	beginsAloft bool

	// The rest came with pool version 5.
	// landing is the latest of any source.
	landing landing
	// declarations name the flight's last keptDeclarations, and from version 6 its other alarms, the latest first: see forebears.go.
	declarations []uint64
	// flown is what the plans before the last change held, for as long as a report can be from then. Otherwise it is nil.
	flown *sketch
	// presumed is where a drone should have been that was declared off nominal with no place, or nil.
	presumed *sketch
	// replacedKeys are those of the first and the last replaced pass that a source may have, or zero: see pass_replaced.go.
	replacedKeys [2]PassKey
	// exits are the latest ways out of closures that it has been given: see way_out.go.
	exits []exit
	// heardFrom is the source that was heard last. It came with pool version 6.
	heardFrom Device
	// alarmCalls name the calls of its last keptAlarmCalls named alarms, the latest first: see calls.go. They came with it too.
	alarmCalls []uint64

	// The rest came with pool version 7.
	sources sourceRecords
	// replacedBetween are the keys of the passes between replacedKeys, the latest first.
	replacedBetween []PassKey
	// dueDown is zero until the plan is changed in the air: see dueDownAt.
	dueDown int64

	sightings
}

func (c *Conduct) fields(k *codec) {
	if k.before4 {
		c.fieldsFormat3(k)
		return
	}
	c.Places.fields(k)
	for _, n := range []*uint64{&c.Restated, &c.Declared, &c.DeclaredIn, &c.alarmed} {
		number(k, n)
	}
	for _, n := range []*int64{&c.declaredAt, &c.changedAt, &c.until, &c.heard, &c.offSince, &c.declaredUntil} {
		number(k, n)
	}
	for _, set := range []*bool{&c.declared, &c.sticks, &c.brief, &c.beginsAloft} {
		k.flag(set)
	}
	if k.gated >= 5 {
		c.landing.fields(k)
		list(k, &c.declarations, keptDeclarations, func(name *uint64) { number(k, name) })
		k.sketch(&c.flown)
		k.sketch(&c.presumed)
		list(k, &c.exits, exitsKept(versions.Pool(k.gated)), func(x *exit) { x.fields(k) })
		replaced := c.replacedKeys != [2]PassKey{}
		if k.flag(&replaced); replaced {
			k.array(c.replacedKeys[0][:])
			k.array(c.replacedKeys[1][:])
		}
	}
	if k.gated >= 6 {
		number(k, &c.heardFrom)
		list(k, &c.alarmCalls, keptAlarmCalls, func(name *uint64) { number(k, name) })
	}
	if k.gated >= 7 {
		c.sources.fields(k)
		list(k, &c.replacedBetween, maxReplacedBetween, func(key *PassKey) { k.array(key[:]) })
		number(k, &c.dueDown)
	}
}

// forgetWhereabouts drops all that says where the drone was.
func (c *Conduct) forgetWhereabouts() {
	c.Places, c.landing, c.flown, c.presumed, c.exits, c.sources = nil, landing{}, nil, nil, nil, nil
}

// WithoutPositions returns a copy of e that says nothing of where its drone was.
func (e *Entry) WithoutPositions() *Entry {
	bare := *e
	bare.forgetWhereabouts()
	bare.Seen, bare.Waiting, bare.Began, bare.Older = nil, nil, nil, nil
	return &bare
}

// surelyAfter reports whether a report was made after a word of the operator's, although its clock may be ahead and the present behind.
func surelyAfter(dated, word int64) bool { return dated > word+ReportLead+second }

// isNews reports whether a report from the air is newer than all that the flight has heard from its source, at a run time.
//
// A drone falls silent, and a report of its last seconds comes a minute late. The log does not show the later reports that
// a place stood for, so that report must not end the silence. One from outside the plan raises its alarm all the same.
func (e *Entry) isNews(v versions.Pool, c *Sight, run int64) bool {
	own := e.Places.of(c.Device)
	newest := own.Newest()
	outdates := func(p *Place) bool { return p.Course == inPlan && p.mayHaveOutdated(c.Dated, run) }
	switch {
	case newest == nil:
		return true
	case distrustsLateReports(v) && c.Course == inPlan && slices.ContainsFunc(own, outdates):
		return false
	case v < 5 && e.mayHaveConformed4(c):
		return false
	case c.Dated == newest.Dated:
		return c.Course > newest.Course
	}
	return c.Dated > newest.Dated
}

// distrustsLateReports reports whether a held-up report counts as older than a place's Through. Delete it once the oldest live version is 6.
func distrustsLateReports(v versions.Pool) bool { return v >= 6 }

// recoversBy reports whether a newest report, from a plan that goes on until a time, makes the flight activated again. Declared volumes stop that too.
func (e *Entry) recoversBy(dated, until, soonest int64) bool {
	if e.State == Activated || e.sticks || until <= soonest {
		return false
	}
	return !e.declared || surelyAfter(dated, e.declaredAt)
}

// cause says why a flight is being followed.
type cause uint8

const (
	byIndex   cause = iota // an alarm, a new plan, or a report that is no news
	byReport               // the newest report
	byWord                 // a declaration with no volumes
	byVolumes              // a declaration with some
)

func (why cause) declares() bool { return why == byWord || why == byVolumes }

// followReport is follow for a flight to which c has given its source's newest place.
func (s *state) followReport(r row, e *Entry, sh *shape, c *Sight) *Entry {
	_, end := e.Plan.Span()
	e.heard, e.heardFrom, e.until = s.clock.Run, c.Device, min(c.Until, end)
	e.noteLosses(e.heard)
	own := e.Places.of(c.Device)
	newest := own.Newest()
	switch {
	case newest.Course.Astray():
		e.brief, e.alarmed = e.brief || e.State == Activated, s.seq
		e = e.restated(&s.clock, max(e.State, Nonconforming))
	case newest.doubted: // A jump lifts no alarm.
	case s.version() >= 5 && own.mayStrayAfter(newest.Dated):
	case e.Places.anotherStrays(c.Device):
	case e.recoversBy(newest.Dated, e.until, s.clock.SoonestPossible()) && !s.hazards.hasDeclaredVolumes(e.ID):
		e = e.restated(&s.clock, Activated)
	}
	return s.follow(r, e, sh, byReport)
}

// followLanding is follow after a report from the ground. Once that has freed every place, only a declaration keeps a hazard.
func (s *state) followLanding(r row, e *Entry, c *Sight) *Entry {
	e.dropFalseJumps(r.entry, c)
	if len(e.Places) == 0 && len(r.entry.Places) > 0 && !e.declared {
		if drawn := s.hazards.drawn(e.ID); drawn.entry != nil {
			s.close(drawn, Ended)
		}
		if !e.sticks {
			e = e.restated(&s.clock, Activated)
		}
	}
	isDown := s.version() >= 5 && len(e.Places) == 0
	if keepsSourceRecords(s.version()) && len(e.Places.of(c.Device)) == 0 {
		if e.heardFrom.mayBe(c.Device) {
			e.heardFrom = nobody
		}
		e.noteLosses(s.clock.Run)
		isDown = !slices.ContainsFunc(e.Places, func(p *Place) bool { return !p.lost && p.isAloft() })
	}
	if isDown && e.recoversOnGround(c.Dated) && !s.hazards.hasDeclaredVolumes(e.ID) {
		e = e.restated(&s.clock, Activated)
	}
	hasLanded := len(e.Places.of(c.Device)) == 0 && r.entry.Places.of(c.Device).Believed() != nil
	if s.version() >= 5 && c.Afield && hasLanded {
		e.Places = append(slices.Clip(e.Places), c.placesAfield(&s.clock, s.seq)...)
	}
	return s.follow(r, e, nil, byIndex)
}

// placesAfield is for a landing where none was planned. One `ground` from there may well be a glitch of a drone that
// is still flying. So it keeps a small place, which any later report frees, and which raises no alarm.
func (c *Sight) placesAfield(t *pooltime.Clock, seq uint64) Places {
	p := placeOver(c.around(nearRadiusM, nearHeightM))
	if p == nil {
		return nil
	}
	p.Fix, p.Dated, p.Through, p.seq, p.lapses = c.Fix, c.Dated, c.Dated, seq, t.Run+LinkLife
	p.device = c.Device
	return Places{p}
}

// dropFalseJumps is for a landing. One that frees old's believed places bears them out, so the jumps between were false.
func (e *Entry) dropFalseJumps(old *Entry, c *Sight) {
	if old.Places.of(c.Device).Believed() != nil && e.Places.of(c.Device).Believed() == nil {
		e.Places = e.Places.without(func(p *Place) bool { return p.device.mayBe(c.Device) && p.doubtedBefore(c.Dated) })
	}
}

// followNewPlan is follow for a version of a flying flight that has a new plan. That need not hold the drone, whose places stay.
func (s *state) followNewPlan(r row, e *Entry, f *filing) *Entry {
	old, first := r.entry, firstVolume(e.Plan)
	dueDown := e.dueDown
	e.Conduct = old.Conduct
	e.dueDown = dueDown
	if f.wayOut != nil {
		e.exits = f.wayOut.exits()
	}
	e.Places, e.changedAt = old.Places.unbooked(), s.clock.Present()
	if s.version() >= 5 {
		e.Places, e.flown = old.Places.rebooked(old.Plan, e.Plan, s.clock.Present()), old.flownBefore(&s.clock, f.Sent)
	}
	_, e.until = Unbroken(e.Plan, s.clock.SoonestPossible())
	wasPad := findPad(old.Plan, func(i int, _ bool) bool { return old.mayBePad(i) && geo.SameOutline(old.Plan, i, e.Plan, first) }) != 0
	e.beginsAloft = old.underWay(s.clock.Present()) && !wasPad
	e.Places = e.Places.edited(func(p *Place) { p.onPad = p.onPad && e.hasPad(p.Space) })
	return s.follow(r, e, f.granted, byIndex)
}

// follow puts e in force in place of r's entry, with the state and the drawn hazard that its places
// and the time call for. Every change of a flying flight that bears on them ends here.
// A new plan comes with its shape.
func (s *state) follow(r row, e *Entry, sh *shape, why cause) *Entry {
	old, run := r.entry, s.clock.Run
	e.Places = e.Places.without(func(p *Place) bool { return p.lapses <= run })
	if s.clock.SoonestPossible() > e.changedAt+MaxReportAge+ClockLead {
		e.flown = nil
	}
	if why.declares() {
		e.declared, e.sticks, e.declaredAt, e.declaredUntil = true, e.State == Contingent, s.clock.LatestPossible(), run+HazardLife
	}
	e.noteLosses(run)
	e = e.escalated(&s.clock, old)
	if e.State == Activated {
		e.declared, e.sticks, e.declaredUntil, e.presumed = false, false, 0, nil
		if e.Places.hasLost() {
			s.withdraw(slices.DeleteFunc(slices.Clone(s.hazards.of(e.ID)), func(id ID) bool { return id == s.hazards.drawn(e.ID).id }))
			s.drawHazard(e, false)
		} else if !e.keepsWarning(old) {
			s.withdraw(s.hazards.of(e.ID))
		}
	} else if s.hazards.needsDrawing(old, e, why) {
		s.drawHazard(e, why.declares())
	}
	if e.State != old.State || why.declares() {
		e.Restated = s.cursor + 1
		if e.State != Activated {
			e.alarmed = s.seq
		}
	}
	if why.declares() {
		e.Declared, e.DeclaredIn = e.Restated, s.seq
	} else if e.State != old.State && e.State != Activated {
		e.nameAlarm(s.version(), s.seq, run)
	}
	e.Expires = s.hazards.expiryOf(e)
	if sh != nil || e.Restated != old.Restated || e.Expires != old.Expires {
		s.write(r, e, sh)
	} else {
		s.swap(s.entries, r, e, nil, s.cursor) // A place alone is no Change.
	}
	return e
}

// escalated returns e in the state that time has brought it to.
func (e *Entry) escalated(t *pooltime.Clock, old *Entry) *Entry {
	run, newest := t.Run, e.Places.Newest()
	if e.isAwaited() && (t.SoonestPossible() >= e.overdueAt() || run >= e.heard+LinkLife) {
		e = e.restated(t, Nonconforming)
	}
	if old.State == Activated && e.State != Activated {
		e.offSince = run
	}
	if e.State == Nonconforming && run >= e.offSince+contingentAfter {
		e = e.restated(t, Contingent)
		e.sticks = e.declared || e.hasStrayed(t.Version())
	}
	onlyNear := newest != nil && newest.Course == nearPlan && !e.declared
	e.brief = e.brief && onlyNear && e.State == Nonconforming
	if run >= e.offSince+briefly {
		e.brief = false
	}
	return e
}

// isAwaited reports whether an activated flight becomes nonconforming if its drone falls silent.
func (e *Entry) isAwaited() bool {
	if e.State != Activated || e.heardFrom == nobody {
		return false
	}
	return e.Places.anyAloft() && !e.isSwitchedOff()
}

// hasStrayed tells a drone that has left its plan from one that has only fallen silent, perhaps in a brief excursion.
func (e *Entry) hasStrayed(v versions.Pool) bool {
	newest := e.Places.Newest()
	if newest == nil {
		return false
	}
	if keepsSourceRecords(v) && e.Places.anotherStrays(newest.device) {
		return true
	}
	return newest.Course == offPlan || newest.Course == nearPlan && e.heard >= e.offSince+briefly
}

// inTheAir reports whether a flight's drone has a place, or has been declared to be off nominal.
func (e *Entry) inTheAir() bool {
	reported := e.Places.anyAloft() || e.Seen != nil
	return e.State.Flying() && (reported || e.State != Activated)
}

// underWay reports whether e, which may be nil, is an activated flight that has begun or is in the air.
func (e *Entry) underWay(present int64) bool {
	if e == nil || !e.State.Flying() {
		return false
	}
	start, _ := e.Plan.Span()
	return e.inTheAir() || start <= present+ClockLead
}

// leavePlaces gives the places of a flight that is being cancelled to a hazard, which outlives the tombstone.
func (s *state) leavePlaces(flight *Entry) {
	e := flight.restated(&s.clock, max(flight.State, Nonconforming))
	e.brief = false
	s.drawHazard(e, false)
	s.givePlacesToHazard(e)
}

func (s *state) givePlacesToHazard(e *Entry) {
	if r := s.hazards.drawn(e.ID); r.entry != nil {
		hazard := *r.entry
		hazard.Places = e.Places.unbooked()
		s.swap(s.entries, r, &hazard, nil, s.cursor)
	}
}

func isDeclared(hazard *Entry) bool { return hazard.DeclaredVolumes() > 0 }
