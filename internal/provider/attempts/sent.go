package attempts

// This file tells when a call was first sent, for writes that are ordered by that.

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/airpact/airpact/internal/rules/index"
)

// Arrival returns a moment by which a request's call had begun. The index must be fresh.
func (p *Proposer) Arrival(ctx context.Context) (index.Beginning, error) {
	o, err := originOf(ctx)
	if err == nil {
		err = p.AwaitPresent(ctx)
	}
	if err != nil {
		return index.Beginning{}, err
	}
	var waited time.Duration
	if first := cmp.Or(o.FirstTried, o.Arrived); !first.IsZero() {
		waited = time.Since(first)
	}
	return p.Index.Beginning(waited.Microseconds()), nil
}

// HeardBefore returns the oldest basis that a request says its call was sent with, or no limit if it states none.
func (p *Proposer) HeardBefore(ctx context.Context) (uint64, error) {
	o, err := originOf(ctx)
	switch {
	case err != nil || !o.Stated:
		return math.MaxUint64, err
	case o.Basis == 0:
		return 0, ErrNeedsBasis
	}
	return min(o.Basis, cmp.Or(o.Repeats, o.Basis)), p.checkStated(ctx, o)
}
