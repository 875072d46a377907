package disk

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/disk/checked"
)

var snapshotFormat = checked.Format{Magic: "APSNAPSH", Version: 2}

const (
	snapshotHeadBytes = 12 // the index, then the length of the meta
	maxMetaBytes      = 16 << 20
)

// SaveSnapshot atomically replaces the snapshot with meta and the body that
// write gives, then removes the log well before index. An error from write
// changes nothing, and nor does an index below the saved snapshot's.
func (s *Store) SaveSnapshot(index uint64, meta []byte, write func(io.Writer) error) error {
	if len(meta) > maxMetaBytes {
		return fmt.Errorf("disk: a snapshot's meta of %d bytes is over the limit of %d", len(meta), maxMetaBytes)
	}
	s.mu.Lock()
	s.drafts++
	draft, err := fmt.Sprintf("%s-%d%s", snapshotName, s.drafts, draftSuffix), s.failure
	s.mu.Unlock()
	if err != nil {
		return err
	}
	defer func() { _ = RemoveGently(s.fs, s.path(draft)) }() // if it is still there
	if err := s.writeDraft(draft, index, meta, write); err != nil {
		return err
	}
	return s.publish(draft, index)
}

func (s *Store) writeDraft(name string, index uint64, meta []byte, write func(io.Writer) error) error {
	file, err := s.fs.Create(s.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return s.fail(err)
	}
	paced, written := &pacedFile{store: s, file: file}, &parity{}
	out := snapshotFormat.NewWriter(io.MultiWriter(written, paced)) // A vfs.File may change what it is given.
	head := le.AppendUint32(le.AppendUint64(nil, index), uint32(len(meta)))
	if _, err = out.Write(append(head, meta...)); err == nil {
		err = write(out)
	}
	if err == nil {
		err = out.Close()
	}
	if err == nil {
		_, err = paced.Write(written.trailer())
	}
	if err == nil {
		err = s.fail(file.Sync())
	}
	return errors.Join(err, s.fail(file.Close()))
}

// pacedFile writes no faster than the disk takes, with little in flight, so
// that a sync of the log never queues behind much of a snapshot.
type pacedFile struct {
	store        *Store
	file         vfs.File
	end, flushed int64
}

func (f *pacedFile) Write(p []byte) (int, error) {
	if err := f.store.Err(); err != nil {
		return 0, err
	}
	n, err := f.file.Write(p)
	if f.end += int64(n); err == nil && f.end-f.flushed >= writeBackBytes {
		f.flushed = f.end
		err = f.file.SyncData()
	}
	return n, f.store.fail(err)
}

func (s *Store) publish(draft string, index uint64) error {
	s.publishing.Lock()
	defer s.publishing.Unlock()
	s.mu.Lock()
	stale, err := index < s.snapshotIndex, s.failure
	s.mu.Unlock()
	if stale || err != nil {
		return err
	}
	defer holdSpace(s.fs, s.path(snapshotName))()
	s.naming.Lock()
	err = s.fs.Rename(s.path(draft), s.path(snapshotName))
	s.naming.Unlock()
	if err == nil {
		err = s.sync()
	}
	if err != nil {
		return s.fail(err)
	}
	s.mu.Lock()
	s.snapshotIndex = index
	needless := append(s.compact(index, s.options.KeepBytes), s.dropCondemned(index)...)
	s.mu.Unlock()
	return s.fail(s.removeSegments(needless))
}

// OpenSnapshot opens the newest snapshot, or returns ErrNoSnapshot. The body
// gives only verified bytes, fails with ErrCorrupt, and stays readable after a
// newer snapshot is saved. The caller closes it.
func (s *Store) OpenSnapshot() (index uint64, meta []byte, body io.ReadCloser, err error) {
	file, err := s.openSnapshotFile()
	if errors.Is(err, iofs.ErrNotExist) {
		return 0, nil, nil, ErrNoSnapshot
	}
	if err != nil {
		return 0, nil, nil, err
	}
	index, meta, in, err := readSnapshot(file)
	if err != nil {
		return 0, nil, nil, errors.Join(fmt.Errorf("%s: %w", s.path(snapshotName), err), file.Close())
	}
	return index, meta, struct {
		io.Reader
		io.Closer
	}{in, file}, nil
}

func (s *Store) openSnapshotFile() (vfs.File, error) {
	s.naming.Lock()
	defer s.naming.Unlock()
	return s.fs.Open(s.path(snapshotName))
}

func readSnapshot(file io.Reader) (index uint64, meta []byte, body io.Reader, err error) {
	in, err := snapshotFormat.NewReader(file)
	if err != nil {
		return 0, nil, nil, err
	}
	var head [snapshotHeadBytes]byte
	if err := checked.Fill(in, head[:]); err != nil {
		return 0, nil, nil, err
	}
	if le.Uint32(head[8:]) > maxMetaBytes {
		return 0, nil, nil, ErrCorrupt
	}
	meta = make([]byte, le.Uint32(head[8:]))
	return le.Uint64(head[:]), meta, in, checked.Fill(in, meta)
}
