package core

// This file lets a book go on with any two nodes while the pool is out of reach, or does not certify.
//
// The pool cannot then be relied on to drop a holder. So while all the holders still run, the leader
// logs a notice in the book itself. Each holder has that, and so can tell a recovery not to count on it:
//
//  1. A leader logs that a notice is given only once it has committed the entry that asks for it. With one entry,
//     a deposed leader could hear that a later one had committed that, and count on acknowledgements that are forgotten.
//  2. A majority then commits each entry, up to the one that ends the notice.
//  3. A node that has a notice in any stage is no holder to a recovery, until it has applied the notice's end.
//
// So no node recovers without a sibling while a notice stands, and a mark needs no pool to bear it out.
// A holder that goes together with the pool has no notice, and the book waits (holders_blocked.go).

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// witnessLostFor outlasts an election in the pool, and the moment over which a power cut takes its machines.
const witnessLostFor = 500 * time.Millisecond

func (hd *holders) setWitnessing(is bool) {
	if is {
		hd.witnessLostAt = 0
	} else if hd.witnessLostAt == 0 {
		hd.witnessLostAt = hd.now
	}
}

// beatNotice has a leader give notice, or end it.
func (hd *holders) beatNotice() {
	next := hd.view.Notice
	switch {
	case !hd.Witnessed || !hd.leading():
	case hd.missing() != "": // A notice could not be committed, and after its end no write could.
	case hd.witnessLostAt == 0:
		if hd.knows() {
			next = ledger.NoNotice
		}
	case hd.view.Notice != ledger.NoNotice:
		next = ledger.NoticeGiven
	case hd.now-hd.witnessLostAt >= witnessLostFor && len(hd.view.Seats.Current) == ledger.BookSeats:
		next = ledger.NoticeAsked
	}
	if next != hd.view.Notice && hd.nextStage() == 0 && !slices.ContainsFunc(hd.order.intake.queue, queuesStage) {
		hd.order.appendOwn(next.Entry())
	}
}

// noticeChanged runs when a stage has been applied.
func (hd *holders) noticeChanged() {
	if hd.noticeGiven() {
		hd.Logger.Info("the book's notice is given, so any two nodes commit its writes")
	} else if hd.view.Notice == ledger.NoNotice {
		hd.Logger.Info("the book's notice has ended")
	}
	hd.write(Write{}) // It stores the commit, or a restart would find the stage before.
}

var stages = [][]byte{ledger.NoNotice.Entry(), ledger.NoticeAsked.Entry(), ledger.NoticeGiven.Entry()}

func isStage(data []byte) bool {
	return slices.ContainsFunc(stages, func(stage []byte) bool { return bytes.Equal(data, stage) })
}

func queuesStage(e *raftpb.Entry) bool { return isStage(e.Data) }

// nextStage returns the first unapplied entry that changes the notice, or zero.
func (hd *holders) nextStage() uint64 {
	for _, e := range hd.log.between(hd.view.Applied.Index, hd.log.last().Index) {
		if isStage(e.Data) {
			return e.Index
		}
	}
	return 0
}

func (hd *holders) noticeGiven() bool { return hd.view.Notice == ledger.NoticeGiven }

// noticedThrough is the second rule. It returns the last entry that needs no more than a majority, or zero.
func (hd *holders) noticedThrough() uint64 {
	if !hd.noticeGiven() {
		return 0
	}
	return cmp.Or(hd.nextStage(), hd.log.last().Index)
}

// hasNotice is the third rule.
func (hd *holders) hasNotice() bool { return hd.view.Notice != ledger.NoNotice || hd.nextStage() != 0 }

// noticeStands reports whether this node is a seat that has applied a given notice, and has not helped to end it.
func (hd *holders) noticeStands() bool {
	if !hd.noticeGiven() || !hd.view.Seats.Has(hd.member) {
		return false
	}
	return !hd.log.last().Before(hd.seating.recovery.floor) && hd.nextStage() == 0
}

// noticeProvesDisk reports whether this node cannot have recovered elsewhere behind a sibling's back. It has not since the notice,
// which no majority can have ended without one of the two. Nor has it before that, since the terms show no new era.
func (hd *holders) noticeProvesDisk() bool {
	return hd.noticeStands() && !hd.seatsMoving() && slices.ContainsFunc(hd.view.Seats.Current, func(seat ledger.Seat) bool {
		p := hd.peers.byName[seat.Node]
		if p == nil || !hd.seating.hasMet(p) {
			return false
		}
		return p.status.NoticeStands && max(hd.term, p.status.Term) < hd.back.checkedIn+ledger.EraTerms/2
	})
}
