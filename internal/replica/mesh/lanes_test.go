package mesh

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// meter is a proxy that counts what each connection carries toward its target.
type meter struct {
	mu    sync.Mutex
	conns []*metered
}

type metered struct {
	net.Conn
	bytes atomic.Int64
}

func (c *metered) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (m *meter) all() []*metered {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.conns)
}

func (m *meter) serve(listener net.Listener, addr string) {
	forward := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(to, from)
	}
	for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
		if far, err := net.Dial("tcp", addr); err == nil {
			near := &metered{Conn: accepted}
			m.mu.Lock()
			m.conns = append(m.conns, near)
			m.mu.Unlock()
			go forward(far, near)
			go forward(near, far)
		}
	}
}

// busyWithoutBBR returns two rivals, of which the first has sent so much that many connections have had a part.
func busyWithoutBBR(t *testing.T) (a, b *testNode, m *meter) {
	a, b, m = newTestNode(t, "a-1"), newTestNode(t, "b-1"), &meter{}
	a.keepPaced = func(syscall.Conn) error { return errors.ErrUnsupported }
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go m.serve(listener, b.peer.Addr)
	far := b.peer
	far.Addr, far.Routed = listener.Addr().String(), true
	a.SetPeers([]Peer{far}, time.Second) // so that a busy machine causes no second dial
	b.SetPeers([]Peer{a.peer}, time.Second)

	message := func(i uint64) []byte { return bytes.Repeat(binary.BigEndian.AppendUint64(nil, i), int(1+i*i%9000)) }
	for sent, began := uint64(0), time.Now(); len(m.busy()) <= laneCount/2; sent += 20 {
		require.Less(t, time.Since(began), patience, "one connection carries it all")
		for i := range uint64(20) {
			a.Network(Index).Send("b-1", message(sent+i))
		}
		for i := range uint64(20) {
			require.True(t, bytes.Equal(message(sent+i), next(t, b.got)), "message %d", sent+i)
		}
	}
	return a, b, m
}

// busy returns the connections that have carried far more than a handshake.
func (m *meter) busy() []*metered {
	return slices.DeleteFunc(m.all(), func(c *metered) bool { return c.bytes.Load() < 1<<20 })
}

// Lost packets limit what each connection carries, so no one of them may have to carry much of the load.
func TestWithoutBBRABusyLinkIsSpreadOverManyConnections(t *testing.T) {
	a, b, m := busyWithoutBBR(t)
	conns := m.all()
	for _, c := range conns {
		c.bytes.Store(0)
	}
	const messages, messageBytes = 16, 256 << 10
	for i := range byte(messages) {
		message := bytes.Repeat([]byte{i}, messageBytes)
		a.Network(Index).Send("b-1", message)
		require.True(t, bytes.Equal(message, next(t, b.got)))
	}
	for _, c := range conns {
		require.Less(t, c.bytes.Load(), int64(messages*messageBytes/3))
	}
}

func TestALinkOutlivesABrokenLane(t *testing.T) {
	a, b, m := busyWithoutBBR(t)
	busy := m.busy()
	require.NoError(t, busy[len(busy)-1].Close())
	a.Network(Index).Send("b-1", make([]byte, 1<<20))
	require.Equal(t, "a-1", next(t, b.down))
	sendUntilHeard(t, a, b, "again")
}
