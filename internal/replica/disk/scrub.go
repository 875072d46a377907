package disk

// A running node seldom reads what it has written, so damage would wait until
// the next start, when the other copies may have gone bad too. Scrub finds it
// sooner. The node still has its state in memory then, so the cure is a new
// snapshot, after which Condemn has the old files go.

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/disk/checked"
)

const scrubStepBytes = 256 << 10

// Scrub checks every stored byte that matters, and returns the names of the
// damaged files. It tells pace of each read, and gives up if that fails.
func (s *Store) Scrub(pace func(bytes int) error) (damaged []string, err error) {
	s.mu.Lock()
	segments, endBytes, hasSnapshot := slices.Clone(s.segments), s.endBytes, s.snapshotIndex > 0
	s.mu.Unlock()
	judge := func(name string, err error) error {
		if errors.Is(err, ErrCorrupt) || errors.Is(err, iofs.ErrNotExist) {
			damaged = append(damaged, name)
			return nil
		}
		return err
	}
	for _, seg := range slices.Backward(segments) {
		err := s.scrubSegment(seg, endBytes, pace)
		if s.dropped(seg) {
			break
		}
		if err := judge(segmentName(seg.number), err); err != nil {
			return nil, err
		}
		endBytes = seg.previousBytes
	}
	if hasSnapshot {
		err = judge(snapshotName, s.scrubSnapshot(pace))
	}
	s.rotten.Store(slices.Contains(damaged, snapshotName))
	return damaged, err
}

// mendedIfRotten reads a snapshot through its parity while it waits to be replaced. That
// takes a checkpoint, which may need the very peer that asks for the snapshot.
func (s *Store) mendedIfRotten(file vfs.File) (io.ReaderAt, error) {
	if !s.rotten.Load() || !s.Condemned() {
		return file, nil
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return mend(file, info.Size())
}

func (s *Store) scrubSegment(seg *segment, endBytes uint32, pace func(int) error) error {
	file, err := s.fs.Open(s.path(segmentName(seg.number)))
	if err != nil {
		return err
	}
	defer file.Close()
	uncache(file, int64(endBytes))
	// A pass is slow, so it holds one record at a time.
	in := bufio.NewReaderSize(pacedReader{io.LimitReader(file, int64(endBytes)), pace}, min(int(endBytes), scrubStepBytes))
	data := make([]byte, seg.spare.to)
	if err := checked.Fill(in, data); err != nil {
		return err
	}
	if err := s.scrubFront(seg, file, data); err != nil {
		return err
	}
	var scratch []Entry
	for offset := seg.spare.to; offset < endBytes; {
		data = data[:recordHeadBytes]
		if err := checked.Fill(in, data); err != nil {
			return err
		}
		sizeBytes := le.Uint32(data[8:])
		if sizeBytes < recordHeadBytes || sizeBytes > endBytes-offset {
			return ErrCorrupt
		}
		data = slices.Grow(data, int(sizeBytes)-len(data))[:sizeBytes]
		if err := checked.Fill(in, data[recordHeadBytes:]); err != nil {
			return err
		}
		rec, ok := decodeRecord(data, offset, seg.salt, scratch)
		if !ok {
			return ErrCorrupt
		}
		offset, scratch = offset+sizeBytes, rec.entries
	}
	return nil
}

// scrubFront checks what was read of a segment before its records.
func (s *Store) scrubFront(seg *segment, file vfs.File, front []byte) error {
	head, ok := decodeSegmentHead(front)
	if !ok {
		return ErrCorrupt
	}
	if !seg.spare.isSound(front, seg.salt) { // A sync may have been writing it.
		s.appending.Lock()
		_, err := file.ReadAt(front, 0)
		s.appending.Unlock()
		if err != nil {
			return err
		}
	}
	if head.spare = seg.spare; *head != *seg || !seg.spare.isSound(front, seg.salt) {
		return ErrCorrupt
	}
	return nil
}

func (s *Store) scrubSnapshot(pace func(int) error) error {
	file, err := s.openSnapshotFile()
	if err != nil {
		return err
	}
	defer file.Close()
	uncache(file, 0)
	var found parity
	_, _, body, err := readSnapshot(io.TeeReader(pacedReader{file, pace}, &found))
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, body); err != nil {
		return err
	}
	trailer, err := io.ReadAll(file)
	if err == nil && len(trailer) > 0 && !bytes.Equal(trailer, found.trailer()) { // The first format has no trailer.
		return ErrCorrupt
	}
	return err
}

type pacedReader struct {
	io.Reader
	pace func(bytes int) error
}

func (r pacedReader) Read(p []byte) (int, error) {
	p = p[:min(len(p), scrubStepBytes)]
	if err := r.pace(len(p)); err != nil {
		return 0, err
	}
	return r.Reader.Read(p)
}

// Keep links files into a new folder beside the store, where they outlast their
// removal from it, and returns that folder's path.
func (s *Store) Keep(names []string) (string, error) {
	dir, err := s.asideName()
	if err != nil {
		return "", err
	}
	aside := folder{s.fs, dir}
	if err := aside.create(); err != nil {
		return "", err
	}
	for _, name := range names {
		if err := vfs.LinkOrCopy(s.fs, s.path(name), aside.path(name)); err != nil && !errors.Is(err, iofs.ErrNotExist) {
			return "", fmt.Errorf("keep %s: %w", name, err)
		}
	}
	return dir, aside.sync()
}

// Condemn starts a new segment, and has all before it go with the first snapshot that covers them.
func (s *Store) Condemn() error {
	s.appending.Lock()
	defer s.appending.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	_, last := s.Bounds()
	if err := s.roll(last); err != nil {
		return s.fail(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spared = s.segments[len(s.segments)-1]
	return nil
}

// Condemned reports whether files still wait for that snapshot.
func (s *Store) Condemned() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spared != nil
}

// dropCondemned forgets, and returns, the condemned segments, if a snapshot at index covers them.
func (c *contents) dropCondemned(index uint64) []*segment {
	n := slices.Index(c.segments, c.spared)
	if n >= 0 && c.spared.after > index {
		return nil
	}
	c.spared = nil
	return c.dropSegments(max(n, 0))
}
