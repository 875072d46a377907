package mesh

// This file carries notices to nodes whose keys are not accepted. They travel in the certificate, which a dialler
// sees before it is turned away, and which a visitor shows. The last is the subject's key id, and any earlier ones make up the authority's.

import (
	"crypto/ed25519"
	"crypto/x509"
	"slices"
)

// maxEarlierBytes bounds the signatures that one handshake can make a node check.
const maxEarlierBytes = 32 * ed25519.SignatureSize

func showNotices(c *x509.Certificate, notices [][]byte) {
	if last := len(notices) - 1; last >= 0 {
		c.AuthorityKeyId, c.SubjectKeyId = slices.Concat(notices[:last]...), notices[last]
	}
}

func noticesIn(c *x509.Certificate) [][]byte {
	if len(c.SubjectKeyId) == 0 {
		return nil
	}
	earlier := c.AuthorityKeyId[:min(len(c.AuthorityKeyId), maxEarlierBytes)]
	return append(slices.Collect(slices.Chunk(earlier, ed25519.SignatureSize)), c.SubjectKeyId)
}

// Notice is what a node showed at the address of one of Provider's, or what a visitor showed if that is empty. Nothing vouches for it.
type Notice struct {
	Provider string
	Texts    [][]byte
	// FromPeer says that the node had the key that was expected of it.
	FromPeer bool
}

// ShowNotices replaces Config.Notices.
func (m *Mesh) ShowNotices(notices [][]byte) error {
	certificate, err := newCertificate(m.config.Key, notices, m.config.Listener.Addr())
	if err == nil {
		m.certificate.Store(&certificate)
	}
	return err
}

// Notices yields those of the nodes that this one dials, and of outsiders that visit it.
// One that nobody is waiting for is dropped, and the next dial finds it again.
func (m *Mesh) Notices() <-chan Notice { return m.notices }

func (l *link) passOn(texts [][]byte, fromPeer bool) {
	l.mesh.passOn(Notice{l.peer.Provider, texts, fromPeer})
}

// passOnVisitors gives visitors half of the queue, since anybody can visit at any rate.
func (m *Mesh) passOnVisitors(shown *x509.Certificate) {
	if len(m.notices) < cap(m.notices)/2 {
		m.passOn(Notice{Texts: noticesIn(shown)})
	}
}

func (m *Mesh) passOn(notice Notice) {
	if len(notice.Texts) == 0 {
		return
	}
	select {
	case m.notices <- notice:
	default:
	}
}
