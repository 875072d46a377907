package simulation

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/rules/index"
)

// Work counts none, so that no leader holds anything back, unless the world has costs.
func (m *machine) Work(prepared any) time.Duration {
	if m.n.w.costs == nil {
		return 0
	}
	return max(time.Microsecond, m.n.w.costs[prepared.(numbered).number])
}

// submitCostly submits an ordinary command that takes so much work.
func (n *node) submitCostly(work time.Duration) *fate {
	w := n.w
	f, number := &fate{party: n.party, sentAt: w.now}, uint64(len(w.judge.commands))
	w.judge.commands, w.costs[number] = append(w.judge.commands, f), work
	data := append(binary.BigEndian.AppendUint64(nil, number), index.Encode(&index.Clock{Now: firstMicros})...)
	n.do(func(c *core.Core) { require.NoError(w.t, c.Submit(data, core.Ordinary, f)) })
	return f
}

func TestAFloodWaitsAtTheLeaderWhileOthersPassIt(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: roundTrip})
			w.costs = map[uint64]time.Duration{}
			w.startAll()
			w.requireSeated(10 * time.Second)
			w.requireProgress(5*time.Second, w.all)
			leader, others := w.leader(), w.followers()

			flood := make([]*fate, 600) // Its commands were cheap until now, and these take 3 s of its party's share.
			for i := range flood {
				flood[i] = others[0].submitCostly(5 * time.Millisecond)
			}
			require.True(t, w.runUntil(time.Second, func() bool { return flood[0].seq != 0 }))
			ordinary := others[1].submitCostly(0)
			w.run(5 * time.Second)

			require.Positive(t, ordinary.took)
			for _, f := range flood {
				require.Positive(t, f.took, "a flood is only held back")
			}
			require.Less(t, ordinary.seq, flood[300].seq)
			require.Greater(t, flood[599].took, 2*time.Second)
			require.Empty(t, w.judge.alarms, "holding a flood back is not censorship")
			require.Same(t, leader, w.leader())
		})
	}
}
