package charter

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
)

// ErrApplied reports a change that the charter has moved past.
var ErrApplied = errors.New("the charter has changed since this was proposed: propose it again")

// Amendment replaces the charter once a majority of its providers have signed.
// It cannot change the key or nodes of a provider that stays: those are taken
// from the charter in force. To replace a lost key, remove the provider and
// admit it again.
type Amendment struct {
	// Charter is the text proposed. Its Amendments is one more than the present one's.
	Charter *Charter `json:"charter"`
	// Remembers makes the charter note the books of the providers that this removes. Earlier releases did not.
	Remembers bool `json:"remembers,omitempty"`
	// Signatures are by provider id.
	Signatures map[string][]byte `json:"signatures,omitempty"`
}

// Propose returns an unsigned amendment, with a copy of c for the caller to edit.
func (c *Charter) Propose() *Amendment {
	next := c.Clone()
	next.Amendments++
	return &Amendment{Charter: next, Remembers: true}
}

func (a *Amendment) message() []byte {
	digest := sha256.Sum256(canonical(a.Charter))
	if a.Remembers {
		return append([]byte("airpact amendment 2\n"), digest[:]...)
	}
	return append([]byte("airpact amendment 1\n"), digest[:]...)
}

// Digest names what is proposed, whoever has signed it.
func (a *Amendment) Digest() [32]byte { return sha256.Sum256(a.message()) }

// Sign adds a provider's signature.
func (a *Amendment) Sign(provider string, key ed25519.PrivateKey) {
	if a.Signatures == nil {
		a.Signatures = map[string][]byte{}
	}
	a.Signatures[provider] = ed25519.Sign(key, a.message())
}

// Signers returns the providers of c whose signatures on a are good.
func (c *Charter) Signers(a *Amendment) []string {
	var signers []string
	message := a.message()
	for _, p := range c.Providers {
		if ed25519.Verify(p.Key, message, a.Signatures[p.ID]) {
			signers = append(signers, p.ID)
		}
	}
	return signers
}

// Amended returns the charter that a makes of c.
func (c *Charter) Amended(a *Amendment) (*Charter, error) {
	switch {
	case a.Charter == nil || a.Charter.Pool != c.Pool:
		return nil, fmt.Errorf("the amendment is not for pool %q", c.Pool)
	case a.Charter.Amendments != c.Amendments+1:
		return nil, ErrApplied
	}
	if signed := len(c.Signers(a)); signed < c.Needs(a) {
		return nil, fmt.Errorf("the amendment has %d good signatures and needs %d", signed, c.Needs(a))
	}
	if err := c.CheckGate(a); err != nil {
		return nil, err
	}
	next := a.Charter.Clone()
	next.Version, next.recent = c.Version+1, c.recentWith(Change{Amendment: a})
	staying := 0
	for i := range next.Providers {
		p := &next.Providers[i]
		p.Revision, p.Book = next.Version, c.bookOfReturning(p)
		if old := c.Provider(p.ID); old != nil {
			p.Key, p.Nodes, p.Revision, p.Book = old.Key, old.Nodes, old.Revision, old.Book
			staying++
		}
	}
	// A removed provider stops voting at once, and the log needs a majority of the old seats to drop them.
	if staying < c.Majority() {
		return nil, fmt.Errorf("%d of the present providers must stay: remove fewer providers at a time", c.Majority())
	}
	next.Departed = c.departedFrom(next, a.Remembers)
	if err := next.Validate(); err != nil {
		return nil, err
	}
	return next, nil
}

// Update replaces one provider's key and nodes, on its own signature.
type Update struct {
	Pool     string `json:"pool"`
	Provider string `json:"provider"`
	// Revision is the provider's present one, so an Update applies at most once.
	Revision uint64            `json:"revision"`
	Key      ed25519.PublicKey `json:"key"`
	Nodes    []Node            `json:"nodes"`
	// Counts makes the next Revision one more than this, so that the updates after it still
	// apply if it is undone and logged again. Earlier releases took the charter's Version.
	Counts bool `json:"counts,omitempty"`
	// FoundBook gives up the provider's book, and has its nodes found an empty one.
	FoundBook bool `json:"found_book,omitempty"`
	// Signature is by the key in force, not the new one.
	Signature []byte `json:"signature,omitempty"`
}

// ProposeUpdate returns an unsigned update to member p, for the caller to edit.
func (c *Charter) ProposeUpdate(p *Provider) *Update {
	return &Update{Pool: c.Pool, Provider: p.ID, Revision: p.Revision, Key: p.Key, Nodes: slices.Clone(p.Nodes), Counts: true}
}

func (u *Update) message() []byte {
	unsigned := *u
	unsigned.Signature = nil
	return append([]byte("airpact update 1\n"), canonical(unsigned)...)
}

// Sign signs the update with the provider's present key.
func (u *Update) Sign(key ed25519.PrivateKey) { u.Signature = ed25519.Sign(key, u.message()) }

// IsSignedBy reports whether a key has signed the update. The key may be malformed.
func (u *Update) IsSignedBy(key ed25519.PublicKey) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, u.message(), u.Signature)
}

// SignsNext reports whether u is signed as its provider's next update. It may fit only after a rival's, which frees a name.
func (c *Charter) SignsNext(u *Update) bool {
	p := c.Provider(u.Provider)
	return p != nil && u.Revision == p.Revision && u.IsSignedBy(p.Key)
}

// Updated returns the charter that u makes of c.
func (c *Charter) Updated(u *Update) (*Charter, error) {
	old := c.Provider(u.Provider)
	switch {
	case u.Pool != c.Pool || old == nil:
		return nil, fmt.Errorf("the update is not for a member of pool %q", c.Pool)
	case u.Revision != old.Revision:
		return nil, ErrApplied
	case !u.IsSignedBy(old.Key):
		return nil, fmt.Errorf("the update is not signed by the present key of %s", old.ID)
	}
	next := *c
	next.Version, next.recent = c.Version+1, c.recentWith(Change{Update: u})
	next.Providers = slices.Clone(c.Providers)
	p := next.Provider(u.Provider)
	p.Key, p.Nodes, p.Revision = u.Key, u.Nodes, next.Version
	if u.Counts {
		p.Revision = u.Revision + 1
	}
	if u.FoundBook {
		p.Book = &Book{Generation: c.BookGeneration(old.ID) + 1, Founders: p.Staying()}
	}
	if err := next.checkProviders(); err != nil {
		return nil, fmt.Errorf("charter: %w", err)
	}
	return &next, nil
}
