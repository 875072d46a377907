package replica

// This file is all that a node does for an observer: it answers three questions, from its disk.
// The core never hears of an observer, and nothing here is waited for. observer.go is the other end.
//
// A connection carries questions, each followed by its answer. Both are written by encoding/binary.

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
)

const (
	// observerShareBytes is what one observer may cost a node in a second. A question costs questionBytes, so it gets 64.
	observerShareBytes, questionBytes = 32 << 20, 512 << 10
	// pullBytes is about the most log in one answer.
	pullBytes = 1 << 20
)

// wanted is the kind of a question.
type wanted uint8

const (
	wantsEntries  wanted = iota // The answer is followed by the newest cosigned checkpoint, and then the entries.
	wantsEnd                    // The answer's End is from after a barrier.
	wantsSnapshot               // The snapshot is sent in place of an answer, and ends the connection.
)

type observerQuestion struct {
	Wants wanted
	// At is the entry to go on from, or the snapshot of which the observer has SkipBytes.
	At        ledger.Point
	SkipBytes int64
}

// finding is what a node has made of a question.
type finding uint8

const (
	answered    finding = iota
	unable              // It is not running or not fresh, or cannot read its disk.
	compacted           // Only its snapshot has the entries.
	otherBranch         // Its log does not go on from At.
)

type observerAnswer struct {
	Finding finding
	End     ledger.Point
	Entries uint32
}

// observerShare limits one observer at this node, over all its connections.
type observerShare struct {
	bytes    *rate.Limiter
	snapshot sync.Mutex
}

// pacedWriter writes no faster than a share allows.
type pacedWriter struct {
	io.Writer
	pay func(bytes int) error
}

func (w pacedWriter) Write(p []byte) (int, error) {
	if err := w.pay(len(p)); err != nil {
		return 0, err
	}
	return w.Writer.Write(p)
}

// ServeObserver answers an observer until it hangs up or stalls, and closes the connection.
// It is for a log that holds nothing private.
func (r *Replica) ServeObserver(name string, conn net.Conn) {
	s := newStream(r.ctx, conn)
	defer s.Close()
	stored, _ := r.observers.LoadOrStore(name, &observerShare{bytes: rate.NewLimiter(observerShareBytes, observerShareBytes)})
	share := stored.(*observerShare)
	pay := func(bytes int) error { return share.bytes.WaitN(r.ctx, bytes) }
	out := bufio.NewWriterSize(pacedWriter{s, pay}, 64<<10)
	for {
		var q observerQuestion
		s.allow(streamPatience)
		if binary.Read(s, binary.BigEndian, &q) != nil || pay(questionBytes) != nil {
			return
		}
		s.allow(freshPatience + streamPatience)
		u := r.current.Load()
		var err error
		switch q.Wants {
		case wantsEntries:
			err = u.sendEntries(out, q.At)
		case wantsEnd:
			err = binary.Write(out, binary.BigEndian, u.freshEnd(r.ctx))
		default:
			u.lendSnapshot(out, name, share, q)
			return
		}
		if err != nil || out.Flush() != nil {
			return
		}
	}
}

// lastApplied is not known while the run is stopped or hung, nor between a snapshot and the next entry.
func (u *run) lastApplied() (end ledger.Point, known bool) {
	if u.hung.Load() {
		return end, false
	}
	u.with(func(c *core.Core) {
		if known = u.applied != nil && u.applied.Index == c.Status().Applied; known {
			end = u.applied.Point
		}
	})
	return end, known
}

func (u *run) freshEnd(ctx context.Context) observerAnswer {
	ctx, cancel := context.WithTimeout(ctx, freshPatience)
	defer cancel()
	if u.joinBarrier(false).wait(ctx) == nil {
		if end, known := u.lastApplied(); known {
			return observerAnswer{End: end}
		}
	}
	return observerAnswer{Finding: unable}
}

func (u *run) sendEntries(out io.Writer, after ledger.Point) error {
	end, known := u.lastApplied()
	if !known {
		return binary.Write(out, binary.BigEndian, observerAnswer{Finding: unable})
	}
	entries, err := u.host.After(after, end.Index, pullBytes)
	answer := observerAnswer{Entries: uint32(len(entries))}
	switch {
	case errors.Is(err, disk.ErrCompacted):
		answer.Finding = compacted
	case errors.Is(err, host.ErrOtherBranch):
		answer.Finding = otherBranch
	case err != nil:
		answer.Finding = unable
	}
	if err := binary.Write(out, binary.BigEndian, answer); err != nil || answer.Finding != answered {
		return err
	}
	_, err = protodelim.MarshalTo(out, u.r.cosigned.Load())
	for i := 0; i < len(entries) && err == nil; i++ {
		_, err = protodelim.MarshalTo(out, entries[i])
	}
	return err
}

// lendSnapshot sends the stored snapshot. An observer cannot have a new one made.
func (u *run) lendSnapshot(out *bufio.Writer, name string, share *observerShare, q observerQuestion) {
	if _, known := u.lastApplied(); !known || !share.snapshot.TryLock() {
		return
	}
	defer share.snapshot.Unlock()
	if u.host.SendSnapshot(out, name, host.Question{Begun: q.At, SkipBytes: q.SkipBytes}) == nil {
		_ = out.Flush() // The observer asks again.
	}
	// What was skipped has been read from the disk all the same, so the next transfer waits until that is paid for.
	for owed := min(q.SkipBytes, 60*observerShareBytes); owed > 0 && share.bytes.WaitN(u.r.ctx, questionBytes) == nil; {
		owed -= questionBytes
	}
}
