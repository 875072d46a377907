package core

// This file is for a book that has lost a holder, and cannot reach the pool to say so. It can commit
// nothing until one of them is back. But it goes on proving reads, as long as no write is in doubt.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// stuckAfter is far longer than the pool takes to drop a holder.
const stuckAfter = 2 * time.Second

func (hd *holders) beat() {
	hd.beatStalling()
	if !hd.Witnessed || hd.commit != hd.flowedTo || hd.commits.heldByMajority() <= hd.commit && !hd.seesUncommitted() {
		hd.flowedAt, hd.flowedTo = hd.now, hd.commit
	}
}

// seesUncommitted is for a node with no vote, which is sent no entry before it is committed.
func (hd *holders) seesUncommitted() bool {
	leader := hd.election.leader
	return hd.member == 0 && hd.election.led() && leader.held.Index > leader.commit.Index
}

// stuck reports whether commits have long waited for a holder. If that one has rebooted, it cannot
// get a new id. So it recovers as if there were no leader, which needs no pool if all nodes answer.
func (hd *holders) stuck() bool { return hd.Witnessed && hd.now-hd.flowedAt > stuckAfter }

// delays reports whether an entry waits only for a holder, which is no fault of the leader's.
func (hd *holders) delays(index uint64) bool {
	return hd.Witnessed && hd.commits.heldByMajority() >= index
}

// missing returns a node that commits may need and that is not heard, or "".
func (hd *holders) missing() string {
	for _, seat := range hd.view.Seats.Current {
		if p := hd.peers.byName[seat.Node]; p != nil && !hd.alive(p) && hd.awaits(p.name) {
			return p.name
		}
	}
	return ""
}

// blocked reports whether a write could only wait. It is refused, since every read would wait behind it.
func (hd *holders) blocked() bool {
	if hd.leading() {
		return hd.Witnessed && hd.election.fitness.unfit && hd.missing() != ""
	}
	return hd.Witnessed && hd.election.led() && hd.election.leader.status.Blocked
}

// changesNothing reports whether this log has a point, and neither commands nor seats between its commit and there.
// A read need not wait for such entries, of which a new leader's first is one.
func (hd *holders) changesNothing(end ledger.Point) bool {
	if !hd.Witnessed || end.Index <= hd.commit || !hd.log.has(end) {
		return false
	}
	return !slices.ContainsFunc(hd.log.between(hd.commit, end.Index), func(e *ledger.Entry) bool {
		return e.Kind != ledger.KindPayload || senderOf(e.Data) != nil
	})
}

// waiting says what this node lacks, if that is the pool.
func (hd *holders) waiting() string {
	switch {
	case hd.back.unchecked:
		return "the pool or all of its siblings, to show that this disk is its latest"
	case hd.stuck() && hd.missing() != "":
		return "the pool, to log that the book goes on without " + hd.missing()
	}
	return ""
}
