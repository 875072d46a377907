package core

// This file is the source's side of catching up: it feeds entries to each peer that follows this node,
// from memory or from the disk, and keeps no more on their way than the peer's link has shown it can carry.

import (
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

const (
	// feedWindowBytes bounds what is on its way to one follower.
	feedWindowBytes = 8 << 20
	// A feed's window starts at two messages, and grows by what has arrived, so that a source
	// that the follower soon leaves has not filled the link. A rival's messages start smaller,
	// and grow likewise, so that on a thin link the follower hears its source often.
	feedMessageBytes, firstFeedBytes = 128 << 10, 8 << 10
	// earlyBytes is the size from which an entry is fed before it is committed,
	// so that the follower prepares it while the seats agree.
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
}

// onFollowRequest starts a feed. Each start can cost a window of entries, so it
// is allowed only so often; the peer's next status asks again.
func (cu *catchUp) onFollowRequest(p *peer) {
	s := p.status
	if s.FollowEpoch == p.feed.epoch {
		return
	}
	p.feed = feed{}
	if s.FollowEpoch != 0 && cu.every(&p.fedAt, cu.timing.heartbeat/2) {
		p.feed = feed{epoch: s.FollowEpoch, next: max(s.FollowFrom, 1), sentBytes: s.FollowBytes}
	}
	p.owe(soon)
}

// feedPeer sends a follower its entries: those that are committed if a message is
// due anyway, and any if there are many.
func (cu *catchUp) feedPeer(p *peer, due bool) {
	f, last := &p.feed, cu.log.last().Index
	for f.epoch != 0 && !f.reading && f.next <= last && cu.alive(p) && f.sentBytes < cu.windowEnd(p, p.status.FollowBytes) {
		messageBytes := cu.messageBytes(p, p.status.FollowBytes)
		if f.next <= cu.log.base.Index {
			f.reading = !cu.writer.restarting()
			if f.reading {
				cu.out.Reads = append(cu.out.Reads, Read{
					Peer: p.name, Epoch: f.epoch, From: f.next, MaxBytes: int(messageBytes), Choose: !f.begun && !cu.trusts(p), through: cu.log.base.Index,
				})
			}
			return
		}
		if p.status.FollowAll { // A seat takes uncommitted entries from anyone, under their leader's signature.
			entries := firstBytes(cu.log.between(f.next-1, last), messageBytes)
			end := entries[len(entries)-1].Index
			cu.sendEntries(p, entries, min(cu.commit, end))
			p.out.Feed.Head = cu.order.headAt(end)
			continue
		}
		if (!due || f.next > cu.commit) && cu.log.lastLarge < f.next && cu.commit < f.next+manyEntries {
			return
		}
		through := max(cu.commit, min(cu.log.lastLarge, last))
		if through < f.next {
			return
		}
		entries := firstBytes(cu.log.between(f.next-1, through), messageBytes)
		cu.sendEntries(p, entries, min(cu.commit, entries[len(entries)-1].Index))
	}
}

// hurryAwaited sends to p at once if it may now have a batch of its own.
func (cu *catchUp) hurryAwaited(p *peer) {
	for len(p.batches) > 0 && p.batches[0] <= cu.commit {
		p.batches = p.batches[1:]
		p.owe(atOnce)
	}
}

func (cu *catchUp) messageBytes(p *peer, arrivedBytes uint64) uint64 {
	if p.party == cu.peers.party || cu.Notary.Trusted {
		return feedMessageBytes
	}
	return min(firstFeedBytes+arrivedBytes/16, feedMessageBytes)
}

func (cu *catchUp) windowEnd(p *peer, arrivedBytes uint64) uint64 {
	return arrivedBytes + min(2*cu.messageBytes(p, arrivedBytes)+arrivedBytes, feedWindowBytes)
}

func (cu *catchUp) onReadDone(r Read, entries []*ledger.Entry) {
	p := cu.peers.byName[r.Peer]
	if p == nil || p.feed.epoch != r.Epoch || !p.feed.reading || p.feed.next != r.From {
		return
	}
	if len(entries) == 0 {
		// A snapshot would replace another certified history with no trace.
		cu.envelope(p, 0).Feed = &wire.Feed{Epoch: r.Epoch, Gone: !cu.disowns(p)}
		return // still reading, so that nothing more goes in this epoch
	}
	p.feed.reading = false
	entries = entries[:min(uint64(len(entries)), r.through+1-r.From)]
	cu.sendEntries(p, entries, entries[len(entries)-1].Index)
}

func (cu *catchUp) sendEntries(p *peer, entries []*ledger.Entry, committed uint64) {
	w := &wire.Feed{Epoch: p.feed.epoch, Entries: make([]*wire.Entry, len(entries)), Certified: cu.certified}
	if !p.feed.begun {
		w.First, w.Commit, p.feed.begun = entries[0].Point.Wire(), cu.committed().Wire(), true
	}
	for i, e := range entries {
		w.Entries[i] = e.Wire()
		if w.Entries[i].SavingUs == 0 && e.ArrivedAt != 0 { // It may have been committed in this very step.
			w.Entries[i].SavingUs = uint32((cu.now - e.ArrivedAt).Microseconds())
		}
		if e.Index == committed && committed < cu.commit {
			w.Committed = e.Point.Wire()
		}
	}
	bytes := sizeBytes(entries)
	if p.out.GetFeed() != nil {
		cu.post(p)
	}
	cu.envelope(p, bytes).Feed = w
	p.feed.next = entries[len(entries)-1].Index + 1
	p.feed.sentBytes += uint64(bytes)
}
