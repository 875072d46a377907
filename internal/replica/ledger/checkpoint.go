package ledger

// This file holds what seats sign at a checkpoint.
//
// Each signature covers its signer's own tier, since seats learn at different times that an
// entry is certified. Signatures of both tiers count toward a majority. But an honest node
// may sign a branch that is then undone, and another in its place, so only certified ones
// convict their signer of holding two histories.

import (
	"bytes"
	"slices"

	"github.com/airpact/airpact/internal/replica/wire"
)

// Checkpoint states what the log and the state were at one entry, and nothing of its tier.
func (n Notary) Checkpoint(c *wire.Certificate) Statement { return n.checkpointIn(false, c) }

func (n Notary) checkpointIn(certified bool, c *wire.Certificate) Statement {
	kind, p := "checkpoint", c.GetPoint()
	if certified {
		kind = "certified checkpoint"
	}
	return n.statement(kind, []uint64{p.GetTerm(), p.GetIndex()}, p.GetChain(), c.GetMachineHash(), c.GetLedgerHash())
}

// SameCheckpoint reports whether two certificates make one statement, without hashing either.
func SameCheckpoint(a, b *wire.Certificate) bool {
	p, q := a.GetPoint(), b.GetPoint()
	samePoint := p.GetTerm() == q.GetTerm() && p.GetIndex() == q.GetIndex() && bytes.Equal(p.GetChain(), q.GetChain())
	return samePoint && bytes.Equal(a.GetMachineHash(), b.GetMachineHash()) && bytes.Equal(a.GetLedgerHash(), b.GetLedgerHash())
}

// Cosign signs a checkpoint as this node, which has or has not seen its entry certified.
func (n Notary) Cosign(c *wire.Certificate, certified bool) *wire.Signature {
	sig := n.Sign(n.checkpointIn(certified, c))
	sig.Certified = certified
	return sig
}

// Cosigner returns the party that made a signature on a checkpoint, or "" if none did.
func (n Notary) Cosigner(r *Roster, c *wire.Certificate, sig *wire.Signature) string {
	return n.Signer(r, n.checkpointIn(sig.GetCertified(), c), sig.GetNode(), sig.GetSignature())
}

// Cosigners is Signers for a checkpoint.
func (n Notary) Cosigners(r *Roster, c *wire.Certificate) []string {
	return distinctSigners(r, c.GetSignatures(), func(sig *wire.Signature) string { return n.Cosigner(r, c, sig) })
}

// Cosigned reports whether a majority of parties signed the checkpoint.
func (n Notary) Cosigned(r *Roster, c *wire.Certificate) bool {
	return len(n.Cosigners(r, c)) >= Majority(len(r.Parties))
}

// CertifiedBoth returns the party of a node that signed two histories at one entry, each as certified, or "".
func (n Notary) CertifiedBoth(r *Roster, a, b *wire.Certificate) string {
	p, q := PointOf(a.GetPoint()), PointOf(b.GetPoint())
	if p.Index != q.Index || p == q {
		return ""
	}
	for _, sig := range a.GetSignatures()[:min(len(a.GetSignatures()), len(r.Parties))] {
		i := slices.IndexFunc(b.GetSignatures(), func(other *wire.Signature) bool { return other.GetCertified() && other.Node == sig.GetNode() })
		if i < 0 || !sig.GetCertified() || n.Cosigner(r, a, sig) == "" {
			continue
		}
		if party := n.Cosigner(r, b, b.Signatures[i]); party != "" {
			return party
		}
	}
	return ""
}
