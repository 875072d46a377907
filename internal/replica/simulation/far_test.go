package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
)

// Two seats stand together. The one in the earlier term wins, and the other has drawn six voters into a later
// term. That happens by itself in 2 of 100 failovers over uneven links: see journal/far-flung-failover.md.
func TestKnownIssueASplitVoteAmongManyDistantProvidersTakesOverASecond(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, shape{parties: 15, nodes: 1, roundTrip: 70 * ms})
	since, gone := w.now, w.leader().party
	powerOff(w.pick(gone))
	require.True(t, w.runUntil(time.Second, func() bool { return w.leader() != nil }))
	winner := w.leader()
	for _, n := range allBut(w.running(), winner)[:6] {
		n.enter(winner, winner.status().Term+1)
	}
	w.requireProgress(20*time.Second, w.running())
	writes, reads := w.waitsSince(since, gone)
	longest := max(writes.longest, reads.longest)
	known.Issue(t, longest < time.Second, "a caller waited %v", longest)
}
