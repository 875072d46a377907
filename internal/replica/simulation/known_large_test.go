package simulation

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/core"
)

func TestKnownIssueEveryoneWaitsBehindTheLargestCommand(t *testing.T) {
	t.Parallel()
	const gigabit = 125_000_000
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: time.Millisecond})
	w.costs = map[uint64]time.Duration{}
	w.startAll()
	w.requireSeated(10 * time.Second)
	w.requireProgress(5*time.Second, w.all)
	for _, n := range w.all {
		w.shareThinLink([]*node{n}, gigabit)
	}
	others := w.followers()
	slowestWrite := func() (slowest time.Duration) {
		var writes []*fate
		for range 50 {
			writes = append(writes, others[1].submitCostly(0))
			w.run(10 * time.Millisecond)
		}
		w.run(2 * time.Second)
		for _, f := range writes {
			require.Positive(t, f.took)
			slowest = max(slowest, f.took)
		}
		return slowest
	}
	usual := slowestWrite()

	large, data := &fate{party: others[0].party, sentAt: w.now}, make([]byte, core.MaxCommandBytes)
	binary.BigEndian.PutUint64(data, uint64(len(w.judge.commands)))
	w.judge.commands = append(w.judge.commands, large)
	others[0].do(func(c *core.Core) { require.NoError(t, c.Submit(data, core.Ordinary, large)) })
	beside := slowestWrite()
	known.Issue(t, beside < usual+25*time.Millisecond, "a rival's write took %v of simulated time, and not %v", beside, usual)
}
