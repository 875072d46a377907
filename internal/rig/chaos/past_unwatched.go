package chaos

// This file judges the timelines that say unrecorded although they lack no change.
//
// One node that starts from a snapshot may say so until a sibling has saved what it saw.
// Once the pool has healed, that may last only if every node of the provider was interrupted.

import (
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
)

// interruptedSince reports whether a node may have skipped changes, or have forgotten that it saw them.
func (c *cluster) interruptedSince(node string, at time.Time) (killed bool) {
	c.journal.locked(func() {
		killed = slices.ContainsFunc(c.journal.kills, func(kill check.Outage) bool { return kill.Name == node && kill.To.After(at) })
	})
	return killed || c.reloadedSince(c.pool.Node(node), at)
}

func (p *past) checkUnwatched(ctx context.Context, interruptedSince func(node string, at time.Time) bool, patience time.Duration) {
	for _, u := range p.unwatched {
		watchers := slices.DeleteFunc(slices.Clone(u.Nodes), func(n client.PoolNode) bool { return interruptedSince(n.Name, u.filed) })
		switch {
		case len(watchers) == len(u.Nodes):
			p.journal.fail("timeline", "%s has an unrecorded step, although no node of %s skipped a change", u.reservation, u.ID)
		case len(watchers) > 0 && !await(ctx, patience, func() bool { return !u.lasts(ctx) }) && ctx.Err() == nil:
			p.journal.fail("timeline", "%s still has an unrecorded step, although %s saw every change", u.reservation, watchers[0].Name)
			patience = 0 // The rest have had as long.
		}
	}
}

// lasts reports whether the timeline is seen to have all its flight's steps, and an unrecorded one too.
func (u unwatched) lasts(ctx context.Context) bool {
	steps, gap := 0, false
	for step, err := range u.unrecorded.Timeline(ctx, u.id) {
		switch {
		case err != nil:
			return false
		case step.Event == "unrecorded":
			gap = true
		default:
			steps++
		}
	}
	return gap && steps == u.steps
}
