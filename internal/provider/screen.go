package provider

import (
	"context"

	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/replica"
)

// decideCommit is decide for c, which build returns. A commit that would hold up
// every node only to change nothing is judged here alone, and is never built.
func (p *Provider) decideCommit(ctx context.Context, class replica.Class, c *index.Commit, build attempt, again func(*index.Verdict) bool) (*index.Verdict, error) {
	screening := p.index.Screen(p.id, c)
	if screening == nil {
		return p.decide(ctx, class, build, again)
	}
	var local *index.Verdict
	v, err := p.decide(ctx, class, func(basis uint64, last *index.Verdict) (index.Command, error) {
		if screening != nil {
			return screening.StandIn(basis), nil
		}
		return build(basis, last)
	}, func(v *index.Verdict) bool {
		if screening == nil || passing(v) {
			return again(v)
		}
		local, screening = screening.Verdict(), nil
		return local == nil
	})
	if local != nil {
		local.Seq, v = v.Seq, local
	}
	return v, err
}
