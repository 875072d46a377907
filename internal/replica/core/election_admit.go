package core

// This file decides which requests for votes, and which answers, the Raft library may see.
// Each party may raise the term only so far and so often, so that none can spoil every election.

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// maxTermJump bounds how far one peer's word can raise the term, so that none
// can use the terms up. A larger gap is crossed in several steps.
const maxTermJump = 1024 * ledger.TermStep

// stepToward returns how near to a term one peer's word may take this node. A book's nodes may be an era apart.
func (el *election) stepToward(term uint64) uint64 {
	if el.Notary.Trusted {
		return term
	}
	return min(term, el.term+maxTermJump)
}

// maxPromiseLead bounds how far past the terms that other seats know of a seat may promise. A
// recovery skips that far, and so voids what its seat has promised to a liar and forgotten.
const maxPromiseLead = 16 * ledger.TermStep

// mayPromise reports whether a term is near one that another honest seat has reached. Of three
// seats or fewer, any two elect, so there is no third to ask.
func (el *election) mayPromise(term uint64) bool {
	n := len(el.view.Seats.Current)
	ofTwoRivals := reached(el.view.Seats, func(int) int { return 2 }, func(seat ledger.Seat) uint64 {
		if p := el.peers.byName[seat.Node]; p != nil && p.party != el.peers.party {
			return p.status.GetTerm()
		}
		return 0
	})
	if el.Notary.Trusted || ledger.Certifying(n) == n {
		return true
	}
	return term <= max(el.log.last().Term, el.proof.GetTerm(), ofTwoRivals)+maxPromiseLead
}

// keepUpWith takes a seat that does not stand to the term of a candidate that is far ahead.
//
// A recovery can leave some seats more than maxPromiseLead past the rest. The rest follow when they stand and are
// refused. But the old seat of a move may never stand. If the pool needs its vote, the others also need its term
// before they may promise, and nobody would be elected. So it believes a candidate as far as it would a refusal.
func (el *election) keepUpWith(p *peer, term uint64) {
	farBehind := !el.Notary.Trusted && term >= el.term+maxPromiseLead
	stuck := el.now-max(el.lostAt, el.roleAt) > 4*el.patientTimeout() && !el.leaderAlive()
	if !farBehind || !stuck || el.canStand() {
		return
	}
	if el.admitTerm(p, term) {
		el.raiseTerm(term)
	}
}

// admitCandidate ignores a candidate while the leader is well, so that no party
// can force an election alone.
func (el *election) admitCandidate(p *peer, w *wire.Raft) bool {
	if raftpb.MessageType(w.Type) == raftpb.MsgPreVote {
		el.keepUpWith(p, w.Term-1) // A pre-vote names the term after its sender's.
	}
	log := ledger.Point{Term: w.LogTerm, Index: w.Index}
	led := el.ledWithin(el.timing.timeout/2) && el.proof.Term >= el.term
	if led || el.now < p.limits.shunnedUntil || el.barred(p.party) || el.passesOver(p) || log.Before(el.seating.recovery.floor) {
		return false
	}
	if el.seating.witnessesMoves() && el.seating.ended(w.From) || !el.mayPromise(w.Term) {
		return false
	}
	if raftpb.MessageType(w.Type) == raftpb.MsgVote {
		if !el.ownsTerm(p.name, w.Term) || !el.admitTerm(p, w.Term) {
			return false
		}
		if w.Term > el.term {
			el.votedAt, el.votedFor = el.now, p.party
		}
	}
	// After a fork the longest branch gets its turns first. If it cannot win, this seat votes for any
	// log that reaches its promise. The library would refuse one shorter than its own, so the
	// request is rewritten to name this node's last entry.
	if last := el.log.last(); el.attempts >= maxAttempts/2 && log.Before(last) && !log.Before(el.promised()) {
		log, w.LogTerm, w.Index = last, last.Term, last.Index
	}
	// A pre-vote is granted only if the vote would be too. Otherwise a candidate could use up its
	// allowance of raises at different seats at different times, and never gather a majority.
	if w.Term > el.term && raftpb.MessageType(w.Type) == raftpb.MsgPreVote && el.waitsItsTurn(p) {
		return false
	}
	if !log.Before(el.log.last()) && el.every(&p.limits.yieldedAt, max(el.timing.timeout, 6*el.timing.trip)) {
		el.campaignAt = max(el.campaignAt, el.now+3*el.timing.trip)
	}
	return true
}

func (el *election) admitBallot(p *peer, w *wire.Raft) bool {
	pre := raftpb.MessageType(w.Type) == raftpb.MsgPreVoteResp
	switch {
	case w.Reject:
		return w.Term <= el.term || (!el.led() && el.admitTerm(p, w.Term))
	case pre:
		return w.Term == el.term+1
	}
	return w.Term == el.term && el.library.role == raft.StateCandidate && el.countVote(p, w.Signature)
}

// admitTerm lets each party raise the term only so far and so often.
func (el *election) admitTerm(p *peer, term uint64) bool {
	if term <= el.term {
		return true
	}
	if !el.mayRaise(p, &p.limits.raisedAt) {
		return false
	}
	if near := el.stepToward(term); near < term {
		el.raiseTerm(near)
		return false
	}
	return true
}

// freeRaises is how often a party may raise the term before raiseGap starts to grow.
const freeRaises = 2

// raiseGap lets a party raise the term ever more seldom while no leader comes of
// it, so that it cannot spoil every election.
func (el *election) raiseGap(p *peer) time.Duration {
	const maxDoublings = 4
	return el.timing.timeout / 2 << min(max(p.limits.raises-freeRaises, 0), maxDoublings)
}

// waitsItsTurn reports whether a party that keeps raising the term to no end must wait to do so again. It may not
// break into an election in which this seat has just stood or voted, since that takes one raise and costs the
// candidate one at every seat. Both ways to raise the term share a gap, or it would have two tries for each of theirs.
func (el *election) waitsItsTurn(p *peer) bool {
	breaksIn := p.limits.raises >= freeRaises && el.now-el.votedAt < 3*el.timing.trip && el.votedFor != p.party
	return !el.Notary.Trusted && breaksIn || p.limits.raises > freeRaises && el.now-max(p.limits.raisedAt, p.limits.targetAt) < el.raiseGap(p)
}

func (el *election) mayRaise(p *peer, last *time.Duration) bool {
	if el.waitsItsTurn(p) || !el.every(last, el.raiseGap(p)) {
		return false
	}
	p.limits.raises++
	return true
}
