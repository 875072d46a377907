package core

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// commitTo takes newly committed entries.
func (c *Core) commitTo(index uint64) {
	if index <= c.commit {
		return
	}
	c.commit, c.certified = index, index
	c.release()
	c.follower.advancedAt = c.now
	for _, p := range c.peers.list {
		for len(p.batches) > 0 && p.batches[0] <= index {
			p.batches = p.batches[1:]
			p.owe(atOnce)
		}
		if p.status.GetWitness() && p.party == c.peers.party {
			p.owe(eventually)
		} else if p.status.GetWitness() {
			p.owe(soon)
		}
	}
}

// commitByAcks applies Raft's commit rule at every seat and not only at the
// leader: an entry of the current term is committed once a majority holds it.
// A seat hears that from the others directly, which saves the half round trip
// of waiting for the leader to say so.
//
// Which majority counts is unclear while seats move, so then it waits for the leader.
func (c *Core) commitByAcks() {
	last := c.log.last()
	if c.raft == nil || c.commit == last.Index || last.Term != c.term || c.seatsMoving() || c.follower.fetching {
		return
	}
	var own uint64
	if c.writer.held.Term == c.term {
		own = c.writer.held.Index
	}
	c.commitTo(c.quorum(ledger.Majority, own, func(p *peer) uint64 {
		switch {
		case p.ackedBy != p.status.Member || p.acked.Term != c.term:
			return 0
		case p.acked.Index > last.Index:
			return last.Index // both logs are prefixes of this term's leader's
		case c.log.has(p.acked):
			return p.acked.Index
		}
		return 0
	}))
}

// seatsMoving reports whether a change of seats is in the log and not yet complete here.
func (c *Core) seatsMoving() bool {
	return c.log.lastSeatChange() > c.view.Applied.Index || len(c.view.Seats.Outgoing) > 0
}

// beatCommit gives up on a leader that leaves an entry uncommitted for long. It
// can do so with no sign of censorship, by sending it to too few seats.
func (c *Core) beatCommit() {
	e := &c.election
	if e.leader == nil {
		return
	}
	committed := c.commit >= e.awaited || slices.ContainsFunc(c.peers.contacts, func(p *peer) bool {
		return p.status.GetCommit().GetIndex() >= e.awaited && p.party != e.leader.party
	})
	if !committed && c.counts() && c.led() && !c.diskStalled() && !c.backlogged() {
		if c.now-e.awaitedAt > max(1500*time.Millisecond, 4*c.patientTimeout()) {
			c.distrustLeader()
		}
		return
	}
	// Two seats' word, so that no follower can get an honest leader blamed.
	heldByTwo := c.quorum(func(int) int { return 2 }, 0, func(p *peer) uint64 {
		if p.held.Term != c.term {
			return 0
		}
		return p.held.Index
	})
	e.awaited, e.awaitedAt = max(c.log.last().Index, heldByTwo), c.now
}
