package core

// This file runs etcd's Raft library on the Core's own log. The Core checks all that goes in and
// takes nothing on trust that comes out, so the library can be restarted at any moment.

import (
	"fmt"
	"io"
	stdlog "log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// maxMessageBytes is the size past which entries go in another message.
const maxMessageBytes = 1 << 20

// libraryState is what the Core knows of the running Raft instance.
type libraryState struct {
	role    raft.StateType
	applied uint64            // as the library has been told
	applies []*raftpb.Message // its apply responses, each waiting for the machine
	// probing lets appends without entries be sent, to find where a follower's log ends. Otherwise they
	// are dropped, since they only announce a commit that the seats have seen for themselves.
	probing bool
	commit  uint64 // the library's own commit index, which decides nothing
	// opening stands in for the empty entry with which the library starts its term as leader, in the log and in messages.
	opening *wire.Entry
	// run and head are the checked entries of the append that it is being given.
	run  []*ledger.Entry
	head *wire.Head
}

var silent = &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)}

// restartRaft makes a new Raft instance from the Core's own state, as a
// follower, or none if this node has no vote. That is as safe as restarting the
// process, and it is how the Core changes the log or the term behind the
// library's back.
func (c *Core) restartRaft() {
	c.raft = nil
	c.library = libraryState{applied: c.view.Applied.Index}
	for i := range c.writer.pending {
		w := &c.writer.pending[i]
		w.responses = slices.DeleteFunc(w.responses, func(m *raftpb.Message) bool { // meant for the old instance
			return raft.IsLocalMsgTarget(m.GetFrom()) || m.GetTo() == m.GetFrom()
		})
	}
	c.election.roleChanged()
	if c.member == 0 {
		return
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: c.member, Storage: storage{c}, Applied: c.view.Applied.Index, Logger: silent,
		ElectionTick: 10, HeartbeatTick: 1, // only a leader is ticked; election.go times the rest
		PreVote: true, AsyncStorageWrites: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		// The library allows this to those who "have a reliable mechanism (above raft) that serializes and verifies
		// configuration changes". Here proposeSeats serializes them, and ledger.Seats.After works each one out. Its own
		// check goes by its own commit index, which may trail the Core's. If the option is removed, this will not compile.
		DisableConfChangeValidation: true,
		MaxSizePerMsg:               maxMessageBytes, MaxCommittedSizePerReady: 64 << 20,
		MaxInflightMsgs: 4096, MaxInflightBytes: 8 << 20, MaxUncommittedEntriesSize: maxBacklogBytes / 2,
	})
	if err != nil {
		panic(fmt.Sprintf("invalid Raft configuration: %v", err))
	}
	c.raft = node
}

// raiseTerm moves to a later term, in which this node has not voted.
func (c *Core) raiseTerm(term uint64) {
	if term > c.term {
		c.term, c.vote = term, 0
		c.write(Write{Sync: true})
		c.restartRaft()
	}
}

// step gives the library a message. It refuses only messages that may be lost anyway.
func (c *Core) step(m *raftpb.Message) {
	if c.raft != nil {
		_ = c.raft.Step(m)
	}
}

// drainRaft takes all that the library has to say. Afterwards the library's log
// and the Core's are the same.
func (c *Core) drainRaft() {
	for c.raft != nil && c.raft.HasReady() {
		rd := c.raft.Ready()
		if rd.SoftState != nil && !c.Notary.Trusted && !c.enterRole(&rd) {
			continue
		}
		changed := false
		if hs := rd.HardState; !raft.IsEmptyHardState(hs) {
			changed = hs.GetTerm() != c.term || hs.GetVote() != c.vote
			c.term, c.vote, c.library.commit = hs.GetTerm(), hs.GetVote(), hs.GetCommit()
		}
		if entries := c.chain(rd.Entries); len(entries) > 0 {
			c.appendEntries(entries, c.library.head, c.commit)
			c.prepare(entries...)
		} else if changed {
			c.write(Write{})
		}
		if rd.SoftState != nil && rd.RaftState != c.library.role {
			c.library.role = rd.RaftState
			c.election.roleChanged()
		}
		for _, m := range rd.Messages {
			c.route(m)
		}
	}
	c.library.probing, c.library.run, c.library.head = false, nil, nil
	if !c.leading() && c.library.commit > c.commit { // It has led, and counted to a bare majority.
		c.restartRaft()
	}
}

// enterRole adds to an election what the library knows nothing of. It reports
// whether the library's output stands, or the library has been restarted.
func (c *Core) enterRole(rd *raft.Ready) bool {
	switch {
	case rd.RaftState == raft.StateCandidate && !ledger.Owns(c.Notary.Node, rd.GetTerm()):
		// The library can only add one to a term. So it starts again just below this
		// node's next, and is told to skip the pre-vote, which it has already won.
		c.term, c.vote = ledger.NextTerm(c.Notary.Node, c.term)-1, 0
		c.restartRaft()
		c.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
		if c.raft.BasicStatus().RaftState == raft.StateFollower {
			// It has declined, for a change of seats that is committed and not yet applied. A seat stands again only once its term is stored.
			c.write(Write{Sync: true})
		}
		return false
	case rd.RaftState == raft.StateLeader && !c.leading():
		if !c.election.mayOpen() {
			c.restartRaft()
			return false
		}
		c.library.opening = &wire.Entry{Index: rd.Entries[0].GetIndex(), Term: rd.Entries[0].GetTerm(), Data: ledger.Encode(&wire.Payload{Opening: c.election.opening()})}
	}
	return true
}

// dataOf returns what one of the library's entries holds in the Core's log.
func (c *Core) dataOf(e *raftpb.Entry) []byte {
	if o := c.library.opening; o != nil && o.Index == e.GetIndex() && o.Term == e.GetTerm() {
		return o.Data
	}
	return e.Data
}

// chain turns the library's new entries into the Core's, which have chain hashes.
func (c *Core) chain(entries []*raftpb.Entry) []*ledger.Entry {
	if len(entries) == 0 {
		return nil
	}
	if run := c.library.run; run != nil {
		assert(len(run) == len(entries) && run[0].Index == entries[0].GetIndex(), "the library takes exactly the entries that were checked")
		return run
	}
	assert(c.Notary.Trusted || entries[0].GetTerm() == c.term && ledger.Owns(c.Notary.Node, c.term), "unchecked entries are this node's own")
	out := make([]*ledger.Entry, len(entries))
	previous, _ := c.log.point(entries[0].GetIndex() - 1)
	for i, e := range entries {
		out[i] = ledger.NewEntry(previous, e.GetTerm(), uint8(e.GetType()), c.dataOf(e))
		previous = out[i].Point
	}
	return out
}

func (c *Core) route(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgStorageAppend:
		c.afterWrites(m.Responses)
	case raftpb.MsgStorageApply:
		c.library.applies = append(c.library.applies, m.Responses...)
		c.stepApplied()
	case raftpb.MsgPreVote:
		c.election.forgetPreVotes()
		c.sendRaft(m)
	case raftpb.MsgVote:
		// A returning seat learns the terms that it may have voted in from the
		// candidates' disks, so a term must be there before it is asked for.
		c.afterWrites([]*raftpb.Message{m})
	case raftpb.MsgApp:
		if len(m.Entries) > 0 || c.library.probing || c.seatsMoving() {
			c.sendRaft(m)
		}
	default:
		c.sendRaft(m)
	}
}

func (c *Core) deliver(responses []*raftpb.Message) {
	for _, m := range responses {
		if m.GetTo() == c.member {
			c.step(m)
			if again := c.asFormer(nil, m); again != nil {
				c.step(again)
			}
		} else {
			c.sendRaft(m)
		}
	}
}

// asFormer returns a copy of an answer under this node's old member id, or nil. While a node replaces
// its own id, the outgoing seats still count the old one (seat.go).
func (c *Core) asFormer(to *peer, m *raftpb.Message) *raftpb.Message {
	if (to == nil && len(c.view.Seats.Outgoing) == 0) || m.GetFrom() != c.member || !raft.IsResponseMsg(m.GetType()) {
		return nil
	}
	former := c.seating.formerID(to)
	if former == 0 || former == c.member { // A copy under the same id would be copied without end.
		return nil
	}
	again := proto.CloneOf(m)
	again.From = &former
	return again
}

// releaseApplied tells the library how far the machine has got.
func (c *Core) releaseApplied() {
	c.stepApplied()
	c.drainRaft()
}

func (c *Core) stepApplied() {
	for len(c.library.applies) > 0 {
		m := c.library.applies[0]
		index := m.Entries[len(m.Entries)-1].GetIndex()
		if index > c.view.Applied.Index {
			return
		}
		c.library.applies = slices.Delete(c.library.applies, 0, 1)
		c.library.applied = index
		c.step(m)
	}
}

// libraryFloor returns the last entry that the library will not ask for again.
func (c *Core) libraryFloor() uint64 {
	if c.raft == nil {
		return c.commit
	}
	return c.library.applied
}

func (c *Core) sendRaft(m *raftpb.Message) {
	p := c.peerOf(m.GetTo())
	if p == nil {
		return
	}
	w := &wire.Raft{
		Type: int32(m.GetType()), To: m.GetTo(), From: m.GetFrom(), Term: m.GetTerm(), LogTerm: m.GetLogTerm(),
		Index: m.GetIndex(), Commit: m.GetCommit(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(),
	}
	for _, e := range c.lighten(p, m) {
		w.Entries = append(w.Entries, &wire.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Kind: uint32(e.GetType()), Data: c.dataOf(e)})
	}
	if m.GetType() == raftpb.MsgVoteResp && !m.GetReject() {
		w.Signature = c.Notary.Sign(c.Notary.Vote(m.GetTerm(), p.name)).Signature
		w.Promise = c.election.promise(m.GetTerm())
	}
	if n := len(w.Entries); n > 0 {
		w.Head = c.order.headAt(w.Entries[n-1].Index)
	}
	env := c.draft(p, w.SizeVT())
	owed := c.urgencyOf(m)
	if n := len(env.Raft) - 1; owed != atOnce && m.GetType() == raftpb.MsgAppResp && n >= 0 && env.Raft[n].Type == w.Type && env.Raft[n].Term == w.Term && env.Raft[n].From == w.From && env.Raft[n].Index <= w.Index && !env.Raft[n].Reject {
		env.Raft = env.Raft[:n] // the later acknowledgement says it all
	}
	p.owe(owed)
	env.Raft = append(env.Raft, w)
	if again := c.asFormer(p, m); again != nil {
		c.sendRaft(again)
	}
}

// storage shows the Core's log to the library.
type storage struct{ c *Core }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	c := s.c
	return &raftpb.HardState{Term: new(c.term), Vote: new(c.vote), Commit: new(c.commit)}, c.view.Seats.ConfState(), nil
}

func (s storage) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if lo <= s.c.log.base.Index {
		return nil, raft.ErrCompacted
	}
	entries := firstBytes(s.c.log.between(lo-1, hi-1), maxBytes)
	out := make([]*raftpb.Entry, len(entries))
	for i, e := range entries {
		out[i] = libraryEntry(&e.Term, &e.Index, e.Kind, e.Data)
	}
	return out, nil
}

func libraryEntry(term, index *uint64, kind uint8, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Term: term, Index: index, Type: raftpb.EntryType(kind).Enum(), Data: data}
}

func (s storage) Term(index uint64) (uint64, error) {
	p, ok := s.c.log.point(index)
	switch {
	case ok:
		return p.Term, nil
	case index < s.c.log.base.Index:
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s storage) LastIndex() (uint64, error)  { return s.c.log.last().Index, nil }
func (s storage) FirstIndex() (uint64, error) { return s.c.log.base.Index + 1, nil }

// Snapshot is never sent by the library: a seat that is too far behind for the
// leader's memory catches up as a mirror does.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (c *Core) leading() bool { return c.library.role == raft.StateLeader }
