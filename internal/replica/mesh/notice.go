package mesh

// This file carries notices to nodes whose keys are not accepted. They travel in the certificate, which a dialler
// sees before it is turned away. The last is the subject's key id, and any earlier ones make up the authority's.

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

// Notice is what a node showed at the address of one of Provider's. Nothing vouches for it.
type Notice struct {
	Provider string
	Texts    [][]byte
}

// Notices yields those of nodes that lacked the key that was expected of them.
// One that nobody is waiting for is dropped, and the next dial finds it again.
func (m *Mesh) Notices() <-chan Notice { return m.notices }

func (l *link) passOn(texts [][]byte) {
	if len(texts) == 0 {
		return
	}
	select {
	case l.mesh.notices <- Notice{l.peer.Provider, texts}:
	default:
	}
}
