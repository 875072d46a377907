package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/admission"
)

// A turn ends at any sign of a wait, so a search that gave such a sign would run outside its operator's share.
func TestARefusalIsExplainedWithinATurn(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, scheduler := w.Node("alpha-1"), admission.New(2) // An operator has one turn at a time.
		w.file(n, operator, "in-the-way", w.request(inAlpha))
		enter := func() *admission.Ticket {
			ticket := &admission.Ticket{Context: w.ctx()}
			require.NoError(t, ticket.Enter(scheduler, admission.Caller{}, admission.Write))
			return ticket
		}
		for _, explain := range []func(*admission.Ticket) error{
			func(t *admission.Ticket) error { return errorOf(n.Check(t, operator, "", w.request(inAlpha))) },
			func(t *admission.Ticket) error {
				_, _, err := n.File(t, operator, "refused", w.request(inAlpha))
				w.fails(409, err)
				return nil
			},
		} {
			explaining := enter()
			require.NoError(t, explain(explaining))
			require.Error(t, enter().Work(), "the turn was given up")
			explaining.Leave()
		}
	})
}
