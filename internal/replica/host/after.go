package host

// This file reads the log for an observer.

import (
	"errors"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// ErrOtherBranch means that the stored log does not go on from a point.
var ErrOtherBranch = errors.New("the log has another entry there")

// After returns the stored entries that follow a point, up to an index and a size.
// It fails with ErrOtherBranch, or disk.ErrCompacted.
func (h *Host) After(p ledger.Point, through uint64, maxBytes int) (entries []*wire.Entry, err error) {
	if p.Index >= through {
		return nil, nil
	}
	stored, err := h.store.Read(p.Index+1, maxBytes)
	h.saver.noteDamage(err)
	for i, s := range stored {
		if s.Index > through {
			break
		}
		if i == 0 && ledger.NewEntry(p, s.Term, s.Kind, s.Data).Chain != s.Chain {
			return nil, ErrOtherBranch
		}
		entries = append(entries, &wire.Entry{Term: s.Term, Kind: uint32(s.Kind), Data: s.Data})
	}
	return entries, err
}
