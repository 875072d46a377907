package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/index"
)

// heldBatch has a node write, and returns the batch, which it is kept from sending to anyone.
func (n *node) heldBatch() (f *fate, data []byte) {
	n.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		for _, proposal := range env.Proposals {
			if b := batchOf(proposal); b.Node == n.name && len(b.Commands) > 0 {
				data = proposal
			}
		}
		env.Proposals, env.Relays = nil, nil
		return env
	}
	f = n.submit(n.commit(index.ID{1}))
	n.w.run(100 * time.Millisecond)
	require.NotNil(n.w.t, data)
	return f, data
}

// deliver hands a batch to the leader, and waits until it is in the applied log.
func (w *world) deliver(among []*node, data []byte) {
	i := slices.IndexFunc(among, func(n *node) bool { return n.status().IsLeader })
	leader, from, b := among[i], among[(i+1)%len(among)], batchOf(data)
	require.Less(w.t, leader.host.Ledger.View().SessionOf(b.Node), b.Seq)
	w.send(from, leader, w.stamp(&wire.Envelope{Proposals: [][]byte{data}}))
	require.True(w.t, w.runUntil(time.Second, func() bool { return leader.host.Ledger.View().SessionOf(b.Node) >= b.Seq }))
}

// A batch from the losing side of a fork is held up until the winner's log has passed the place where it was made.
func TestABatchThatIsHeldUpInAForkIsVoidOnTheOtherBranch(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	rest := w.followers()
	x := newTwins(w, w.leader().party, 2)
	x.groups(slices.Concat(x.copies[0], rest[:2]), slices.Concat(x.copies[1], rest[2:]))
	w.startAll()
	w.run(3 * time.Second)
	follower := func(side []*node) *node {
		return side[slices.IndexFunc(side, func(n *node) bool { return !n.status().IsLeader })]
	}
	senders, fates, held := []*node{follower(rest[:2]), follower(rest[2:])}, map[*node]*fate{}, map[*node][]byte{}
	for _, n := range senders {
		require.NotNil(t, w.fileOneSky(n))
		n.quiet = true
	}
	w.run(100 * time.Millisecond)
	for _, n := range senders {
		fates[n], held[n] = n.heldBatch()
	}
	x.deal(func(string) int { return 2 }, false)
	w.run(15 * time.Second)
	require.Equal(t, 1, min(senders[0].undos, 1)+min(senders[1].undos, 1))
	loser := senders[slices.IndexFunc(senders, func(n *node) bool { return n.undos > 0 })]
	require.Greater(t, loser.status().Commit, batchOf(held[loser]).Anchor)
	w.deliver(rest, held[loser])
	require.Zero(t, fates[loser].seq)
}
