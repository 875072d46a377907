package provider

// This file lets a change of plan keep its details through a crash, with no wait for the book.
//
// A change's draft is saved beside its commit. If the node dies, the index may hold a version that has no
// draft. But a flight's fingerprint says which details go with it (secret.Covers). So if the change left the
// details as they were, a read finds them in the record of an earlier version, and the sweep moves that record
// to the present one (upkeep.go). Only a change to other details must be saved before it is proposed.

import (
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// recordOf returns the record with the details of one version of a flight, or nil.
func (p *Provider) recordOf(e *index.Entry) (*records.Record, error) {
	record, err := p.records.Version(e.ID, e.Fingerprint)
	if record != nil || err != nil {
		return record, err
	}
	return p.records.With(e.ID, func(details []byte) bool { return p.secret.Covers(e.ID, e.Fingerprint, details) })
}

// setRequest gives a filing the details and the fingerprint of a request.
func (a *filing) setRequest(r *Request) {
	p, id := a.p, a.commit.ID
	plain := r.fingerprint(p.secret, id)
	a.record.Details, a.commit.Fingerprint = r.Details, p.secret.Covering(id, plain, r.Details)
	if e := p.index.Get(id); e != nil && e.Fingerprint == plain { // It repeats what an earlier release cleared.
		a.commit.Fingerprint = plain
	}
}

// changesDetails reports whether a crash could leave the flight with neither its old details nor its new.
// It must follow the taking of the attempt's basis, since the fence then lets the attempt replace no later version.
func (a *filing) changesDetails() bool {
	if !a.replaces {
		return false
	}
	covers := func(f index.Fingerprint) bool { return a.p.secret.Covers(a.commit.ID, f, a.record.Details) }
	e := a.p.index.Get(a.commit.ID)
	return e == nil || !covers(e.Fingerprint) || !covers(a.commit.Fingerprint)
}
