package mesh

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"sync/atomic"
)

// Channel keeps the users of one mesh apart. Its values are sent on the wire.
type Channel uint8

// The channels. Book, Listings and Tiles are private: they carry nothing to or from a rival's node.
const (
	Index Channel = iota
	Book
	Receipts
	Positions
	Standard
	Charter
	History
	Releases
	Parting
	Listings
	Tiles
	Tracks
	channelCount
)

func (c Channel) isPrivate() bool { return c == Book || c == Listings || c == Tiles }

// Network is one channel of a mesh. It satisfies replica.Network.
type Network struct {
	mesh     *Mesh
	channel  Channel
	handlers atomic.Pointer[handlers] // nil until Listen
}

type handlers struct {
	onMessage func(from, provider string, message []byte)
	onDown    func(peer string)
	onStream  func(from string, conn net.Conn)
}

// Listen sets the channel's callbacks, any of which may be nil. onMessage runs
// on the peer's reader goroutine, and must not keep message. onDown says that a connection
// with the peer broke, and may come once for each direction. onStream runs on a
// goroutine of its own and must close conn.
func (n *Network) Listen(onMessage func(from, provider string, message []byte), onDown func(peer string), onStream func(from string, conn net.Conn)) {
	n.handlers.Store(&handlers{onMessage, onDown, onStream})
}

// Send is Post and Push.
func (n *Network) Send(to string, message []byte) {
	n.Post(to, message)
	n.Push(to)
}

// Push sends what was posted to a peer, on any channel. It never blocks, but it
// makes a system call, so it is best called with no lock held.
func (n *Network) Push(to string) {
	if l := (*n.mesh.links.Load())[to]; l != nil {
		l.push()
	}
}

// Post queues a copy of a message for Push, and never blocks.
func (n *Network) Post(to string, message []byte) {
	switch l := (*n.mesh.links.Load())[to]; {
	case l == nil:
		n.mesh.drops[dropUnknownPeer].Add(1)
	case !l.mayUse(n.channel):
		n.mesh.drops[dropForbidden].Add(1)
	case len(message) > maxMessageBytes:
		n.mesh.drops[dropTooLarge].Add(1)
	default:
		l.post(newFrame(n.channel, message))
	}
}

// Dial opens a separate connection, which the peer's onStream receives. ctx
// bounds the dial only. The connection is closed if the peer leaves the mesh.
func (n *Network) Dial(ctx context.Context, to string) (net.Conn, error) {
	return n.dial(ctx, to, (*link).pins)
}

// DialAnyKey is Dial to whoever answers at the peer's address, for what is no
// secret and proves itself. The peer still checks this node's key.
func (n *Network) DialAnyKey(ctx context.Context, to string) (net.Conn, error) {
	return n.dial(ctx, to, func(*link, ed25519.PublicKey) bool { return true })
}

func (n *Network) dial(ctx context.Context, to string, trusts func(*link, ed25519.PublicKey) bool) (net.Conn, error) {
	l := (*n.mesh.links.Load())[to]
	if l == nil {
		return nil, fmt.Errorf("mesh: %q is not a peer", to)
	}
	if !l.mayUse(n.channel) {
		return nil, fmt.Errorf("mesh: %q is not a peer on channel %d", to, n.channel)
	}
	conn, err := l.dial(ctx, l.workingAddr(), trusts, false)
	if err != nil {
		return nil, fmt.Errorf("mesh: dial %s: %w", to, err)
	}
	if _, err := conn.Write([]byte{byte(n.channel)}); err != nil {
		conn.abort()
		return nil, fmt.Errorf("mesh: dial %s: %w", to, err)
	}
	return conn, nil
}
