package backup

// This file gives a series of backups, each as the writes that turn the one before into it. Package shipping sends them away.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// nameKey holds a random name of the book. Like stateKey, it never passes from a backup into another book.
	nameKey = "g1i"
	// ReachKey holds a time in RFC 3339, in a backup that was shipped. The backup has all that was acknowledged before then.
	ReachKey = extraPrefix + "2"
)

// ErrOtherBook means that the Follower's Book is no longer the one at this node.
var ErrOtherBook = errors.New("the book has been restored or cut short")

// Follower gives one book's backups, one after another. One goroutine uses it.
type Follower struct {
	// Book is the same at all of the book's nodes. It changes whenever the book may have
	// lost records: when it is founded again, restored or cut short.
	Book string

	keeper *Keeper
	tail   *book.Tail
	// entries are those of the last Moment, once one has begun the series.
	begun   bool
	entries map[index.ID]*index.Entry
}

// Follow returns a Follower, which the caller closes, or ErrClosed.
func (k *Keeper) Follow(ctx context.Context) (*Follower, error) {
	if err := k.book.Do(ctx, book.Txn{Puts: []book.Put{{Key: nameKey, Value: []byte(`"` + rand.Text() + `"`), IfAbsent: true}}}); err != nil {
		return nil, err
	}
	name, err := k.bookName()
	if err != nil {
		return nil, err
	}
	return &Follower{Book: name, keeper: k, tail: k.book.Tail()}, nil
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
func (f *Follower) Close() { f.tail.Close() }

// Moment is one backup of a series. It has the records that Save would have written.
type Moment struct {
	// Version is the one in whose formats it is to be stored.
	Version versions.Pool
	// Position is how much of the book's log it has at least, and how much the Moment before, or Follow, had at most.
	Position uint64
	// Changes turn the Moment before into this one. The first Moment's have the writes since Follow, and replace all entries.
	Changes book.Writes
	// Whole, if it was asked for, gives w all the records as book.Writes. It must be called once.
	Whole func(w io.Writer) error
}

// Next returns a Moment that has all that was acknowledged before the call. After
// book.ErrTailLost or ErrOtherBook the series is over. After any other error it can go on.
func (f *Follower) Next(ctx context.Context, whole bool) (Moment, error) {
	k := f.keeper
	readAgain, err := k.flightsAround(ctx)
	if err != nil {
		return Moment{}, err
	}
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
	entries := readAgain()
	if !f.begun {
		writes, f.begun = writes.DeleteRange(book.Prefix(entryPrefix)), true
	}
	m := Moment{Version: k.book.PoolVersion(), Position: position, Changes: appendEntries(writes, f.entries, entries)}
	f.entries = entries
	if whole {
		m.Whole = func(w io.Writer) error {
			defer records.Close()
			if err := records.Encode(w); err != nil {
				return err
			}
			_, err := w.Write(appendEntries(nil, nil, entries))
			return err
		}
	}
	return m, nil
}

// appendEntries appends the writes that turn one backup's entries into another's. A changed entry is a new pointer.
func appendEntries(w book.Writes, was, now map[index.ID]*index.Entry) book.Writes {
	for id := range was {
		if now[id] == nil {
			w = w.Delete(entryKey(id))
		}
	}
	var encoded []byte
	for id, e := range now {
		if was[id] != e {
			encoded = e.Append(encoded[:0])
			w = w.Put(entryKey(id), encoded)
		}
	}
	return w
}
