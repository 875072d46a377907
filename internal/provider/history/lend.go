package history

// This file lets a node take the drafts that it lacks from a sibling.
//
// A draft counts only in the lineage that cut it. So the node names the last draft that it has cut itself, with the hash
// of all changes up to there. A sibling that has cut that very draft has cut its earlier ones on the same side of any fork.

import (
	"crypto/sha256"
	"errors"
	"slices"
)

// anchor names a draft, and what led to it. It follows a question that wants a draft.
type anchor struct {
	Cursor, Lineage uint64
	Sum             [sha256.Size]byte
}

// anchor needs History.mu, unless the draft is known to be saved.
func (d *draft) anchor() anchor { return anchor{d.Cursor, d.Lineage, d.Sum} }

// draftFrom returns the first draft that starts at or after a time, among those that this node cut before an anchor, or nil.
func (h *History) draftFrom(from int64, before anchor) (*page, label) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	list := h.drafts.all()
	for _, d := range list[:max(0, slices.IndexFunc(list, func(d *draft) bool { return d.anchor() == before }))] {
		if l, unsaved := parseLabel(d.Name); unsaved == nil && l.from >= from {
			if p, err := h.unsigned.read(l); err == nil && sha256.Sum256(statement(&p.HistoryPage)) == d.Sum {
				return p, l
			}
		}
	}
	return nil, label{}
}

// borrowDrafts asks a sibling for what lies between this node's pages and drafts.
func (x exchange) borrowDrafts() error {
	if x.origin != fromSibling || x.config.Index.PoolVersion() < moreQuestionsVersion {
		return nil
	}
	x.mu.RLock()
	labels, err := x.readable()
	saved := slices.DeleteFunc(x.drafts.all(), func(d *draft) bool { return d.Name == "" })
	x.mu.RUnlock()
	if err != nil || len(saved) == 0 {
		return err
	}
	from := x.oldest()
	for _, l := range labels {
		for l.draft && from < l.from && err == nil {
			from, err = x.borrow(from, l.from, saved[len(saved)-1])
		}
		from = l.until
	}
	return err
}

// borrow takes the sibling's first draft that lies in a period, and returns where to go on.
func (x exchange) borrow(from, end int64, own *draft) (next int64, err error) {
	p, err := x.ask(question{from, wantDraft}, own.anchor())
	if p == nil {
		return end, err
	}
	if err := errors.Join(x.readBody(p), p.readRest(x.in)); err != nil || p.Until.UnixMicro() > end {
		return end, err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if !x.drafts.has(own) { // The index has been replaced.
		return end, nil
	}
	if err := x.unsigned.put(p, false); err != nil {
		return end, err
	}
	lent := &draft{Cursor: own.Cursor, Lineage: own.Lineage, Name: p.label(false).String(), Sum: sha256.Sum256(statement(&p.HistoryPage))}
	x.drafts.edit(func(list []*draft) []*draft {
		if !slices.Contains(list, own) {
			return list
		}
		return slices.Insert(list, slices.IndexFunc(list, func(d *draft) bool { return d == own || d.Name > lent.Name }), lent)
	})
	return p.Until.UnixMicro(), nil
}
