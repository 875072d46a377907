package core

import (
	"errors"
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// A rival's snapshot cannot be checked until its end, and meanwhile this node
// neither votes nor applies. So each attempt has an allowance, which doubles
// when one is used up, and a party that fails sits out for as long as it took.
const (
	firstFetchTime  = 10 * time.Second
	firstFetchBytes = 512 << 20
	maxFetchDoubles = 7
)

// fetches is the record of attempts since the last that succeeded.
type fetches struct {
	startedAt time.Duration
	within    time.Duration
	overruns  int
	failures  map[string]int // by party
	// known is the roster version under which the last began, and unsigned the newest under which one lacked signatures.
	known, unsigned uint64
}

// doublings counts only as many overruns as other parties have failed, so that none earns more by itself.
func (f *fetches) doublings(party string) int {
	others := -f.failures[party]
	for _, n := range f.failures {
		others += n
	}
	return min(f.overruns, others, maxFetchDoubles)
}

func (c *Core) fetchFailed(from *peer, err error) {
	f := &c.follower.fetches
	if f.within == 0 {
		return
	}
	took := c.now - f.startedAt
	if took >= f.within || errors.Is(err, ErrOversized) {
		f.overruns++
	}
	if f.failures == nil {
		f.failures = map[string]int{}
	}
	f.failures[from.party]++
	from.limits.fetchAfter = c.now + took
}

// ServeSnapshot takes one of a party's turns to be sent a snapshot, and returns
// how to give it back, which is a call to the Core. It returns nil if there is
// none free. Each party has its own, so that none can keep another out.
func (c *Core) ServeSnapshot(to string) (done func()) {
	const ownTurns = 4
	p := c.peers.byName[to]
	if p == nil || p.limits.snapshots >= ownTurns || (p.limits.snapshots > 0 && p.party != c.peers.party) {
		return nil
	}
	l := p.limits
	l.snapshots++
	return func() { l.snapshots-- }
}

// fetchSnapshot asks for a snapshot in place of entries that a peer no longer has.
func (c *Core) fetchSnapshot(from *peer) {
	// A snapshot must not overtake a write. Left stuck, this node soon asks again.
	if c.now-c.follower.failedAt < c.timing.timeout || len(c.writer.pending) > 0 {
		return
	}
	if !c.Notary.Trusted && max(from.commit.Term, from.held.Term) < c.log.last().Term {
		return // This node's later term may have undone it.
	}
	if !c.trusts(from) && (c.now < from.limits.fetchAfter || c.levelWithMajority()) {
		return
	}
	c.follower.fetching = true
	c.out.Fetch = &Fetch{Peer: from.name, After: c.commit}
	tries := &c.follower.fetches
	if !c.trusts(from) {
		n := tries.doublings(from.party)
		c.out.Fetch.Within, c.out.Fetch.MaxBytes = firstFetchTime<<n, firstFetchBytes<<n
		if !c.onlyWitness(from) {
			c.out.Fetch.Signers = c.known
		}
	}
	tries.startedAt, tries.within, tries.known = c.now, c.out.Fetch.Within, c.known.Version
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
	// ErrOversized means that it went on past the Fetch's MaxBytes.
	ErrOversized = errors.New("the snapshot is larger than this attempt allows")
)

// Fetched reports the end of a Fetch: the view after the snapshot was restored
// and saved, or why it failed.
func (c *Core) Fetched(view *ledger.View, err error) {
	f := &c.follower
	f.fetching = false
	if err != nil {
		if errors.Is(err, ErrDoctored) {
			c.alarm(Alarm{Kind: AlarmBadSnapshot, Party: f.source.party, Message: f.source.name + " served a snapshot that does not match a majority's signatures"})
		} else if errors.Is(err, ErrUnsigned) {
			f.fetches.unsigned = max(f.fetches.unsigned, f.fetches.known)
			c.alarm(Alarm{Kind: AlarmBadSnapshot, Message: "a snapshot from " + f.source.name +
				" is forged or signed under another charter; if this lasts, give this node the newest charter.json"})
		}
		f.failedAt = c.now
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
