package mesh

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const patience = 20 * time.Second

// testNode is a mesh whose provider is the part of its name before the dash.
type testNode struct {
	*Mesh
	peer Peer
	key  ed25519.PrivateKey
	got  chan []byte
	down chan string
}

func newTestNode(t testing.TB, name string) *testNode {
	public, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	provider, _, _ := strings.Cut(name, "-")
	n := &testNode{peer: Peer{Name: name, Provider: provider, Addr: "127.0.0.1:0", Key: public}, key: key, got: make(chan []byte, 1<<16), down: make(chan string, 1<<10)}
	n.start(t)
	return n
}

func (n *testNode) start(t testing.TB) {
	listener, err := net.Listen("tcp", n.peer.Addr)
	require.NoError(t, err)
	n.peer.Addr = listener.Addr().String()
	m, err := New(Config{Name: n.peer.Name, Provider: n.peer.Provider, Key: n.key, Listener: listener})
	require.NoError(t, err)
	t.Cleanup(func() { _ = m.Close() })
	n.Mesh = m
	for _, channel := range []Channel{Index, Book} {
		m.Network(channel).Listen(
			func(_, _ string, message []byte) { n.got <- bytes.Clone(message) },
			func(peer string) { n.down <- peer },
			func(from string, conn net.Conn) {
				defer conn.Close()
				_, _ = io.WriteString(conn, "hello "+from)
			})
	}
}

func pair(t testing.TB, first, second string) (a, b *testNode) {
	a, b = newTestNode(t, first), newTestNode(t, second)
	a.SetPeers([]Peer{a.peer, b.peer}, 0)
	b.SetPeers([]Peer{a.peer, b.peer}, 0)
	return a, b
}

func next[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		require.FailNow(t, "nothing arrived")
		panic("unreachable")
	}
}

// sendUntilHeard repeats a message until it arrives, and returns how long that took.
func sendUntilHeard(t testing.TB, from, to *testNode, text string) time.Duration {
	t.Helper()
	began := time.Now()
	for time.Since(began) < patience {
		from.Network(Index).Send(to.peer.Name, []byte(text))
		select {
		case message := <-to.got:
			if string(message) == text {
				return time.Since(began)
			}
		case <-time.After(5 * time.Millisecond):
		}
	}
	require.FailNow(t, "never heard", text)
	return 0
}

func requireDrop(t *testing.T, n *testNode, reason string) {
	t.Helper()
	require.Eventually(t, func() bool { return n.Drops()[reason] > 0 }, patience, time.Millisecond, reason)
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	a, b := pair(t, "a-1", "b-1")
	var sent [][]byte
	for i := range 3000 {
		sent = append(sent, bytes.Repeat([]byte{byte(i)}, i*i%5000))
	}
	sent[1500] = bytes.Repeat([]byte{7}, maxMessageBytes)
	for _, message := range sent {
		a.Network(Index).Send("b-1", message)
	}
	for i, message := range sent {
		require.True(t, bytes.Equal(message, next(t, b.got)), "message %d", i)
	}
	a.Network(Index).Send("b-1", make([]byte, maxMessageBytes+1))
	requireDrop(t, a, "too_large")
	a.Network(Index).Send("nobody", nil)
	requireDrop(t, a, "unknown_peer")
}

func TestBookChannelStaysInsideTheProvider(t *testing.T) {
	a, sibling := pair(t, "a-1", "a-2")
	a.Network(Book).Send("a-2", []byte("details"))
	require.Equal(t, "details", string(next(t, sibling.got)))

	a, rival := pair(t, "a-1", "b-1")
	a.Network(Book).Send("b-1", []byte("details"))
	requireDrop(t, a, "forbidden_channel")
	_, err := a.Network(Book).Dial(t.Context(), "b-1")
	require.Error(t, err)

	// A node with a wrong idea of who its siblings are is stopped by the receiver.
	mistaken := rival.peer
	mistaken.Provider = "a"
	a.SetPeers([]Peer{mistaken}, 0)
	a.Network(Book).Send("b-1", []byte("details"))
	requireDrop(t, rival, "forbidden_channel")
	conn, err := a.Network(Book).Dial(t.Context(), "b-1")
	require.NoError(t, err)
	answer, _ := io.ReadAll(conn)
	require.Empty(t, answer)
	require.Empty(t, rival.got)
}

func TestKeysArePinnedBothWays(t *testing.T) {
	a, b := pair(t, "a-1", "b-1")
	stranger := newTestNode(t, "a-1")
	stranger.SetPeers([]Peer{b.peer}, 0)
	stranger.Network(Index).Send("b-1", []byte("x"))
	requireDrop(t, b, "failed_handshake")
	require.Empty(t, b.got)

	moved := a.peer
	moved.Addr = stranger.peer.Addr
	b.SetPeers([]Peer{moved}, 0)
	_, err := b.Network(Index).Dial(t.Context(), "a-1")
	require.ErrorIs(t, err, errUnknownKey)
}

func TestAnotherProtocolVersionIsRefused(t *testing.T) {
	a, b := pair(t, "a-1", "b-1")
	config := a.tlsConfig(func(ed25519.PublicKey, [][]byte) bool { return true })
	config.NextProtos = []string{"airpact/999"}
	_, err := tls.Dial("tcp", b.peer.Addr, config)
	require.ErrorContains(t, err, "no application protocol")
}

func TestStreamsNameTheirPeerAndFreeTheirPlace(t *testing.T) {
	a, _ := pair(t, "a-1", "b-1")
	for range 2 * maxStreamsPerPeer {
		conn, err := a.Network(Index).Dial(t.Context(), "b-1")
		require.NoError(t, err)
		answer, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Equal(t, "hello a-1", string(answer))
		_ = conn.Close()
	}
}

func TestRemovedPeerIsCutOff(t *testing.T) {
	a, b := pair(t, "a-1", "b-1")
	sendUntilHeard(t, a, b, "before")
	b.SetPeers(nil, 0)
	require.Equal(t, "b-1", next(t, a.down))
	a.Network(Index).Send("b-1", []byte("after"))
	requireDrop(t, b, "failed_handshake")
	for len(b.got) > 0 {
		require.Equal(t, "before", string(<-b.got))
	}
}

func TestRestartedPeerIsReportedAndReachedAgain(t *testing.T) {
	a, b := pair(t, "a-1", "b-1")
	sendUntilHeard(t, a, b, "before")
	require.NoError(t, b.Close())
	require.Equal(t, "b-1", next(t, a.down))
	a.Network(Index).Send("b-1", []byte("lost"))
	requireDrop(t, a, "unreachable")
	b.start(t)
	b.SetPeers([]Peer{a.peer}, 0)
	t.Log("reached after", sendUntilHeard(t, a, b, "after"))
}

// blackHole forwards connections to addr. While the returned counter is odd it
// swallows everything, and no connection that saw that ever carries a byte again.
func blackHole(t *testing.T, addr string) (string, *atomic.Int32) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	era := new(atomic.Int32)
	forward := func(to, from net.Conn, born int32) {
		defer from.Close()
		buffer := make([]byte, 4096)
		for {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			if born%2 == 0 && born == era.Load() {
				_, _ = to.Write(buffer[:n])
			}
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", addr); err == nil {
				go forward(near, far, era.Load())
				go forward(far, near, era.Load())
			}
		}
	}()
	return listener.Addr().String(), era
}

func TestLinkRecoversFromASilentBlackHole(t *testing.T) {
	a, b := pair(t, "a-1", "b-1")
	routed := b.peer
	var era *atomic.Int32
	routed.Addr, era = blackHole(t, b.peer.Addr)
	a.SetPeers([]Peer{routed}, 0)
	sendUntilHeard(t, a, b, "before")
	era.Add(1)
	for range 70 {
		a.Network(Index).Send("b-1", []byte("lost"))
		time.Sleep(10 * time.Millisecond)
	}
	era.Add(1)
	t.Log("reached after", sendUntilHeard(t, a, b, "after"))
}

func TestSlowReceiverKeepsItsConnectionAndBoundsTheQueue(t *testing.T) {
	a, b := pair(t, "a-1", "b-1")
	release := make(chan struct{})
	b.Network(Index).Listen(func(_, _ string, message []byte) { <-release; b.got <- bytes.Clone(message) }, nil, nil)
	const sent = 100
	for i := range uint32(sent) {
		a.Network(Index).Send("b-1", binary.BigEndian.AppendUint32(make([]byte, 1<<20), i))
	}
	time.Sleep(2 * suspectAfter)
	close(release)
	dropped := a.Drops()["queue_full"]
	require.Positive(t, dropped)
	last := -1
	for range sent - dropped {
		number := int(binary.BigEndian.Uint32(next(t, b.got)[1<<20:]))
		require.Greater(t, number, last)
		last = number
	}
	require.Empty(t, a.down)
}

func FuzzDeliver(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 2, 'h', 'i', 1, 0, 0, 0, 0, 9, 0, 0, 0, 0})
	f.Add([]byte{0, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, stream []byte) {
		l := &link{mesh: &Mesh{}, peer: Peer{Provider: "rival"}}
		delivered := 0
		l.mesh.Network(Index).Listen(func(_, _ string, message []byte) { delivered += headerBytes + len(message) }, nil, nil)
		l.mesh.Network(Book).Listen(func(string, string, []byte) { t.Error("a rival reached the book") }, nil, nil)
		require.Error(t, l.deliverMain(bytes.NewReader(stream), new(sequence)))
		require.LessOrEqual(t, delivered, len(stream))
	})
}

func TestOnlyDialAnyKeyReachesAPeerWhoseKeyHasChanged(t *testing.T) {
	a, b := pair(t, "a-1", "b-1")
	stale := b.peer
	stale.Key = a.peer.Key
	a.SetPeers([]Peer{stale}, 0)
	_, err := a.Network(Index).Dial(t.Context(), "b-1")
	require.ErrorIs(t, err, errUnknownKey)
	greeting := func() string {
		conn, err := a.Network(Index).DialAnyKey(t.Context(), "b-1")
		if err != nil {
			return ""
		}
		defer conn.Close()
		text, _ := io.ReadAll(conn)
		return string(text)
	}
	require.Equal(t, "hello a-1", greeting())
	b.SetPeers(nil, 0)
	require.Empty(t, greeting())
}
