package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rig/link"
)

// kind is a kind of fault. What it does lasts until the round ends.
type kind struct {
	name  string
	make  func(*cluster, context.Context)
	needs need
}

// need is what a kind of fault starts from.
type need uint8

const (
	anyPool need = iota
	// wholePool is one that was whole when the round began, so that only a minority of each log is ever harmed.
	wholePool
	// untouchedPool is a whole one in which this is the round's first fault.
	untouchedPool
)

func allKinds() []kind {
	return []kind{
		{"kill", (*cluster).killSome, anyPool},
		{"stop", (*cluster).stopOne, anyPool},
		{"pause", (*cluster).pauseSome, anyPool},
		{"providers", (*cluster).loseProviders, anyPool},
		{"power", (*cluster).losePower, anyPool},
		{"partition", (*cluster).partition, anyPool},
		{"one-way", (*cluster).partitionOneWay, anyPool},
		{"partial", (*cluster).partitionPartly, anyPool},
		{"link", (*cluster).cutLink, wholePool},
		{"delay", (*cluster).delay, anyPool},
		{"clock", (*cluster).jumpClocks, anyPool},
		{"clock-relay", (*cluster).relayClocks, anyPool},
		{"charter", (*cluster).changeCharter, anyPool},
		{"restore", (*cluster).restoreBook, anyPool},
		{"disk-error", (*cluster).upsetDisks, wholePool},
		{"seat-move", (*cluster).upsetSeatMove, anyPool},
		{"snapshot", (*cluster).upsetSnapshot, wholePool},
		{"wipe", (*cluster).wipe, wholePool},
		{"rollback", (*cluster).rollBack, wholePool},
		{"amnesia", (*cluster).forget, wholePool},
		{"bit-flip", (*cluster).flipBits, wholePool},
		{"rot", (*cluster).rot, untouchedPool},
		{"mirrors", (*cluster).harmMirrors, untouchedPool},
		{"book-outage", (*cluster).rebootBesideAbsent, untouchedPool},
		{"book-amnesia", (*cluster).forgetInBook, untouchedPool},
		{"replace", (*cluster).replaceNode, untouchedPool},
		{"one-provider", (*cluster).harmOneProvider, untouchedPool},
		{"bare-majority", (*cluster).leaveBareMajority, untouchedPool},
		{"seat-lost", (*cluster).loseSeatInPowerCut, untouchedPool},
		{"away", (*cluster).returnToBareMajority, untouchedPool},
		{"twins", (*cluster).runTwins, untouchedPool},
	}
}

// namedKinds are drawn only if a run names them, so that every other run's seed keeps its faults.
func namedKinds() []kind {
	return []kind{
		{"standby", (*cluster).moveToStandbyAndBack, untouchedPool},
		{"bare-charter", (*cluster).governBareMajority, untouchedPool},
		{"zone", (*cluster).loseZone, untouchedPool},
	}
}

// FaultNames lists the kinds of fault that a run draws by default.
func FaultNames() []string { return namesOf(allKinds()) }

// FaultChoices lists every kind that a run may name.
func FaultChoices() []string { return namesOf(slices.Concat(allKinds(), namedKinds())) }

func namesOf(kinds []kind) (list []string) {
	for _, k := range kinds {
		list = append(list, k.name)
	}
	return list
}

func findKinds(wanted []string) ([]kind, error) {
	if unknown := without(wanted, FaultChoices()...); len(unknown) > 0 {
		return nil, fmt.Errorf("there is no fault %q: choose from %s", unknown[0], strings.Join(FaultChoices(), ", "))
	}
	if len(wanted) == 0 {
		return allKinds(), nil
	}
	return slices.DeleteFunc(slices.Concat(allKinds(), namedKinds()), func(k kind) bool { return !slices.Contains(wanted, k.name) }), nil
}

// longHold is the least for which a round is kept that must show progress. Shorter ones heal in the midst of a recovery.
const longHold = 3 * time.Second

// torment makes rounds of one to three faults at once until the deadline, and leaves the pool healed.
// It deals the kinds like cards, so that even a short run meets many.
// Twins come no sooner than liesFrom, and are then dealt next.
func (c *cluster) torment(ctx context.Context, kinds []kind, liesFrom, deadline time.Time) {
	var twins []kind
	if i := slices.IndexFunc(kinds, func(k kind) bool { return k.name == "twins" }); i >= 0 {
		twins, kinds = kinds[i:i+1], slices.Concat(kinds[:i], kinds[i+1:])
	}
	dealer := rand.New(rand.NewPCG(c.seed, 0))
	var deck []kind
	for round := uint64(1); time.Now().Before(deadline) && pause(ctx, time.Duration(dealer.Int64N(int64(1500*time.Millisecond)))); round++ {
		if twins != nil && !time.Now().Before(liesFrom) {
			deck, kinds, twins = slices.Concat(twins, deck), slices.Concat(kinds, twins), nil
		}
		if len(deck) == 0 {
			deck = shuffled(dealer, kinds)
		}
		hand := deck[:min(len(deck), 1+dealer.IntN(3))]
		if i := slices.IndexFunc(hand[1:], func(k kind) bool { return k.needs == untouchedPool }); i >= 0 {
			hand = hand[:1+i]
		}
		deck = deck[len(hand):]
		if (c.endLie != nil || slices.ContainsFunc(hand, func(k kind) bool { return k.needs != anyPool })) && !c.settle(ctx) {
			return
		}
		c.random = rand.New(rand.NewPCG(c.seed, round))
		hold := oneOf(c.random, c.between(0, time.Second), c.between(time.Second, longHold), c.between(longHold, 7*time.Second))
		c.noteSound(c.statuses(ctx))
		for _, k := range hand {
			k.make(c, ctx)
			pause(ctx, c.between(0, 600*time.Millisecond))
		}
		if c.lasting || hold >= longHold {
			c.demandProgress(ctx, hold)
		} else {
			pause(ctx, hold)
		}
		c.heal(ctx)
	}
	c.settle(ctx)
}

func (c *cluster) between(least, most time.Duration) time.Duration {
	return least + time.Duration(c.random.Int64N(int64(most-least)))
}

// minority is the most providers that a pool can do without.
func (c *cluster) minority() int { return (len(c.providers) - 1) / 2 }

// The parts that a node can play.
var (
	leads       = func(s *client.Status) bool { return s.Leader == s.Node }
	votes       = func(s *client.Status) bool { return s.Voter }
	leadsBook   = func(s *client.Status) bool { return s.Book.Leader == s.Node }
	votesInBook = func(s *client.Status) bool { return s.Book.Voter }
	anything    = func(*client.Status) bool { return true }
)

// playing picks one of the nodes that plays a part or, if none does, any of them.
func (c *cluster) playing(ctx context.Context, part func(*client.Status) bool, among []*pool.Node) *pool.Node {
	statuses, among := c.statuses(ctx), shuffled(c.random, among)
	return among[max(0, slices.IndexFunc(among, func(n *pool.Node) bool { return statuses[n] != nil && part(statuses[n]) }))]
}

// victims picks up to most nodes, and favours those with a duty.
func (c *cluster) victims(ctx context.Context, most int) (nodes []*pool.Node) {
	for range min(1+c.random.IntN(most), len(c.pool.Nodes)) {
		nodes = append(nodes, c.playing(ctx, oneOf(c.random, leads, leads, votes, leadsBook, anything), without(c.pool.Nodes, nodes...)))
	}
	return nodes
}

// someProviders picks providers, the leader's among them more often than not.
func (c *cluster) someProviders(ctx context.Context, count int) (ids []string, nodes []*pool.Node) {
	first := c.playing(ctx, oneOf(c.random, leads, anything), c.pool.Nodes).Provider
	ids = append([]string{first}, shuffled(c.random, without(c.providers, first))...)[:min(count, len(c.providers))]
	return ids, c.nodesOf(ids)
}

func (c *cluster) killSome(ctx context.Context) {
	nodes := c.victims(ctx, 3)
	c.journal.fault("kill %v", names(nodes))
	c.kill(nodes...)
}

func (c *cluster) stopOne(ctx context.Context) {
	n := c.victims(ctx, 1)[0]
	c.journal.fault("stop %s in good order", n.Name)
	c.resume(n)
	n.Stop()
	c.killed[n] = true
	c.kill(n)
}

func (c *cluster) pauseSome(ctx context.Context) {
	nodes := c.victims(ctx, 3)
	if c.random.IntN(3) == 0 {
		_, nodes = c.someProviders(ctx, 1)
	}
	c.journal.fault("pause %v", names(nodes))
	c.pause(nodes...)
}

func (c *cluster) loseProviders(ctx context.Context) {
	ids, nodes := c.someProviders(ctx, 1+c.random.IntN(c.minority()+1))
	withPower := c.random.IntN(2) == 0
	c.journal.fault("lose providers %v, by power loss: %t", ids, withPower)
	if withPower {
		c.reboot(nodes...)
	} else {
		c.kill(nodes...)
	}
	for _, id := range ids {
		c.lost[id] = c.journal.open(&c.journal.down, id)
	}
}

// losePower brings some nodes back one by one, and the rest when the round ends.
func (c *cluster) losePower(ctx context.Context) {
	early := shuffled(c.random, c.pool.Nodes)[:c.random.IntN(len(c.pool.Nodes))]
	c.journal.fault("lose power everywhere; %v come back first, in turn", names(early))
	c.reboot(c.pool.Nodes...)
	for _, n := range early {
		c.start(n)
		pause(ctx, c.between(0, 300*time.Millisecond))
	}
}

// side picks one side of a partition: whole providers, a few nodes with duties, or half the nodes.
func (c *cluster) side(ctx context.Context) []*pool.Node {
	switch c.random.IntN(4) {
	case 0:
		return c.victims(ctx, 3)
	case 1:
		return shuffled(c.random, c.pool.Nodes)[:len(c.pool.Nodes)/2]
	}
	_, nodes := c.someProviders(ctx, 1+c.random.IntN(max(1, c.minority())))
	return nodes
}

// withoutMajority returns the nodes of each side that has nodes of no majority of providers.
func (c *cluster) withoutMajority(side []*pool.Node) (isolated []*pool.Node) {
	for _, nodes := range [][]*pool.Node{side, without(c.pool.Nodes, side...)} {
		present := map[string]bool{}
		for _, n := range nodes {
			present[n.Provider] = true
		}
		if len(present) <= len(c.providers)/2 {
			isolated = append(isolated, nodes...)
		}
	}
	return isolated
}

func (c *cluster) partition(ctx context.Context) { c.cutOff(c.side(ctx)) }

func (c *cluster) cutOff(side []*pool.Node) (lift func()) {
	c.journal.fault("cut off %v", names(side))
	return c.impair(func(from, to *pool.Node) link.Condition {
		return link.Condition{Cut: slices.Contains(side, from) != slices.Contains(side, to)}
	}, c.withoutMajority(side)...)
}

func (c *cluster) partitionOneWay(ctx context.Context) {
	side, mute := c.side(ctx), c.random.IntN(2) == 0
	c.journal.fault("cut what %v %s", names(side), map[bool]string{true: "send", false: "hear"}[mute])
	c.impair(func(from, to *pool.Node) link.Condition {
		return link.Condition{Cut: slices.Contains(side, from) == mute && slices.Contains(side, to) != mute}
	}, c.withoutMajority(side)...)
}

// partitionPartly cuts two sides apart while some third party, perhaps within a provider, reaches both.
func (c *cluster) partitionPartly(ctx context.Context) {
	side := c.side(ctx)
	bridge := c.pool.NodesOf(oneOf(c.random, c.providers...))
	if c.random.IntN(3) == 0 {
		bridge = shuffled(c.random, c.pool.Nodes)[:len(c.pool.Nodes)/3]
	}
	c.journal.fault("cut off %v from all but %v", names(side), names(bridge))
	c.impair(func(from, to *pool.Node) link.Condition {
		bridged := slices.Contains(bridge, from) || slices.Contains(bridge, to)
		return link.Condition{Cut: !bridged && slices.Contains(side, from) != slices.Contains(side, to)}
	})
}

// cutLink cuts two providers or two nodes apart, in one direction or both. All others reach both.
func (c *cluster) cutLink(ctx context.Context) {
	ids, _ := c.someProviders(ctx, 2)
	near, far := c.pool.NodesOf(ids[0]), c.pool.NodesOf(ids[len(ids)-1])
	if len(ids) == 1 || c.random.IntN(3) == 0 {
		near = c.victims(ctx, 1)
		if far = without(oneOf(c.random, c.pool.Nodes, c.pool.NodesOf(near[0].Provider)), near...); len(far) == 0 {
			return
		}
		far = []*pool.Node{c.playing(ctx, oneOf(c.random, votes, anything), far)}
	}
	if c.random.IntN(2) == 0 {
		near, far = far, near
	}
	both := c.random.IntN(3) > 0
	c.journal.fault("cut the link from %v to %v, and back: %t", names(near), names(far), both)
	c.lasting = true
	c.impair(func(from, to *pool.Node) link.Condition {
		return link.Condition{Cut: slices.Contains(near, from) && slices.Contains(far, to) || both && slices.Contains(far, from) && slices.Contains(near, to)}
	})
}

func (c *cluster) delay(ctx context.Context) {
	side := c.side(ctx)
	delay := oneOf(c.random, c.between(5*time.Millisecond, 50*time.Millisecond), c.between(50*time.Millisecond, 800*time.Millisecond))
	c.journal.fault("delay what %v send by %v", names(side), delay.Round(time.Millisecond))
	c.impair(func(from, _ *pool.Node) link.Condition {
		if slices.Contains(side, from) {
			return link.Condition{Delay: delay}
		}
		return link.Condition{}
	})
}

// upsetSeatMove kills a seat, and strikes again about when another node takes it.
func (c *cluster) upsetSeatMove(ctx context.Context) {
	seat := c.playing(ctx, votes, c.pool.Nodes)
	c.journal.fault("kill the seat %s", seat.Name)
	c.kill(seat)
	heirs := without(c.pool.NodesOf(seat.Provider), seat)
	if len(heirs) == 0 {
		return
	}
	await(ctx, c.between(200*time.Millisecond, 4*time.Second), func() bool { return c.votesAmong(ctx, heirs) })
	next := c.playing(ctx, votes, heirs)
	if c.random.IntN(2) == 0 {
		next = c.playing(ctx, leads, c.pool.Nodes)
	}
	c.journal.fault("kill %s and restart %s, as its seat moves", next.Name, seat.Name)
	c.kill(next)
	c.start(seat)
}

// await polls until done or for at most limit.
func await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); !done(); {
		if time.Now().After(deadline) || !pause(ctx, 2*time.Millisecond) {
			return false
		}
	}
	return true
}
