package mesh

// This file keeps one lost packet from holding up a link between providers.
//
// TCP delivers in order, so after a loss everything waits more than a round trip. A
// receiver that sees such waits asks, in its beats, for copies. The sender then also
// writes each small batch of messages to two spare connections, and the first to
// arrive is delivered. A clean link, and one that is merely full, carry no copies.
//
// Each batch starts with a mark, which numbers its first message and says when it left.
// It also says how late the last beat came. The two clocks' difference cancels in the sum
// of both delays, so the receiver learns the round trip.
//
// Invariants:
//
//   - The main connection carries every message. A spare may skip any.
//   - A copy is delivered only if it is the very next message, so order holds and nothing comes twice.

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	spareCount = 2
	// markChannel carries marks. Their body is a message's number, the sender's clock and a beat's delay.
	markChannel   = 0xfe
	markBodyBytes = 24
	// leastCopiedTrip is the round trip under which a loss costs too little to matter.
	leastCopiedTrip = 5 * time.Millisecond

	// A late batch starts a trial of copies. They go on while one is sometimes far ahead.
	trialFor, copyFor = 5 * time.Second, time.Minute
	// fullAfter is how long every batch must be late for the link to count as full.
	fullAfter = 500 * time.Millisecond
	// restFor is the pause after a trial that showed no gain, or a full link.
	restFor = 20 * time.Second
	// usualFor is how long the least delay is remembered. Clocks drift, and routes change.
	usualFor = 30 * time.Second
)

// A beat is one byte, which is 1 to ask for copies, and the receiver's clock.
type beat [9]byte

var started = time.Now()

// clock is monotonic, and never near zero.
func clock() time.Duration { return time.Hour + time.Since(started) }

// spares is the sending side. It belongs to one main connection.
type spares struct {
	number    uint64       // of the next message; it starts at random, so that no other connection's copies fit
	beatDelay atomic.Int64 // zero before the first beat
	conns     [spareCount]atomic.Pointer[conn]
	stop      context.CancelFunc // nil while no copies are wanted; only hearBeats uses it
}

// mark returns what goes before a batch, which is nothing within a provider.
func (l *link) mark(c *conn, messages int) (mark []byte) {
	if back := c.spares.beatDelay.Load(); l.peer.Provider != l.mesh.config.Provider && back != 0 && messages > 0 {
		mark = append(make([]byte, 0, headerBytes+markBodyBytes), markChannel, 0, 0, 0, markBodyBytes)
		mark = binary.BigEndian.AppendUint64(mark, c.spares.number)
		mark = binary.BigEndian.AppendUint64(mark, uint64(clock()))
		mark = binary.BigEndian.AppendUint64(mark, uint64(back))
	}
	c.spares.number += uint64(messages)
	return mark
}

// copy writes a batch to each spare that has room, and never waits.
func (s *spares) copy(mark []byte, batch []*frame) {
	for i := range s.conns {
		if c := s.conns[i].Load(); c != nil && c.socket.offerKept() {
			if c.writeFrames(mark, batch, func() error { return nil }) != nil {
				c.abort()
			}
		}
	}
}

// onBeat opens or closes the spares. An empty beat stands for the main connection's end.
func (l *link) onBeat(s *spares, b beat) {
	s.beatDelay.Store(int64(clock()) - int64(binary.BigEndian.Uint64(b[1:])))
	switch wanted := b[0] == 1; {
	case wanted && s.stop == nil:
		var ctx context.Context
		ctx, s.stop = context.WithCancel(l.ctx)
		l.mesh.config.Logger.Debug("a peer asks for copies", "peer", l.peer.Name)
		for i := range s.conns {
			l.mesh.tasks.Go(func() { l.keepSpare(ctx, &s.conns[i]) })
		}
	case !wanted && s.stop != nil:
		s.stop()
		s.stop = nil
	}
}

func (l *link) keepSpare(ctx context.Context, slot *atomic.Pointer[conn]) {
	for ctx.Err() == nil {
		if c, err := l.dial(ctx, (*link).pins, false); err == nil {
			unbind := context.AfterFunc(ctx, c.abort)
			c.begin(purposeCopies)
			slot.Store(c)
			_, _ = c.Read(make([]byte, 1)) // The peer sends nothing, so this waits for the end.
			slot.CompareAndSwap(c, nil)
			unbind()
			c.abort()
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// sequence is the receiving side: it merges one main connection with its spares.
type sequence struct {
	mu   sync.Mutex // held while a message is delivered
	next uint64     // the number of the first message not yet delivered
	// aheadAt is since when copies have been ahead of the main connection, or zero.
	aheadAt time.Duration

	// usual is the least delay seen, with the difference between the two clocks.
	usual, usualAt time.Duration
	lateAt         time.Duration // since when every batch has taken much longer, or zero
	roundTrip      time.Duration // the least seen
	restUntil      time.Duration
	copiesUntil    atomic.Int64
}

func (s *sequence) beat() (b beat) {
	now := clock()
	if now < time.Duration(s.copiesUntil.Load()) {
		b[0] = 1
	}
	binary.BigEndian.PutUint64(b[1:], uint64(now))
	return b
}

// observe judges the link by a batch on the main connection. It needs s.mu.
func (s *sequence) observe(m mark, now time.Duration) {
	delay := now - m.sent
	s.roundTrip = min(cmp.Or(s.roundTrip, time.Hour), max(delay+m.beatDelay, 1))
	if delay <= s.usual || now-s.usualAt > usualFor {
		s.usual, s.usualAt = delay, now
	}
	late := delay - s.usual
	if late < s.roundTrip/2 {
		s.lateAt = 0
	} else if s.lateAt == 0 {
		s.lateAt = now
	}
	copying := now < time.Duration(s.copiesUntil.Load())
	switch {
	case s.roundTrip < leastCopiedTrip, s.lateAt != 0 && now-s.lateAt > fullAfter:
		s.copiesUntil.Store(0)
		s.restUntil = now + restFor
	case copying && s.aheadAt != 0 && now-s.aheadAt > s.roundTrip/2:
		s.copiesUntil.Store(int64(now + copyFor))
	case !copying && late > s.roundTrip && now >= s.restUntil:
		s.copiesUntil.Store(int64(now + trialFor))
		s.restUntil = now + trialFor + restFor
	}
	s.aheadAt = 0
}

// end refuses all further copies, before another main connection takes over.
func (s *sequence) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next = math.MaxUint64
}

type mark struct {
	number          uint64
	sent, beatDelay time.Duration
}

func readMark(channel Channel, message []byte) (mark, bool) {
	if channel != markChannel || len(message) != markBodyBytes {
		return mark{}, false
	}
	field := func(i int) uint64 { return binary.BigEndian.Uint64(message[8*i:]) }
	return mark{field(0), time.Duration(field(1)), time.Duration(field(2))}, true
}

// deliverMain delivers the main connection's messages, but for those that a copy has brought.
func (l *link) deliverMain(r io.Reader, s *sequence) error {
	var number uint64
	return l.read(bufio.NewReaderSize(r, bufferBytes), MaxMessageBytes, func(channel Channel, message []byte) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if m, ok := readMark(channel, message); ok {
			number = m.number
			s.observe(m, clock())
			return
		}
		number++
		if number > s.next {
			s.next = number
			l.deliver(channel, message)
		}
	})
}

// deliverCopies delivers those of a spare's messages that come before their originals.
func (l *link) deliverCopies(c *conn) {
	defer c.abort()
	defer l.streams.Add(-1)
	if l.streams.Add(1) > maxStreamsPerPeer {
		l.mesh.drops[dropTooManyStreams].Add(1)
		return
	}
	var number uint64
	var in *inbound
	_ = l.read(bufio.NewReaderSize(c, bufferBytes), turnBytes, func(channel Channel, message []byte) {
		if m, ok := readMark(channel, message); ok {
			l.mu.Lock()
			number, in = m.number, l.in
			l.mu.Unlock()
			return
		}
		number++
		if in == nil {
			return
		}
		s := &in.sequence
		s.mu.Lock()
		defer s.mu.Unlock()
		if number == s.next+1 {
			s.next, s.aheadAt = number, cmp.Or(s.aheadAt, clock())
			l.deliver(channel, message)
		}
	})
}
