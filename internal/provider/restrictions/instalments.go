package restrictions

// This file has the index write a large edition, which it does a part at a time (index/instalments.go).
// Whichever import needs that to be over sends the commands, so a repeat at a sibling finishes a dead node's work.
// If no repeat comes, the pool's leader sends as many as queries wait for.

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

// The parts take under half of the ordered step, and a rival never waits behind more than partsAtOnce.
const partEvery, partsAtOnce = 8 * time.Millisecond, 6

var errUnfinished = failure(http.StatusGatewayTimeout, "outcome_unknown",
	"the pool is still writing an edition of this set, which may be this one; repeat the call, here or at another node")

func (m *Import) isSwitching() bool { return m.index.IsSwitching(m.authority, m.set) }

// proceedWhile asks for parts for as long as they are needed. Its errors say that this import has changed nothing.
func (d *Desk) proceedWhile(ctx context.Context, needed func() bool) error {
	parts, failed := errgroup.WithContext(attempts.AsDuty(ctx))
	parts.SetLimit(partsAtOnce)
	for ; needed() && failed.Err() == nil; attempts.Pause(failed, partEvery) {
		parts.Go(func() error { return d.proceed(failed) })
	}
	if _ = parts.Wait(); needed() { // A part that failed does not matter, if the work is done.
		return errNotStaged
	}
	return nil
}

func (d *Desk) proceed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepWait)
	defer cancel()
	v, err := d.pool.Decide(ctx, replica.Ordinary, 0, func(uint64, *index.Verdict) (index.Command, error) { return &index.Proceed{}, nil }, writes.IsTemporary)
	switch {
	case hasStatus(err, http.StatusTooManyRequests): // The node is busy, and the next part tries again.
		return nil
	case err != nil:
		return err
	}
	return fail.OfVerdict(v)
}

// abandonedAfter is how long an edition may go with no Proceed before its importer counts as gone.
const abandonedAfter = 500 * time.Millisecond

// FinishEditions takes over any provider's edition that holds up queries and has lost its importer, until ctx ends.
// It acts only while this node leads the pool, so that the parts come no faster than from one import.
func (d *Desk) FinishEditions(ctx context.Context, leads func() bool) {
	needed := func() bool { return d.index.HoldsUpQueries() && leads() }
	for ctx.Err() == nil {
		wasNeeded, proceeds := needed(), d.index.Proceeds()
		attempts.Pause(ctx, abandonedAfter)
		if wasNeeded && d.index.Proceeds() == proceeds {
			_ = d.proceedWhile(ctx, needed) // The next turn tries again.
		}
	}
}

// compareWhole compares a file with one whole edition of the set.
func (m *Import) compareWhole(ctx context.Context, file *geozone.File) (*difference, error) {
	for {
		if err := m.proceedWhile(ctx, m.isSwitching); err != nil {
			return nil, err
		}
		since := m.index.SetEdition(m.authority, m.set).Since
		if m.isSwitching() {
			continue
		}
		if diff := m.compare(file); m.index.SetEdition(m.authority, m.set).Since == since {
			return diff, nil
		}
	}
}

// onceWritten gives the answer of an import that has switched, as soon as all of its edition is in force.
func (m *Import) onceWritten(ctx context.Context, answer func() (*client.Imported, error)) (*client.Imported, error) {
	if m.proceedWhile(ctx, m.isSwitching) != nil {
		return nil, errUnfinished
	}
	return answer()
}
