package core

// This file takes the lead from a party whose links or processors are slow.
//
// Each seat times its own read rounds. It complains while the leader answers much later
// than a majority does, or takes more than its share of the log (order_share.go).
// The leader gives way once a majority of seats complain.
// No seat says how fast it is, or who should lead: each ranks and admits the next
// candidates by its own timings. So a liar has one complaint, and can win nothing with it.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

const (
	// complainAfter is how long the leader must have been slow.
	complainAfter = 1500 * time.Millisecond
	// After a change of leader for slowness a seat rests from complaining. Each rest is
	// twice the last, since a change may not help, until the longest has passed with none.
	firstRest, longestRest = 10 * time.Second, 10 * time.Minute
)

type slowness struct {
	usual     time.Duration // the round trip within which a majority answers
	promptAt  time.Duration // when the leader last was not slow
	complains bool
	upheldAt  time.Duration // since when a majority has complained, or zero
	term      uint64        // of the leader that all this is about
	rest      time.Duration
	restUntil time.Duration
}

// slow reports whether a peer's answers have lately taken much longer than is usual: on
// average, which catches one that runs in bursts, or every time, which is known sooner.
func (el *election) slow(p *peer) bool {
	return max(p.probe.mean, slices.Min(p.probe.recent[:])) > el.slowness.usual*5/4+10*time.Millisecond
}

func (el *election) beatSlowness() {
	s, leader := &el.slowness, el.leader
	s.usual = el.majorityWithin(0, func(p *peer) time.Duration { return p.probe.mean })
	if s.usual == 0 {
		s.usual = maxRoundTrip
	}
	if term := el.proof.GetTerm(); term != s.term {
		if s.upheldAt != 0 {
			s.restAfterChange(el.now)
		}
		s.term, s.promptAt, s.upheldAt = term, el.now, 0
	}
	if leader == nil || !el.counts() || !el.slow(leader) || el.now < s.restUntil {
		s.promptAt = el.now
	}
	s.complains = el.now-s.promptAt > complainAfter || el.counts() && el.order.overdrawn(leader)
	upheld := el.quorum(ledger.Majority, one(s.complains), func(p *peer) uint64 {
		return one(el.alive(p) && p.status.LeaderIsSlow && p.status.LeaderTerm == s.term)
	}) == 1
	switch {
	case !upheld:
		s.upheldAt = 0
	case s.upheldAt == 0:
		s.upheldAt = el.now
		el.resign("a majority of seats find it slow")
	case el.now-s.upheldAt > 4*el.timing.timeout: // It has not given way.
		el.distrustLeader()
	}
}

func (s *slowness) restAfterChange(now time.Duration) {
	if now-s.restUntil > longestRest {
		s.rest = 0
	}
	s.rest = min(max(2*s.rest, firstRest), longestRest)
	s.restUntil = now + s.rest
}

// passesOver reports whether a slow candidate must wait. That is only while quicker ones have their turns.
func (el *election) passesOver(p *peer) bool {
	return (el.slow(p) || el.order.overdrawn(p)) && (el.wasLed || el.now-el.lostAt < el.timing.timeout)
}
