package chaos

// This file checks queries where the Go client hands them to its caller. The checker sees only
// what crosses the wire, so it would miss a page that goes to the wrong one of the calls that
// share a request, or a call that is given the answer to a request that left before it began.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
)

const (
	shareEvery   = 200 * time.Millisecond
	sharesAtOnce = 20
	// sharingLane is above the probes' lanes, and the one above it stays empty.
	sharingLane = 80
	// A filing's area is asked for this often while it is under way, and by this many calls at once afterwards.
	asksBeside, asksAfter = 12, 6
)

// share files flights that meet no other, and has many calls ask one node for each at once, until stop is closed.
func (s *street) share(ctx context.Context, stop <-chan struct{}, j *journal) {
	var count atomic.Int64
	often(stop, shareEvery, sharesAtOnce, func() {
		number, filer, rival := int(count.Add(1)), s.providers[rand.N(len(s.providers))], s.providers[rand.N(len(s.providers))]
		plan, asker := s.lone(filer, sharingLane, number), rival.operator.At(rand.N(len(rival.Nodes)))
		v := plan.Volumes[0]
		filed := client.Area{Polygon: v.Polygon, FloorM: new(v.FloorM), CeilingM: new(v.CeilingM), Start: v.Start, End: v.End}
		empty := filed
		empty.FloorM, empty.CeilingM = new(v.CeilingM), new(v.CeilingM+1)

		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(func() {
			for range asksBeside {
				calls.Go(func() { // Some give up, which must not disturb the others.
					impatient, cancel := context.WithTimeout(ctx, rand.N(20*time.Millisecond))
					defer cancel()
					_, _ = asker.Query(impatient, filed)
				})
				pause(ctx, rand.N(time.Millisecond))
			}
		})
		flight, err := filer.operator.At(rand.N(len(filer.Nodes))).File(ctx, fmt.Sprintf("%s%s-shared-%d", check.Marker(filer.ID), s.name, number), plan)
		if err != nil {
			return
		}
		for i := range asksAfter {
			calls.Go(func() {
				want := i % 2
				found, err := asker.Query(ctx, []client.Area{empty, filed}[want])
				if err == nil && i == 1 && len(found.Reservations) == want { // Any node must show as much from that cursor on.
					found, err = filer.once.WithToken(filer.witnessToken).At(rand.N(len(filer.Nodes))).QueryAtLeast(ctx, filed, found.Cursor)
				}
				switch {
				case err != nil:
				case len(found.Reservations) != want || want == 1 && found.Reservations[0].Token != flight.Token:
					j.fail("shared query", "by %s, one showed %+v where there are %d of %s", time.Now().UTC().Format(timeLayout), found.Reservations, want, flight.Reservation)
				default:
					j.locked(func() { j.sharedQueries++ })
				}
			})
		}
	})
}
