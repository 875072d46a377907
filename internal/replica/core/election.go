package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// election decides who leads, and when to replace them.
type election struct {
	proof     *wire.Election // the newest verified; nil until there is one
	leader    *peer          // the node that proof names; nil for this node
	votes     []*wire.Signature
	wasLed    bool
	lostAt    time.Duration // when wasLed last became false
	candidacy candidacy

	campaignAt    time.Duration
	attempts      int
	stoodAt       time.Duration // when this node began to ask for pre-votes
	roleAt        time.Duration // when this node's role last changed
	abstainUntil  time.Duration
	distrustUntil time.Duration // the leader is alive but censors
	quietUntil    time.Duration // this node has only just been able to listen
	endorsedAt    time.Duration
	awaited       uint64 // an entry that seats have held, uncommitted, since awaitedAt
	awaitedAt     time.Duration

	// patience multiplies the timeout. It grows each time that a leader given up
	// for dead speaks again, so an overloaded machine stops holding elections.
	patience   int
	patienceAt time.Duration
	givenUp    *peer
	givenUpAt  time.Duration
}

const (
	maxAttempts    = 8 // each waits longer than the last, up to this many
	maxPatience    = 8
	patienceDecays = 20 * time.Second
)

func (c *Core) patientTimeout() time.Duration { return c.patient(c.timing.timeout) }

func (c *Core) patient(d time.Duration) time.Duration { return d * time.Duration(c.election.patience) }

func (c *Core) leading() bool { return c.library.role == raft.StateLeader }

// led reports whether this node leads, or hears a leader that it trusts.
func (c *Core) led() bool { return c.ledWithin(c.leaderSilence()) }

// leaderSilence is how long a leader may be silent: at least three heartbeats. It is less than
// the timeout, because an election starts with pre-votes, which disturb nobody unless a
// majority has missed the leader too, and by then waiting costs more than electing.
func (c *Core) leaderSilence() time.Duration { return c.timing.timeout * 3 / 5 }

func (c *Core) ledWithin(silence time.Duration) bool {
	e := &c.election
	if c.leading() {
		return true
	}
	if e.leader == nil || c.now < e.distrustUntil || e.leader.heardAt == 0 || c.barred(e.leader.party) {
		return false
	}
	heard := c.now-e.leader.heardAt < c.patient(silence) || (e.wasLed && c.now < e.quietUntil)
	return heard && e.leader.status.GetLeading() && e.leader.status.LeaderTerm == e.proof.Term
}

// leaderAlive also believes peers that can hear the leader when this node cannot.
func (c *Core) leaderAlive() bool {
	return c.led() || slices.ContainsFunc(c.peers.contacts, func(p *peer) bool {
		return c.alive(p) && p.status.GetLed() && p.status.LeaderTerm == c.election.proof.GetTerm()
	})
}

// onElection accepts a leader on the signed votes of a majority of parties.
func (c *Core) onElection(from *peer, proof *wire.Election) {
	leader := c.peers.byName[proof.Node]
	if proof.Term <= c.election.proof.GetTerm() || c.now-from.limits.badProofAt < c.timing.heartbeat {
		return
	}
	// A mirror hears only its own seat, whose copy may predate a change of roster.
	if from != c.peers.upstream && !c.proves(proof) {
		from.limits.badProofAt = c.now // not an alarm: this node's roster may be behind
		return
	}
	c.raiseTerm(proof.Term)
	c.setLeader(proof, leader)
}

// proves checks an election. One owner's nodes are believed: they move between
// parties, so their votes cannot be counted by party.
func (c *Core) proves(proof *wire.Election) bool {
	if c.Notary.Trusted {
		return true
	}
	// The seats of removed parties may be gone by now, and their votes would not be counted.
	staying := slices.DeleteFunc(slices.Clone(c.view.Seats.Current), func(s ledger.Seat) bool { return !c.known.Has(s.Party) })
	need := ledger.Majority(len(staying))
	if len(c.known.Parties) > 2 && c.known.Version > c.view.Roster.Version {
		need = max(need, 2) // the seats that this node knows may date from a pool of one
	}
	return ledger.Owns(proof.Node, proof.Term) && len(c.Notary.Signers(c.known, c.Notary.Vote(proof.Term, proof.Node), proof.Votes)) >= need
}

func (c *Core) setLeader(proof *wire.Election, leader *peer) {
	e := &c.election
	e.proof, e.leader, e.distrustUntil, e.attempts = proof, leader, 0, 0
	e.awaited, e.campaignAt = 0, max(e.campaignAt, c.now+2*c.timing.trip)
	c.Logger.Info("new leader", "leader", proof.Node, "term", proof.Term)
	c.oweEveryone()
	if c.intake.reset(); c.log.last().Term >= proof.Term {
		c.intake.blindAt = c.now
	}
	c.proposer.resend = true
}

// countVote records a party's signed vote for this node in its present term.
func (c *Core) countVote(p *peer, signature []byte) bool {
	if c.Notary.Signer(c.known, c.Notary.Vote(c.term, c.Notary.Node), p.name, signature) == "" {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(c.election.votes), func(v *wire.Signature) bool {
		voter := c.peers.byName[v.Node]
		return v.Node != c.Notary.Node && (voter == nil || voter.party == p.party)
	})
	if p.party != c.peers.party {
		c.election.votes = slices.Concat(others, []*wire.Signature{{Node: p.name, Signature: signature}})
	}
	return true
}

// onEndorsement keeps the leader's proof good as keys and parties change.
func (c *Core) onEndorsement(p *peer, vote *wire.Signature) {
	if c.leading() && c.every(&p.limits.endorsedAt, checkpointEvery/2) && c.countVote(p, vote.Signature) {
		c.election.proof = &wire.Election{Term: c.term, Node: c.Notary.Node, Votes: c.election.votes}
	}
}

func (c *Core) roleChanged() {
	e := &c.election
	e.roleAt = c.now
	switch c.library.role {
	case raft.StatePreCandidate:
		e.stoodAt = c.now
	case raft.StateCandidate:
		e.votes = []*wire.Signature{c.Notary.Sign(c.Notary.Vote(c.term, c.Notary.Node))}
		e.candidacy = candidacy{promises: []*wire.Promise{c.promise(c.term)}}
		// The votes will take as long as the pre-votes did, even if the timeout has yet to stretch.
		e.campaignAt = c.now + max(c.patientTimeout()/2, min(c.now-e.stoodAt, maxRoundTrip)) + c.jitter(c.patientTimeout())
	case raft.StateLeader:
		c.setLeader(&wire.Election{Term: c.term, Node: c.Notary.Node, Votes: e.votes}, nil)
		c.stopFollowing()
	default:
	}
}

func (c *Core) distrustLeader() { c.election.distrustUntil = c.now + 4*c.timing.timeout }

// Resign gives up the lead and stays out of the next election.
func (c *Core) Resign(reason string) {
	if c.leading() {
		c.Logger.Info("giving up the lead", "reason", reason)
		c.election.abstainUntil = c.now + 3*c.timing.timeout
		c.restartRaft()
		c.oweEveryone()
	}
}

// watchLeader campaigns when the leader is gone.
func (c *Core) watchLeader() {
	e := &c.election
	if led := c.led(); led != e.wasLed {
		e.wasLed = led
		c.oweEveryone()
		if led {
			c.proposer.resend = true
		} else {
			c.lostLeader()
		}
	}
	if e.wasLed || !c.canStand() {
		return
	}
	// A vote, or a request for votes, leaves only once its term is on the disk, and then needs time to count.
	if c.writer.heldTerm < c.term {
		e.campaignAt = max(e.campaignAt, c.now+2*c.timing.trip)
	}
	if c.now >= e.campaignAt {
		e.attempts = min(e.attempts+1, maxAttempts)
		e.campaignAt = c.now + time.Duration(1+e.attempts)*c.timing.trip + c.jitter(2*c.timing.trip)
		_ = c.raft.Campaign() // the library declines while seats are moving; the timer tries again
		c.drainRaft()
	}
	c.out.wake(e.campaignAt)
}

func (c *Core) lostLeader() {
	e := &c.election
	if e.leader != nil {
		// A party cannot win, resign and win again to keep elections going.
		e.leader.limits.shunnedUntil = c.now + 2*c.timing.timeout
		if e.leader.heardAt != 0 && c.now-e.leader.heardAt >= c.leaderSilence() {
			e.givenUp, e.givenUpAt = e.leader, c.now
			e.leader.heardAt = 0 // or a timeout that then stretches would bring it back to life
		}
	}
	// One trip is enough to hear the seat ahead, to which this one then yields if its log is as long.
	e.lostAt, e.campaignAt = c.now, c.now+time.Duration(c.rank())*c.timing.trip
}

// rank counts the live seats that should stand before this one. It ignores the
// length of logs: each seat's news of the others is older than its own, so under
// load every one would think itself first, and the vote would split.
func (c *Core) rank() (ahead int) {
	for _, p := range c.peers.contacts {
		heard := c.now-p.heardAt < c.timing.timeout/2 // One that died with the leader still counts as alive.
		stands := heard && p != c.election.leader && !p.status.GetLeaving() && !c.barred(p.party) && !c.slow(p)
		if member := p.status.GetMember(); stands && member != 0 && member < c.member {
			ahead++
		}
	}
	return min(ahead, 4)
}

func (c *Core) canStand() bool {
	// The library counts votes by the applied seats, and the opening by the log's last. That spans three changes.
	const maxUncommittedChanges = 3
	return c.counts() && !c.leaving && !c.follower.fetching && c.now >= c.election.abstainUntil && !c.diskStalled() &&
		!c.barred(c.peers.party) && len(c.log.seatChangesAfter(c.commit)) <= maxUncommittedChanges && !c.superseded()
}

func (c *Core) jitter(d time.Duration) time.Duration {
	return time.Duration(c.Rand.Int64N(int64(d)))
}

func (c *Core) beatElection() {
	e := &c.election
	c.adjustPatience()
	// Distrust that began while the timeout was stretched does not long outlast the slowness.
	e.distrustUntil = min(e.distrustUntil, c.now+max(4*c.timing.timeout, uncertifiedFor))
	switch {
	case c.leading() && c.diskStalled() && c.othersCanLead():
		c.Resign("the disk has stalled")
	case c.leading() && c.now-e.roleAt > 2*c.patientTimeout() && c.now >= e.quietUntil && !c.hasQuorum():
		c.Resign("a majority does not answer")
	case c.leading():
		c.library.probing = true
		c.raft.Tick()
		c.drainRaft()
	case c.counts() && c.led() && e.proof.Term == c.term && !c.Notary.Trusted && c.every(&e.endorsedAt, checkpointEvery):
		c.envelope(e.leader, 0).Endorsement = c.Notary.Sign(c.Notary.Vote(c.term, e.leader.name))
	}
}

// othersCanLead reports whether a majority could go on without this node. If not, a
// leader whose disk is slow is better than none.
func (c *Core) othersCanLead() bool {
	return c.quorum(ledger.Majority, 0, func(p *peer) uint64 { return one(c.alive(p)) }) == 1
}

func (c *Core) adjustPatience() {
	e := &c.election
	if e.givenUp != nil && c.alive(e.givenUp) {
		if c.now-e.givenUpAt < 2*c.patientTimeout() {
			e.patience, e.patienceAt = min(2*e.patience, maxPatience), c.now
		}
		e.givenUp = nil
	}
	if e.patience > 1 && c.every(&e.patienceAt, patienceDecays) {
		e.patience /= 2
	}
}

// hasQuorum reports whether a majority hears this node, answers it and can
// follow it. A seat cannot if a key has changed that the election was signed with.
func (c *Core) hasQuorum() bool {
	return c.quorum(ledger.Majority, 1, func(p *peer) uint64 {
		if c.now-p.echoAt < 2*c.patientTimeout() && p.status.Term <= c.term && p.status.LeaderTerm == c.term {
			return 1
		}
		return 0
	}) == 1
}
