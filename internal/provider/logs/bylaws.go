package logs

// This file gives a change of the provider's bylaws its place in the pool's log: see index.Enact.

import (
	"context"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// Each enactment sends back all the provider's writes that are under way. So that those get through a burst of changes,
// a node rests after one for restTimes as long as it took, up to longestRest. The changes that wait share the next.
const restTimes, longestRest = 3, 250 * time.Millisecond

// enactments is what a node knows of its own. Whoever has taken it from Pair.enacting owns it.
type enactments struct {
	// lastDone is the number of the last that succeeded, by Pair.enactmentsBegun.
	lastDone   uint64
	restsUntil time.Time
}

// Enact must follow a write of the book that changes a bylaw, and come before its answer, even for a repeat.
// Once it has returned nil, no write can land that was checked against the book as it was.
func (p *Pair) Enact(ctx context.Context) error {
	if !p.index.TakesEnactments() {
		return nil
	}
	before := p.enactmentsBegun.Load()
	admission.Of(ctx).StepAside()
	var own enactments
	select {
	case own = <-p.enacting:
		defer func() { p.enacting <- own }()
	case <-ctx.Done():
		return fail.UnknownOutcome()
	}
	if own.lastDone > before {
		return nil
	}
	attempts.Pause(ctx, time.Until(own.restsUntil))
	number, began := p.enactmentsBegun.Add(1), time.Now()
	v, _, err := attempts.Write[index.Verdict]{
		Origin: attempts.Duty, Class: replica.Urgent, // A late one does no harm.
		Build: func(uint64, *index.Verdict) (attempts.Try, error) {
			return attempts.Try{Command: p.index.Encode(&index.Enact{})}, nil
		},
		Judge: func(v *index.Verdict) attempts.Ruling {
			return attempts.Ruling{Again: v.Outcome == index.TooFast, Outcome: v.Outcome, Seq: v.Seq}
		},
	}.Decide(ctx, p.proposer)
	if err != nil || !v.Outcome.OK() {
		return fail.UnknownOutcome()
	}
	own = enactments{number, time.Now().Add(min(restTimes*time.Since(began), longestRest))}
	return nil
}
