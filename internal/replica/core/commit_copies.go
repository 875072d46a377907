package core

// This file is the commit rule for a log with one seat, which must survive the loss of its disk.

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/wire"
)

// copies keeps a log with one seat on two disks. There a commit means only that
// the seat has synced the entry, so:
//
//   - each node vouches only for what it has synced, and syncs all that it takes;
//   - each applies only what it has synced and another node has too, and so
//     shows and answers nothing else;
//   - a node learns of its own retirement only once a node that stays has synced that;
//   - a seat that cannot prove its disk hears from every node (seat_recover.go).
type copies struct {
	// required is set, and stored, once a second node keeps up. A first mirror
	// that never starts must not stop the log, through which it would be retired.
	required bool
	released uint64 // the last entry handed to the machine
}

// sole reports whether there is one seat, or was until a move that is under way.
func (cm *commitRule) sole() bool {
	return len(cm.view.Seats.Current) == 1 || len(cm.view.Seats.Outgoing) == 1
}

func (cm *commitRule) copying() bool { return cm.copies.required && cm.sole() }

func (cm *commitRule) synced() uint64 { return min(cm.commit, cm.writer.held.Index) }

// storedCommit returns how much of the log on its disk a starting node takes as committed.
// Earlier releases stored as committed what the only seat alone held. An unproved disk may be an
// old copy that ends in such entries, which have since been replaced. So a node that may have been
// the only seat keeps just what two seats surely held, and learns the rest again.
func (cm *commitRule) storedCommit(stored *wire.State) uint64 {
	commit := min(stored.Commit, cm.log.last().Index)
	mayHaveBeenSole := cm.copies.required && (cm.sole() || cm.log.lastSeatChange() != 0)
	if !mayHaveBeenSole || cm.member != 0 || !slices.Contains(cm.seating.seatNodes(), cm.Notary.Node) {
		return commit
	}
	end := cm.lastEndOfMove(commit)
	if end == 0 && cm.view.Seats.OfNode(cm.Notary.Node).Member == 0 {
		return commit // It was still joining, so it has stored only what a mirror may, and may have the last copy of that.
	}
	return end
}

// lastEndOfMove returns the last entry up to an index that ends a move, which takes two seats, or zero.
func (cm *commitRule) lastEndOfMove(through uint64) (end uint64) {
	for _, index := range cm.log.seatsAt {
		if index <= through && len(cm.log.at(index).Data) == 0 {
			end = index
		}
	}
	return end
}

// release hands committed entries to the machine.
func (cm *commitRule) release() {
	through := cm.commit
	if cm.copying() {
		through = cm.lastEndOfMove(cm.commit)
		for _, p := range cm.peers.list {
			through = max(through, min(p.commit.Index, cm.synced()))
		}
	}
	if k := &cm.copies; through > k.released && !cm.catchUp.fetching {
		for _, e := range cm.log.between(k.released, through) {
			e.ReleasedAt, cm.out.Apply = cm.now, append(cm.out.Apply, e)
		}
		k.released = through
	}
}

func (cm *commitRule) advanceCopies() {
	defer cm.release()
	if !cm.sole() {
		return
	}
	k, f := &cm.copies, &cm.catchUp
	k.required = len(cm.peers.list) > 0 && (k.required || slices.ContainsFunc(cm.peers.list, func(p *peer) bool {
		return p.status.GetSole() && p.status.Commit.GetIndex() >= cm.log.base.Index
	}))
	// What a source's last start fed may be lost there, and must not arrive after this node has said what it holds.
	if f.source != nil && !f.fetching && f.source.status.GetBoot() != f.sourceBoot {
		cm.catchUp.follow(f.source)
	}
	cm.catchUp.confirm()
	if cm.synced() < cm.commit && len(cm.writer.pending) == 0 {
		cm.write(Write{Sync: true})
	}
	for _, p := range cm.peers.list {
		if told := cm.syncedFor(p); told != p.toldSynced && (p.feed.epoch != 0 || p == f.source) {
			p.toldSynced = told
			p.owe(atOnce)
		}
	}
}

// syncedFor returns how much a peer is told is synced, and so how much it may copy.
//
// The seat retires one mirror, while the other is cut off. If the first took that entry, the seat would apply it, and
// have the only listed copy of the log. So the seat holds it back until the other has it, as it must for any later entry.
func (cm *commitRule) syncedFor(p *peer) uint64 {
	replays := cm.known.Version > cm.view.Roster.Version
	if cm.member == 0 || replays {
		return cm.synced()
	}
	d := cm.nextDeparture(cm.synced())
	stays := func(q *peer) bool { return !slices.Contains(d.nodes, q.name) }
	copied := slices.ContainsFunc(cm.peers.list, func(q *peer) bool { return stays(q) && q.commit.Index >= d.Index })
	switch {
	case d.Index == 0:
		return cm.synced()
	case stays(p) || copied || !slices.ContainsFunc(cm.peers.list, stays):
		return d.Index // Whom a later entry retires is known only once this one is applied.
	}
	return d.Index - 1
}

// awaitsCopy reports whether entries wait for a second disk, and no node that may copy them is heard.
func (cm *commitRule) awaitsCopy() bool {
	copies := func(p *peer) bool {
		return cm.alive(p) && !slices.Contains(cm.nextDeparture(cm.commit).nodes, p.name)
	}
	return cm.copying() && cm.copies.released < cm.commit && !slices.ContainsFunc(cm.peers.list, copies)
}
