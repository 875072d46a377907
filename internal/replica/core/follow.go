package core

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// follower takes entries from a peer, outside Raft. A mirror always follows; a
// seat does while the leader cannot bring it up to date.
//
// Entries are only offered until someone vouches that they are committed. A
// node of the same party is believed. Among rivals it takes two, so that no
// party's word alone is taken: two statuses, or one and another party's
// signature in a checkpoint that the log itself carries.
type follower struct {
	source                   *peer
	sourceBoot               uint64
	epoch                    uint64
	offered                  []*ledger.Entry // they follow the commit point
	takenBytes               uint64
	toldBytes                uint64
	advancedAt               time.Duration // when the commit index last rose
	chosenAt                 time.Duration // when the source was chosen, or last delivered steadyBytes
	steadyBytes, steadyIndex uint64
	behindAt                 time.Duration // since when a peer has been known to be ahead
	fetching                 bool
	fetches                  fetches
}

// steadyBytes is what a source must deliver in each timeout to be kept while
// nothing can be confirmed yet.
const steadyBytes = 128 << 10

// vouches is what one peer has said is committed.
type vouches struct {
	open    []vouch // not yet comparable with what is offered
	through uint64  // the last offered entry that it vouched for
	latest  vouch   // the last that named an offered entry, which may since have been dropped
}

func (p *peer) vouched() uint64 {
	if p.status.GetSole() {
		return min(p.vouches.through, p.commit.Index)
	}
	return p.vouches.through
}

// chooseSource picks whom to follow, and picks again when that brings nothing.
func (c *Core) chooseSource() {
	f := &c.follower
	if f.fetching || c.leading() {
		return
	}
	ahead := slices.DeleteFunc(slices.Clone(c.peers.contacts), func(p *peer) bool {
		return !c.alive(p) || !c.canLearnFrom(p)
	})
	if len(ahead) == 0 || f.behindAt == 0 || c.backlogged() {
		f.behindAt = c.now
	}
	stuck := c.now-max(f.behindAt, f.advancedAt, f.chosenAt) > c.timing.timeout
	switch up := cmp.Or(c.peers.upstream, c.siblingToFollow()); {
	case up != nil && (f.source != up || stuck):
		c.follow(up)
	case up != nil, len(ahead) == 0:
	case stuck, c.member == 0 && (f.source == nil || !c.alive(f.source)):
		own := slices.IndexFunc(ahead, func(p *peer) bool { return p.party == c.peers.party && p != f.source })
		if own < 0 {
			own = c.Rand.IntN(len(ahead))
		}
		c.follow(ahead[own])
	}
}

// canLearnFrom reports whether a peer has committed more than this node, or holds
// entries of the present term that this seat lacks.
func (c *Core) canLearnFrom(p *peer) bool {
	starved := c.takesUncommitted() && p.held.Term == c.term && c.log.last().Before(p.held)
	return starved || (p.commit.Index > c.commit && c.heeds(p))
}

func (c *Core) takesUncommitted() bool { return c.member != 0 && !c.Notary.Trusted }

func (c *Core) follow(source *peer) {
	f := &c.follower
	if f.source != nil {
		f.source.owe(soon)
	}
	f.source, f.chosenAt, f.takenBytes, f.toldBytes = source, c.now, 0, 0
	f.steadyBytes, f.steadyIndex = 0, 0
	if f.epoch++; source != nil {
		f.sourceBoot = source.status.GetBoot()
	}
	c.dropOffered(0)
	for _, p := range c.peers.contacts {
		p.owe(soon)
	}
}

func (c *Core) stopFollowing() {
	if c.follower.source != nil && !c.follower.fetching {
		c.follow(nil)
	}
}

func (c *Core) dropOffered(keep int) {
	c.follower.offered = slices.Clip(c.follower.offered[:keep])
	for _, p := range c.peers.list {
		p.vouches.through = min(p.vouches.through, c.commit+uint64(keep))
	}
}

func (c *Core) describeFollowing(p *peer, s *wire.Status) {
	if s.Sole = c.sole(); s.Sole {
		synced, _ := c.log.point(c.synced())
		s.Commit = synced.Wire()
	}
	s.Drawing = p.party == c.peers.party && c.drawing()
	f := &c.follower
	if f.source == nil || f.fetching {
		return
	}
	s.Witness = p == f.source || f.source.party != c.peers.party
	if p == f.source {
		if !c.backlogged() {
			f.toldBytes = f.takenBytes
		}
		s.FollowEpoch, s.FollowFrom, s.FollowBytes = f.epoch, c.commit+1, f.toldBytes
		s.FollowAll = c.takesUncommitted()
	}
}

func (c *Core) onFeed(p *peer, w *wire.Feed) {
	f := &c.follower
	if p != f.source || w.Epoch != f.epoch || f.fetching {
		return
	}
	if w.Gone {
		c.fetchSnapshot(p)
		return
	}
	if !c.compareFeed(p, w) {
		return
	}
	if !c.takeOffer(w.Entries) {
		if c.now-f.chosenAt > c.timing.trip {
			c.follow(p) // something was lost: ask again from the commit point
		}
		return
	}
	if f.takenBytes-f.toldBytes > (windowEnd(f.toldBytes)-f.toldBytes)/8 {
		p.owe(soon)
	}
	if n := len(f.offered); n > 0 && f.takenBytes-f.steadyBytes >= steadyBytes && f.offered[n-1].Index > f.steadyIndex {
		f.chosenAt, f.steadyBytes, f.steadyIndex = c.now, f.takenBytes, f.offered[n-1].Index
	}
	if w.Committed != nil {
		c.onVouch(p, vouch{ledger.PointOf(w.Committed), w.Certified})
	}
	c.confirm()
	p.word.within(&c.log) // before the status that comes with this names a later point
	if head := ledger.PointOf(w.Head.GetPoint()); c.takesUncommitted() && c.isOffered(head) {
		c.takeRun(f.offered[:head.Index-c.commit], w.Head)
	}
}

// takeOffer adds entries to those offered, and reports whether they fit.
func (c *Core) takeOffer(entries []*wire.Entry) bool {
	f := &c.follower
	for _, e := range entries {
		f.takenBytes += uint64(ledger.SizeBytes(e.GetData()))
	}
	c.trimOffered()
	for len(entries) > 0 && entries[0].GetIndex() <= c.commit {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return true
	}
	keep := entries[0].Index - c.commit - 1
	if keep > uint64(len(f.offered)) || sizeBytes(f.offered) > maxBacklogBytes {
		return false
	}
	previous := c.committed()
	if keep > 0 {
		previous = f.offered[keep-1].Point
	}
	if !wellFormed(entries, previous.Index, previous.Term, math.MaxInt64) {
		return false
	}
	if keep < uint64(len(f.offered)) {
		c.dropOffered(int(keep))
	}
	for _, w := range entries {
		e := ledger.NewEntry(previous, w.Term, uint8(w.Kind), w.Data)
		if f.source.party == c.peers.party {
			e.Verified.Store(w.Verified)
			e.Hints.Store(w.Hints)
			e.SavingUS.Store(w.SavingUs)
			e.ApplyingUS.Store(w.ApplyingUs)
		}
		previous = e.Point
		f.offered = append(f.offered, e)
		if e.SizeBytes() >= earlyBytes && len(f.offered) < 16*manyEntries {
			c.prepare(e)
		}
		c.vouchByCheckpoint(e)
	}
	return true
}

// trimOffered drops offered entries that were committed some other way.
func (c *Core) trimOffered() {
	f := &c.follower
	for len(f.offered) > 0 && f.offered[0].Index <= c.commit {
		if !c.log.has(f.offered[0].Point) {
			c.dropOffered(0)
			return
		}
		f.offered = f.offered[1:]
	}
}

func (c *Core) isOffered(p ledger.Point) bool {
	offered := c.follower.offered
	return len(offered) > 0 && p.Index >= offered[0].Index && p.Index-offered[0].Index < uint64(len(offered)) &&
		offered[p.Index-offered[0].Index].Point == p
}

// vouchByCheckpoint counts the signers of a certificate in the log as having vouched.
func (c *Core) vouchByCheckpoint(e *ledger.Entry) {
	if c.believes(c.follower.source) || e.Kind != ledger.KindPayload || senderOf(e.Data) != nil {
		return
	}
	var payload wire.Payload
	if payload.UnmarshalVT(e.Data) != nil {
		return
	}
	cert := payload.GetCheckpoint().GetPrevious()
	point := ledger.PointOf(cert.GetPoint())
	if !c.isOffered(point) {
		return
	}
	signers := c.Notary.Cosigners(c.known, cert)
	for _, p := range c.peers.list {
		if slices.Contains(signers, p.party) {
			p.vouches.through = max(p.vouches.through, point.Index)
		}
	}
}

// believes reports whether one peer's word is enough.
func (c *Core) believes(p *peer) bool { return c.trusts(p) || c.onlyWitness(p) }

// onlyWitness reports whether a peer is still the only rival that has ever had
// a seat, as far as this node's log and every node of the other rivals can tell.
func (c *Core) onlyWitness(p *peer) bool {
	seats := c.view.Seats.Current
	if len(seats) > 2 || slices.ContainsFunc(seats, func(s ledger.Seat) bool { return s.Party != p.party && s.Party != c.peers.party }) {
		return false
	}
	heard := map[string]bool{p.party: true, c.peers.party: true}
	for _, q := range c.peers.list {
		ahead := q.commit.Index > c.commit
		switch {
		case q.party == p.party:
		case q.party != c.peers.party && (q.status == nil || ahead): // Any of its nodes may have had a seat.
			return false
		case c.alive(q) && ahead:
			return false
		case c.alive(q):
			heard[q.party] = true
		}
	}
	return len(heard) == len(c.known.Parties)
}

// trusts reports whether a peer is no rival, or the only one.
func (c *Core) trusts(p *peer) bool {
	return c.Notary.Trusted || p.party == c.peers.party || len(c.known.Parties) <= 2
}

func (c *Core) onVouch(p *peer, word vouch) {
	if !c.heeds(p) {
		return
	}
	p.word.latest = word
	open := p.vouches.open
	if word.Index <= c.commit || (len(open) > 0 && open[len(open)-1] == word) {
		return
	}
	if c.follower.source == nil {
		open = open[:0]
		c.peers.stale = c.peers.stale || c.member == 0
	}
	p.vouches.open = bounded(open, word)
	c.confirm()
}

// confirm commits the offered entries that are sufficiently vouched for.
func (c *Core) confirm() {
	f := &c.follower
	c.trimOffered()
	if len(f.offered) == 0 || f.fetching {
		return
	}
	for _, p := range c.peers.list {
		v := &p.vouches
		v.open = slices.DeleteFunc(v.open, func(word vouch) bool {
			if c.isOffered(word.Point) {
				if word.Index >= v.through {
					v.through, v.latest = word.Index, word
				}
				return true
			}
			return word.Index <= c.commit
		})
	}
	if through := c.believed((*peer).vouched); through > c.commit {
		certified := c.believed(c.vouchedCertified)
		c.adopt(f.offered[:through-c.commit])
		c.certifyTo(min(certified, c.commit))
		c.trimOffered()
	}
}

// vouchedCertified returns how many of the committed and offered entries a peer calls certified.
func (c *Core) vouchedCertified(p *peer) uint64 {
	if word := p.vouches.latest; c.isOffered(word.Point) {
		return min(word.Index, word.certified)
	}
	return 0
}

// adopt puts committed entries into the log. They replace only entries of their own
// term or an earlier one: a later term may have undone them (undo.go).
func (c *Core) adopt(entries []*ledger.Entry) {
	end, last := entries[len(entries)-1].Point, c.log.last()
	entries = c.log.lacking(entries)
	replaces := len(entries) > 0 && entries[0].Index <= last.Index
	if replaces && end.Term < last.Term && !c.Notary.Trusted {
		return
	}
	if replaces && end.Term == last.Term {
		c.leaveTerm(last.Term)
	}
	if end.Term > c.term {
		c.term, c.vote = end.Term, 0
	}
	if len(entries) > 0 {
		c.appendEntries(slices.Clone(entries), nil, end.Index)
	}
	c.commitTo(end.Index)
	if c.raft != nil {
		c.restartRaft()
	}
}
