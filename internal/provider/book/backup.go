package book

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// restoreBatchBytes keeps each step of a restore short, so that flights being
// filed meanwhile do not wait long behind it.
const restoreBatchBytes = 128 << 10

var (
	// ErrBadBackup means that a backup is damaged, cut short, not a backup, or
	// from a newer release.
	ErrBadBackup = errors.New("book: unusable backup")
	// ErrOtherOwner means that a backup was made from another book.
	ErrOtherOwner = errors.New("book: the backup belongs to another pool or provider")
)

// Backup writes every record as of one moment after the call began, and then the
// extra ones, whose keys must sort after all of the book's. more, which may be nil,
// is called for those after that moment. owner names the book
// (its pool and provider), and OpenBackup demands the same. The stream is not
// encrypted. If it is cut short, it fails to verify.
func (b *Book) Backup(ctx context.Context, owner string, more func() []Put, w io.Writer) error {
	if err := b.Barrier(ctx); err != nil {
		return err
	}
	v, err := b.machine.view(Range{})
	if err != nil {
		return err
	}
	defer v.close()
	var extra []Put
	if more != nil {
		extra = more()
	}
	slices.SortFunc(extra, func(a, b Put) int { return strings.Compare(a.Key, b.Key) })
	return v.writeBackup(w, []byte(owner), extra)
}

// VerifyBackup reads a whole backup, and returns its owner and record count.
func VerifyBackup(r io.Reader) (owner string, records int, err error) {
	in, err := newRecordReader(r, backupFormat)
	if err == nil {
		err = in.each(func(_, _ []byte) error { records++; return nil })
	}
	if err != nil {
		return "", 0, fmt.Errorf("%w: %w", ErrBadBackup, err)
	}
	return string(in.preamble), records, nil
}

// Backup is a verified backup in the machine's scratch folder, so that all of it
// can be judged before any of it is restored.
type Backup struct {
	book *Book
	file *Scratch
}

// OpenBackup takes in a whole backup. The caller closes it.
func (b *Book) OpenBackup(owner string, r io.Reader) (_ *Backup, err error) {
	file, err := b.NewScratch()
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	madeBy, _, err := VerifyBackup(io.TeeReader(r, file))
	switch {
	case file.Err() != nil:
		return nil, fmt.Errorf("book: cannot keep a copy of the backup: %w", file.Err())
	case err != nil:
		return nil, err
	case madeBy != owner:
		return nil, fmt.Errorf("%w: it is from %.200q, and this is %q", ErrOtherOwner, madeBy, owner)
	}
	return &Backup{b, file}, nil
}

// Close removes the copy.
func (b *Backup) Close() { b.file.Close() }

// Each visits the records in key order until visit fails. The value is valid only during the call.
func (b *Backup) Each(visit func(key string, value []byte) error) error {
	in, err := newRecordReader(b.file.Reader(), backupFormat)
	if err != nil {
		return err
	}
	return in.each(func(key, value []byte) error { return visit(string(key), value) })
}

// Restored counts the records of a backup.
type Restored struct {
	Added int // the book lacked them
	Kept  int // the book had a record under that key, or had deleted it, and stays as it was
	// Expired is for the caller to set: the closed flights that it left out for their age.
	Expired int
}

// A Judge decides what a record of a backup adds to a transaction, given the local book's record
// under its key. It is asked again if the transaction's conditions fail.
type Judge func(txn *Txn, record Put, current []byte, found bool) error

// AddIfAbsent is the Judge that adds a record unless the book has its key. It brings back deleted records.
func AddIfAbsent(txn *Txn, record Put, _ []byte, found bool) error {
	if !found {
		txn.Puts = append(txn.Puts, Put{Key: record.Key, Value: record.Value, IfAbsent: true})
	}
	return nil
}

// Restore puts through the log what judge makes of the records of first, and then of those of the
// backup that wanted accepts. An error can leave some added and not others. It is safe to run again.
func (b *Backup) Restore(ctx context.Context, first []Put, wanted func(key string) bool, judge Judge) (Restored, error) {
	s := restorer{book: b.book, judge: judge}
	for _, put := range first {
		if err := s.add(ctx, put.Key, put.Value); err != nil {
			return s.done, err
		}
	}
	err := b.Each(func(key string, value []byte) error {
		if !wanted(key) {
			return nil
		}
		return s.add(ctx, key, value)
	})
	if err == nil {
		err = s.flush(ctx)
	}
	return s.done, err
}

type restorer struct {
	book       *Book
	judge      Judge
	batch      []Put
	batchBytes int
	done       Restored
}

func (s *restorer) add(ctx context.Context, key string, value []byte) error {
	if s.batchBytes+len(value) > restoreBatchBytes {
		if err := s.flush(ctx); err != nil {
			return err
		}
	}
	s.batch = append(s.batch, Put{Key: key, Value: bytes.Clone(value)})
	s.batchBytes += recordHeadBytes + len(key) + len(value)
	return nil
}

func (s *restorer) flush(ctx context.Context) error {
	added, err := s.try(ctx)
	for errors.Is(err, ErrCondition) {
		added, err = s.try(ctx)
	}
	if err != nil {
		return err
	}
	s.done.Added += added
	s.done.Kept += len(s.batch) - added
	s.batch, s.batchBytes = s.batch[:0], 0
	return nil
}

func (s *restorer) try(ctx context.Context) (added int, err error) {
	var txn Txn
	for _, record := range s.batch {
		current, found, err := s.book.Get(record.Key)
		if err == nil {
			err = s.judge(&txn, record, current, found)
		}
		if err != nil {
			return 0, err
		}
	}
	if len(txn.Puts) == 0 {
		return 0, ctx.Err()
	}
	pending, err := s.book.Submit(txn)
	if err != nil {
		return 0, err
	}
	o, err := pending.outcome(ctx)
	return o.puts, err
}
