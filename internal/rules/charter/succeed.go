package charter

// This file makes the charter under which a minority go on, after the others have gone for good.

import (
	"fmt"
	"slices"
)

// Remove takes out a provider, with the authorities and issuers that act through it.
func (c *Charter) Remove(id string) {
	c.Providers = slices.DeleteFunc(c.Providers, func(p Provider) bool { return p.ID == id })
	c.Authorities = slices.DeleteFunc(c.Authorities, func(a Authority) bool { return a.Provider == id })
	c.Standard.Issuers = slices.DeleteFunc(c.Standard.Issuers, func(i Issuer) bool { return i.Provider == id })
	delete(c.Standard.NotificationHosts, id)
	delete(c.Standard.Senders, id)
}

// Succeeded returns the charter of a successor. Its providers are those that have signed
// one of the updates, which give them new keys. Their order does not matter.
// hasForfeited says that c's pool has removed providers which may have gone on without it.
func (c *Charter) Succeeded(updates []*Update, hasForfeited bool) (*Charter, error) {
	next := c
	for _, p := range c.Providers {
		for _, u := range updates {
			if u.Provider != p.ID {
				continue
			}
			var err error
			if next, err = next.Updated(u); err != nil {
				return nil, fmt.Errorf("the new keys of %s do not fit the charter: %w", p.ID, err)
			}
		}
	}
	next = next.Clone()
	for _, p := range c.Providers {
		if next.Provider(p.ID).Revision == p.Revision {
			next.Remove(p.ID)
		}
	}
	next.Departed = c.leftBehindBy(next, hasForfeited)
	next.Amendments++
	return next, next.Validate()
}

// leftBehindBy returns the Departed of c's successor. Those that may be in another pool keep a Removal, so that they can be asked.
func (c *Charter) leftBehindBy(next *Charter, hasForfeited bool) []Departed {
	all := slices.Clone(c.Departed)
	for i, d := range all {
		mayRun := d.IsLeftBehind() || d.Removal != nil && hasForfeited
		all[i].Removal = nil
		if mayRun && c.recordsLeftBehind() {
			all[i].Removal = &Removal{Version: d.Removal.Version, Nodes: d.Removal.Nodes}
		}
	}
	for _, p := range c.Providers {
		if next.Provider(p.ID) == nil && c.recordsLeftBehind() {
			all = append(all, Departed{ID: p.ID, Keys: p.Keys(), Removal: &Removal{Version: next.Version, Nodes: p.Nodes}})
		}
	}
	return all
}
