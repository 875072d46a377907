package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

// answerVolumes is about the most volumes in one answer.
const answerVolumes = 10_000

// The reasons for which a time has no answer.
var (
	ErrTooRecent = errors.New("history has a time only once its minute is over; a query shows the present")
	ErrTooOld    = errors.New("that time is before this provider's retention period")
	ErrMissing   = errors.New("this node has no record of that time: the pool kept no history then, or the node has yet to fetch it from a peer")
)

// At returns who held an area at a time, from the holding numbered first on, and the number
// at which to go on, or 0. The area must be as long as that one microsecond.
func (h *History) At(ctx context.Context, at int64, area *geo.Plan, first int64) (answer *client.History, next int64, err error) {
	pages, err := h.pagesFor(ctx, at)
	if err != nil {
		return nil, 0, err
	}
	all, err := holdingsOf(pages)
	if err != nil {
		return nil, 0, err
	}
	head, t := pages[len(pages)-1].HistoryPage, treeOf(all)
	if !bytes.Equal(t.root(), head.Root) {
		return nil, 0, fmt.Errorf("%w: its hour's pages do not add up to what was signed", ErrMissing)
	}
	c := h.config.Index.Charter()
	answer = &client.History{At: timeOf(at), Holdings: []client.Holding{}, Proof: head, Proved: len(signers(&head, c)) >= c.Majority()}
	volumes := 0
	for leaf := first; leaf < int64(len(all)); leaf++ {
		held := all[leaf]
		if at < held.from || held.until <= at || !overlaps(area, held.entry.Plan) {
			continue
		}
		if volumes >= answerVolumes {
			return answer, leaf, nil
		}
		shown := held.public()
		shown.Leaf, shown.Path = leaf, t.path(leaf)
		answer.Holdings, volumes = append(answer.Holdings, shown), volumes+len(shown.Volumes)
	}
	return answer, 0, nil
}

func overlaps(area, plan *geo.Plan) bool {
	for i := range plan.Len() {
		if geo.Overlap(area, 0, plan, i) {
			return true
		}
	}
	return false
}

// pagesFor returns the page that has a time, after those that it follows on from.
func (h *History) pagesFor(ctx context.Context, at int64) (pages []*page, err error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	labels, err := h.list()
	if err != nil {
		return nil, err
	}
	i := endingAfter(labels, at)
	switch {
	case at < h.oldest():
		return nil, ErrTooOld
	case i == len(labels) && at > h.config.Index.Now()-(time.Minute+askAtMost).Microseconds():
		return nil, ErrTooRecent
	case i == len(labels) || labels[i].from > at:
		return nil, ErrMissing
	}
	for ; ctx.Err() == nil; i-- {
		p, err := h.shelf.read(labels[i])
		if err != nil {
			h.warn(err)
			return nil, ErrMissing
		}
		pages = append(pages, p)
		if p.Whole {
			slices.Reverse(pages)
			return pages, nil
		}
		if i == 0 || labels[i-1].until != labels[i].from {
			return nil, ErrMissing
		}
	}
	return nil, ctx.Err()
}
