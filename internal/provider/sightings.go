package provider

// This file puts a drone's reports in the log, and checks a new plan against the last of them.
//
// The index orders the reports, and alone decides the flight's state and hazard (index/aloft.go).
// But it is given each position only roughly. So it is this node that says how the exact position
// lies in a plan, and the index sends the command back if the plan or the sighting has changed since.

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// routineFor is how long after a sighting another report from inside the plan may wait behind urgent writes.
	routineFor = index.LinkLife / 4
	// patience is how long a request waits for a sibling's word of a report, or for a client's clock that is ahead.
	patience = time.Second
	// patiencePause is how often it looks again meanwhile.
	patiencePause = 5 * time.Millisecond
)

// Tracking answers a position report.
type Tracking struct {
	// Conforming is whether the position lies inside the flight's volumes, or the drone waits on its pad.
	Conforming bool
	// Entry is the flight once the report has been acted on.
	Entry *index.Entry

	// logged has a zero Seq if a newer report had overtaken this one.
	logged sighted
}

// Report takes a position of the caller's own flight, whoever has custody.
func (p *Provider) Report(ctx context.Context, c Caller, flight string, at Position) (Tracking, error) {
	e, err := p.freshFlight(ctx, c, flight)
	if err != nil {
		return Tracking{}, err
	}
	return p.track(ctx, e, at)
}

// ReportWithPass takes a position of a flight that this provider owns or has
// custody of. It needs neither the home provider nor the book.
func (p *Provider) ReportWithPass(ctx context.Context, id index.ID, pass string, at Position) (Tracking, error) {
	e, err := p.admitPass(ctx, id, pass, index.Secret{})
	if err != nil {
		return Tracking{}, err
	}
	if !answersFor(p.id, e) && !e.State.Closed() {
		return Tracking{}, notCustodian(e)
	}
	return p.track(ctx, e, at)
}

func notCustodian(e *index.Entry) *Error {
	return failure(http.StatusConflict, "not_custodian", "%s has custody of the flight; ask there, or at %s", e.Custodian, e.Owner)
}

func checkFlying(e *index.Entry) error {
	switch {
	case e.State.Closed():
		return gone(e)
	case !e.State.Flying():
		return failure(http.StatusConflict, index.WrongState.String(), "the flight is not activated")
	}
	return nil
}

func flightOver() *Error {
	return failure(http.StatusGone, "gone", "the flight has ended or been cancelled")
}

// errorOnLiveFlight is verdictError for a flight that was live when its request began.
// If the index no longer has it, it has closed and been archived meanwhile.
func errorOnLiveFlight(v *index.Verdict) error {
	if v.Outcome == index.NotFound {
		return flightOver()
	}
	return verdictError(v)
}

// track logs a report. e is fresh.
func (p *Provider) track(ctx context.Context, e *index.Entry, at Position) (Tracking, error) {
	if err := p.proposer.AwaitPresent(ctx); err != nil {
		return Tracking{}, Explain(err)
	}
	now, undated := p.now(), at.Time == 0
	at.Time = cmp.Or(at.Time, now)
	// If the drone and this node agree on a later time than the pool's, either may be right.
	latest, own := now, p.clock().UnixMicro()
	if at.Time > now+index.ReportLead && own > now && own < now+index.MaxWindow {
		latest = own
	}
	if err := cmp.Or(at.check(latest), checkFlying(e)); err != nil {
		return Tracking{}, err
	}
	if ahead := at.Time - now; ahead > 0 && ahead <= patience.Microseconds() {
		// Its plan may be about to begin. At a node whose clock is wrong, the time moves only with the pool's readings.
		for began := time.Now(); heldUntil(e, at, min(p.now(), at.Time)) != heldUntil(e, at, at.Time) && time.Since(began) < 2*patience && ctx.Err() == nil; {
			attempts.Pause(ctx, patiencePause)
		}
	}
	class := replica.Urgent
	if e.State == index.Activated && e.Seen != nil && now < e.Seen.Time+routineFor && heldUntil(e, at, now) == e.Seen.Until {
		class = replica.Ordinary
	}
	var sight *index.Sight
	v, err := p.order(ctx, class, func(basis uint64) index.Command {
		sight = sightOf(cmp.Or(p.index.Get(e.ID), e), at, p.now())
		sight.Undated, sight.Basis = undated, basis
		return sight
	})
	if err == nil && v.Outcome == index.Forbidden && v.Entry != nil { // Custody has passed on meanwhile.
		err = notCustodian(v.Entry)
	} else if err == nil {
		err = errorOnLiveFlight(v)
	}
	if err != nil {
		return Tracking{}, err
	}
	t := Tracking{Conforming: sight.Until != 0 || sight.Early && v.Entry.Seen == nil, Entry: v.Entry}
	if v.Outcome == index.Done && cmp.Or(v.Entry.Seen, v.Entry.Waiting).Seq == v.Seq { // It is the newest.
		if latest != now {
			at.Time = now
		}
		t.logged = sighted{at, v.Seq}
		p.notePosition(e.ID, t.logged)
		p.sharePosition(v.Entry, t.logged)
	}
	return t, nil
}

// sightOf judges a report by a flight's plan, and leaves only what rivals may see of it.
func sightOf(e *index.Entry, at Position, now int64) *index.Sight {
	until, point := heldUntil(e, at, now), at.Point
	if until == 0 {
		point = withinReach(e.Plan, point)
	}
	c := &index.Sight{ID: e.ID, Token: e.Token, Sighting: index.Sighted(e.Plan, point, at.AltitudeM, at.Time)}
	if c.Until = until; until != 0 {
		c.In = index.VolumeAt(e.Plan, point, at.AltitudeM, judgedAt(e, at, now))
	}
	if begins, _ := e.Plan.Span(); e.Seen == nil && min(at.Time, now) < begins && index.AtFirstPad(e.Plan, at.Point, at.AltitudeM) {
		c.Early, c.AltitudeM = true, int(math.Round(at.AltitudeM))
	}
	return c
}

// judgedAt is the time at which a report must lie inside the flight's plan.
func judgedAt(e *index.Entry, at Position, now int64) int64 {
	begins, _ := e.Plan.Span()
	replanned := at.Time < min(begins, now) && e.Seen != nil && e.Seen.Until != 0 // The plan has been changed since it was there.
	if replanned || at.Time > now+index.ReportLead {
		return now
	}
	return at.Time
}

// heldUntil returns zero if a report is from outside the flight's plan, and else when that next pauses or ends.
func heldUntil(e *index.Entry, at Position, now int64) int64 {
	if at.Time > now+index.ReportLead && !e.Plan.Contains(at.Point, at.AltitudeM, at.Time) {
		return 0 // The clocks disagree, so it must be inside by both.
	}
	when := judgedAt(e, at, now)
	// A report that is dated ahead must not leave the drone without sky until then.
	start, end := index.Unbroken(e.Plan, min(when, now))
	if start > min(when, now) || end <= when || !e.Plan.Contains(at.Point, at.AltitudeM, when) {
		return 0
	}
	return end
}

// markLeaving tells the index which of a commit's plans leave its drone, and by which sighting.
// A plan that will hold the drone within a moment is waited for, while the old one still holds it.
func (p *Provider) markLeaving(ctx context.Context, c *index.Commit) {
	for began := time.Now(); !p.tryMarking(c) && time.Since(began) < patience && ctx.Err() == nil; {
		attempts.Pause(ctx, patiencePause)
	}
}

// tryMarking reports whether waiting would change nothing. A node that has missed the last report does not guess.
func (p *Provider) tryMarking(c *index.Commit) (settled bool) {
	applied := p.index.Seq()
	e := p.index.Get(c.ID)
	if e == nil || e.Seen == nil || !e.State.Flying() {
		return true
	}
	at, now := p.positions.last(c.ID), p.now()
	known := at.Seq == e.Seen.Seq || at.Seq > max(applied, e.Seen.Seq)
	c.Sighted, settled = e.Seen.Seq, known
	if known {
		c.Sighted = at.Seq
	}
	leaves := func(plan *geo.Plan) bool {
		holds := known && plan.Contains(at.Point, at.AltitudeM, now)
		if begins, _ := plan.Span(); known && now < begins && begins <= now+patience.Microseconds() && plan.Contains(at.Point, at.AltitudeM, begins) {
			settled = false
		}
		return !holds
	}
	c.LeavesDrone = leaves(c.Plan)
	for i, a := range c.Alternatives {
		c.Alternatives[i].LeavesDrone = leaves(a.Plan)
	}
	return settled
}
