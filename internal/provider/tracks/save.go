package tracks

// This file moves pieces into the book. Its leader writes its own at once. Any other node looks
// some seconds later, and writes those that the book lacks, as when the leader has died or has missed a report.

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	turnInterval = time.Second
	// leaderTurns is how long another node waits for the leader.
	leaderTurns = 5
	// maxUnsavedBytes holds a large provider's pieces for about ten minutes.
	maxUnsavedBytes = 64 << 20
	// sealedBytes is what a sealed piece takes in memory beside its value.
	sealedBytes = 128
	// batchBytes keeps a clearance from waiting long behind one transaction.
	batchBytes = 32 << 10
)

// batch is the reports for one piece.
type batch struct {
	flight  index.ID
	reports []point
	crowded bool
}

type sealed struct {
	book.Put
	flight  index.ID
	firstMS int64
	// turn is the one from which it has waited for the leader.
	turn int
}

// Start saves pieces until ctx ends.
func (k *Keeper) Start(ctx context.Context, duties *attempts.Duties) {
	context.AfterFunc(ctx, k.book.Watch(canaryKey, func(book.Event) { k.missed.Store(true) }))
	k.listen()
	duties.Every(ctx, turnInterval, func() { k.save(ctx, false) })
	duties.Go(func() { k.answer(ctx) })
	duties.Go(func() { persist(ctx, k.ask) })
	k.courier.start(ctx, duties)
}

// Flush saves all that the node has heard, as it stops.
func (k *Keeper) Flush(ctx context.Context) {
	k.courier.flush()
	k.save(ctx, true)
}

// keepsTracks goes by the pool too, since a book can stay behind that for days. A sibling that lacks the version then only stores the records.
func (k *Keeper) keepsTracks() bool {
	return max(k.book.PoolVersion(), k.config.Proposer.Index.PoolVersion()) >= firstVersion
}

func (k *Keeper) mayWrite() bool {
	return k.keepsTracks() && k.book.Available() == nil && k.config.BookIsOpen()
}

// beginSaving waits for any other turn of saving. It returns false if ctx ends first.
func (k *Keeper) beginSaving(ctx context.Context) bool {
	select {
	case k.saving <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (k *Keeper) endSaving() { <-k.saving }

func (k *Keeper) save(ctx context.Context, all bool) {
	if !k.beginSaving(ctx) {
		return
	}
	defer k.endSaving()
	ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
	defer cancel()
	k.listen()
	now := k.config.Proposer.Time() / 1000
	openMS := k.sealDue(all)
	if !k.keepsTracks() {
		k.drop(len(k.unsaved))
	}
	if !k.mayWrite() || k.savePieces(ctx, all || k.book.IsLeader()) != nil {
		return
	}
	savedMS := min(openMS, now-index.MaxReportAge/1000) // A report may yet come that is dated so long ago.
	if all {
		savedMS = min(openMS, now) // That report will come to another node, or to none.
	}
	for _, s := range k.unsaved {
		savedMS = min(savedMS, s.firstMS)
	}
	k.saveListened(ctx, savedMS, all)
}

// sealDue returns the earliest date that is left in any buffer.
func (k *Keeper) sealDue(all bool) (openMS int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.turn++
	openMS = math.MaxInt64
	var taken []batch
	for i := range k.shards {
		s := &k.shards[i]
		s.mu.Lock()
		for name, b := range s.buffers {
			if reports, crowded := b.take(name.flight, all); len(reports) > 0 {
				taken = append(taken, batch{name.flight, reports, crowded})
			}
			if len(b.reports) == 0 {
				delete(s.buffers, name)
			} else {
				openMS = min(openMS, b.earliestMS)
			}
		}
		s.mu.Unlock()
	}
	k.queue(taken)
	return openMS
}

// queue seals batches, and adds them to unsaved. The caller holds mu.
func (k *Keeper) queue(batches []batch) {
	for _, d := range batches {
		if len(d.reports) == 0 {
			continue
		}
		if k.unsavedBytes > maxUnsavedBytes {
			k.missed.Store(true)
			break
		}
		put, firstMS := seal(d.flight, d.reports, d.crowded)
		k.unsaved, k.unsavedBytes = append(k.unsaved, sealed{put, d.flight, firstMS, k.turn}), k.unsavedBytes+sealedBytes+len(put.Value)
	}
}

// savePieces reads unsaved with no lock, since only a turn of saving changes that.
func (k *Keeper) savePieces(ctx context.Context, atOnce bool) error {
	for {
		var txn book.Txn
		count, size := 0, 0
		for _, s := range k.unsaved {
			if !atOnce && k.turn-s.turn < leaderTurns || size > batchBytes || len(txn.Puts) == records.BatchRecords {
				break
			}
			count++
			if !atOnce {
				if _, saved, _ := k.book.Get(s.Key); saved {
					continue
				}
			}
			txn.Puts, size = append(txn.Puts, s.Put), size+len(s.Key)+len(s.Value)
		}
		if count == 0 {
			return nil
		}
		if len(txn.Puts) > 0 {
			if err := k.book.Do(ctx, txn); err != nil {
				return err
			}
		}
		k.drop(count)
	}
}

func (k *Keeper) drop(oldest int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.unsaved[:oldest] {
		k.unsavedBytes -= sealedBytes + len(s.Value)
	}
	k.unsaved = slices.Delete(k.unsaved, 0, oldest)
}

// Expire drops the tracks from before a time, an hour at once. What says that they were heard goes before them.
func (k *Keeper) Expire(ctx context.Context, before int64) error {
	const hourMS = 60 * 60_000
	ms := before / 1000 / hourMS * hourMS
	old := []book.Range{
		{Start: listenedPrefix, End: listenedKey(ms)},
		{Start: piecePrefix, End: slotKey((ms - maxListenedMS - pieceSpanMS) / slotMS)},
	}
	var txn book.Txn
	for _, r := range old {
		if err := k.book.Scan(r, func(string, []byte) bool { txn.DeleteRanges = append(txn.DeleteRanges, r); return false }); err != nil {
			return err
		}
	}
	if len(txn.DeleteRanges) == 0 {
		return nil
	}
	return k.book.Do(ctx, txn)
}
