package mesh

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// withOutsider returns a node that greets on every channel, and a removed sibling that still takes it for a peer.
func withOutsider(t *testing.T) (a, removed *testNode) {
	a, removed = newTestNode(t, "a-1"), newTestNode(t, "a-2")
	removed.SetPeers([]Peer{a.peer}, 0)
	for channel := range channelCount {
		a.Network(channel).Listen(func(_, _ string, message []byte) { a.got <- message }, nil, func(from string, conn net.Conn) {
			defer conn.Close()
			_, _ = io.WriteString(conn, "hello "+from)
		})
	}
	return a, removed
}

// greeting opens a stream for any purpose, and names the dialler's origin.
func greeting(t *testing.T, from, to *testNode, purpose byte) string {
	c, err := (&link{mesh: from.Mesh, peer: to.peer, ctx: t.Context()}).dial(t.Context(), to.peer.Addr, (*link).pins, false)
	require.NoError(t, err)
	defer c.abort()
	_, err = c.Write(append([]byte{purpose}, from.config.Origin[:]...))
	require.NoError(t, err)
	text, _ := io.ReadAll(c)
	return string(text)
}

func TestAnOutsiderReachesOnlyTheStreamsOfParting(t *testing.T) {
	a, removed := withOutsider(t)
	for purpose := range 256 {
		want := map[Channel]string{Parting: "hello "}[Channel(purpose)]
		require.Equal(t, want, greeting(t, removed, a, byte(purpose)), "purpose %d", purpose)
	}
	require.EqualValues(t, 255, a.Drops()["failed_handshake"])

	removed.Network(Parting).Send("a-1", []byte("a message"))
	next(t, removed.down)
	require.Empty(t, a.got)
	a.Network(Parting).Send("a-2", []byte("a message"))
	requireDrop(t, a, "unknown_peer")

	passerBy := newTestNode(t, "b-1")
	passerBy.config.Origin[0]++
	require.Empty(t, greeting(t, passerBy, a, byte(Parting)), "a node of another origin")
}

func TestAVisitLearnsTheKeyOfWhoeverAnswers(t *testing.T) {
	a, removed := withOutsider(t)
	for _, want := range []string{"hello ", "hello a-2"} {
		conn, key, err := removed.Visit(t.Context(), Peer{Name: "a-1", Addr: a.peer.Addr, Key: removed.peer.Key})
		require.NoError(t, err)
		text, _ := io.ReadAll(conn)
		_ = conn.Close() // The other end has closed it.
		require.Equal(t, want, string(text))
		require.Equal(t, a.peer.Key, key)
		a.SetPeers([]Peer{removed.peer}, 0)
	}
}

func TestAVisitorShowsItsNoticesAndLeavesRoomForThoseOfNodesThatAreDialled(t *testing.T) {
	a, visitor := withOutsider(t)
	shown := [][]byte{bytes.Repeat([]byte{1}, ed25519.SignatureSize), bytes.Repeat([]byte{2}, ed25519.SignatureSize)}
	passerBy := newTestNode(t, "b-1")
	passerBy.config.Origin[0]++
	require.NoError(t, passerBy.ShowNotices(shown))
	greeting(t, passerBy, a, byte(Parting))
	require.Empty(t, a.Notices())

	require.NoError(t, visitor.ShowNotices(shown))
	for range cap(a.Notices()) {
		greeting(t, visitor, a, byte(Parting))
	}
	require.Len(t, a.Notices(), cap(a.Notices())/2)
	require.Equal(t, Notice{Texts: shown}, <-a.Notices())
}
