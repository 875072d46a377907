package charter

import (
	"crypto/ed25519"
	"slices"
)

// Book records the latest founding of a provider's book, after every copy of the
// one before was lost. A provider whose first book still lives has none.
type Book struct {
	// Generation rises by one with each founding. Nodes ignore a book of any other.
	Generation uint64 `json:"generation"`
	// Founders are the nodes that the provider had at the time.
	Founders []string `json:"founders"`
}

// Departed is a provider that was removed. Its nodes still hold its Book, and go on with that if they return.
type Departed struct {
	ID string `json:"id"`
	// Keys are the provider's and its nodes'. A card that has none of them is for new folders, which found a first book.
	Keys []ed25519.PublicKey `json:"keys"`
	Book *Book               `json:"book"`
	// Removal is nil for one that was removed before pool version 6, or that an earlier pool has no reason to ask.
	Removal *Removal `json:"removal,omitempty"`
}

// Removal lets a node that has joined since ask a removed provider whether it is the other side of a fork.
type Removal struct {
	// Version is that of the first charter without the provider.
	Version uint64 `json:"version"`
	// Providers counts the pool that it left, itself included. It is zero if that was an earlier pool.
	Providers int    `json:"providers"`
	Nodes     []Node `json:"nodes"`
}

// recordsRemovals reports whether every removed provider is noted. Delete it once the oldest live version is 6.
func (c *Charter) recordsRemovals() bool { return c.InForce() >= 6 }

// recordsLeftBehind reports whether a successor notes who may still run an earlier pool. Delete it once the oldest live version is 7.
func (c *Charter) recordsLeftBehind() bool { return c.InForce() >= 7 }

// IsLeftBehind reports whether a successor was founded without the provider, which may be clearing flights elsewhere.
func (d Departed) IsLeftBehind() bool { return d.Removal != nil && d.Removal.Providers == 0 }

// LastListing returns the key and the nodes of a provider that has a Removal.
func (d Departed) LastListing() Provider {
	p := Provider{ID: d.ID, Nodes: d.Removal.Nodes}
	if len(d.Keys) > 0 {
		p.Key = d.Keys[0]
	}
	return p
}

// HasRemovals reports whether the text has a field that releases before pool version 6 cannot read.
func (c *Charter) HasRemovals() bool {
	return c != nil && slices.ContainsFunc(c.Departed, func(d Departed) bool { return d.Removal != nil })
}

// BookOf returns the Book of a member, or of a provider that was removed, or nil.
func (c *Charter) BookOf(id string) *Book {
	if p := c.Provider(id); p != nil {
		return p.Book
	}
	return c.departed(id).Book
}

// BookGeneration counts the times that a provider has founded its book again.
func (c *Charter) BookGeneration(id string) uint64 {
	if book := c.BookOf(id); book != nil {
		return book.Generation
	}
	return 0
}

func (c *Charter) departed(id string) Departed {
	if i := slices.IndexFunc(c.Departed, func(d Departed) bool { return d.ID == id }); i >= 0 {
		return c.Departed[i]
	}
	return Departed{}
}

// bookOfReturning returns the Book of a provider that is being admitted, if it has one from before.
func (c *Charter) bookOfReturning(p *Provider) *Book {
	was := c.departed(p.ID)
	for _, key := range p.Keys() {
		if slices.ContainsFunc(was.Keys, func(old ed25519.PublicKey) bool { return old.Equal(key) }) {
			return was.Book
		}
	}
	return nil
}

// departedFrom returns the Departed of next, which follows c by an amendment.
func (c *Charter) departedFrom(next *Charter, remembers bool) []Departed {
	all := slices.Clone(c.Departed)
	for _, p := range c.Providers {
		d := Departed{ID: p.ID, Keys: p.Keys()}
		if remembers {
			d.Book = p.Book
		}
		if c.recordsRemovals() {
			d.Removal = &Removal{next.Version, len(c.Providers), p.Nodes}
		}
		if d.Book != nil || d.Removal != nil {
			all = append(all, d)
		}
	}
	if all = slices.DeleteFunc(all, func(d Departed) bool { return next.Provider(d.ID) != nil }); len(all) == 0 {
		return nil
	}
	return all
}

// Keys returns the provider's key and its nodes'.
func (p *Provider) Keys() []ed25519.PublicKey {
	keys := []ed25519.PublicKey{p.Key}
	for _, n := range p.Nodes {
		keys = append(keys, n.Key)
	}
	return keys
}

// Staying lists the names of the provider's nodes that are not leaving, which keep its book.
func (p *Provider) Staying() (names []string) {
	for _, n := range p.Nodes {
		if !n.Leaving {
			names = append(names, n.Name)
		}
	}
	return names
}
