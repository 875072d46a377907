package core

// This file ends a fork, in which a leader has signed two histories in one term.
//
// Seats show each other their heads. Two that conflict are a proof, which anyone can
// check. A seat that sees one leaves the term, and the leader's party may not lead
// again for a long while.
//
// No candidate's log can cover promises from two branches. But once the liar is known,
// an entry that two other parties lack, after leaving its term, can never be certified.
// So each seat finds where its log parts from theirs, and releases the rest: it keeps
// the entries, but promises only what comes before. Any branch can then win.
//
// Invariants:
//
//   - A party is barred only on its own two signatures, or an administrator's word.
//   - No entry that is certified, or that ever could be, is released.

import (
	"fmt"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

const (
	// barredFor ends, so that a provider whose machine was cloned by mistake can lead again.
	barredFor = time.Hour
	// proofSpreadsFor is how long a node offers a proof to peers that lack it.
	proofSpreadsFor = time.Minute
	// maxProofBytes leaves room for any one append, and fits in a message.
	maxProofBytes = 12 << 20
)

type forks struct {
	proof    *wire.Fork // of the latest forked term; nil until there is one
	term     uint64
	provedAt time.Duration
	barred   map[string]time.Duration // until when, by party
}

// parting is a search for the last entry that a peer's log shares with this node's.
type parting struct {
	mine, theirs   ledger.Point // the ends of the logs that it is about
	shared, lacked uint64       // the peer holds the first of these entries, and not the second
}

func (c *Core) barred(party string) bool { return c.now < c.forks.barred[party] }

// compareHead makes a proof from a peer's head that this log contradicts. Heads at
// different indexes prove nothing alone, so it adds the entries between them.
func (c *Core) compareHead(from *peer, low *wire.Head) {
	theirs := ledger.PointOf(low.GetPoint())
	mine, ok := c.log.point(theirs.Index)
	if low == nil || !ok || mine == theirs || theirs.Term <= c.forks.term || !c.mayProve(from) {
		return
	}
	i := c.log.heads.from(theirs.Index)
	if i == len(c.log.heads) || c.log.heads[i].Point.Term != theirs.Term {
		return
	}
	high := c.log.heads[i]
	between := c.log.between(theirs.Index, high.Point.Index)
	if sizeBytes(between) > maxProofBytes {
		return
	}
	proof := &wire.Fork{Low: low, High: high, Chain: mine.Chain[:]}
	for _, e := range between {
		proof.Entries = append(proof.Entries, e.Wire())
	}
	c.onFork(from, proof)
}

// mayProve limits the work that a party can cause with proofs that fail.
func (c *Core) mayProve(from *peer) bool { return c.now-from.limits.badForkAt >= c.timing.timeout }

func (c *Core) onFork(from *peer, proof *wire.Fork) {
	// A liar can convict itself in any term that it likes, so the term must have been reached.
	term := proof.GetLow().GetPoint().GetTerm()
	if c.Notary.Trusted || term <= c.forks.term || term > c.term || !c.mayProve(from) {
		return
	}
	liar := c.Notary.Convicts(c.known, proof)
	if liar == "" {
		from.limits.badForkAt = c.now
		return
	}
	f := &c.forks
	f.proof, f.term, f.provedAt, f.barred[liar] = proof, term, c.now, c.now+barredFor
	c.alarm(Alarm{
		Kind: AlarmFork, Party: liar, Message: fmt.Sprintf("%s signed two histories as leader, and may not lead for an hour", proof.Low.Node),
		Evidence: ledger.Encode(&wire.Evidence{Group: c.Notary.Group, Fork: proof}),
	})
	c.leaveTerm(term)
	c.oweEveryone()
}

// leaveTerm makes sure that this seat acknowledges nothing more in a term.
func (c *Core) leaveTerm(term uint64) {
	if c.keepsID() {
		c.raiseTerm(term + 1)
	}
}

// spreadProof adds the newest proof to a message for a peer that lacks it.
func (c *Core) spreadProof(p *peer) {
	f := &c.forks
	wanted := c.now-f.provedAt < proofSpreadsFor || c.log.last().Term <= f.term
	if f.proof != nil && wanted && p.status.GetForkTerm() < f.term && c.talksTo(p) && c.every(&p.forkSentAt, c.timing.timeout) {
		c.out.Sends = append(c.out.Sends, Send{To: p.name, Envelope: &wire.Envelope{Version: wire.Version, Origin: c.view.Origin, Fork: f.proof}})
	}
}

// mayRelease reports whether this seat knows of a liar, and has left the term of its last entry.
func (c *Core) mayRelease() bool {
	if c.term <= c.log.last().Term || !c.counts() {
		return false
	}
	return c.view.Seats.Find(func(s ledger.Seat) bool { return c.barred(s.Party) }).Member != 0
}

// describeFork shows a peer this node's head, and carries on both nodes' searches.
func (c *Core) describeFork(p *peer, s *wire.Status) {
	s.ForkTerm = c.forks.term
	if p.status.GetMember() != 0 && !c.log.has(p.held) {
		s.Head = c.log.heads.newestOf(p.held.Term)
	}
	if asked := p.status.GetProbe(); asked != nil {
		s.ProbeEcho, s.Lacks = ledger.PointOf(asked).Wire(), asked.Index >= c.log.base.Index && !c.log.has(ledger.PointOf(asked))
	}
	if search := c.partingFrom(p); search != nil && search.lacked-search.shared > 1 {
		middle, _ := c.log.point((search.shared + search.lacked) / 2)
		s.Probe = middle.Wire()
	}
}

// partingFrom returns the search of a peer's log, or nil if that peer's word releases nothing.
func (c *Core) partingFrom(p *peer) *parting {
	last := c.log.last()
	if !c.mayRelease() || c.barred(p.party) || p.status.GetMember() == 0 || p.status.Term <= last.Term {
		return nil
	}
	if p.parting.mine != last || p.parting.theirs != p.held || p.parting.shared < c.log.base.Index {
		p.parting = parting{mine: last, theirs: p.held, shared: max(c.log.base.Index, c.certified), lacked: last.Index + 1}
	}
	return &p.parting
}

func (c *Core) onForkStatus(p *peer, old *wire.Status) {
	s := p.status
	c.compareHead(p, s.Head)
	if s.Probe.GetIndex() != old.GetProbe().GetIndex() {
		p.owe(soon)
	}
	search, echo := c.partingFrom(p), ledger.PointOf(s.ProbeEcho)
	if search == nil || echo.Index <= search.shared || echo.Index >= search.lacked || !c.log.has(echo) {
		return
	}
	if s.Lacks {
		search.lacked = echo.Index
	} else {
		search.shared = echo.Index
	}
	p.owe(soon)
}

// released counts the entries at the end of the log that too many honest seats lack for them to be certified.
func (c *Core) released() uint64 {
	if !c.mayRelease() {
		return 0
	}
	return c.quorum(func(n int) int { return n - ledger.Certifying(n) + 1 }, 0, func(p *peer) uint64 {
		search := c.partingFrom(p)
		// An id that is newer than an entry does not know whether the one before it acknowledged that.
		if search == nil || !ledger.MadeBy(p.status.Member, search.lacked-1) {
			return 0
		}
		return search.mine.Index + 1 - search.lacked
	})
}

// seesFork reports whether a live seat's log ends in the same term as this one, on another branch.
func (c *Core) seesFork() bool {
	return slices.ContainsFunc(c.peers.contacts, func(p *peer) bool {
		mine, inMemory := c.log.point(p.held.Index)
		return c.alive(p) && inMemory && mine.Term == p.held.Term && mine != p.held && mine.Term == c.log.last().Term
	})
}
