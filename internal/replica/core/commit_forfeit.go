package core

// This file keeps a pool from certifying once a bare majority has removed those that it needed for that.
//
// A liar cuts the four honest providers into pairs, and signs with each pair the removal of the other. Each
// side is then a pool of three, and looks just like one that has lost two providers for good. If three
// could certify, both sides would. So a node that applies such a removal forfeits the tier: it certifies
// nothing, and its seat helps nobody else to, until it learns that the earlier seats certified the removal.
// They do so if they are up (commit_removal.go). If they are gone, only a successor certifies again.
//
// ledger.CertifyTheirRemoval says which removals forfeit, and model/removals checks it for pools of every size.
//
// Invariants:
//
//   - A forfeit outlasts a restart, a rebuild and a lost disk. Only a log that is certified as far as the removal ends it.
//   - A node that skips the removal, by a snapshot, takes the forfeit over from the peers that it believes.
//   - A provider does not certify on once all its rivals have forfeited.

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/ledger"
)

func (cm *commitRule) forfeited() bool { return cm.forfeitedAt > cm.certified }

// noteRemovals runs when an entry has changed the roster, before any count by the new one.
func (cm *commitRule) noteRemovals(old *ledger.Roster) {
	gone := slices.DeleteFunc(slices.Clone(cm.settling.parties), func(party string) bool { return !old.Has(party) || cm.view.Roster.Has(party) })
	if cm.needsLeavers(gone) {
		cm.removals.leavers = nil // It was not refused, so a later removal of the same parties is no repeat.
		cm.unsharedRemoval = cm.view.Applied.Index
		cm.gatherProof()
		cm.forfeit(cm.view.Applied.Index)
	}
}

// needsLeavers reports whether those that stay are too few to certify the removal of some parties.
func (cm *commitRule) needsLeavers(leavers []string) bool {
	parties := cm.settling.parties
	leaves := func(party string) bool { return slices.Contains(leavers, party) }
	staying := slices.DeleteFunc(slices.Clone(parties), func(party string) bool { return leaves(party) || !cm.view.Roster.Has(party) })
	return slices.ContainsFunc(parties, leaves) && !ledger.CertifyTheirRemoval(len(staying), len(parties))
}

// joinForfeit is for the only provider that saw a removal certified. Its word convinces nobody, so the rest have
// forfeited for good. If it certified on, it would count on seats that no longer check elections as it does, and a
// newcomer might hear of the forfeit from one rival alone, and refuse the pool's leaders. So it forfeits what follows.
func (cm *commitRule) joinForfeit() {
	removal := cm.unsharedRemoval
	switch {
	case removal == 0 || cm.forfeited():
		return
	case cm.removals.proof.GetChange().GetIndex() == removal: // It can convince them.
		return
	case cm.view.Applied.Index < cm.commit: // It may have more rivals by now.
		return
	case slices.ContainsFunc(cm.peers.list, func(p *peer) bool { return p.party != cm.peers.party && p.status.GetCertified() >= removal }):
		cm.unsharedRemoval = 0
		return
	}
	rivals := slices.DeleteFunc(slices.Clone(cm.view.Seats.Current), func(seat ledger.Seat) bool {
		return seat.Party == cm.peers.party || !cm.view.Roster.Has(seat.Party)
	})
	mayYetCertify := func(seat ledger.Seat) bool {
		p := cm.peers.byName[seat.Node]
		return p == nil || p.status.GetForfeitedAt() < removal
	}
	if len(rivals) > 0 && !slices.ContainsFunc(rivals, mayYetCertify) {
		cm.forfeit(cm.certified + 1)
	}
}

// learnForfeit takes the word of peers whose commits this log holds.
//
// Just one honest provider may remember a forfeit, while a liar denies it. If newcomers then ignored it, they
// would in time be enough to certify. So until its party has a seat, a node takes any one seat's word. A false
// word ends as soon as two rivals call that entry certified.
func (cm *commitRule) learnForfeit() {
	said := func(p *peer) uint64 {
		removal := p.status.GetForfeitedAt()
		return one(removal <= min(p.word.matched.Index, cm.commit)) * removal
	}
	cm.forfeit(cm.believed(said))
	if cm.view.Seats.OfParty(cm.peers.party).Member == 0 {
		cm.forfeit(cm.quorum(func(int) int { return 1 }, 0, said))
	}
}

func (cm *commitRule) forfeit(removal uint64) {
	if removal > max(cm.forfeitedAt, cm.certified) {
		cm.Logger.Warn("too few providers have certified a removal, so answers say majority until the pool founds a successor", "entry", removal)
		cm.forfeitedAt = removal
		cm.write(Write{Sync: true})
	}
}

// standingForfeit returns the removal to store, and to tell peers of, or zero.
func (cm *commitRule) standingForfeit() uint64 { return one(cm.forfeited()) * cm.forfeitedAt }

// believedCertified is believed, for how far the log is certified. A pool of two takes its one rival's
// word, but not to end a forfeit: that rival may be saying the same to the provider that was removed.
func (cm *commitRule) believedCertified(value func(*peer) uint64) uint64 {
	return cm.believed(func(p *peer) uint64 {
		certified := value(p)
		if cm.forfeited() && p.party != cm.peers.party && cm.catchUp.believes(p) {
			return 0
		}
		return certified
	})
}
