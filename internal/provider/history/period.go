package history

// This file reads a period of history: who held an area during it, and what each provider flew.
// Each page is read once, in order, and adds its changes to the holdings that the page before left.

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

// walker goes through the pages of a period.
type walker struct {
	*History
	client.Coverage
	// staying has the holdings that were in force at end, when the last page that was read ended.
	staying map[uint64]holding
	end     int64
}

// walk visits each holding of each page, in the order of the pages, with its times cut to the period.
func (h *History) walk(ctx context.Context, from, until int64, visit func(holding)) (client.Coverage, error) {
	if from < h.oldest() {
		return client.Coverage{}, ErrTooOld
	}
	w := walker{History: h, Coverage: client.Coverage{From: timeOf(from), Until: timeOf(until), Gaps: []client.Gap{}, Proved: true}}
	covered := from
	for at := from; at < until; {
		l, pages, err := w.pagesAfter(at, until)
		if err != nil || ctx.Err() != nil {
			return client.Coverage{}, cmp.Or(err, ctx.Err())
		}
		if at = l.until; pages == nil {
			continue
		}
		if err := w.turnTo(pages); err != nil {
			h.warn(err)
			continue
		}
		w.noteGap(covered, l.from)
		covered = l.until
		for _, held := range w.staying {
			if held.from, held.until = max(held.from, from), min(held.until, until); held.from < held.until {
				visit(held)
			}
		}
	}
	w.noteGap(covered, until)
	w.Proved = w.Proved && covered > from
	return w.Coverage, nil
}

func (w *walker) noteGap(from, until int64) {
	if from < until {
		w.Gaps = append(w.Gaps, client.Gap{From: timeOf(from), Until: timeOf(until)})
	}
}

// pagesAfter finds the next page of the period, and reads it and any earlier ones that it needs. It returns
// no pages if it cannot, and a label that ends with the period if there is no such page.
func (w *walker) pagesAfter(at, until int64) (l label, pages []*page, _ error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	labels, err := w.readable()
	i := endingAfter(labels, at)
	if i == len(labels) || labels[i].from >= until {
		return label{until: until}, nil, err
	}
	chain := labels[i : i+1]
	if labels[i].alone || labels[i].from != w.end {
		chain, w.staying = chainTo(labels, i), map[uint64]holding{}
	}
	for _, link := range chain {
		p, err := w.shelfOf(link).read(link)
		if err != nil {
			w.warn(err)
			return labels[i], nil, nil
		}
		pages = append(pages, p)
	}
	return labels[i], pages, err
}

// turnTo makes staying the holdings of the last of some pages.
func (w *walker) turnTo(pages []*page) error {
	l, changed, err := holdingsOfLast(pages)
	if err != nil {
		return err
	}
	head, c := &pages[len(pages)-1].HistoryPage, w.config.Index.Charter()
	for cursor, held := range w.staying {
		held.from, held.until = head.From.UnixMicro(), head.Until.UnixMicro()
		if w.staying[cursor] = held; !held.stays || slices.Contains(l.Dropped, held.entry.Owner) {
			delete(w.staying, cursor)
		}
	}
	for _, held := range changed {
		w.staying[held.entry.Cursor] = held
	}
	w.end = head.Until.UnixMicro()
	w.Proved = w.Proved && len(signers(head, c)) >= c.Majority()
	w.Incomplete = slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.Incomplete, l.Dropped, head.Incomplete))))
	return nil
}

// During returns the versions that held an area while they were in force in a period, from the cursor first on, and
// the cursor at which to go on, or 0. The area must be as long as the period.
func (h *History) During(ctx context.Context, area *geo.Plan, first uint64) (_ *client.Period, next uint64, _ error) {
	found, past := map[uint64]holding{}, uint64(math.MaxUint64) // Cursors from past on are left for a later answer.
	from, until := area.Span()
	coverage, err := h.walk(ctx, from, until, func(held holding) {
		cursor := held.entry.Cursor
		if earlier, seen := found[cursor]; seen {
			held.from = earlier.from
		} else if cursor < first || cursor >= past || !Overlaps(area, held.entry.Plan) {
			return
		}
		if found[cursor] = held; len(found) > 2*answerVolumes {
			past = slices.Sorted(maps.Keys(found))[answerVolumes]
			maps.DeleteFunc(found, func(cursor uint64, _ holding) bool { return cursor >= past })
		}
	})
	if err != nil {
		return nil, 0, err
	}
	answer, volumes := &client.Period{Coverage: coverage, Holdings: []client.Holding{}}, 0
	for _, held := range slices.SortedFunc(maps.Values(found), byCursor) {
		if volumes >= answerVolumes {
			return answer, held.entry.Cursor, nil
		}
		if held.wasIn(area) {
			shown := held.public()
			answer.Holdings, volumes = append(answer.Holdings, shown), volumes+len(shown.Volumes)
		}
	}
	if past == math.MaxUint64 {
		return answer, 0, nil
	}
	return answer, past, nil
}

// wasIn is false for a version that was replaced or ended before its plan reached an area.
func (h holding) wasIn(area *geo.Plan) bool {
	v := area.Volume(0)
	v.Start, v.End = h.from, h.until
	meanwhile, err := geo.NewArea(v)
	return err != nil || Overlaps(meanwhile, h.entry.Plan)
}
