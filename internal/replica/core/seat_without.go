package core

// This file lets a recovery go without seats that are silent, if they cannot be hiding a decision.
//
// A decision is hidden if each seat that made it is silent or has an old disk. The budget allows a minority of
// parties to be harmed, by an old disk at the seat or at two mirrors, and only two of them at two mirrors.
// So the recovery counts the seats that could be hiding something:
//
//   - Fewer than a majority have decided nothing.
//   - More than a bare majority may have decided anything, so it waits.
//   - A bare majority has decided nothing unless each of them gave notice (seat_notice.go). The
//     recovery goes on if it is sure to have heard of one such notice, and has not.
//
// Any change of seats or roster that it has missed would be a hidden decision too. So it counts by the latest that
// any node knows of, and waits if it does not have those, or if they are still changing. A party
// with any node silent counts as silent, since that node may have had its seat since, or kept a notice.

import (
	"maps"
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// mostLosingMirrors is how many parties may have old disks at two mirrors.
const mostLosingMirrors = 2

// A testimony is what the nodes of one party can tell a recovery.
type testimony struct {
	silent bool // some node does not answer
	sound  bool // every node answers, none may have forgotten anything, and its seat votes
	// noNotice says that all its mirrors answer, and that its last notice that anyone knows of has ended.
	noNotice bool
	// soundMirrors says that none of them may have forgotten anything. A rival's nodes do not tell that apart from sound.
	soundMirrors bool
}

// nothingIsHidden reports whether the nodes that have answered a recovery know of every decision.
func (st *seating) nothingIsHidden(silent []string) bool {
	if !st.knowsLatestSeats(silent) {
		return false
	}
	var absent, unproved, noNotice int
	var absentGaveNone, surelyGaveNone bool
	notices := st.noticesHeard()
	for _, seat := range st.view.Seats.Current {
		t := st.testimonyOf(seat, silent, notices[seat.Party])
		switch {
		case t.silent && seat.Party == st.peers.party: // A farewell could outlive the recovery.
			return false
		case t.silent:
			absent, absentGaveNone = absent+1, t.noNotice
		case t.sound:
			continue
		default:
			unproved++
		}
		noNotice += int(one(t.noNotice))
		surelyGaveNone = surelyGaveNone || t.noNotice && t.soundMirrors
	}
	n := len(st.view.Seats.Current)
	hiding := absent + min(unproved, (n-1)/2)
	switch {
	case absent+2 >= ledger.Certifying(n): // With a liar and one old disk, they could hide a certified entry.
		return false
	case hiding < ledger.Majority(n):
		return true
	case hiding >= unnoticed(n):
		return false
	case absent == 1 && absentGaveNone: // The other seats of that majority use up the budget, so no keeper has forgotten.
		return true
	}
	// Only if all the other parties are sound would a notice that they kept be heard of.
	return hiding == absent+unproved && (surelyGaveNone || noNotice > mostLosingMirrors)
}

// What a recovery that waits for silent nodes may add to its status.
const (
	WaitsForAChange = ", and the seats or the charter were changing"
	WaitsForANotice = ", and a silent seat may have counted toward a bare majority"
)

// whyNotWithout returns one of those, or "".
func (st *seating) whyNotWithout() string {
	if st.Notary.Trusted || len(st.view.Seats.Current) < fewestToGoWithout || st.commit == 0 {
		return ""
	}
	silent := slices.DeleteFunc(slices.Clone(st.recovery.asking), func(name string) bool { return st.answered(name) != nil })
	if !st.knowsLatestSeats(silent) {
		return WaitsForAChange
	}
	notices := st.noticesHeard()
	for _, name := range silent {
		if party := st.view.Seats.OfNode(name).Party; party != "" && notices[party].stands() {
			return WaitsForANotice
		}
	}
	return ""
}

func (st *seating) testimonyOf(seat ledger.Seat, silent []string, last notice) testimony {
	holder := st.voter(seat)
	t := testimony{
		sound:    holder != nil && holder.status.Member == seat.Member && ledger.MadeBy(seat.Member, holder.held.Index),
		noNotice: st.givesNotices(seat.Party) && !last.stands(), soundMirrors: true,
	}
	for _, p := range st.peers.list {
		mirror := p.name != seat.Node
		switch {
		case p.party != seat.Party:
		case slices.Contains(silent, p.name):
			t.silent, t.sound, t.noNotice = true, false, t.noNotice && !mirror
		case p.status.Forgetful:
			t.sound, t.soundMirrors = false, t.soundMirrors && !mirror
		}
	}
	return t
}

// knowsLatestSeats reports whether this node's seats and roster are at rest, match each other, and are the latest of any node that has answered.
func (st *seating) knowsLatestSeats(silent []string) bool {
	seats, roster := st.view.Seats, st.view.Roster
	switch {
	case st.Notary.Trusted || st.commit == 0:
		return false
	case st.seatsMoving() || st.lastRoster() != roster.Version:
		return false
	case slices.ContainsFunc(seats.Current, func(seat ledger.Seat) bool { return seat.Node != "" && !st.listed(seat.Node) }):
		return false
	}
	return !slices.ContainsFunc(st.recovery.asking, func(name string) bool {
		p := st.peers.byName[name]
		if slices.Contains(silent, name) {
			return p == nil || st.usurps(p, func(s ledger.Seat) bool { return s.Node == name })
		}
		return p.status.SeatsAt > seats.At || p.status.Roster > roster.Version
	})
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
	if !st.Notary.Trusted {
		s.Notices, s.Roster = st.notices.stored, st.lastRoster()
	}
}
