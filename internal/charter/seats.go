package charter

import (
	"fmt"
	"slices"
)

// Lists reports whether a node of this name is in the charter.
func (c *Charter) Lists(node string) bool {
	listed, _ := c.Node(node)
	return listed != nil
}

// Loses reports whether next leaves out any node of c.
func (c *Charter) Loses(next *Charter) bool {
	return slices.ContainsFunc(c.Providers, func(p Provider) bool {
		return slices.ContainsFunc(p.Nodes, func(n Node) bool { return !next.Lists(n.Name) })
	})
}

// CheckSeats refuses a next charter that would leave too few seats to move or drop
// the others, and so stop the pool for good. seats names the nodes that hold them.
func (c *Charter) CheckSeats(next *Charter, seats []string) error {
	staying := slices.DeleteFunc(slices.Clone(seats), func(seat string) bool { return !next.Lists(seat) })
	for _, seat := range seats {
		if _, p := c.Node(seat); p != nil && !next.Lists(seat) && 2*len(staying) <= len(seats) {
			return fmt.Errorf("%s holds the seat of %s, and only %d of %d seats would be left. "+
				"A pool needs three seats to move one, and a majority must stay: wait for any other that is leaving",
				seat, p.ID, len(staying), len(seats))
		}
	}
	return nil
}

// Stamp is what a change that was judged under c must name, for the index to apply it.
func (c *Charter) Stamp() uint64 {
	if c.Edition < SecondEdition {
		return 0
	}
	return c.Version
}
