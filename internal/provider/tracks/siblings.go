package tracks

// This file keeps crashes in turn from losing reports.
//
// A node that restarts lacks what its siblings hold in memory, and once each has crashed no node has that. So a node that
// starts asks through the book, and every node then saves all that it holds. A report is then in the book, or has come since.

import (
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
)

const (
	// askKey never has a record. A node asks by deleting it, which every watcher hears.
	askKey = "k1s"
	// haste is the time between tries. It is far less than a restart takes, since the next node may be about to crash.
	haste = 50 * time.Millisecond
)

// persist calls try until that succeeds, or ctx ends.
func persist(ctx context.Context, try func(context.Context) bool) {
	for ctx.Err() == nil {
		step, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
		done := try(step)
		cancel()
		if done {
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(haste):
		}
	}
}

// ask waits until this node hears reports, so that none falls between the siblings' copies and its own buffers.
func (k *Keeper) ask(ctx context.Context) (done bool) {
	if k.config.Logs.Writable() != nil || k.book.Barrier(ctx) != nil {
		return false
	}
	if !k.keepsTracks() {
		return true
	}
	return k.mayWrite() && k.book.Do(ctx, book.Txn{Deletes: []string{askKey}}) == nil
}

// answer saves all that the node holds whenever it is asked, until ctx ends. A book that is replaced may have skipped an ask, so that counts too.
func (k *Keeper) answer(ctx context.Context) {
	asked := make(chan struct{}, 1)
	defer k.book.Watch(askKey, func(book.Event) {
		select {
		case asked <- struct{}{}:
		default:
		}
	})()
	for {
		select {
		case <-ctx.Done():
			return
		case <-asked:
		}
		copied := false
		persist(ctx, func(ctx context.Context) bool {
			if !k.beginSaving(ctx) {
				return false
			}
			defer k.endSaving()
			if !copied {
				k.copyBuffers()
				copied = true
			}
			return len(k.unsaved) == 0 || k.mayWrite() && k.savePieces(ctx, false) == nil
		})
	}
}

// copyBuffers makes pieces of all reports, and has no piece wait for the leader.
//
// The buffers stay as they are, so that all nodes still cut the same pieces. A reader lets those stand for the copies.
func (k *Keeper) copyBuffers() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i := range k.shards {
		var copies []batch
		s := &k.shards[i]
		s.mu.Lock()
		for name, b := range s.buffers {
			before := slices.DeleteFunc(slices.Clone(b.reports), func(p point) bool { return p.ms >= b.cutMS })
			after := slices.DeleteFunc(slices.Clone(b.reports), func(p point) bool { return p.ms < b.cutMS })
			copies = append(copies, batch{name.flight, before, b.crowded}, batch{name.flight, after, b.crowded})
		}
		s.mu.Unlock()
		k.queue(copies)
	}
	for i := range k.unsaved {
		k.unsaved[i].turn = k.turn - leaderTurns
	}
}
