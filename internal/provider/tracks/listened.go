package tracks

// This file knows in which times the provider has kept the reports that reached its nodes.
//
// A node vouches for a time only if it ran and followed both logs all through it, and once the book has every piece that
// it made of that time. The record comes after those pieces in the book's log, so no restore or cut keeps it without them.

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/provider/book"
)

const (
	// listenedPrefix is followed by the end and the start of such a time, in milliseconds (8 bytes each). It is empty.
	listenedPrefix = "k1w"
	// canaryKey is never written. A watcher of it hears only that the book has been emptied or replaced.
	canaryKey = "k1z"
	// maxListenedMS bounds one record's time, so that a reader knows where to stop.
	maxListenedMS = 10 * 60_000
	// maxPause is the longest time between two turns in which a node's queues are sure to have held all reports.
	maxPause = 5 * time.Second
)

// span is a time in milliseconds.
type span struct{ from, until int64 }

// listening is this node's own knowledge. Keeper.mu guards all but missed, and only a turn of saving changes them.
type listening struct {
	// heard has the times that it has listened through, and has yet to vouch for. The last goes on if it wasListening.
	heard        []span
	wasListening bool
	lastTurn     time.Time
	turn         int
	// missed says that pieces of any of those times may be lost.
	missed atomic.Bool
}

// listen carries heard on to now, if nothing has come between.
func (k *Keeper) listen() {
	isListening, now := k.mayWrite() && k.config.Logs.PoolReady() == nil, k.config.Proposer.Time()/1000
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.missed.Swap(false) {
		k.heard, k.wasListening = nil, false
	}
	switch {
	case isListening && k.goesOnTo(now):
		k.heard[len(k.heard)-1].until = now
	case isListening:
		k.heard = append(k.heard, span{now, now})
	}
	k.wasListening, k.lastTurn = isListening, time.Now()
}

// goesOnTo is false after a pause of the node, or a leap of the pool's time.
func (k *Keeper) goesOnTo(nowMS int64) bool {
	if !k.wasListening || time.Since(k.lastTurn) > maxPause {
		return false
	}
	step := nowMS - k.heard[len(k.heard)-1].until
	return max(step, -step) <= maxPause.Milliseconds()
}

func listenedKey(untilMS int64) string {
	return string(binary.BigEndian.AppendUint64([]byte(listenedPrefix), uint64(max(untilMS, 0))))
}

// saveListened vouches for the times up to savedMS. A time that goes on is saved a minute at once.
func (k *Keeper) saveListened(ctx context.Context, savedMS int64, atOnce bool) {
	var txn book.Txn
	var rest []span
	for i, s := range k.heard {
		goesOn, until := k.wasListening && i == len(k.heard)-1, min(savedMS, s.until)
		isOver := !goesOn && until == s.until
		if until > s.from && (isOver || atOnce || until-s.from >= pieceMS) {
			txn.Puts, s.from = append(txn.Puts, vouchFor(span{s.from, until})), until
		}
		if !isOver {
			rest = append(rest, s)
		}
	}
	if k.missed.Load() || len(txn.Puts) > 0 && k.book.Do(ctx, txn) != nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.heard = rest
}

// heardUpTo returns the times that this node has listened through, and whose pieces it holds or the book has. The caller holds mu.
func (k *Keeper) heardUpTo(nowMS int64) []span {
	if k.missed.Load() {
		return nil
	}
	heard := slices.Clone(k.heard)
	if k.goesOnTo(nowMS) {
		heard[len(heard)-1].until = nowMS
	}
	return heard
}

// unheard returns the parts of a time for which no node has vouched. heard is this node's heardUpTo.
func (k *Keeper) unheard(within span, heard []span) ([]span, error) {
	err := k.book.Scan(book.Range{Start: listenedKey(within.from), End: listenedKey(within.until + maxListenedMS + 1)}, func(key string, _ []byte) bool {
		times := []byte(key[len(listenedPrefix):])
		heard = append(heard, span{int64(binary.BigEndian.Uint64(times[8:])), int64(binary.BigEndian.Uint64(times))})
		return true
	})
	return within.without(heard), err
}

// without returns the parts of s that none of the others covers. It sorts those.
func (s span) without(others []span) (rest []span) {
	slices.SortFunc(others, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, o := range others {
		if until := min(o.from, s.until); until > s.from {
			rest = append(rest, span{s.from, until})
		}
		s.from = max(s.from, o.until)
	}
	if s.until > s.from {
		rest = append(rest, s)
	}
	return rest
}

func (s span) meets(o span) bool { return s.from < o.until && o.from < s.until }
