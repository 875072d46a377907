package provider

// This file keeps the note of a raw entry's removal from answering for a later entry with its id, even if the
// node that made that entry did not yet have the note. Each node sees such entries come in the index, and marks the notes when it can.

import (
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

// newRaw is an index.Observer. It holds the provider's new raw entries, up to maxQueued, until the book has been looked at for each.
type newRaw struct {
	provider string

	mu sync.Mutex
	// made has the cursor at which each id was last given an entry.
	made map[index.ID]uint64
}

// Changed implements index.Observer.
func (n *newRaw) Changed(c index.Change) {
	if c.Old != nil || c.New == nil || c.New.Source != index.FromRaw || c.New.Owner != n.provider {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.made) < maxQueued {
		n.made[c.New.ID] = c.New.Cursor
	}
}

// Reset implements index.Observer.
func (n *newRaw) Reset(at index.Position) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.made, func(_ index.ID, cursor uint64) bool { return cursor > at.Cursor })
}

// followRaw marks outdated notes, until ctx ends and stop has been called.
func (p *Provider) followRaw(ctx context.Context) (stop func()) {
	n := &p.newRaw
	n.provider, n.made = p.id, map[index.ID]uint64{}
	p.duties.Every(ctx, archiveInterval, func() {
		n.mu.Lock()
		made := maps.Clone(n.made)
		n.mu.Unlock()
		ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
		defer cancel()
		if len(made) == 0 || p.book.Barrier(ctx) != nil {
			return
		}
		for id, cursor := range made {
			if txn, noted := p.records.OutdateRemoval(id, cursor); noted {
				if err := p.book.Do(ctx, txn); err != nil && !errors.Is(err, book.ErrCondition) {
					return
				}
			}
			n.mu.Lock()
			if n.made[id] == cursor {
				delete(n.made, id)
			}
			n.mu.Unlock()
		}
	})
	return p.index.Observe(n)
}

// removed returns the note of a raw entry's removal, or nil. It is Ended if the id has been used since.
func (p *Provider) removed(id index.ID) *index.Entry {
	p.newRaw.mu.Lock()
	made := p.newRaw.made[id] // This comes first, since the duty drops it once it has marked the note.
	p.newRaw.mu.Unlock()
	e, _ := p.records.Removed(id)
	if e != nil && e.Cursor < made {
		e.State = index.Ended
	}
	return e
}
