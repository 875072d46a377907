package undone

// This file looks for undone flights without waiting for their operators to ask, and
// drops the records of what was told once that is certified.
//
// Every node reviews a record when it changes, and all of them when its index has been
// rebuilt or it starts. Only the flights that are flagged are kept in memory.

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	oldNewsInterval = 10 * time.Second
	reviewInterval  = 100 * time.Millisecond
	// declaredInterval is the time between reviews of what was declared in custody.
	declaredInterval = 250 * time.Millisecond
	// undoneNewsFor is how long after its plan's end an undone flight is still news.
	undoneNewsFor = int64(time.Hour / time.Microsecond)
)

type reviewer struct {
	stale records.Stale
	// noneTold is set only while the local book has no record of what was told. It spares every write a read of the book.
	noneTold atomic.Bool
	// begun and done name the lineages in which a review of all records was last begun and finished.
	begun Lineage
	done  atomic.Pointer[Lineage]
	// flagged holds the *records.Told of each flight that is news for being undone, by its id.
	flagged sync.Map
	// proofs are of the declarations of this provider's operators, and custodyProofs of its own as custodian.
	proofs, custodyProofs branchProofs
}

// Start reviews records until ctx ends and stop has been called.
func (k *Keeper) Start(ctx context.Context, duties *attempts.Duties) (stop func()) {
	r := &k.reviewer
	r.begun = k.Lineage()
	stop = k.records.WatchTold(func(id index.ID) {
		r.noneTold.Store(false)
		r.stale.Add(id)
	}, func() {
		ids, err := k.records.ToldAfter(index.ID{})
		r.noneTold.Store(len(ids) == 0 && err == nil)
		r.stale.AddAll()
	})
	duties.Every(ctx, reviewInterval, func() { k.review(ctx) })
	duties.Every(ctx, oldNewsInterval, k.dropOldNews)
	duties.Every(ctx, declaredInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
		defer cancel()
		_ = k.ReviewDeclared(ctx) // It is tried again.
	})
	return stop
}

func (k *Keeper) review(ctx context.Context) {
	r := &k.reviewer
	if r.begun.Ended() {
		r.begun = k.Lineage()
		r.stale.AddAll()
	}
	ids, all := r.stale.Take()
	err := k.reviewEach(ctx, ids)
	for after := (index.ID{}); all && err == nil; after = ids[len(ids)-1] {
		ids, err = k.records.ToldAfter(after)
		if len(ids) == 0 {
			break
		}
		err = k.reviewEach(ctx, ids)
	}
	switch {
	case err != nil:
		r.stale.AddAll()
	case all:
		r.done.Store(new(r.begun))
	}
}

// Reviewed reports whether every loss that the present lineage brought has been recorded.
func (k *Keeper) Reviewed() bool {
	done := k.reviewer.done.Load()
	return done != nil && !done.Ended()
}

func (k *Keeper) reviewEach(ctx context.Context, ids []index.ID) error {
	for _, id := range ids {
		stepCtx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
		told, err := k.checkTold(stepCtx, id)
		cancel()
		if err != nil {
			return err
		}
		if told != nil && told.Loss != records.NothingLost && k.isNews(told) {
			k.reviewer.flagged.Store(id, told)
			k.provider.LookAt(id)
		} else if k.News(id) != nil {
			k.reviewer.flagged.Delete(id)
			k.provider.LookAt(id)
		}
	}
	return nil
}

func (k *Keeper) isNews(told *records.Told) bool {
	return k.index.Now() < told.Entry.Expires+undoneNewsFor
}

// News returns the record of a flight that is news for being undone, or nil.
func (k *Keeper) News(id index.ID) *records.Told {
	value, _ := k.reviewer.flagged.Load(id)
	told, _ := value.(*records.Told)
	return told
}

// dropOldNews is silent, since an event without the flag would say that it had been lifted.
func (k *Keeper) dropOldNews() {
	k.reviewer.proofs.dropClosed(k.index)
	k.reviewer.custodyProofs.dropClosed(k.index)
	for id, told := range k.reviewer.flagged.Range {
		if !k.isNews(told.(*records.Told)) {
			k.reviewer.flagged.Delete(id)
			k.provider.DropNews(id.(index.ID))
			k.provider.LookAt(id.(index.ID))
		}
	}
}

// Settler returns a duty that passes once over the records of what was told, and drops those
// whose flights are certified. It does nothing while the pool cannot certify. A record that it
// leaves is removed with its flight's archive.
func (k *Keeper) Settler() attempts.Step {
	var after index.ID
	return func(ctx context.Context) (bool, error) {
		if !k.log.IsCertified(math.MaxUint64) {
			return false, nil
		}
		lineage := k.Lineage()
		ids, err := k.records.ToldAfter(after)
		if err != nil {
			return false, err
		}
		var txn book.Txn
		for _, after = range ids {
			told, err := k.settled(ctx, after)
			if err != nil {
				return false, err
			}
			if told != nil && !told.Drop(&txn) {
				break
			}
		}
		if lineage.Ended() {
			return false, ErrIndexReplaced
		}
		if len(txn.Deletes) > 0 && k.isAllCertified() { // A take-off may have been recorded since this step began.
			err = k.book.Do(ctx, txn)
		}
		return len(ids) > 0, err
	}
}

// settled returns a flight's record if that can go.
func (k *Keeper) settled(ctx context.Context, id index.ID) (*records.Told, error) {
	told, err := k.checkTold(ctx, id)
	if told == nil {
		return nil, err
	}
	e, err := k.InLineage(ctx, told)
	if e == nil || !Descends(e, told.Entry) || IsUndone(told, e) || !k.IsCertified(e) {
		return nil, err
	}
	return told, nil
}

// Flagged returns the flights that are news for being undone.
func (k *Keeper) Flagged() (ids []index.ID) {
	for id := range k.reviewer.flagged.Range {
		ids = append(ids, id.(index.ID))
	}
	return ids
}
