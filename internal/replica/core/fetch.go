package core

// This file takes a snapshot in place of entries that a peer no longer has.
//
// A rival's snapshot cannot be checked until its end, and meanwhile this node neither
// votes nor applies. So rivals send in turns. What a turn brought is kept for that party's
// next, and the party sits out for as long as it took. A snapshot that needs several
// turns alternates between two parties, of which at most one is lying.

import (
	"errors"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// Turn returns one turn at a rival's snapshot.
func Turn(peer, party string) Fetch {
	return Fetch{Peer: peer, Party: party, Within: 10 * time.Second, MaxBytes: 512 << 20}
}

// fetches is the record of attempts since the last that succeeded.
type fetches struct {
	startedAt time.Duration
	paused    *peer // the last whose turn ended part of the way through
	// known is the roster version under which the last began, and unsigned the newest under which one lacked signatures.
	known, unsigned uint64
}

func (c *Core) fetchFailed(from *peer, err error) {
	f := &c.follower.fetches
	from.limits.fetchAfter = c.now + (c.now - f.startedAt)
	if !errors.Is(err, ErrUnfinished) {
		return
	}
	if next := f.paused; next != nil && next.party != from.party {
		next.limits.fetchAfter = 0
		c.follow(next)
	}
	f.paused = from
}

// ServeSnapshot takes one of a party's streams to be sent a snapshot, and returns
// how to give it back, which is a call to the Core. It returns nil if there is
// none free. Each party has its own, so that none can keep another out.
// rival is the party, unless this node trusts it.
func (c *Core) ServeSnapshot(to string) (rival string, done func()) {
	const ownStreams = 4
	p := c.peers.byName[to]
	if p == nil || p.limits.snapshots >= ownStreams || (p.limits.snapshots > 0 && p.party != c.peers.party) {
		return "", nil
	}
	if !c.trusts(p) {
		rival = p.party
	}
	l := p.limits
	l.snapshots++
	return rival, func() { l.snapshots-- }
}

// fetchSnapshot asks for a snapshot in place of entries that a peer no longer has.
func (c *Core) fetchSnapshot(from *peer) {
	// A snapshot must not overtake a write. Left stuck, this node soon asks again.
	if c.now-c.follower.fetches.startedAt < c.timing.timeout || len(c.writer.pending) > 0 {
		return
	}
	if !c.Notary.Trusted && max(from.commit.Term, from.held.Term) < c.log.last().Term {
		return // This node's later term may have undone it.
	}
	if !c.trusts(from) && (c.now < from.limits.fetchAfter || c.levelWithMajority()) {
		return
	}
	if from.party != c.peers.party && !c.Notary.Trusted && c.leavesFetchToSibling() {
		return
	}
	c.follower.fetching = true
	fetch := Fetch{Peer: from.name}
	if !c.trusts(from) {
		fetch = Turn(from.name, from.party)
		if !c.onlyWitness(from) {
			fetch.Signers = c.known
		}
	}
	fetch.After, c.out.Fetch = c.commit, &fetch
	c.follower.fetches.startedAt, c.follower.fetches.known = c.now, c.known.Version
	c.restartRaft()
}

// levelWithMajority reports whether a majority of seats have committed no more
// than this node, so that they cannot have signed a later snapshot. One of them may
// be lying, so two rivals that are ahead outweigh them.
func (c *Core) levelWithMajority() bool {
	if c.believed(func(p *peer) uint64 { return one(!c.trusts(p) && p.commit.Index > c.commit) }) == 1 {
		return false
	}
	return c.quorum(ledger.Majority, 1, func(p *peer) uint64 {
		if c.alive(p) && p.commit.Index <= c.commit {
			return 1
		}
		return 0
	}) == 1
}

// The ways in which a fetched snapshot is refused. Nothing has changed.
var (
	// ErrDoctored means that its content is not what its certificate states.
	ErrDoctored = errors.New("the snapshot does not match its certificate")
	// ErrUnsigned means that a majority did not sign it with the keys that this
	// node knows. An honest peer's can be from before or after a change of roster.
	ErrUnsigned = errors.New("the snapshot lacks a majority's signatures")
	// ErrUnfinished means that a turn ended before it did.
	ErrUnfinished = errors.New("the snapshot's transfer is unfinished")
)

// Fetched reports the end of a Fetch: the view after the snapshot was restored
// and saved, or why it failed.
func (c *Core) Fetched(view *ledger.View, err error) {
	f := &c.follower
	f.fetching = false
	if err != nil {
		// Among one owner's nodes a bad snapshot means a bad disk, which its own node finds and reports.
		if errors.Is(err, ErrDoctored) && !c.Notary.Trusted {
			c.alarm(Alarm{Kind: AlarmBadSnapshot, Party: f.source.party, Message: f.source.name + " served a snapshot that does not match a majority's signatures"})
		} else if errors.Is(err, ErrUnsigned) {
			f.fetches.unsigned = max(f.fetches.unsigned, f.fetches.known)
			c.alarm(Alarm{Kind: AlarmBadSnapshot, Message: "a snapshot from " + f.source.name +
				" is forged or signed under another charter; if this lasts, give this node the newest charter.json"})
		}
		c.fetchFailed(f.source, err)
		return
	}
	if f.fetches.unsigned != 0 && f.fetches.unsigned < view.Roster.Version { // this node's keys were out of date
		c.alarms = slices.DeleteFunc(c.alarms, func(a Alarm) bool { return a.Kind == AlarmBadSnapshot && a.Party == "" })
	}
	f.fetches = fetches{}
	at := view.Applied
	if at.Term > c.term {
		c.term, c.vote = at.Term, 0
	}
	if last := c.log.last(); !c.log.has(at) && !c.Notary.Trusted {
		// Nothing shows whether the snapshot follows from this log, or is of another branch.
		c.out.Undone = c.certified < c.commit
		if at.Term < last.Term && c.recovery.floor.Before(last) {
			c.recovery.floor, c.recovery.gaveUp = last, last.Term
		}
		if at.Term == last.Term && c.certified < last.Index && c.keepsID() && c.term == at.Term {
			c.term, c.vote = at.Term+1, 0 // It must not acknowledge two branches of one term.
		}
	}
	for _, p := range c.peers.list {
		p.clash = clash{}
	}
	c.restored = at.Index
	c.commit, c.copies.released, f.advancedAt, c.intake.blindAt = at.Index, at.Index, c.now, c.now
	if c.Notary.Trusted {
		c.certified = at.Index
	}
	c.tiers.waiting = nil
	if !c.log.has(at) {
		c.log.reset(at)
		// Writes under way describe the old log. The snapshot is on disk already.
		c.writer.held, c.writer.written = at, at.Index
		for i := range c.writer.pending {
			c.writer.pending[i].last = at
		}
		c.write(Write{Restart: true, RestartAfter: at.Index, Sync: true})
	}
	c.raft = nil
	c.setView(*view)
	c.notePosition()
	c.restartRaft()
	for _, cmd := range c.takeOvertaken() {
		c.finish(cmd, nil, ErrUnknown)
	}
	c.follow(f.source)
}
