package provider

// This file records the closings that no request at this provider has recorded.
//
// A drone's ground station ends its flight at a rival, and is told `majority`. The operator's stream shows that end too.
// A fork then undoes it, and the flight holds its sky again. Only a record in this provider's book can flag that.

import (
	"context"
	"math"

	"github.com/airpact/airpact/internal/rules/index"
)

// closingsRecorder returns a duty that records each closing which is not certified, as if its operator had read it.
func closingsRecorder(p *Provider) dutyStep {
	var lineage Lineage
	var after uint64
	return func(ctx context.Context) (bool, error) {
		if now := p.Lineage(); now != lineage {
			lineage, after = now, 0
		}
		for _, e := range p.closings.between(after, math.MaxInt64) {
			expired := e.State == index.Ended && e.Expires <= e.StateSince // That happens in any lineage.
			if !expired && !p.certified(e) {
				if err := lineage.recordTold(ctx, e); err != nil {
					return false, err
				}
			}
			after = e.Cursor
		}
		return false, nil
	}
}
