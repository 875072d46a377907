package provider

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
	reviewInterval = 100 * time.Millisecond
	// declaredInterval is the time between reviews of what was declared in custody.
	declaredInterval = 250 * time.Millisecond
	// undoneNewsFor is how long after its plan's end an undone flight is still news.
	undoneNewsFor = 3600 * second
)

type reviewer struct {
	stale staleFlights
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

// startReview reviews records until ctx ends and stop has been called.
func (p *Provider) startReview(ctx context.Context) (stop func()) {
	r := &p.reviewer
	r.begun = p.Lineage()
	stop = p.records.WatchTold(func(id index.ID) {
		r.noneTold.Store(false)
		r.stale.add(id)
	}, func() {
		ids, err := p.records.ToldAfter(index.ID{})
		r.noneTold.Store(len(ids) == 0 && err == nil)
		r.stale.addAll()
	})
	p.duties.Every(ctx, reviewInterval, func() { p.review(ctx) })
	p.duties.Every(ctx, sweepInterval, p.dropOldNews)
	p.duties.Every(ctx, declaredInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
		defer cancel()
		_ = p.reviewDeclared(ctx) // It is tried again.
	})
	return stop
}

func (p *Provider) review(ctx context.Context) {
	r := &p.reviewer
	if r.begun.ended() {
		r.begun = p.Lineage()
		r.stale.addAll()
	}
	ids, all := r.stale.take()
	err := p.reviewEach(ctx, ids)
	for after := (index.ID{}); all && err == nil; after = ids[len(ids)-1] {
		ids, err = p.records.ToldAfter(after)
		if len(ids) == 0 {
			break
		}
		err = p.reviewEach(ctx, ids)
	}
	switch {
	case err != nil:
		r.stale.addAll()
	case all:
		r.done.Store(new(r.begun))
	}
}

// reviewed reports whether every loss that the present lineage brought has been recorded.
func (p *Provider) reviewed() bool {
	done := p.reviewer.done.Load()
	return done != nil && !done.ended()
}

func (p *Provider) reviewEach(ctx context.Context, ids []index.ID) error {
	for _, id := range ids {
		stepCtx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
		told, err := p.checkTold(stepCtx, id)
		cancel()
		if err != nil {
			return err
		}
		if told != nil && told.Loss != records.NothingLost && p.isNews(told) {
			p.reviewer.flagged.Store(id, told)
			p.tracker.inbox.lookAt(id)
		} else if p.undoneNews(id) != nil {
			p.reviewer.flagged.Delete(id)
			p.tracker.inbox.lookAt(id)
		}
	}
	return nil
}

func (p *Provider) isNews(told *records.Told) bool {
	return p.index.Now() < told.Entry.Expires+undoneNewsFor
}

// undoneNews returns the record of a flight that is news for being undone, or nil.
func (p *Provider) undoneNews(id index.ID) *records.Told {
	value, _ := p.reviewer.flagged.Load(id)
	told, _ := value.(*records.Told)
	return told
}

// dropOldNews is silent, since an event without the flag would say that it had been lifted.
func (p *Provider) dropOldNews() {
	p.reviewer.proofs.dropClosed(p.index)
	p.reviewer.custodyProofs.dropClosed(p.index)
	for id, told := range p.reviewer.flagged.Range {
		if !p.isNews(told.(*records.Told)) {
			p.reviewer.flagged.Delete(id)
			p.News.Drop(id.(index.ID))
			p.tracker.inbox.lookAt(id.(index.ID))
		}
	}
}

// settler returns a duty that passes once over the records of what was told, and drops those
// whose flights are certified. It does nothing while the pool cannot certify. A record that it
// leaves is removed with its flight's archive.
func (p *Provider) settler() dutyStep {
	var after index.ID
	return func(ctx context.Context) (bool, error) {
		if !p.log.IsCertified(math.MaxUint64) {
			return false, nil
		}
		lineage := p.Lineage()
		ids, err := p.records.ToldAfter(after)
		if err != nil {
			return false, err
		}
		var txn book.Txn
		for _, after = range ids {
			told, err := p.settled(ctx, after)
			if err != nil {
				return false, err
			}
			if told != nil && !told.Drop(&txn) {
				break
			}
		}
		if lineage.ended() {
			return false, errIndexReplaced
		}
		if len(txn.Deletes) > 0 {
			err = p.book.Do(ctx, txn)
		}
		return len(ids) > 0, err
	}
}

// settled returns a flight's record if that can go.
func (p *Provider) settled(ctx context.Context, id index.ID) (*records.Told, error) {
	told, err := p.checkTold(ctx, id)
	if told == nil {
		return nil, err
	}
	e, err := p.inLineage(ctx, told)
	if e == nil || !descends(e, told.Entry) || isUndone(told, e) || !p.certified(e) {
		return nil, err
	}
	return told, nil
}
