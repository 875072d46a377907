package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
)

func TestASeatThatHearsItsRivalsLateHandsOverToASibling(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2 * time.Second, 4 * time.Second, 10 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			w := newPatientPool(t, 1, five)
			seat := w.followers()[0]
			sibling := w.byName[seat.party+"1"]
			began := w.now
			seat.hears = func(from *node, env *wire.Envelope) bool {
				if from.party != seat.party { // The delay grows, as a queue's does.
					w.after(min(delay, w.now-began), func() { seat.do(func(c *core.Core) { c.Receive(from.name, env) }) })
				}
				return from.party == seat.party
			}
			w.run(delay + 10*time.Second)
			require.True(t, sibling.status().Voter)
			w.requireProgress(time.Second, []*node{sibling})
		})
	}
}
