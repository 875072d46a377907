package index

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/airpact/airpact/internal/rules/geo"
)

// Verify checks the whole state, for an audit: that no two reservations which
// exclude each other overlap, and that Hash covers exactly the entries there are. Commands wait while it runs.
func (x *Index) Verify() error {
	x.ordered.Lock()
	defer x.ordered.Unlock()
	s := x.state.Load()
	s.sky.settle()
	rows := slices.Concat(s.entries.Items(), s.claims.Items(), s.sheaves.Items(), s.trails.Items())
	parts := slices.Collect(slices.Chunk(rows, len(rows)/runtime.GOMAXPROCS(0)+1))
	sums, errs := make([]lattice, len(parts)), make([]error, len(parts))
	var group sync.WaitGroup
	for i, part := range parts {
		group.Go(func() {
			for _, r := range part {
				e := *r.entry
				e.weight = weigh(e.Plan)
				sums[i].replace(nil, &e)
				errs[i] = s.checkExclusive(&e)
				if errs[i] != nil {
					return
				}
			}
		})
	}
	group.Wait()
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	var sum lattice
	for i := range sums {
		sum.merge(&sums[i])
	}
	if sum != *s.sum.settled() {
		return errors.New("index: the running hash is not that of the entries")
	}
	return nil
}

func (s *state) checkExclusive(e *Entry) error {
	if e.Kind != Reservation || e.State.Closed() {
		return nil
	}
	v := &survey{request: request{purpose: forListing, self: e.ID, asked: e.Plan}}
	for _, other := range v.search(s, unmetered()).entries(geo.Always) {
		if e.Excludes(other) {
			return fmt.Errorf("index: reservations %s of %s and %s of %s overlap at priority %d",
				e.ID, e.Owner, other.ID, other.Owner, e.Priority)
		}
	}
	return nil
}
