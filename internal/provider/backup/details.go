package backup

// This file gives a book that is in use the details that it has lost. They are the one kind of record that
// can be proved current: a flight's fingerprint in the index says which details go with it.

import (
	"context"
	"fmt"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
)

// refuseInUse takes lost details from a backup, and returns the ErrInUse that says how many.
func (k *Keeper) refuseInUse(ctx context.Context, source Source, inUse *state) error {
	r, mended := &restore{Keeper: k, own: *inUse}, map[records.Name]bool{}
	err := source.Each(func(key string, value []byte) error {
		v, ok := records.ParseVersion(key, value)
		if !ok {
			return nil
		}
		puts, err := k.lostDetails(v)
		if len(puts) == 0 {
			return err
		}
		mended[v.Name] = true
		return r.addAll(ctx, puts)
	})
	if err == nil && len(r.batch) > 0 {
		err = r.flush(ctx)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w. It could not take all its lost details from the backup, so try again: %w", ErrInUse, err)
	case len(mended) > 0:
		return fmt.Errorf("%w. Flights whose lost details it took from the backup: %d", ErrInUse, len(mended))
	}
	return ErrInUse
}

// lostDetails returns the records that save v's details, if they are those of the flight's present version and the book lacks them.
func (k *Keeper) lostDetails(v records.Version) (_ []book.Put, err error) {
	e := k.index.Get(v.ID)
	if e == nil || !k.provider.Owns(e) {
		if e, err = k.records.Archived(v.ID); e == nil {
			return nil, err
		}
	}
	if lost, err := k.provider.HasLost(e, v); !lost {
		return nil, err
	}
	return records.Draft{ID: e.ID, Fingerprint: e.Fingerprint, Basis: e.PlannedOn}.Save(v.Record).Puts, nil
}
