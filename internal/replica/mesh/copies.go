package mesh

// This file keeps one lost packet from holding up a link between providers.
//
// TCP delivers in order, so after a loss everything waits more than a round trip. A
// receiver that keeps seeing such stalls asks, in its beats, for copies. The sender then
// also writes each small batch of messages to two spare connections, and the first to
// arrive is delivered. A full link or a busy machine stalls too, but holds up the copies
// as well, and they only add to its load. So they go on only while they come on time.
//
// Each batch starts with a label, which numbers its first message and says when it left.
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
	// labelChannel carries labels. Their body is a message's number, the sender's clock and a beat's delay.
	labelChannel   = 0xfe
	labelBodyBytes = 24
	// leastCopiedTrip is the round trip under which a loss costs too little to matter.
	leastCopiedTrip = 5 * time.Millisecond

	// Stalls earn a link points. Copies start at leastPoints, and each point keeps them up for
	// pointLasts. A stall that holds up the copies too costs missPoints.
	leastPoints, mostPoints, missPoints = 3, 12, 2
	pointLasts                          = 2 * time.Second
	// forgetAfter is how long a link keeps its points with no stall.
	forgetAfter = mostPoints * pointLasts
	// fullAfter is how long one stall must last for the link to count as full.
	fullAfter = 500 * time.Millisecond
	// Copies that do no good stop for a rest. Each is twice the last, until the link has all its points.
	firstRest, longestRest = time.Second, 30 * time.Second
	// usualFor is how long the least delay is remembered. Clocks drift, and routes change.
	usualFor = 30 * time.Second
)

// A beat is one byte, which is 1 to ask for copies, and then eight of the receiver's clock.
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

// label returns what goes before a batch, which is nothing within a provider.
func (l *link) label(c *conn, messages int) (label []byte) {
	if back := c.spares.beatDelay.Load(); l.peer.Provider != l.mesh.config.Provider && back != 0 && messages > 0 {
		label = append(make([]byte, 0, headerBytes+labelBodyBytes), labelChannel, 0, 0, 0, labelBodyBytes)
		label = binary.BigEndian.AppendUint64(label, c.spares.number)
		label = binary.BigEndian.AppendUint64(label, uint64(clock()))
		label = binary.BigEndian.AppendUint64(label, uint64(back))
	}
	c.spares.number += uint64(messages)
	return label
}

// copy writes a batch to each spare that has room, and never waits.
func (s *spares) copy(label []byte, batch []*frame) {
	for i := range s.conns {
		if c := s.conns[i].Load(); c != nil && c.socket.offerKept() {
			if c.writeFrames(label, batch, func() error { return nil }) != nil {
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
		l.mesh.lossyLinks.Add(1)
		l.mesh.config.Logger.Debug("a peer asks for copies", "peer", l.peer.Name)
		if l.lacksBBR.Load() {
			l.mesh.warnOfBBR.Do(func() {
				l.mesh.config.Logger.Warn("a link seems to lose packets, and is slower without BBR: run modprobe tcp_bbr", "peer", l.peer.Name)
			})
		}
		for i := range s.conns {
			l.mesh.tasks.Go(func() { l.keepSpare(ctx, &s.conns[i]) })
		}
	case !wanted && s.stop != nil:
		l.mesh.lossyLinks.Add(-1)
		s.stop()
		s.stop = nil
	}
}

// LossyLinks counts the peers that now ask for copies.
func (m *Mesh) LossyLinks() int { return int(m.lossyLinks.Load()) }

func (l *link) keepSpare(ctx context.Context, slot *atomic.Pointer[conn]) {
	for ctx.Err() == nil {
		if c, err := l.dial(ctx, l.workingAddr(), (*link).pins, false); err == nil {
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
	// copyDelay is the delay of the last copy that was delivered, with the difference between the two clocks.
	copyDelay time.Duration

	// usual is the least delay seen, with the difference between the two clocks.
	usual, usualAt time.Duration
	roundTrip      time.Duration // the least seen
	stalled        bool          // the last batch was over a round trip later than usual
	stalledAt      time.Duration // when the last stall was first seen
	points         int
	lastRest       time.Duration
	ignoreUntil    time.Duration // stalls count for nothing before this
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
func (s *sequence) observe(m label, now time.Duration) {
	delay := now - m.sent
	s.roundTrip = min(cmp.Or(s.roundTrip, time.Hour), max(delay+m.beatDelay, 1))
	if delay <= s.usual || now-s.usualAt > usualFor {
		s.usual, s.usualAt = delay, now
	}
	stalled := delay-s.usual > s.roundTrip && s.roundTrip >= leastCopiedTrip
	if stalled && !s.stalled {
		s.onStall(now, m.number < s.next && s.copyDelay-s.usual < s.roundTrip/2)
	} else if stalled && now-s.stalledAt > fullAfter && s.points > 0 {
		s.rest(now)
	}
	s.stalled = stalled
}

func (s *sequence) onStall(now time.Duration, copyOnTime bool) {
	if now-s.stalledAt > forgetAfter {
		s.points = 0
	}
	s.stalledAt = now
	copying := now < time.Duration(s.copiesUntil.Load())
	switch {
	case now < s.ignoreUntil:
	case copying && !copyOnTime:
		s.points -= missPoints
		if s.points <= 0 {
			s.rest(now)
		}
	case !copying && s.points+1 < leastPoints:
		s.points++
	default:
		s.points = min(s.points+1, mostPoints)
		if !copying {
			s.points, s.ignoreUntil = leastPoints, now+beatInterval+6*s.roundTrip // The spares have yet to open.
		} else if s.points == mostPoints {
			s.lastRest = 0
		}
		s.copiesUntil.Store(int64(now + time.Duration(s.points)*pointLasts))
	}
}

func (s *sequence) rest(now time.Duration) {
	s.lastRest = min(max(2*s.lastRest, firstRest), longestRest)
	s.points, s.ignoreUntil = 0, now+s.lastRest
	s.copiesUntil.Store(0)
}

// end refuses all further copies, before another main connection takes over.
func (s *sequence) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next = math.MaxUint64
}

type label struct {
	number          uint64
	sent, beatDelay time.Duration
}

func readLabel(channel Channel, message []byte) (label, bool) {
	if channel != labelChannel || len(message) != labelBodyBytes {
		return label{}, false
	}
	field := func(i int) uint64 { return binary.BigEndian.Uint64(message[8*i:]) }
	return label{field(0), time.Duration(field(1)), time.Duration(field(2))}, true
}

// deliverMain delivers the main connection's messages, but for those that a copy has brought.
func (l *link) deliverMain(r io.Reader, s *sequence) error {
	var number uint64
	return l.read(bufio.NewReaderSize(r, bufferBytes), maxMessageBytes, func(channel Channel, message []byte) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if m, ok := readLabel(channel, message); ok {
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
	var sent time.Duration
	var in *inbound
	_ = l.read(bufio.NewReaderSize(c, bufferBytes), turnBytes, func(channel Channel, message []byte) {
		if m, ok := readLabel(channel, message); ok {
			l.mu.Lock()
			number, sent, in = m.number, m.sent, l.in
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
			s.next, s.copyDelay = number, clock()-sent
			l.deliver(channel, message)
		}
	})
}
