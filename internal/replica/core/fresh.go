package core

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// reads proves the machine fresh, in rounds that all waiting readers share.
//
// In a round, a node asks the seats what they hold. Whatever was acknowledged
// before the round began is held by a majority, so once this node has committed
// all that each of some majority held, it has everything. The leader plays no
// part, and neither does any clock. A mirror has its own seat run the round.
//
// Among rivals, one seat may lie about what it holds, so a round waits for one
// seat more than a majority. While only a bare majority answers, a round is
// proved through the log instead, by a batch that this node sealed after the
// round began, and only while checkpoints are being cosigned. A stale read then
// takes two histories, and keeping both alive takes signing both.
type reads struct {
	first     uint64        // rounds count up from a random number, so old answers match none
	round     uint64        // the newest begun
	begunAt   time.Duration // when this node started
	wanted    bool
	startedAt time.Duration
	own       answers
	narrow    bool // the newest asked only one peer
	hurry     bool // the wanted round must begin at once

	answered   uint64 // the newest round that a plain majority has answered
	answeredAt time.Duration
	throughLog bool          // only a bare majority answers
	sparedAt   time.Duration // when more last did, or this node started

	proved   uint64  // the newest round that a quorum has answered
	waiting  []proof // proved rounds whose entries are not yet applied
	fresh    uint64  // the newest round that is proved and applied
	provedAt time.Duration
	freshAt  time.Duration
}

type proof struct {
	round uint64
	point ledger.Point // its term is not used
}

// answers are one seat's answers to rounds.
type answers struct {
	open    []answer // those that name entries not yet committed here
	covered uint64   // the newest round whose answer is wholly committed here
}

type answer struct {
	round uint64
	held  ledger.Point
}

// delegate is the rounds that a mirror has asked this node to run.
type delegate struct {
	open  []delegated
	echo  uint64
	point ledger.Point
}

type delegated struct{ theirs, ours uint64 }

// maxOpen bounds each queue of rounds. A later round stands in for an earlier one.
const maxOpen = 256

func bounded[T any](queue []T, item T) []T {
	return append(queue[:min(len(queue), maxOpen-1)], item)
}

func (r *reads) start(random *rand.Rand, now time.Duration) {
	r.begunAt, r.sparedAt = now, now
	r.first = random.Uint64()>>2 + 1
	r.round, r.proved, r.fresh, r.wanted = r.first, r.first, r.first, true
}

func (r *reads) valid(round uint64) bool { return round > r.first && round <= r.round }

// WantFresh returns a round that has not begun. Once Fresh reaches it, the
// machine shows all that was acknowledged anywhere before this call.
func (c *Core) WantFresh() uint64 {
	c.reads.wanted = true
	return c.reads.round + 1
}

// Hurry has the next round begin at once. Only a provider's own nodes heed it.
func (c *Core) Hurry() {
	if c.Notary.Trusted {
		c.reads.wanted, c.reads.hurry = true, true
	}
}

// Round returns the newest round that has begun.
func (c *Core) Round() uint64 { return c.reads.round }

// Fresh returns the newest complete round.
func (c *Core) Fresh() uint64 { return c.reads.fresh }

// Available reports whether this node has lately been in touch with a majority.
func (c *Core) Available() bool { return c.now < c.AvailableUntil() }

// AvailableUntil returns when that stops being so, unless more is heard.
func (c *Core) AvailableUntil() time.Duration {
	if c.halted() {
		return 0
	}
	return c.reads.freshAt + unavailableAfter
}

func (c *Core) served() bool { return c.now-c.reads.provedAt < 2*c.timing.timeout }

func (c *Core) beatReads() {
	r := &c.reads
	r.wanted = r.wanted || c.now-r.startedAt >= c.timing.heartbeat/2
}

// onRounds takes a peer's question and its answers.
func (c *Core) onRounds(p *peer, old *wire.Status) {
	r, s := &c.reads, p.status
	if s.Ask != old.GetAsk() || s.Delegate != old.GetDelegate() {
		switch {
		case s.Delegate && p.party == c.peers.party:
			p.delegate.open = bounded(p.delegate.open, delegated{theirs: s.Ask, ours: c.WantFresh()})
			c.Hurry()
		case c.Notary.Trusted:
			c.answerSibling(p)
		case s.Listen:
			p.questionAt = c.now
			p.owe(soon)
		}
	}
	if s.Member != old.GetMember() {
		p.answers = answers{}
	}
	if r.valid(s.Echo) && (s.Echo != old.GetEcho() || s.Member != old.GetMember()) {
		p.echoAt = c.now
		p.probe.answered(c.now, s.Echo)
		if s.Member != 0 {
			p.answers.open = bounded(p.answers.open, answer{round: s.Echo, held: p.held})
		}
	}
	if r.valid(s.FreshEcho) && p.party == c.peers.party {
		c.prove(s.FreshEcho, ledger.PointOf(&wire.Point{Index: s.FreshIndex, Chain: s.FreshChain}))
	}
}

func (c *Core) startRound() {
	r := &c.reads
	if c.now >= c.roundDue() {
		partner := c.partner()
		r.round++
		r.wanted, r.startedAt = false, c.now
		r.hurry, r.narrow = false, partner != nil
		if c.counts() {
			r.own.open = bounded(r.own.open, answer{round: r.round, held: c.writer.held})
		}
		for _, p := range c.peers.contacts {
			if partner == nil || p == partner || p.probe.round == r.round {
				p.asked = r.round
				p.owe(soon)
			}
		}
	}
}

func (c *Core) advanceReads() {
	r := &c.reads
	// An unapplied change of seats may mean that other seats must be asked.
	unsettled := slices.ContainsFunc(c.log.seatsAt, func(i uint64) bool { return i > c.view.Applied.Index && i <= c.commit })
	if r.proved < r.round && c.peers.upstream == nil && !unsettled {
		c.countAnswers()
	}
	for len(r.waiting) > 0 && r.waiting[0].point.Index <= c.view.Applied.Index {
		if !c.checkRoster() {
			return
		}
		// A mirror may be on a branch that its seat has left.
		proved := r.waiting[0]
		if mine, inMemory := c.log.point(proved.point.Index); !inMemory || c.Notary.Trusted || mine.Chain == proved.point.Chain {
			r.fresh, r.freshAt = proved.round, c.now
		}
		r.waiting = slices.Delete(r.waiting, 0, 1)
	}
}

// countAnswers proves the newest round that enough seats have answered with
// nothing more than this node has committed.
func (c *Core) countAnswers() {
	r := &c.reads
	own := c.cover(&r.own)
	covered := func(p *peer) uint64 { return c.cover(&p.answers) }
	if round := c.quorum(ledger.Majority, own, covered); round > r.answered {
		r.answered, r.answeredAt = round, c.now
	}
	if c.Notary.Trusted {
		c.prove(r.answered, c.committed())
		return
	}
	if r.answered <= r.proved {
		return
	}
	spare := func(n int) int { return ledger.Majority(n) + 1 }
	if round := c.settledQuorum(spare, own, covered); round > r.proved {
		r.sparedAt = c.now
		c.prove(round, c.committed())
	}
	r.throughLog = c.now-r.sparedAt > 2*c.timing.heartbeat+c.timing.trip
}

// caughtUp reports whether a majority has lately held nothing that this node lacks.
func (c *Core) caughtUp() bool { return c.now-c.reads.answeredAt < 2*c.timing.timeout }

// wantsBatch reports whether a round is waiting for a batch to prove it.
func (c *Core) wantsBatch() bool {
	r := &c.reads
	const maxUnderWay = 32
	return len(c.proposer.batches) < maxUnderWay && r.throughLog && c.peers.upstream == nil && c.caughtUp() && r.round > max(r.proved, c.proposer.round)
}

// proveByBatch takes an applied batch of this node's, sealed after a round began.
func (c *Core) proveByBatch(round uint64, point ledger.Point) {
	if c.reads.throughLog && c.caughtUp() && c.now-max(c.checkpoint.agreedAt, c.reads.sparedAt) < uncertifiedFor {
		c.prove(round, point)
	}
}

// cover returns the newest round that a seat answered with a log which this node's
// committed entries cover. An answer from another branch of the same term never counts.
func (c *Core) cover(a *answers) uint64 {
	commit := c.committed()
	n := 0
	for ; n < len(a.open) && !commit.Before(a.open[n].held); n++ {
		if c.log.covers(commit, c.log.base, a.open[n].held) {
			a.covered = max(a.covered, a.open[n].round)
		}
	}
	a.open = slices.Delete(a.open, 0, n)
	return a.covered
}

func (c *Core) prove(round uint64, point ledger.Point) {
	r := &c.reads
	if round <= r.proved {
		return
	}
	if !c.served() {
		c.oweEveryone()
	}
	r.proved, r.provedAt = round, c.now
	r.waiting = bounded(r.waiting, proof{round: round, point: point})
	for _, p := range c.peers.list {
		d := &p.delegate
		for len(d.open) > 0 && d.open[0].ours <= round {
			d.echo, d.point = d.open[0].theirs, point
			p.owe(atOnce)
			d.open = slices.Delete(d.open, 0, 1)
		}
	}
}
