package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestALastingCutEndsTheWritesThatWait(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	alone := w.followers()[0]
	for _, n := range w.all {
		w.cut[[2]*node{alone, n}], w.cut[[2]*node{n, alone}] = true, true
	}
	w.run(1500 * time.Millisecond)
	f := alone.submit(&index.Clock{Now: firstMicros})
	w.run(time.Second)
	require.NoError(t, f.err)
	w.run(time.Second)
	require.ErrorIs(t, f.err, core.ErrUnknown)
}

// A seat's sends are cut while its last rounds wait for entries, which it hears of only later.
func TestAnswersFromBeforeACutDoNotMakeANodeAvailable(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 2, roundTrip: 30 * time.Millisecond})
	seat := w.followers()[0]
	own := []*node{seat, w.byName[seat.party+"1"]}
	var held []func(*core.Core)
	seat.hears = func(from *node, env *wire.Envelope) bool {
		if entries := (&wire.Envelope{Raft: env.Raft, Feed: env.Feed}); from.party != seat.party {
			held = append(held, func(c *core.Core) { c.Receive(from.name, w.stamp(entries)) })
			env.Raft, env.Feed = nil, nil
		}
		return true
	}
	w.run(200 * time.Millisecond)
	for _, n := range w.all {
		for _, m := range own {
			w.cut[[2]*node{m, n}] = n.party != seat.party
		}
	}
	w.run(3 * time.Second)
	before := seat.status().Commit
	seat.hears = nil
	for _, receive := range held {
		seat.do(receive)
	}
	require.False(t, w.runUntil(time.Second, func() bool { return own[0].core.Available() || own[1].core.Available() }))
	require.Greater(t, seat.status().Commit, before)
}
