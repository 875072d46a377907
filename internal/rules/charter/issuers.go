package charter

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/airpact/airpact/internal/base/issuers"
)

// CheckNewKeys refuses an amendment of c that brings in an unusable key or a private one. Everyone who
// makes, signs or sends an amendment calls it first. It is no part of Validate: stored logs have charters
// that would fail, and a private key in a command has reached every rival before the log can refuse it.
// A key that c has already is let be, so that it holds up no other amendment.
func (c *Charter) CheckNewKeys(proposed *Charter) error {
	for i, issuer := range proposed.Standard.Issuers {
		same := func(old Issuer) bool { return old.PublicKeyPEM == issuer.PublicKeyPEM }
		if issuer.PublicKeyPEM == "" || slices.ContainsFunc(c.Standard.Issuers, same) {
			continue
		}
		if err := issuers.CheckKey(issuer.PublicKeyPEM); err != nil {
			return fmt.Errorf("charter: standard.issuers[%d].public_key_pem: %w", i, err)
		}
	}
	if mark := []byte("PRIVATE KEY-----"); bytes.Count(proposed.JSON(), mark) > bytes.Count(c.JSON(), mark) {
		return errors.New("charter: one of its fields has a private key, which every provider would receive")
	}
	return nil
}
