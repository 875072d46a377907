package disk

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/replica/disk/checked"
)

var snapshotFormat = checked.Format{Magic: "APSNAPSH", Version: versions.SnapshotFile}

const (
	snapshotHeadBytes = 12 // the index, then the length of the meta
	maxMetaBytes      = 16 << 20
	// namesFiles is added to the meta's length if a list of files follows the meta.
	namesFiles = 1 << 31
)

// SaveSnapshot atomically replaces the snapshot with meta and the body that
// write gives, then removes the log well before index. An error from write
// changes nothing, and nor does an index below the saved snapshot's. The snapshot
// names the files, if any, and fails with ErrCorrupt if a new one is damaged.
func (s *Store) SaveSnapshot(index uint64, meta []byte, write func(io.Writer) error, files ...File) error {
	if err := s.saveSnapshot(index, meta, write, files); err != nil {
		return err
	}
	return s.fail(s.removeUnnamed())
}

func (s *Store) saveSnapshot(index uint64, meta []byte, write func(io.Writer) error, files []File) error {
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
	head := le.AppendUint64(nil, index)
	if len(files) == 0 {
		head = append(le.AppendUint32(head, uint32(len(meta))), meta...)
	} else {
		head = appendFileList(append(le.AppendUint32(head, uint32(len(meta))|namesFiles), meta...), files)
		s.linking.Lock()
		defer s.linking.Unlock()
		if err := s.link(files); err != nil {
			return err
		}
	}
	defer func() { _ = RemoveGently(s.fs, s.path(draft)) }() // if it is still there
	if err := s.writeDraft(draft, head, write); err != nil {
		return err
	}
	return s.publish(draft, index, s.located(files))
}

func (s *Store) writeDraft(name string, head []byte, write func(io.Writer) error) error {
	file, err := s.fs.Create(s.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return s.fail(err)
	}
	paced, written := &pacedFile{store: s, file: file}, &parity{}
	out := snapshotFormat.NewWriter(io.MultiWriter(written, paced)) // A vfs.File may change what it is given.
	_, err = out.Write(head)
	if err == nil {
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
	f.end += int64(n)
	if err == nil && f.end-f.flushed >= writeBackBytes {
		f.flushed = f.end
		err = f.file.SyncData()
	}
	return n, f.store.fail(err)
}

func (s *Store) publish(draft string, index uint64, files []File) error {
	s.publishing.Lock()
	defer s.publishing.Unlock()
	s.mu.Lock()
	stale, err := index < s.snapshotIndex, s.failure
	s.mu.Unlock()
	if stale || err != nil {
		return err
	}
	neededAfter, err := s.keepFallback(index)
	if err != nil {
		return s.fail(err)
	}
	free := holdSpace(s.fs, s.path(snapshotName))
	s.naming.Lock()
	err = s.fs.Rename(s.path(draft), s.path(snapshotName))
	s.naming.Unlock()
	if err == nil {
		err = s.sync()
	}
	defer free(err == nil)
	if err != nil {
		return s.fail(err)
	}
	s.mu.Lock()
	s.snapshotIndex, s.files = index, files
	needless := append(s.compact(neededAfter, s.options.KeepBytes), s.dropCondemned(index)...)
	s.mu.Unlock()
	return s.fail(s.removeSegments(needless))
}

// Body is a snapshot's body, and the files that the snapshot names.
type Body struct {
	io.Reader
	io.Closer
	Files []File
	file  io.ReaderAt
}

// Rewind goes back to the start of the body.
func (b *Body) Rewind() error {
	_, _, again, err := readSnapshot(io.NewSectionReader(b.file, 0, math.MaxInt64))
	if err == nil {
		b.Reader = again.Reader
	}
	return err
}

// OpenSnapshot opens the newest snapshot, or returns ErrNoSnapshot. The body
// gives only verified bytes, fails with ErrCorrupt, and stays readable after a
// newer snapshot is saved. The caller closes it.
func (s *Store) OpenSnapshot() (index uint64, meta []byte, body *Body, err error) {
	file, err := s.openSnapshotFile()
	if errors.Is(err, iofs.ErrNotExist) {
		return 0, nil, nil, ErrNoSnapshot
	}
	if err != nil {
		return 0, nil, nil, err
	}
	content, err := s.mendedIfRotten(file)
	if err == nil {
		index, meta, body, err = readSnapshot(io.NewSectionReader(content, 0, math.MaxInt64))
	}
	if err != nil {
		return 0, nil, nil, errors.Join(fmt.Errorf("%s: %w", s.path(snapshotName), err), file.Close())
	}
	body.Closer, body.file, body.Files = file, content, s.located(body.Files)
	return index, meta, body, nil
}

func (s *Store) openSnapshotFile() (vfs.File, error) {
	s.naming.Lock()
	defer s.naming.Unlock()
	return s.fs.Open(s.path(snapshotName))
}

func readSnapshot(file io.Reader) (index uint64, meta []byte, body *Body, err error) {
	in, err := snapshotFormat.NewReader(file)
	if err != nil {
		return 0, nil, nil, err
	}
	var head [snapshotHeadBytes]byte
	if err := checked.Fill(in, head[:]); err != nil {
		return 0, nil, nil, err
	}
	sizeBytes := le.Uint32(head[8:])
	if sizeBytes&^namesFiles > maxMetaBytes {
		return 0, nil, nil, ErrCorrupt
	}
	meta, body = make([]byte, sizeBytes&^namesFiles), &Body{Reader: in}
	err = checked.Fill(in, meta)
	if err == nil && sizeBytes&namesFiles != 0 {
		body.Files, err = readFileList(in)
	}
	return le.Uint64(head[:]), meta, body, err
}
