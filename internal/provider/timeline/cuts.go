package timeline

// This file keeps a step that gives back as the cuts that it made, and works out its plan when it is read.
//
// A drone may give back every 8 s, and its plan may have thousands of volumes. Saved whole each time,
// those plans would fill the provider's disks, and count against no limit.

import (
	"slices"

	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// cutsVersion is the first pool version whose steps may have cuts.
const cutsVersion = 5

// givesBack reports whether a change has only shortened the volumes of a live flight.
func (h *heldStep) givesBack() bool {
	switch old, e := h.old, h.entry; {
	case old == nil, !e.GivenBack, e.State.Closed():
		return false
	case old.Plan == e.Plan, old.Plan.Len() != e.Plan.Len():
		return false
	default:
		return old.Fingerprint == e.Fingerprint && old.PlannedOn == e.PlannedOn
	}
}

// keepOnlyCuts lets go of the plans of a step that gives back. If this node has passed over
// the step before by a snapshot, the book may have no plan to cut, so the step keeps its own.
func (s *Steps) keepOnlyCuts(h *heldStep) {
	if !s.mayCut.Load() || !h.givesBack() || !s.hasNotedPlanOf(h.old) {
		return
	}
	old, e := *h.old, *h.entry
	h.cuts = records.CutsBetween(old.Plan, e.Plan)
	old.Plan, e.Plan = nil, nil
	h.old, h.entry = &old, &e
}

// hasNotedPlanOf reports whether this node is sure to have seen the change that gave a flight its plan.
func (s *Steps) hasNotedPlanOf(e *index.Entry) bool {
	if e.GivenBack {
		return e.Granted > s.afterCursor.Load()
	}
	return e.PlannedOn >= s.afterSeq.Load() // A commit comes after its basis.
}

// planned is how one change of a flight got its plan: whole, or by any cuts from the change before.
type planned struct {
	whole  *geo.Plan
	cuts   records.Cuts
	before link
}

// fillPlans gives each step of a page that has cuts its plan, and returns as many steps as then fit.
// A step that follows a missing one gets no plan.
func (k *Keeper) fillPlans(flight index.ID, page []*records.Step) ([]*records.Step, error) {
	if !slices.ContainsFunc(page, func(s *records.Step) bool { return s.Cuts != nil }) {
		return page, nil
	}
	changes, err := k.changesBehind(flight, page)
	if err != nil {
		return nil, err
	}
	size := 0
	for i, s := range page {
		if s.Cuts != nil {
			s.Plan = planAt(changes, linkTo(s))
			changes[linkTo(s)] = planned{whole: s.Plan}
		}
		if size += shownBytes(s); size >= records.PageBytes {
			return page[:i+1], nil
		}
	}
	return page, nil
}

// changesBehind returns the changes from which the plans of a page follow.
func (k *Keeper) changesBehind(flight index.ID, page []*records.Step) (map[link]planned, error) {
	changes, lastWhole := map[link]planned{}, link{}
	return changes, k.eachChange(flight, page[len(page)-1].Cursor, func(s *records.Step) {
		changes[linkTo(s)] = planned{s.Plan, s.Cuts, link{s.After, s.Follows}}
		// A flight may have had thousands of plans. Of those that were certified before the page, only the last is needed.
		if s.Plan != nil && !s.Unsure && s.Cursor < page[0].Cursor {
			if lastWhole.cursor < s.Cursor {
				delete(changes, lastWhole)
			}
			lastWhole = linkTo(s)
		}
	})
}

// planAt returns a flight's plan after one of its changes, or nil.
func planAt(changes map[link]planned, at link) *geo.Plan {
	var cuts []records.Cuts
	for ; changes[at].whole == nil; at = changes[at].before {
		if at == (link{}) {
			return nil
		}
		cuts = append(cuts, changes[at].cuts)
	}
	volumes := changes[at].whole.Volumes()
	for _, c := range cuts {
		c.Shorten(volumes)
	}
	plan, _ := geo.NewPlan(volumes) // The index has held this very plan.
	return plan
}
