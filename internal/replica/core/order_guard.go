package core

// This file stands between peers and the Raft library, which believes what it is told. A message
// gets through only if it is well formed, is under its sender's own id, and is that sender's to send.
// Requests for votes, and their answers, are judged in election_admit.go.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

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

// onRaft checks a peer's message, and passes it on if it may.
func (od *ordering) onRaft(p *peer, w *wire.Raft) {
	kind := raftpb.MessageType(w.GetType())
	if od.seating.succeeds(w.GetTo()) && !raft.IsResponseMsg(kind) { // a vote for the old id was for another log
		p.called, p.calledAt, w.To = w.To, od.now, od.member
	}
	if od.raft == nil || w.GetTo() != od.member || od.catchUp.fetching {
		return
	}
	if !ledger.Owns(p.name, w.From) || w.From == od.member || w.Term == 0 {
		od.alarm(Alarm{Kind: AlarmBadMessage, Party: p.party, Message: p.name + " sent a Raft message under an id that is not its own"})
		return
	}
	if od.usurps(p, func(s ledger.Seat) bool { return s.Member == w.From }) {
		return
	}
	p.member = w.From
	var admitted bool
	switch kind {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		admitted = od.admitFromLeader(p, w)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		admitted = od.library.role == raft.StateLeader && w.Term == od.term && w.Index <= od.log.last().Index
		if admitted && (w.Reject || kind == raftpb.MsgHeartbeatResp) {
			p.limits.probes++
			admitted = p.limits.probes <= maxProbes
			od.library.probing = admitted
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		admitted = od.election.admitCandidate(p, w)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if od.election.admitBallot(p, w) {
			od.election.onBallot(p, w)
		}
	default:
		od.alarm(Alarm{Kind: AlarmBadMessage, Party: p.party, Message: p.name + " sent a kind of Raft message that no node sends"})
	}
	if admitted {
		od.stepWire(w)
	}
}

func (od *ordering) stepWire(w *wire.Raft) {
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
	last := od.log.last()
	od.step(m)
	od.drainRaft()
	if od.log.last() != last {
		od.catchUp.stopFollowing()
	}
}

// admitFromLeader accepts only the elected leader, and rewrites its message so
// that it can neither touch a committed entry nor commit any.
func (od *ordering) admitFromLeader(p *peer, w *wire.Raft) bool {
	e := &od.election
	if p != e.leader || w.Term != e.proof.GetTerm() || w.Term != od.term {
		return false
	}
	if od.now < e.distrustUntil && od.library.role != raft.StateFollower {
		return false // hearing it would end this node's campaign against it
	}
	commit := od.committed()
	if raftpb.MessageType(w.Type) == raftpb.MsgHeartbeat {
		if w.Commit < commit.Index {
			// The leader may not know of entries that came from elsewhere, and may
			// no longer hold those that it would probe with. An empty append at
			// the commit point makes the library report them.
			od.step(&raftpb.Message{Type: raftpb.MsgApp.Enum(), From: &w.From, Term: &w.Term, Index: &commit.Index, LogTerm: &commit.Term})
		}
		w.Commit = commit.Index
		return true
	}
	if !wellFormed(w.Entries, w.Index, w.LogTerm, w.Term) {
		od.alarm(Alarm{Kind: AlarmBadMessage, Party: p.party, Message: p.name + " sent entries that are malformed or out of order"})
		return false
	}
	if w.Index < commit.Index {
		w.Entries = w.Entries[min(commit.Index-w.Index, uint64(len(w.Entries))):]
		w.Index, w.LogTerm = commit.Index, commit.Term
	}
	w.Commit = commit.Index
	// The library takes term zero to match an entry that it does not have.
	return !od.backlogged() && (w.LogTerm != 0 || w.Index == 0) && wellFormed(w.Entries, w.Index, w.LogTerm, w.Term) && od.admitAppend(w)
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
