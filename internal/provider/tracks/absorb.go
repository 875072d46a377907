package tracks

// This file makes sure that the book has the reports that a node offers, and stores none of them twice.

import (
	"context"
	"errors"
	"slices"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

var errBookIsClosed = errors.New("the book takes no tracks now")

// absorb returns nil once the book has some reports. It leaves out those of flights that the provider does not have.
func (k *Keeper) absorb(ctx context.Context, entries []entry) error {
	if !k.mayWrite() {
		return errBookIsClosed
	}
	missing := map[index.ID][]point{}
	for _, e := range entries {
		missing[e.flight] = append(missing[e.flight], e.point)
	}
	if err := k.keepMissing(missing, nil); err != nil || len(missing) == 0 {
		return err
	}
	// This node may have heard the rest. Its own pieces are then saved in their place, since those are verified, and have other takers' reports too.
	puts := k.inMemory(k.config.Proposer.Time(), func(id index.ID, _ span) bool { return missing[id] != nil }).pieces
	if err := errors.Join(k.config.Logs.Fresh(ctx), k.config.Logs.FreshBook(ctx)); err != nil {
		return err
	}
	if err := k.keepMissing(missing, puts); err != nil {
		return err
	}
	latestMS := max(k.config.Proposer.Time(), k.config.Proposer.Index.LatestPossible())/1000 + pieceSpanMS
	for id, points := range missing {
		flight, err := k.config.Flights.Find(ctx, id)
		if err != nil {
			return err
		}
		if flight != nil {
			puts = append(puts, sealLate(id, slices.DeleteFunc(points, func(p point) bool { return p.ms > latestMS }))...)
		}
	}
	return k.put(ctx, puts)
}

// keepMissing deletes the points that are in the local book, or in some other pieces.
func (k *Keeper) keepMissing(points map[index.ID][]point, others []book.Put) error {
	held := map[index.ID][]book.Put{}
	for _, put := range others {
		id, _, _ := parsePiece(put.Key, put.Value)
		held[id] = append(held[id], put)
	}
	for id, list := range points {
		dates := noSpan
		for _, p := range list {
			dates = dates.with(span{p.ms, p.ms})
		}
		// A parcel's reports are close in time. A rival's that are not must cost no long search.
		runs, crowded, err := k.runsOf(id, span{dates.from - pieceSpanMS, min(dates.until, dates.from+pieceSpanMS)}, held[id])
		if err != nil && !errors.Is(err, records.ErrDamaged) {
			return err
		}
		points[id] = slices.DeleteFunc(list, func(p point) bool {
			isMarked := slices.ContainsFunc(crowded, func(s span) bool { return s.from <= p.ms && p.ms <= s.until })
			return isMarked || slices.ContainsFunc(runs, func(r run) bool { return r.has(p) })
		})
		if len(points[id]) == 0 {
			delete(points, id)
		}
	}
	return nil
}

// has reports whether a run stands for a report. A reader may let another run stand for this one, which takes the rest of the error.
func (r run) has(p point) bool {
	isWithin := r.first().ms <= p.ms && p.ms <= r.last().ms
	return isWithin && r.speaksFor(p) && apartM(r.at(p.ms), p) <= ErrorM-toleranceM
}

// sealLate cuts a flight's reports where a buffer would.
func sealLate(id index.ID, points []point) (puts []book.Put) {
	type part struct {
		cutMS      int64
		unverified bool
	}
	parts := map[part][]point{}
	for _, p := range points {
		name := part{cutAfter(id, p.ms), p.unverified}
		parts[name] = append(parts[name], p)
	}
	for _, some := range parts {
		put, _ := seal(id, some, false)
		puts = append(puts, put)
	}
	return puts
}

// put writes pieces in small transactions.
func (k *Keeper) put(ctx context.Context, puts []book.Put) error {
	for len(puts) > 0 {
		count, size := 0, 0
		for ; count < min(len(puts), records.BatchRecords) && size <= batchBytes; count++ {
			size += len(puts[count].Key) + len(puts[count].Value)
		}
		if !k.mayWrite() {
			return errBookIsClosed
		}
		if err := k.book.Do(ctx, book.Txn{Puts: puts[:count]}); err != nil {
			return err
		}
		puts = puts[count:]
	}
	return nil
}
