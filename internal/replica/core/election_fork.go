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
//   - A party is barred only on its own two signatures, or an administrator's word (election_blame.go).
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

func (el *election) barred(party string) bool { return el.now < el.forks.barred[party] }

// compareHead makes a proof from a peer's head that this log contradicts. Heads at
// different indexes prove nothing alone, so it adds the entries between them.
func (el *election) compareHead(from *peer, low *wire.Head) {
	theirs := ledger.PointOf(low.GetPoint())
	mine, ok := el.log.point(theirs.Index)
	if low == nil || !ok || mine == theirs || theirs.Term <= el.forks.term || !el.mayProve(from) {
		return
	}
	i := el.log.heads.from(theirs.Index)
	if i == len(el.log.heads) || el.log.heads[i].Point.Term != theirs.Term {
		return
	}
	high := el.log.heads[i]
	between := el.log.between(theirs.Index, high.Point.Index)
	if sizeBytes(between) > maxProofBytes {
		return
	}
	proof := &wire.Fork{Low: low, High: high, Chain: mine.Chain[:]}
	for _, e := range between {
		proof.Entries = append(proof.Entries, e.Wire())
	}
	el.onFork(from, proof)
}

// mayProve limits the work that a party can cause with proofs that fail.
func (el *election) mayProve(from *peer) bool {
	return el.now-from.limits.badForkAt >= el.timing.timeout
}

func (el *election) onFork(from *peer, proof *wire.Fork) {
	// A liar can convict itself in any term that it likes, so the term must have been reached.
	term := proof.GetLow().GetPoint().GetTerm()
	if el.Notary.Trusted || term <= el.forks.term || term > el.term || !el.mayProve(from) {
		return
	}
	liar := el.Notary.Convicts(el.known, proof)
	if liar == "" {
		from.limits.badForkAt = el.now
		return
	}
	f := &el.forks
	f.proof, f.term, f.provedAt, f.barred[liar] = proof, term, el.now, el.now+barredFor
	el.alarm(Alarm{
		Kind: AlarmFork, Party: liar, Message: fmt.Sprintf("%s signed two histories as leader, and may not lead for an hour", proof.Low.Node),
		Evidence: ledger.Encode(&wire.Evidence{Group: el.Notary.Group, Fork: proof}),
	})
	el.leaveTerm(term)
	el.oweEveryone()
}

// leaveTerm makes sure that this seat acknowledges nothing more in a term.
func (el *election) leaveTerm(term uint64) {
	if el.seating.keepsID() {
		el.raiseTerm(term + 1)
	}
}

// spreadProof adds the newest proof to a message for a peer that lacks it.
func (el *election) spreadProof(p *peer) {
	f := &el.forks
	wanted := el.now-f.provedAt < proofSpreadsFor || el.log.last().Term <= f.term
	if f.proof != nil && wanted && p.status.GetForkTerm() < f.term && el.talksTo(p) && el.every(&p.forkSentAt, el.timing.timeout) {
		env := el.newEnvelope()
		env.Fork = f.proof
		el.out.Sends = append(el.out.Sends, Send{To: p.name, Envelope: env})
	}
}

// mayRelease reports whether this seat knows of a liar, and has left the term of its last entry.
func (el *election) mayRelease() bool {
	if el.term <= el.log.last().Term || !el.counts() {
		return false
	}
	return el.view.Seats.Find(func(s ledger.Seat) bool { return el.barred(s.Party) }).Member != 0
}

// describeFork shows a peer this node's head. It also carries one step of each node's binary
// search for where their logs part: it answers the peer's question, and asks the next of its own.
func (el *election) describeFork(p *peer, s *wire.Status) {
	s.ForkTerm = el.forks.term
	if p.status.GetMember() != 0 && !el.log.has(p.held) {
		s.Head = el.log.heads.newestOf(p.held.Term)
	}
	if asked := p.status.GetProbe(); asked != nil {
		s.ProbeEcho, s.Lacks = ledger.PointOf(asked).Wire(), asked.Index >= el.log.base.Index && !el.log.has(ledger.PointOf(asked))
	}
	if search := el.partingFrom(p); search != nil && search.lacked-search.shared > 1 {
		middle, _ := el.log.point((search.shared + search.lacked) / 2)
		s.Probe = middle.Wire()
	}
}

// partingFrom returns the search of a peer's log, or nil if that peer's word releases nothing.
func (el *election) partingFrom(p *peer) *parting {
	last := el.log.last()
	if !el.mayRelease() || el.barred(p.party) || p.status.GetMember() == 0 || p.status.Term <= last.Term {
		return nil
	}
	if p.parting.mine != last || p.parting.theirs != p.held || p.parting.shared < el.log.base.Index {
		p.parting = parting{mine: last, theirs: p.held, shared: max(el.log.base.Index, el.certified), lacked: last.Index + 1}
	}
	return &p.parting
}

func (el *election) onForkStatus(p *peer, old *wire.Status) {
	s := p.status
	el.compareHead(p, s.Head)
	el.heedBlame()
	if s.Probe.GetIndex() != old.GetProbe().GetIndex() {
		p.owe(soon)
	}
	search, echo := el.partingFrom(p), ledger.PointOf(s.ProbeEcho)
	if search == nil || echo.Index <= search.shared || echo.Index >= search.lacked || !el.log.has(echo) {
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
func (el *election) released() uint64 {
	if !el.mayRelease() {
		return 0
	}
	seats := el.view.Seats
	for _, index := range el.log.seatChangesAfter(el.view.Applied.Index) {
		if lacked := el.lackedBy(seats); el.log.last().Index-lacked < index {
			return lacked
		}
		seats, _ = seats.After(el.log.at(index), el.known, el.Notary)
	}
	return el.lackedBy(seats)
}

// lackedBy is released, on the word of only those nodes that still hold their seats at a later point of the log.
func (el *election) lackedBy(later *ledger.Seats) uint64 {
	return el.quorum(func(n int) int { return n - ledger.Certifying(n) + 1 }, 0, func(p *peer) uint64 {
		search := el.partingFrom(p)
		// An id that is newer than an entry does not know whether the one before it acknowledged that.
		if search == nil || later.OfParty(p.party).Node != p.name || !ledger.MadeBy(p.status.Member, search.lacked-1) {
			return 0
		}
		return search.mine.Index + 1 - search.lacked
	})
}

func (el *election) seesFork() bool { return slices.ContainsFunc(el.peers.contacts, el.onOtherBranch) }

// onOtherBranch reports whether a live peer's log ends in the same term as this one, on another branch.
func (el *election) onOtherBranch(p *peer) bool {
	mine, inMemory := el.log.point(p.held.Index)
	sameTerm := inMemory && mine.Term == p.held.Term && mine.Term == el.log.last().Term
	return el.alive(p) && sameTerm && mine != p.held
}
