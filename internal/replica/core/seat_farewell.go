package core

// This file lets siblings vouch for a seat that stopped cleanly, and so carries it over a reboot.
//
// A stopping seat hands over to a sibling if the other seats can commit that (seat_leave.go). If
// they are too few, it stops voting, syncs a random note as its last word, and tells the note
// to its siblings. A disk that holds the note holds all that the seat had promised by then.
//
// Invariants:
//
//   - A sibling keeps a note only in memory, and shows it only to the next start that it meets.
//   - A rebooted seat votes on its note only if every sibling shows it, under the same roster.
//     That roster was saved before the note was left, so saving a newer one voids the note.
//   - Any other start that may follow a farewell meets a sibling before it answers for the
//     old id: by its mark, by a claim on its own seat, or by a recovery. So a copy of the disk
//     cannot use the note once the seat has promised more. TrustDisk does not lift that.
//   - A node with a note may vote under its old id again, so it leaves a forked term as a seat does.
//
// model/farewell.pml checks the rule.

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// farewell is the stopping seat's side.
type farewell struct {
	note   *wire.Farewell // nil once the node votes again
	said   bool           // by this start, which therefore votes no more
	proved bool           // the mark shows that the disk has not gone back
}

// keeping is a sibling's side.
type keeping struct {
	note, shown uint64 // what the peer's present start has said, and what the one before it said
	since       uint64 // the newest round when that start was met; older statuses may be an earlier start's
}

// fewestKeepers is not one, or the seat could never return while that one is down.
const fewestKeepers = 2

// keepers returns the siblings that would keep this node's note: none while its roster is not yet saved.
func (st *seating) keepers() []*peer {
	siblings := slices.DeleteFunc(slices.Clone(st.peers.list), func(p *peer) bool { return p.party != st.peers.party })
	if len(siblings) < fewestKeepers || st.Notary.Trusted || st.known.Version != st.saved().Version {
		return nil
	}
	return siblings
}

func (st *seating) hasMet(p *peer) bool { return st.reads.valid(p.status.GetEcho()) }

func (st *seating) saved() *ledger.Roster { return cmp.Or(st.Saved, st.view.Roster) }

// notesAreSpent reports whether no later start can use a note from before this one. It goes by
// the saved roster, since the next start may not know of any newer one.
func (st *seating) notesAreSpent() bool {
	party, _ := st.saved().Find(st.Notary.Node)
	if st.Notary.Trusted || party == nil || len(party.Nodes) <= fewestKeepers {
		return true
	}
	return slices.ContainsFunc(party.Nodes, func(n ledger.Node) bool {
		_, key := st.known.Find(n.Name)
		p := st.peers.byName[n.Name]
		return p != nil && p.party == party.ID && key.Equal(n.Key) && st.hasMet(p)
	})
}

// awaitsSibling reports whether this node must meet a sibling before it answers for its old
// id. An administrator's word that the disk is whole is enough only if that shows no note.
func (st *seating) awaitsSibling() bool {
	return !st.notesAreSpent() && (!st.TrustDisk || st.farewell.note != nil)
}

// keepsID reports whether this node has a member id, or may get its old one back by its note.
func (st *seating) keepsID() bool { return st.member != 0 || st.farewell.note != nil }

func (st *seating) sayFarewell() {
	goes := func(p *peer) bool { return !st.alive(p) || p.status.GetLeaving() }
	othersGoOn := st.quorum(ledger.Majority, 0, func(p *peer) uint64 { return one(!goes(p)) }) == 1
	keepers := st.keepers()
	if !st.leaving || !st.counts() || st.halted() || othersGoOn || keepers == nil || slices.ContainsFunc(keepers, goes) {
		return
	}
	st.Logger.Info("leaving a note with the siblings, to vote again after a reboot")
	st.farewell = farewell{said: true, proved: true, note: &wire.Farewell{
		Note: st.Rand.Uint64() | 1, Member: st.member, Last: st.log.last().Wire(), Roster: st.known.Version,
	}}
	st.claim.nonce = st.newNonce() // A claim that is under way must not make it vote again.
	st.becomeMember(0, st.vote, ledger.Point{})
}

func (st *seating) farewellIsKept() bool {
	lacks := func(p *peer) bool { return p.status.GetKeeps() != st.farewell.note.Note }
	return !st.farewell.said || len(st.writer.pending) == 0 && !slices.ContainsFunc(st.keepers(), lacks)
}

// loadFarewell holds back the stored member id of a seat that said farewell.
func (st *seating) loadFarewell(stored *wire.State) {
	if stored.Farewell != nil {
		st.farewell, st.member = farewell{note: stored.Farewell, proved: stored.Member != 0}, 0
		st.recovery.gaveUp = max(st.recovery.gaveUp, stored.Farewell.Last.GetTerm()) // in case its log has been cut back since
	}
}

func (st *seating) storeFarewell(s *wire.State) {
	s.Farewell = st.farewell.note
	if st.farewell.proved {
		s.Member = s.Farewell.Member
	}
}

func (st *seating) describeFarewell(p *peer, s *wire.Status) {
	s.Keeps, s.Vouches = p.keeping.note, p.keeping.shown
	if st.farewell.said && p.party == st.peers.party {
		s.Farewell = st.farewell.note.Note
	}
}

// keepNote takes a sibling's status.
func (st *seating) keepNote(p *peer, old *wire.Status) {
	s, k := p.status, &p.keeping
	if s.Boot != old.GetBoot() {
		*k = keeping{shown: k.note, since: st.reads.round}
	}
	if s.Farewell != k.note && st.reads.valid(s.Echo) && s.Echo > k.since {
		k.note = s.Farewell
		p.owe(atOnce)
	}
}

func (st *seating) beatFarewell() {
	f := &st.farewell
	if f.note == nil || f.said || st.catchUp.fetching || st.awaitsSibling() {
		return
	}
	doubts := func(p *peer) bool { return !st.hasMet(p) || p.status.Vouches != f.note.Note }
	vouched := f.note.Roster == st.known.Version && st.keepers() != nil && !slices.ContainsFunc(st.keepers(), doubts)
	if f.proved || vouched {
		st.Logger.Info("the disk is as it was at a clean stop; voting again", "member", f.note.Member)
		st.recovery.restart()
		st.becomeMember(f.note.Member, f.note.Member, ledger.PointOf(f.note.Last))
	}
}
