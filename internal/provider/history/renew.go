package history

// This file lets a page be fetched after the keys that signed it have been replaced. A replaced key
// may be in a thief's hands, so it counts for nothing. Instead each peer signs the page again
// as it sends it, and the node that asks adds up what several providers have sent.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/charter"
)

// renewSignature signs a stored page, which may be nil, if its provider has no signature there that still
// holds. The provider must have signed it once, or else the page must be settled, so this vouches for nothing new.
func (h *History) renewSignature(p *page, settled bool) {
	c := h.config.Index.Charter()
	_, own := c.Node(h.config.Node)
	if p == nil || own == nil {
		return
	}
	ours := p.HistoryPage
	ours.Signatures = slices.DeleteFunc(slices.Clone(p.Signatures), func(s client.Signature) bool {
		_, provider := c.Node(s.Node)
		return provider != own
	})
	if (settled || len(ours.Signatures) > 0) && len(signers(&ours, c)) == 0 {
		p.Signatures = slices.Insert(p.Signatures, 0, h.signature(p))
	}
}

func (h *History) signature(p *page) client.Signature {
	return client.Signature{Node: h.config.Node, Signature: ed25519.Sign(h.config.Key, statement(&p.HistoryPage))}
}

// heard has the valid signatures of pages that too few have signed, by the hash of their statement.
// It lasts one round of the peers, and refusedPause limits what each can add.
type heard map[[sha256.Size]byte]map[string]client.Signature

// complete gives a page the signatures that were heard before, and returns how many providers have signed it.
func (h heard) complete(p *page, c *charter.Charter) int {
	valid, sum := signers(&p.HistoryPage, c), sha256.Sum256(statement(&p.HistoryPage))
	maps.Copy(valid, h[sum])
	if h != nil && len(valid) < believed(c) {
		h[sum] = valid
	}
	p.Signatures = slices.Collect(maps.Values(valid))
	return len(valid)
}
