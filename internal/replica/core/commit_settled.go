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
// A doubt ends once the log is certified as far as the move, which is then in force or never can be.
// model/moves checks the rules.
//
// A bare majority can also add or drop a seat, and a branch without that change elects by the seats
// before it. So until the change is certified, those that remain of them must be enough by themselves.
// If too few remain, each must have committed the change, after which it no longer hears those that left.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

type settling struct {
	// doubts has the last move that this node has dropped, for each party. A change replaces the slice.
	doubts []*wire.Doubt
	member uint64 // an id of this node's whose move is certified to its end
	// parties had the last seats that were certified, and partiesAt is the entry that made those, plus one.
	parties   []string
	partiesAt uint64
	// awaited is an entry that has been committed, and not certified, since awaitedAt.
	awaited   uint64
	awaitedAt time.Duration
}

// noteCertified runs whenever an entry has been applied or certified.
func (cm *commitRule) noteCertified() {
	s, seats := &cm.settling, cm.view.Seats
	if cm.certified >= seats.At && s.member != cm.member && cm.moveHasEnded() {
		s.member = cm.member
	}
	if cm.certified >= seats.At && len(seats.Outgoing) == 0 && s.partiesAt != seats.At+1 {
		s.parties, s.partiesAt = nil, seats.At+1
		for _, seat := range seats.Current {
			s.parties = append(s.parties, seat.Party)
		}
	}
	if over := func(d *wire.Doubt) bool { return d.Index <= cm.certified }; slices.ContainsFunc(s.doubts, over) {
		s.doubts = slices.DeleteFunc(slices.Clone(s.doubts), over)
	}
}

// certifiedID reports whether the move that gave this node its id is certified to its end.
func (cm *commitRule) certifiedID() bool {
	return ledger.MadeBy(cm.member, 0) || cm.member == cm.settling.member
}

func (cm *commitRule) storeSettling(s *wire.State) {
	if s.Doubts = cm.settling.doubts; cm.settling.partiesAt != cm.view.Seats.At+1 {
		s.CertifiedParties, s.SettledMember = cm.settling.parties, cm.settling.member
	}
}

func (cm *commitRule) moveHasEnded() bool {
	seat := cm.view.Seats.OfNode(cm.Notary.Node)
	return seat.Member == cm.member && !cm.view.Seats.Incoming(seat)
}

// unsettled reports whether this node's seat may have a second holder.
func (cm *commitRule) unsettled() bool {
	if cm.certifiedID() {
		return false
	}
	return !cm.moveHasEnded() || !cm.siblingsFollow(func(p *peer) bool { return p.commit.Index >= cm.view.Seats.At })
}

func (cm *commitRule) united() bool {
	return cm.committed().Term == cm.term && cm.siblingsFollow(func(p *peer) bool { return p.commit.Term == cm.term && p.held.Term == cm.term })
}

// siblingsFollow reports whether each of this party's other nodes has committed enough of this
// log, and is in the present term. In a later one it may have promised another branch.
func (cm *commitRule) siblingsFollow(enough func(*peer) bool) bool {
	return !slices.ContainsFunc(cm.peers.list, func(p *peer) bool {
		return p.party == cm.peers.party && (p.status.GetTerm() != cm.term || !cm.log.has(p.commit) || !enough(p))
	})
}

// joinSiblingsTerm is for a seat that could help to certify, but for a sibling in a later term. An old holder is,
// once it has taken a snapshot. The seat strands itself there, and so brings on an election above that term.
func (cm *commitRule) joinSiblingsTerm() {
	s := &cm.settling
	if cm.certified >= s.awaited {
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

// doubtMovesAfter is for a node that drops the entries after an index. The write that drops them stores the doubts.
func (cm *commitRule) doubtMovesAfter(kept uint64) (news bool) {
	for _, index := range cm.log.seatChangesAfter(kept) {
		if party, _ := cm.known.Find(ledger.ClaimIn(cm.log.at(index)).GetNode()); party != nil {
			news = cm.doubt(party.ID, index) || news
		}
	}
	return news
}

// doubtEveryMove is for a node that gives up its whole log, and cannot tell what the next one shares with it.
func (cm *commitRule) doubtEveryMove() (news bool) {
	for _, seat := range cm.view.Seats.Current {
		if !ledger.MadeBy(seat.Member, cm.certified) {
			news = cm.doubt(seat.Party, cm.view.Seats.At) || news
		}
	}
	return cm.doubtMovesAfter(cm.view.Applied.Index) || news
}

func (cm *commitRule) describeSettling(s *wire.Status) {
	s.Doubts = cm.settling.doubts
	if s.Member != 0 && !cm.Notary.Trusted {
		s.Unsettled, s.Divided = cm.unsettled(), !cm.united()
	}
}

func (cm *commitRule) onSiblingsDoubts(doubts []*wire.Doubt) {
	for _, d := range doubts {
		cm.doubt(d.GetParty(), d.GetIndex())
	}
}

// settledAs reports whether a seat has one holder, given its node's status, or nil for this node's own.
func (cm *commitRule) settledAs(seat ledger.Seat, said *wire.Status) bool {
	seats := cm.view.Seats
	return cm.certified >= seats.At || seats.Incoming(seat) || said == nil && !cm.unsettled() || said != nil && !said.Unsettled
}

// standing returns the status that came with a seat's last acknowledgement, or nil for this node's
// own seat. A later one may speak of another term. It reports whether the seat's own id gave it.
func (cm *commitRule) standing(seat ledger.Seat) (said *wire.Status, ok bool) {
	if seat.Node == cm.Notary.Node {
		return nil, seat.Member == cm.member
	}
	if p := cm.voter(seat); p != nil && p.acking.GetMember() == seat.Member {
		return p.acking, true
	}
	return nil, false
}

// A dispute is one party's doubt about another, or about itself.
type dispute struct{ by, about string }

// disputes lists the doubts of the seats that have acknowledged something uncertified.
func (cm *commitRule) disputes() (all []dispute) {
	if cm.view.Roster.CertifiedOnly && cm.certified == cm.commit { // No bare majority has moved a seat since.
		return nil
	}
	for _, seat := range cm.view.Seats.All() {
		said, ok := cm.standing(seat)
		doubts := cm.settling.doubts
		if said != nil {
			doubts = said.Doubts[:min(len(said.Doubts), 2*len(cm.known.Parties))]
		}
		for _, d := range doubts {
			if ok && d.GetIndex() > cm.certified && cm.acknowledgedAt(seat) > cm.certified {
				all = append(all, dispute{by: seat.Party, about: d.Party})
			}
		}
	}
	return all
}

// certifiable returns how much of this term's log enough settled seats hold.
func (cm *commitRule) certifiable() uint64 {
	disputes := cm.disputes()
	held := cm.certifiableWithout("", disputes)
	for _, d := range slices.CompactFunc(slices.Clone(disputes), func(a, b dispute) bool { return a.by == b.by }) {
		held = max(held, cm.certifiableWithout(d.by, disputes))
	}
	return held
}

// certifiableWithout counts without one party, and so without its doubts.
func (cm *commitRule) certifiableWithout(party string, disputes []dispute) uint64 {
	holds := func(seat ledger.Seat) uint64 {
		said, ok := cm.standing(seat)
		doubted := slices.ContainsFunc(disputes, func(d dispute) bool { return d.about == seat.Party && d.by != party })
		if !ok || seat.Party == party || !cm.settledAs(seat, said) || doubted && (said.GetDivided() || said == nil && !cm.united()) {
			return 0
		}
		return cm.acknowledgedAt(seat)
	}
	seats, earlier := cm.view.Seats, cm.settling.parties
	held := reached(seats, ledger.Certifying, holds)
	if cm.certified >= seats.At {
		return held
	}
	remaining := cm.remainingOf(seats)
	if len(remaining) == 0 {
		return held
	}
	need := ledger.Certifying(len(earlier))
	return min(held, reached(&ledger.Seats{Current: remaining}, func(int) int { return need }, func(seat ledger.Seat) uint64 {
		said, _ := cm.standing(seat)
		return one(len(remaining) >= need || said == nil || said.Commit.GetIndex() >= seats.At) * holds(seat)
	}))
}

// remainingOf returns the current seats of the parties that had the last certified seats.
func (cm *commitRule) remainingOf(seats *ledger.Seats) []ledger.Seat {
	return slices.DeleteFunc(slices.Clone(seats.Current), func(seat ledger.Seat) bool { return !slices.Contains(cm.settling.parties, seat.Party) })
}

// earlierSeatsElect reports whether an election stands without the newcomers whose seats are not certified.
// Two of them, a liar and one honest seat could otherwise elect a leader that lacks what the rest have certified.
func (cm *commitRule) earlierSeatsElect(electorate *ledger.Seats, backs func(ledger.Seat) uint64) bool {
	remaining := cm.remainingOf(electorate)
	if cm.Notary.Trusted || len(remaining) == 0 || len(electorate.Current)-len(remaining) < 2 {
		return true
	}
	return reached(&ledger.Seats{Current: remaining}, func(int) int { return ledger.Majority(len(cm.settling.parties)) }, backs) == 1
}
