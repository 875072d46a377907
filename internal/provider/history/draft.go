package history

// This file holds the pages that a node has cut and not yet signed.
//
// A bare majority's log can be undone, so a page is signed only once the command that ended it is
// certified. Until then it is a draft: it is on disk, and answers this node's callers as unproved, but
// no rival is sent it. A draft's file counts only while the index's present lineage lists it.

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/airpact/airpact/client"
)

// draft is a page that waits to be signed.
type draft struct {
	// Cursor is the index's at the page's end, and Lineage its hash of the changes up to there.
	Cursor, Lineage uint64
	// Name is its file's, or empty until it is saved, and Sum the hash of its statement. History.mu guards both.
	Name string
	Sum  [sha256.Size]byte
	// minute is what it is made from, until then. drafts.saving guards it.
	minute *minute
}

// drafts are those of the present lineage, in the order in which they were cut.
type drafts struct {
	saving sync.Mutex

	mu   sync.Mutex
	list []*draft
}

func (ds *drafts) edit(change func([]*draft) []*draft) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.list = change(ds.list)
}

func (ds *drafts) add(d *draft) { ds.edit(func(list []*draft) []*draft { return append(list, d) }) }

// drop reports whether d was listed.
func (ds *drafts) drop(d *draft) (listed bool) {
	ds.edit(func(list []*draft) []*draft {
		listed = slices.Contains(list, d)
		return slices.DeleteFunc(list, func(other *draft) bool { return other == d })
	})
	return listed
}

func (ds *drafts) all() []*draft {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return slices.Clone(ds.list)
}

func (ds *drafts) has(d *draft) bool {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return slices.Contains(ds.list, d)
}

// saveDrafts writes those that have no file yet.
func (h *History) saveDrafts(list []*draft) {
	h.drafts.saving.Lock()
	defer h.drafts.saving.Unlock()
	for _, d := range list {
		if d.minute == nil || !h.drafts.has(d) {
			continue
		}
		p := d.minute.page(h.config.Index.Charter().Pool, !h.mayLeanAt(d.minute.from))
		d.minute = nil
		h.mu.Lock()
		err := h.unsigned.put(p, false)
		if err == nil {
			d.Name, d.Sum = p.label(false).String(), sha256.Sum256(statement(&p.HistoryPage))
		} else {
			h.drafts.drop(d)
		}
		h.mu.Unlock()
		h.warn(err)
	}
}

// signDrafts moves those that are certified to the shelf.
func (h *History) signDrafts(ctx context.Context, isCertified func(cursor uint64) bool) {
	for _, d := range h.drafts.all() {
		// A reading of the clock has no cursor, so a later change, or the whole log, must be certified.
		// A cursor means something only in its own lineage, so that is checked afterwards.
		if ctx.Err() != nil || !isCertified(d.Cursor+1) || !h.drafts.has(d) {
			return
		}
		h.mu.RLock()
		l, unsaved := parseLabel(d.Name)
		h.mu.RUnlock()
		if unsaved != nil {
			return
		}
		h.warn(h.sign(d, l))
		h.drafts.drop(d)
		h.cutter.askSoon()
	}
}

func (h *History) sign(d *draft, l label) error {
	p, err := h.unsigned.head(l)
	if errors.Is(err, os.ErrNotExist) || err == nil && sha256.Sum256(statement(&p.HistoryPage)) != d.Sum {
		return nil // It was signed before a restart, or has been pruned or replaced.
	} else if err != nil {
		return err
	}
	p.Signatures = []client.Signature{h.signature(p)}
	if err := h.keep(p, cutHere); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.unsigned.remove(l)
}

// readable lists the signed pages, and the drafts for times that those lack. It needs mu.
func (h *History) readable() ([]label, error) {
	labels, err := h.signed()
	list := h.drafts.all()
	if len(list) > 0 {
		labels = slices.Clone(labels)
	}
	for _, d := range list {
		if l, unsaved := parseLabel(d.Name); unsaved == nil && !l.misdated(*h.setBacks.Load()) && len(overlapping(labels, l)) == 0 {
			l.draft = true
			labels = slices.Insert(labels, startingAt(labels, l.from), l)
		}
	}
	return labels, err
}
