package core

// This file keeps statuses and repeats from filling a thin link. A seat exchanges over a hundred a second with each rival,
// and more under load, and a link that cannot carry those would never carry the entries behind them.
//
// So the messages that can wait keep a gap, called a rest, while a rival's answers come much later than the
// roster expects, or while entries are slow to reach a node that is behind. Each side tells the other what rest it wants.
// A later status stands in for all that were not sent, and a liar slows only what it is told itself.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/airpact/airpact/internal/replica/wire"
)

// restAfter is how much later than expected answers may come, before a link counts as full.
const restAfter = 30 * time.Millisecond

// longestGap leaves a peer well within the silence that it allows.
func (c *Core) longestGap() time.Duration { return 2 * c.timing.heartbeat }

// wantedRest returns the rest that this node wants on its link with a peer. A probe
// waits for a rest at each end, so half of the delay is too little to sustain itself.
func (c *Core) wantedRest(p *peer) time.Duration {
	switch {
	case c.Notary.Trusted || p.party == c.peers.party:
		return 0
	case c.catchUp.patience > 1:
		return c.longestGap()
	case !p.contact: // Its probes are old.
		return 0
	case p.probe.late:
		return c.longestGap()
	}
	return min(max(0, slices.Min(p.probe.recent[:])-c.known.RoundTrip-restAfter)/2, c.longestGap())
}

// rest returns the least gap between the messages to a peer that can wait.
func (c *Core) rest(p *peer) time.Duration {
	return max(c.wantedRest(p), min(time.Duration(p.status.GetRestMillis())*time.Millisecond, c.longestGap()))
}

func (c *Core) describeRest(p *peer, s *wire.Status) {
	s.RestMillis = uint32(c.wantedRest(p).Milliseconds())
}

// lighten returns the entries to send with a message. It leaves out those of a large probe that the library repeats, as it does
// at every heartbeat until one is answered. The first may still be on its way. If it was lost, the answer to an empty one brings them.
func (c *Core) lighten(p *peer, m *raftpb.Message) []*raftpb.Entry {
	entries := m.Entries
	if m.GetType() != raftpb.MsgApp || len(entries) == 0 {
		return entries
	}
	repeat, bytes := p.probe.appendedAfter == m.GetIndex(), 0
	p.probe.appendedAfter = m.GetIndex()
	for _, e := range entries {
		bytes += len(c.dataOf(e))
	}
	if !repeat || bytes <= firstFeedBytes || c.raft == nil {
		return entries
	}
	c.raft.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		if member == m.GetTo() && progress.State == tracker.StateProbe {
			entries = nil
		}
	})
	return entries
}
