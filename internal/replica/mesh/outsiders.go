package mesh

// This file lets the two sides of a split ask each other whom their pools list (node/parting.go).
//
// Either side may have replaced all its keys, so an outsider is known only by Config.Origin. That is no secret
// and proves nothing: it keeps out passers-by, and other pools. An outsider has no link, so none of its messages is read.
// All that it can do is show its notices, and open a stream on the Parting channel, which counts as a handshake until it ends.

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"net"
)

// Origin is the same at all nodes whose pools have come from one first charter.
type Origin [sha256.Size]byte

// Visit opens a stream on the Parting channel to whoever answers at a node's address, and returns the key
// that was proved there. That node gains no right to dial this one. The connection lasts only as long as ctx.
func (m *Mesh) Visit(ctx context.Context, to Peer) (net.Conn, ed25519.PublicKey, error) {
	var shown ed25519.PublicKey
	l := &link{mesh: m, peer: Peer{Name: to.Name, Provider: to.Provider}, ctx: ctx}
	c, err := l.dial(ctx, to.Addr, func(_ *link, key ed25519.PublicKey) bool { shown = key; return true }, false)
	if err != nil {
		return nil, nil, fmt.Errorf("mesh: visit %s: %w", to.Name, err)
	}
	// A peer reads only the first byte. In a record of its own the rest would stay in its socket, and reset the connection.
	if _, err := c.Write(append([]byte{byte(Parting)}, m.config.Origin[:]...)); err != nil {
		c.abort()
		return nil, nil, fmt.Errorf("mesh: visit %s: %w", to.Name, err)
	}
	return c, shown, nil
}

// serveOutsider runs the Parting channel's onStream, with no name, until that returns or ctx ends.
func (m *Mesh) serveOutsider(ctx context.Context, c *tls.Conn, purpose byte) {
	closeSocket := func() { _ = c.NetConn().Close() }
	defer closeSocket()
	defer context.AfterFunc(ctx, closeSocket)()
	if purpose != byte(Parting) || !m.sharesOrigin(c) {
		m.drops[dropHandshake].Add(1)
		return
	}
	m.passOnVisitors(c.ConnectionState().PeerCertificates[0])
	h := m.networks[Parting].handlers.Load()
	if h == nil || h.onStream == nil {
		m.drops[dropNoListener].Add(1)
		return
	}
	served := make(chan struct{})
	go func() {
		defer close(served)
		h.onStream("", c)
	}()
	select {
	case <-served:
	case <-ctx.Done():
	}
}

func (m *Mesh) sharesOrigin(c *tls.Conn) bool {
	var theirs Origin
	_, err := io.ReadFull(c, theirs[:])
	return err == nil && theirs == m.config.Origin
}
