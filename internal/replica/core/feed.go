package core

import (
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

const (
	// feedWindowBytes bounds what is on its way to one follower.
	feedWindowBytes = 8 << 20
	// feedMessageBytes is small, so that on a thin link the follower hears its source
	// often. A feed's window starts at two messages, and grows by what has arrived,
	// so that a source that the follower soon leaves has not filled the link.
	feedMessageBytes = 128 << 10
	// earlyBytes is the size from which an entry is fed before it is committed,
	// so that the follower prepares it while the seats agree. Those before it then have no hints.
	earlyBytes  = 32 << 10
	manyEntries = 64
)

// feed is the sending side of a peer that follows this node.
type feed struct {
	epoch     uint64 // zero if it does not
	next      uint64
	sentBytes uint64
	reading   bool
	begun     bool // entries have been sent in this epoch
	heldBack  bool // the last message went without some committed entries
}

// onFollowRequest starts a feed. Each start can cost a window of entries, so it
// is allowed only so often; the peer's next status asks again.
func (c *Core) onFollowRequest(p *peer) {
	s := p.status
	if s.FollowEpoch == p.feed.epoch {
		return
	}
	p.feed = feed{}
	if s.FollowEpoch != 0 && c.every(&p.fedAt, c.timing.heartbeat/2) {
		p.feed = feed{epoch: s.FollowEpoch, next: max(s.FollowFrom, 1), sentBytes: s.FollowBytes}
	}
	p.owe(soon)
}

// feedPeer sends a follower its entries: those that are feedable if a message is
// due anyway, and any if there are many.
func (c *Core) feedPeer(p *peer, due bool) {
	f, last := &p.feed, c.log.last().Index
	for f.epoch != 0 && !f.reading && f.next <= last && c.alive(p) && f.sentBytes < windowEnd(p.status.FollowBytes) {
		if f.next <= c.log.base.Index {
			if f.reading = !c.writer.restarting(); f.reading {
				c.out.Reads = append(c.out.Reads, Read{
					Peer: p.name, Epoch: f.epoch, From: f.next, MaxBytes: feedMessageBytes, Choose: !f.begun && !c.trusts(p), through: c.log.base.Index,
				})
			}
			return
		}
		if p.status.FollowAll { // A seat takes uncommitted entries from anyone, under their leader's signature.
			entries := firstBytes(c.log.between(f.next-1, last), feedMessageBytes)
			end := entries[len(entries)-1].Index
			c.sendEntries(p, entries, min(c.commit, end))
			p.out.Feed.Head = c.headAt(end)
			continue
		}
		ready := c.feedable(p)
		if due {
			f.heldBack = ready < c.commit
		}
		if (!due || f.next > ready) && c.log.lastLarge < f.next && ready < f.next+manyEntries {
			return
		}
		through := max(ready, min(c.log.lastLarge, last))
		if through < f.next {
			return
		}
		entries := firstBytes(c.log.between(f.next-1, through), feedMessageBytes)
		c.sendEntries(p, entries, min(c.commit, entries[len(entries)-1].Index))
	}
}

func windowEnd(arrivedBytes uint64) uint64 {
	return arrivedBytes + min(2*feedMessageBytes+arrivedBytes, feedWindowBytes)
}

// ReadDone reports the entries that a Read found: none if they are compacted.
func (c *Core) ReadDone(r Read, entries []*ledger.Entry) {
	p := c.peers.byName[r.Peer]
	if p == nil || p.feed.epoch != r.Epoch || !p.feed.reading || p.feed.next != r.From {
		return
	}
	if len(entries) == 0 {
		c.envelope(p, 0).Feed = &wire.Feed{Epoch: r.Epoch, Gone: true}
		return // still reading, so that nothing more goes in this epoch
	}
	p.feed.reading = false
	entries = entries[:min(uint64(len(entries)), r.through+1-r.From)]
	c.sendEntries(p, entries, entries[len(entries)-1].Index)
}

func (c *Core) sendEntries(p *peer, entries []*ledger.Entry, committed uint64) {
	w := &wire.Feed{Epoch: p.feed.epoch, Entries: make([]*wire.Entry, len(entries)), Certified: c.certified}
	if !p.feed.begun {
		w.First, w.Commit, p.feed.begun = entries[0].Point.Wire(), c.committed().Wire(), true
	}
	for i, e := range entries {
		w.Entries[i] = e.Wire()
		if e.Index == committed && committed < c.commit {
			w.Committed = e.Point.Wire()
		}
	}
	bytes := sizeBytes(entries)
	if p.out.GetFeed() != nil {
		c.post(p)
	}
	c.envelope(p, bytes).Feed = w
	p.feed.next = entries[len(entries)-1].Index + 1
	p.feed.sentBytes += uint64(bytes)
}
