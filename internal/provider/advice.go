package provider

// This file finds the nearest cruising heights at which a blocked route would be clear as it is timed.
// That is advice, so the search is short, and may find nothing.
//
// The route is flown again at each height, so its pads and stops stay where they are. Plain volumes
// get no such advice: nothing says which of them touch the ground, and a drone could not reach them raised.

import (
	"context"

	"github.com/airpact/airpact/internal/rules/index"
)

// heightTries is how many heights are tried each way, heightStepM apart.
const heightTries, heightStepM = 10, 5

// adviseHeights adds them to the obstacles of a commit's first plan. A drone in the air
// cannot jump, so it gets none.
func (p *Provider) adviseHeights(ctx context.Context, o *Obstacles, commit *index.Commit, r *Request) {
	if r.AtHeight == nil || len(o.Conflicts) == 0 {
		return
	}
	if e := p.index.Get(commit.ID); e != nil && e.Places.Newest() != nil {
		return
	}
	nearest := func(sign float64) float64 {
		for step := 1; step <= heightTries; step++ {
			shiftM := float64(step * heightStepM)
			plan := r.AtHeight(sign * shiftM)
			if plan == nil {
				break
			}
			v, err := p.index.Reader(ctx).Check(p.id, &index.Commit{ID: commit.ID, Priority: commit.Priority, Plan: plan})
			if err == nil && v.Outcome == index.Done {
				return shiftM
			} else if err != nil || len(v.Conflicts) == 0 {
				break
			}
		}
		return 0
	}
	o.ClearHigherM, o.ClearLowerM = nearest(+1), nearest(-1)
}
