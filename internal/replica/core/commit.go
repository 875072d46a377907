package core

// This file is the commit rule. Nothing else decides that an entry is committed,
// and the Raft library's own commit index is ignored, at the leader too.
//
// Each seat counts acknowledgements for itself, by chain hash. That saves waiting
// for the leader's word, and leaves the leader nothing to lie about. An entry of
// the present term, with all before it, is
//
//   - certified once so many seats hold it that every majority includes two of
//     them, and so an honest one: four of five;
//   - committed without that once a majority holds it, and each of the other seats
//     is excused (excuse.go). A seat's move must not rest on its old holder (absent.go).
//     For the entry that ends a move, one peer's word stands in for the outgoing seats.
//
// A node that has not seen the acknowledgements takes the word of a node that it
// trusts, or of two rivals, for either. One owner's nodes certify by majority.
//
// Invariants:
//
//   - certified <= commit <= the log's last index, and neither falls while a Core lives.
//   - With no liar, a committed entry is never replaced. With one, a certified entry is not.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// A vouch is a point that a peer calls committed, with how much of that it calls certified.
type vouch struct {
	ledger.Point
	certified uint64
}

// sightings follows a rising series of points that a peer names. They can stay ahead
// of this node's log for ever, so the oldest is kept until the log reaches it.
type sightings struct{ oldest, latest, matched vouch }

// within returns the newest of the points that a log holds.
func (s *sightings) within(l *log) vouch {
	if s.oldest.Index <= l.last().Index || s.oldest.Term < s.latest.Term {
		if l.has(s.oldest.Point) && s.oldest.Index >= s.matched.Index {
			s.matched = s.oldest
		}
		s.oldest = s.latest
	}
	if l.has(s.latest.Point) {
		s.matched = s.latest
	}
	if !l.has(s.matched.Point) {
		s.matched = vouch{}
	}
	return s.matched
}

// advanceCommit commits and certifies all that it can.
func (c *Core) advanceCommit() {
	last := c.log.last()
	if c.follower.fetching || c.certified == last.Index {
		return
	}
	if c.raft != nil && last.Term == c.term {
		c.countAcknowledgements()
	}
	c.certifyTo(c.believed(func(p *peer) uint64 {
		word := p.word.within(&c.log)
		return min(word.Index, word.certified)
	}))
	c.commitTo(c.believed(func(p *peer) uint64 { return p.word.matched.Index }))
}

func (c *Core) countAcknowledgements() {
	// As in Raft, the applied seats decide until the next change of seats but one.
	limit := c.log.last().Index
	if changes := c.log.seatChangesAfter(c.view.Applied.Index); len(changes) > 1 {
		limit = changes[1] - 1
	}
	held := min(limit, max(c.heldByMajority(), c.vouchedEndOfMove()))
	if held <= c.certified {
		return
	}
	if c.Notary.Trusted {
		c.certifyTo(held)
		return
	}
	c.certifyTo(min(limit, c.settledQuorum(ledger.Certifying, c.ownAcknowledgement(), c.acknowledged)))
	if held <= c.commit || c.view.Roster.CertifiedOnly {
		return
	}
	for _, seat := range c.view.Seats.All() {
		if !c.excused(seat) {
			held = min(held, c.acknowledgedAt(seat))
		}
	}
	c.commitTo(c.witnessed(held))
}

// vouchedEndOfMove returns the entry that ends a move, if a majority of the new seats hold it
// and a peer calls it committed, or else zero. Whoever saw the outgoing seats acknowledge it
// goes on without them, so a seat that missed that might never see it, nor have a second word.
func (c *Core) vouchedEndOfMove() uint64 {
	seats := c.view.Seats
	if len(seats.Outgoing) == 0 || c.Notary.Trusted {
		return 0
	}
	changes := c.log.seatChangesAfter(c.view.Applied.Index)
	if len(changes) == 0 || len(c.log.at(changes[0]).Data) > 0 {
		return 0
	}
	end := changes[0]
	if !c.calledCommitted(end) || reached(&ledger.Seats{Current: seats.Current}, ledger.Majority, c.acknowledgedAt) < end {
		return 0
	}
	return end
}

// calledCommitted reports whether any one peer says that an entry of this log is committed.
func (c *Core) calledCommitted(index uint64) bool {
	return slices.ContainsFunc(c.peers.list, func(p *peer) bool { return p.word.matched.Index >= index && c.log.has(p.word.matched.Point) })
}

func (c *Core) heldByMajority() uint64 {
	return c.quorum(ledger.Majority, c.ownAcknowledgement(), c.acknowledged)
}

// acknowledged returns how much of this node's log a peer has stored in the present term.
func (c *Core) acknowledged(p *peer) uint64 {
	latest, last := p.acks.latest, c.log.last()
	if p.ackedAs != p.status.GetMember() || latest.Term != c.term {
		return 0
	}
	if c.Notary.Trusted && latest.Index > last.Index {
		return last.Index // With no liar, both logs are prefixes of this term's leader's.
	}
	if matched := p.acks.within(&c.log); matched.Term == c.term {
		return matched.Index
	}
	return 0
}

func (c *Core) ownAcknowledgement() uint64 {
	if c.writer.held.Term != c.term {
		return 0
	}
	return c.writer.held.Index
}

func (c *Core) acknowledgedAt(seat ledger.Seat) uint64 {
	return c.valueAt(seat, c.ownAcknowledgement(), c.acknowledged)
}

// believed returns the highest value that a trusted peer gives, or that two rivals reach.
func (c *Core) believed(value func(*peer) uint64) (believed uint64) {
	var best uint64
	var bestParty string
	for _, p := range c.peers.list {
		v := value(p)
		if v <= believed {
			continue
		}
		if c.believes(p) {
			believed = v
		} else if p.party != bestParty {
			believed = max(believed, min(v, best))
		}
		if v > best {
			best, bestParty = v, p.party
		}
	}
	return believed
}

func (c *Core) certifyTo(index uint64) {
	if index > c.certified {
		c.certified = index
		c.commitTo(index)
		c.notePosition()
	}
}

// commitTo hands newly committed entries on, to the machine and to the peers that wait.
func (c *Core) commitTo(index uint64) {
	if index <= c.commit {
		return
	}
	assert(index <= c.log.last().Index, "a commit lies within the log")
	c.commit = index
	if c.Notary.Trusted {
		c.certified = index
	}
	c.release()
	c.follower.advancedAt = c.now
	for _, p := range c.peers.list {
		c.hurryAwaited(p)
		if p.status.GetWitness() && p.party == c.peers.party {
			p.owe(eventually)
		} else if p.status.GetWitness() {
			p.owe(soon)
		}
	}
}

// beatCommit gives up on a leader that leaves an entry uncommitted for long. It
// can do so with no sign of censorship, by sending it to too few seats.
func (c *Core) beatCommit() {
	e := &c.election
	if e.leader == nil {
		return
	}
	committed := c.commit >= e.awaited || slices.ContainsFunc(c.peers.contacts, func(p *peer) bool {
		return p.commit.Index >= e.awaited && p.party != e.leader.party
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
