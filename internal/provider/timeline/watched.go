package timeline

// This file finds the changes that none of a provider's nodes has looked at. A flag may have come and gone in them.
//
// A node that catches up from a snapshot cannot know whether a sibling saw what it skips. So each node
// says in the book how far it has saved the steps that it has seen, unless a sibling has said that already.

import (
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
)

const watchedVersion = 5

// watchSaver returns the duty that says how far this node has watched.
func (k *Keeper) watchSaver(ctx context.Context) func() {
	var due records.Span
	var resets uint64
	turns := 0
	return func() {
		if due == (records.Span{}) || resets != k.steps.resets.Load() {
			resets, turns = k.steps.resets.Load(), 0
			due = records.Span{After: k.steps.afterCursor.Load(), Through: k.steps.noted.Load()}
		}
		turns++
		spans, err := k.records.Watched()
		covers := func(s records.Span) bool { return s.After <= due.After && due.Through <= s.Through }
		switch {
		case err != nil, k.book.PoolVersion() < watchedVersion, slices.ContainsFunc(spans, covers):
			due = records.Span{}
		case !k.book.IsLeader() && turns < leaderTurns:
		case k.hasSaved(ctx, due.Through) && resets == k.steps.resets.Load():
			if k.saveSteps(ctx, book.Txn{Puts: []book.Put{due.Watched()}}) == nil {
				due = records.Span{}
			}
		}
	}
}

// hasSaved reports whether the book has every step that this node will note, up to a cursor.
func (k *Keeper) hasSaved(ctx context.Context, through uint64) bool {
	k.look(ctx)
	return k.flights.IsCertified(through) && len(k.steps.matching(func(h *heldStep) bool { return h.cursor() <= through })) == 0
}

// unwatched returns the cursors after which some changes were watched by no node.
// A node that has just caught up first gives its siblings a moment to say what they have seen.
func (k *Keeper) unwatched(ctx context.Context) (gaps []uint64, err error) {
	for ; ctx.Err() == nil; attempts.Pause(ctx, timelineInterval/5) {
		spans, err := k.records.Watched()
		if err != nil {
			return nil, fail.Unavailable(fail.TheBook, err)
		}
		gaps = nil
		for _, s := range spans {
			if s.Through < k.steps.afterCursor.Load() {
				gaps = append(gaps, s.Through)
			}
		}
		if len(gaps) == 0 || time.Since(*k.steps.resetAt.Load()) > 3*time.Second {
			return gaps, nil
		}
	}
	return nil, fail.Explain(attempts.ErrTooLate)
}
