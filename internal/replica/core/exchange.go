package core

import (
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// envelope returns the message being put together for a peer, with room for more bytes.
func (c *Core) envelope(p *peer, bytes int) *wire.Envelope {
	if p.out != nil && p.outBytes > 0 && p.outBytes+bytes > maxMessageBytes {
		c.post(p)
	}
	if p.out == nil {
		p.out = &wire.Envelope{Version: wire.Version}
	}
	p.outBytes += bytes
	return p.out
}

// sendAll sends each peer its envelope. A status rides on any that goes anyway.
func (c *Core) sendAll() {
	for _, p := range c.peers.list {
		c.feedPeer(p)
		if p.owed && !c.talksTo(p) {
			p.owed = false
		}
		if p.out != nil || (p.owed && c.paced(p.sentAt)) {
			c.envelope(p, 0)
			c.post(p)
		}
	}
}

func (c *Core) talksTo(p *peer) bool { return p.contact || c.now < p.listenUntil }

func (c *Core) post(p *peer) {
	if c.talksTo(p) {
		p.out.Status = c.statusFor(p)
		p.owed, p.sentAt = false, c.now
	}
	if proof := c.election.proof; proof != nil && p.status.GetLeaderTerm() < proof.Term {
		if len(p.out.Raft) > 0 || c.every(&p.proofSentAt, c.timing.trip) {
			p.out.Election = proof
		}
	}
	c.out.Sends = append(c.out.Sends, Send{To: p.name, Envelope: p.out})
	p.out, p.outBytes = nil, 0
}

func (c *Core) statusFor(p *peer) *wire.Status {
	c.peers.seq++
	commit, _ := c.log.point(c.commit)
	s := &wire.Status{
		Boot: c.boot, Seq: c.peers.seq, Listen: p.contact,
		Term: c.writer.heldTerm, Held: c.writer.held.Wire(), Commit: commit.Wire(),
		LeaderTerm: c.election.proof.GetTerm(), Leading: c.leading(), Led: c.led(), Served: c.served(),
		Ask: c.reads.round, Echo: p.status.GetAsk(), Delegate: p == c.peers.upstream,
		FreshEcho: p.delegate.echo, FreshIndex: p.delegate.index,
	}
	if c.counts() {
		s.Member, s.Acked = c.member, c.writer.held.Term == c.term
	}
	c.describeFollowing(p, s)
	c.describeRecovery(p, s)
	return s
}

func (c *Core) onStatus(p *peer, s *wire.Status) {
	old := p.status
	if old != nil && s.Boot == old.Boot && s.Seq <= old.Seq {
		return
	}
	if s.Boot != old.GetBoot() {
		p.owed, p.delegate, p.feed, p.acked = true, delegate{}, feed{}, ledger.Point{}
	}
	if s.Served != old.GetServed() || s.Member != old.GetMember() {
		c.peers.stale = true
	}
	p.status, p.held = s, ledger.PointOf(s.Held)
	if s.Listen {
		p.listenUntil = c.now + listenFor
	}
	if s.Acked {
		p.acked, p.ackedBy = p.held, s.Member
	}
	c.onRounds(p, old)
	c.onFollowRequest(p)
	c.onVouch(p, ledger.PointOf(s.Commit))
	c.onRecoveryStatus(p)
}
