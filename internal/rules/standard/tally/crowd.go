package tally

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
)

// crowdBits is the grid, of about 150 m, on which a crowd's boxes are the same.
const crowdBits = 14

type crowdKey struct {
	box      geo.Box // holds each member's
	provider string
}

// crowd is one provider's subscriptions to nearly the same area. A change that
// concerns them all is counted once.
type crowd struct {
	crowdKey
	group   *group
	members []int32 // rows of the table; never empty
	// shared is part of each member's count.
	shared uint32
	// A change that meets the scope all concerns every member, unless they are disjoint, and one that
	// misses the scope any concerns none. stale says that these must be measured again.
	all, any        Scope
	disjoint, stale bool
	// visited is the table's round in which a change last came here.
	visited uint64
}

func (c *crowd) measure(rows []row) {
	c.all = Scope{Box: c.box, Start: math.MinInt64, End: math.MaxInt64, Topics: Intents | Constraints}
	c.any = Scope{Box: c.box, Start: math.MaxInt64, End: math.MinInt64}
	west, east := uint64(0), uint64(c.box.Width) // from the crowd's own west
	for _, i := range c.members {
		s := &rows[i].scope
		from := uint64(s.Box.West - c.box.West)
		west, east = max(west, from), min(east, from+uint64(s.Box.Width))
		c.all.Box.South, c.all.Box.North = max(c.all.Box.South, s.Box.South), min(c.all.Box.North, s.Box.North)
		c.all.Start, c.all.End, c.all.Topics = max(c.all.Start, s.Start), min(c.all.End, s.End), c.all.Topics&s.Topics
		c.any.Start, c.any.End, c.any.Topics = min(c.any.Start, s.Start), max(c.any.End, s.End), c.any.Topics|s.Topics
	}
	c.all.Box.West, c.all.Box.Width = c.box.West+uint32(west), uint32(east-west)
	c.disjoint, c.stale = west > east, false
}

// concerns reports whether a change falls within a scope.
func (e *event) concerns(s *Scope) bool {
	return (s.Box.Meets(e.scope.Box) || s.Box.Meets(e.other)) && s.Start <= e.scope.End && e.scope.Start <= s.End && s.Topics&e.scope.Topics != 0
}
