package client

// This file finds the nodes that a provider has added, and moves streams to where there is room.
//
// A node's /healthz lists its provider's nodes, and says how busy it is. A client asks only a node that has said that it is
// busy, or that carries a stream. A client that names fewer than three nodes has chosen them, and keeps to them.
// So does one whose addresses the provider does not list, such as those of proxies.

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/base/balance"
)

// NodesHeader is in the answer to /healthz. It has the URLs of the provider's nodes, with spaces between them.
const NodesHeader = "Airpact-Nodes"

const (
	fewestToFollow, mostNodes = 3, 64
	// lookEvery is the least gap between one client's looks for added nodes, and about that between a stream's looks for room.
	lookEvery = 10 * time.Second
)

// nodeList only grows. A node that has gone fails, and is then seldom tried.
type nodeList struct {
	list     atomic.Pointer[[]*node]
	adding   sync.Mutex
	lookedAt atomic.Int64 // in Unix nanoseconds
}

func listOf(nodes []*node) *nodeList {
	l := new(nodeList)
	l.list.Store(&nodes)
	return l
}

func (l *nodeList) all() []*node { return *l.list.Load() }

// lookSoon looks for added nodes in the background, unless the client has just done so.
func (c *Client) lookSoon(busy *node) {
	last, now := c.nodes.lookedAt.Load(), time.Now().UnixNano()
	if c.followsNodes() && now-last >= int64(lookEvery) && c.nodes.lookedAt.CompareAndSwap(last, now) {
		go c.look(context.Background(), busy)
	}
}

func (c *Client) followsNodes() bool {
	return !c.config.NoRetry && len(c.nodes.all()) >= fewestToFollow
}

// look learns a node's load, and takes up those of its siblings that are new and ready. It reports whether the node answered.
func (c *Client) look(ctx context.Context, at *node) bool {
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	header := c.sound(ctx, at, "/healthz")
	if header == nil {
		return false
	}
	at.learnLoad(header)
	if !c.followsNodes() || !c.nodes.adding.TryLock() {
		return true
	}
	defer c.nodes.adding.Unlock()
	for _, url := range unknownAmong(strings.Fields(header.Get(NodesHeader)), at, c.nodes.all()) {
		// The handshake also shows whether this client trusts the node's certificate.
		if added := newNode(url); len(c.nodes.all()) < mostNodes && c.sound(ctx, added, "/readyz") != nil {
			c.nodes.list.Store(new(append(slices.Clip(c.nodes.all()), added)))
		}
	}
	return true
}

// unknownAmong returns the URLs that a node has listed and the client lacks, if the client knows that node by a listed one.
func unknownAmong(listed []string, at *node, known []*node) []string {
	if !slices.Contains(listed, at.url) {
		return nil
	}
	scheme, _, _ := strings.Cut(at.url, "//")
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(listed))), func(url string) bool {
		isKnown := slices.ContainsFunc(known, func(n *node) bool { return n.url == url })
		return isKnown || !strings.HasPrefix(url, scheme) || checkURL(url) != nil
	})
}

// seekRoom looks, now and then until ctx ends, for a node that the stream should move to. Next makes the move.
func (s *Stream) seekRoom(ctx context.Context, at *node) {
	c := s.client
	if c.config.NoRetry || len(c.nodes.all()) == 1 {
		return
	}
	for sleep(ctx, lookEvery+rand.N(lookEvery)) { // Streams that began together look apart, so each sees the others' moves.
		if !c.look(ctx, at) || !at.ShedsStreams() {
			continue
		}
		nodes := c.nodes.all()
		if other := nodes[rand.N(len(nodes))]; other != at && c.look(ctx, other) && balance.Relieves(other, at) {
			s.roomier.Store(other)
		}
	}
}

// move goes on at a roomier node, if one has been found, and otherwise as after a broken connection.
func (s *Stream) move() error {
	to := s.roomier.Load()
	if to == nil {
		return nil
	}
	s.Close()
	if _, err := s.connectTo(s.ctx, to); err == nil {
		return nil
	}
	return s.resume()
}
