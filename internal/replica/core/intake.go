package core

import (
	"hash/maphash"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// intake is how batches reach the log.
type intake struct {
	queue     []*raftpb.Entry // at the leader
	proposeAt time.Duration
	crowdedAt time.Duration // when an append last took several batches
	// landed holds the fingerprints of recent entries, newest generation first.
	// The leader ignores a copy of any in the first two. Others remember longer,
	// so that they never watch for a batch that the leader rightly ignores.
	landed  [3]map[uint64]bool
	agedAt  time.Duration
	watches []watch // at most one for each party
	// blindAt is when this node last missed entries that the leader remembers.
	blindAt time.Duration
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprint(data []byte) uint64 { return maphash.Bytes(fingerprintSeed, data) }

func (in *intake) reset() { *in = intake{} }

func (in *intake) hasLanded(data []byte) bool {
	sum := fingerprint(data)
	return in.landed[0][sum] || in.landed[1][sum] || in.landed[2][sum]
}

func (in *intake) add(data []byte) {
	if sum := fingerprint(data); !in.landed[0][sum] && !in.landed[1][sum] {
		in.queue = append(in.queue, &raftpb.Entry{Data: data})
	}
}

func (c *Core) beatIntake() {
	if in := &c.intake; c.every(&in.agedAt, commandLife/2) {
		in.landed = [3]map[uint64]bool{nil, in.landed[0], in.landed[1]}
	}
}

// noteLanded records who is waiting for new entries of the log.
func (c *Core) noteLanded(entries []*ledger.Entry) {
	in := &c.intake
	if in.landed[0] == nil {
		in.landed[0] = map[uint64]bool{}
	}
	for _, e := range entries {
		sender := senderOf(e.Data)
		own := string(sender) == c.Notary.Node
		if p := c.peers.byName[string(sender)]; p != nil {
			if p.limits.lastBatch = e.Index; p.feed.epoch != 0 {
				p.batches = bounded(p.batches, e.Index)
			}
		}
		if c.member == 0 && !own {
			in.blindAt = c.now
			continue
		}
		sum := fingerprint(e.Data)
		in.landed[0][sum] = true
		in.watches = slices.DeleteFunc(in.watches, func(w watch) bool { return w.fingerprint == sum })
		if own {
			c.proposer.progressed(c.now)
		}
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
	if !c.leading() || origin == nil || len(data) > maxEntryBytes {
		return
	}
	if from.budgets[origin.party] == nil {
		from.budgets[origin.party] = &budget{}
	}
	if from.budgets[origin.party].spend(c.now, len(data)) {
		c.intake.add(data)
	}
}

// appendGap is longer while batches come close enough to share appends. Each append costs
// every seat a signature check, a sync and its messages, however little it carries.
func (c *Core) appendGap() time.Duration {
	if c.now-c.intake.crowdedAt < 5*crowdedPace {
		return max(c.timing.pace, crowdedPace)
	}
	return c.timing.pace
}

// lead puts the leader's queue into the log.
func (c *Core) lead() {
	in := &c.intake
	if len(in.queue) == 0 || !c.paced(&in.proposeAt, c.appendGap(), 0) {
		return
	}
	if len(in.queue) > 1 {
		in.crowdedAt = c.now
	}
	if c.leading() && !c.backlogged() {
		c.step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(c.member), Entries: in.queue})
		c.drainRaft()
	}
	in.queue = nil
}
