package core

// This file says which seats count toward certifying, so that no provider counts on two branches.
//
// A bare majority can move a seat, and a liar in that majority can hide the move from the rest. The
// new holder then votes on one branch, and the old holder on another. Three rules keep both from
// helping to certify, and none delays a commit:
//
//   - A seat is settled once the end of its move is certified, or once each of its siblings has
//     committed that and been in no later term. Until then it counts only beside the outgoing seats.
//   - A committed move has two honest holders, so any four seats on a branch without it include
//     one that has dropped it. That seat doubts the provider whose seat would have moved, and a
//     count takes either the doubter or the doubted.
//   - A provider is united if all its nodes have committed an entry of the present term. None of
//     them can then take a seat on an earlier branch, so it counts although it is doubted. Its
//     nodes pass their own doubts on to each other.
//
// A liar can doubt anyone, and can make anyone doubt it. Either way the other four still certify.
// As leader it can also forge a rival's claim, which brings no doubt (commit_forged.go).
// A doubt ends once the log is certified as far as the move, which is then in force or never can be.
// commit_certify.go makes the count, and model/moves checks the rules.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

type settling struct {
	// doubts has the last move that this node has dropped, for each party. A change replaces the slice.
	doubts []*wire.Doubt
	// parties had the last seats that were certified, and partiesAt is the entry that made those, plus one.
	parties   []string
	partiesAt uint64
	// through is an entry such that each move which starts there or earlier is certified to its end.
	through uint64
	// holders are the nodes that have had this party's seat since the last certified seats, unless a snapshot has hidden some.
	holders       []string
	holdersHidden bool
	// awaited is an entry that has been committed, and not certified, since awaitedAt.
	awaited   uint64
	awaitedAt time.Duration
}

// noteCertified runs whenever an entry has been applied or certified.
func (cm *commitRule) noteCertified() {
	s, seats := &cm.settling, cm.view.Seats
	if cm.certified >= seats.At {
		s.through = max(s.through, seats.At-one(len(seats.Outgoing) > 0))
	}
	if cm.certified >= seats.At && len(seats.Outgoing) == 0 && (s.partiesAt != seats.At+1 || s.holdersHidden) {
		s.parties, s.partiesAt, s.holders, s.holdersHidden = nil, seats.At+1, nil, false
		for _, seat := range seats.Current {
			s.parties = append(s.parties, seat.Party)
		}
	}
	for _, set := range [2][]ledger.Seat{seats.Current, seats.Outgoing} {
		for _, seat := range set {
			if seat.Party == cm.peers.party && !slices.Contains(s.holders, seat.Node) {
				s.holders = append(s.holders, seat.Node)
			}
		}
	}
	if over := func(d *wire.Doubt) bool { return d.Index <= cm.certified }; slices.ContainsFunc(s.doubts, over) {
		s.doubts = slices.DeleteFunc(slices.Clone(s.doubts), over)
	}
}

// certifiedID reports whether the move that made a member id is certified to its end.
func (cm *commitRule) certifiedID(member uint64) bool {
	return ledger.MadeBy(member, cm.settling.through)
}

func (cm *commitRule) storeSettling(s *wire.State) {
	s.SoundIn, s.ForfeitedAt, s.RemovalProof = cm.memory.soundIn, cm.standingForfeit(), cm.removals.proof
	if s.Doubts = cm.settling.doubts; cm.settling.partiesAt != cm.view.Seats.At+1 {
		s.CertifiedParties, s.CertifiedMoves = cm.settling.parties, cm.settling.through
	}
}

func (cm *commitRule) moveHasEnded() bool {
	seat := cm.view.Seats.OfNode(cm.Notary.Node)
	return seat.Member == cm.member && !cm.view.Seats.Incoming(seat)
}

// unsettled reports whether this node's seat may have a second holder.
func (cm *commitRule) unsettled() bool {
	if cm.certifiedID(cm.member) {
		return false
	}
	return !cm.moveHasEnded() || !cm.siblingsFollow(cm.followsMove)
}

func (cm *commitRule) followsMove(p *peer) bool { return p.commit.Index >= cm.view.Seats.At }

// handedOver reports whether every node that has lately held this seat has followed its move. That is enough in a count with a
// seat to spare. Any other sibling can only hold it by a move on another branch, which some seat in that count then doubts.
func (cm *commitRule) handedOver() bool {
	s := &cm.settling
	return cm.moveHasEnded() && !s.holdersHidden && !slices.ContainsFunc(s.holders, func(node string) bool {
		p := cm.peers.byName[node]
		return p != nil && !cm.follows(p, cm.followsMove)
	})
}

func (cm *commitRule) united() bool {
	return cm.committed().Term == cm.term && cm.siblingsFollow(func(p *peer) bool { return p.commit.Term == cm.term && p.held.Term == cm.term })
}

// siblingsFollow reports whether each of this party's other nodes has committed enough of this
// log, and is in the present term. In a later one it may have promised another branch.
func (cm *commitRule) siblingsFollow(enough func(*peer) bool) bool {
	return !slices.ContainsFunc(cm.peers.list, func(p *peer) bool { return p.party == cm.peers.party && !cm.follows(p, enough) })
}

func (cm *commitRule) follows(p *peer, enough func(*peer) bool) bool {
	return p.status.GetTerm() == cm.term && cm.log.has(p.commit) && enough(p)
}

// joinSiblingsTerm is for a seat that could help to certify, but for a sibling in a later term. An old holder is,
// once it has taken a snapshot. The seat strands itself there, and so brings on an election above that term.
func (cm *commitRule) joinSiblingsTerm() {
	s := &cm.settling
	// One provider alone may have seen a count succeed, and its word convinces nobody.
	if min(cm.certified, cm.quorum(ledger.Majority, cm.certified, func(p *peer) uint64 { return p.status.Certified })) >= s.awaited {
		s.awaited, s.awaitedAt = cm.commit, cm.now
	}
	if cm.now-s.awaitedAt < cm.overdueAfter() || cm.quorum(ledger.Certifying, 1, func(p *peer) uint64 { return one(cm.alive(p)) }) == 0 {
		return
	}
	for _, p := range cm.peers.list {
		if p.party == cm.peers.party && cm.alive(p) && cm.counts() {
			cm.raiseTerm(p.status.GetTerm())
		}
	}
}

// doubt notes a dropped move of a party's seat, and reports whether that is news.
func (cm *commitRule) doubt(party string, index uint64) bool {
	s := &cm.settling
	if cm.Notary.Trusted || index <= cm.certified || slices.ContainsFunc(s.doubts, func(d *wire.Doubt) bool { return d.Party == party && d.Index >= index }) {
		return false
	}
	s.doubts = slices.DeleteFunc(slices.Clone(s.doubts), func(d *wire.Doubt) bool { return d.Party == party })
	s.doubts = append(s.doubts, &wire.Doubt{Party: party, Index: index})
	return true
}

// movesAfter lists the moves that start in this log after an index.
func (cm *commitRule) movesAfter(kept uint64) (moves []*wire.Doubt) {
	for _, index := range cm.log.seatChangesAfter(kept) {
		e := cm.log.at(index)
		if party, _ := cm.known.Find(ledger.ClaimIn(e).GetNode()); party != nil && ledger.AnnouncedIn(e) == "" {
			moves = append(moves, &wire.Doubt{Party: party.ID, Index: index})
		}
	}
	return moves
}

// uncertifiedMoves lists those that this log could still lose.
func (cm *commitRule) uncertifiedMoves() (moves []*wire.Doubt) {
	for _, seat := range cm.view.Seats.Current {
		if !ledger.MadeBy(seat.Member, cm.certified) {
			moves = append(moves, &wire.Doubt{Party: seat.Party, Index: cm.view.Seats.At})
		}
	}
	return append(moves, cm.movesAfter(cm.view.Applied.Index)...)
}

func (cm *commitRule) doubtAll(moves []*wire.Doubt) (news bool) {
	for _, d := range moves {
		news = cm.doubt(d.GetParty(), d.GetIndex()) || news
	}
	return news
}

// doubtMovesAfter is for a node that drops the entries after an index. The write that drops them stores the doubts.
func (cm *commitRule) doubtMovesAfter(kept uint64) {
	cm.doubtAll(cm.withoutForged(cm.movesAfter(kept)))
}

// doubtEveryMove is for a node that gives up its whole log, and cannot tell what the next one shares with it.
func (cm *commitRule) doubtEveryMove() (news bool) {
	return cm.doubtAll(cm.withoutForged(cm.uncertifiedMoves()))
}

func (cm *commitRule) describeSettling(s *wire.Status) {
	s.Doubts, s.ForfeitedAt = cm.settling.doubts, cm.standingForfeit()
	if s.Member != 0 && !cm.Notary.Trusted {
		s.Unsettled, s.Divided = cm.unsettled(), !cm.united()
		s.HandedOver = s.Unsettled && cm.handedOver()
	}
}

// awaitedSibling names a silent node without whose word this seat may be left out of a count, while the log is not certified.
func (cm *commitRule) awaitedSibling() string {
	doubted := slices.ContainsFunc(cm.disputes(), func(d dispute) bool { return d.about == cm.peers.party })
	for _, p := range cm.peers.list {
		if p.party == cm.peers.party && cm.counts() && cm.now-p.heardAt > 2*linkEvery && cm.certified < cm.commit && (doubted || cm.unsettled()) {
			return p.name
		}
	}
	return ""
}

// settledByLog reports whether the log alone shows that a seat has one holder, or has it count beside the outgoing seats.
func (cm *commitRule) settledByLog(seat ledger.Seat) bool {
	return cm.certifiedID(seat.Member) || cm.view.Seats.Incoming(seat)
}

// settledAs reports whether a seat has one holder, given its node's status, or nil for this node's own.
func (cm *commitRule) settledAs(seat ledger.Seat, said *wire.Status) bool {
	return cm.settledByLog(seat) || said == nil && !cm.unsettled() || said != nil && !said.Unsettled
}
