package host

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// saver decides when to take a snapshot. One is captured at a checkpoint and
// saved once a majority has signed that checkpoint, so every stored snapshot
// carries its own proof.
type saver struct {
	stretch          float64      // lengthens the gap between snapshots, so that nodes take turns
	sinceBytes       atomic.Int64 // of log since the last save began
	sinceCheckpoints atomic.Int64 // likewise; there is about one a second
	rosterVersion    uint64       // at the last save; a snapshot signed with retired keys is no use to others
	captured         *capture
	saving           atomic.Bool
	lastBytes        atomic.Int64
	needed           atomic.Bool // the last save failed, or lacks a majority's signatures
	asked            atomic.Bool // a rival waits for a new one
	suspect          atomic.Bool // a read met damage
	// checkpoint is this node's statement, if the last applied entry asked for one.
	checkpoint *wire.Certificate
}

// capture is the state at one entry, held in memory until it is saved or dropped.
type capture struct {
	index   uint64
	version uint32
	ledger  *wire.Ledger
	terms   ledger.Terms
	write   func(io.Writer) error
	take    func() ([]byte, []disk.File, error) // in place of write, for a Filer
	release func()
}

// entryCostBytes stands for the time that replaying any entry takes, however small.
const entryCostBytes = 1 << 10

// A restart replays the log since the snapshot, which takes several times as long for each byte as loading that.
// So a snapshot is due once the log is half its size. But under a heavy load that would be every few seconds. So saving
// takes savedPerCheckpoint of the disk at most, until the log is twice its size: journal/restart.md.
const leastLogPerSnapshot, mostLogPerSnapshot, savedPerCheckpoint = 0.5, 2, 8 << 20

// Refresh asks for a snapshot at the next checkpoint, if that would be less to send than
// the log since the stored one. So no rival can make this node write more snapshot than log.
// It returns a function that reports whether the snapshot is still to come.
func (h *Host) Refresh() (pending func() bool) {
	s := &h.saver
	if s.sinceBytes.Load() > max(int64(h.SnapshotBytes)/4, s.lastBytes.Load()) {
		s.asked.Store(true)
	}
	return func() bool { return s.asked.Load() || s.saving.Load() }
}

func (s *saver) beginGap() {
	s.sinceBytes.Store(0)
	s.sinceCheckpoints.Store(0)
}

func (s *saver) drop() {
	if s.captured != nil {
		s.captured.release()
		s.captured = nil
	}
}

func (s *saver) noteDamage(err error) {
	if errors.Is(err, disk.ErrCorrupt) {
		s.suspect.Store(true)
	}
}

// Apply applies the next committed entry.
func (h *Host) Apply(e *ledger.Entry) ledger.Outcome {
	o := h.applyWatched(e)
	s := &h.saver
	s.checkpoint = o.Checkpoint
	if o.Checkpoint != nil {
		s.sinceCheckpoints.Add(1)
		h.loans.age(1)
		clear(h.downloads) // The log is moving again, so half-fetched snapshots are not needed.
	}
	costBytes := int64(len(e.Data) + entryCostBytes)
	if h.store.FilesHeld() {
		// The peer that is taking the files will then need the log since. So the next
		// snapshot, which lets that log go, is put off for as long again as they take.
		s.sinceBytes.Add(-costBytes)
		return o
	}
	s.sinceBytes.Add(costBytes)
	if o.Checkpoint == nil || s.captured != nil || s.saving.Load() {
		return o
	}
	if h.SnapshotDue() || s.rosterVersion != o.Roster.Version || s.needed.Load() || s.asked.Load() || h.store.Condemned() {
		s.captured = h.capture()
	}
	return o
}

// SnapshotDue reports whether the log has grown enough for the next snapshot. Any goroutine may call it.
func (h *Host) SnapshotDue() bool {
	s := &h.saver
	size, logPerSnapshot := s.lastBytes.Load(), float64(mostLogPerSnapshot)
	if s.sinceCheckpoints.Load()*savedPerCheckpoint >= size {
		logPerSnapshot = leastLogPerSnapshot
	}
	gapBytes := s.stretch * max(float64(h.SnapshotBytes), logPerSnapshot*float64(size))
	return float64(s.sinceBytes.Load()) >= gapBytes && !h.store.FilesHeld()
}

func (h *Host) capture() *capture {
	view := h.Ledger.View()
	c := &capture{index: view.Applied.Index, version: h.poolVersion(), ledger: h.Ledger.State(), terms: h.Ledger.UnsignedTerms()}
	if filer, ok := h.filer(); ok {
		c.take, c.release = filer.SnapshotFiles()
	} else {
		c.write, c.release = h.Machine.Snapshot()
	}
	return c
}

// NoteCertified takes the last entry that is certified, before Cosigned.
func (h *Host) NoteCertified(index uint64) { h.store.NoteCertified(index) }

// Cosigned takes a checkpoint that a majority signed. If a snapshot waits for
// it, it returns the slow work of saving that, to be run on any goroutine.
func (h *Host) Cosigned(cert *wire.Certificate) (save func() error) {
	s := &h.saver
	c := s.captured
	if c == nil || cert.Point.Index < c.index {
		return nil
	}
	if cert.Point.Index > c.index {
		s.drop()
		return nil
	}
	s.captured, s.rosterVersion = nil, h.Ledger.View().Roster.Version
	s.saving.Store(true)
	s.beginGap()
	s.asked.Store(false)
	return func() error {
		defer s.saving.Store(false)
		return h.save(c, cert)
	}
}

func (h *Host) save(c *capture, cert *wire.Certificate) error {
	defer c.release()
	head := ledger.Encode(&wire.Snapshot{Version: c.version, Certificate: cert, Ledger: c.ledger, Terms: c.terms.Wire()})
	if c.take != nil {
		err := h.saveFiles(c, head)
		h.saver.needed.Store(err != nil)
		return err
	}
	var size counter
	err := h.store.SaveSnapshot(c.index, head, func(w io.Writer) error { return c.write(io.MultiWriter(w, &size)) })
	h.saver.needed.Store(err != nil)
	h.saver.lastBytes.Store(int64(size))
	return err
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

// RestoreStored loads a store's snapshot into a ledger, and returns its
// certificate, or nil if there is no snapshot.
func RestoreStored(store *disk.Store, l *ledger.Ledger) (*wire.Certificate, error) {
	_, meta, body, err := store.OpenSnapshot()
	if errors.Is(err, disk.ErrNoSnapshot) {
		return nil, nil //nolint:nilnil // no snapshot is not a failure
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	var head wire.Snapshot
	if err := head.UnmarshalVT(meta); err != nil {
		return nil, fmt.Errorf("decode the snapshot's header: %w: %w", disk.ErrCorrupt, err)
	}
	// Only the checksums can say that it is damaged. Any other failure, such as
	// a later format or a full disk, must not cost the node its data.
	source := &watchedReader{Reader: body}
	if err := l.Restore(&head, &Stored{Reader: source, Files: body.Files}); err != nil {
		return nil, cmp.Or(source.err, err) // A machine may call a failed read damage.
	}
	return head.Certificate, nil
}

// watchedReader remembers a failure of the reader itself.
type watchedReader struct {
	io.Reader
	err error
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && err != io.EOF {
		r.err = err
	}
	return n, err
}
