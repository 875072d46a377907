package core

import (
	"slices"

	"github.com/airpact/airpact/internal/replica/wire"
)

// copies keeps a log with one seat on two disks. There a commit means only that
// the seat has synced the entry, so:
//
//   - each node vouches only for what it has synced, and syncs all that it takes;
//   - each applies only what it has synced and another node has too, and so
//     shows and answers nothing else;
//   - a seat that cannot prove its disk hears from every node (recover.go).
type copies struct {
	// required is set, and stored, once a second node keeps up. A first mirror
	// that never starts must not stop the log, through which it would be retired.
	required bool
	released uint64 // the last entry handed to the machine
	told     uint64 // the last that peers were told is synced
}

// sole reports whether there is one seat, or was until a move that is under way.
func (c *Core) sole() bool { return len(c.view.Seats.Current) == 1 || len(c.view.Seats.Outgoing) == 1 }

func (c *Core) copying() bool { return c.copies.required && c.sole() }

func (c *Core) synced() uint64 { return min(c.commit, c.writer.held.Index) }

// storedCommit returns how much of the log on its disk a starting node takes as committed.
// Earlier releases called entries committed that the only seat alone held. An unproved disk
// may be a copy that ends in such entries, which have since been replaced. So a seat that may
// have been the only one learns again what is committed, beyond what two seats surely held.
func (c *Core) storedCommit(stored *wire.State) uint64 {
	commit := min(stored.Commit, c.log.last().Index)
	mayHaveBeenSole := c.copies.required && (c.sole() || c.log.lastSeatChange() != 0)
	if mayHaveBeenSole && c.member == 0 && slices.Contains(c.seatNodes(), c.Notary.Node) {
		return c.lastEndOfMove(commit)
	}
	return commit
}

// lastEndOfMove returns the last entry up to an index that ends a move, which takes two seats, or zero.
func (c *Core) lastEndOfMove(through uint64) (end uint64) {
	for _, index := range c.log.seatsAt {
		if index <= through && len(c.log.at(index).Data) == 0 {
			end = index
		}
	}
	return end
}

// release hands committed entries to the machine.
func (c *Core) release() {
	through := c.commit
	if c.copying() {
		through = c.lastEndOfMove(c.commit)
		for _, p := range c.peers.list {
			through = max(through, min(p.commit.Index, c.synced()))
		}
	}
	if k := &c.copies; through > k.released && !c.follower.fetching {
		c.out.Apply = append(c.out.Apply, c.log.between(k.released, through)...)
		k.released = through
	}
}

func (c *Core) advanceCopies() {
	defer c.release()
	if !c.sole() {
		return
	}
	k, f := &c.copies, &c.follower
	k.required = len(c.peers.list) > 0 && (k.required || slices.ContainsFunc(c.peers.list, func(p *peer) bool {
		return p.status.GetSole() && p.status.Commit.GetIndex() >= c.log.base.Index
	}))
	// What a source's last start fed may be lost there, and must not arrive after this node has said what it holds.
	if f.source != nil && !f.fetching && f.source.status.GetBoot() != f.sourceBoot {
		c.follow(f.source)
	}
	c.confirm()
	if c.synced() < c.commit && len(c.writer.pending) == 0 {
		c.write(Write{Sync: true})
	}
	if c.synced() != k.told {
		k.told = c.synced()
		for _, p := range c.peers.list {
			if p.feed.epoch != 0 || p == f.source {
				p.owe(atOnce)
			}
		}
	}
}

// awaitsCopy reports whether entries wait for a second disk, and no other node is heard.
func (c *Core) awaitsCopy() bool {
	return c.copying() && c.copies.released < c.commit && !slices.ContainsFunc(c.peers.list, c.alive)
}
