package core

// This file lets siblings vouch for a seat that stopped cleanly, and so carries it over a reboot.
//
// A stopping seat hands over to a sibling if the other seats can commit that (leave.go). If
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

// farewell is the seat's side.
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
func (c *Core) keepers() []*peer {
	siblings := slices.DeleteFunc(slices.Clone(c.peers.list), func(p *peer) bool { return p.party != c.peers.party })
	if len(siblings) < fewestKeepers || c.Notary.Trusted || c.known.Version != c.saved().Version {
		return nil
	}
	return siblings
}

func (c *Core) hasMet(p *peer) bool { return c.reads.valid(p.status.GetEcho()) }

// SetSaved replaces Config.Saved.
func (c *Core) SetSaved(r *ledger.Roster) { c.Saved = r }

func (c *Core) saved() *ledger.Roster { return cmp.Or(c.Saved, c.view.Roster) }

// notesAreSpent reports whether no later start can use a note from before this one. It goes by
// the saved roster, since the next start may not know of any newer one.
func (c *Core) notesAreSpent() bool {
	party, _ := c.saved().Find(c.Notary.Node)
	if c.Notary.Trusted || party == nil || len(party.Nodes) <= fewestKeepers {
		return true
	}
	return slices.ContainsFunc(party.Nodes, func(n ledger.Node) bool {
		_, key := c.known.Find(n.Name)
		p := c.peers.byName[n.Name]
		return p != nil && p.party == party.ID && key.Equal(n.Key) && c.hasMet(p)
	})
}

// awaitsSibling reports whether this node must meet a sibling before it answers for its old
// id. An administrator's word that the disk is whole is enough only if that shows no note.
func (c *Core) awaitsSibling() bool {
	return !c.notesAreSpent() && (!c.TrustDisk || c.farewell.note != nil)
}

// keepsID reports whether this node has a member id, or may get its old one back by its note.
func (c *Core) keepsID() bool { return c.member != 0 || c.farewell.note != nil }

// SayFarewell ends the voting of a node that is leaving, if it still has a seat
// without which the pool stops, and its siblings stay to vouch for it.
func (c *Core) SayFarewell() {
	goes := func(p *peer) bool { return !c.alive(p) || p.status.GetLeaving() }
	othersGoOn := c.quorum(ledger.Majority, 0, func(p *peer) uint64 { return one(!goes(p)) }) == 1
	keepers := c.keepers()
	if !c.leaving || !c.counts() || c.halted() || othersGoOn || keepers == nil || slices.ContainsFunc(keepers, goes) {
		return
	}
	c.Logger.Info("leaving a note with the siblings, to vote again after a reboot")
	c.farewell = farewell{said: true, proved: true, note: &wire.Farewell{
		Note: c.Rand.Uint64() | 1, Member: c.member, Last: c.log.last().Wire(), Roster: c.known.Version,
	}}
	c.seat.nonce = c.Rand.Uint64() | 1 // A claim that is under way must not make it vote again.
	c.becomeMember(0, c.vote, ledger.Point{})
}

// FarewellIsKept reports whether any farewell is on the disk and with every sibling.
func (c *Core) FarewellIsKept() bool {
	lacks := func(p *peer) bool { return p.status.GetKeeps() != c.farewell.note.Note }
	return !c.farewell.said || len(c.writer.pending) == 0 && !slices.ContainsFunc(c.keepers(), lacks)
}

// loadFarewell holds back the stored member id of a seat that said farewell.
func (c *Core) loadFarewell(stored *wire.State) {
	if stored.Farewell != nil {
		c.farewell, c.member = farewell{note: stored.Farewell, proved: stored.Member != 0}, 0
		c.recovery.gaveUp = max(c.recovery.gaveUp, stored.Farewell.Last.GetTerm()) // in case its log has been cut back since
	}
}

func (c *Core) storeFarewell(s *wire.State) {
	s.Farewell = c.farewell.note
	if c.farewell.proved {
		s.Member = s.Farewell.Member
	}
}

func (c *Core) describeFarewell(p *peer, s *wire.Status) {
	s.Keeps, s.Vouches = p.keeping.note, p.keeping.shown
	if c.farewell.said && p.party == c.peers.party {
		s.Farewell = c.farewell.note.Note
	}
}

// keepNote takes a sibling's status.
func (c *Core) keepNote(p *peer, old *wire.Status) {
	s, k := p.status, &p.keeping
	if s.Boot != old.GetBoot() {
		*k = keeping{shown: k.note, since: c.reads.round}
	}
	if s.Farewell != k.note && c.reads.valid(s.Echo) && s.Echo > k.since {
		k.note = s.Farewell
		p.owe(atOnce)
	}
}

func (c *Core) beatFarewell() {
	f := &c.farewell
	if f.note == nil || f.said || c.follower.fetching || c.awaitsSibling() {
		return
	}
	doubts := func(p *peer) bool { return !c.hasMet(p) || p.status.Vouches != f.note.Note }
	vouched := f.note.Roster == c.known.Version && c.keepers() != nil && !slices.ContainsFunc(c.keepers(), doubts)
	if f.proved || vouched {
		c.Logger.Info("the disk is as it was at a clean stop; voting again", "member", f.note.Member)
		c.recovery.restart()
		c.becomeMember(f.note.Member, f.note.Member, ledger.PointOf(f.note.Last))
	}
}
