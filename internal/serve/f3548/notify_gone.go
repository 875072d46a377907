package f3548

// This file keeps the withdrawals that a progress must list, since the next node cannot work them out from the state.

import (
	"slices"
	"sync"

	"github.com/airpact/airpact/internal/rules/standard/registry"
)

// maxGone is the most withdrawals that a progress lists. Each takes about 200 bytes of a record that is written every second.
const maxGone = 256

// withdrawals has the latest that some URL may not have been told of, one for each reference.
type withdrawals struct {
	mu     sync.Mutex
	untold []registry.Withdrawal
}

func (all *withdrawals) add(w registry.Withdrawal) {
	all.mu.Lock()
	defer all.mu.Unlock()
	switch i := slices.IndexFunc(all.untold, func(old registry.Withdrawal) bool { return old.ID == w.ID }); {
	case i < 0:
		all.untold = append(all.untold[max(0, len(all.untold)+1-maxGone):], w)
	case all.untold[i].Cursor < w.Cursor:
		all.untold[i] = w
	}
}

// after forgets those that every URL has been told of, or whose time is over, and returns the rest.
func (all *withdrawals) after(p progress, now int64) []registry.Withdrawal {
	told := p.All
	for _, cursor := range p.Behind {
		told = min(told, cursor)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.untold = slices.DeleteFunc(all.untold, func(w registry.Withdrawal) bool { return w.Cursor <= told || w.End <= now })
	return slices.Clone(all.untold)
}
