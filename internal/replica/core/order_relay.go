package core

// This file lets seats pass on a batch that the leader keeps leaving out, and depose a leader that censors.

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// watch is a seat's check on the leader, for a batch whose sender says that it
// is being dropped. The seat forwards the batch, and then begins a read round.
// A leader that answers that round has had the batch, so if its log lacks it
// time after time, it is censoring. A leader that is merely slow answers late too.
type watch struct {
	sender      *peer
	data        []byte
	fingerprint uint64
	round       uint64
	since       time.Duration
	strikes     int
	heard       bool // the leader has answered after every try
}

// maxStrikes is how many times a seat hands the leader a batch before it gives up on the leader.
const maxStrikes = 3

// onRelays forwards a node's stalled batches, and watches that one of them lands.
func (od *ordering) onRelays(from *peer, batches [][]byte) {
	in := &od.intake
	for _, data := range batches {
		if string(senderOf(data)) != from.name || !fitBatch(data) || in.hasLanded(data) {
			continue
		}
		// Counting double keeps this within the leader's budget for the same batches.
		if !from.limits.relayed.spend(od.now, 2*len(data)+4<<10) || !od.mayRelay(from.party, data) {
			return
		}
		if od.screen(from.party, from.party, data) == nil {
			continue
		}
		od.toLeader(data, 0)
		watched := slices.ContainsFunc(in.watches, func(w watch) bool { return w.sender.party == from.party })
		// What this seat relays for a sibling joins their provider's own lane, where a leader that counts work may rightly hold it.
		mayBeHeld := od.shares != nil && from.party == od.peers.party
		if !watched && !mayBeHeld && !od.leading() && od.counts() && !od.Notary.Trusted {
			in.watches = append(in.watches, watch{
				sender: from, data: data, fingerprint: fingerprint(data), round: od.reads.wantFresh(), since: od.now, heard: true,
			})
		}
	}
}

// overtaken reports whether the log holds this batch, or a later one of its node's, that the leader may have applied and this seat has not.
func (od *ordering) overtaken(b *wire.Batch) bool {
	return slices.ContainsFunc(od.log.between(od.view.Applied.Index, od.log.last().Index), func(e *ledger.Entry) bool {
		if string(senderOf(e.Data)) != b.Node {
			return false
		}
		logged, _ := od.wouldApply(e.Data)
		return logged.GetSeq() >= b.Seq
	})
}

func (od *ordering) beatWatches() {
	in, leader := &od.intake, od.election.leader
	// The leader rightly ignores a copy of a batch that landed while this node was not looking.
	blind := od.now-in.blindAt < commandLife+od.timing.timeout
	if !od.election.led() || od.leading() || od.backlogged() || od.catchUp.source != nil || blind {
		in.watches = nil
	}
	// So does it ignore a node that has left the roster.
	in.watches = slices.DeleteFunc(in.watches, func(w watch) bool { return od.peers.byName[w.sender.name] != w.sender })
	for i := range in.watches {
		w := &in.watches[i]
		// The leader must have had the batch a while, and this seat all that the leader has.
		answered := leader.status.Echo > w.round && leader.held.Index <= od.log.last().Index
		wait := od.election.patientTimeout()
		if !answered {
			wait *= 3
		}
		if !od.every(&w.since, wait) {
			continue
		}
		w.heard, w.round = w.heard && answered, od.reads.wantFresh()
		w.strikes++
		if w.strikes < maxStrikes {
			od.toLeader(w.data, 0)
			continue
		}
		if b, _ := od.wouldApply(w.data); b == nil || od.overtaken(b) { // A wary leader rightly refuses it.
			in.watches = slices.Delete(in.watches, i, i+1)
			return
		}
		if w.heard { // one that cannot hear this seat is no more use, but is not to blame
			od.alarm(Alarm{Kind: AlarmCensorship, Party: leader.party, Message: leader.name + " kept leaving out batches from " + w.sender.party})
		}
		od.election.distrustLeader()
		in.watches = nil
		return
	}
}
