package provider

// This file lends what is needed to change many of an operator's flights at once.

import (
	"context"

	"github.com/airpact/airpact/internal/rules/index"
)

// Find returns one of the caller's flights as the local logs show it, or nil. It has only its ID, its Entry and Undone.
func (w Writer) Find(ctx context.Context, c Caller, flight string) (*Flight, error) {
	id, err := w.p.flightID(ctx, c, flight)
	if err != nil {
		return nil, err
	}
	t, e, err := w.p.findForTelling(ctx, w.p.Lineage(), id)
	if e == nil {
		return nil, err
	}
	return &Flight{ID: flight, Entry: e, Undone: isUndone(t.told, e)}, nil
}

// MayBeLive is a quick look at whether Find could return a live flight.
func (w Writer) MayBeLive(c Caller, flight string) bool { return w.p.indexed(c, flight) }

// EndHash is the hash of the end secret that a flight has once its plan is moved on a basis.
func (w Writer) EndHash(e *index.Entry, basis uint64) [32]byte {
	return w.p.secret.EndSecret(e.ID, e.Fingerprint, e.Seal, basis).Hash()
}

// Lineage is Provider.Lineage.
func (w Writer) Lineage() Lineage { return w.p.Lineage() }

// Tell must come before an operator is told of a version of a flight that a write has made in this lineage.
// It reports whether that is certified. Every error leaves the write's outcome unknown.
func (h Lineage) Tell(ctx context.Context, e *index.Entry) (certified bool, err error) {
	f, tell := &Flight{Entry: e}, telling{Lineage: h}.tell
	if e.State.Closed() {
		tell = telling{Lineage: h}.tellClosed
	}
	_, err = tell(ctx, f)
	return f.Certified, err
}
