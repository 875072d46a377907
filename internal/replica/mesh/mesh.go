// Package mesh connects the nodes of a pool with mutual TLS 1.3, pinned to the
// node keys in the charter. There is no certificate authority: a peer is its key.
//
// Each ordered pair of nodes has one main connection for messages, dialled by
// the sender when it first has something to say, and spares while that loses
// packets (copies.go). Without BBR, a busy one has lanes too (lanes.go). Messages arrive in the order
// sent and never twice, but may be dropped; every drop is counted by its reason.
//
// A receiver answers traffic with a short heartbeat, called a beat. A sender that
// hears none keeps its connection, which may only be slow, and races fresh dials
// against it, so that a healed link does not wait for TCP's exponential back-off.
//
// Channels share those connections, one for each user, such as the index's log (network.go).
//
// Invariants:
//
//   - A message is delivered only under the name of the peer whose key its connection proved.
//   - A key that is no peer's opens nothing, except an outsider's stream on the Parting channel (outsiders.go).
//   - A private channel, such as Book, carries nothing to or from another provider's node.
//   - Posting and pushing never wait for a peer, and each peer's queue is bounded.
package mesh

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// maxMessageBytes is the size of the largest message that Post accepts.
const maxMessageBytes = 16 << 20

const (
	maxQueueBytes     = 2 * (headerBytes + maxMessageBytes)
	maxQueueMessages  = 1 << 15
	maxStreamsPerPeer = 64
	maxHandshakes     = 1024
	bufferBytes       = 16 << 10 // one TLS record
	// turnBytes is the most that a sender writes itself, and that is written before waiting for the kernel.
	turnBytes = 64 << 10
	// reusedBytes is the largest buffer that is kept for another message.
	reusedBytes = 1 << reusedBits
	reusedBits  = 19

	beatInterval   = 100 * time.Millisecond
	redialInterval = 100 * time.Millisecond
	// freeConnections is how many a link may make in a row, before it is held to one a second.
	freeConnections = 10
	suspectAfter    = 300 * time.Millisecond // without a beat, plus two round trips
	abandonAfter    = 5 * time.Second        // of suspicion
	// handshakeTimeout, plus four round trips, is for TCP and TLS together. They take two real round
	// trips, and the pool must work at 1.5 s whatever the charter expects.
	handshakeTimeout = 5 * time.Second
)

// Peer is another node, as the charter lists it.
type Peer struct {
	Name     string
	Provider string
	Addr     string // host:port to dial
	Key      ed25519.PublicKey
	Routed   bool // an administrator has chosen Addr, so no other is tried (elsewhere.go)
}

// Config says who the local node is.
type Config struct {
	Name     string
	Provider string
	Key      ed25519.PrivateKey
	Listener net.Listener // plain TCP; the mesh closes it
	Logger   *slog.Logger // nil discards
	Notices  [][]byte     // shown in every handshake, oldest first; each is an Ed25519 signature
	Origin   Origin       // an outsider must name the same
}

// Mesh is one node's set of connections to its peers.
type Mesh struct {
	config      Config
	certificate atomic.Pointer[tls.Certificate]
	networks    [channelCount]Network
	drops       [dropReasonCount]atomic.Uint64
	roundTrip   atomic.Int64
	notices     chan Notice
	lossyLinks  atomic.Int32
	warnOfBBR   sync.Once
	keepPaced   func(syscall.Conn) error // a test can make it fail

	ctx   context.Context // ends at Close
	stop  context.CancelFunc
	tasks sync.WaitGroup

	mu    sync.Mutex                       // serialises SetPeers and Close
	links atomic.Pointer[map[string]*link] // by name; the map is never changed once stored
}

// New starts a mesh that has no peers until SetPeers names them.
func New(config Config) (*Mesh, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	m := &Mesh{config: config, keepPaced: keepPaced, notices: make(chan Notice, 256)}
	if err := m.ShowNotices(config.Notices); err != nil {
		return nil, err
	}
	m.ctx, m.stop = context.WithCancel(context.Background())
	m.links.Store(&map[string]*link{})
	for i := range m.networks {
		m.networks[i].mesh, m.networks[i].channel = m, Channel(i)
	}
	m.tasks.Go(m.accept)
	return m, nil
}

// SetPeers replaces the set of peers; the local node may be among them. The
// connections of a peer that has left or changed are closed. roundTrip is the
// expected round trip, which the timeouts allow for.
func (m *Mesh) SetPeers(peers []Peer, roundTrip time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	m.roundTrip.Store(int64(roundTrip))
	old, links := *m.links.Load(), make(map[string]*link, len(peers))
	for _, peer := range peers {
		switch l := old[peer.Name]; {
		case peer.Name == m.config.Name:
		case l != nil && l.peer.Addr == peer.Addr && l.peer.Routed == peer.Routed && l.peer.Provider == peer.Provider && l.peer.Key.Equal(peer.Key):
			links[peer.Name] = l
		default:
			links[peer.Name] = newLink(m, peer)
		}
	}
	m.links.Store(&links)
	for name, l := range old {
		if links[name] != l {
			l.stop()
		}
	}
}

// Network returns the given channel of the mesh.
func (m *Mesh) Network(channel Channel) *Network { return &m.networks[channel] }

// Close breaks every connection and waits for running onMessage and onDown
// callbacks to return.
func (m *Mesh) Close() error {
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	err := m.config.Listener.Close()
	m.tasks.Wait()
	return err
}

// allowing returns d plus the time of some round trips.
func (m *Mesh) allowing(d time.Duration, roundTrips int64) time.Duration {
	return d + time.Duration(roundTrips*m.roundTrip.Load())
}

// reportDown tells every channel that a connection with l's peer broke.
func (m *Mesh) reportDown(l *link) {
	if l.ctx.Err() != nil {
		return
	}
	for i := range m.networks {
		n := &m.networks[i]
		if h := n.handlers.Load(); h != nil && h.onDown != nil && l.mayUse(n.channel) {
			h.onDown(l.peer.Name)
		}
	}
}

type dropReason int

const (
	dropUnknownPeer dropReason = iota
	dropForbidden
	dropTooLarge
	dropQueueFull
	dropUnreachable
	dropBroken
	dropNoListener
	dropTooManyStreams
	dropHandshake
	dropReasonCount
)

var dropNames = [dropReasonCount]string{
	dropUnknownPeer:    "unknown_peer",
	dropForbidden:      "forbidden_channel",
	dropTooLarge:       "too_large",
	dropQueueFull:      "queue_full",
	dropUnreachable:    "unreachable",
	dropBroken:         "connection_broke",
	dropNoListener:     "no_listener",
	dropTooManyStreams: "too_many_streams",
	dropHandshake:      "failed_handshake",
}

// Drops counts the messages and connections discarded so far, by reason.
func (m *Mesh) Drops() map[string]uint64 {
	counts := make(map[string]uint64, len(dropNames))
	for reason, name := range dropNames {
		counts[name] = m.drops[reason].Load()
	}
	return counts
}
