package history

// This file lets a page be fetched after its signers have left or have new keys. Their old keys
// may be in a thief's hands, so they count for nothing. Instead each peer signs the page again
// as it sends it, and the node that asks adds up what several providers have sent.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/charter"
)

// renewSignature signs a stored page, which may be nil, if its provider has no signature there that still holds.
//
// A node that fetched a page has not signed it. If the signers then left, it would hold a page that nobody could
// take from it. So it signs once any signature has lapsed, or the page is settled. A newcomer signs a page that the
// pool has outgrown, too, since those who saw it may be a majority no more. That vouches for nothing new:
// a page is stored only if this provider or two others have signed it, and an honest one signs only what is certified.
func (h *History) renewSignature(p *page, settled bool) {
	c := h.config.Index.Charter()
	_, own := c.Node(h.config.Node)
	if p == nil || own == nil {
		return
	}
	valid := signers(&p.HistoryPage, c)
	_, signed := valid[own.ID]
	lapsed := len(valid) < len(p.Signatures)
	if isDue := settled || lapsed || isOutgrown(p, valid, c); isDue && !signed {
		p.Signatures = slices.Insert(p.Signatures, 0, h.signature(p))
	}
}

// isOutgrown reports whether a page is from an earlier charter, and its valid signatures are too few for this one.
func isOutgrown(p *page, valid map[string]client.Signature, c *charter.Charter) bool {
	return p.CharterVersion < c.Version && len(valid) < c.Majority()
}

// setSignatures leaves an outgrown page its earlier version, which tells those who fetch it to sign it.
func (p *page) setSignatures(valid map[string]client.Signature, c *charter.Charter) {
	if !isOutgrown(p, valid, c) {
		p.CharterVersion = c.Version
	}
	p.Signatures = slices.Collect(maps.Values(valid))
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
