package provider

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"net/http"

	"github.com/airpact/airpact/internal/index"
)

// A pass is its format, a reservation's id, the start of the signing node's
// public key, and that node's signature.
const (
	passFormat   = 1
	passKeyAt    = 1 + len(index.ID{})
	passSignedAt = passKeyAt + 4
	passBytes    = passSignedAt + ed25519.SignatureSize
)

func (p *Provider) passMessage(id index.ID) []byte {
	return append([]byte("airpact pass 1\n"+p.index.Charter().Pool+"\n"), id[:]...)
}

func (p *Provider) signPass(id index.ID) string {
	pass := append(append(make([]byte, 0, passBytes), passFormat), id[:]...)
	pass = append(pass, p.key[ed25519.SeedSize:][:passSignedAt-passKeyAt]...)
	return base64.RawURLEncoding.EncodeToString(append(pass, ed25519.Sign(p.key, p.passMessage(id))...))
}

// passSigner returns the provider whose node signed this pass for this reservation.
func (p *Provider) passSigner(id index.ID, text string) (string, error) {
	pass, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(pass) != passBytes || pass[0] != passFormat || index.ID(pass[1:]) != id {
		return "", badPass()
	}
	for _, member := range p.index.Charter().Providers {
		for _, node := range member.Nodes {
			if bytes.HasPrefix(node.Key, pass[passKeyAt:passSignedAt]) && ed25519.Verify(node.Key, p.passMessage(id), pass[passSignedAt:]) {
				return member.ID, nil
			}
		}
	}
	return "", badPass()
}

func badPass() *Error {
	return failure(http.StatusUnauthorized, "unauthorized", "this is no pass for this reservation; read the flight at its home provider for a new one")
}
