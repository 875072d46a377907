package core

// Elections decide who leads. The Raft library counts the votes, and this part decides when to
// stand and whom to listen to, since a rival may lie.
//
// A seat stands once it has lost the leader: that is silent, or is distrusted for censoring,
// committing nothing or being slow (election_slow.go). Seats stand in turn, so that votes seldom
// split. A candidate is heard only while there is no good leader (election_admit.go). The winner
// must show that its log lacks nothing (election_opening.go), and one that signs two histories
// is barred (election_fork.go).
//
// Invariants:
//
//   - A node follows a leader only on a majority's signed votes, its proof, or on its own seat's word.
//   - A node's term is at least that of its proof. A leader's proof and log are of its own term.
//   - No one party can force an election, or keep the others from ending one.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

type election struct {
	*Core
	slowness  slowness
	fitness   fitness
	forks     forks
	stranding stranding

	proof     *wire.Election    // the votes that elected the newest leader; nil until there is one
	leader    *peer             // the node that proof names; nil for this node
	votes     []*wire.Signature // for this node, in its present term
	provedAt  time.Duration     // when proof came
	wasLed    bool              // what led returned at the last Flush
	lostAt    time.Duration     // when wasLed last became false
	candidacy candidacy

	campaignAt    time.Duration // when this seat stands, if it has no leader by then
	attempts      int           // campaigns since there was last a new leader
	stoodAt       time.Duration // when this node began to ask for pre-votes
	votedAt       time.Duration // when this seat last stood, or entered a term of votedFor's
	votedFor      string
	roleAt        time.Duration // when this node's role last changed
	abstainUntil  time.Duration // it has resigned, and does not stand before this
	steppedDownAt time.Duration // when it last resigned for its stalls
	distrustUntil time.Duration // the leader is alive, but is treated as gone
	quietUntil    time.Duration // this node was paused, so silence before this is not its peers' fault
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

func (el *election) checkInvariants() {
	assert(el.proof.GetTerm() <= el.term, "a node has reached the term of its leader")
	assert(!el.leading() || el.proof.GetTerm() == el.term && el.log.last().Term == el.term, "a leader's proof and log are of its own term")
}

func (el *election) start() {
	el.patience, el.forks.barred = 1, map[string]time.Duration{}
}

func (el *election) beat() {
	el.beatSlowness()
	el.beatFitness()
	el.beatStalling()
	el.beatStranded()
	el.beatElection()
}

// standAfter sets when this seat stands next, if it has no leader by then.
func (el *election) standAfter(wait time.Duration) { el.campaignAt = el.now + wait }

// listenAfresh is for a node that did not run for a while, and so heard nothing through no fault of its peers.
func (el *election) listenAfresh() { el.quietUntil = el.now + el.timing.timeout/2 }

// findLeader runs when the roster changes. The leader may have been elected before this node knew of it.
func (el *election) findLeader() {
	if leader := el.peers.byName[el.proof.GetNode()]; leader != nil {
		el.leader = leader
	}
}

func (el *election) patientTimeout() time.Duration { return el.patient(el.timing.timeout) }

func (el *election) patient(d time.Duration) time.Duration { return d * time.Duration(el.patience) }

// led reports whether this node leads, or hears a leader that it trusts.
func (el *election) led() bool { return el.ledWithin(el.leaderSilence()) }

// leaderSilence is how long a leader may be silent: at least three heartbeats. It is less than
// the timeout, because an election starts with pre-votes, which disturb nobody unless a
// majority has missed the leader too, and by then waiting costs more than electing.
func (el *election) leaderSilence() time.Duration { return el.timing.timeout * 3 / 5 }

func (el *election) ledWithin(silence time.Duration) bool {
	if el.leading() {
		return true
	}
	if el.leader == nil || el.now < el.distrustUntil || el.leader.heardAt == 0 || el.barred(el.leader.party) {
		return false
	}
	heard := el.now-el.leader.heardAt < el.patient(silence) || (el.wasLed && el.now < el.quietUntil)
	return heard && el.leader.status.GetLeading() && el.leader.status.LeaderTerm == el.proof.Term
}

// leaderAlive also believes peers that can hear the leader when this node cannot.
func (el *election) leaderAlive() bool {
	return el.led() || slices.ContainsFunc(el.peers.contacts, func(p *peer) bool {
		return el.alive(p) && p.status.GetLed() && p.status.LeaderTerm == el.proof.GetTerm()
	})
}

// leaderIsStuck reports whether entries have long been held and not committed. A majority can keep
// a leader in place and yet commit nothing, as when a move needs a seat that has no id.
func (el *election) leaderIsStuck() bool {
	if el.Notary.Trusted {
		return el.holders.stuck()
	}
	waited := el.now-max(el.provedAt, el.catchUp.advancedAt) > max(3*time.Second, 8*el.patientTimeout())
	return waited && !el.catchUp.fetching && !el.backlogged() &&
		slices.ContainsFunc(el.peers.contacts, func(p *peer) bool { return p.held.Index > el.commit && p.commit.Index <= el.commit })
}

// ledFor is what a peer is told. A mirror hears nobody but its seat, so it gets the word of that seat's peers too.
func (el *election) ledFor(p *peer) bool {
	if p.status.GetDelegate() && p.party == el.peers.party {
		return el.leaderAlive()
	}
	return el.led()
}

// onElection accepts a leader on the signed votes of a majority of parties.
func (el *election) onElection(from *peer, proof *wire.Election) {
	leader := el.peers.byName[proof.Node]
	if proof.Term <= el.proof.GetTerm() || el.now-from.limits.badProofAt < el.timing.heartbeat {
		return
	}
	// A mirror hears only its own seat, whose copy may predate a change of roster.
	if from != el.peers.upstream && !el.proves(proof) {
		from.limits.badProofAt = el.now // not an alarm: this node's roster may be behind
		return
	}
	el.raiseTerm(proof.Term)
	el.setLeader(proof, leader)
}

// proves checks an election. One owner's nodes are believed: they move between
// parties, so their votes cannot be counted by party.
func (el *election) proves(proof *wire.Election) bool {
	if el.Notary.Trusted {
		return true
	}
	// The seats of removed parties may be gone by now, and their votes would not be counted.
	staying := slices.DeleteFunc(slices.Clone(el.view.Seats.Current), func(s ledger.Seat) bool { return !el.known.Has(s.Party) })
	need := ledger.Majority(len(staying))
	if len(el.known.Parties) > 2 && el.known.Version > el.view.Roster.Version {
		need = max(need, 2) // the seats that this node knows may date from a pool of one
	}
	return ledger.Owns(proof.Node, proof.Term) && len(el.Notary.Signers(el.known, el.Notary.Vote(proof.Term, proof.Node), proof.Votes)) >= need
}

func (el *election) setLeader(proof *wire.Election, leader *peer) {
	el.proof, el.leader, el.distrustUntil, el.attempts = proof, leader, 0, 0
	el.provedAt, el.awaited, el.campaignAt = el.now, 0, max(el.campaignAt, el.now+2*el.timing.trip)
	el.Logger.Info("new leader", "leader", proof.Node, "term", proof.Term)
	el.oweEveryone()
	el.order.leaderChanged(proof.Term)
}

// countVote records a party's signed vote for this node in its present term.
func (el *election) countVote(p *peer, signature []byte) bool {
	if el.Notary.Signer(el.known, el.Notary.Vote(el.term, el.Notary.Node), p.name, signature) == "" {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(el.votes), func(v *wire.Signature) bool {
		voter := el.peers.byName[v.Node]
		return v.Node != el.Notary.Node && (voter == nil || voter.party == p.party)
	})
	if p.party != el.peers.party {
		el.votes = slices.Concat(others, []*wire.Signature{{Node: p.name, Signature: signature}})
	}
	return true
}

// onEndorsement takes a seat's fresh vote for this leader. Seats send one every second, so that
// the leader's proof stays valid as keys and parties change.
func (el *election) onEndorsement(p *peer, vote *wire.Signature) {
	if el.leading() && el.every(&p.limits.endorsedAt, checkpointEvery/2) && el.countVote(p, vote.Signature) {
		el.proof = &wire.Election{Term: el.term, Node: el.Notary.Node, Votes: el.votes}
	}
}

func (el *election) roleChanged() {
	el.roleAt = el.now
	switch el.library.role {
	case raft.StatePreCandidate:
		el.stoodAt = el.now
	case raft.StateCandidate:
		el.votedAt, el.votedFor = el.now, el.peers.party
		el.votes = []*wire.Signature{el.Notary.Sign(el.Notary.Vote(el.term, el.Notary.Node))}
		el.candidacy = candidacy{promises: []*wire.Promise{el.promise(el.term)}}
		// The votes will take as long as the pre-votes did, even if the timeout has yet to stretch.
		el.campaignAt = el.now + max(el.patientTimeout()/2, min(el.now-el.stoodAt, maxRoundTrip)) + el.jitter(el.patientTimeout())
	case raft.StateLeader:
		el.setLeader(&wire.Election{Term: el.term, Node: el.Notary.Node, Votes: el.votes}, nil)
		el.catchUp.stopFollowing()
	default:
	}
}

// distrustLeader has this seat treat a live leader as gone, for long enough to elect another.
func (el *election) distrustLeader() { el.distrustLeaderFor(0) }

func (el *election) distrustLeaderFor(least time.Duration) {
	el.distrustUntil = el.now + max(least, 4*el.timing.timeout)
}

// resign gives up the lead, if this node has it, and stays out of the next election.
func (el *election) resign(reason string) {
	if el.leading() {
		el.Logger.Info("giving up the lead", "reason", reason)
		el.abstainUntil = el.now + 3*el.timing.timeout
		el.restartRaft()
		el.oweEveryone()
	}
}

// watchLeader campaigns when the leader is gone.
func (el *election) watchLeader() {
	if led := el.led(); led != el.wasLed {
		el.wasLed = led
		el.oweEveryone()
		if led {
			el.order.offerAgain()
		} else {
			el.lostLeader()
		}
	}
	if el.wasLed || !el.canStand() || el.storesTermLate() {
		return
	}
	// A vote, or a request for votes, leaves only once its term is on the disk, and then needs time to count.
	if el.writer.heldTerm < el.term {
		el.campaignAt = max(el.campaignAt, el.now+2*el.timing.trip)
	}
	if el.now >= el.campaignAt {
		el.attempts = min(el.attempts+1, maxAttempts)
		el.campaignAt = el.now + time.Duration(1+el.attempts)*el.timing.trip + el.jitter(2*el.timing.trip)
		el.stand()
	}
	el.out.wake(el.campaignAt)
}

// stand starts a campaign. The library declines while seats are moving, and the timer then tries again.
// A leader that resigns in order to stop tells every seat at once, so the first in line needs no pre-votes.
func (el *election) stand() {
	if el.now == el.lostAt && el.leader != nil && el.leader.status.GetLeaving() && !el.leader.status.Leading && el.term == el.proof.Term {
		el.stoodAt = el.now
		el.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
	} else {
		_ = el.raft.Campaign()
	}
	el.drainRaft()
}

func (el *election) lostLeader() {
	if el.leader != nil {
		// A party cannot win, resign and win again to keep elections going.
		el.leader.limits.shunnedUntil = el.now + 2*el.timing.timeout
		if el.leader.heardAt != 0 && el.now-el.leader.heardAt >= el.leaderSilence() {
			if el.leader.contact { // A mirror that has gone back to its seat has only stopped asking.
				el.givenUp, el.givenUpAt = el.leader, el.now
			}
			el.leader.heardAt = 0 // or a timeout that then stretches would bring it back to life
		}
	}
	// One trip is enough to hear the seat ahead, to which this one then yields if its log is as long.
	el.lostAt, el.campaignAt = el.now, el.now+time.Duration(el.rank())*el.timing.trip
}

// rank counts the live seats that should stand before this one. It ignores the
// length of logs: each seat's news of the others is older than its own, so under
// load every one would think itself first, and the vote would split.
func (el *election) rank() (ahead int) {
	for _, p := range el.peers.contacts {
		heard := el.now-p.heardAt < el.timing.timeout/2 // One that died with the leader still counts as alive.
		stands := heard && p != el.leader && !p.status.GetLeaving() && !el.barred(p.party) && !el.slow(p) && !el.stallsLessThan(p)
		if member := p.status.GetMember(); stands && member != 0 && member < el.member {
			ahead++
		}
	}
	return min(ahead, 4)
}

func (el *election) canStand() bool {
	// The library counts votes by the applied seats, and the opening by the log's last. That spans three changes.
	const maxUncommittedChanges = 3
	return el.counts() && !el.seating.leaving && !el.catchUp.fetching && el.now >= el.abstainUntil && !el.diskStalled() && !el.standsAside() &&
		!el.barred(el.peers.party) && len(el.log.seatChangesAfter(el.commit)) <= maxUncommittedChanges && !el.seating.superseded()
}

func (el *election) beatElection() {
	el.adjustPatience()
	// Distrust that began while the timeout was stretched does not long outlast the slowness.
	el.distrustUntil = min(el.distrustUntil, el.now+max(4*el.timing.timeout, uncosignedFor))
	switch {
	case el.leading() && el.diskStalled() && el.othersCanLead():
		el.resign("the disk has stalled")
	case el.leading() && el.now-el.roleAt > 2*el.patientTimeout() && el.now >= el.quietUntil && !el.hasQuorum():
		el.resign("a majority does not answer")
	case el.leading() && el.leaderIsStuck() && el.hearsStrandedSeat():
		el.resign("nothing is committed without a seat that is in a later term")
	case el.leading():
		el.library.probing = true
		el.raft.Tick()
		el.drainRaft()
	case el.counts() && el.led() && el.proof.Term == el.term && !el.Notary.Trusted && el.every(&el.endorsedAt, checkpointEvery):
		el.envelope(el.leader, 0).Endorsement = el.Notary.Sign(el.Notary.Vote(el.term, el.leader.name))
	}
}

func (el *election) hearsStrandedSeat() bool {
	return slices.ContainsFunc(el.view.Seats.Current, func(seat ledger.Seat) bool {
		p := el.voter(seat)
		return p != nil && el.alive(p) && p.status.GetTerm() > el.term
	})
}

// othersCanLead reports whether a majority could go on without this node. If not, a
// leader whose disk is slow is better than none.
func (el *election) othersCanLead() bool {
	return el.quorum(ledger.Majority, 0, func(p *peer) uint64 { return one(el.alive(p)) }) == 1
}

func (el *election) adjustPatience() {
	if el.givenUp != nil && el.alive(el.givenUp) {
		if el.now-el.givenUpAt < 2*el.patientTimeout() {
			el.patience, el.patienceAt = min(2*el.patience, maxPatience), el.now
		}
		el.givenUp = nil
	}
	if el.patience > 1 && el.every(&el.patienceAt, patienceDecays) {
		el.patience /= 2
	}
}

// hasQuorum reports whether a majority hears this node, answers it and can
// follow it. A seat cannot if a key has changed that the election was signed with.
//
// Two seats die just as the links between the other three grow slow. The leader hears those before any answer
// shows that the timeout must stretch. An election would need the same three, so it waits for the longest round trip.
func (el *election) hasQuorum() bool {
	needed := !el.othersCanLead()
	return el.quorum(ledger.Majority, 1, func(p *peer) uint64 {
		wait := 2 * el.patientTimeout()
		if needed && el.alive(p) {
			wait = max(wait, maxRoundTrip)
		}
		return one(el.now-p.echoAt < wait && p.status.Term <= el.term && p.status.LeaderTerm == el.term)
	}) == 1
}

// watchCommits gives up on a leader that leaves an entry uncommitted for long. It
// can do so with no sign of censorship, by sending it to too few seats.
func (el *election) watchCommits() {
	if el.leader == nil {
		return
	}
	delayed := el.holders.delays(el.awaited) || el.commits.awaitsRemoval()
	committed := el.commit >= el.awaited || delayed || slices.ContainsFunc(el.peers.contacts, func(p *peer) bool {
		return p.commit.Index >= el.awaited && p.party != el.leader.party
	})
	if !committed && el.counts() && el.led() && !el.diskStalled() && !el.backlogged() {
		if el.now-el.awaitedAt > max(1500*time.Millisecond, 4*el.patientTimeout()) {
			el.distrustLeader()
		}
		return
	}
	// Two seats' word, so that no follower can get an honest leader blamed.
	heldByTwo := el.quorum(func(int) int { return 2 }, 0, func(p *peer) uint64 {
		if p.held.Term != el.term {
			return 0
		}
		return p.held.Index
	})
	el.awaited, el.awaitedAt = max(el.log.last().Index, heldByTwo), el.now
}
