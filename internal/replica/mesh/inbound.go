package mesh

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/airpact/airpact/internal/base/cadence"
	"github.com/airpact/airpact/internal/base/rawtcp"
)

var errTooLarge = errors.New("the peer sent an oversized message")

func (m *Mesh) accept() {
	// Handshakes in progress, in a ring: a flood of idle connections pushes out
	// its own oldest members and cannot lock peers out, or take the files that the logs need.
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for a bad argument.
	size := min(maxHandshakes, files.Cur/8+1)
	ring := make([]func(), size)
	for order := uint64(0); m.ctx.Err() == nil; order++ {
		socket, err := m.config.Listener.Accept()
		if err != nil {
			select {
			case <-m.ctx.Done():
			case <-time.After(redialInterval):
				m.config.Logger.Warn("cannot accept a peer's connection", "error", err)
			}
			continue
		}
		ctx, cancel := context.WithTimeout(m.ctx, m.allowing(handshakeTimeout, 4))
		if oldest := ring[order%size]; oldest != nil {
			oldest()
		}
		greeted := make(chan struct{})
		ring[order%size] = func() {
			cancel()
			<-greeted // Otherwise a busy node would accept sockets faster than it closed them.
		}
		m.tasks.Go(func() {
			l, c, purpose := m.greet(ctx, socket)
			cancel()
			close(greeted)
			switch {
			case l == nil:
			case purpose == purposeMessages, purpose == purposeSpread:
				l.receive(c, order, purpose == purposeSpread)
			case purpose == purposeLane:
				l.joinLane(c)
			case purpose == purposeCopies:
				l.deliverCopies(c)
			default:
				l.openStream(c, Channel(purpose))
			}
		})
	}
}

// greet learns who dialled and why. It returns nil if that is no peer, and has then closed socket.
func (m *Mesh) greet(ctx context.Context, socket net.Conn) (from *link, c *conn, purpose byte) {
	keep := context.AfterFunc(ctx, func() { _ = socket.Close() })
	secure := tls.Server(rawtcp.New(socket), m.tlsConfig(func(key ed25519.PublicKey, _ [][]byte) bool {
		for _, l := range *m.links.Load() {
			if key.Equal(l.peer.Key) {
				from = l
			}
		}
		return true // Any other key is an outsider's.
	}))
	var first [1]byte
	if _, err := io.ReadFull(secure, first[:]); !keep() || err != nil {
		_ = socket.Close()
		if errors.Is(err, io.EOF) { // The dialler had another connection, or only checked the port.
			return nil, nil, 0
		}
		m.drops[dropHandshake].Add(1)
		m.config.Logger.Debug("a handshake failed", "from", socket.RemoteAddr(), "error", err)
		return nil, nil, 0
	}
	if from == nil {
		m.serveOutsider(ctx, secure, first[0])
		return nil, nil, 0
	}
	from.noteWhereabouts(secure)
	return from, from.bind(secure), first[0]
}

// handlersFor returns the callbacks that may hear from l's peer on a channel.
// Where there are none it counts a drop and returns nil.
func (l *link) handlersFor(channel Channel) *handlers {
	if !l.mayUse(channel) {
		l.mesh.drops[dropForbidden].Add(1)
		return nil
	}
	if channel < channelCount { // a newer release may know more channels
		if h := l.mesh.networks[channel].handlers.Load(); h != nil {
			return h
		}
	}
	l.mesh.drops[dropNoListener].Add(1)
	return nil
}

func (l *link) openStream(c *conn, channel Channel) {
	c.onClose = sync.OnceFunc(func() { l.streams.Add(-1) })
	if l.streams.Add(1) > maxStreamsPerPeer {
		l.mesh.drops[dropTooManyStreams].Add(1)
	} else if h := l.handlersFor(channel); h != nil && h.onStream != nil {
		go h.onStream(l.peer.Name, c)
		return
	}
	c.abort()
}

// inbound is a connection on which a peer sends messages.
type inbound struct {
	conn  *conn
	order uint64        // its place among the accepted connections
	done  chan struct{} // closed after its last message was delivered

	sequence sequence
	gatherer gatherer // unused unless the stream is spread over lanes

	idle  atomic.Bool // the reader is waiting for the network
	armed atomic.Bool // timer is set
	timer *time.Timer
}

// Read makes sure that a beat follows whatever it reads.
func (in *inbound) Read(p []byte) (int, error) {
	in.idle.Store(true)
	n, err := in.conn.Read(p)
	in.idle.Store(false)
	in.arm()
	return n, err
}

func (in *inbound) arm() {
	if in.armed.CompareAndSwap(false, true) {
		in.timer.Reset(cadence.Near(beatInterval))
	}
}

// beat also repeats while a callback keeps the reader busy: the link is sound.
func (in *inbound) beat() {
	in.armed.Store(false)
	_ = in.conn.SetWriteDeadline(time.Now().Add(abandonAfter))
	b := in.sequence.beat()
	if _, err := in.conn.Write(b[:]); err != nil {
		in.conn.abort()
	} else if !in.idle.Load() {
		in.arm()
	}
}

// receive delivers the messages of c, which replaces any older connection.
func (l *link) receive(c *conn, order uint64, spread bool) {
	in := &inbound{conn: c, order: order, done: make(chan struct{})}
	in.timer = time.AfterFunc(time.Hour, in.beat)
	defer close(in.done)
	defer in.timer.Stop()
	defer c.abort()

	l.mu.Lock()
	old := l.in
	if old != nil && old.order > order {
		l.mu.Unlock()
		return
	}
	l.in = in
	l.invited.Store(l.out == nil)
	l.mu.Unlock()
	in.arm()
	if old != nil {
		old.conn.abort()
		old.gatherer.closeLanes()
		<-old.done
	}

	var stream io.Reader = in
	if spread {
		in.gatherer.main, stream = bufio.NewReaderSize(in, bufferBytes), &in.gatherer
	}
	err := l.deliverMain(stream, &in.sequence)
	in.sequence.end()
	l.mu.Lock()
	current := l.in == in
	l.mu.Unlock()
	if current {
		l.mesh.config.Logger.Debug("connection from a peer broke", "peer", l.peer.Name, "error", err)
		l.mesh.reportDown(l)
	}
}

// read hands over each message until r fails.
func (l *link) read(r io.Reader, maxBytes uint32, take func(Channel, []byte)) error {
	var header [headerBytes]byte
	var reused []byte
	for {
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header[1:])
		if size > maxBytes {
			l.mesh.drops[dropTooLarge].Add(1)
			return errTooLarge
		}
		message := slices.Grow(reused[:0], int(size))[:size]
		if cap(message) <= reusedBytes {
			reused = message
		}
		if _, err := io.ReadFull(r, message); err != nil {
			return err
		}
		take(Channel(header[0]), message)
	}
}

func (l *link) deliver(channel Channel, message []byte) {
	if h := l.handlersFor(channel); h != nil && h.onMessage != nil {
		h.onMessage(l.peer.Name, l.peer.Provider, message)
	}
}
