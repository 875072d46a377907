package provider

// This file runs the background duties, and holds those that keep the book in step with the index.
//
// A closed flight passes through three of them. archive copies its tombstone into the book,
// and moves the watermark past it. Some seconds later, forget lets the index drop the tombstone. expire
// removes its records once the retention period is over. Meanwhile the sweep deletes each
// draft that can never count. Only the book's leader does these four.

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/undone"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	readingInterval  = 250 * time.Millisecond
	closingsInterval = 100 * time.Millisecond
	archiveInterval  = time.Second
	sweepInterval    = 10 * time.Second
	// tombstonePatience is how long a tombstone waits to be certified. The index must not
	// fill with them while the pool runs on a bare majority, so it is then archived early.
	tombstonePatience = 60 * second
	// draftPatience is for how many commands the draft of a refused flight waits for the pool to certify, which it may never do.
	draftPatience = 1 << 19
)

func (p *Provider) startUpkeep(ctx context.Context, tombstoneGrace time.Duration) {
	p.index.OnSurveyed(p.sendSurveyed)
	watch := newStopwatch()
	p.duties.Every(ctx, readingInterval, func() { p.sendReading(watch) })
	p.Reports.Start(ctx, &p.duties)
	p.Timelines.Start(ctx, &p.duties)
	p.Tracks.Start(ctx, &p.duties)
	p.Conformity.Start(ctx, &p.duties)
	forget := p.forgetter(tombstoneGrace)
	p.duties.Every(ctx, archiveInterval, func() { p.lead(ctx, forget, p.archive) })
	p.duties.Every(ctx, archiveInterval, func() { p.closings.dropArchived(p.records) })
	reseal := p.seals.Duty()
	p.duties.Every(ctx, archiveInterval, func() { p.lead(ctx, reseal) })
	recordClosings := closingsRecorder(p)
	p.duties.Every(ctx, closingsInterval, func() { p.lead(ctx, recordClosings) })
	reviewRaw := p.Undone.RawReviewer()
	p.duties.Every(ctx, sweepInterval, func() { p.lead(ctx, reviewRaw) })
	expire := p.expirer()
	p.duties.Every(ctx, sweepInterval, func() { p.lead(ctx, p.Undone.Settler(), p.sweeper(), expire) })
}

// lead runs each duty to its end, while this node leads the book. One that fails
// waits for its next turn. None runs on a book that is new or closed, since it would judge by records that a restore has yet to bring.
func (p *Provider) lead(ctx context.Context, duties ...attempts.Step) {
	for _, duty := range duties {
		for more := true; more && ctx.Err() == nil && p.mayLead(); {
			stepCtx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
			left, err := duty(stepCtx)
			cancel()
			if errors.Is(err, records.ErrDamaged) || errors.Is(err, book.ErrInvalid) {
				p.logger.Error("upkeep of flight records is stuck", "error", err)
			}
			more = left && err == nil
		}
	}
}

func (p *Provider) mayLead() bool {
	return p.book.IsLeader() && p.PoolReady() == nil && p.Access.BookIsOpen()
}

// archive copies tombstones into the book.
func (p *Provider) archive(ctx context.Context) (bool, error) {
	lineage, forgotten := p.Undone.Lineage(), p.index.Forgotten(p.id)
	watermark, err := p.records.Watermark()
	if err != nil {
		return false, err
	}
	if watermark < forgotten {
		return true, p.catchUpWatermark(ctx, lineage, forgotten)
	}
	tombstones := p.index.Tombstones(p.id, watermark, index.MaxForget)
	now := p.index.Present()
	if i := slices.IndexFunc(tombstones, func(e *index.Entry) bool { return !p.Undone.IsCertified(e) && now < e.StateSince+tombstonePatience }); i >= 0 {
		tombstones = tombstones[:i]
	}
	if len(tombstones) == 0 {
		return false, nil
	}
	txn := records.Archive(watermark, tombstones, now)
	if last := tombstones[len(tombstones)-1]; !p.Undone.IsCertified(last) {
		early, err := p.records.Early()
		if err != nil {
			return false, err
		}
		txn.Puts = append(txn.Puts, records.NoteEarly(max(early, last.Cursor)))
	}
	if lineage.Ended() {
		return false, undone.ErrIndexReplaced
	}
	// Under steady load there is always a new tombstone, so a few wait for the next turn.
	return len(tombstones) > records.BatchRecords, p.book.Do(ctx, txn)
}

// catchUpWatermark deals with an archive that lacks tombstones which the index has forgotten. If
// a barrier does not mend that, the book has lost writes, as when it is restored from a backup.
// The watermark is then moved up, or else every new flight would be answered Behind for ever.
func (p *Provider) catchUpWatermark(ctx context.Context, lineage undone.Lineage, forgotten uint64) error {
	if err := p.book.Barrier(ctx); err != nil {
		return err
	}
	watermark, err := p.records.Watermark()
	if err != nil || watermark >= forgotten {
		return err
	}
	if found, err := p.closings.rescue(ctx, p, lineage, watermark, forgotten); found || err != nil {
		return err
	}
	if err := p.flights.NoteSpent(ctx, p.Access.RetentionUS()); err != nil {
		return err
	}
	p.logger.Warn("the book has lost the records of some closed flights", "mark", watermark, "forgotten", forgotten)
	notes, err := p.Conformity.NoteLoss()
	if err != nil {
		return err
	}
	move := records.MoveWatermark(watermark, forgotten)
	move.Puts = append(move.Puts, notes...)
	return p.book.Do(ctx, move)
}

// forgetter returns a duty that drops the tombstones which were archived at least a grace ago.
//
// A filing reads the watermark in its node's copy of the book, waits for its draft to be synced, and only then
// proposes. If the index has meanwhile forgotten any flight past that watermark, the filing must start again.
// On a slow disk it would lose that race every time. So the index forgets only what every filing that is under way has seen.
func (p *Provider) forgetter(grace time.Duration) attempts.Step {
	type reading struct {
		watermark uint64
		at        time.Time
	}
	var readings []reading // oldest first
	return func(ctx context.Context) (bool, error) {
		watermark, err := p.records.Watermark()
		if err != nil {
			return false, err
		}
		readings = append(readings, reading{watermark, time.Now()})
		for len(readings) > 1 && time.Since(readings[1].at) >= grace {
			readings = readings[1:]
		}
		if time.Since(readings[0].at) < grace {
			return false, nil
		}
		return p.forget(ctx, watermark, min(watermark, readings[0].watermark))
	}
}

// forget drops the archived tombstones whose cursors are at most limit.
func (p *Provider) forget(ctx context.Context, watermark, limit uint64) (bool, error) {
	early, err := p.records.Early()
	if err != nil {
		return false, err
	}
	var through uint64
	for _, e := range p.index.Tombstones(p.id, 0, index.MaxForget) {
		if e.Cursor > limit {
			break
		}
		// The watermark may be from another lineage, after an undo or a loss, so the archive itself must show it.
		closed, err := p.records.Archived(e.ID)
		if err != nil || e.Cursor <= early && !p.Undone.Reviewed() {
			return false, err
		}
		if closed == nil || closed.Cursor != e.Cursor || closed.Token != e.Token || closed.State != e.State {
			return false, p.book.Do(ctx, records.MoveWatermark(watermark, e.Cursor-1))
		}
		through = e.Cursor
	}
	if through == 0 {
		return false, nil
	}
	v, err := p.Writes.Order(ctx, writes.CallOf(ctx), replica.Ordinary, func(uint64) index.Command { return &index.Forget{Through: through} })
	return err == nil && v.Outcome.OK(), err
}

// sweeper returns a duty that passes once over the drafts.
func (p *Provider) sweeper() attempts.Step {
	from := ""
	return func(ctx context.Context) (bool, error) {
		txn, next, err := p.planSweep(ctx, from)
		from = next
		if err == nil && len(txn.Deletes) > 0 {
			err = p.book.Do(ctx, txn)
		}
		return next != "", err
	}
}

// planSweep builds a transaction that stays harmless however late it is applied.
func (p *Provider) planSweep(ctx context.Context, from string) (book.Txn, string, error) {
	// No attempt below this floor can land after the entries are read.
	lineage, floor := p.Undone.Lineage(), p.index.Floor()
	txn, next, err := p.records.Sweep(from, func(d records.Draft, details []byte) (records.Fate, records.Draft, error) {
		fate, replacedBy, err := p.judge(d, floor)
		if replacedBy != nil {
			return p.judgeReplaced(details, replacedBy)
		}
		return fate, records.Draft{}, err
	})
	if err != nil || len(txn.Deletes) == 0 {
		return txn, next, err
	}
	// A node whose index is wrong, or was emptied to be rebuilt, must delete nothing.
	if err := p.log.Barrier(ctx); err != nil {
		return book.Txn{}, "", err
	}
	if p.index.Floor() < floor || lineage.Ended() {
		return book.Txn{}, "", undone.ErrIndexReplaced
	}
	return txn, next, nil
}

// judge says what the sweep should do with a draft. No attempt with a basis below floor can still land.
// If the draft is dead because another version of its flight counts, it returns that version too.
func (p *Provider) judge(d records.Draft, floor uint64) (records.Fate, *index.Entry, error) {
	e, match := p.index.Get(d.ID), records.Current
	if e == nil || !p.flights.Owns(e) {
		forgotten := p.index.Forgotten(p.id)
		watermark, closed, err := p.flights.LookInArchive(d.ID)
		if err != nil || watermark < forgotten {
			return records.Undecided, nil, err
		}
		e, match = closed, records.Final
	}
	switch {
	case e != nil && e.Fingerprint == d.Fingerprint:
		return match, nil, nil
	case d.Basis >= floor:
		return records.Undecided, nil, nil
	}
	// An undo could bring back any version of a flight that is not certified, or show the one that was told.
	told, err := p.records.Told(d.ID)
	switch {
	case err != nil:
		return records.Undecided, nil, err
	// On a bare majority, a filing that is dead here may have landed on the branch that will win.
	case told == nil && p.log.IsCertified(math.MaxUint64):
		return records.Dead, e, nil
	case told == nil && e == nil && d.Basis+draftPatience < floor:
		return records.Dead, nil, nil
	case e != nil && match == records.Final && told != nil && told.Loss != records.NothingLost:
		return records.Final, nil, nil
	}
	return records.Undecided, nil, nil
}

// judgeReplaced is judge for a dead draft with some details, of a flight whose version e counts.
func (p *Provider) judgeReplaced(details []byte, e *index.Entry) (records.Fate, records.Draft, error) {
	own := records.Draft{ID: e.ID, Fingerprint: e.Fingerprint, Basis: e.PlannedOn}
	if p.secret.Covers(e.ID, e.Fingerprint, details) {
		// The draft of an earlier, refused attempt at e would not do, since a late sweep may yet delete that.
		if saved, err := p.records.Has(own); !saved {
			return records.Inherited, own, err
		}
		return records.Dead, own, nil
	}
	// This draft may be all that says whose the flight is.
	if current, err := p.recordOf(e); current == nil {
		return records.Outlived, own, err
	}
	return records.Dead, own, nil
}

// sendSurveyed tells the pool that this node has finished its work on a ticket, if it holds its provider's seat.
func (p *Provider) sendSurveyed(c *index.Surveyed) {
	if p.log.Status().Voter {
		p.Writes.Announce(c)
	}
}
