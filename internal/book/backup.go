package book

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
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

// Backup writes every record as of one moment after the call began. owner
// names the book (its pool and provider), and RestoreBackup demands the same.
// The stream is not encrypted. If it is cut short, it fails to verify.
func (b *Book) Backup(ctx context.Context, owner string, w io.Writer) error {
	if err := b.Barrier(ctx); err != nil {
		return err
	}
	v, err := b.machine.view(Range{})
	if err != nil {
		return err
	}
	defer v.close()
	return v.writeStream(w, backupFormat, []byte(owner))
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

// Restored counts the records of a backup.
type Restored struct {
	Added int // the book lacked them
	Kept  int // the book had a record under that key, which stays
}

// RestoreBackup adds, through the log, each record of a backup whose key the
// book lacks. So it brings back deleted records: one that must stay dead, such
// as a revoked credential, has to be overwritten and not deleted.
//
// Only verified records are added, but an error can leave some added and not
// others. It is safe to run again.
func (b *Book) RestoreBackup(ctx context.Context, owner string, r io.Reader) (Restored, error) {
	in, err := newRecordReader(r, backupFormat)
	if err != nil {
		return Restored{}, fmt.Errorf("%w: %w", ErrBadBackup, err)
	}
	if string(in.preamble) != owner {
		return Restored{}, fmt.Errorf("%w: it is from %.200q, and this is %q", ErrOtherOwner, in.preamble, owner)
	}
	s := restorer{book: b}
	err = in.each(func(key, value []byte) error {
		if s.batchBytes+len(value) > restoreBatchBytes {
			s.flush(ctx)
		}
		s.batch = append(s.batch, Put{Key: string(key), Value: bytes.Clone(value), IfAbsent: true})
		s.batchBytes += recordHeadBytes + len(key) + len(value)
		return s.err
	})
	if err == nil {
		s.flush(ctx)
	} else if s.err == nil {
		s.err = fmt.Errorf("%w: %w", ErrBadBackup, err)
	}
	return s.done, s.err
}

type restorer struct {
	book       *Book
	batch      []Put
	batchBytes int
	done       Restored
	err        error // from the log
}

func (s *restorer) flush(ctx context.Context) {
	if len(s.batch) == 0 {
		return
	}
	var pending *Pending
	if pending, s.err = s.book.Submit(Txn{Puts: s.batch}); s.err != nil {
		return
	}
	var o outcome
	if o, s.err = pending.outcome(ctx); s.err != nil {
		return
	}
	s.done.Added += o.puts
	s.done.Kept += len(s.batch) - o.puts
	s.batch, s.batchBytes = s.batch[:0], 0
}
