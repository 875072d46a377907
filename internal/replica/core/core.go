// Package core is the replication protocol: one node's decisions, with no I/O,
// no clock and no goroutines. The caller reports events, then calls Flush and
// carries out its Output.
//
// The Raft library elects a leader and carries its entries. Each part around it opens
// with its invariants:
//
//   - Ordering: a seat takes entries only under their leader's signature (order.go),
//     and no message reaches the library unchecked (guard.go). Batches get to the
//     leader (propose.go, intake.go), which is watched for censorship (relay.go).
//   - The commit rule: seats count acknowledgements for themselves, and four of five
//     certify an entry (commit.go, quorum.go, excuse.go, tiers.go). Where there is one
//     seat, an entry also waits for a mirror's disk (copies.go).
//   - Elections: when to hold one (election.go, slow.go, leave.go), how it proves itself (opening.go), and
//     how a fork ends (fork.go, undo.go).
//   - Reads are proved fresh without the leader (fresh.go).
//   - Catching up: a node without a seat, or far behind, takes entries or a cosigned
//     snapshot from a peer (follow.go, feed.go, fetch.go, checkpoint.go).
//   - Seats: a node votes only if its disk is proved to hold all that it promised.
//     Otherwise it takes the seat under a new member id (seat.go) or, with no leader,
//     hears from every node that may matter (recover.go, absent.go), or has its siblings
//     vouch for it (farewell.go). A silent party loses its seat (vacate.go). A log is
//     founded once (founding.go).
//
// Time decides only when to act. No answer's safety depends on it.
package core

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// Config is fixed for a Core's life, but for Contacts and Saved.
type Config struct {
	Notary   ledger.Notary
	Contacts *ledger.Roster // may be nil
	Rand     *rand.Rand     // must differ for every start
	Logger   *slog.Logger
	// KeepBytes is how much applied log stays in memory for peers that lag.
	KeepBytes int
	// Resume is what the Core before this one left, if it asked to be replaced.
	Resume *Resume
	// Blame is an administrator's word that a party has forked the log, or empty.
	Blame string
	// Saved is the roster that this node's next start will know, whatever becomes of its disk. It may be nil.
	Saved *ledger.Roster
	// CertifiedRoster is the newest roster version that this node has seen certified, or zero.
	CertifiedRoster uint64
	// TrustDisk lets this node vote again, once, without hearing from every node.
	TrustDisk bool
}

// Boot is what a node finds on its disk.
type Boot struct {
	View    ledger.View     // after restoring the snapshot
	Entries []*ledger.Entry // those after the snapshot
	State   *wire.State     // Member is zero unless the disk is proved
}

// Core is one node's part in one log. It is not safe for concurrent use.
type Core struct {
	Config
	now    time.Duration
	timing timing
	boot   uint64
	out    Output

	view   ledger.View // as applied
	known  *ledger.Roster
	log    log
	commit uint64 // view.Applied.Index <= commit <= log.last().Index
	// certified is the part of commit that no one liar can undo.
	certified uint64
	restored  uint64       // the snapshot that the machine started from
	leftFor   ledger.Point // the commit for which this node last undid entries
	tiers     tiers
	excuses   excuses
	forks     forks
	writer    writer
	copies    copies

	// member is the seat that this node may vote with, or zero. raft is set
	// exactly when member is. term and vote never go back while member stays.
	member, term, vote uint64
	raft               *raft.RawNode
	library            libraryState

	peers      peers
	election   election
	slowness   slowness
	leaving    bool
	reliefEnds time.Duration // when it stays after all; zero if it is really stopping
	farewell   farewell
	vacancy    vacancy
	seat       seatState
	recovery   recovery
	genesis    bool // the disk held a genesis record at this start
	reads      reads
	proposer   proposer
	intake     intake
	follower   follower
	hintWait   hintWait
	checkpoint checkpoints
	alarms     []Alarm
	haltedFor  string // why this Core takes no more part; empty while it does

	beatAt time.Duration
}

// Epoch is the least time that a caller may pass, so that a zero time is long ago.
const Epoch = time.Hour

// New starts a Core.
func New(cfg Config, boot Boot, now time.Duration) *Core {
	c := &Core{Config: cfg, now: now, boot: cfg.Rand.Uint64(), view: boot.View}
	state, storedTerm := boot.State, boot.State.Term
	c.resume(state)
	c.log.reset(boot.View.Applied)
	c.log.append(boot.Entries)
	c.log.keepHead(state.Head)
	last := c.log.last()
	c.term, c.vote, c.member = state.Term, state.Vote, state.Member
	c.loadFarewell(state)
	c.writer = writer{written: last.Index, held: last, heldTerm: storedTerm}
	if c.term < last.Term {
		c.term, c.vote = last.Term, 0
	}
	c.commit, c.restored = boot.View.Applied.Index, boot.View.Applied.Index
	c.copies = copies{required: state.Copied, released: c.commit}
	c.tiers.position = state.CertifiedPosition
	c.excuses.until, c.forks.barred = map[uint64]uint64{}, map[string]time.Duration{cfg.Blame: now + barredFor}
	c.reads.start(cfg.Rand, now)
	c.follower.epoch = c.boot >> 44 // so that what was fed to the last start is not taken
	c.seat.nonce = cfg.Rand.Uint64() | 1
	c.election.patience = 1
	c.recovery.impatientAt = now + unavailableAfter
	c.rosterChanged()
	if !c.checkOrigin(state) {
		return c
	}
	c.commitTo(c.storedCommit(state))
	c.certified = min(state.Certified, c.commit)
	if c.Notary.Trusted {
		c.certified = c.commit
	}
	c.notePosition()
	if c.Resume != nil {
		c.write(Write{Sync: true})
	}
	c.seatsChanged()
	c.election.campaignAt = now + c.timing.timeout/2
	c.restartRaft()
	return c
}

// At sets the time for the calls that follow. It must not go backwards.
func (c *Core) At(now time.Duration) *Core {
	// A node that did not run heard nothing, through no fault of its peers.
	if now-c.now > 2*c.timing.heartbeat {
		c.election.quietUntil = now + c.timing.timeout/2
	}
	c.now = now
	return c
}

// Receive takes a message from an authenticated node.
func (c *Core) Receive(from string, env *wire.Envelope) {
	p := c.peers.byName[from]
	if p == nil || c.halted() || !c.sameLog(p, env) {
		return
	}
	for _, cert := range env.Certificates {
		c.onPeerCertificate(p, cert)
	}
	if !c.alive(p) {
		p.owe(soon)
	}
	p.heardAt, p.spokeAt = c.now, c.now
	if env.Election != nil {
		c.onElection(p, env.Election)
	}
	if env.Fork != nil {
		c.onFork(p, env.Fork)
	}
	if env.Feed != nil {
		c.onFeed(p, env.Feed)
	}
	if env.Status != nil {
		c.onStatus(p, env.Status)
	}
	if c.halted() {
		return
	}
	for _, m := range env.Raft {
		c.onRaft(p, m)
	}
	for _, data := range env.Proposals {
		if fitBatch(data) {
			c.onProposal(p, data)
		}
	}
	if len(env.Relays) > 0 {
		c.onRelays(p, env.Relays)
	}
	if env.Claim != nil {
		c.onClaim(p, env.Claim)
	}
	if env.Absence != nil {
		c.onAbsence(p, env.Absence)
	}
	if env.Relieve && p.party == c.peers.party {
		c.relieved()
	}
	if env.Endorsement != nil {
		c.onEndorsement(p, env.Endorsement)
	}
}

// PeerDown reports that a peer's connection broke, which saves waiting for a timeout.
func (c *Core) PeerDown(name string) {
	if p := c.peers.byName[name]; p != nil {
		p.heardAt, p.echoAt = 0, 0
		c.peers.stale = true
	}
}

// Applied reports applied entries, in order.
func (c *Core) Applied(outcomes []ledger.Outcome) {
	for i := range outcomes {
		o := &outcomes[i]
		if o.Own != nil {
			c.resolve(o)
		}
		c.setView(o.View)
		c.notePosition()
		if o.Forged && !o.Lapsed {
			c.alarm(Alarm{Kind: AlarmBadBatch, Message: "an entry with no valid signature was skipped"})
		}
		if o.Checkpoint != nil {
			c.onCheckpoint(o.Checkpoint, o.Previous)
		}
	}
	c.requeueSkipped()
	c.checkPendingCertificate()
	c.releaseApplied()
	c.log.compact(min(c.view.Applied.Index, c.writer.written, c.libraryFloor()), c.KeepBytes)
}

func (c *Core) setView(v ledger.View) {
	old := c.view
	c.view = v
	if v.Roster != old.Roster || (c.Notary.Trusted && v.Seats != old.Seats) {
		c.rosterChanged()
	}
	if v.Seats != old.Seats {
		c.seatsChanged()
	}
}

// SetContacts replaces the newest roster known from outside the log.
func (c *Core) SetContacts(r *ledger.Roster) {
	if r != c.Contacts {
		c.Contacts = r
		c.rosterChanged()
	}
}

func (c *Core) newestRoster() *ledger.Roster {
	if c.Contacts != nil && c.Contacts.Version > c.view.Roster.Version {
		return c.Contacts
	}
	return c.view.Roster
}

// rosterChanged works out whom this node deals with: the newest roster that it
// has seen. Within one owner, a retired node keeps its vote until its seat has
// moved, since the move may need that vote. Among rivals its key is void at once.
func (c *Core) rosterChanged() {
	c.known = c.newestRoster()
	if c.Notary.Trusted {
		c.known = c.known.With(c.view.Seats.All())
	}
	c.timing = newTiming(c.known, 0)
	c.peers.update(c.known, c.Notary)
	if leader := c.peers.byName[c.election.proof.GetNode()]; leader != nil {
		c.election.leader = leader // it may have been elected before this node knew of it
	}
}

// Flush does all that is due and returns the resulting work. The Output is
// valid until the next call to the Core.
func (c *Core) Flush() *Output {
	c.out.wake(c.beatAt)
	if c.halted() {
		c.out.WakeAt = c.now + time.Second
		return &c.out
	}
	if c.now >= c.beatAt {
		c.beat()
	}
	c.watchLeader()
	if c.peers.stale {
		c.chooseContacts()
	}
	c.releaseWithheld()
	c.advanceCommit()
	c.advanceCopies()
	tick := c.tick()
	c.advanceReads()
	c.seal()
	c.lead()
	if !c.halted() {
		c.sendAll(tick)
	}
	c.checkInvariants()
	return &c.out
}

// committed returns the point of the last committed entry.
func (c *Core) committed() ledger.Point {
	point, _ := c.log.point(c.commit)
	return point
}

func (c *Core) checkInvariants() {
	last := c.log.last()
	assert(c.certified <= c.commit && c.commit <= last.Index, "certified <= commit <= last")
	assert(c.log.base.Index <= c.view.Applied.Index && c.view.Applied.Index <= c.commit, "base <= applied <= commit")
	assert(c.writer.held.Index <= last.Index && c.writer.written <= last.Index, "the disk holds no more than the log")
	assert(last.Term <= c.term, "no entry is of a later term than the node")
	assert((c.raft != nil) == (c.member != 0), "the library runs exactly while the node has a member id")
	assert(!c.leading() || last.Term == c.term, "a leader's log ends in its own term")
}

// assert stops the process when an invariant is broken, since a wrong answer is worse than none.
func assert(holds bool, invariant string) {
	if !holds {
		panic("replica: broken invariant: " + invariant)
	}
}

// beat does the periodic work.
func (c *Core) beat() {
	c.beatAt = c.now + c.timing.heartbeat
	c.out.WakeAt = c.beatAt
	c.peers.stale = true
	for _, p := range c.peers.list {
		if c.now-p.sentAt >= c.timing.heartbeat/2 {
			p.owe(soon)
		}
	}
	c.alarms = slices.DeleteFunc(c.alarms, func(a Alarm) bool { return c.now > a.until })
	c.beatLimits()
	c.beatLinks()
	c.beatTiming()
	c.beatReads()
	c.beatSlowness()
	c.beatElection()
	c.beatRelief()
	c.beatFarewell()
	c.beatSeat()
	c.beatVacancy()
	c.beatRecovery()
	c.beatProposer()
	c.beatIntake()
	c.beatWatches()
	c.beatExcuses()
	c.beatCommit()
	c.beatCheckpoint()
}

// alarmLife is how long an alarm stays up after its last cause.
const alarmLife = 10 * time.Minute

// Raise adds an alarm from outside the protocol.
func (c *Core) Raise(a Alarm) { c.alarm(a) }

func (c *Core) alarm(a Alarm) {
	a.until = c.now + alarmLife
	for i, old := range c.alarms {
		if old.Kind == a.Kind && old.Party == a.Party {
			c.alarms[i] = a
			return
		}
	}
	c.alarms = append(c.alarms, a)
	c.out.Alarms = append(c.out.Alarms, a)
}
