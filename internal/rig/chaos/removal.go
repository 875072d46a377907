package chaos

// This file removes a running provider from the pool, and admits it again.

import (
	"context"
	"time"

	"github.com/airpact/airpact/internal/rules/charter"
)

func (c *cluster) removeProvider(ctx context.Context) {
	if c.minority() < 2 {
		return
	}
	c.beforeLie() // The same parts count on each provider's closures and issuer, which lapse with it.
	ids, own := c.someProviders(ctx, 1)
	rest := without(c.providers, ids...)
	m, err := c.member(rest[0])
	if c.must(err); err != nil {
		return
	}
	before, err := m.Charter(ctx)
	if c.must(err); err != nil {
		return
	}
	c.journal.fault("remove %s from the pool", ids[0])
	c.damaged = append(c.damaged, own...)
	for _, n := range own {
		delete(c.sound, n)
	}
	c.must(c.amend(ctx, m, rest, func(next *charter.Charter) { next.Remove(ids[0]) }))
	c.demandProgress(ctx, c.between(time.Second, longHold))

	c.journal.fault("admit %s again", ids[0])
	c.must(c.amend(ctx, m, rest, func(next *charter.Charter) {
		next.Providers, next.Authorities, next.Standard = before.Providers, before.Authorities, before.Standard
	}))
	// A node that is killed before it has learnt of that would not start again.
	c.settle(ctx)
}
