package charter

// This file holds the gate: the amendment that raises the pool version.
//
// A program that lacks the next version must still tell a true gate from a false one, since it
// stops at the first and carries on past the second. So a gate changes nothing else, and these
// rules for it are the same in every release.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/airpact/airpact/internal/base/versions"
)

// InForce returns the pool version that c puts in force.
func (c *Charter) InForce() versions.Pool { return cmp.Or(c.PoolVersion, versions.First) }

// SetInForce is the reverse of InForce.
func (c *Charter) SetInForce(v versions.Pool) {
	c.PoolVersion = v
	if v == versions.First {
		c.PoolVersion = 0
	}
}

// IsGate reports whether an amendment would change the pool version.
func (c *Charter) IsGate(a *Amendment) bool { return a.Charter.InForce() != c.InForce() }

// GateSignatures is how many providers must sign a gate. Those that have not upgraded stop
// there, so the signers must be enough to certify alone: four of five. In a pool of three that
// would give each a veto, so two will do, unless the pool cannot serve without certifying.
func (c *Charter) GateSignatures() int {
	all := len(c.Providers)
	certifying := min(all, all-c.Majority()+2)
	if c.CertifiedOnly {
		return certifying
	}
	return max(c.Majority(), min(certifying, all-1))
}

// Needs returns how many signatures an amendment needs.
func (c *Charter) Needs(a *Amendment) int {
	if c.IsGate(a) {
		return c.GateSignatures()
	}
	return c.Majority()
}

// CheckGate refuses an amendment that changes the pool version in any way but a gate's.
func (c *Charter) CheckGate(a *Amendment) error {
	if !c.IsGate(a) {
		return nil
	}
	gate := c.Propose().Charter
	gate.SetInForce(c.InForce() + 1)
	switch {
	case a.Charter.InForce() != gate.InForce():
		return fmt.Errorf("pool_version: is %d, and can only rise to %d", c.InForce(), gate.InForce())
	case len(a.Charter.JSON()) == 0, !bytes.Equal(a.Charter.amendedText(), gate.amendedText()):
		return errors.New("an amendment that raises pool_version may change nothing else")
	}
	return nil
}

// checkReadable tells a later release's charter, which may have fields that this one lacks, from a bad one.
func checkReadable(text []byte) error {
	var head struct {
		PoolVersion versions.Pool `json:"pool_version"`
	}
	if len(text) <= MaxBytes {
		_ = json.Unmarshal(text, &head) // Decode says what is wrong with it.
	}
	return head.PoolVersion.Check()
}
