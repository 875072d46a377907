package provider

import (
	"context"
	"errors"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// The index answers Costly to a command that it cannot judge in line. This file
// sees such a command through, so that its operator only waits a little longer.

// decideCommit is decide for c, which build returns. Once c is Costly, this node
// judges it alone: that verdict shows its copy to be fresh, and fences earlier tries.
// A refusal is then the answer. A plan that is clear at another delay is sent again
// from there, which spares the other nodes the search for it. Otherwise it takes a ticket.
func (p *Provider) decideCommit(ctx context.Context, class replica.Class, c *index.Commit, build attempt, again func(*index.Verdict) bool) (*index.Verdict, error) {
	var local *index.Verdict
	var failed error
	first := p.index.Undoes(p.id, c) == index.UndoesNothing
	v, err := p.decideRare(ctx, class, func() int64 { return index.RareWork(c) }, build, func(v *index.Verdict) bool {
		// With a least delay, a full window's lists are not about the plan as asked.
		if v.Outcome != index.Costly && (!v.WindowFull || c.From == 0) {
			c.Resumed = c.Resumed && v.Outcome != index.Superseded
			return again(v)
		}
		c.Resumed = first
		if c.OutOfLine && p.awaitTicket(ctx, c.ID) {
			return true
		}
		local, failed = p.judgeAlone(ctx, c)
		return local == nil && failed == nil
	})
	if local != nil {
		local.Seq, v = v.Seq, local
	}
	if _, overloaded := errors.AsType[*admission.Refusal](failed); overloaded { // Its last verdict changed nothing.
		return nil, Explain(failed)
	} else if failed != nil {
		return nil, unknownOutcome()
	}
	return v, err
}

// judgeAlone returns c's verdict if that changes nothing. Otherwise it readies c for its next attempt.
func (p *Provider) judgeAlone(ctx context.Context, c *index.Commit) (*index.Verdict, error) {
	if err := admission.Of(ctx).WorkLong(); err != nil {
		return nil, err
	}
	v, err := p.index.Reader(ctx).Check(p.id, c)
	if err != nil {
		return nil, err
	}
	if v.Outcome == index.Done {
		c.OutOfLine, c.From, c.Only = v.Delay == c.From, v.Delay, v.Alternative
		return nil, nil
	}
	v.Missed = v.MissedBy(c.Key)
	if c.Source == index.FromFlight { // Its node would have given it the tokens of all that does not block it.
		v.Missed = v.Conflicts
	}
	return v, nil
}

// decideActivation is decide for c, which takes a ticket once it is Costly.
func (p *Provider) decideActivation(ctx context.Context, class replica.Class, c *index.Activate) (*index.Verdict, error) {
	return p.decide(ctx, class, func(basis uint64, _ *index.Verdict) (index.Command, error) {
		c.Basis = basis
		return c, nil
	}, func(v *index.Verdict) bool {
		if v.Outcome != index.Costly {
			return isTemporary(v)
		}
		c.OutOfLine = true
		p.awaitTicket(ctx, c.ID)
		return true
	})
}

// awaitTicket reports whether the command about an entry has a ticket that it can use.
func (p *Provider) awaitTicket(ctx context.Context, id index.ID) bool {
	admission.Of(ctx).StepAside()
	return p.index.AwaitTicket(ctx, p.id, id)
}

// sendSurveyed tells the pool of a ticket's survey, if this node holds its provider's seat.
func (p *Provider) sendSurveyed(c *index.Surveyed) {
	if p.log.Status().Voter {
		p.announce(c)
	}
}
