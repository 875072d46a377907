package core

// This file decides when a bare majority may go on without the other seats.
//
// A seat is excused while it is silent or says that it cannot vote, or once it has held up a commit for too long.
// But a lying leader can make an honest seat look slow, by keeping entries from it or
// by luring it into a later term. So a seat that is heard and can vote is excused
// only after the leader has been replaced, and one liar cannot force the weaker tier.
//
// Excusing is never needed for safety: with no liar, a majority is enough.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

type excuses struct {
	votingSince time.Duration // when this node last had no vote
	// awaited is an entry that a majority has held since awaitedAt.
	awaited   uint64
	awaitedAt time.Duration
	// until gives, by member id, the entry with which a slow seat's excuse ends.
	until map[uint64]uint64
	// suspect is the party whose leader was given up at suspectedAt, for a slow seat.
	suspect     string
	suspectedAt time.Duration
}

// suspicionLasts spaces the elections that slow seats can cause.
const suspicionLasts = 30 * time.Second

// overdueAfter is how long a seat is waited for.
func (c *Core) overdueAfter() time.Duration { return 2 * c.timing.timeout }

func (c *Core) excused(seat ledger.Seat) bool {
	return c.acknowledgedAt(seat) < c.excuses.until[seat.Member] || c.silent(seat) || c.abstains(seat)
}

// abstains reports whether a seat's node says that it cannot vote. When all start together
// each says so for a moment, so that is believed only once this seat has voted for a while.
func (c *Core) abstains(seat ledger.Seat) bool {
	p := c.peers.byName[seat.Node]
	return p != nil && p.status != nil && p.status.Member == 0 && c.now-c.excuses.votingSince > c.overdueAfter()
}

// silent reports whether a seat's connection has broken or it is not heard, although this node has been listening.
func (c *Core) silent(seat ledger.Seat) bool {
	p := c.peers.byName[seat.Node]
	if p == nil {
		return seat.Node != c.Notary.Node
	}
	// A mirror does not listen to every seat, so their silence counts from when it got its vote.
	unheard := c.now-max(p.heardAt, c.reads.begunAt, c.excuses.votingSince) > c.overdueAfter()
	return unheard && (c.now >= c.election.quietUntil || p.heardAt == 0 || c.now-p.heardAt > 4*c.overdueAfter())
}

func (c *Core) beatExcuses() {
	x := &c.excuses
	if !c.counts() || x.votingSince == 0 {
		x.votingSince = c.now
	}
	if c.Notary.Trusted || c.raft == nil || c.view.Roster.CertifiedOnly {
		return
	}
	for member, until := range x.until {
		seat := c.view.Seats.Find(func(s ledger.Seat) bool { return s.Member == member })
		if seat.Member == 0 || c.acknowledgedAt(seat) >= until {
			delete(x.until, member)
		}
	}
	held := c.heldByMajority()
	if c.commit >= x.awaited || held < x.awaited {
		x.awaited, x.awaitedAt = held, c.now
	}
	if c.now-x.awaitedAt <= c.overdueAfter() || c.now < c.election.quietUntil {
		return
	}
	slow := slices.DeleteFunc(slices.Clone(c.view.Seats.All()), func(seat ledger.Seat) bool {
		return c.excused(seat) || c.acknowledgedAt(seat) >= x.awaited
	})
	canVote := func(seat ledger.Seat) bool { return c.voter(seat) != nil && c.alive(c.voter(seat)) }
	if slices.ContainsFunc(slow, canVote) && c.suspectLeader() {
		return
	}
	for _, seat := range slow {
		x.until[seat.Member] = held
	}
}

// suspectLeader gives up on the leader, and reports whether a slow seat must wait for the next.
// The wait ends if no other party comes to lead, since a slow seat may be lying too.
func (c *Core) suspectLeader() bool {
	x, leader := &c.excuses, c.peers.party
	if c.election.leader != nil {
		leader = c.election.leader.party
	}
	if c.now-x.suspectedAt > suspicionLasts {
		x.suspect, x.suspectedAt = leader, c.now
	}
	if leader != x.suspect || c.now-x.suspectedAt > 4*c.overdueAfter() {
		return false
	}
	c.distrustLeader()
	c.Resign("seats that it hears do not acknowledge its entries")
	return true
}

// overdue lists the parties whose seats do not now help to certify, as far as this seat can tell.
func (c *Core) overdue() (parties []string) {
	for _, seat := range c.view.Seats.Current {
		if c.member != 0 && !c.Notary.Trusted && (c.excused(seat) || !c.settled(seat)) {
			parties = append(parties, seat.Party)
		}
	}
	return parties
}
