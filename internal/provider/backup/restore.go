package backup

// This file fills a book from a backup.

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/records"
)

const (
	// batchBytes keeps each write short, since the book's nodes send their heartbeats behind it.
	batchBytes = 128 << 10
	// recordBytes is about what a transaction spends on a record, besides its key and value.
	recordBytes = 8
)

var (
	// ErrCutShort means that a restore began and may not have ended.
	// Either the book is closed and no pass has been replaced, or it is open and goes on replacing them.
	ErrCutShort = errors.New("the restore was cut short")
	// ErrOvertaken means that another restore has begun since this one did.
	ErrOvertaken = errors.New("another restore has begun, and takes this one's place")
)

// RestoreFile is Restore for what Save wrote. It takes in and verifies the whole file before it changes anything.
func (k *Keeper) RestoreFile(ctx context.Context, from string, file io.Reader) (client.Restored, error) {
	found, err := k.freshState(ctx)
	if err != nil {
		return client.Restored{}, err
	}
	source, err := k.book.OpenBackup(k.Owner(), file)
	if err != nil {
		return client.Restored{}, err
	}
	defer source.Close()
	return k.restore(ctx, from, source, found)
}

// Restore empties the book, fills it from a backup, and opens it. It refuses a book that has been used, which takes only lost details.
// If this very backup has filled the book already, it changes nothing and gives the same counts.
func (k *Keeper) Restore(ctx context.Context, from string, source Source) (client.Restored, error) {
	found, err := k.freshState(ctx)
	if err != nil {
		return client.Restored{}, err
	}
	return k.restore(ctx, from, source, found)
}

// restore is given the state that the book had when its request began. Reading a backup takes long. If that is held up, the
// administrator may restore another file meanwhile, which this one must not replace.
func (k *Keeper) restore(ctx context.Context, from string, source Source, found *state) (client.Restored, error) {
	digest, err := digestOf(source)
	if err != nil {
		return client.Restored{}, err
	}
	opening, err := k.provider.Recognise(source)
	if err != nil {
		return client.Restored{}, err
	}
	flights, err := k.readFlights(source)
	if err != nil {
		return client.Restored{}, err
	}
	if err := errors.Join(k.provider.Fresh(ctx), k.book.Barrier(ctx)); err != nil {
		return client.Restored{}, err
	}
	was := k.state.Load()
	switch {
	case was.Digest == digest:
		done := was.Done
		done.Repeated = true
		return k.finish(ctx, was.Attempt, done)
	case was.Stage == used:
		return client.Restored{}, k.refuseInUse(ctx, source, was)
	case was.Attempt != found.Attempt:
		return client.Restored{}, ErrOvertaken
	}
	r := &restore{Keeper: k, source: source, own: state{Stage: filling, Attempt: rand.Text()}}
	err = k.book.Do(ctx, book.Txn{
		Conditions: []book.Condition{was.unchanged()}, DeleteRanges: outside(append(k.provider.Spared(), records.StepPrefix)),
		Puts: []book.Put{r.own.put(), k.provider.Event(client.EventRestore, "uploaded from "+from)},
	})
	if errors.Is(err, book.ErrCondition) && k.state.Load().Stage == used {
		return client.Restored{}, ErrInUse
	}
	if err == nil {
		err = r.fill(ctx, flights)
	}
	if err == nil {
		err = r.open(ctx, digest, opening)
	}
	switch {
	case errors.Is(err, book.ErrCondition):
		return client.Restored{}, ErrOvertaken
	case err != nil:
		return client.Restored{}, fmt.Errorf("%w: %w", ErrCutShort, err)
	}
	return k.finish(ctx, r.own.Attempt, r.done)
}

// finish answers for an attempt that has opened the book, once no old pass works.
// The administrator makes credentials only then, so nobody reads a pass that is about to be replaced.
func (k *Keeper) finish(ctx context.Context, attempt string, done client.Restored) (client.Restored, error) {
	if err := k.provider.ReplacePasses(ctx); err != nil {
		return client.Restored{}, fmt.Errorf("%w: %w", ErrCutShort, err)
	}
	if k.state.Load().Attempt != attempt { // The other restore has erased this one's order.
		return client.Restored{}, ErrOvertaken
	}
	k.provider.Describe(&done)
	return done, nil
}

// digestOf names a backup by its records. It refuses one that was taken while a restore was filling the book.
func digestOf(source Source) (string, error) {
	hash := sha256.New()
	err := source.Each(func(key string, value []byte) error {
		if err := refuseClosed(key, value); err != nil {
			return err
		}
		_, err := fmt.Fprintf(hash, "%d %d %s%s", len(key), len(value), key, value)
		return err
	})
	return hex.EncodeToString(hash.Sum(nil)), err
}

func refuseClosed(key string, value []byte) error {
	var s state
	if key == stateKey && (json.Unmarshal(value, &s) != nil || s.closed()) {
		return fmt.Errorf("%w: it was made during a restore", book.ErrBadBackup)
	}
	return nil
}

// restore is one attempt. Each of its writes fails unless the book's state is still own.
type restore struct {
	*Keeper
	source Source
	own    state
	done   client.Restored

	batch      []book.Put
	batchBytes int
}

func (r *restore) fill(ctx context.Context, flights *flights) error {
	gone, standIns, err := r.reconcile(flights, &r.done)
	if err != nil {
		return err
	}
	if err := r.addAll(ctx, standIns); err != nil {
		return err
	}
	err = r.source.Each(func(key string, value []byte) (err error) {
		key = strings.TrimPrefix(key, heldPrefix)
		keep := !strings.HasPrefix(key, extraPrefix) && !feed.IsMark(key) && !r.isOfAny(gone, key)
		if keep {
			value, keep, err = r.provider.Distrust(key, value)
		}
		switch {
		case err != nil:
			return err
		case !keep:
			r.done.LeftOut++
			return nil
		}
		r.done.Added++
		return r.add(ctx, key, value)
	})
	if err != nil {
		return err
	}
	for _, e := range flights.undone { // These come last, to replace any note of an earlier version.
		if err := r.addAll(ctx, told(e)); err != nil {
			return err
		}
	}
	notes, err := r.lostRaw(r.source, flights)
	if err != nil {
		return err
	}
	if r.book.PoolVersion() >= records.LostVersion {
		notes = append(notes, records.NoteLost(flights.committed.Reach, r.index.Present()))
	}
	if err := r.addAll(ctx, append(notes, flights.flags...)); err != nil {
		return err
	}
	return r.flush(ctx)
}

func (r *restore) addAll(ctx context.Context, puts []book.Put) error {
	for _, put := range puts {
		if err := r.add(ctx, put.Key, put.Value); err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) add(ctx context.Context, key string, value []byte) error {
	if r.batchBytes+len(value) > batchBytes {
		if err := r.flush(ctx); err != nil {
			return err
		}
	}
	r.batch = append(r.batch, book.Put{Key: key, Value: bytes.Clone(value)})
	r.batchBytes += recordBytes + len(key) + len(value)
	return nil
}

func (r *restore) flush(ctx context.Context) error {
	txn := book.Txn{Conditions: []book.Condition{r.own.unchanged()}, Puts: r.batch}
	r.batch, r.batchBytes = nil, 0
	return r.book.Do(ctx, txn)
}

// open opens the book and orders new passes, in one write. It builds its transaction again if one of the provider's conditions fails.
func (r *restore) open(ctx context.Context, digest string, opening func() (book.Txn, error)) error {
	for {
		txn, err := opening()
		if err != nil {
			return err
		}
		opened := state{Stage: unused, Attempt: r.own.Attempt, Digest: digest, Done: r.done}
		txn.Conditions = append([]book.Condition{r.own.unchanged()}, txn.Conditions...)
		txn.Puts = append(txn.Puts, opened.put(), feed.NoteRestore(r.index.Position()))
		txn.Puts = append(txn.Puts, r.provider.OrderPasses()...)
		err = r.book.Do(ctx, txn)
		if failed, _ := errors.AsType[*book.ConditionError](err); failed == nil || failed.Index == 0 {
			return err
		}
	}
}
