package core

// This file keeps an election from leaving behind a seat that the pool needs in order to certify.
//
// Of three seats, B stands first. Its disk takes a second to store its term, and meanwhile A and C elect C in an
// earlier one. B is stranded: it may acknowledge nothing of that term. It can claim a new id, but goes back only once
// the claim is certified (seat.go), which takes its own acknowledgement. Only a later term helps. So:
//
//   - A seat with a slow disk lets the others stand first.
//   - A leader that cannot certify without a stranded seat enters that seat's term, so that the next leader's is later.
//
// A liar can strand itself at will, so a leader waits twice as long each time.
// A leader that will not give way is replaced as for any slow seat (commit_excuse.go).

import (
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

type stranding struct {
	noneAt time.Duration // when this node last did not lead, or needed no stranded seat
	waits  int           // how often it has lately given way for one
	dueAt  time.Duration // when it last did
}

// maxStrandedWaits brings the wait past suspicionLasts, so that a liar soon gains no election by it.
const maxStrandedWaits = 8

// storesTermLate reports whether this seat's request for votes would leave only after others could have elected a leader.
// It may have the only log that can win, so it stands aside only until a leader that has resigned has had its turn too.
func (el *election) storesTermLate() bool {
	return el.now-el.lostAt < 4*el.timing.timeout && min(el.writeTime(), maxRoundTrip) > 2*el.timing.trip
}

// neededStrandedSeat returns the seat in the latest term, if enough are heard to certify, and too few of them can follow the leader.
func (el *election) neededStrandedSeat() (latest *peer) {
	heard := func(p *peer) uint64 { return one(el.alive(p)) }
	follows := func(p *peer) uint64 { return one(el.alive(p) && p.status.Term <= el.term) }
	if el.quorum(ledger.Certifying, 1, heard) == 0 || el.quorum(ledger.Certifying, 1, follows) == 1 {
		return nil
	}
	for _, seat := range el.view.Seats.All() {
		if p := el.voter(seat); p != nil && el.alive(p) && (latest == nil || p.status.Term > latest.status.Term) {
			latest = p
		}
	}
	return latest
}

func (el *election) beatStranded() {
	if el.Notary.Trusted || el.commits.forfeited() {
		return
	}
	s, p := &el.stranding, el.neededStrandedSeat()
	if p == nil || !el.leading() {
		s.noneAt = el.now
		return
	}
	if el.now-s.dueAt > longestRest {
		s.waits = 0
	}
	if el.now-s.noneAt < el.timing.timeout<<s.waits {
		return
	}
	*s = stranding{noneAt: el.now, waits: min(s.waits+1, maxStrandedWaits), dueAt: el.now}
	el.resign("nothing is certified without a seat that is in a later term")
	el.raiseTerm(min(p.status.Term, el.term+maxPromiseLead/2)) // Seats would not follow it much further on one rival's word.
}
