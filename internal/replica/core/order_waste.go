package core

// This file limits the entries that apply nothing: those that are unsigned, repeated or empty, and checkpoints.
//
// A leader usually logs batches unchecked, so a few such entries do not show that it lies. But every seat
// counts them alike. Once there are many, the leader becomes wary, and checks each batch before it logs
// it, as a seat always does before it relays one. So under an honest leader the waste ends, whoever sent it. If it
// goes on, each seat complains of the leader (election_slow.go).
//
// Invariant: a seat accuses no leader of leaving out a batch that a wary leader would refuse.

import (
	"time"

	"github.com/airpact/airpact/internal/replica/wire"
)

const (
	// An entry that applies nothing adds this much to a debt, which time repays. That allows 100 or 1 MB a second.
	wastedEntry, wastedByte = 10 * time.Millisecond, time.Microsecond
	// A debt above muchWaste makes a node wary for waryFor. It never exceeds mostWaste.
	muchWaste, mostWaste, waryFor = 500 * time.Millisecond, 2 * time.Second, time.Minute
	// toleratedWaste is how long the debt may be above muchWaste under one leader, of which a part in forgivenParts of
	// the time between is forgiven. An honest leader takes mostWaste and a round trip to end it, once in waryFor.
	toleratedWaste, forgivenParts = 4 * time.Second, 10
)

type waste struct {
	repaidAt, waryUntil time.Duration
	lasted, countedAt   time.Duration            // under the present leader
	blamedUntil         map[string]time.Duration // by party
	mutedUntil          map[[2]string]time.Duration
	admitted            map[string]admitted // by node
}

// admitted is the last batch of a node's that this leader has let through. It may not have been applied yet.
type admitted struct {
	seq uint64
	at  time.Duration
}

func (od *ordering) noteWaste(bytes int) {
	if od.Notary.Trusted || od.catchUp.source != nil { // A node that is catching up applies entries faster than they were logged.
		return
	}
	w := &od.waste
	w.repaidAt = min(max(w.repaidAt, od.now)+wastedEntry+wastedByte*time.Duration(bytes), od.now+mostWaste)
	if w.repaidAt-od.now > muchWaste {
		w.waryUntil = od.now + waryFor
	}
}

func (od *ordering) beatWaste() {
	w, leader := &od.waste, od.election.leader
	passed := min(od.now-w.countedAt, 2*od.timing.heartbeat)
	if w.countedAt = od.now; w.repaidAt-od.now <= muchWaste {
		w.lasted = max(0, w.lasted-passed/forgivenParts)
		return
	}
	if w.lasted += passed; w.lasted > toleratedWaste && leader != nil {
		if w.blamedUntil == nil {
			w.blamedUntil = map[string]time.Duration{}
		}
		w.blamedUntil[leader.party] = od.now + overdrawnFor
	}
}

// wouldApply returns a batch if it is validly signed and later than any of its node's that has been applied, or else nil.
// forged says that the signature was at fault.
func (od *ordering) wouldApply(data []byte) (b *wire.Batch, forged bool) {
	var p wire.Payload
	if p.UnmarshalVT(data) != nil || p.Batch == nil || p.Batch.Seq <= od.view.SessionOf(p.Batch.Node) {
		return nil, false
	}
	b, statement := p.Batch, od.Notary.Batch(p.Batch)
	if od.Notary.Signer(od.view.Roster, statement, b.Node, b.Signature) == "" &&
		(od.known == od.view.Roster || od.Notary.Signer(od.known, statement, b.Node, b.Signature) == "") {
		return nil, true
	}
	return b, false
}

// screen is wouldApply for what one party sends as another's, or as its own. After a forgery
// it refuses all of that for a moment, since checking signatures costs more than making up bad ones.
func (od *ordering) screen(from, origin string, data []byte) *wire.Batch {
	w, route := &od.waste, [2]string{from, origin}
	if od.now < w.mutedUntil[route] {
		return nil
	}
	b, forged := od.wouldApply(data)
	if forged {
		if w.mutedUntil == nil {
			w.mutedUntil = map[[2]string]time.Duration{}
		}
		w.mutedUntil[route] = od.now + od.timing.heartbeat
	}
	return b
}

// mayLog reports whether the leader puts a batch in its queue. One that then fails to reach the log is let through again later.
func (od *ordering) mayLog(from, origin string, data []byte) bool {
	if od.now >= od.waste.waryUntil {
		return true
	}
	w, b := &od.waste, od.screen(from, origin, data)
	if last := w.admitted[b.GetNode()]; b == nil || b.Seq <= last.seq && od.now-last.at < od.timing.timeout {
		return false
	}
	if w.admitted == nil {
		w.admitted = map[string]admitted{}
	}
	w.admitted[b.Node] = admitted{b.Seq, od.now}
	return true
}
