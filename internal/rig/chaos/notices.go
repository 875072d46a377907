package chaos

// This file says which seats must count toward a bare majority, by the rule in docs/reference/promises.md.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// A seat has given notice noticeTakes after it began to need one, but no sooner than firstNoticeTakes after its start.
const noticeTakes, firstNoticeTakes = time.Second, 3 * time.Second

// notice is what the round's faults so far demand of one seat.
type notice struct {
	since time.Time // since when it has needed a notice, and had the keepers for it
	given bool
}

// hasKeepers reports whether a seat reaches two sound mirrors of its own, or enough rivals, each at its seat or at two mirrors.
func (c *cluster) hasKeepers(seat *pool.Node) bool {
	rivals := 0
	for _, id := range c.providers {
		reached := slices.DeleteFunc(without(c.pool.NodesOf(id), seat), func(n *pool.Node) bool { return c.sound[n] == nil || c.apart(seat, n) })
		keeps := len(reached) >= 2 || slices.ContainsFunc(reached, func(n *pool.Node) bool { return c.sound[n].Voter })
		if keeps && id == seat.Provider {
			return true
		} else if keeps {
			rivals++
		}
	}
	return 2*rivals > len(c.providers)
}

// needsNotice reports whether a seat is sure to miss a mirror, or to have only a bare majority.
func (c *cluster) needsNotice(seat *pool.Node) bool {
	heard := func(id string) int {
		return len(slices.DeleteFunc(without(c.pool.NodesOf(id), seat), func(n *pool.Node) bool {
			return c.killed[n] || c.paused[n] != nil || c.condition(n, seat).Cut
		}))
	}
	silent := slices.DeleteFunc(without(c.providers, seat.Provider), func(id string) bool { return heard(id) > 0 })
	return heard(seat.Provider) < 2 || len(silent) >= c.minority()
}

// noteNotices runs before and after each fault.
func (c *cluster) noteNotices(now time.Time) {
	for seat := range c.sound {
		n := c.notices[seat]
		switch {
		case n.given:
		case c.needsNotice(seat) && c.hasKeepers(seat):
			n.since = cmp.Or(n.since, now)
			n.given = now.Sub(n.since) > noticeTakes && now.Sub(c.startedAt[seat]) > firstNoticeTakes
			c.notices[seat] = n
		default:
			delete(c.notices, seat)
		}
	}
}

// countsInBareMajority reports whether a seat needs no notice, has given one, or can.
func (c *cluster) countsInBareMajority(seat *pool.Node) bool {
	if len(c.providers) < 5 || len(c.pool.NodesOf(seat.Provider)) < 3 {
		return true
	}
	return c.notices[seat].given || c.hasKeepers(seat)
}

// loseMirrorsAndProviders leaves the fewest nodes that can clear flights. The mirrors go well before the providers, or well after.
func (c *cluster) loseMirrorsAndProviders(ctx context.Context) {
	if c.minority() == 0 || len(c.pool.Nodes) < 3*len(c.providers) {
		return
	}
	ids, whole := c.someProviders(ctx, c.minority())
	var mirrors []*pool.Node
	for _, id := range without(c.providers, ids...) {
		mirrors = append(mirrors, c.playing(ctx, func(s *client.Status) bool { return !s.Voter }, c.pool.NodesOf(id)))
	}
	for _, nodes := range shuffled(c.random, [][]*pool.Node{whole, mirrors}) {
		c.journal.fault("kill %v", names(nodes))
		c.kill(nodes...)
		c.noteNotices(time.Now())
		c.demandProgress(ctx, firstNoticeTakes)
		c.noteNotices(time.Now())
	}
}
