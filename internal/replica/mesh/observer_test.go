package mesh

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnObserversVoteIsNotRead(t *testing.T) {
	a, observer := newTestNode(t, "a-1"), newTestNode(t, "a-2")
	listed := observer.peer
	listed.Observer = true
	a.SetPeers([]Peer{listed}, 0)
	observer.SetPeers([]Peer{a.peer}, 0)
	observer.Network(Index).Send("a-1", []byte("a vote"))
	requireDrop(t, a, "forbidden_channel")
	require.Empty(t, a.got)
}

func TestAnObserverGetsAFewStreamsAndNothingElse(t *testing.T) {
	a, observer := newTestNode(t, "a-1"), newTestNode(t, "a-2") // Even a provider's name gains it nothing.
	listed := observer.peer
	listed.Observer = true
	a.SetPeers([]Peer{listed}, 0)
	observer.SetPeers([]Peer{a.peer}, 0)
	a.Network(Observers).Listen(func(_, _ string, message []byte) { a.got <- message }, nil, func(_ string, conn net.Conn) { _, _ = conn.Write([]byte{1}) })
	open := func(channel Channel) (net.Conn, error) {
		conn, err := observer.Network(channel).Dial(t.Context(), "a-1")
		if err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
		return conn, err
	}

	observer.Network(Observers).Send("a-1", []byte("even on its own channel"))
	requireDrop(t, a, "forbidden_channel")
	require.Empty(t, a.got)
	observer.SetPeers(nil, 0) // It stops redialling, which uses up its openings.
	observer.SetPeers([]Peer{a.peer}, 0)
	a.SetPeers(nil, 0)
	a.SetPeers([]Peer{listed}, 0)
	for _, channel := range []Channel{Index, Book} {
		_, err := open(channel)
		require.Error(t, err)
	}
	require.Empty(t, a.down)

	first, err := open(Observers)
	require.NoError(t, err)
	for i := 0; i < maxObserverStreams && err == nil; i++ {
		_, err = open(Observers)
	}
	require.Error(t, err)
	requireDrop(t, a, "too_many_streams")

	a.SetPeers(nil, 0)
	_, _ = io.ReadAll(first) // It ends, since the observer is no longer listed.
	_, err = open(Observers)
	require.Error(t, err)
}

func TestFlownTracksStayInsideTheProvider(t *testing.T) {
	a, rival := pair(t, "a-1", "b-1")
	mistaken := a.peer
	mistaken.Provider = "b"
	rival.SetPeers([]Peer{mistaken}, 0)
	_, err := rival.Network(Flown).Dial(t.Context(), "a-1")
	require.NoError(t, err)
	requireDrop(t, a, "forbidden_channel")
}
