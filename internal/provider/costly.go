package provider

import (
	"context"

	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/replica"
)

// decideCommit is decide for c, which build returns. One that the index cannot judge in line is refused.
func (p *Provider) decideCommit(ctx context.Context, class replica.Class, _ *index.Commit, build attempt, again func(*index.Verdict) bool) (*index.Verdict, error) {
	return refuseCostly(p.decide(ctx, class, build, again))
}

func (p *Provider) decideActivation(ctx context.Context, class replica.Class, c *index.Activate) (*index.Verdict, error) {
	return refuseCostly(p.order(ctx, class, func(basis uint64) index.Command {
		c.Basis = basis
		return c
	}))
}

func refuseCostly(v *index.Verdict, err error) (*index.Verdict, error) {
	if err == nil && v.Outcome == index.Costly {
		v.Outcome, v.Reason = index.Invalid, "volumes: they take too long to judge: ask for less"
	}
	return v, err
}

// sendSurveyed tells the pool of a ticket's survey, if this node holds its provider's seat.
func (p *Provider) sendSurveyed(c *index.Surveyed) {
	if p.log.Status().Voter {
		p.announce(c)
	}
}
