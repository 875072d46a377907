// Package lookup finds a provider's own flights: by the operator's name for one, in the index, and in the book's archive.
package lookup

import (
	"context"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/rules/index"
)

// Finder is safe for concurrent use.
type Finder struct {
	id      string
	brand   index.Brand
	secret  *secret.Secret
	index   *index.Index
	records records.Store
	latest  *records.Latest
	logs    *logs.Pair
}

// New returns the Finder of the provider with an id.
func New(id string, s *secret.Secret, x *index.Index, store records.Store, latest *records.Latest, pair *logs.Pair) *Finder {
	store.PinWatermark()
	store.Book.Pin(records.NoteKey(spentPrefix))
	return &Finder{id, index.BrandOf(id), s, x, store, latest, pair}
}

// ID returns the reservation id of the caller's flight. Part of the id, its brand, names
// this provider, so that the index lets no rival take it. A flight that an earlier release
// filed has no brand, and keeps its id for as long as it has a record.
func (f *Finder) ID(ctx context.Context, c access.Caller, flight string) (index.ID, error) {
	if err := access.CheckName("id", flight); err != nil {
		return index.ID{}, err
	}
	plain := f.secret.FlightID(c.Operator, flight)
	branded := f.brand.On(plain)
	if f.index.Get(branded) != nil {
		return branded, nil
	}
	if f.index.Legacy() { // Once it is not, it has applied all that an earlier release wrote.
		if err := f.logs.Fresh(ctx); err != nil {
			return index.ID{}, err
		}
	}
	earlier, err := f.Find(ctx, plain)
	if earlier != nil {
		return plain, nil
	}
	return branded, err
}

// Local returns the caller's flight as far as this node has heard, or nil.
func (f *Finder) Local(c access.Caller, flight string) *index.Entry {
	if e := f.index.Get(f.brand.On(f.secret.FlightID(c.Operator, flight))); e != nil && f.Owns(e) {
		return e
	}
	return nil
}

// LocalTrail is Local for a flight that has closed, and still takes reports.
func (f *Finder) LocalTrail(c access.Caller, flight string) *index.Entry {
	if e := f.index.Trail(f.brand.On(f.secret.FlightID(c.Operator, flight))); e != nil && e.Owner == f.id {
		return e
	}
	return nil
}

// Fresh returns the entry of the caller's flight, live or closed.
func (f *Finder) Fresh(ctx context.Context, c access.Caller, flight string) (*index.Entry, error) {
	id, err := f.ID(ctx, c, flight)
	if err == nil {
		err = f.logs.Fresh(ctx)
	}
	if err != nil {
		return nil, err
	}
	e, err := f.Find(ctx, id)
	if e == nil && err == nil {
		return nil, fail.NotFound("flight")
	}
	return e, err
}

// Find looks for one's own flight in the index and then in the archive.
func (f *Finder) Find(ctx context.Context, id index.ID) (*index.Entry, error) {
	if e := f.index.Get(id); e != nil && f.Owns(e) {
		return e, nil
	}
	return f.Archived(ctx, id)
}

// Owns reports whether an entry is one of the provider's flights.
func (f *Finder) Owns(e *index.Entry) bool { return records.IsFlightOf(f.id, e) }

// IsLive reports whether the local index has an entry that has not closed.
func (f *Finder) IsLive(id index.ID) bool {
	e := f.index.Get(id)
	return e != nil && !e.State.Closed()
}
