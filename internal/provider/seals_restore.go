package provider

// This file finishes a revocation whose order for new seals was pending when a backup was made.
//
// The backup knows of every order before that one. So a seal that names one of those, or none, is yet
// to be replaced, and any other was made afterwards. The backup's own entries may be stale, and are not needed for that.

import (
	"maps"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// unfinishedReseals returns a new order for each of a backup's that has yet to take away some pass or secret.
// It passes over those that the book has taken on, and adds a note of each of the others.
// The flights that are gone are no longer those of the backup.
func (p *Provider) unfinishedReseals(backup *book.Backup, contents backupContents, gone map[index.ID]bool) (orders []book.Put, err error) {
	unknown := map[string]orderTag{}
	for pending, nonce := range contents.reseals {
		note := noteOrder(nonce)
		if _, noted, err := p.book.Get(note.Key); err != nil {
			return nil, err
		} else if !noted && contents.skipsABook { // The flights of the book in between are not in the backup.
			orders = append(append(orders, note), orderReseal(pending)...)
		} else if !noted {
			unknown[pending], orders = tagOf(nonce), append(orders, note)
		}
	}
	if len(unknown) == 0 {
		return orders, nil
	}
	unfinished := map[string]bool{}
	// look takes "" for the operator of a flight that has no name, which may be anyone's.
	look := func(id index.ID, operator string) {
		for pending, order := range unknown {
			credential, lost := strings.CutPrefix(pending, lostCredential)
			covered := operator == "" || pending == operator || lost && p.secret.issuedTo(credential, operator)
			if covered && !gone[id] && p.awaitsSeal(id, order, contents) {
				unfinished[pending] = true
			}
		}
	}
	unnamed := maps.Clone(contents.entries)
	err = backup.Each(func(key string, value []byte) error {
		if v, ok := records.ParseVersion(key, value); ok {
			delete(unnamed, v.ID)
			look(v.ID, v.Name.Operator)
		}
		return nil
	})
	for id := range unnamed {
		look(id, "")
	}
	for pending := range unfinished {
		orders = append(orders, orderReseal(pending)...)
	}
	return orders, err
}

// awaitsSeal reports whether a flight still has a pass or secret that one of a backup's orders was to take away.
func (p *Provider) awaitsSeal(id index.ID, order orderTag, contents backupContents) bool {
	earlier := func(e *index.Entry) bool {
		named, was := p.secret.orderOf(id, e.Seal), contents.entries[id]
		inEntry := was != nil && named == p.secret.orderOf(id, was.Seal) // That order may have gone with an earlier book.
		return named != order && (named == noOrder || contents.orders[named] || inEntry)
	}
	if e := p.index.Get(id); e != nil && p.owns(e) && !e.State.Closed() {
		return earlier(e)
	}
	return slices.ContainsFunc(p.index.Hazards(id), func(hazard *index.Entry) bool { return hazard.EndHash != [32]byte{} && earlier(hazard) })
}

// isPending reports whether a key is the note of an order that was pending in a backup.
func (c backupContents) isPending(key string) bool {
	nonce, isNote := strings.CutPrefix(key, notedOrderPrefix)
	return isNote && slices.ContainsFunc(slices.Collect(maps.Values(c.reseals)), func(pending []byte) bool { return string(pending) == nonce })
}
