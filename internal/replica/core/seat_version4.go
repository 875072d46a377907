package core

// This file holds the notices of pool version 4. Delete it once the oldest supported version is 5.
//
// Release 89deb96 lets a recovery go without a silent seat if nobody has heard a notice from that seat, which
// it takes to mean that the seat helped no bare majority to decide anything. This program never goes without a
// seat (journal/every-seat-answers.md). But it gives and keeps notices for as long as that release may be in the pool.
//
// At the gate a node falls silent on notices, and ends none. So to a node that has missed the gate, either
// a seat to spare holds the gate, or the notices of the bare majority that passed it stand for good.
//
//  1. A notice is given once two of the seat's mirrors have synced it, or so many rivals that one of them is
//     outside any bare majority with this seat. A rival keeps it at its seat, or at two of its mirrors.
//     A seat that misses a mirror gives notice at once, while there are rivals enough.
//  2. A bare majority counts only by what its seats have said since all their notices were given. So none of those
//     seats can have begun a recovery, and asked the keepers, too early to hear of the notices.
//  3. Reaching a term is a decision too. A seat promises only in terms near one that has been reached, so a
//     recovery skips all that it may have promised to an absent candidate.
//  4. A seat ends its notice once it has stopped counting on it, and all that it held by then is certified.
//
// A party with fewer than two mirrors gives no notice, and is always taken to have given one. So is a party
// of which no disk knows anything, as after an upgrade. Nothing here delays an entry that a spare seat holds.
//
// model/witness/seats_test.go checks the rules.

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// A notice is twice the index of an entry that its seat did not yet hold when it began, plus one
// once it has ended. So a party's later word is the greater, even if the party has lost all its disks between.
type notice uint64

func noticeAfter(index uint64) notice { return notice(index+1) << 1 }
func (n notice) index() uint64        { return uint64(n >> 1) }
func (n notice) stands() bool         { return n&1 == 0 }
func (n notice) ended() notice        { return n | 1 }

// A noticeState goes from unused to asked, to given, and back to unused. A new member
// id at any party takes it from given to asked, since that may be a keeper which has lost its disk.
type noticeState uint8

const (
	noticeUnused noticeState = iota // any notice that stands will be ended
	noticeAsked                     // too few have synced it
	noticeGiven                     // the seat counts toward a bare majority
)

// giving is the seat's side.
type giving struct {
	state   noticeState
	notice  notice        // the one that is asked or given
	seats   uint64        // the newest member id when it was last found to be given
	round   uint64        // the first that began after that
	usedAt  time.Duration // when it was last needed
	through ledger.Point  // the term and index that must be certified before an unused notice ends
	// mirroredAt is when this seat last heard two mirrors.
	mirroredAt time.Duration
	// waived says that TrustDisk stands in for the keepers, until the pool next has a seat to spare.
	waived bool
}

// notices is the keeper's side, which every node has. A change replaces a map or slice.
type notices struct {
	heard, syncing, synced map[string]notice // by party; syncing is nil unless a write is under way
	stored                 []*wire.Notice
	changed                bool
	syncAt                 time.Duration
}

// givenNotice is a peer's notice, and the first round that this node began after hearing that it was given.
type givenNotice struct {
	notice notice
	round  uint64
}

// fewestToGoWithout is the fewest seats that can spare an absent one beside a liar and an old disk.
const fewestToGoWithout = 5

// unnoticed returns how many of n seats may decide with no notice.
func unnoticed(n int) int {
	if n < fewestToGoWithout {
		return ledger.Majority(n)
	}
	return ledger.Certifying(n)
}

func (st *seating) loadNotices(stored *wire.State) {
	k := &st.notices
	k.heard, k.stored = map[string]notice{}, stored.Notices
	for _, n := range stored.Notices {
		k.heard[n.Party] = notice(n.Notice)
	}
	k.synced = k.heard
	st.giving = giving{mirroredAt: st.now + unavailableAfter, waived: st.TrustDisk, usedAt: st.now}
	st.dropNotice()
	if stored.NoticeGivenAt != 0 && st.keepsID() {
		g := &st.giving
		g.state, g.notice, g.seats, g.round = noticeGiven, k.heard[st.peers.party], stored.NoticeGivenAt, st.reads.wantFresh()
	}
}

func (st *seating) storeNotices(s *wire.State) {
	s.Notices = st.notices.stored
	if st.giving.state == noticeGiven {
		s.NoticeGivenAt = st.giving.seats
	}
}

// usesNotices reports whether any node of this log may rely on them.
func (st *seating) usesNotices() bool { return !st.Notary.Trusted && st.view.PoolVersion < 5 }

// givesNotices reports whether a party must, and has the mirrors for that.
func (st *seating) givesNotices(party string) bool {
	return st.usesNotices() && slices.ContainsFunc(st.view.Roster.Parties, func(p ledger.Party) bool {
		return p.ID == party && len(p.Nodes) > fewestKeepers
	})
}

// keepNotice takes a party's word. A rival's that has ended need not be stored, since that rival's own nodes have it.
func (st *seating) keepNotice(party string, n notice) {
	k := &st.notices
	if n <= k.heard[party] || !st.usesNotices() {
		return
	}
	k.heard, k.stored, k.changed = maps.Clone(k.heard), nil, true
	k.heard[party] = n
	for _, p := range st.known.Parties {
		if kept := k.heard[p.ID]; kept != 0 && (kept.stands() || p.ID == st.peers.party) {
			k.stored = append(k.stored, &wire.Notice{Party: p.ID, Notice: uint64(kept)})
		}
	}
	if party == st.peers.party && n != st.giving.notice {
		st.dropNotice()
	}
}

// dropNotice has this node count on no notice.
func (st *seating) dropNotice() {
	g := &st.giving
	g.state, g.notice = noticeUnused, 0
	g.through = ledger.Point{Term: st.term, Index: max(st.log.last().Index, st.recovery.floor.Index)}
}

// needNotice is for a seat that a bare majority is waiting for, or soon may be.
func (st *seating) needNotice() {
	g, party := &st.giving, st.peers.party
	g.usedAt = st.now
	if g.state != noticeUnused || st.member == 0 || !st.givesNotices(party) {
		return
	}
	succeeds := func(p *peer) bool { return p.party == party && st.alive(p) && p.status.GetMember() > st.member }
	if slices.ContainsFunc(st.peers.list, succeeds) { // A new notice would void that sibling's.
		return
	}
	g.state = noticeAsked
	g.notice = noticeAfter(max(st.log.last().Index, st.recovery.floor.Index, st.notices.heard[party].index()))
	st.keepNotice(party, g.notice)
}

func (st *seating) describeNotice(p *peer, s *wire.Status) {
	if !st.usesNotices() {
		return
	}
	own := st.notices.synced[st.peers.party]
	s.Notice, s.NoticeGiven = uint64(own), st.giving.state == noticeGiven && own == st.giving.notice
	if theirs := st.notices.synced[p.party]; theirs.stands() {
		s.NoticeKept = uint64(theirs)
	}
}

func (st *seating) onNotice(p *peer) {
	n := notice(p.status.Notice)
	st.keepNotice(p.party, n)
	if p.status.NoticeGiven && p.given.notice != n {
		p.given = givenNotice{n, st.reads.wantFresh()}
	}
}

func (st *seating) advanceNotices() {
	if !st.usesNotices() {
		return
	}
	st.endNotice()
	st.syncNotices()
	g := &st.giving
	if g.state == noticeUnused {
		return
	}
	seats := st.newestMember()
	switch {
	case g.state == noticeGiven && g.seats == seats:
	case st.noticeIsKept():
		if g.state == noticeAsked {
			st.Logger.Info("this seat has given notice, and counts toward a bare majority")
			g.round = st.reads.wantFresh()
		}
		g.state, g.seats = noticeGiven, seats
		st.write(Write{})
		st.oweEveryone()
	default:
		g.state = noticeAsked
	}
}

func (st *seating) newestMember() (newest uint64) {
	for _, seat := range st.view.Seats.Current {
		newest = max(newest, seat.Member)
	}
	return newest
}

// syncNotices has one write under way at most, and keeps a pace, since a liar may change its word all the time.
func (st *seating) syncNotices() {
	k, pending := &st.notices, st.writer.pending
	if k.syncing != nil && (len(pending) == 0 || pending[0].since > k.syncAt) {
		k.synced, k.syncing = k.syncing, nil
		st.oweEveryone()
	}
	if !k.changed || k.syncing != nil {
		return
	}
	if due := k.syncAt + st.timing.tick; st.now < due {
		st.out.wake(due)
		return
	}
	k.changed, k.syncing, k.syncAt = false, k.heard, st.now
	st.write(Write{Sync: true})
}

// noticeIsKept is the first rule.
func (st *seating) noticeIsKept() bool {
	g := &st.giving
	if st.notices.synced[st.peers.party] != g.notice {
		return false
	}
	keeps := func(p *peer) bool { return p != nil && notice(p.status.GetNoticeKept()) == g.notice }
	keepers := map[string]int{}
	for _, p := range st.peers.list {
		if keeps(p) && st.alive(p) {
			keepers[p.party]++
		}
	}
	rivals := 0
	for _, seat := range st.view.Seats.Current {
		holder := st.peers.byName[seat.Node]
		switch {
		case seat.Party == st.peers.party:
		case keepers[seat.Party] >= fewestKeepers, keeps(st.voter(seat)), keeps(holder) && st.alive(holder):
			rivals++
		}
	}
	return g.waived || keepers[st.peers.party] >= fewestKeepers || rivals >= ledger.Majority(len(st.view.Seats.Current))
}

// endNotice is the fourth rule. The seat answers for its earlier holders too, so its move must be certified.
func (st *seating) endNotice() {
	g, own := &st.giving, st.notices.heard[st.peers.party]
	switch {
	case g.state != noticeUnused || !own.stands():
	case !st.counts() || st.seatsMoving() || !st.givesNotices(st.peers.party):
	case st.certified < max(g.through.Index, own.index(), st.view.Seats.At, 1):
	case st.catchUp.certifiedReign(st.certified).term < g.through.Term:
	default:
		st.keepNotice(st.peers.party, own.ended())
	}
}

func (st *seating) beatNotice() {
	g := &st.giving
	if len(st.mirrors(true)) >= fewestKeepers || st.member == 0 {
		g.mirroredAt = max(g.mirroredAt, st.now)
	}
	switch {
	case !st.usesNotices() || st.member == 0:
	case st.now-g.mirroredAt > st.timing.timeout: // Not sooner, since a power cut takes nodes one by one.
		st.needNotice()
	case !st.election.led() && !st.termIsNear(st.term+ledger.TermStep):
		st.needNotice()
	case st.certified < st.commit || !st.commits.certifies():
	case st.now-g.usedAt > st.timing.timeout:
		g.waived = false
		if g.state != noticeUnused {
			st.dropNotice()
			st.write(Write{})
		}
	}
}

// mirrors names the siblings that could keep a notice, or those that are silent or have a hung disk.
func (st *seating) mirrors(able bool) (names []string) {
	for _, p := range st.peers.list {
		writes := st.alive(p) && p.status.GetWriteMicros() < uint64(time.Second.Microseconds())
		if p.party == st.peers.party && writes == able {
			names = append(names, p.name)
		}
	}
	return names
}

// awaitedKeepers names the mirrors for whose want this seat holds up a bare majority.
func (st *seating) awaitedKeepers() []string {
	asks := st.usesNotices() && st.giving.state == noticeAsked
	if !asks || st.reads.served() || !st.reads.isHeard() {
		return nil
	}
	return st.mirrors(false)
}

// decided is the second rule. It returns the highest value that a majority has reached, with a
// seat to spare or after notice. said returns the status in which a peer gave its value.
func (st *seating) decided(value func(ledger.Seat) uint64, said func(*peer) *wire.Status) uint64 {
	// span returns the first round after a seat's notice, and the last that its value is later than.
	span := func(seat ledger.Seat) (from, to uint64) {
		p, own := st.peers.byName[seat.Node], seat.Node == st.Notary.Node
		switch {
		case own && !st.givesNotices(seat.Party):
			return 0, math.MaxUint64
		case own && st.giving.state == noticeGiven:
			return st.giving.round, math.MaxUint64
		case p == nil:
			return math.MaxUint64, 0
		}
		s := said(p)
		to = one(st.reads.valid(s.GetEcho())) * s.GetEcho()
		switch {
		case !st.givesNotices(seat.Party), p.speaks >= 5: // One that has passed the gate gives no more.
			return 0, to
		case s.GetNoticeGiven() && notice(s.Notice) == p.given.notice:
			return p.given.round, to
		}
		return math.MaxUint64, 0
	}
	seats := st.view.Seats
	most, decided := reached(seats, ledger.Majority, value), reached(seats, unnoticed, value)
	for _, latest := range seats.All() {
		round, _ := span(latest)
		if decided >= most || round == math.MaxUint64 {
			continue
		}
		decided = max(decided, reached(seats, ledger.Majority, func(seat ledger.Seat) uint64 {
			from, to := span(seat)
			return one(from <= round && round <= to) * value(seat)
		}))
	}
	return decided
}

// noticed returns how much of what a bare majority holds may be committed. A peer that has committed an entry has seen the notices.
func (cm *commitRule) noticed(held uint64) uint64 {
	if !cm.seating.usesNotices() || held <= cm.commit || held <= reached(cm.view.Seats, unnoticed, cm.acknowledgedAt) {
		return held
	}
	cm.seating.needNotice()
	decided := cm.seating.decided(cm.acknowledgedAt, func(p *peer) *wire.Status { return p.acking })
	for _, p := range cm.peers.list {
		if decided < held {
			decided = max(decided, p.word.within(&cm.log).Index)
		}
	}
	return min(held, decided)
}

// termIsNear is the third rule. This seat counts as having reached the term, since it does so before it promises.
func (st *seating) termIsNear(term uint64) bool {
	if !st.usesNotices() || len(st.view.Seats.Current) < fewestToGoWithout || term <= st.committed().Term+maxPromiseLead {
		return true
	}
	return term <= maxPromiseLead+st.decided(func(seat ledger.Seat) uint64 {
		if seat.Node == st.Notary.Node {
			return term
		}
		if p := st.peers.byName[seat.Node]; p != nil && st.alive(p) {
			return min(term, p.status.GetTerm())
		}
		return 0
	}, func(p *peer) *wire.Status { return p.status })
}

// lastRoster returns the newest version that this node knows, plus one if an unapplied entry may change it.
func (st *seating) lastRoster() uint64 {
	return st.known.Version + one(st.commits.nextRoster(st.log.last().Index) != 0)
}

// noticesHeard returns each party's last notice that this node, or any that has answered its recovery, knows of.
func (st *seating) noticesHeard() map[string]notice {
	heard := maps.Clone(st.notices.heard)
	for _, p := range st.peers.list {
		if st.answered(p.name) == nil {
			continue
		}
		for _, n := range p.status.Notices[:min(len(p.status.Notices), len(st.known.Parties))] {
			heard[n.GetParty()] = max(heard[n.GetParty()], notice(n.GetNotice()))
		}
	}
	return heard
}

// recoverNotices has a seat that ends its recovery keep the notices that it may have kept before. No
// index that a liar names outlasts the first new entry, and any notice that has ended lies within the floor.
func (st *seating) recoverNotices(floor ledger.Point) {
	heard := st.noticesHeard()
	for _, party := range st.known.Parties {
		if n := heard[party.ID]; n.stands() {
			st.keepNotice(party.ID, min(n, noticeAfter(floor.Index)))
		}
	}
}

func (st *seating) describeToRecovery(s *wire.Status) {
	if st.usesNotices() {
		s.Notices, s.Roster = st.notices.stored, st.lastRoster()
	}
}
