package core

import (
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// intake is how batches reach the log: the leader's queue, and at other seats
// the watch kept on batches that their senders say the leader is dropping.
type intake struct {
	queue      []*raftpb.Entry
	proposedAt time.Duration
	landed     map[uint64]time.Duration // recent entries, by fingerprint
	prunedAt   time.Duration
	watches    []watch // at most one for each party
}

type watch struct {
	party       string
	data        []byte
	fingerprint uint64
	since       time.Duration
	strikes     int
	heard       bool // the leader has answered this seat all along
}

// maxStrikes is how many times a seat hands the leader a batch before it gives up on the leader.
const maxStrikes = 3

var fingerprintSeed = maphash.MakeSeed()

func fingerprint(data []byte) uint64 { return maphash.Bytes(fingerprintSeed, data) }

func (in *intake) reset() { *in = intake{} }

func (in *intake) land(now time.Duration, sum uint64) {
	if in.landed == nil {
		in.landed = map[uint64]time.Duration{}
	}
	in.landed[sum] = now
}

func (in *intake) landedWithin(now time.Duration, data []byte, age time.Duration) bool {
	return now-in.landed[fingerprint(data)] < age
}

// add queues a batch at the leader, unless a copy came by another way just now.
func (in *intake) add(now time.Duration, data []byte, recent time.Duration) {
	if sum := fingerprint(data); now-in.landed[sum] >= recent {
		in.land(now, sum)
		in.queue = append(in.queue, &raftpb.Entry{Data: data})
	}
}

func (c *Core) noteLanded(entries []*ledger.Entry) {
	in := &c.intake
	for _, e := range entries {
		if p := c.peers.byName[string(senderOf(e.Data))]; p != nil {
			if p.limits.lastBatch = e.Index; p.feed.epoch != 0 {
				p.batches = bounded(p.batches, e.Index)
			}
		}
		if c.leading() || c.peers.upstream != nil && len(c.proposer.batches) == 0 {
			continue
		}
		sum := fingerprint(e.Data)
		in.land(c.now, sum)
		in.watches = slices.DeleteFunc(in.watches, func(w watch) bool { return w.fingerprint == sum })
	}
}

// senderOf reads the node name at the head of an encoded batch, without the cost of decoding it.
func senderOf(data []byte) []byte {
	for range 2 { // Payload.batch, then Batch.node
		number, kind, n := protowire.ConsumeTag(data)
		if n < 0 || number != 1 || kind != protowire.BytesType {
			return nil
		}
		data, _ = protowire.ConsumeBytes(data[n:])
	}
	return data
}

// onProposal takes a batch at the leader. Every replica checks its signature
// later, in parallel, so here it only has to be within its sender's budget.
func (c *Core) onProposal(from *peer, data []byte) {
	origin := c.peers.byName[string(senderOf(data))]
	if !c.leading() || origin == nil || len(data) > MaxCommandBytes+maxBatchBytes {
		return
	}
	if from.budgets[origin.party] == nil {
		from.budgets[origin.party] = &budget{}
	}
	if from.budgets[origin.party].spend(c.now, len(data)) {
		c.intake.add(c.now, data, c.timing.timeout)
	}
}

// lead puts the leader's queue into the log.
func (c *Core) lead() {
	in := &c.intake
	if len(in.queue) == 0 || !c.paced(in.proposedAt) {
		return
	}
	in.proposedAt = c.now
	if c.leading() && !c.backlogged() {
		c.step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(c.member), Entries: in.queue})
		c.drainRaft()
	}
	in.queue = nil
}

// onRelays forwards a node's stalled batches, and watches that one of them lands.
func (c *Core) onRelays(from *peer, batches [][]byte) {
	in := &c.intake
	for _, data := range batches {
		if string(senderOf(data)) != from.name || len(data) > MaxCommandBytes+maxBatchBytes || in.landedWithin(c.now, data, 4*c.timing.timeout) {
			continue
		}
		// Counting double keeps this within the leader's budget for the same batches.
		if !from.limits.relayed.spend(c.now, 2*len(data)+4<<10) {
			return
		}
		c.toLeader(data)
		watched := slices.ContainsFunc(in.watches, func(w watch) bool { return w.party == from.party })
		if !watched && !c.leading() && c.counts() && !c.Notary.Trusted {
			in.watches = append(in.watches, watch{party: from.party, data: data, fingerprint: fingerprint(data), since: c.now, heard: true})
		}
	}
}

func (c *Core) beatWatches() {
	in := &c.intake
	if c.every(&in.prunedAt, c.timing.timeout) {
		maps.DeleteFunc(in.landed, func(_ uint64, at time.Duration) bool { return c.now-at > 4*c.timing.timeout })
	}
	if !c.led() || c.leading() || c.backlogged() || c.follower.source != nil {
		in.watches = nil
	}
	for i := range in.watches {
		w := &in.watches[i]
		w.heard = w.heard && c.now-c.election.leader.echoAt < c.timing.timeout/2
		if !c.every(&w.since, c.patientTimeout()) {
			continue
		}
		if w.strikes++; w.strikes < maxStrikes {
			c.toLeader(w.data)
			continue
		}
		// A leader that cannot hear this seat is no more use, but is not to blame.
		if leader := c.election.leader; w.heard {
			c.alarm(Alarm{Kind: AlarmCensorship, Party: leader.party, Message: leader.name + " kept leaving out batches from " + w.party})
		}
		c.election.distrustUntil = c.now + 4*c.timing.timeout
		in.watches = nil
		return
	}
}
