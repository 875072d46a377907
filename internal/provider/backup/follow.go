package backup

// This file gives a series of backups, each as the writes that turn the one before into it. Package shipping sends them away.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/book"
)

const (
	// nameKey holds a random name of the book. Like stateKey, it never passes from a backup into another book.
	nameKey = "g1i"
	// storedAfter is how long the pool is away before a series lists the provider's logs. That replays them, which would slow a failover.
	storedAfter = 30 * time.Second
	// storedRetry is the wait after some node's log could not be read.
	storedRetry = 10 * time.Minute
)

// ErrOtherBook means that the Follower's Book is no longer the one at this node.
var ErrOtherBook = errors.New("the book has been restored or cut short")

// Follower gives one book's backups, one after another. One goroutine uses it.
type Follower struct {
	// Book is the same at all of the book's nodes. It changes whenever the book may have
	// lost records: when it is founded again, restored, cut short or found to have gone back.
	Book string

	keeper *Keeper
	tail   *book.Tail
	// extras are those of the last Moment, once one has begun the series.
	begun  bool
	extras extras
	// outage is nil while the pool answers.
	outage *outage
}

// outage lists the provider's logs in the background, so that the book's changes go on meanwhile.
type outage struct {
	stored atomic.Pointer[Listing]
	end    context.CancelFunc
}

func (k *Keeper) beginOutage() *outage {
	ctx, end := context.WithCancel(context.Background())
	o := &outage{end: end}
	go func() {
		for wait := storedAfter; ; wait = storedRetry {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				return
			}
			stored, err := k.provider.Stored(ctx)
			if o.stored.Store(cmp.Or(stored, o.stored.Load())); err == nil {
				return
			}
		}
	}()
	return o
}

// notePool returns the stored listing, once there is one.
func (f *Follower) notePool(isAway bool) *Listing {
	switch {
	case isAway && f.outage == nil:
		f.outage = f.keeper.beginOutage()
	case isAway:
		return f.outage.stored.Load()
	case f.outage != nil:
		f.outage.end()
		f.outage = nil
	}
	return nil
}

// Follow returns a Follower, which the caller closes, or ErrClosed.
func (k *Keeper) Follow(ctx context.Context) (*Follower, error) {
	if err := k.name(ctx); err != nil {
		return nil, err
	}
	name, err := k.bookName()
	if err != nil {
		return nil, err
	}
	return &Follower{Book: name, keeper: k, tail: k.book.Tail(), extras: noExtras}, nil
}

func newName() book.Put { return book.Put{Key: nameKey, Value: []byte(`"` + rand.Text() + `"`)} }

// name gives the book a name, unless it has one.
func (k *Keeper) name(ctx context.Context) error {
	first := newName()
	first.IfAbsent = true
	return k.book.Do(ctx, book.Txn{Puts: []book.Put{first}})
}

// RenameIfBehind is given a Position that some node had shipped under this Book before the call. A book whose log is shorter than
// that has gone back, as when its disks were put back from a snapshot. It then gets a new name, which ends every node's series.
// It may be called beside Next.
func (f *Follower) RenameIfBehind(ctx context.Context, shipped uint64) (renamed bool, _ error) {
	k := f.keeper
	if err := k.name(ctx); err != nil { // This write follows every entry that any node has applied.
		return false, err
	}
	if position, err := k.book.Applied(ctx); err != nil || position >= shipped {
		return false, err
	}
	stored, _, err := k.book.Get(nameKey)
	if err != nil {
		return false, err
	}
	if name, err := k.bookName(); err != nil || name != f.Book {
		return err == nil, err
	}
	err = k.book.Do(ctx, book.Txn{Conditions: []book.Condition{book.Unchanged(nameKey, stored)}, Puts: []book.Put{newName()}})
	if errors.Is(err, book.ErrCondition) { // A sibling was first.
		err = nil
	}
	return err == nil, err
}

func (k *Keeper) bookName() (string, error) {
	s := k.state.Load()
	if s.closed() {
		return "", ErrClosed
	}
	past, _, err := k.book.Get(nameKey)
	unread := k.book.Scan(k.provider.Cuts(), func(cut string, _ []byte) bool { past = append(past, cut...); return true })
	sum := sha256.Sum256(append(past, s.Attempt...))
	return hex.EncodeToString(sum[:6]), errors.Join(err, unread)
}

// Close ends the series.
func (f *Follower) Close() {
	f.tail.Close()
	f.notePool(false)
}

// Moment is one backup of a series. It has the records that Save would have written.
type Moment struct {
	// Version is the one in whose formats it is to be stored.
	Version versions.Pool
	// Reach is a time before which it has all that was acknowledged.
	Reach time.Time
	// Position is how much of the book's log it has at least, and how much the Moment before, or Follow, had at most.
	Position uint64
	// Changes turn the Moment before into this one. The first Moment's have the writes since Follow, and replace all extras.
	Changes book.Writes
	// Whole, if it was asked for, gives w all the records as book.Writes. It must be called once.
	Whole func(w io.Writer) error
}

// Next returns a Moment that has all that was acknowledged before the call. After
// book.ErrTailLost or ErrOtherBook the series is over. After any other error it can go on.
func (f *Follower) Next(ctx context.Context, whole bool) (Moment, error) {
	k := f.keeper
	read, err := k.beginExtras(ctx)
	if err != nil {
		return Moment{}, err
	}
	read.stored = f.notePool(read.poolIsAway)
	position, err := k.book.Applied(ctx)
	if err != nil {
		return Moment{}, err
	}
	writes, records, err := f.tail.Take(whole)
	if err != nil {
		return Moment{}, err
	}
	if name, err := k.bookName(); err != nil || name != f.Book {
		if whole {
			records.Close()
		}
		return Moment{}, ErrOtherBook
	}
	x := k.finishExtras(ctx, read)
	if !f.begun {
		writes, f.begun = writes.DeleteRange(book.Prefix(extraPrefix)), true
	}
	m := Moment{Version: k.book.PoolVersion(), Reach: time.UnixMicro(x.committed.Reach), Position: position, Changes: x.appendSince(writes, f.extras)}
	f.extras = x
	if whole {
		m.Whole = func(w io.Writer) error {
			defer records.Close()
			if err := records.Encode(w); err != nil {
				return err
			}
			_, err := w.Write(x.appendSince(nil, noExtras))
			return err
		}
	}
	return m, nil
}

func (x extras) appendSince(w book.Writes, was extras) book.Writes {
	puts, deletes := x.since(was)
	for _, key := range deletes {
		w = w.Delete(key)
	}
	for _, put := range puts {
		w = w.Put(put.Key, put.Value)
	}
	return w
}
