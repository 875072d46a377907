package backup

// This file gathers what a backup holds beside the book's records, whether it is made by hand or shipped.

import (
	"bytes"
	"context"
	"time"

	"github.com/airpact/airpact/internal/provider/book"
)

// reading is what was read before a moment of the book.
type reading struct {
	before *Listing
	held   map[string][]byte
	// poolIsAway says that the index is as this node last saw it. The caller may then set stored.
	poolIsAway bool
	stored     *Listing
}

// beginExtras reads the index before the book's moment, for flights that leave it, and so the steps and reports that are on their way to the book.
// The book's barrier must come after it.
func (k *Keeper) beginExtras(ctx context.Context) (*reading, error) {
	reach := min(k.index.Present(), time.Now().UnixMicro()) // Either may be ahead, but seldom both.
	stale := k.freshen(ctx)
	if stale != nil {
		// An index that was emptied, or is far behind the book, would leave flights out.
		if archived, err := k.records.Watermark(); err != nil || k.index.Cursor() < max(archived, 1) {
			return nil, stale
		}
	}
	r := &reading{before: List(k.index, k.id), held: map[string][]byte{}, poolIsAway: stale != nil}
	r.before.Reach = reach
	r.hold(k.provider.HeldSteps())
	r.hold(k.provider.HeldTracks()) // Later reports are after the reach, so these are read only once.
	return r, nil
}

// finishExtras reads the index and the steps again after the book's moment, for flights that are filed or changed.
func (k *Keeper) finishExtras(ctx context.Context, r *reading) extras {
	if !r.poolIsAway {
		_ = k.freshen(ctx) // If the pool has just stopped, this node's copy must do.
	}
	committed := List(k.index, k.id)
	committed.keepFlightsOf(r.before)
	committed.Reach = r.before.Reach
	r.hold(k.provider.HeldSteps())
	return newExtras(committed, r.stored, r.held)
}

func (k *Keeper) freshen(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, poolPatience)
	defer cancel()
	return k.provider.Fresh(ctx)
}

func (r *reading) hold(puts []book.Put) {
	for _, put := range puts {
		r.held[put.Key] = put.Value
	}
}

// extras are a backup's records under extraPrefix.
type extras struct {
	committed *Listing
	// rest has the records of the held steps and pieces, and of the stored listing.
	rest map[string][]byte
}

// noExtras come before the first backup of a series.
var noExtras = extras{committed: &Listing{}}

// newExtras counts the stored listing, which may be nil, only if it goes further than the committed one.
func newExtras(committed, stored *Listing, held map[string][]byte) extras {
	x := extras{committed, map[string][]byte{}}
	for key, value := range held {
		x.rest[heldPrefix+key] = value
	}
	if stored != nil && stored.Seq > committed.Seq {
		for _, put := range stored.records(storedPrefix, &Listing{flights: committed.flights}) {
			x.rest[put.Key] = put.Value
		}
	}
	return x
}

func (x extras) all() []book.Put {
	puts, _ := x.since(noExtras)
	return puts
}

// since returns the writes that turn an earlier backup's extras into these.
func (x extras) since(was extras) (puts []book.Put, deletes []string) {
	puts, deletes = x.committed.records("", was.committed), x.committed.keysGoneSince(was.committed)
	for key, value := range x.rest {
		if earlier, had := was.rest[key]; !had || !bytes.Equal(value, earlier) {
			puts = append(puts, book.Put{Key: key, Value: value})
		}
	}
	for key := range was.rest {
		if _, stays := x.rest[key]; !stays {
			deletes = append(deletes, key)
		}
	}
	return puts, deletes
}
