package provider

// This file finds the nearest heights at which a blocked plan would be clear as it is timed.
// That is advice, so the search is short, and may find nothing.

import (
	"context"
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// heightTries is how many heights are tried each way. A route's are routeStepM apart.
const heightTries, routeStepM = 10, 5

// adviseHeights adds them to the obstacles of a commit's first plan. A drone in the air
// cannot jump, so it gets none.
func (p *Provider) adviseHeights(ctx context.Context, o *Obstacles, commit *index.Commit, r *Request) {
	if e := p.index.Get(commit.ID); len(o.Conflicts) == 0 || e != nil && e.Seen != nil {
		return
	}
	nearest := func(sign float64) (shiftM float64) {
		plan, conflicts := commit.Plan, o.Conflicts
		for range heightTries {
			if r.AtHeight != nil {
				shiftM += routeStepM
				plan = r.AtHeight(sign * shiftM)
			} else {
				upM, downM := index.HeightsPast(ctx, plan, conflicts)
				shiftM += math.Ceil(max(sign*upM, -sign*downM))
				plan = raised(commit.Plan, sign*shiftM)
			}
			if plan == nil {
				break
			}
			v, err := p.index.Reader(ctx).Check(p.id, &index.Commit{ID: commit.ID, Priority: commit.Priority, Plan: plan})
			if err == nil && v.Outcome == index.Done {
				return shiftM
			} else if err != nil || len(v.Conflicts) == 0 {
				break
			}
			conflicts = v.Conflicts
		}
		return 0
	}
	o.ClearHigherM, o.ClearLowerM = nearest(+1), nearest(-1)
}

// raised returns nil if the plan would leave the range of altitudes.
func raised(p *geo.Plan, byM float64) *geo.Plan {
	volumes := p.Volumes()
	for i := range volumes {
		volumes[i].FloorM += byM
		volumes[i].CeilingM += byM
	}
	moved, _ := geo.NewPlan(volumes)
	return moved
}
