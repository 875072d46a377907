package mesh

import (
	"bufio"
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"
)

type frame struct {
	channel Channel
	body    []byte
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

	mu          sync.Mutex
	queue       []frame
	queuedBytes int         // the bodies in queue
	enqueued    uint64      // frames ever put in queue
	out         *conn       // nil while there is no connection
	awaiting    bool        // something was sent since the last beat, and silence is set
	suspectAt   time.Time   // when silence fired; zero after a beat
	silence     *time.Timer // runs onSilence
	in          *inbound    // the newest connection from the peer
}

func newLink(m *Mesh, peer Peer) *link {
	l := &link{mesh: m, peer: peer, wanted: make(chan struct{}, 1), wake: make(chan struct{}, 1)}
	l.ctx, l.stop = context.WithCancel(m.ctx)
	l.silence = time.AfterFunc(time.Hour, l.onSilence)
	l.silence.Stop()
	m.tasks.Go(l.maintain)
	return l
}

func (l *link) mayUse(channel Channel) bool {
	return channel != Book || l.peer.Provider == l.mesh.config.Provider
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (l *link) send(f frame) {
	l.mu.Lock()
	if len(l.queue) >= maxQueueMessages || l.queuedBytes+len(f.body) > maxQueueBytes {
		l.mu.Unlock()
		l.mesh.drops[dropQueueFull].Add(1)
		return
	}
	l.queue = append(l.queue, f)
	l.queuedBytes += len(f.body)
	l.enqueued++
	first, connected := len(l.queue) == 1, l.out != nil
	if connected {
		l.awaitBeat()
	}
	l.mu.Unlock()
	switch {
	case !connected:
		signal(l.wanted)
	case first:
		signal(l.wake)
	}
}

// awaitBeat needs l.mu.
func (l *link) awaitBeat() {
	if !l.awaiting {
		l.awaiting = true
		l.silence.Reset(l.mesh.allowing(suspectAfter, 2))
	}
}

// clearSuspicion needs l.mu.
func (l *link) clearSuspicion() {
	l.awaiting, l.suspectAt = false, time.Time{}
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

// write sends the queue over c until c breaks or done is closed. Whatever is
// queued during one write leaves together in the next.
func (l *link) write(c *conn, done <-chan struct{}) {
	w := bufio.NewWriterSize(c, bufferBytes)
	_ = w.WriteByte(purposeMessages) // a bufio.Writer keeps its first error for Flush
	var batch []frame
	for {
		l.mu.Lock()
		if l.out != c {
			l.mu.Unlock()
			signal(l.wake) // it was meant for the next writer
			return
		}
		batch, l.queue, l.queuedBytes = l.queue, batch[:0], 0
		l.mu.Unlock()
		for _, f := range batch {
			header := append(w.AvailableBuffer(), byte(f.channel))
			_, _ = w.Write(binary.BigEndian.AppendUint32(header, uint32(len(f.body))))
			_, _ = w.Write(f.body)
		}
		if w.Flush() != nil {
			l.mesh.drops[dropBroken].Add(uint64(len(batch)))
			c.abort()
			return
		}
		clear(batch)
		select {
		case <-l.wake:
		case <-done:
			return
		}
	}
}

// hearBeats returns when c breaks, and reports that unless c had been replaced.
func (l *link) hearBeats(c *conn) {
	var beats [16]byte
	var err error
	for err == nil {
		_, err = c.Read(beats[:])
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
