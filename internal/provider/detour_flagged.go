package provider

// This file keeps a request for a detour from ending on a flagged route.
//
// The pool grants such a route in two ways. A flight in the air may keep an overlap that it has, and a route that a flight
// has already passes for a repeat. Neither is a refusal, so no detour would be sought, and the drone would fly through the closure.

import (
	"context"
	"errors"
	"net/http"

	"github.com/airpact/airpact/internal/rules/index"
)

// refuseFlagged returns the refusal of a change that would be granted as it is asked, and leave the flight flagged.
func (d *detouring) refuseFlagged(ctx context.Context) error {
	if d.asked.IfMatch == "" {
		return nil
	}
	commit := d.asked.commit()
	commit.ID = d.id
	v, err := d.p.dryRun(ctx, commit)
	if e, ok := errors.AsType[*Error](err); ok && e.Status < http.StatusTooManyRequests {
		v, err = nil, nil // The filing gets that answer too, unless it is a repeat.
	}
	e := d.p.index.Get(d.id)
	if err != nil || e == nil || d.p.Writes.Repeats.GrantedBefore(d.call, d.id) != nil {
		return err
	}
	anyVersion := d.asked.IfMatch == "*"
	if d.isStale = !anyVersion && ifMatch(d.asked.IfMatch) != e.Token; d.isStale || v == nil {
		return nil
	}
	if anyVersion && !e.State.Closed() {
		standing, err := d.p.index.Reader(ctx).Standing(e)
		if err != nil {
			return Explain(err)
		} else if len(standing.Flags) > 0 {
			d.flagged = e.Token
		}
	}
	if v.Outcome == index.Refused && d.flagged == e.Token {
		return d.p.refusal(ctx, v, commit, &d.asked)
	}
	return d.p.refuseKeptOverlaps(ctx, v, commit)
}

// refuseKeptOverlaps returns a refusal for the flags that a dry run would leave, or nil if it is refused or clear.
func (p *Provider) refuseKeptOverlaps(ctx context.Context, v *index.Verdict, commit *index.Commit) error {
	if v.Outcome != index.Done || len(v.Flags) == 0 {
		return nil
	}
	err := p.refusal(ctx, &index.Verdict{
		Outcome: index.Refused, Conflicts: v.Flags, Alternative: v.Alternative, Delay: v.Delay,
		Reason: "the route would leave the flight flagged; to keep that overlap all the same, ask for no detour",
	}, commit, nil)
	obstaclesOf(err).EarliestDelayUS = nil // No delay is needed to keep an overlap, but none makes it clear.
	return err
}

// refuseFlaggedRepeat is for a flight that a request has been answered with. If the request may not replace that version, it has passed for
// a repeat. Only a call's name tells a true repeat from the same route sent again for a way round, so one with no name is told to send the token.
func (d *detouring) refuseFlaggedRepeat(f *Flight, created bool) error {
	const why = "the flight has this route already, and is flagged; for a way round, send the request with the flight's token in If-Match"
	switch {
	case created, len(f.Flags) == 0, d.p.Writes.Repeats.GrantedBefore(d.call, d.id) != nil:
		return nil
	case d.asked.IfMatch == "":
		return verdictError(&index.Verdict{Outcome: index.NeedsToken, Reason: why})
	case d.isStale:
		return verdictError(&index.Verdict{Outcome: index.WrongToken, Reason: why})
	}
	return nil
}
