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
	queue   []command // urgent ones first
	batches []batch   // sent and unresolved, by seq
	seq     uint64
	round   uint64 // of the newest batch
	count   int
	bytes   int
	sealAt  time.Duration
	resend  bool
	// When none of its batches lands for a while, it sends the oldest through
	// every seat. Once that lands, the rest follow, and for a time each batch also
	// goes through one seat. Resending everything at once would feed an overload.
	movedAt    time.Duration
	stalls     int // since a batch last landed
	relay      int // counts the choices of seat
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
	commands []command // none if it only proves a read round, or no one waits for it
	round    uint64    // the newest read round begun before it was sealed
	expires  time.Duration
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
		p.resend, p.movedAt = false, c.now
		for _, b := range p.batches {
			if !c.intake.hasLanded(b.data) {
				c.offer(b.data)
			}
		}
	}
	if (len(p.queue) == 0 && !c.wantsBatch()) || c.gathering() || !c.paced(&p.sealAt, c.sealGap(), sealBurst) {
		return
	}
	if len(p.batches) == 0 {
		p.movedAt, p.stalls = c.now, 0
	}
	for first := true; first || len(p.queue) > 0; first = false {
		p.round = c.reads.round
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
		p.batches = append(p.batches, batch{
			seq: w.Seq, data: ledger.Encode(&wire.Payload{Batch: w}), commands: slices.Clone(p.queue[:n]), round: p.round, expires: c.now + commandLife,
		})
		p.queue = slices.Delete(p.queue, 0, n)
		c.offer(p.batches[len(p.batches)-1].data)
	}
}

// sealGap grows with the commands under way. Each batch costs every seat a signature
// check, and a short wait matters less when answers take long anyway.
func (c *Core) sealGap() time.Duration {
	return 2*c.timing.pace + time.Duration(min(c.proposer.count, 128))*40*time.Microsecond
}

// longestGathering bounds what gathering adds to a command's wait.
const longestGathering = 25 * time.Millisecond

// gathering reports whether commands should wait for company, because this node's batches are
// overdue. A pool that is short of processors would otherwise spend a third of them on the signatures
// of tiny batches. The wait is half of the lateness, and ends as soon as those batches land.
func (c *Core) gathering() bool {
	batches := c.proposer.batches
	if len(batches) == 0 {
		return false
	}
	oldest, newest := batches[0].expires-commandLife, batches[len(batches)-1].expires-commandLife
	overdue := newest - oldest - 3*c.view.Roster.RoundTrip/2 - 5*time.Millisecond
	until := newest + min(overdue/2, longestGathering)
	if c.now < until {
		c.out.wake(until)
	}
	return c.now < until
}

func (c *Core) offer(data []byte) {
	c.toLeader(data)
	if c.now < c.proposer.relayUntil {
		if seats := c.relays(); len(seats) > 0 {
			c.relayThrough(seats[c.proposer.relay%len(seats)], data)
		}
	}
}

// relays returns the seats that could pass a batch to the leader.
func (c *Core) relays() (seats []*peer) {
	for _, seat := range c.view.Seats.Current {
		if p := c.peers.byName[seat.Node]; p != nil && p != c.election.leader && !c.leading() && (!p.contact || c.alive(p)) {
			seats = append(seats, p)
		}
	}
	return seats
}

func (c *Core) relayThrough(p *peer, data []byte) {
	env := c.envelope(p, len(data))
	env.Relays = append(env.Relays, data)
}

func (p *proposer) progressed(now time.Duration) {
	p.movedAt, p.resend, p.stalls = now, p.resend || p.stalls > 0, 0
}

func (c *Core) toLeader(data []byte) {
	if c.leading() {
		c.intake.add(data)
	} else if leader := c.election.leader; leader != nil {
		env := c.envelope(leader, len(data))
		env.Proposals = append(env.Proposals, data)
	}
}

// resolve ends the commands of an applied batch.
func (c *Core) resolve(o *ledger.Outcome) {
	p, applied := &c.proposer, o.Own
	i := slices.IndexFunc(p.batches, func(b batch) bool { return b.seq == applied.Seq })
	if i < 0 || applied.Boot != c.boot {
		return
	}
	for j, cmd := range p.batches[i].commands {
		c.finish(cmd, o.Results[j], nil)
	}
	c.proveByBatch(p.batches[i].round, o.Applied)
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
		if c.now < b.expires {
			return false
		}
		for _, cmd := range b.commands {
			c.finish(cmd, nil, ErrUnknown)
		}
		return true
	})
	if c.now-c.reads.freshAt >= releaseAfter {
		c.releaseWaiters()
	}
	// A batch that is in the log waits only for the disks or the machine.
	i := slices.IndexFunc(p.batches, func(b batch) bool { return c.now-p.movedAt >= c.timing.timeout && !c.intake.hasLanded(b.data) })
	if i < 0 {
		return
	}
	p.movedAt = c.now
	p.stalls++
	c.toLeader(p.batches[i].data)
	if c.leaderAlive() {
		p.relay, p.relayUntil = p.relay+1, c.now+commandLife
		for _, seat := range c.relays() {
			c.relayThrough(seat, p.batches[i].data)
		}
	}
}

// releaseWaiters ends the commands that wait at a node with no majority, so that
// their clients can try another. Their batches stay on offer, and may still land.
func (c *Core) releaseWaiters() {
	for i := range c.proposer.batches {
		b := &c.proposer.batches[i]
		for _, cmd := range b.commands {
			c.finish(cmd, nil, ErrUnknown)
		}
		b.commands = nil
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
