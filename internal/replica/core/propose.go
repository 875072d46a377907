package core

import (
	"slices"
	"time"

	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

// Limits on the commands that one node has waiting. Urgent ones may use twice as much.
const (
	// MaxCommandBytes is the largest command.
	MaxCommandBytes    = 8 << 20
	maxWaitingCommands = 2048
	maxWaitingBytes    = 12 << 20
	maxBatchBytes      = 128 << 10
)

// proposer sees this node's commands into the log, once each, across leaders.
//
// Commands travel in signed batches with rising numbers, and the ledger applies
// a batch only if its number is the node's highest yet. So a batch can be resent
// freely, and one that was overtaken can never apply, which makes it safe to put
// its commands in a new one.
type proposer struct {
	queue    []command // urgent ones first
	batches  []batch   // sent and unresolved, by seq
	seq      uint64
	count    int
	bytes    int
	sealedAt time.Duration
	resend   bool
	// relayUntil is set when batches stall. Until then they also go through the other seats.
	relayUntil time.Duration
}

type command struct {
	data    []byte
	class   Class
	ticket  any
	expires time.Duration
}

type batch struct {
	seq      uint64
	data     []byte
	commands []command
	sentAt   time.Duration
}

// Submit queues a command. Unless it fails at once, a Result with the ticket follows.
func (c *Core) Submit(data []byte, class Class, ticket any) error {
	p := &c.proposer
	share := 1 + int(class)
	switch {
	case !c.Available():
		return ErrNoMajority
	case p.count >= share*maxWaitingCommands, p.bytes+len(data) > share*maxWaitingBytes, len(data) > MaxCommandBytes:
		return ErrOverloaded
	}
	p.count++
	p.bytes += len(data)
	p.enqueue(command{data: data, class: class, ticket: ticket, expires: c.now + commandLife})
	return nil
}

func (p *proposer) enqueue(cmd command) {
	i := len(p.queue)
	for i > 0 && p.queue[i-1].class < cmd.class {
		i--
	}
	p.queue = slices.Insert(p.queue, i, cmd)
}

func (c *Core) finish(cmd command, value any, err error) {
	c.proposer.count--
	c.proposer.bytes -= len(cmd.data)
	c.out.Results = append(c.out.Results, Result{Ticket: cmd.ticket, Value: value, Err: err})
}

// seal signs what is queued and sends it on its way.
func (c *Core) seal() {
	p := &c.proposer
	if p.resend {
		p.resend = false
		for i := range p.batches {
			c.offer(&p.batches[i])
		}
	}
	if len(p.queue) == 0 || !c.paced(p.sealedAt) {
		return
	}
	p.sealedAt = c.now
	for len(p.queue) > 0 {
		p.seq = max(p.seq, c.view.Session) + 1
		w := &wire.Batch{Node: c.Notary.Node, Seq: p.seq, Boot: c.boot}
		for bytes := 0; len(w.Commands) < min(len(p.queue), ledger.MaxBatchCommands); {
			data := p.queue[len(w.Commands)].data
			if bytes += len(data); bytes > maxBatchBytes && len(w.Commands) > 0 {
				break
			}
			w.Commands = append(w.Commands, data)
		}
		w.Signature = c.Notary.Sign(c.Notary.Batch(w)).Signature
		n := len(w.Commands)
		p.batches = append(p.batches, batch{seq: w.Seq, data: ledger.Encode(&wire.Payload{Batch: w}), commands: slices.Clone(p.queue[:n])})
		p.queue = slices.Delete(p.queue, 0, n)
		c.offer(&p.batches[len(p.batches)-1])
	}
}

func (c *Core) offer(b *batch) {
	b.sentAt = c.now
	c.toLeader(b.data)
	if c.leading() || c.now >= c.proposer.relayUntil {
		return
	}
	for _, seat := range c.view.Seats.Current {
		if p := c.peers.byName[seat.Node]; p != nil && p != c.election.leader {
			env := c.envelope(p, len(b.data))
			env.Relays = append(env.Relays, b.data)
		}
	}
}

func (c *Core) toLeader(data []byte) {
	if c.leading() {
		c.intake.add(c.now, data, c.timing.timeout)
	} else if leader := c.election.leader; leader != nil {
		env := c.envelope(leader, len(data))
		env.Proposals = append(env.Proposals, data)
	}
}

// resolve ends the commands of an applied batch.
func (c *Core) resolve(applied *wire.Batch, results []any) {
	p := &c.proposer
	i := slices.IndexFunc(p.batches, func(b batch) bool { return b.seq == applied.Seq })
	if i < 0 || applied.Boot != c.boot {
		return
	}
	for j, cmd := range p.batches[i].commands {
		c.finish(cmd, results[j], nil)
	}
	p.batches = slices.Delete(p.batches, i, i+1)
}

// takeOvertaken removes the batches that can no longer apply, and returns their commands.
func (c *Core) takeOvertaken() (commands []command) {
	p := &c.proposer
	for len(p.batches) > 0 && p.batches[0].seq <= c.view.Session {
		commands = append(commands, p.batches[0].commands...)
		p.batches = slices.Delete(p.batches, 0, 1)
	}
	return commands
}

func (c *Core) requeueSkipped() {
	for _, cmd := range c.takeOvertaken() {
		if c.now < cmd.expires {
			c.proposer.enqueue(cmd)
		} else {
			c.finish(cmd, nil, ErrUnknown)
		}
	}
}

func (c *Core) beatProposer() {
	p := &c.proposer
	p.batches = slices.DeleteFunc(p.batches, func(b batch) bool {
		if slices.ContainsFunc(b.commands, func(cmd command) bool { return c.now < cmd.expires }) {
			return false
		}
		for _, cmd := range b.commands {
			c.finish(cmd, nil, ErrUnknown)
		}
		return true
	})
	if len(p.batches) == 0 || c.now-p.batches[0].sentAt < c.timing.timeout {
		return
	}
	// A batch that is in the log and waits only for the disks or the machine is not stalled.
	if b := &p.batches[0]; c.intake.landedWithin(c.now, b.data, 4*c.timing.timeout) {
		return
	}
	p.resend = true
	if c.leaderAlive() && c.view.Applied.Index == c.commit {
		p.relayUntil = c.now + commandLife
	}
}

// Abandon ends every waiting command, before the Core is dropped.
func (c *Core) Abandon() {
	p := &c.proposer
	for _, b := range p.batches {
		p.queue = append(p.queue, b.commands...)
	}
	for _, cmd := range p.queue {
		c.finish(cmd, nil, ErrUnknown)
	}
	p.queue, p.batches = nil, nil
}
