package simulation

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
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
func (n *node) submitCostly(work time.Duration, padding ...byte) *fate {
	w := n.w
	f, number := &fate{party: n.party, sentAt: w.now}, uint64(len(w.judge.commands))
	w.judge.commands, w.costs[number] = append(w.judge.commands, f), work
	data := append(binary.BigEndian.AppendUint64(nil, number), index.Encode(&index.Clock{Now: firstMicros})...)
	n.do(func(c *core.Core) { require.NoError(w.t, c.Submit(append(data, padding...), core.Ordinary, f)) })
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

// A large provider's nodes share one lane. A node whose batches wait there for long takes that for censorship.
// Those that it then relays overtake those that wait, all of which would be logged in vain.
func TestNodesThatWaitInTheirProvidersLaneWasteNothing(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, 700 * time.Millisecond} {
		t.Run(fmt.Sprint("the leader's machine pauses for ", pause), func(t *testing.T) {
			w := newWorld(t, 1, shape{parties: 5, nodes: 6, roundTrip: 30 * time.Millisecond})
			w.costs = map[uint64]time.Duration{}
			w.startAll()
			w.requireSeated(10 * time.Second)
			w.requireProgress(5*time.Second, w.all)
			leader, wasted := w.leader(), 0
			leader.applies = func(o *ledger.Outcome) {
				if leader.taskTakes = 0; !o.Cost.Applied {
					wasted += o.Cost.Commands
				}
			}
			party := w.followers()[0].party
			large := slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return n.party != party })
			// The lane passes 1,000 commands a second, and each of six nodes keeps 150 under way.
			var all []*fate
			windows := make([][]*fate, len(large))
			for step := range 1600 {
				if step >= 200 && step < 205 {
					leader.taskTakes = pause
				}
				for i, n := range large {
					windows[i] = slices.DeleteFunc(windows[i], func(f *fate) bool { return f.took > 0 })
					for range 150 - len(windows[i]) {
						f := n.submitCostly(time.Millisecond)
						windows[i], all = append(windows[i], f), append(all, f)
					}
				}
				w.run(5 * time.Millisecond)
			}
			w.run(3 * time.Second)
			var waits []time.Duration
			for _, f := range all {
				waits = append(waits, f.took)
			}
			slices.Sort(waits)
			t.Log(len(all), "commands,", wasted, "in vain; waits:", waits[0], waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
			require.Positive(t, waits[0])
			require.Greater(t, len(all), 7000)
			require.Less(t, wasted, len(all)/10)
			require.Empty(t, w.judge.alarms, "holding a flood back is not censorship")
			require.Same(t, leader, w.leader())
		})
	}
}

// A leader's lanes wait for it to prepare their commands. Here more than PrepareAheadBytes is always on its way to the seats.
func TestALongRoundTripDoesNotBoundWhatTheLogCarries(t *testing.T) {
	t.Parallel()
	const roundTrip = 100 * time.Millisecond
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: roundTrip})
	w.costs = map[uint64]time.Duration{}
	w.startAll()
	w.requireSeated(10 * time.Second)
	w.requireProgress(5*time.Second, w.all)
	leader, busy := w.leader(), w.followers()[0]
	leader.preparesAll = true
	var all []*fate
	for range 200 { // The log takes 4,000 commands and 16 MB a second.
		for range 20 {
			all = append(all, busy.submitCostly(0, make([]byte, 4000)...))
		}
		w.run(5 * time.Millisecond)
	}
	w.run(3 * time.Second)
	byWait := func(a, b *fate) int { return cmp.Compare(a.took, b.took) }
	require.Positive(t, slices.MinFunc(all, byWait).took)
	longest := slices.MaxFunc(all, byWait).took
	t.Log("the longest wait is", longest)
	require.Less(t, longest, 2*roundTrip)
	require.Same(t, leader, w.leader())
}
