package reports

// This file takes the reports that are refused, and yet keep their drone's place. Their flight has been cancelled or
// has expired (index/trail.go), or their pass has been replaced (index/pass_replaced.go), or both.

import (
	"context"
	"errors"
	"net/http"

	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// taker is the flight or the trail that takes a refused report. Its Entry is nil if none does.
type taker struct {
	*index.Entry
	// isReplaced says that it takes the report as one with a replaced pass.
	isReplaced bool
}

func (d *Desk) takerOf(id index.ID, r report) taker {
	e, isClosed := d.index.Get(id), false
	if e == nil || e.State.Closed() {
		e, isClosed = d.index.Trail(id), true
	}
	switch {
	case e == nil:
	case r.IsGiven() && e.TakesReplaced(r.Key(), r.Source):
		return taker{e, true}
	case isClosed && r.isAdmittedBy(e):
		return taker{e, false}
	}
	return taker{}
}

// keepPlace is given a report's refusal, by a fresh copy. If that is 401 or 410, it first gives the report a place if it can.
// The answer then says whether it has.
func (d *Desk) keepPlace(ctx context.Context, call writes.Call, id index.ID, r report, refusal error) error {
	refused, _ := errors.AsType[*fail.Error](refusal)
	if refused == nil || refused.Status != http.StatusGone && refused.Status != http.StatusUnauthorized {
		return refusal
	}
	answer, to := *refused, d.takerOf(id, r)
	if to.Entry != nil {
		var err error
		if answer.PlaceHeld, err = d.logRefused(ctx, call, to, r); err != nil {
			return err
		}
	}
	if to.isReplaced && answer.Status == http.StatusUnauthorized {
		answer.Message = "this pass has been replaced: get the new one by reading the flight"
	}
	switch {
	case answer.PlaceHeld:
		answer.Message += ". The report keeps others out of the drone's place, so go on reporting"
	case !r.OnGround:
		answer.Message += ". The report holds no sky"
	}
	return &answer
}

// logRefused logs a report if that changes anything, and returns whether a place holds its position.
func (d *Desk) logRefused(ctx context.Context, call writes.Call, to taker, r report) (isHeld bool, err error) {
	if err := d.proposer.AwaitPresent(ctx); err != nil {
		return false, fail.Explain(err)
	}
	if err := d.checkReport(r); err != nil {
		return false, unlessReplaced(to, err)
	}
	sight, needed, isHeld := d.judgeRefused(to, r)
	if !needed {
		return isHeld, nil
	}
	isOvertaken := func() bool { // By a change, a cancellation or a revocation.
		now := d.takerOf(to.ID, r)
		if now.Entry == nil || now.Token == to.Token && now.isReplaced == to.isReplaced {
			return false
		}
		to = now
		sight, _, _ = d.judgeRefused(to, r)
		return true
	}
	v, err := d.writes.Decide(ctx, call, writes.Commands{
		Class: replica.Urgent,
		Build: func(uint64, *index.Verdict) (index.Command, error) { return sight, nil },
		Again: func(v *index.Verdict) bool {
			return !v.HoldsPlace && !v.Outcome.OK() && (isOvertaken() || writes.IsTemporary(v))
		},
	})
	switch {
	case err != nil:
		return false, err
	case v.Outcome == index.Invalid, v.Outcome == index.OverQuota:
		return false, unlessReplaced(to, fail.OfVerdict(v))
	}
	return v.HoldsPlace, nil
}

// unlessReplaced drops what is wrong with a report whose sender may be a thief.
func unlessReplaced(to taker, err error) error {
	if to.isReplaced {
		return nil
	}
	return err
}

// judgeRefused returns the command that logs a report. If that is not needed, isHeld says whether a place stands for the report.
func (d *Desk) judgeRefused(to taker, r report) (sight *index.Sight, needed, isHeld bool) {
	if to.isReplaced {
		sight, needed, isHeld = d.index.JudgeUnvouched(to.Entry, r.exact())
	} else {
		sight, needed = d.index.Judge(to.Entry, r.exact())
		isHeld = sight.Stands != 0
	}
	if !needed {
		return sight, false, isHeld
	}
	if r.Pass != nil && (to.isReplaced || to.PassKey != index.PassKey{}) {
		r.proof = r.Prove(to.ID, d.id)
	}
	r.vouch(d.index, to.Entry, sight)
	return sight, true, false
}
