package core

import (
	"slices"
	"time"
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
func (c *Core) onRelays(from *peer, batches [][]byte) {
	in := &c.intake
	for _, data := range batches {
		if string(senderOf(data)) != from.name || !fitBatch(data) || in.hasLanded(data) {
			continue
		}
		// Counting double keeps this within the leader's budget for the same batches.
		if !from.limits.relayed.spend(c.now, 2*len(data)+4<<10) {
			return
		}
		c.toLeader(data)
		watched := slices.ContainsFunc(in.watches, func(w watch) bool { return w.sender.party == from.party })
		if !watched && !c.leading() && c.counts() && !c.Notary.Trusted {
			in.watches = append(in.watches, watch{
				sender: from, data: data, fingerprint: fingerprint(data), round: c.WantFresh(), since: c.now, heard: true,
			})
		}
	}
}

func (c *Core) beatWatches() {
	in, leader := &c.intake, c.election.leader
	// The leader rightly ignores a copy of a batch that landed while this node was not looking.
	blind := c.now-in.blindAt < commandLife+c.timing.timeout
	if !c.led() || c.leading() || c.backlogged() || c.follower.source != nil || blind {
		in.watches = nil
	}
	// So does it ignore a node that has left the roster.
	in.watches = slices.DeleteFunc(in.watches, func(w watch) bool { return c.peers.byName[w.sender.name] != w.sender })
	for i := range in.watches {
		w := &in.watches[i]
		// The leader must have had the batch a while, and this seat all that the leader has.
		answered := leader.status.Echo > w.round && leader.held.Index <= c.log.last().Index
		wait := c.patientTimeout()
		if !answered {
			wait *= 3
		}
		if !c.every(&w.since, wait) {
			continue
		}
		w.heard, w.round = w.heard && answered, c.WantFresh()
		if w.strikes++; w.strikes < maxStrikes {
			c.toLeader(w.data)
			continue
		}
		if w.heard { // one that cannot hear this seat is no more use, but is not to blame
			c.alarm(Alarm{Kind: AlarmCensorship, Party: leader.party, Message: leader.name + " kept leaving out batches from " + w.sender.party})
		}
		c.distrustLeader()
		in.watches = nil
		return
	}
}
