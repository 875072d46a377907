// Package disk keeps a replica's log, state and snapshot in one folder.
//
// The log is a run of segment files. Each Append is one checksummed record,
// and is atomic in a crash. Each sync also puts a copy of its records in the segment's
// spare (spare.go). Records once written are never changed: a replaced suffix is overridden by a later
// record, and each Open starts a new segment that says where the last one
// ends. The package starts no goroutine and reads no clock.
//
// Invariants:
//
//   - Once a synced Append has returned, it and all before it survive a loss of power.
//   - Open cuts off only a write that a crash left unfinished (torn.go). Any other
//     damage is ErrCorrupt, and the files are kept for repair (salvage.go).
//   - After a failed write or sync, every write fails until the store is opened again.
//   - The log reaches back to the snapshot, with no gap.
//
// layouts.go gives the layouts.
package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/disk/checked"
)

var (
	// ErrCorrupt means damage that is not a torn tail. Salvage reads what is
	// left. A failed read is never ErrCorrupt.
	ErrCorrupt = checked.ErrCorrupt
	// ErrNewerFormat means that a later release wrote the folder. Keep it.
	ErrNewerFormat = checked.ErrNewerFormat
	// ErrCompacted means that the entry is now only in the snapshot.
	ErrCompacted = errors.New("disk: the entry has been compacted")
	// ErrNoSnapshot means that no snapshot has been saved.
	ErrNoSnapshot = errors.New("disk: no snapshot")
	// ErrFailed wraps a failed write or sync. What reached the disk is then
	// unknown, so every write fails until the store is opened again.
	ErrFailed = errors.New("disk: a write failed; free space or repair the disk")
	// ErrClosed means that the store is closed, or open only for reading.
	ErrClosed = errors.New("disk: the store is not open for writing")
)

// Entry is one entry of the log.
type Entry struct {
	Index, Term uint64
	Kind        uint8
	Chain       [32]byte
	Data        []byte
}

// Options tunes a Store. Simulations use small values to reach every path.
type Options struct {
	// SegmentBytes is the size at which the log moves to a new file, and so the
	// unit of compaction. The default is 16 MiB.
	SegmentBytes int
	// KeepBytes is how much log stays before a snapshot, so that a peer that is
	// a little behind needs no snapshot. The default is 32 MiB.
	KeepBytes int
	// FallbackBytes is the most log that stays for the sake of a fallback (fallback.go). With 0, none is kept.
	FallbackBytes int
	// ReadFiles has Open check and mend the content of the files that the snapshot names.
	ReadFiles bool
}

func (o Options) withDefaults() Options {
	return Options{
		SegmentBytes:  min(cmp.Or(o.SegmentBytes, 16<<20), maxRecordBytes),
		KeepBytes:     cmp.Or(o.KeepBytes, 32<<20),
		FallbackBytes: o.FallbackBytes,
		ReadFiles:     o.ReadFiles,
	}
}

// Store is an open folder. Append, Restart and Close belong to one goroutine;
// the other methods are safe on any.
type Store struct {
	folder
	options  Options
	lock     io.Closer // nil if read-only or closed
	cutTail  bool
	restored restored // by Open

	appending sync.Mutex // guards tail
	tail      tail

	// publishing is held while the snapshot is replaced and the log compacted.
	publishing sync.Mutex
	// naming keeps an open of the snapshot from straddling its replacement, so
	// that holdSpace sees every reader of the old one.
	naming sync.Mutex
	// linking is held from when a snapshot's files are taken in until it is published, and while others are removed.
	linking sync.Mutex
	holders atomic.Int32 // see HoldFiles
	rotten  atomic.Bool  // the last Scrub found the snapshot damaged

	// mu guards the rest, and is never held during I/O.
	mu sync.Mutex
	contents
	snapshotIndex uint64   // 0 if none; at least first-1
	fallback      *uint64  // the index of that snapshot, or nil
	certified     uint64   // as last noted
	files         []File   // that the snapshot names
	mended        []string // by Open, and not yet reported
	drafts        int      // snapshots begun, to name their files
	failure       error    // why writes are refused
}

// CutTail reports whether Open cut off what it took for a torn write.
func (s *Store) CutTail() bool { return s.cutTail }

// State returns the state last appended, or nil. The caller must not change it.
func (s *Store) State() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state
}

// Bounds returns the indexes of the first and last entries. An empty log has
// first == last+1, and a new one is (1, 0).
func (s *Store) Bounds() (first, last uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.first, s.last()
}

// Err returns why writes are refused, or nil.
func (s *Store) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure
}

// fail refuses all further writes, if err is not nil.
func (s *Store) fail(err error) error {
	if err == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.failure = fmt.Errorf("%w: %w", ErrFailed, err)
	}
	return s.failure
}

// Read returns the entries that start at from and whose Data fit in maxBytes:
// at least one, unless from is past the last. The caller owns them.
func (s *Store) Read(from uint64, maxBytes int) ([]Entry, error) {
	s.mu.Lock()
	runs, err := s.locate(from, maxBytes)
	s.mu.Unlock()
	if err != nil {
		return nil, err
	}
	reader := segmentReader{folder: s.folder, restored: s.restored}
	defer reader.close()
	var entries []Entry
	for _, run := range runs {
		found, err := reader.read(run)
		if err != nil {
			if s.dropped(run.segment) { // since locate
				return nil, ErrCompacted
			}
			return nil, err
		}
		for _, e := range found {
			maxBytes -= len(e.Data)
			if maxBytes < 0 && len(entries) > 0 {
				return entries, nil
			}
			entries = append(entries, e)
		}
	}
	return entries, nil
}

// Outweighs reports whether the snapshot covers an entry, and the log from there on is larger than some size.
func (s *Store) Outweighs(from uint64, sizeBytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return from <= s.snapshotIndex && s.outweighs(from, sizeBytes)
}

// outweighs reports whether the log from an entry on is larger than some size. It needs mu.
func (s *Store) outweighs(from uint64, sizeBytes int64) bool {
	for i := len(s.runs) - 1; i >= 0 && s.runs[i].first >= from && sizeBytes >= 0; i-- {
		sizeBytes -= int64(s.runs[i].sizeBytes)
	}
	return sizeBytes < 0
}

// ReadBack returns entries that end at through, newest first, until it has more
// than maxBytes. It leaves out those that it cannot read.
func (s *Store) ReadBack(through uint64, maxBytes int) (entries []Entry) {
	reader := segmentReader{folder: s.folder, restored: s.restored}
	defer reader.close()
	_, last := s.Bounds()
	for through = min(through, last); maxBytes >= 0; {
		s.mu.Lock()
		runs, _ := s.locate(through, -1)
		s.mu.Unlock()
		if len(runs) == 0 {
			break
		}
		r := runs[0]
		r.count, r.skip = r.skip+1, 0
		found, _ := reader.read(r)
		for _, e := range slices.Backward(found) {
			entries = append(entries, e)
		}
		through, maxBytes = r.first-1, maxBytes-int(r.sizeBytes)
	}
	return entries
}

func (s *Store) dropped(seg *segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return seg.number < s.segments[0].number
}

// segmentReader reads records, keeping the latest file open.
type segmentReader struct {
	folder
	restored restored
	number   uint64
	file     vfs.File
}

func (r *segmentReader) read(run run) ([]Entry, error) {
	name := segmentName(run.segment.number)
	if r.file == nil || r.number != run.segment.number {
		r.close()
		file, err := r.fs.Open(r.path(name))
		if err != nil {
			return nil, err
		}
		r.file, r.number = file, run.segment.number
	}
	raw := make([]byte, run.sizeBytes)
	if n, err := r.file.ReadAt(raw, int64(run.offset)); n < len(raw) && !errors.Is(err, io.EOF) {
		return nil, err
	}
	r.restored.cover(raw, run)
	rec, ok := decodeRecord(raw, run.offset, run.segment.salt, nil)
	if !ok || len(rec.entries) < run.count || rec.entries[0].Index != run.first {
		return nil, r.damaged(name, run.offset)
	}
	return rec.entries[run.skip:run.count], nil
}

func (r *segmentReader) close() {
	if r.file != nil {
		_ = r.file.Close() // only read
		r.file = nil
	}
}
