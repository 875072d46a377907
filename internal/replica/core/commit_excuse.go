package core

// This file decides when a bare majority may go on without the other seats.
//
// A seat is excused while it is silent or says that it cannot vote, or once it has held up a commit for too long.
// But a lying leader can make an honest seat look slow, by keeping entries from it or
// by luring it into a later term. So a seat that is heard and can vote is excused
// only after the leader has been replaced, and one liar cannot keep entries from being certified.
// And a seat may be silent to this one alone. While two rivals hear enough seats to certify,
// this one waits for their word, until that too has held up a commit for too long.
//
// Excusing is never needed for safety: with no liar, a majority is enough.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

type excuses struct {
	votingSince time.Duration // when this node last had no vote
	// awaited is an entry that a majority has held since awaitedAt.
	awaited   uint64
	awaitedAt time.Duration
	// until gives, by member id, the entry that a slow seat must acknowledge before it is waited for again.
	until map[uint64]uint64
	// suspect is the party whose leader was given up at suspectedAt, for a slow seat.
	suspect     string
	suspectedAt time.Duration
}

// suspicionLasts spaces the elections that slow seats can cause.
const suspicionLasts = 30 * time.Second

// overdueAfter is how long a seat is waited for.
func (cm *commitRule) overdueAfter() time.Duration { return 2 * cm.timing.timeout }

func (cm *commitRule) excused(seat ledger.Seat) bool {
	return cm.acknowledgedAt(seat) < cm.excuses.until[seat.Member] || (cm.silent(seat) || cm.abstains(seat)) && !cm.leavesToRivals()
}

// certifies reports whether this seat hears enough others to certify by its own count.
func (cm *commitRule) certifies() bool {
	return cm.counts() && !cm.forfeited() && cm.settledQuorum(ledger.Certifying, 1, func(p *peer) uint64 { return one(cm.alive(p)) }) == 1
}

// leavesToRivals reports whether this seat can certify only by the word of rivals, and they can give it.
func (cm *commitRule) leavesToRivals() bool {
	return cm.counts() && !cm.Notary.Trusted && !cm.certifies() &&
		cm.believed(func(p *peer) uint64 { return one(cm.alive(p) && p.goneAt <= p.heardAt && p.status.GetCertifies()) }) == 1
}

// abstains reports whether a seat's node says that it cannot vote. When all start together
// each says so for a moment, so that is believed only once this seat has voted for a while.
func (cm *commitRule) abstains(seat ledger.Seat) bool {
	p := cm.peers.byName[seat.Node]
	return p != nil && p.status != nil && p.status.Member == 0 && cm.now-cm.excuses.votingSince > cm.overdueAfter()
}

// silent reports whether a seat's connection has broken or it is not heard, although this node has been listening.
func (cm *commitRule) silent(seat ledger.Seat) bool {
	p := cm.peers.byName[seat.Node]
	if p == nil {
		return seat.Node != cm.Notary.Node
	}
	// A mirror does not listen to every seat, so their silence counts from when it got its vote.
	since := max(p.heardAt, cm.reads.begunAt, cm.excuses.votingSince)
	unheard := cm.now-since > cm.overdueAfter() || p.goneAt > since
	return unheard && (cm.now >= cm.election.quietUntil || p.heardAt == 0 || cm.now-p.heardAt > 4*cm.overdueAfter())
}

// noteSilences keeps a silent seat excused until it is heard. Two seats die, and the other three are slow. The timeout
// then stretches to suit those three, and by that measure the dead would have been silent for too short a time.
func (cm *commitRule) noteSilences() {
	for _, seat := range cm.view.Seats.All() {
		if p := cm.peers.byName[seat.Node]; p != nil && cm.silent(seat) {
			p.goneAt = cm.now
		}
	}
}

func (cm *commitRule) beatExcuses() {
	x := &cm.excuses
	if !cm.counts() || x.votingSince == 0 {
		x.votingSince = cm.now
	}
	if cm.Notary.Trusted || cm.raft == nil || cm.view.Roster.CertifiedOnly {
		return
	}
	cm.noteSilences()
	cm.joinSiblingsTerm()
	for member, until := range x.until {
		seat := cm.view.Seats.Find(func(s ledger.Seat) bool { return s.Member == member })
		// One that is stranded in a later term may need an election to come back, so the leader is suspected again.
		stranded := cm.voter(seat) != nil && cm.voter(seat).status.GetTerm() > cm.term && cm.now-x.suspectedAt > suspicionLasts
		if seat.Member == 0 || cm.acknowledgedAt(seat) >= until || stranded {
			delete(x.until, member)
		}
	}
	held := cm.heldByMajority()
	if cm.commit >= x.awaited || held < x.awaited {
		x.awaited, x.awaitedAt = held, cm.now
	}
	if cm.now-x.awaitedAt <= cm.overdueAfter() || cm.now < cm.election.quietUntil {
		return
	}
	slow := slices.DeleteFunc(slices.Clone(cm.view.Seats.All()), func(seat ledger.Seat) bool {
		return cm.excused(seat) || cm.acknowledgedAt(seat) >= x.awaited
	})
	canVote := func(seat ledger.Seat) bool { return cm.voter(seat) != nil && cm.alive(cm.voter(seat)) }
	if slices.ContainsFunc(slow, canVote) && !cm.awaitsRemoval() && cm.suspectLeader() {
		return
	}
	for _, seat := range slow {
		x.until[seat.Member] = held
	}
}

// suspectLeader gives up on the leader, and reports whether a slow seat must wait for the next.
// The wait ends if no other party comes to lead, since a slow seat may be lying too.
func (cm *commitRule) suspectLeader() bool {
	x, leader := &cm.excuses, cm.peers.party
	if cm.election.leader != nil {
		leader = cm.election.leader.party
	}
	if cm.now-x.suspectedAt > suspicionLasts {
		x.suspect, x.suspectedAt = leader, cm.now
	}
	if leader != x.suspect || cm.now-x.suspectedAt > 4*cm.overdueAfter() {
		return false
	}
	cm.election.distrustLeader()
	cm.election.resign("seats that it hears do not acknowledge its entries")
	return true
}

// overdue lists the parties whose seats do not now help to certify, as far as this seat can tell.
func (cm *commitRule) overdue() (parties []string) {
	for _, seat := range cm.view.Seats.Current {
		if cm.member != 0 && !cm.Notary.Trusted && (cm.excused(seat) || !cm.settled(seat)) {
			parties = append(parties, seat.Party)
		}
	}
	return parties
}
