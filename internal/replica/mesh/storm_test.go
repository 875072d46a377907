package mesh

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A peer that is short of CPU accepts connections, which its kernel does, and is slow to shake hands.
func TestASlowPeerIsNotFloodedWithHandshakesOrConnections(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var hellos, connections atomic.Int32
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			defer conn.Close()
			connections.Add(1)
			if n, _ := conn.Read(make([]byte, 1)); n > 0 {
				hellos.Add(1)
			}
		}
	}()
	a, slow := newTestNode(t, "a-1"), newTestNode(t, "b-1").peer
	slow.Addr = listener.Addr().String()
	a.SetPeers([]Peer{slow}, 0)
	began := time.Now()
	a.Network(Index).Send(slow.Name, []byte("waiting"))
	time.Sleep(15 * redialInterval)
	require.Positive(t, hellos.Load())
	require.LessOrEqual(t, int(hellos.Load()), 3+2*int(time.Since(began).Seconds()))
	require.LessOrEqual(t, int(connections.Load()), 5+2*int(time.Since(began).Seconds()))
}

// On a full link dials are slow and beats are late, and each further dial would fill it more.
func TestASlowDialStretchesTheWaitForABeat(t *testing.T) {
	t.Parallel()
	const late = 500 * time.Millisecond
	a, b := newTestNode(t, "a-1"), newTestNode(t, "b-1")
	far := b.peer
	far.Addr, far.Routed = lateProxy(t, b.peer.Addr, late), true
	a.SetPeers([]Peer{far}, 0)
	b.SetPeers([]Peer{a.peer}, 0)
	sendUntilHeard(t, a, b, "hello")
	l := (*a.links.Load())["b-1"]
	l.mu.Lock()
	defer l.mu.Unlock()
	require.GreaterOrEqual(t, l.allowing(suspectAfter), 4*late)
	l.dialledAt = l.dialledAt.Add(-time.Minute)
	require.Equal(t, suspectAfter, l.allowing(suspectAfter))
}

// A proxy that is short of files or CPU takes each connection, and then drops it.
func TestAProxyThatDropsEveryConnectionGetsOneASecond(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	a, behind := newTestNode(t, "a-1"), newTestNode(t, "b-1").peer
	behind.Addr = listener.Addr().String()
	began := time.Now()
	a.SetPeers([]Peer{behind}, 0)
	for range freeConnections + 3 {
		a.Network(Index).Send(behind.Name, []byte("waiting"))
		conn, err := listener.Accept()
		require.NoError(t, err)
		a.Network(Index).Send(behind.Name, []byte("outlives this dial"))
		require.NoError(t, conn.Close())
	}
	require.Greater(t, time.Since(began), 2*time.Second)
}
