package core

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

// maxProbes is how often in a heartbeat a party may have the leader send it entries again.
const maxProbes = 8

// maxEntryBytes is the largest batch. A much larger entry might fit in a
// dishonest leader's message and in no honest node's.
const maxEntryBytes = MaxCommandBytes + maxBatchBytes

// maxSeatsBytes is many times the size of a change of seats.
const maxSeatsBytes = 4 << 10

// fit reports whether data is within bounds for an entry, both as it is and decoded.
func fit(kind uint32, data []byte) bool {
	if kind == uint32(ledger.KindSeats) {
		return len(data) <= maxSeatsBytes
	}
	return kind == uint32(ledger.KindPayload) && len(data) <= maxEntryBytes && !wire.Swells[*wire.Payload](data)
}

func fitBatch(data []byte) bool { return fit(uint32(ledger.KindPayload), data) }

// onRaft checks a peer's message before the Raft library, which believes what
// it is told, sees it.
func (c *Core) onRaft(p *peer, w *wire.Raft) {
	kind := raftpb.MessageType(w.GetType())
	if c.succeeds(w.GetTo()) && !raft.IsResponseMsg(kind) { // a vote for the old id was for another log
		p.called, p.calledAt, w.To = w.To, c.now, c.member
	}
	if c.raft == nil || w.GetTo() != c.member || c.follower.fetching {
		return
	}
	if !ledger.Owns(p.name, w.From) || w.From == c.member || w.Term == 0 {
		c.alarm(Alarm{Kind: AlarmBadMessage, Party: p.party, Message: p.name + " sent a Raft message under an id that is not its own"})
		return
	}
	if c.usurps(p, func(s ledger.Seat) bool { return s.Member == w.From }) {
		return
	}
	p.member = w.From
	var admitted bool
	switch kind {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		admitted = c.admitFromLeader(p, w)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		admitted = c.library.role == raft.StateLeader && w.Term == c.term && w.Index <= c.log.last().Index
		if admitted && (w.Reject || kind == raftpb.MsgHeartbeatResp) {
			p.limits.probes++
			admitted = p.limits.probes <= maxProbes
			c.library.probing = admitted
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		admitted = c.admitCandidate(p, w)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if c.admitBallot(p, w) {
			c.onBallot(p, w)
		}
	default:
		c.alarm(Alarm{Kind: AlarmBadMessage, Party: p.party, Message: p.name + " sent a kind of Raft message that no node sends"})
	}
	if admitted {
		c.stepWire(w)
	}
}

func (c *Core) stepWire(w *wire.Raft) {
	kind := raftpb.MessageType(w.Type)
	m := &raftpb.Message{
		Type: &kind, To: &w.To, From: &w.From, Term: &w.Term, LogTerm: &w.LogTerm,
		Index: &w.Index, Commit: &w.Commit, Reject: &w.Reject, RejectHint: &w.RejectHint,
	}
	if kind == raftpb.MsgApp {
		for _, e := range w.Entries {
			m.Entries = append(m.Entries, libraryEntry(&e.Term, &e.Index, uint8(e.Kind), e.Data))
		}
	}
	last := c.log.last()
	c.step(m)
	c.drainRaft()
	if c.log.last() != last {
		c.stopFollowing()
	}
}

// admitFromLeader accepts only the elected leader, and rewrites its message so
// that it can neither touch a committed entry nor commit any.
func (c *Core) admitFromLeader(p *peer, w *wire.Raft) bool {
	e := &c.election
	if p != e.leader || w.Term != e.proof.GetTerm() || w.Term != c.term {
		return false
	}
	if c.now < e.distrustUntil && c.library.role != raft.StateFollower {
		return false // hearing it would end this node's campaign against it
	}
	commit := c.committed()
	if raftpb.MessageType(w.Type) == raftpb.MsgHeartbeat {
		if w.Commit < commit.Index {
			// The leader may not know of entries that came from elsewhere, and may
			// no longer hold those that it would probe with. An empty append at
			// the commit point makes the library report them.
			c.step(&raftpb.Message{Type: raftpb.MsgApp.Enum(), From: &w.From, Term: &w.Term, Index: &commit.Index, LogTerm: &commit.Term})
		}
		w.Commit = commit.Index
		return true
	}
	if !wellFormed(w.Entries, w.Index, w.LogTerm, w.Term) {
		c.alarm(Alarm{Kind: AlarmBadMessage, Party: p.party, Message: p.name + " sent entries that are malformed or out of order"})
		return false
	}
	if w.Index < commit.Index {
		w.Entries = w.Entries[min(commit.Index-w.Index, uint64(len(w.Entries))):]
		w.Index, w.LogTerm = commit.Index, commit.Term
	}
	w.Commit = commit.Index
	// The library takes term zero to match an entry that it does not have.
	return !c.backlogged() && (w.LogTerm != 0 || w.Index == 0) && wellFormed(w.Entries, w.Index, w.LogTerm, w.Term) && c.admitAppend(w)
}

// wellFormed reports whether entries can follow an index and term in a log
// written no later than maxTerm.
func wellFormed(entries []*wire.Entry, index, term, maxTerm uint64) bool {
	for _, e := range entries {
		index++
		if e.GetIndex() != index || e.GetTerm() < max(term, 1) || e.Term > maxTerm || !fit(e.Kind, e.Data) {
			return false
		}
		term = e.Term
	}
	return true
}

// admitCandidate ignores a candidate while the leader is well, so that no party
// can force an election alone.
func (c *Core) admitCandidate(p *peer, w *wire.Raft) bool {
	log := ledger.Point{Term: w.LogTerm, Index: w.Index}
	led := c.ledWithin(c.timing.timeout/2) && c.election.proof.Term >= c.term
	if led || c.now < p.limits.shunnedUntil || c.barred(p.party) || c.passesOver(p) || log.Before(c.recovery.floor) {
		return false
	}
	if c.witnessesMoves() && c.ended(w.From) {
		return false
	}
	if raftpb.MessageType(w.Type) == raftpb.MsgVote && (!c.ownsTerm(p.name, w.Term) || !c.admitTerm(p, w.Term)) {
		return false
	}
	// After a fork the longest branch gets its turns first. If it cannot win, any log
	// will do that is as long as this node's promise, which the library must be told is enough.
	if last := c.log.last(); c.election.attempts >= maxAttempts/2 && log.Before(last) && !log.Before(c.promised()) {
		log, w.LogTerm, w.Index = last, last.Term, last.Index
	}
	// A pre-vote promises a vote, or a candidate could use up its turns at different seats at different times.
	if w.Term > c.term && raftpb.MessageType(w.Type) == raftpb.MsgPreVote && p.limits.raises > freeRaises && c.now-p.limits.raisedAt < c.raiseGap(p) {
		return false
	}
	if !log.Before(c.log.last()) && c.every(&p.limits.yieldedAt, max(c.timing.timeout, 6*c.timing.trip)) {
		c.election.campaignAt = max(c.election.campaignAt, c.now+3*c.timing.trip)
	}
	return true
}

func (c *Core) admitBallot(p *peer, w *wire.Raft) bool {
	pre := raftpb.MessageType(w.Type) == raftpb.MsgPreVoteResp
	switch {
	case w.Reject:
		return w.Term <= c.term || (!c.led() && c.admitTerm(p, w.Term))
	case pre:
		return w.Term == c.term+1
	}
	return w.Term == c.term && c.library.role == raft.StateCandidate && c.countVote(p, w.Signature)
}

// admitTerm lets each party raise the term only so far and so often.
func (c *Core) admitTerm(p *peer, term uint64) bool {
	if term <= c.term {
		return true
	}
	if !c.mayRaise(p, &p.limits.raisedAt) {
		return false
	}
	if term > c.term+maxTermJump {
		c.raiseTerm(c.term + maxTermJump)
		return false
	}
	return true
}

const freeRaises = 2

// raiseGap lets a party raise the term ever more seldom while no leader comes of
// it, so that it cannot spoil every election.
func (c *Core) raiseGap(p *peer) time.Duration {
	const maxDoublings = 4
	return c.timing.timeout / 2 << min(max(p.limits.raises-freeRaises, 0), maxDoublings)
}

func (c *Core) mayRaise(p *peer, last *time.Duration) bool {
	if !c.every(last, c.raiseGap(p)) {
		return false
	}
	p.limits.raises++
	return true
}

func (c *Core) beatLimits() {
	led := c.led() && c.election.proof.GetTerm() == c.term
	for _, l := range c.peers.limits {
		if l.probes = 0; led {
			l.raises = 0
		}
	}
}
