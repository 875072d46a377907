package index

import (
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/pooltime"
)

// A flight's reports have one order, which is that of their dates. They arrive in any other.
//
// So whatever a later report has settled must stay in the index, for an earlier one to be compared with. A report
// from the air leaves its place for that, and the newest one from outside the plan is always logged (report.go).
// This file keeps the two things that leave no place: the last landing, and the plan that a change has replaced.

const (
	// MaxReportAge is how far a report's date may be behind the soonest possible time.
	MaxReportAge = 60 * second
	// parkedStand is less than the 5 s for which a drone is asked to go on saying `ground`, so one of those reports is logged.
	parkedStand = 4 * second
	// parkedFor is how long a drone that says `parked` is taken to stay on the ground.
	parkedFor = 5 * second
	// flownVolumes and flownVertices bound what a flight keeps of its replaced plans.
	flownVolumes, flownVertices = 128, 2048
)

// landing is a source's latest logged report from the ground. dated is zero if there has been none.
type landing struct {
	word
	// isLast says that a node has heard no report after it, under pool version 5: see last_word.go.
	isLast bool
}

func (l *landing) fields(k *codec) {
	if number(k, &l.dated); l.dated != 0 {
		l.Fix.fields(k)
		k.flag(&l.isLast)
		if k.gated >= 6 {
			number(k, &l.device)
			k.flag(&l.parked)
		}
	}
}

// follows reports whether the drone has landed since a report from the air. As with a place, a jump proves nothing.
func (l landing) follows(c *Sight) bool {
	aloft := Place{Fix: c.Fix, Dated: c.Dated, Through: c.Dated, device: c.Device}
	return c.Course != noCourse && aloft.freedBy(l.word)
}

// landsBy reports whether a report from the ground is later than its source's landing, and is no jump.
func (e *Entry) landsBy(c *Sight) bool {
	landed := e.landingOf(c.Device).dated
	isLater := c.Dated > landed || c.Parked && c.Dated == landed
	return isLater && !c.jumpsFrom(e.Places)
}

// needsLanding reports whether a report from the ground must be logged for its date alone. That is
// the first since the drone was in the air, and then one in each parkedStand, since a whole hop may be reported late.
func (e *Entry) needsLanding(v versions.Pool, c *Sight) bool {
	if !e.landsBy(c) {
		return false
	}
	if newest := e.Places.of(c.Device).Newest(); newest != nil && newest.Dated >= e.landingOf(c.Device).dated {
		return c.Dated > newest.Dated
	}
	if !keepsSourceRecords(v) {
		return c.Dated > e.landing.dated+parkedStand
	}
	own := e.landingOf(c.Device)
	return c.Dated > own.dated+parkedStand || c.Parked && !own.parked
}

// noteLanding is for a report from the ground, before it frees any place. A clock that is an hour fast would
// date the landing so that it silenced an hour of true reports. So it counts only from as late as any true one can be.
//
// A drone may be switched off seconds after it lands, well within the 14 s for which its place would stand.
// So that place now stands for no more reports than it can have so far, and the next few from the ground free it.
func (e *Entry) noteLanding(t *pooltime.Clock, c *Sight) {
	if e.landsBy(c) {
		landed := c.word()
		landed.dated = max(e.landingOf(c.Device).dated, min(c.Dated, t.SoonestPossible()+ReportLead))
		e.landing, e.Places = landing{word: landed}, e.Places.cutShort(c.Device, t.Run)
		if keepsSourceRecords(t.Version()) {
			record, _ := e.sources.of(c.Device)
			record.landing = e.landing
			e.keepRecord(record)
		}
	}
	if c.IsLast && c.Dated >= e.landing.dated && !knowsSources(t.Version()) {
		e.landing.isLast = e.landing.dated != 0
	}
}

// recoversOnGround reports whether a report from the ground that leaves no place makes the flight activated again.
// Declared volumes stop that too.
func (e *Entry) recoversOnGround(dated int64) bool { return e.recoversBy(dated, geo.Forever, 0) }

// mayStrayAfter reports whether a place stands for a report from outside the plan that is no earlier than a date.
func (ps Places) mayStrayAfter(dated int64) bool {
	return slices.ContainsFunc(ps, func(p *Place) bool { return p.Course.Astray() && p.Through >= dated })
}

// flownBefore returns the sky that a flight's plans have held for as long back as a report can be dated, or nil.
// It is for the moment at which e's plan is replaced. If there is too much, the rest counts as outside the plan.
//
// The present trails, so a report that was made just before the change may be dated after it. So the plan holds until the change was sent.
// Only the sender can tell a stall from its own clock's being fast, so it is believed, as far as any command may see ahead.
func (e *Entry) flownBefore(t *pooltime.Clock, sent int64) *sketch {
	volumes := e.Plan.Volumes()
	if e.flown != nil {
		volumes = append(volumes, e.flown.Volumes()...)
	}
	var kept []geo.Volume
	from, to, vertices := t.SoonestPossible()-MaxReportAge-ClockLead, t.Present(), 0
	if sent <= to+MaxForesight {
		to = max(to, sent)
	}
	for _, v := range volumes {
		if v.End <= from || v.Start >= to {
			continue
		}
		if vertices += len(v.Polygon); vertices > flownVertices || len(kept) == flownVolumes {
			break
		}
		kept = appendDuring(kept, v, from, to)
	}
	return sketchOf(kept)
}

// wasInPlan reports whether a report lies in a plan that the flight had at its date, and that has been replaced since.
func (e *Entry) wasInPlan(r Report) bool {
	return e.flown != nil && VolumeAt(e.flown.Plan, r.Point, r.AltitudeM, r.Time) != 0
}

// sketch is a plan that an entry keeps beside its own. It is immutable, and is not in the sky.
type sketch struct {
	*geo.Plan
	digest [32]byte
}

// sketchOf returns nil if the volumes make no plan.
func sketchOf(volumes []geo.Volume) *sketch {
	p, err := geo.NewPlan(volumes)
	if err != nil {
		return nil
	}
	return &sketch{p, weigh(p).digest}
}

func (k *codec) sketch(v **sketch) {
	if optional(k, v) {
		k.digested(&(*v).Plan, &(*v).digest)
	}
}

// digested codes a plan, which a hash covers by its digest.
func (k *codec) digested(p **geo.Plan, digest *[32]byte) {
	if k.hashing {
		k.array(digest[:])
		return
	}
	k.plan(p)
	if k.reading && k.err == nil {
		*digest = weigh(*p).digest
	}
}
