package simulation

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
)

func TestTheLeaderStaysWhileASeatReplaysALongLog(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
	w.keepBytes, w.backlogBytes = 1<<10, 32<<10
	w.startAll()
	w.requireSeated(10 * time.Second)
	w.requireProgress(5*time.Second, w.all)
	leader, seat, term := w.leader(), w.followers()[0], w.leader().status().Term

	large, data := &fate{party: leader.party, sentAt: w.now}, make([]byte, 2*w.backlogBytes)
	binary.BigEndian.PutUint64(data, uint64(len(w.judge.commands)))
	w.judge.commands = append(w.judge.commands, large)
	leader.do(func(c *core.Core) { require.NoError(t, c.Submit(data, core.Ordinary, large)) })
	w.run(100 * time.Millisecond)
	w.requireAnswer(leader) // Its write stores that the large command is committed.
	seat.crash(false)

	seat.taskTakes = 3500 * time.Millisecond
	seat.start()
	for range 3 {
		w.run(time.Second)
		require.Less(t, w.requireAnswer(leader).took, 50*time.Millisecond)
	}
	require.Less(t, seat.status().Applied, seat.status().Commit, "it is still replaying")
	require.Equal(t, term, leader.status().Term)

	seat.taskTakes = 0
	w.requireProgress(15*time.Second, w.all)
}
