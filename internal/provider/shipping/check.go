package shipping

// This file asks the store what a restore would get.
//
// A put that returned proves little. The object may have landed under an empty mount point, or been deleted since, and then no
// later object of its run can be used. Or the book's disks were put back, so that Fetch prefers the objects of the book's lost
// future. So a run counts as a backup only while Fetch's own code, given a list of the store, finds a chain to its last object.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/provider/backup"
)

// checkEvery is the longest between two lists of a run, which takes 29 requests for a day's objects.
const checkEvery = time.Minute

var (
	errHole     = errors.New("the store has lost objects that this node shipped, so it ships the whole book again")
	errWentBack = errors.New("the book is behind what was shipped of it, as when its disks are put back, so it is shipped under a new name")
)

// checker watches over one run.
type checker struct {
	*Shipper
	follower *backup.Follower
	// landed is signalled after each object.
	landed chan struct{}

	// seen is what had been shipped at the last look, and listed is when the store was last listed, or zero if that failed.
	seen   sent
	listed time.Time
	// isAhead says that no object in the store is from further on in the book's log than the book is.
	isAhead bool
}

func (c *checker) noteLanding() {
	select {
	case c.landed <- struct{}{}:
	default:
	}
}

// watch returns once ctx ends, or with the reason why the run is no backup.
func (c *checker) watch(ctx context.Context) error {
	for {
		select {
		case <-c.landed:
		case <-ctx.Done():
			return nil
		}
		err := c.look(ctx)
		if errors.Is(err, errHole) || errors.Is(err, errWentBack) {
			return err
		}
		if c.note(ctx, checking, err); err != nil {
			c.listed = time.Time{}
			c.doubt()
		}
	}
}

// look lists the store if there is cause. Otherwise it asks only for the object before the last, which a store that was emptied or swapped lacks.
func (c *checker) look(ctx context.Context) error {
	was, now := c.seen, c.sentSoFar()
	c.seen = now
	if time.Since(c.listed) < checkEvery && was.whole == now.whole {
		store := c.config.Store
		if has, err := store.bucket.Has(ctx, store.path(was.last.name())); has || err != nil {
			return err
		}
	}
	c.listed = time.Now()
	return c.check(ctx, now)
}

// check is given what had been shipped before it began.
func (c *checker) check(ctx context.Context, shipped sent) error {
	last, hasWhole := shipped.last, shipped.whole.whole
	folder := last.book
	if hasWhole && c.isAhead {
		folder = last.folder()
	}
	runs, _, err := c.config.Store.list(ctx, folder)
	if err != nil {
		return err
	}
	if err := c.requireAhead(ctx, runs); err != nil {
		return err
	}
	var reach time.Time
	for _, found := range chainsOf(runs, func(string, error) {}) {
		end := found.last()
		if end.run == last.run && end.number >= last.number {
			c.confirm()
			return nil
		}
		if end.node == last.node && end.reach.After(reach) {
			reach = end.reach
		}
	}
	c.fallBackTo(reach)
	if hasWhole {
		return errHole
	}
	return nil
}

// requireAhead has the book renamed if it has gone back.
func (c *checker) requireAhead(ctx context.Context, runs map[run][]object) error {
	objects := slices.Concat(slices.Collect(maps.Values(runs))...)
	if c.isAhead || len(objects) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, MostLost)
	defer cancel()
	renamed, err := c.follower.RenameIfBehind(ctx, slices.MaxFunc(objects, byMoment).position)
	if renamed {
		c.fallBackTo(time.Time{})
		return errWentBack
	}
	c.isAhead = err == nil
	return err
}
