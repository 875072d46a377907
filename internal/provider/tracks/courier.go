package tracks

// This file carries reports from the node that took them to the book of their provider.
//
// A report normally gets there by one message that may be dropped. So its taker offers it again, in a parcel, once it should
// be in the book, and forgets it only when the provider says that it is. The provider then finds nearly all of a parcel there
// already, and writes nothing. A parcel is offered at once if the provider has been out of reach, or this node has restarted.
//
// Each second every node also tells every other what it owes that node's provider. So a search can name the times of which
// reports may still be elsewhere.

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// Network carries messages between nodes, and may drop them.
type Network interface {
	Send(to string, message []byte)
	Listen(onMessage func(from, provider string, message []byte), onDown func(peer string), onStream func(from string, conn net.Conn))
}

// A message begins with its kind.
const (
	// toldMessage has entries that were not shared as positions. It gets no answer.
	toldMessage = 1 + iota
	// offerMessage has a number (8) and entries. savedMessage has that number, and says that the book has them all.
	offerMessage
	savedMessage
	// debtMessage has the sender's time, and the two spans of a debt, in milliseconds (8 each).
	debtMessage
	// lentMessage has the length of a provider's id (1), that id, and entries of its flights. Only siblings send it: see lend.go.
	lentMessage
)

const (
	// courierVersion is the pool version from which nodes know these messages.
	courierVersion = 7
	writeInterval  = 100 * time.Millisecond
	// offerDelay is longer than a report takes to reach the book.
	offerDelay = patience + (leaderTurns+10)*turnInterval
	// maxEntries bounds a message, and the work that it makes.
	maxEntries = 2048
	// maxToldBytes bounds what waits for one provider between two writes. The spool has any more.
	maxToldBytes = 1 << 20
	// answerTime is how long an offer may take, and awayTime how long a node may go unheard.
	answerTime = 5 * time.Second
	awayTime   = 3 * time.Second
	// maxAbsorbing is how many other nodes' offers are worked on at once.
	maxAbsorbing = 2
)

// peer is what a node has last said.
type peer struct {
	debt
	saidMS int64
	heard  time.Time
}

// offer is one that another node has made.
type offer struct {
	from    string
	number  uint64
	entries []entry
}

// courier is safe for concurrent use.
type courier struct {
	Config
	keeper  *Keeper
	spool   *spool
	started time.Time
	// offers has room for one from each node.
	offers chan offer
	// sending is held while told entries are in neither told nor the network. It is taken before mu.
	sending sync.Mutex

	mu sync.Mutex
	// told has each provider's entries that wait to be sent.
	told  map[string][]byte
	peers map[string]peer
	// busy has the providers that are being offered parcels, and offering the nodes whose offers wait here.
	busy, offering map[string]bool
	// waiting has a channel for each offer that is out.
	waiting map[receipt]chan struct{}
}

// receipt is the answer that an offer needs.
type receipt struct {
	from   string
	number uint64
}

func newCourier(c Config, k *Keeper) *courier {
	own := &courier{
		Config: c, keeper: k, spool: openSpool(c.Disk, c.Folder), started: time.Now(), offers: make(chan offer, 1024),
		told: map[string][]byte{}, peers: map[string]peer{}, busy: map[string]bool{}, offering: map[string]bool{}, waiting: map[receipt]chan struct{}{},
	}
	own.spool.lend = own.lend
	return own
}

// Keep takes a report of any provider's flight, and keeps it until that provider's book has it. It never waits for a log or a disk.
// The report's answer must wait for the Batch.
func (k *Keeper) Keep(r Report) *Batch {
	e := r.entry()
	if r.Home == k.config.Proposer.Provider {
		k.hear(e.flight, e.point)
	}
	return k.courier.spool.add(r.Home, e)
}

// Tell sends a report that has been kept to the nodes of its provider, so that its track shows it at once.
func (k *Keeper) Tell(r Report) {
	c := k.courier
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.told[r.Home]) < maxToldBytes {
		c.told[r.Home] = r.entry().appendTo(c.told[r.Home])
	}
}

// SendTold returns once all that Tell was given has been sent. It never waits for a peer.
func (k *Keeper) SendTold() { k.courier.sendTold() }

func (c *courier) start(ctx context.Context, duties *attempts.Duties) {
	c.Network.Listen(c.receive, nil, nil)
	duties.Every(ctx, writeInterval, c.spool.write)
	duties.Every(ctx, writeInterval, c.sendTold)
	duties.Every(ctx, turnInterval, func() { c.turn(ctx, duties) })
	for range maxAbsorbing {
		duties.Go(func() { c.absorbOffers(ctx) })
	}
	duties.Go(func() {
		<-ctx.Done()
		c.spool.closeFiles()
	})
}

func (c *courier) flush() {
	c.sendTold()
	c.spool.write()
}

func (c *courier) hasNetwork() bool { return c.Proposer.Index.PoolVersion() >= courierVersion }

// otherNodes returns a provider's nodes but this one. It returns false if the pool has no such provider.
func (c *courier) otherNodes(provider string) (names []string, isMember bool) {
	members := c.Proposer.Index.Charter().Providers
	i := slices.IndexFunc(members, func(p charter.Provider) bool { return p.ID == provider })
	if i < 0 {
		return nil, false
	}
	for _, n := range members[i].Nodes {
		if n.Name != c.Node {
			names = append(names, n.Name)
		}
	}
	return names, true
}

func (c *courier) sendTold() {
	c.sending.Lock()
	defer c.sending.Unlock()
	c.mu.Lock()
	told := c.told
	if len(told) == 0 {
		c.mu.Unlock()
		return
	}
	c.told = map[string][]byte{}
	c.mu.Unlock()
	if !c.hasNetwork() {
		return
	}
	for home, entries := range told {
		nodes, _ := c.otherNodes(home)
		for some := range slices.Chunk(entries, maxEntries*entryBytes) {
			message := append([]byte{toldMessage}, some...)
			for _, to := range nodes {
				c.Network.Send(to, message)
			}
		}
	}
}

// turn begins the offers that are due, and tells each node what its provider is owed.
func (c *courier) turn(ctx context.Context, duties *attempts.Duties) {
	for home := range c.spool.debts() {
		switch nodes, isMember := c.otherNodes(home); {
		case home == c.Proposer.Provider:
			c.deliver(ctx, duties, home, c.Node)
		case !c.hasNetwork():
		case isMember:
			c.deliverToRival(ctx, duties, home, nodes)
		case c.Logs.PoolReady() == nil: // It has left the pool.
			if p := c.spool.next(home, offerDelay); p != nil {
				c.spool.remove(p, false)
			}
		}
	}
	if c.hasNetwork() {
		c.tellDebts()
	}
}

func (c *courier) deliverToRival(ctx context.Context, duties *attempts.Duties, home string, nodes []string) {
	c.mu.Lock()
	nodes = slices.DeleteFunc(nodes, func(name string) bool { return time.Since(c.peers[name].heard) > awayTime })
	c.mu.Unlock()
	if len(nodes) > 0 {
		c.deliver(ctx, duties, home, nodes[rand.N(len(nodes))])
	} else if time.Since(c.started) > awayTime {
		c.spool.hurry(home)
	}
}

func (c *courier) tellDebts() {
	debts, nowMS := c.spool.debts(), c.Proposer.Time()/1000
	for _, member := range c.Proposer.Index.Charter().Providers {
		d, is := debts[member.ID]
		if !is {
			d = debt{noSpan, noSpan}
		}
		message := []byte{debtMessage}
		for _, ms := range [...]int64{nowMS, d.owed.from, d.owed.until, d.dropped.from, d.dropped.until} {
			message = be.AppendUint64(message, uint64(ms))
		}
		for _, n := range member.Nodes {
			if n.Name != c.Node {
				c.Network.Send(n.Name, message)
			}
		}
	}
}

// owed returns the times of which some node is known to have, or to have dropped, reports that this provider may lack.
func (c *courier) owed() []span {
	own := c.spool.debts()[c.Proposer.Provider]
	spans, members := []span{own.owed, own.dropped}, c.Proposer.Index.Charter()
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, p := range c.peers {
		if n, _ := members.Node(name); n != nil {
			spans = append(spans, p.owed, p.dropped)
		}
	}
	return slices.DeleteFunc(spans, func(s span) bool { return s.from >= s.until })
}

// awaited adds to owed the time since any node was last heard. That node may since have taken reports, which may be dated earlier.
func (c *courier) awaited(nowMS int64) []span {
	spans, members := c.owed(), c.Proposer.Index.Charter().Providers
	if !c.hasNetwork() {
		return spans
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, member := range members {
		for _, n := range member.Nodes {
			p := c.peers[n.Name]
			isStale := nowMS-p.saidMS > index.MaxForesight/1000+awayTime.Milliseconds() // It has waited in a queue.
			if n.Name != c.Node && (isStale || time.Since(p.heard) > awayTime) {
				spans = append(spans, span{p.saidMS - index.MaxReportAge/1000, math.MaxInt64})
			}
		}
	}
	return spans
}

// deliver offers a provider's parcels that are due to one of its nodes, unless that is being done already.
func (c *courier) deliver(ctx context.Context, duties *attempts.Duties, home, to string) {
	if !c.mark(c.busy, home, true) {
		return
	}
	duties.Go(func() {
		defer c.mark(c.busy, home, false)
		for p := c.spool.next(home, offerDelay); p != nil && ctx.Err() == nil; p = c.spool.next(home, offerDelay) {
			entries, err := c.spool.read(p)
			slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.flight[:], b.flight[:]) })
			for some := range slices.Chunk(entries, maxEntries) {
				if !c.offer(ctx, to, some) {
					c.spool.hurry(home)
					return
				}
			}
			c.spool.remove(p, err != nil)
		}
	})
}

// mark reports whether it has changed a set.
func (c *courier) mark(set map[string]bool, name string, is bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	was := set[name]
	set[name] = is
	return was != is
}

// offer reports whether a node's book has some reports.
func (c *courier) offer(ctx context.Context, to string, entries []entry) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	if to == c.Node {
		return c.keeper.absorb(ctx, entries) == nil
	}
	wanted, saved := receipt{to, rand.Uint64()}, make(chan struct{}, 1)
	c.mu.Lock()
	c.waiting[wanted] = saved
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.waiting, wanted)
	}()
	message := be.AppendUint64([]byte{offerMessage}, wanted.number)
	for _, e := range entries {
		message = e.appendTo(message)
	}
	c.Network.Send(to, message)
	select {
	case <-saved:
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *courier) receive(from, provider string, message []byte) {
	if len(message) < 9 || len(message) > 9+maxEntries*entryBytes {
		return
	}
	number := func(i int) int64 { return int64(be.Uint64(message[1+8*i:])) }
	switch message[0] {
	case toldMessage:
		c.hearTold(c.entriesFrom(provider, message[1:]))
	case lentMessage:
		if provider == c.Proposer.Provider {
			c.borrow(message[1:])
		}
	case offerMessage:
		if c.mark(c.offering, from, true) {
			select {
			case c.offers <- offer{from, uint64(number(0)), c.entriesFrom(provider, message[9:])}:
			default:
				c.mark(c.offering, from, false)
			}
		}
	case savedMessage:
		c.mu.Lock()
		defer c.mu.Unlock()
		select {
		case c.waiting[receipt{from, uint64(number(0))}] <- struct{}{}:
		default:
		}
	case debtMessage:
		if len(message) >= 1+5*8 {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.peers[from] = peer{debt{span{number(1), number(2)}, span{number(3), number(4)}}, number(0), time.Now()}
		}
	}
}

// entriesFrom marks those of a rival, since they come with no proof that it was shown a pass.
func (c *courier) entriesFrom(provider string, text []byte) []entry {
	entries := parseEntries(text)
	for i := range entries {
		entries[i].unverified = entries[i].unverified || provider != c.Proposer.Provider
	}
	return entries
}

// hearTold leaves any report that it cannot place at once to its parcel.
func (c *courier) hearTold(entries []entry) {
	x, nowMS := c.Proposer.Index, c.Proposer.Time()/1000
	for _, e := range entries {
		flight := x.Get(e.flight)
		isOwn := flight != nil && c.Flights.Owns(flight)
		if !isOwn {
			archived, _ := c.keeper.records.Archived(e.flight)
			isOwn = archived != nil
		}
		isRecent := e.ms > nowMS-(index.MaxReportAge+index.MaxForesight)/1000 && e.ms < nowMS+index.MaxForesight/1000
		if isOwn && isRecent {
			c.keeper.hear(e.flight, e.point)
		}
	}
}

func (c *courier) absorbOffers(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case o := <-c.offers:
			step, cancel := context.WithTimeout(ctx, answerTime)
			err := c.keeper.absorb(step, o.entries)
			cancel()
			if c.mark(c.offering, o.from, false); err == nil {
				c.Network.Send(o.from, be.AppendUint64([]byte{savedMessage}, o.number))
			}
		}
	}
}
