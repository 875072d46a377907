package book

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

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
	return b.machine.Backup(owner, more, w)
}

// BackupLocal is Backup with no barrier, for a book that has stopped. It may lack what was acknowledged after FreshAt.
func (b *Book) BackupLocal(owner string, more func() []Put, w io.Writer) error {
	return b.machine.Backup(owner, more, w)
}

// Backup is Book.Backup for a machine that no log feeds any more.
func (m *Machine) Backup(owner string, more func() []Put, w io.Writer) error {
	v, err := m.view(Range{})
	if err != nil {
		return err
	}
	defer v.close()
	var extra []Put
	if more != nil {
		extra = more()
	}
	slices.SortFunc(extra, func(a, b Put) int { return strings.Compare(a.Key, b.Key) })
	return writeBackup(w, []byte(owner), v.each, extra)
}

// WriteEmptyBackup writes the backup of a book that has no records.
func WriteEmptyBackup(w io.Writer, owner string) error {
	return writeBackup(w, []byte(owner), func(func(key, value []byte) bool) error { return nil }, nil)
}

// VerifyBackup reads a whole backup, and returns its owner and record count.
func VerifyBackup(r io.Reader) (owner string, records int, err error) {
	owner, err = ReadBackup(r, func(string, []byte) error { records++; return nil })
	return owner, records, err
}

// ReadBackup is VerifyBackup for a caller that wants the records. A value is valid only during its visit.
func ReadBackup(r io.Reader, visit func(key string, value []byte) error) (owner string, err error) {
	in, err := newRecordReader(r, backupFormat)
	if err == nil {
		err = in.each(func(key, value []byte) error { return visit(string(key), value) })
	}
	if err == nil {
		err = expectEnd(r)
	}
	if errors.Is(err, ErrBadBackup) {
		return "", err
	} else if err != nil {
		return "", fmt.Errorf("%w: %w", ErrBadBackup, err)
	}
	return string(in.preamble), nil
}

// expectEnd refuses a file to which later backups were appended, since the oldest would pass for it.
func expectEnd(r io.Reader) error {
	switch _, err := io.ReadFull(r, make([]byte, 1)); {
	case err == nil:
		return errors.New("more follows its end, as when backups are appended to one file")
	case !errors.Is(err, io.EOF):
		return err
	}
	return nil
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
