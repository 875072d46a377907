package mesh

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// frame is a message behind its header.
type frame struct{ bytes []byte }

// frames spares a leader, which sends each entry to every seat, from making that much garbage.
// The frames in frames[n] have room for 1<<n bytes. In one pool each would grow to the longest message
// that it had ever held, and a queue of short ones would take hundreds of megabytes.
var frames [reusedBits + 1]sync.Pool

// roomBits returns the n of the pool for a frame of so many bytes, which may be beyond the last.
func roomBits(bytes int) int { return bits.Len(uint(bytes - 1)) }

// takeFrame returns a frame with room for so many bytes, and for less than twice as many.
func takeFrame(bytes int) *frame {
	n := roomBits(bytes)
	if n > reusedBits {
		return &frame{make([]byte, 0, bytes)}
	}
	if f, ok := frames[n].Get().(*frame); ok {
		return f
	}
	return &frame{make([]byte, 0, 1<<n)}
}

func newFrame(channel Channel, message []byte) *frame {
	f := takeFrame(headerBytes + len(message))
	f.bytes = binary.BigEndian.AppendUint32(append(f.bytes[:0], byte(channel)), uint32(len(message)))
	f.bytes = append(f.bytes, message...)
	return f
}

func (f *frame) release() {
	if n := roomBits(cap(f.bytes)); n <= reusedBits {
		frames[n].Put(f)
	}
}

// link is everything that the mesh holds for one peer.
type link struct {
	mesh *Mesh
	peer Peer
	ctx  context.Context // ends when the peer leaves or the mesh closes
	stop context.CancelFunc

	wanted  chan struct{} // tells maintain to look at needsDial
	wake    chan struct{} // tells the writer to look at the queue
	streams atomic.Int32  // open streams that the peer dialled

	lacksBBR atomic.Bool
	seenAt   atomic.Pointer[string] // where the peer would listen, by its latest connection; nil before the first

	handshakes      atomic.Int32  // under way in races
	extraHandshakes *rate.Limiter // of those that start beside another
	connections     *rate.Limiter // of all that races make
	invited         atomic.Bool   // the peer has connected while this link had no connection

	mu          sync.Mutex
	queue       []*frame
	spare       []*frame // empty, for the next queue
	queuedBytes int
	enqueued    uint64        // frames ever put in queue
	out         *conn         // nil while there is no connection
	awaiting    bool          // something was sent since the last beat, and silence is set
	suspectAt   time.Time     // when silence fired; zero after a beat
	elsewhereAt time.Time     // when to dial seenAt; zero after a beat
	silence     *time.Timer   // runs onSilence
	dialTook    time.Duration // what the last dial of a race took, at dialledAt
	dialledAt   time.Time
	in          *inbound // the newest connection from the peer
}

func newLink(m *Mesh, peer Peer) *link {
	l := &link{mesh: m, peer: peer, wanted: make(chan struct{}, 1), wake: make(chan struct{}, 1)}
	l.extraHandshakes, l.connections = rate.NewLimiter(1, 1), rate.NewLimiter(1, freeConnections)
	l.ctx, l.stop = context.WithCancel(m.ctx)
	l.silence = time.AfterFunc(time.Hour, l.onSilence)
	l.silence.Stop()
	m.tasks.Go(l.maintain)
	return l
}

func (l *link) mayUse(channel Channel) bool {
	return !channel.isPrivate() || l.peer.Provider == l.mesh.config.Provider
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// post queues a frame for push.
func (l *link) post(f *frame) {
	l.mu.Lock()
	if len(l.queue) >= maxQueueMessages || l.queuedBytes+len(f.bytes) > maxQueueBytes {
		l.mu.Unlock()
		l.mesh.drops[dropQueueFull].Add(1)
		return
	}
	l.queue = append(l.queue, f)
	l.queuedBytes += len(f.bytes)
	l.enqueued++
	if l.out != nil {
		l.awaitBeat()
	} else {
		signal(l.wanted)
	}
	l.mu.Unlock()
}

// push sends the queue, and never waits. A short one is written here, which
// saves waking a thread for each message; the rest is left to the link's writer.
func (l *link) push() {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.out
	if c == nil || c.writing || len(l.queue) == 0 {
		return // the next writer, or the present one, finds the queue
	}
	if l.queuedBytes > turnBytes || len(c.socket.kept()) > 0 {
		signal(l.wake)
		return
	}
	l.writeQueue(c, func() error { return nil })
	if len(l.queue) > 0 || len(c.socket.kept()) > 0 {
		signal(l.wake)
	}
}

// writeQueue needs l.mu, and lets go of it meanwhile. It calls drain after each turn's worth of bytes.
func (l *link) writeQueue(c *conn, drain func() error) {
	batch, small := l.queue, l.queuedBytes <= turnBytes
	l.queue, l.spare, l.queuedBytes, c.writing = l.spare, nil, 0, true
	l.mu.Unlock()
	label := l.label(c, len(batch))
	if c.writeFrames(label, batch, drain) != nil {
		l.mesh.drops[dropBroken].Add(uint64(len(batch)))
		c.abort()
	} else if label != nil && small {
		c.spares.copy(label, batch)
	}
	for _, f := range batch {
		f.release()
	}
	clear(batch)
	l.mu.Lock()
	l.spare, c.writing = batch[:0], false
}

func (c *conn) writeFrames(label []byte, batch []*frame, drain func() error) error {
	_, _ = c.buffer.Write(label)
	for _, f := range batch {
		for part := range slices.Chunk(f.bytes, turnBytes) {
			_, _ = c.buffer.Write(part)
			if err := drain(); err != nil {
				return err
			}
		}
	}
	return cmp.Or(c.buffer.Flush(), drain())
}

// awaitBeat needs l.mu.
func (l *link) awaitBeat() {
	if !l.awaiting {
		l.awaiting = true
		l.silence.Reset(l.allowing(suspectAfter))
	}
}

// clearSuspicion needs l.mu.
func (l *link) clearSuspicion() {
	l.awaiting, l.suspectAt, l.elsewhereAt = false, time.Time{}, time.Time{}
	l.silence.Stop()
}

func (l *link) onSilence() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.awaiting {
		l.suspectAt = time.Now()
		signal(l.wanted)
	}
}

// write sends what push leaves to it, until done is closed or c is replaced.
func (l *link) write(c *conn, done <-chan struct{}) {
	for {
		l.mu.Lock()
		if l.out != c {
			l.mu.Unlock()
			signal(l.wake) // it was meant for the next writer
			return
		}
		if !c.writing { // or else that sender signals if it leaves anything
			l.writeQueue(c, c.socket.drain)
			if len(l.queue) > 0 {
				signal(l.wake)
			}
		}
		l.mu.Unlock()
		select {
		case <-l.wake:
		case <-done:
			return
		}
	}
}

// hearBeats returns when c breaks, and reports that unless c had been replaced.
func (l *link) hearBeats(c *conn) {
	defer l.onBeat(&c.spares, beat{})
	var err error
	for err == nil {
		var b beat
		_, err = io.ReadFull(c, b[:])
		l.onBeat(&c.spares, b)
		l.mu.Lock()
		current := l.out == c
		if current {
			l.clearSuspicion()
			if err != nil {
				l.out = nil
			}
		}
		l.mu.Unlock()
		if current && err != nil {
			l.mesh.config.Logger.Debug("connection to a peer broke", "peer", l.peer.Name, "error", err)
			signal(l.wanted)
			l.mesh.reportDown(l)
		}
	}
	c.abort()
}
