package provider

// This file watches new seals until they are certified. A fork can undo them, and so bring back the
// passes and end secrets that a revocation took away. The revocation's work is then ordered again.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"slices"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// watchedSealsPrefix and a nonce hold the JSON of a withdrawal.
const watchedSealsPrefix = "v1w"

// withdrawal is what one Reseal takes away.
type withdrawal struct {
	// Pending is what follows resealPrefix in the key of the record that asked for it.
	Pending string
	Flights []withdrawn
}

type withdrawn struct {
	ID      index.ID
	Seal    uint64
	EndHash []byte
}

// watchSeals must come before a Reseal is ordered.
func (p *Provider) watchSeals(ctx context.Context, pending string, batch []index.Resealed) error {
	w := withdrawal{Pending: pending}
	for _, f := range batch {
		for _, e := range append(p.index.Hazards(f.ID), p.index.Get(f.ID)) {
			if e != nil && e.EndHash != [32]byte{} {
				w.Flights = append(w.Flights, withdrawn{f.ID, f.Was, e.EndHash[:]})
				break
			}
		}
	}
	value, err := json.Marshal(w)
	if err != nil {
		return err
	}
	return p.book.Do(ctx, book.Txn{Puts: []book.Put{{Key: watchedSealsPrefix + rand.Text(), Value: value}}, Urgent: true})
}

// isBack reports whether a withdrawn pass or secret works.
func (p *Provider) isBack(f withdrawn) bool {
	e := p.index.Get(f.ID)
	sealed := e != nil && p.owns(e) && e.Seal == f.Seal
	return sealed && !e.State.Closed() || slices.ContainsFunc(p.index.Hazards(f.ID), func(hazard *index.Entry) bool {
		return hazard.EndHash != [32]byte{} && (sealed || slices.Equal(hazard.EndHash[:], f.EndHash))
	})
}

// reviewSeals drops each withdrawal that is certified, or that must be made again.
func (p *Provider) reviewSeals(ctx context.Context) error {
	watched := map[string][]byte{}
	err := p.book.Scan(book.Prefix(watchedSealsPrefix), func(key string, value []byte) bool {
		watched[key] = slices.Clone(value)
		return true
	})
	if err != nil {
		return err
	}
	for key, value := range watched {
		var w withdrawal
		if json.Unmarshal(value, &w) != nil {
			return records.ErrDamaged
		}
		if err := p.reviewWithdrawal(ctx, key, w); err != nil {
			return err
		}
	}
	return nil
}

func (p *Provider) reviewWithdrawal(ctx context.Context, key string, w withdrawal) error {
	if _, pending, err := p.book.Get(resealPrefix + w.Pending); pending || err != nil {
		return err // Its Reseal may be yet to come.
	}
	lineage := p.Lineage()
	if err := p.Fresh(ctx); err != nil {
		return err
	}
	txn := book.Txn{Deletes: []string{key}, Urgent: true}
	if slices.ContainsFunc(w.Flights, p.isBack) {
		txn.Puts = orderReseal(w.Pending)
	} else if certified, err := lineage.AllCertified(); !certified {
		return err
	}
	return p.book.Do(ctx, txn)
}
