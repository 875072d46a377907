package provider

// This file finishes a revocation whose order for new seals was pending when a backup was made.
//
// The order itself is never restored. Seals follow from its nonce, so it would bring back
// those that a later revocation has taken away.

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
	unknown := map[string][]byte{}
	for pending, nonce := range contents.reseals {
		note := noteOrder(nonce)
		if _, noted, err := p.book.Get(note.Key); err != nil {
			return nil, err
		} else if !noted {
			unknown[pending], orders = nonce, append(orders, note)
		}
	}
	if len(unknown) == 0 {
		return nil, nil
	}
	unfinished := map[string]bool{}
	// look takes "" for the operator of a flight that has no name, which may be anyone's.
	look := func(id index.ID, operator string, basis uint64) {
		for pending, nonce := range unknown {
			credential, lost := strings.CutPrefix(pending, lostCredential)
			covered := operator == "" || pending == operator || lost && p.secret.issuedTo(credential, operator)
			if covered && !gone[id] && p.awaitsSeal(id, contents.entries[id], basis, nonce) {
				unfinished[pending] = true
			}
		}
	}
	unnamed := maps.Clone(contents.entries)
	err = backup.Each(func(key string, value []byte) error {
		if v, ok := records.ParseVersion(key, value); ok {
			delete(unnamed, v.ID)
			look(v.ID, v.Name.Operator, v.Basis)
		}
		return nil
	})
	for id := range unnamed {
		look(id, "", 0)
	}
	for pending := range unfinished {
		orders = append(orders, orderReseal(pending)...)
	}
	return orders, err
}

// awaitsSeal reports whether a flight still has a pass or secret that an order with this nonce was to take away.
// was is its entry in the backup, if there is one, and basis that of a draft there.
func (p *Provider) awaitsSeal(id index.ID, was *index.Entry, basis uint64, nonce []byte) bool {
	ordered := p.secret.seal(id, nonce)
	if was != nil && !was.State.Closed() {
		return was.Seal != ordered && p.isBack(withdrawn{id, was.Seal, was.EndHash[:]})
	}
	if e := p.index.Get(id); e != nil && p.owns(e) && !e.State.Closed() { // The node that made the backup may have been behind.
		return e.Seal != ordered && e.PlannedOn <= basis
	}
	return slices.ContainsFunc(p.index.Hazards(id), func(hazard *index.Entry) bool { return hazard.EndHash != [32]byte{} })
}
