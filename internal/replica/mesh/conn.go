package mesh

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strconv"
	"syscall"
	"time"

	"github.com/airpact/airpact/internal/base/rawtcp"
)

// Protocol is the version of the wire format, agreed in the TLS handshake (ALPN).
//
// After the handshake the dialler sends one byte: a channel's number to open a
// stream, purposeMessages, purposeCopies, or one of the two for lanes (lanes.go). Each message is then a header of one byte for the
// channel and four for the length, big-endian, followed by the body.
const Protocol = "airpact/1"

const (
	purposeMessages = 0xff
	purposeCopies   = 0xfe
	purposeSpread   = 0xfd
	purposeLane     = 0xfc
	headerBytes     = 5
)

var (
	errUnknownKey = errors.New("the key is not the one in the charter")
	errOutraced   = errors.New("another dial is shaking hands")
)

// Certificate wraps a node key for TLS. Peers look at nothing in it but the key, any notice,
// and the port on which the node listens, which is left out here.
func Certificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	return newCertificate(key, nil, nil)
}

func newCertificate(key ed25519.PrivateKey, notices [][]byte, listening net.Addr) (tls.Certificate, error) {
	template := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	showNotices(template, notices)
	if addr, ok := listening.(*net.TCPAddr); ok {
		template.Subject.SerialNumber = strconv.Itoa(addr.Port)
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("mesh: make a certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
}

// tlsConfig serves either end of a connection with a peer whose key passes trusts.
func (m *Mesh) tlsConfig(trusts func(key ed25519.PublicKey, notices [][]byte) bool) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{*m.certificate.Load()},
		NextProtos:                  []string{Protocol},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // no chain to verify: VerifyConnection pins the key
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol != Protocol {
				return fmt.Errorf("the peer does not speak %s", Protocol)
			}
			shown := state.PeerCertificates[0]
			if key, ok := shown.PublicKey.(ed25519.PublicKey); !ok || !trusts(key, noticesIn(shown)) {
				return errUnknownKey
			}
			return nil
		},
	}
}

// conn is an authenticated connection that lives no longer than its link.
type conn struct {
	*tls.Conn
	// These belong to a connection on which this node sends messages.
	addr    string // that it was dialled at
	socket  *socket
	buffer  *bufio.Writer // it keeps its first error
	writing bool          // someone is using buffer; guarded by the link's mu
	spares  spares

	unbind  func() bool
	onClose func() // may be nil; must bear being called twice
}

func (l *link) bind(c *tls.Conn) *conn {
	if socket, ok := c.NetConn().(syscall.Conn); ok {
		l.lacksBBR.Store(l.mesh.keepPaced(socket) != nil)
	}
	return &conn{Conn: c, unbind: context.AfterFunc(l.ctx, func() { _ = c.NetConn().Close() })}
}

// begin makes a dialled connection one on which messages are sent.
func (c *conn) begin(purpose byte) {
	c.socket.makeEager()
	c.buffer = bufio.NewWriterSize(c, bufferBytes)
	_ = c.buffer.WriteByte(purpose)
}

// Close says goodbye to the peer, which can take seconds on a stalled connection.
func (c *conn) Close() error {
	defer c.abort()
	return c.Conn.Close()
}

// abort closes the socket at once.
func (c *conn) abort() {
	c.unbind()
	_ = c.NetConn().Close()
	if c.onClose != nil {
		c.onClose()
	}
}

func (l *link) pins(key ed25519.PublicKey) bool { return key.Equal(l.peer.Key) }

// dial connects and shakes hands. A dial that is one of a race may have to leave the handshake to another.
func (l *link) dial(ctx context.Context, addr string, trusts func(*link, ed25519.PublicKey) bool, racing bool) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, l.mesh.allowing(handshakeTimeout, 4))
	defer cancel()
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if racing {
		l.connections.Allow()
		defer l.handshakes.Add(-1)
		if l.handshakes.Add(1) > 1 && !l.extraHandshakes.Allow() {
			_ = plain.Close()
			return nil, errOutraced
		}
	}
	beneath := &socket{Conn: rawtcp.New(plain).(*rawtcp.Conn)}
	var peers [][]byte // The key is proved only once the handshake ends.
	secure := tls.Client(beneath, l.mesh.tlsConfig(func(key ed25519.PublicKey, notices [][]byte) bool {
		if l.pins(key) {
			peers = notices
		} else {
			l.passOn(notices, false)
		}
		return trusts(l, key)
	}))
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = plain.Close()
		return nil, err
	}
	l.passOn(peers, true)
	c := l.bind(secure)
	c.addr, c.socket = addr, beneath
	return c, nil
}
