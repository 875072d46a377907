package tracks

// This file has reports written to the spool's files before they are answered.
//
// A write can hang, and a request cannot take one back. So one goroutine writes for all requests, and they wait for it
// with a time limit. Whatever is added during one write shares the next. See journal/reports-kept-by-their-taker.md.

import (
	"sync/atomic"
	"time"
)

// writePatience is how long after a batch was first asked for any answer still waits for it. A disk that hangs so
// delays the answers of that one moment, and no later ones.
const writePatience = 200 * time.Millisecond

// Batch is the reports that share a write. A nil Batch has been written. It is safe for concurrent use.
type Batch struct {
	spool *spool
	// done is closed once the write has ended, even if it has failed.
	done      chan struct{}
	isWritten atomic.Bool

	// spool.mu guards these. asked is zero until Begin.
	parcels []*parcel
	asked   time.Time
	// unlent are this node's own reports in it, until they are lent.
	unlent []taken
}

// Begin has the batch written now, and reports whether Wait would wait. It never waits itself.
func (b *Batch) Begin() (isPending bool) { return b.begin() > 0 }

// Wait returns once the kernel has the batch. If the disk has failed or is too slow, it sends the batch to the node's siblings instead.
func (b *Batch) Wait() {
	if left := b.begin(); left > 0 {
		limit := time.NewTimer(left)
		defer limit.Stop()
		select {
		case <-b.done:
		case <-limit.C:
		}
	}
	if b != nil && !b.isWritten.Load() {
		b.lend()
	}
}

// lend also waits for any other answer that is lending the batch.
func (b *Batch) lend() {
	s := b.spool
	s.lending.Lock()
	defer s.lending.Unlock()
	s.mu.Lock()
	reports := b.unlent
	b.unlent = nil
	s.mu.Unlock()
	if len(reports) > 0 {
		s.lend(reports)
	}
}

// begin returns how much longer the batch is worth waiting for.
func (b *Batch) begin() time.Duration {
	if b == nil {
		return 0
	}
	select {
	case <-b.done:
		return 0
	default:
	}
	s := b.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.asked.IsZero() {
		b.asked = time.Now()
		if !s.hasWriter {
			s.hasWriter = true
			go s.writeAsked()
		}
	}
	return writePatience - time.Since(b.asked)
}

func (s *spool) writeAsked() {
	for s.keepsWriter() {
		s.files.Lock()
		s.writeBatch()
		s.files.Unlock()
	}
}

// keepsWriter reports whether the open batch has been asked for. If not, the writer must end.
func (s *spool) keepsWriter() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasWriter = s.batch != nil && !s.batch.asked.IsZero()
	return s.hasWriter
}

// writeBatch needs files.
func (s *spool) writeBatch() {
	s.mu.Lock()
	b := s.batch
	s.batch = nil
	s.mu.Unlock()
	if b == nil {
		return
	}
	defer close(b.done)
	isWritten := true
	for _, p := range b.parcels {
		if !p.isOffDisk && !s.isClosed {
			s.writeParcel(p)
		}
		isWritten = isWritten && !p.isOffDisk && !s.isClosed
	}
	b.isWritten.Store(isWritten)
}
