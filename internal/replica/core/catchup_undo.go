package core

// This file is what a node does when its machine may be wrong.
//
// A liar can get two branches committed by bare majorities. The branch with the later
// commit wins, or the one that a later term builds on. Nothing is undone in place: a
// node on the other branch starts again from its certified point, and keeps its log,
// its vote and its id until the winning entries replace them in the ordinary way.
//
// Invariants:
//
//   - A committed entry has two honest holders from its own term. So a conflicting
//     entry of that term or an earlier one is not certified, and may give way to it.
//   - An entry that a later term's log lacks may give way too, once an honest node has checked
//     that term's opening (election_opening.go).
//   - A seat whose entries gave way within their own term has left that term.
//   - A seat that gives up its whole disk counts for nothing until it has caught up.
//   - No machine can choose between two certified histories. A node that meets them stops.

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// Resume is what a Core that must rebuild its machine leaves for the next. If it is
// lost, the next finds the same cause, or returns as a seat with an unproved disk.
type Resume struct {
	// Discard asks to set the disk aside first, and start again from nothing.
	Discard bool
	// FallBack asks to start from the certified snapshot that the disk has kept.
	FallBack bool
	Cause    Alarm

	state   *wire.State  // what the node had promised, if its entries were undone
	leftFor ledger.Point // the commit that it gave way to, or only the term
	gaveUp  uint64       // the term of its last entry
	floor   ledger.Point // set if its disk will not hold all that it promised
}

// clash is what a node has seen of a peer's log that contradicts its own committed entries.
type clash struct {
	seen bool
	// commit is the peer's, if it had committed the contradiction, and certified says that both had certified it.
	commit    ledger.Point
	certified bool
}

// behind orders commits as Raft orders logs, and breaks a tie in a way that both sides agree on.
func behind(p, q ledger.Point) bool {
	return p.Before(q) || (!q.Before(p) && bytes.Compare(p.Chain[:], q.Chain[:]) < 0)
}

// heeds reports whether a peer's word may be taken. It may not while the peer is on a branch that this node has left.
func (cu *catchUp) heeds(p *peer) bool {
	if cu.leftFor.Index == 0 {
		return p.held.Term >= cu.leftFor.Term || p.commit.Term >= cu.leftFor.Term
	}
	return !behind(p.commit, cu.leftFor) || cu.returnedTo(p.commit)
}

// returnedTo reports whether a later term has put a commit back into this log. The branch for which a node left
// may lose in its turn. If the first branch gave the node its seat, nothing more may be committed until it applies that again.
func (cu *catchUp) returnedTo(commit ledger.Point) bool {
	return cu.log.last().Term > cu.leftFor.Term && commit.Index > cu.commit && cu.log.has(commit)
}

// contradicts reports whether a point cannot be in the same log as this node's committed entries.
func (cu *catchUp) contradicts(theirs ledger.Point) bool {
	mine, inMemory := cu.log.point(theirs.Index)
	return theirs.Index > 0 && theirs.Index <= cu.commit && ((inMemory && mine != theirs) || theirs.Term > cu.committed().Term)
}

// compareStatus looks for a contradiction in what a peer says of its log.
func (cu *catchUp) compareStatus(p *peer) {
	if cu.contradicts(p.commit) {
		cu.onClash(p, p.commit.Index, vouch{Point: p.commit, certified: p.status.Certified})
	} else if (p == cu.election.leader || p.held.Term > cu.log.last().Term) && cu.contradicts(p.held) {
		cu.onClash(p, p.held.Index, vouch{})
	}
	cu.compareHistory(p)
}

// compareFeed checks that a feed's first entry follows from this node's commit point.
func (cu *catchUp) compareFeed(p *peer, w *wire.Feed) (follows bool) {
	first := ledger.PointOf(w.First)
	if len(w.Entries) == 0 || first.Index != cu.commit+1 {
		return true
	}
	e := w.Entries[0]
	if ledger.NewEntry(cu.committed(), e.GetTerm(), uint8(e.GetKind()), e.GetData()).Point == first {
		return true
	}
	cu.onClash(p, cu.commit, vouch{Point: ledger.PointOf(w.Commit), certified: w.Certified})
	return false
}

// onClash takes a peer whose log differs from this node's at a committed index.
func (cu *catchUp) onClash(p *peer, at uint64, theirs vouch) {
	if p.status.GetSole() || cu.commits.sole() {
		return // What one seat commits can be lost until it is copied, and is not applied before.
	}
	p.clash = clash{seen: true}
	if at <= theirs.Index {
		p.clash.commit, p.clash.certified = theirs.Point, at <= min(theirs.certified, cu.certified)
	}
	if cu.fetching {
		return
	}
	if p.clash.certified {
		cu.onOtherHistory(p, at)
	}
	if cu.certified < cu.commit {
		cu.giveWay(p)
	}
}

// onOtherHistory stops this node, unless the odd one out is plainly a single peer.
func (cu *catchUp) onOtherHistory(p *peer, at uint64) {
	reason := fmt.Sprintf("%s holds another certified history than this node, at entry %d or before", p.name, at)
	others := slices.ContainsFunc(cu.peers.list, func(q *peer) bool { return q.party != p.party && q.clash.certified })
	switch {
	case others, cu.trusts(p) && !cu.reads.served():
		cu.stop(reason + ", and only an administrator can choose between them")
	case cu.trusts(p):
		cu.alarm(Alarm{Kind: AlarmHistory, Message: reason})
	}
}

// giveWay undoes this node's uncertified entries, if another branch has won.
func (cu *catchUp) giveWay(p *peer) {
	// A node can go back only as far as its snapshot, and then its fallback. If it is there already, that must go too.
	atSnapshot, leader := cu.commit <= cu.restored && !cu.hasFallback, cu.election.leader
	if winner, found := cu.winner(); found {
		cu.undo(winner, atSnapshot)
		return
	}
	// Going back loses nothing, so for that a later term's leader is believed alone.
	if leader == nil || cu.election.barred(leader.party) || leader.held.Term != cu.term || cu.term <= cu.committed().Term {
		return
	}
	switch {
	case leader.clash.seen && atSnapshot:
		cu.election.distrustLeader() // This node cannot follow it, and may be one of a majority that cannot.
	case leader.clash.seen:
		cu.undo(ledger.Point{Term: cu.term}, false)
	case p == cu.source && cu.alive(leader):
		cu.follow(leader)
	}
}

// winner looks for enough peers that contradict this node with a later commit, or with
// the log of a later term. It returns the least that they name, since one may be made up.
func (cu *catchUp) winner() (least ledger.Point, found bool) {
	last := cu.log.last()
	found = cu.commits.believed(func(p *peer) uint64 {
		theirs := p.clash.commit
		if !behind(cu.committed(), theirs) || theirs.Term < last.Term {
			if !p.clash.seen || p.held.Term <= last.Term {
				return 0
			}
			theirs = ledger.Point{Term: p.held.Term}
		}
		if least.Term == 0 || behind(theirs, least) {
			least = theirs
		}
		return 1
	}) == 1
	return least, found
}

// undo halts this Core, and asks for another that starts from the certified point, or from
// nothing if discard is set. leftFor is the commit, or only the term, of the branch that won.
func (cu *catchUp) undo(leftFor ledger.Point, discard bool) {
	if cu.halted() {
		return
	}
	cu.out.Undone = true
	cause := Alarm{Kind: AlarmUndone, Message: fmt.Sprintf(
		"the pool has dropped entries after %d that only a bare majority held; this node had applied them, and rebuilds", cu.certified)}
	if discard {
		cu.commits.doubtEveryMove()
	}
	r := &Resume{Discard: discard, Cause: cause, state: cu.state(), leftFor: leftFor, gaveUp: max(cu.log.last().Term, cu.seating.recovery.gaveUp)}
	r.state.Member, r.FallBack = cu.member, !discard && cu.commit <= cu.restored
	if r.FallBack {
		cu.Logger.Warn("going back to the last certified snapshot", "from", cu.restored)
	}
	if cu.log.last().Before(cu.seating.recovery.floor) {
		r.floor = cu.seating.recovery.floor
	}
	if discard && r.floor.Before(leftFor) {
		r.floor = leftFor
	}
	cu.out.Resume = r
	cu.halt(cause)
}

// resume changes the state that a Core starts with, after the one before undid entries.
func (cu *catchUp) resume(stored *wire.State) {
	r := cu.Resume
	if r == nil || r.state == nil {
		return
	}
	cu.leftFor = r.leftFor
	stored.Commit, stored.Certified, stored.CertifiedPosition = r.state.Certified, r.state.Certified, r.state.CertifiedPosition
	stored.Doubts, stored.CertifiedParties, stored.CertifiedMoves = r.state.Doubts, r.state.CertifiedParties, r.state.CertifiedMoves
	stored.ForfeitedAt = r.state.ForfeitedAt
	if r.Discard {
		stored.CertifiedPosition, stored.RecoveredIn, stored.Tenures, stored.SoundIn = 0, r.state.RecoveredIn, r.state.Tenures, r.state.SoundIn
	}
	if r.floor.Term != 0 {
		stored.Member, stored.Term, stored.Vote = r.state.Member, r.state.Term, r.state.Vote
		cu.seating.gaveUpLog(r.floor, r.gaveUp)
	}
	if (stored.Member != 0 || stored.Farewell != nil) && stored.Term <= r.gaveUp {
		stored.Term, stored.Vote = r.gaveUp+1, 0
	}
}

// diverged takes a majority's statement that the same entries lead to another state than this node's.
func (cu *catchUp) diverged(theirs *wire.Certificate) {
	reason := fmt.Sprintf("a majority signed a different state at entry %d", theirs.Point.Index)
	if cu.halted() {
		return
	}
	if !cu.Notary.Trusted && cu.checkpoint.cosigned.GetPoint().GetIndex() >= theirs.Point.Index {
		cu.halt(Alarm{Kind: AlarmHistory, Message: reason + ", and another signed this node's", Evidence: cu.evidence(theirs)})
		return
	}
	cu.out.Resume = &Resume{Discard: true, Cause: Alarm{Kind: AlarmDiverged, Message: reason + "; this node rebuilds"}}
	cu.halt(Alarm{Kind: AlarmDiverged, Message: cu.out.Resume.Cause.Message, Evidence: cu.evidence(theirs)})
}

// evidence sets a statement beside this node's own for the same entry, and the
// newest that a majority signed with this node.
func (cu *catchUp) evidence(theirs *wire.Certificate) []byte {
	certs := []*wire.Certificate{theirs}
	for _, own := range cu.checkpoint.own {
		if own.Point.Index == theirs.Point.Index {
			certs = append(certs, cu.cosigned(own))
		}
	}
	if cu.checkpoint.cosigned != nil {
		certs = append(certs, cu.checkpoint.cosigned)
	}
	return ledger.Encode(&wire.Evidence{Group: cu.Notary.Group, Certificates: certs})
}
