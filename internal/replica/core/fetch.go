package core

import (
	"errors"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// fetchSnapshot asks for a snapshot in place of entries that a peer no longer has.
func (c *Core) fetchSnapshot(from *peer) {
	// A snapshot must not overtake a write. Left stuck, this node soon asks again.
	if c.now-c.follower.failedAt < c.timing.timeout || len(c.writer.pending) > 0 {
		return
	}
	// Meanwhile this node neither votes nor applies, for as long as the peer likes.
	if !c.trusts(from) && c.levelWithMajority() {
		return
	}
	c.follower.fetching = true
	c.out.Fetch = &Fetch{Peer: from.name, After: c.commit}
	if !c.trusts(from) {
		c.out.Fetch.Signers = c.known
	}
	c.restartRaft()
}

// levelWithMajority reports whether a majority of seats have committed no more
// than this node, so that they cannot have signed a later snapshot.
func (c *Core) levelWithMajority() bool {
	return c.quorum(ledger.Majority, 1, func(p *peer) uint64 {
		if c.alive(p) && p.status.GetCommit().GetIndex() <= c.commit {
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
			c.alarm(Alarm{Kind: AlarmBadSnapshot, Message: "a snapshot from " + f.source.name +
				" is forged or signed under another charter; if this lasts, give this node the newest charter.json"})
		}
		f.failedAt = c.now
		return
	}
	at := view.Applied
	if at.Term > c.term {
		c.term, c.vote = at.Term, 0
	}
	c.commit, c.copies.released, f.advancedAt, c.intake.blindAt = at.Index, at.Index, c.now, c.now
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
	c.restartRaft()
	for _, cmd := range c.takeOvertaken() {
		c.finish(cmd, nil, ErrUnknown)
	}
	c.follow(f.source)
}
