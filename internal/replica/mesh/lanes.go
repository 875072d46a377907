package mesh

// This file lets a link between providers carry the peak where the kernel lacks BBR.
//
// Other congestion controls slow down at each lost packet. At 0.5% loss and a round trip of 30 ms, one
// connection then carries under 1 MB a second, however wide the link. But each of several carries that
// much. So such a link's stream is cut into pieces, and what is more than a trickle goes by further
// connections, called lanes. The main connection has each piece's header: its lane, and its length.
//
// Invariants:
//
//   - The receiver reads the pieces in the order of their headers, so the stream is the one that was sent.
//   - A lane gets pieces only once the receiver has joined it to this main connection. If it breaks, so does that.

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	laneCount = 8
	// onMain, as a header's lane, says that the piece follows the header.
	onMain = 0xff
	// trickleBytesPerSecond is what the main connection takes for itself.
	trickleBytesPerSecond = 128 << 10
	// lanePieces is how many may wait for one lane. Further ones go by the main connection, which holds the sender back.
	lanePieces = 64
)

var errNoLane = errors.New("the peer named a lane that it has not opened")

// spreader is the sending side. It writes to one main connection.
type spreader struct {
	link    *link
	main    *conn
	name    uint64          // by which lanes find their main connection
	ctx     context.Context // ends with the main connection
	trickle *rate.Limiter
	lanes   [laneCount]atomic.Pointer[chan []byte] // nil until each is joined
	dialled bool
	turn    int
	scratch []byte
}

// beginSpread is begin for a main connection that may get lanes.
func (l *link) beginSpread(c *conn) {
	ctx, cancel := context.WithCancel(l.ctx)
	s := &spreader{link: l, main: c, name: rand.Uint64(), ctx: ctx, trickle: rate.NewLimiter(trickleBytesPerSecond, 2*bufferBytes)}
	s.scratch = binary.BigEndian.AppendUint64([]byte{purposeSpread}, s.name)
	c.socket.makeEager()
	c.buffer, c.onClose = bufio.NewWriterSize(s, bufferBytes), cancel
	_, _ = c.Write(s.scratch) // The next write meets any error.
}

// Write never waits, since the main connection is eager.
func (s *spreader) Write(p []byte) (int, error) {
	s.scratch = s.scratch[:0]
	for piece := range slices.Chunk(p, bufferBytes) {
		lane := s.place(piece)
		s.scratch = binary.BigEndian.AppendUint16(append(s.scratch, lane), uint16(len(piece)))
		if lane == onMain {
			s.scratch = append(s.scratch, piece...)
		}
	}
	_, err := s.main.Write(s.scratch)
	return len(p), err
}

// place hands a piece to the next lane that has room, unless it is to go by the main connection.
func (s *spreader) place(piece []byte) byte {
	if s.trickle.AllowN(time.Now(), len(piece)) {
		return onMain
	}
	if !s.dialled {
		s.dialled = true
		for i := range byte(laneCount) {
			s.link.mesh.tasks.Go(func() { s.keepLane(i) })
		}
	}
	for range laneCount {
		s.turn = (s.turn + 1) % laneCount
		if pieces := s.lanes[s.turn].Load(); pieces != nil && len(*pieces) < lanePieces {
			*pieces <- slices.Clone(piece)
			return byte(s.turn)
		}
	}
	return onMain
}

// keepLane dials until the peer has joined a lane, and then sends its pieces.
func (s *spreader) keepLane(lane byte) {
	for s.ctx.Err() == nil {
		if c, err := s.link.dial(s.ctx, s.main.addr, (*link).pins, false); err == nil {
			s.useLane(lane, c)
		}
		select {
		case <-s.ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

func (s *spreader) useLane(lane byte, c *conn) {
	defer c.abort()
	defer context.AfterFunc(s.ctx, c.abort)()
	_ = c.SetReadDeadline(time.Now().Add(handshakeTimeout))
	_, _ = c.Write(append(binary.BigEndian.AppendUint64([]byte{purposeLane}, s.name), lane)) // The read meets any error.
	if _, err := io.ReadFull(c, make([]byte, 1)); err != nil {
		return
	}
	pieces := make(chan []byte, lanePieces)
	s.lanes[lane].Store(&pieces)
	defer s.main.abort()
	for {
		select {
		case <-s.ctx.Done():
			return
		case piece := <-pieces:
			if _, err := c.Write(piece); err != nil {
				return
			}
		}
	}
}

// gatherer is the receiving side: it reads the stream of one main connection and its lanes.
type gatherer struct {
	main  *bufio.Reader
	name  atomic.Uint64
	lanes [laneCount]atomic.Pointer[conn]
	from  io.Reader // where the rest of the present piece is
	left  int
}

func (g *gatherer) Read(p []byte) (int, error) {
	for g.left == 0 {
		if err := g.nextPiece(); err != nil {
			return 0, err
		}
	}
	n, err := g.from.Read(p[:min(len(p), g.left)])
	g.left -= n
	return n, err
}

func (g *gatherer) nextPiece() error {
	if g.from == nil {
		var name uint64
		if err := binary.Read(g.main, binary.BigEndian, &name); err != nil {
			return err
		}
		g.name.Store(name)
	}
	var header [3]byte
	if _, err := io.ReadFull(g.main, header[:]); err != nil {
		return err
	}
	g.from, g.left = g.main, int(binary.BigEndian.Uint16(header[1:]))
	if header[0] == onMain {
		return nil
	}
	lane := g.lanes[header[0]%laneCount].Load()
	if lane == nil {
		return errNoLane
	}
	g.from = lane
	return lane.SetReadDeadline(time.Now().Add(abandonAfter)) // Beats go on meanwhile, so the sender would not notice a silent lane.
}

// closeLanes ends a read that waits for one.
func (g *gatherer) closeLanes() {
	for i := range g.lanes {
		if lane := g.lanes[i].Load(); lane != nil {
			lane.abort()
		}
	}
}

// joinLane lends a lane to the main connection that it names, until that ends.
func (l *link) joinLane(c *conn) {
	defer c.abort()
	defer l.streams.Add(-1)
	if l.streams.Add(1) > maxStreamsPerPeer {
		l.mesh.drops[dropTooManyStreams].Add(1)
		return
	}
	var hello [9]byte
	_ = c.SetDeadline(time.Now().Add(handshakeTimeout))
	_, err := io.ReadFull(c, hello[:])
	l.mu.Lock()
	in := l.in
	l.mu.Unlock()
	if err != nil || in == nil || in.gatherer.name.Load() != binary.BigEndian.Uint64(hello[:]) {
		return
	}
	in.gatherer.lanes[hello[8]%laneCount].Store(c)
	if _, err := c.Write([]byte{1}); err == nil {
		<-in.done
	}
}
