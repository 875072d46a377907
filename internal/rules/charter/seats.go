package charter

import (
	"fmt"
	"maps"
	"slices"
)

// Lists reports whether a node of this name is in the charter.
func (c *Charter) Lists(node string) bool {
	listed, _ := c.Node(node)
	return listed != nil
}

func (c *Charter) keeps(node string) bool {
	listed, _ := c.Node(node)
	return listed != nil && !listed.Leaving
}

// Leavers returns the names of p's nodes that next leaves out, or newly marks as leaving.
func (p *Provider) Leavers(next *Charter) (names []string) {
	for _, n := range p.Nodes {
		if !next.Lists(n.Name) || !n.Leaving && !next.keeps(n.Name) {
			names = append(names, n.Name)
		}
	}
	return names
}

// Loses reports whether any node of c is a leaver under next.
func (c *Charter) Loses(next *Charter) bool {
	return slices.ContainsFunc(c.Providers, func(p Provider) bool { return len(p.Leavers(next)) > 0 })
}

// seatsToMoveOne is the fewest seats of which the others are a majority.
const seatsToMoveOne = 3

// CheckSeats refuses a next charter that would leave too few seats to move or drop
// the others, and so stop the pool for good. seats gives each holder by its provider.
// Seats go on moving until the change is logged, so one that a leaving node could
// take counts as lost too.
func (c *Charter) CheckSeats(next *Charter, seats map[string]string) error {
	staying, total, leaver := maps.Clone(seats), len(seats), ""
	maps.DeleteFunc(staying, func(_, holder string) bool { return !next.keeps(holder) })
	for _, p := range c.Providers {
		leavers := p.Leavers(next)
		holder, seated := seats[p.ID]
		if len(leavers) == 0 || (seated && len(seats) < seatsToMoveOne && next.keeps(holder)) {
			continue
		}
		leaver = leavers[0]
		if !seated {
			total++
		}
		delete(staying, p.ID)
	}
	if leaver != "" && 2*len(staying) <= total {
		return fmt.Errorf("%s holds its provider's seat, or could take it, and only %d of %d seats would be left. "+
			"A pool needs three seats to move one, and a majority must stay: wait for any other that is joining or leaving",
			leaver, len(staying), total)
	}
	return nil
}
