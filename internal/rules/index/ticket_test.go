package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A node that lacks a ticket's result makes it in the ordered step.
func TestATicketLapsesBeforeItsSearchCouldStallANodeForLong(t *testing.T) {
	p := newPool(t)
	c := flight("f", pad(0, hour)).with(func(c *Commit) { c.OutOfLine = true })
	p.must(Costly, "b", c)
	slow := p.state.Load().tickets.open[0].number
	p.tick(6 * second)
	for _, party := range parties {
		require.Equal(t, Repeated, p.send(party, &Surveyed{slow}).Outcome)
	}
	p.must(Costly, "b", c)
}
