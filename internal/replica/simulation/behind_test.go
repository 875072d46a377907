package simulation

// This test leaves the old seat of a move, which does not stand, many terms behind the other seats.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// The heir is as far ahead as a sibling's recovery leaves it. With no seat to spare, the move needs both the heir and the old seat.
func TestAMoveEndsThoughItsHeirIsManyTermsAhead(t *testing.T) {
	t.Parallel()
	for seed := range effort.Pick[uint64](2, 6, 40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newPatientPool(t, seed, shape{parties: 4, nodes: 2, roundTrip: []time.Duration{time.Millisecond, 30 * time.Millisecond}[seed%2]})
			leader, others := w.leader(), w.followers()
			holder := others[0]
			heir := slices.DeleteFunc(w.nodesOf(holder.party), func(n *node) bool { return n == holder })[0]
			w.stopParty(others[2].party)
			w.run(time.Second)
			ahead := leader.status().Term + 17*ledger.TermStep
			heir.enter(holder, ahead)
			ending := false
			leader.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
				ending = ending || endsAMove(env)
				return env
			}
			holder.do((*core.Core).Leave)
			require.True(t, w.runUntil(3*time.Second, func() bool { return ending }), w.describe())
			require.GreaterOrEqual(t, heir.status().Term, ahead)
			w.run(2 * time.Second)
			w.requireProgress(10*time.Second, w.running())
		})
	}
}
