package index

import (
	"cmp"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file holds format 3's rules for reports, for replay alone: see editions.go. Every report was logged, and
// only a newer one replaced the flight's Sighting. From the sighting, the plan and the time, settle worked out the
// flight's state and hazard. A report named the plan that judged it, and a new plan the sighting that it was checked against.

const (
	// A sighting is rounded to about 100 m across.
	stepsPerDegree = 1000
	// A drone that waits on its pad stays within a step of its first report, and climbs no more than this.
	waitingM, waitingClimbM = 120, 15
	// parkedM is the furthest that the ground is taken to be above a pad's floor. On even ground, a route's margins put it up to 22 m above.
	parkedM = 40
	// Older reports are kept from this many places, and from this many points in all.
	olderPlaces, olderPoints = 4, 64
)

// Sighting is roughly where a drone was. It is immutable.
type Sighting struct {
	// Time is when the index heard of it, and Seq is that of the Sight, which names it.
	Time int64
	Seq  uint64
	// Dated is the time of the report, by which reports are ordered.
	Dated int64
	// Lng and Lat are in thousandths of a degree.
	Lng, Lat, AltitudeM int
	// Pad is what PadAt gave for the exact position.
	Pad int
	// In is what VolumeAt gave for it, or zero if that is not known.
	In int
	// Until is zero if the position is outside the plan. Otherwise it is when the plan next pauses or ends.
	Until int64
}

// sightings is the part of a Conduct that only format 3 has.
type sightings struct {
	// Waiting is set while the drone has reported only from its pad, before its plan. It is
	// the newest such report, and Began is the oldest, at the height from which a climb counts. Their heights are to a metre.
	Waiting, Began *Sighting
	// Older are the older reports that have come since the newest, the last to come first. Versions share the list.
	Older []*Sighting
	// replanning is the steady time until which reports wait for a change of plan that one of them has passed.
	replanning int64
	// leaves is when the volume in which the drone was seen ends. lingers is set once that is near: see editions_holds.go.
	leaves  int64
	lingers bool
	// formerPad is the pad that Waiting came from, if the plan has begun elsewhere or at other heights since. It ends when its hold does.
	formerPad *geo.Plan
	// hovers says that a report came from too high in its pad to be taken for parked, and none from clearly lower since.
	hovers bool
}

func (c *Conduct) fieldsFormat3(k *codec) {
	if optional(k, &c.Waiting) {
		c.Waiting.fields(k)
		if k.reading {
			c.Began = new(Sighting)
		}
		c.Began.fields(k)
		k.flag(&c.hovers)
		moved := c.formerPad != nil
		if k.flag(&moved); moved {
			k.plan(&c.formerPad)
		}
	}
	list(k, &c.Older, olderPoints, func(g **Sighting) {
		if k.reading {
			*g = new(Sighting)
		}
		(*g).fields(k)
	})
	number(k, &c.leaves)
	k.flag(&c.lingers)
	number(k, &c.Restated)
	number(k, &c.Declared)
	number(k, &c.DeclaredIn)
	number(k, &c.declaredAt)
	number(k, &c.alarmed)
	number(k, &c.replanning)
}

func rounded(at geo.LngLat, altitudeM float64) Sighting {
	return Sighting{Lng: int(math.Round(at.Lng * stepsPerDegree)), Lat: int(math.Round(at.Lat * stepsPerDegree)), AltitudeM: roundedHeight(altitudeM)}
}

// Point returns the sighting's place.
func (g *Sighting) Point() geo.LngLat {
	return geo.LngLat{Lng: float64(g.Lng) / stepsPerDegree, Lat: float64(g.Lat) / stepsPerDegree}
}

func (g *Sighting) box() geo.Box {
	const turn = 360 * stepsPerDegree
	lat := int32(int64(g.Lat) << 32 / turn)
	return geo.Box{West: uint32(int64(g.Lng) << 32 / turn), South: lat, North: lat}
}

// offPad returns the sighting, which may be nil, with no pad.
func (g *Sighting) offPad() *Sighting {
	if g == nil {
		return nil
	}
	next := *g
	next.Pad = 0
	return &next
}

func (g *Sighting) fields(k *codec) {
	number(k, &g.Time)
	number(k, &g.Lng)
	number(k, &g.Lat)
	number(k, &g.AltitudeM)
	number(k, &g.Pad)
	if !k.former {
		number(k, &g.Seq)
		number(k, &g.Dated)
		number(k, &g.Until)
		number(k, &g.In)
	}
}

// format3Sight is one position report, from a flight's owner or custodian. If the index has a newer one,
// it frees nothing: see cameLate. It does not enter the fence, where it would keep
// the basis of the flight's operator stale.
type format3Sight struct {
	ID ID
	// Token names the plan that Pad, In, Until and Early refer to. Under another, the verdict is Behind.
	Token Token
	// Undated says that the node chose the date. Clocks differ, so the log orders such a
	// report instead: it is Superseded if another, or an alarm, has come since its Basis.
	Undated bool
	Basis   uint64
	// Early says that the plan has not begun, and the drone is in or under its first pad. AltitudeM is then to a metre.
	Early bool
	// The index sets its Time and Seq.
	Sighting
}

func (c *format3Sight) fields(k *codec) {
	if k.former || !k.before4 {
		k.fail(errEncoding)
	}
	k.array(c.ID[:])
	k.array(c.Token[:])
	k.flag(&c.Undated)
	number(k, &c.Basis)
	k.flag(&c.Early)
	c.Sighting.fields(k)
}

func (c *format3Sight) prepare(_ *state, party string) step {
	if !c.Point().Valid() || c.AltitudeM < geo.MinAltitudeM || c.AltitudeM > geo.MaxAltitudeM || c.Until < 0 {
		return answer(because(Invalid, "point: is not a position"))
	}
	return on(c.ID, func(s *state, r row) *Verdict {
		if v := r.entry.checkWatcher(party); v != nil {
			return v
		}
		e, seen := *r.entry, c.Sighting
		_, end := e.Plan.Span()
		seen.Time, seen.Seq, seen.Until = s.clock.Present(), s.seq, min(seen.Until, end)
		if !isSmall(e.Plan, seen.Pad-1) {
			seen.Pad = 0
		}
		if seen.Until == 0 || seen.In < 1 || seen.In > e.Plan.Len() || !seen.mayBeIn(e.Plan, seen.In-1) {
			seen.In = 0
		}
		late, v := c.takeTurn(s, party, &e, &seen)
		if v != nil {
			return v
		} else if late {
			return s.cameLate(r, seen, c.Early)
		}
		if c.Undated || seen.Dated != cmp.Or(e.Seen, e.Waiting, &seen).Dated { // It is no repeat.
			e.Older = nil
		}
		staysUp := e.staysUp(&seen)
		if e.wasCarried() {
			e.Began = nil
		}
		e.formerPad = nil
		if c.Early && e.stillWaits(&seen) {
			e.wait(&seen, staysUp || !mayBeParked(e.Plan, float64(seen.AltitudeM)))
			return &Verdict{Outcome: Done, Entry: s.settle(r, &e, nil, byIndex)}
		}
		seen.AltitudeM = roundedHeight(float64(seen.AltitudeM))
		e.see(&seen)
		if seen.Until == 0 {
			e.alarmed = s.seq
		} else if e.State == Nonconforming && !e.runsOut(s.clock.Present()) && seen.Dated >= e.declaredAt && !s.hazards.hasDeclaredVolumes(e.ID) {
			e = *e.restated(&s.clock, Activated)
		}
		return &Verdict{Outcome: Done, Entry: s.settle(r, &e, nil, byReport)}
	})
}

// takeTurn returns no verdict if the report can be acted on now. late says that the index has a newer one.
// It completes the date of an undated one.
func (c *format3Sight) takeTurn(s *state, party string, e *Entry, seen *Sighting) (late bool, _ *Verdict) {
	latest, was := s.clock.LatestFor(party)+ClockLead+ReportLead, *cmp.Or(e.Seen, e.Waiting, new(Sighting))
	// Only the provider's own clock may vouch for a date. That yields to one which the pool's clocks bear out, if that
	// raises an alarm or is too much earlier to have merely come late.
	borneOut := max(s.clock.Present(), s.clock.ByTwo) + ClockLead + ReportLead
	yields := seen.Dated <= borneOut && borneOut < was.Dated && (seen.Dated < was.Dated-LinkLife || seen.Until == 0 && was.Until != 0)
	if was.Dated > latest || yields { // It was dated by a wrong clock, and must not shut out all that follow.
		was.Dated = 0
	}
	switch {
	case seen.Dated > latest:
		return false, because(Invalid, "time: is ahead of the pool's")
	case c.Undated && c.Basis < max(was.Seq, e.alarmed):
		return false, because(Superseded, "the report has no time, and may be older than one that has been answered")
	case c.Undated:
		seen.Dated = max(seen.Dated, was.Dated, e.declaredAt)
	case seen.Dated == was.Dated && e.onFormerPad(seen):
		late = true
	case seen.Dated < was.Dated, seen.Dated == was.Dated && e.Seen != nil && was.Until == 0 && (seen.Until != 0 || c.Early):
		late = true // Of two with one time, the one that raises an alarm stands.
	}
	switch strays := e.State == Activated && seen.Until == 0; {
	case c.Token != e.Token:
		return false, because(Behind, "the report was judged by another plan: judge it again")
	case s.clock.Run < e.replanning && !strays && !late:
		return false, because(Deferred, "the flight's plan is being changed: try again in a moment")
	}
	return late, nil
}

// stillWaits reports whether a drone that is on its pad before its plan has yet to take off.
func (e *Entry) stillWaits(seen *Sighting) bool {
	first := cmp.Or(e.Began, seen)
	return e.Seen == nil && e.State == Activated && seen.isNear(e.Plan) &&
		seen.AltitudeM <= first.AltitudeM+waitingClimbM && first.box().Grown(waitingM).Meets(seen.box())
}

// staysUp reports whether a drone that hovered has yet to come clearly lower. The floor cannot tell, since a new plan may raise it.
func (e *Entry) staysUp(seen *Sighting) bool {
	return e.hovers && seen.AltitudeM > max(e.Began.AltitudeM, e.Waiting.AltitudeM)-waitingClimbM
}

// wait makes seen the newest report of a waiting drone. If it has come down from hovering, its next climb counts from there.
func (e *Entry) wait(seen *Sighting, hovers bool) {
	began := *cmp.Or(e.Began, seen)
	if e.hovers && !hovers {
		began.AltitudeM = min(began.AltitudeM, seen.AltitudeM)
	}
	e.Waiting, e.Began, e.hovers = seen, &began, hovers
}

// wasCarried reports whether a waiting drone has gone to a new pad, whose ground may be at another height.
// A pad that overlaps the former one is that one redrawn, so the climb counts from the first report there.
func (e *Entry) wasCarried() bool {
	return e.formerPad != nil && !geo.OutlinesOverlap(e.formerPad, 0, e.Plan, firstVolume(e.Plan))
}

// isNear reports whether a report is near enough to a plan for its place to be held. That is judged once, as it comes.
func (g *Sighting) isNear(p *geo.Plan) bool {
	return withinReach(g.box().Grown(NonconformingRadiusM), p)
}

// onFormerPad reports whether a report is from where the drone waited before its plan was given another pad.
func (e *Entry) onFormerPad(g *Sighting) bool {
	return e.formerPad != nil && g.levelWith(e.Waiting) && e.formerPad.Box(0).Meets(g.box().Grown(roundingM)) &&
		e.Began.box().Grown(waitingM).Meets(g.box())
}

func (g *Sighting) levelWith(other *Sighting) bool {
	return max(g.AltitudeM-other.AltitudeM, other.AltitudeM-g.AltitudeM) < waitingClimbM
}

// cameLate takes a report that is dated before the flight's newest. If it is the first from the pad,
// the climb is judged again from it. A slower clock may have dated it, so its place is held until the next report.
func (s *state) cameLate(r row, late Sighting, early bool) *Verdict {
	e := *r.entry
	early = early && e.Waiting != nil && !e.wasCarried()
	if early && e.State == Activated && late.Dated < e.Began.Dated {
		e.Began = new(late)
		if newest := *e.Waiting; !e.stillWaits(&newest) {
			newest.AltitudeM, newest.Until, newest.In = roundedHeight(float64(newest.AltitudeM)), 0, 0
			e.see(&newest)
			e.noteOlder(late)
			return &Verdict{Outcome: Done, Entry: s.settle(r, &e, nil, byReport)}
		}
	}
	waits := early && e.formerPad == nil && late.levelWith(e.Waiting) && (e.hovers || mayBeParked(e.Plan, float64(late.AltitudeM)))
	if !waits && !e.onFormerPad(&late) {
		e.noteOlder(late)
	}
	if e.Began == r.entry.Began && slices.Equal(e.Older, r.entry.Older) {
		return &Verdict{Outcome: Repeated}
	}
	if e.Expires = s.hazards.expiryOf(&e); e.Expires != r.entry.Expires {
		s.write(r, &e, nil)
	} else {
		s.swap(s.entries, r, &e, nil, s.cursor)
	}
	return &Verdict{Outcome: Done, Entry: &e}
}

// noteOlder puts a report first in Older, in place of another from there, unless it repeats that,
// is far from the plan, or the sighting's hazard holds it.
func (e *Entry) noteOlder(late Sighting) {
	late.AltitudeM = roundedHeight(float64(late.AltitudeM))
	samePoint := func(g *Sighting) bool {
		return g != nil && g.In == late.In && g.Pad == late.Pad && g.Point() == late.Point() && g.AltitudeM == late.AltitudeM
	}
	at := slices.IndexFunc(e.Older, samePoint)
	if !late.isNear(e.Plan) || late.In == 0 && samePoint(e.Seen) || at >= 0 && e.Older[at].Dated == late.Dated {
		return
	}
	// A volume is one place. Each of its points is kept, since a new plan may drop the volume.
	kept, places := []*Sighting{&late}, 1
	for _, g := range e.Older {
		switch {
		case samePoint(g):
		case g.sharesVolume(kept):
			if len(kept)-places < olderPoints-olderPlaces {
				kept = append(kept, g)
			}
		case places < olderPlaces:
			kept, places = append(kept, g), places+1
		}
	}
	e.Older = kept
}

// sharesVolume reports whether one of some other sightings is from the same volume. All that have left the plan count as one.
func (g *Sighting) sharesVolume(others []*Sighting) bool {
	return g.Until != 0 && slices.ContainsFunc(others, func(other *Sighting) bool { return other.Until != 0 && other.In == g.In })
}

// see makes seen the sighting of a new version of a flight.
func (e *Entry) see(seen *Sighting) {
	e.Overdue = e.Overdue && e.Seen != nil && e.Seen.Until == seen.Until
	e.Seen, e.Waiting, e.Began, e.formerPad, e.hovers = seen, nil, nil, nil, false
}

// runsOut reports whether the plan of a drone in the air is about to pause or end, or does not hold it at all.
func (e *Entry) runsOut(present int64) bool { return e.Overdue || present >= e.Seen.Until-OverdueLead }

// settle puts e in force in place of r's entry, with the state and the drawn hazard that its sighting
// and the time call for. Every change of a flight in the air that bears on them ends here.
// A new plan comes with its shape.
func (s *state) settle(r row, e *Entry, sh *shape, why cause) *Entry {
	old, present := r.entry, s.clock.Present()
	if e.Seen != nil && (old.Seen == nil || e.Seen.Seq != old.Seen.Seq) {
		e.locate(min(e.Seen.Dated, present))
	}
	switch {
	case e.State == Activated && e.Seen != nil && present >= min(e.Seen.Until, e.silentFrom()):
		e = e.restated(&s.clock, Nonconforming)
	case e.State == Activated && e.Seen != nil:
		e.Overdue = e.runsOut(present)
		e.lingers = e.lingers || e.Overdue || present >= e.leaves-lingerLead
	case e.State == Nonconforming && present >= e.StateSince+contingentAfter:
		e = e.restated(&s.clock, Contingent)
	}
	declared := why == byWord || why == byVolumes
	if e.State == Activated && !e.Overdue {
		s.withdraw(s.hazards.of(e.ID))
	} else if e.Seen != nil || why == byWord || why == byIndex && e.State != old.State || why == byVolumes && s.hazards.drawn(e.ID).entry != nil {
		s.drawHazardFormat3(e, why)
	}
	if e.State != old.State || declared {
		e.Restated = s.cursor + 1
		if e.State != Activated {
			e.alarmed = s.seq
		}
	}
	if declared {
		e.Declared, e.DeclaredIn, e.declaredAt = e.Restated, s.seq, present
	}
	e.Expires = s.hazards.expiryOf(e)
	if sh != nil || e.Restated != old.Restated || e.Overdue != old.Overdue || e.Expires != old.Expires {
		s.write(r, e, sh)
	} else {
		s.swap(s.entries, r, e, nil, s.cursor) // A sighting alone is no Change.
	}
	return e
}
