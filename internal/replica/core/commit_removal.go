package core

// This file keeps a timeout or a crash from costing a pool its tier for good (commit_forfeit.go).
//
// A, B and C remove C, and only all three can certify that. Once A has applied the removal it no longer hears C.
//
//   - C's disk may be slow. So A and B do not excuse C as they would for another entry. They wait
//     for as long as they hear it, up to longestRemoval, which keeps C from blocking its own removal.
//   - A may miss C's acknowledgement, as when it crashes just then. B has seen it, but B's word is
//     not enough. So each seat signs that acknowledgement, and B passes the signatures on.
//
// A seat signs only while the seats are certified and at rest, and it doubts none. Enough
// signatures are then just what a node would have counted for itself (commit_certify.go).

import (
	"maps"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// longestRemoval allows for three syncs of a disk that is just short of hung.
const longestRemoval = 10 * time.Second

// removalRest is the least time between two waits for the removal of the same parties.
const removalRest = 10 * time.Minute

type removals struct {
	// pending is the last change of the roster that only a bare majority held.
	pending   ledger.Point
	leavers   []string      // those of the last removal that was waited for
	pendingAt time.Duration // when that wait began
	forfeits  bool          // it would forfeit the tier

	own   *wire.Acknowledgement            // this seat's last
	words map[string]*wire.Acknowledgement // each party's last, not yet checked
	// proof has the signatures that certify the last removal, or is nil.
	proof *wire.Acknowledgement
	// sharedAt is where the log ended when every seat was first found to call that certified, or zero.
	sharedAt uint64
}

// awaitedRemoval returns the entry, up to an index, before which a bare majority must stop for now, or zero.
func (cm *commitRule) awaitedRemoval(held uint64) uint64 {
	r, index := &cm.removals, cm.nextRoster(held)
	if index <= cm.commit || cm.Removes == nil || cm.forfeited() {
		return 0
	}
	if !cm.mayYetCertify(index) {
		return 0
	}
	if e := cm.log.at(index); e.Point != r.pending {
		leavers := cm.removedBy(e)
		r.pending, r.forfeits = e.Point, cm.needsLeavers(leavers)
		// A signed removal that was refused can be sent again and again, and must not hold up the log each time.
		repeats := slices.Equal(leavers, r.leavers) && cm.now-r.pendingAt < removalRest
		if r.forfeits && !repeats {
			r.leavers, r.pendingAt = leavers, cm.now
		}
	}
	if !r.forfeits || cm.now-r.pendingAt > longestRemoval {
		return 0
	}
	return index
}

// mayYetCertify reports whether enough seats are heard to certify an entry, and some of those have yet to acknowledge it.
func (cm *commitRule) mayYetCertify(index uint64) bool {
	heard := func(p *peer) uint64 { return one(cm.now-p.spokeAt < unavailableAfter) }
	late := func(seat ledger.Seat) bool { return cm.valueAt(seat, 1, heard) == 1 && cm.acknowledgedAt(seat) < index }
	return cm.quorum(ledger.Certifying, 1, heard) == 1 && slices.ContainsFunc(cm.view.Seats.All(), late)
}

// awaitsRemoval reports whether commits stand still for that reason, which is no fault of the leader's.
func (cm *commitRule) awaitsRemoval() bool { return cm.awaitedRemoval(cm.heldByMajority()) != 0 }

// removedBy returns the parties that the next change of the roster takes out.
func (cm *commitRule) removedBy(e *ledger.Entry) []string {
	var payload wire.Payload
	if payload.UnmarshalVT(e.Data) != nil {
		return nil
	}
	return cm.Removes(payload.Batch.GetCommands())
}

// signChange signs for the next change of the roster, once this seat has acknowledged that.
func (cm *commitRule) signChange() {
	seats := cm.view.Seats
	switch {
	case cm.Notary.Trusted || cm.view.PoolVersion < 5 || !cm.counts():
		return
	case cm.certified < seats.At || len(seats.Outgoing) > 0: // Some seat may not be settled.
		return
	case cm.forfeited() || len(cm.settling.doubts) > 0:
		return
	}
	index := cm.nextRoster(min(cm.ownAcknowledgement(), cm.decidable()))
	if index == 0 {
		return
	}
	change := cm.log.at(index).Point
	held := change
	for held.Term < cm.term {
		held = cm.log.at(held.Index + 1).Point
	}
	r := &cm.removals
	if ledger.PointOf(r.own.GetChange()) != change || ledger.PointOf(r.own.GetHeld()) != held {
		r.own = &wire.Acknowledgement{Change: change.Wire(), Held: held.Wire(), Seats: uint64(len(seats.Current))}
		r.own.Signatures = []*wire.Signature{cm.Notary.Sign(cm.Notary.Acknowledgement(r.own))}
		r.words[cm.peers.party] = r.own
	}
}

func (cm *commitRule) describeRemoval(p *peer, s *wire.Status) {
	r := &cm.removals
	if p.status.GetMember() != 0 && p.commit.Index < r.own.GetChange().GetIndex() {
		s.HoldsChange = r.own
	}
	if p.status.GetForfeitedAt() == r.proof.GetChange().GetIndex() {
		s.RemovalProof = r.proof
	}
}

// onRemovalStatus takes a peer's signed word, and any proof that ends this node's forfeit.
func (cm *commitRule) onRemovalStatus(p *peer) {
	if word := p.status.HoldsChange; len(word.GetSignatures()) == 1 {
		cm.removals.words[p.party] = word
	}
	proof := p.status.RemovalProof
	if proof == nil || !cm.forfeited() || cm.catchUp.fetching {
		return
	}
	change := ledger.PointOf(proof.Change)
	committed := change.Index <= cm.commit && cm.log.has(change)
	if committed && cm.every(&p.limits.removalProofAt, cm.timing.timeout) && cm.keepProof(proof) {
		cm.Logger.Info("the earlier seats did certify the removal, so answers say certified again", "entry", change.Index)
		cm.certifyTo(change.Index)
		cm.write(Write{Sync: true})
	}
}

// gatherProof runs when a removal has been applied, and keeps the seats' words if they are enough.
func (cm *commitRule) gatherProof() {
	words := cm.removals.words
	parties := slices.Sorted(maps.Keys(words))
	for _, party := range parties {
		word := words[party]
		if ledger.PointOf(word.Change) != cm.view.Applied {
			continue
		}
		proof := &wire.Acknowledgement{Change: word.Change, Held: word.Held, Seats: word.Seats}
		for _, other := range parties {
			if cm.Notary.Acknowledgement(words[other]) == cm.Notary.Acknowledgement(word) {
				proof.Signatures = append(proof.Signatures, words[other].Signatures...)
			}
		}
		if cm.keepProof(proof) {
			return
		}
	}
}

// keepProof reports whether enough seats have signed, by the keys from before the last removal, and if so keeps those signatures.
func (cm *commitRule) keepProof(offered *wire.Acknowledgement) bool {
	roster := cm.rosterBeforeRemoval()
	if roster == nil || offered.Seats > maxSeatNodes {
		return false
	}
	proof := &wire.Acknowledgement{Change: ledger.PointOf(offered.Change).Wire(), Held: ledger.PointOf(offered.Held).Wire(), Seats: offered.Seats}
	statement, signers := cm.Notary.Acknowledgement(proof), map[string]bool{}
	for _, sig := range offered.Signatures[:min(len(offered.Signatures), len(roster.Parties))] {
		if party := cm.Notary.Signer(roster, statement, sig.GetNode(), sig.GetSignature()); party != "" && !signers[party] {
			signers[party] = true
			proof.Signatures = append(proof.Signatures, &wire.Signature{Node: sig.Node, Signature: sig.Signature})
		}
	}
	// Of two signers one is honest, so the number of seats is true.
	if len(signers) < max(2, ledger.Certifying(int(proof.Seats))) {
		return false
	}
	cm.removals.proof, cm.removals.sharedAt = proof, 0
	return true
}

// rosterBeforeRemoval returns the newest roster with a party that the applied one lacks, or nil.
func (cm *commitRule) rosterBeforeRemoval() *ledger.Roster {
	for _, roster := range slices.Backward(cm.view.Former) {
		if slices.ContainsFunc(roster.Parties, func(p ledger.Party) bool { return !cm.view.Roster.Has(p.ID) }) {
			return roster
		}
	}
	return nil
}

// beatProof drops the proof once every seat has called the removal certified, and has synced a write since.
func (cm *commitRule) beatProof() {
	r, all := &cm.removals, func(n int) int { return n }
	switch {
	case r.proof == nil:
	case cm.quorum(all, cm.certified, func(p *peer) uint64 { return p.status.Certified }) < r.proof.Change.GetIndex():
		r.sharedAt = 0
	case r.sharedAt == 0:
		r.sharedAt = cm.quorum(func(int) int { return 1 }, cm.log.last().Index, func(p *peer) uint64 { return p.held.Index })
	case cm.quorum(all, cm.writer.held.Index, func(p *peer) uint64 { return p.held.Index }) > r.sharedAt:
		r.proof = nil
	}
}
