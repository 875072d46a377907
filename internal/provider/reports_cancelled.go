package provider

// This file takes the reports of a drone whose flight was cancelled in the air (index/trail.go).

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// trailIfCancelled is given the answer to a report. If that is 410 and the flight has left a trail, the report
// makes or moves its hazard first. The answer stays 410, since the drone has no clearance, unless the report was not taken.
func trailIfCancelled(ctx context.Context, p *Provider, id index.ID, r report, answer error) error {
	if !hasStatus(answer, http.StatusGone) {
		return answer
	}
	hazard := p.index.Trailing(id)
	if hazard == nil || r.OnGround || !r.isAdmittedBy(hazard) {
		return answer
	}
	if err := confirmCaller(ctx); err != nil {
		return err
	}
	if err := p.proposer.AwaitPresent(ctx); err != nil {
		return Explain(err)
	}
	if err := p.checkReport(r); err != nil {
		return err
	}
	sight, needed := p.index.JudgeTrail(hazard, r.exact())
	if !needed {
		return answer
	}
	if r.pass != nil && hazard.PassKey != (index.PassKey{}) {
		sight.Proof = index.ProvePass(r.pass, id, p.id)
	}
	v, err := p.decide(ctx, replica.Urgent, func(uint64, *index.Verdict) (index.Command, error) { return sight, nil }, isTemporary)
	switch {
	case err != nil:
		return err
	case v.Outcome == index.NotFound, v.Outcome == index.Forbidden: // An end or a revocation has overtaken it.
		return answer
	}
	return cmp.Or(verdictError(v), answer)
}

// trailOwn is trailIfCancelled for one of the caller's flights. The trail is in the index, so the book need not know the flight.
func trailOwn(ctx context.Context, p *Provider, c Caller, flight string, at Position, answer error) error {
	unknown := hasStatus(answer, http.StatusNotFound)
	if !unknown && !hasStatus(answer, http.StatusGone) {
		return answer
	}
	id, err := p.flightID(ctx, c, flight)
	if err != nil {
		return err
	}
	if unknown && p.index.Trailing(id) != nil {
		answer = errSpent
	}
	return trailIfCancelled(ctx, p, id, report{Position: at}, answer)
}

func hasStatus(answer error, status int) bool {
	refusal, _ := errors.AsType[*Error](answer)
	return refusal != nil && refusal.Status == status
}
