package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rig/link"
)

// cluster is a local pool and the faults that are in force. One goroutine uses it.
type cluster struct {
	pool      *pool.Pool
	providers []string
	network   *link.Network
	journal   *journal
	seed      uint64
	store     *pool.TrialStore // nil unless the run draws restores

	// Of the present round.
	random  *rand.Rand
	undo    []func()
	rules   []*rule
	killed  map[*pool.Node]bool
	paused  map[*pool.Node]func() // each ends its outage in the journal
	lost    map[string]func()     // so does each of these, by provider
	clocked bool                  // some provider's clock is wrong
	// sound has the nodes that were ready when it began, and have not been harmed since.
	sound map[*pool.Node]*client.Status
	// lasting says to keep its faults until the nodes that should clear flights have.
	lasting bool
	// endNoMajority is set while the faults may leave no majority.
	endNoMajority func()
	endFastClocks func()

	// damaged holds the nodes whose disks were harmed since the pool was last whole.
	damaged []*pool.Node
	// backups has a backup of some providers' books.
	backups map[string][]byte
	// endMisdated is set from when a clock is moved until the pool is whole again.
	endMisdated func()
	// retired is a node that has left the charter, and so may stop by itself.
	retired *pool.Node

	// liar is the one provider that has had twins, if any. endLie is set from then until the pool is whole again.
	liar      string
	beforeLie func() // ends the traffic that cannot be judged beside a liar
	twin      *twin
	endLie    func()
	// openChanges has the changes of the charter that some node may not have seen certified.
	openChanges []charterChange
}

// rule is one fault's effect on the links.
type rule func(from, to *pool.Node) link.Condition

func startCluster(ctx context.Context, config *Config, j *journal) (_ *cluster, err error) {
	c := &cluster{
		network: link.New(), journal: j, seed: config.Seed,
		killed: map[*pool.Node]bool{}, paused: map[*pool.Node]func(){}, lost: map[string]func(){}, backups: map[string][]byte{},
	}
	if config.draws("zone") { // The other faults' scripts expect seats to stay where they are.
		config.Pool.Zones = pool.ZonesInOrder
	}
	if config.Binary == "" {
		c.pool, err = pool.Create(withFarPolygon(config.Pool))
	} else {
		c.pool, err = pool.CreateBy(ctx, config.Binary, config.Pool)
	}
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.stop()
		}
	}()
	if config.draws("restore") && canShip(ctx, config.Binary) {
		if c.store, err = c.pool.NewTrialStore(); err != nil {
			return nil, err
		}
	}
	for _, n := range c.pool.Nodes {
		if !slices.Contains(c.providers, n.Provider) {
			c.providers = append(c.providers, n.Provider)
		}
		n.Env = append(n.Env, fmt.Sprintf("AIRPACT_SNAPSHOT_BYTES=%d", 256<<10<<(c.seed%4))) // so that short runs have many
		n.Args = append(n.Args, "--clock-offset-file", filepath.Join(n.Dir, clockFile))
		if config.draws("disk-error") {
			n.Args = append(n.Args, "--disk-fault-file", filepath.Join(n.Dir, diskFile))
		}
		if err := c.connect(n); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	return c, c.pool.Start(ctx)
}

// connect prepares a node's folder for the run.
func (c *cluster) connect(n *pool.Node) error {
	return errors.Join(c.route(n, n.Name, without(c.pool.Nodes, n)), setClock(n, 0), c.store.ReceiveFrom(n))
}

// route makes a node, which the network knows by the given name, dial its peers through proxies.
func (c *cluster) route(n *pool.Node, name string, peers []*pool.Node) error {
	config, err := node.ReadConfig(n.Dir)
	if err != nil {
		return err
	}
	config.PeerRoutes = map[string]string{}
	for _, peer := range peers {
		if config.PeerRoutes[peer.Name], err = c.network.Route(name, peer.Name, peer.PeerAddr); err != nil {
			return err
		}
	}
	return config.Write(n.Dir)
}

// stop kills the nodes, so that their disks stay as the run left them.
func (c *cluster) stop() {
	for _, n := range c.pool.Nodes {
		n.Kill()
		c.must(errors.Join(node.RemoveMarks(n.Dir), c.route(n, n.Name, nil)))
	}
	c.pool.Stop()
	c.network.Close()
}

// must fails the run if a fault could not be made or undone.
func (c *cluster) must(err error) {
	if err != nil {
		c.journal.fail("the run itself", "%v", err)
	}
}

func setFile(n *pool.Node, name, text string) error {
	return renameio.WriteFile(filepath.Join(n.Dir, name), []byte(text), 0o600)
}

func (c *cluster) nodesOf(providers []string) (nodes []*pool.Node) {
	for _, id := range providers {
		nodes = append(nodes, c.pool.NodesOf(id)...)
	}
	return nodes
}

// kill crashes nodes until the round ends.
func (c *cluster) kill(nodes ...*pool.Node) {
	c.noteCrashes()
	for _, n := range nodes {
		n.Pause() // so that all stop at nearly one instant
	}
	c.journal.open(&c.journal.kills, names(nodes)...)()
	for _, n := range nodes {
		n.Kill()
		c.resume(n)
		c.killed[n] = true
		delete(c.sound, n)
	}
	c.weigh()
	c.undo = append(c.undo, func() { c.start(nodes...) })
}

func (c *cluster) start(nodes ...*pool.Node) {
	for _, n := range nodes {
		if c.killed[n] {
			if end := c.lost[n.Provider]; end != nil {
				end()
				delete(c.lost, n.Provider)
			}
			delete(c.killed, n)
			c.must(n.Start())
		}
	}
}

func (c *cluster) pause(nodes ...*pool.Node) {
	for _, n := range nodes {
		if c.paused[n] == nil && !c.killed[n] {
			c.paused[n] = c.journal.open(&c.journal.paused, n.Name)
			n.Pause()
			delete(c.sound, n)
			c.undo = append(c.undo, func() { c.resume(n) })
		}
	}
	c.weigh()
}

func (c *cluster) resume(n *pool.Node) {
	if end := c.paused[n]; end != nil {
		n.Resume()
		end()
		delete(c.paused, n)
	}
}

// impair applies a rule until the round ends or lift is called. The nodes that
// it cuts off from every majority are given.
func (c *cluster) impair(r rule, isolated ...*pool.Node) (lift func()) {
	c.rules = append(c.rules, &r)
	c.applyRules()
	c.weigh()
	end := c.journal.open(&c.journal.isolated, names(isolated)...)
	lift = sync.OnceFunc(func() {
		end()
		c.rules = without(c.rules, &r)
		c.applyRules()
	})
	c.undo = append(c.undo, lift)
	return lift
}

func (c *cluster) condition(from, to *pool.Node) (all link.Condition) {
	for _, r := range c.rules {
		one := (*r)(from, to)
		all = link.Condition{Delay: all.Delay + one.Delay, Cut: all.Cut || one.Cut}
	}
	return all
}

func (c *cluster) applyRules() {
	c.network.SetAll(func(from, to string) link.Condition {
		switch {
		case c.twin != nil:
			return c.twin.condition(c, from, to)
		case from == twinName || to == twinName:
			return link.Condition{} // so that the closes of a twin that has gone arrive
		}
		return c.condition(c.pool.Node(from), c.pool.Node(to))
	})
}

// weigh notes when the faults stop leaving a majority of voting seats that all
// reach each other, one of them with a majority of its book.
func (c *cluster) weigh() {
	end, statuses := c.journal.open(&c.journal.noMajority, ""), c.statuses(context.Background())
	up := slices.DeleteFunc(slices.Clone(c.pool.Nodes), func(n *pool.Node) bool { return statuses[n] == nil })
	up = inTouch(up, func(a, b *pool.Node) bool { return c.condition(a, b).Cut || c.condition(b, a).Cut })
	seats, book := 0, false
	for _, n := range up {
		if own := c.pool.NodesOf(n.Provider); statuses[n].Voter {
			seats, book = seats+1, book || 2*len(without(own, up...)) < len(own)
		}
	}
	if (seats <= len(c.providers)/2 || !book) && c.endNoMajority == nil {
		c.endNoMajority = end
	}
}

// heal undoes the round's faults in a random order.
func (c *cluster) heal(ctx context.Context) {
	c.noteCrashes()
	for _, undo := range shuffled(c.random, c.undo) {
		undo()
		pause(ctx, c.between(0, 100*time.Millisecond))
	}
	if c.endNoMajority != nil {
		c.endNoMajority()
	}
	if c.endFastClocks != nil {
		c.endFastClocks()
	}
	c.undo, c.clocked, c.lasting, c.endNoMajority, c.endFastClocks = nil, false, false, nil, nil
	c.journal.say("healed")
}

// noteCrashes reports and restarts the nodes that stopped by themselves.
func (c *cluster) noteCrashes() {
	for _, n := range c.pool.Nodes {
		if !n.Running() && !c.killed[n] && n != c.retired {
			log, _ := os.ReadFile(filepath.Join(n.Dir, pool.LogFile))
			words := n.LastWords()
			if at := strings.LastIndex(string(log), "\npanic: "); at >= 0 {
				words, _, _ = strings.Cut(string(log[at+1:]), "\n")
			}
			c.journal.fail("crash", "%s had stopped by %s: %s", n.Name, time.Now().UTC().Format(timeLayout), words)
			c.must(n.Start())
		}
	}
}

// statuses asks every node that can answer.
func (c *cluster) statuses(ctx context.Context) map[*pool.Node]*client.Status {
	var mu sync.Mutex
	var asking sync.WaitGroup
	all := map[*pool.Node]*client.Status{}
	for _, n := range c.pool.Nodes {
		if !c.killed[n] && c.paused[n] == nil {
			asking.Go(func() {
				if status, err := n.Status(ctx); err == nil {
					mu.Lock()
					defer mu.Unlock()
					all[n] = status
				}
			})
		}
	}
	asking.Wait()
	return all
}

func (c *cluster) votesAmong(ctx context.Context, nodes []*pool.Node) bool {
	statuses := c.statuses(ctx)
	return slices.ContainsFunc(nodes, func(n *pool.Node) bool { return statuses[n] != nil && statuses[n].Voter })
}

// unsettled lists what keeps the pool from being whole.
func (c *cluster) unsettled(ctx context.Context) (lacks []string) {
	statuses := c.statuses(ctx)
	for _, p := range c.providers {
		seats, bookVoters, own := 0, 0, c.pool.NodesOf(p)
		for _, n := range own {
			s := statuses[n]
			if s == nil {
				lacks = append(lacks, n.Name+" does not answer")
				continue
			}
			if !s.Ready || !s.Index.Ready || !s.Book.Ready {
				lacks = append(lacks, fmt.Sprintf("%s is not ready (index: %q, book: %q)", n.Name, s.Index.Waiting, s.Book.Waiting))
			}
			if s.Voter {
				seats++
			}
			if s.Book.Voter {
				bookVoters++
			}
		}
		if seats != 1 || bookVoters != min(3, len(own)) {
			lacks = append(lacks, fmt.Sprintf("%s has %d voting in the index and %d in its book", p, seats, bookVoters))
		}
	}
	return lacks
}

// settle waits until the pool is whole, and fails the run if that takes too long.
func (c *cluster) settle(ctx context.Context) bool {
	idle := c.stallsOf(c.pool.Nodes)
	if c.endLie != nil {
		defer c.endLie()
		c.endLie = nil
	}
	if c.endMisdated != nil && !c.clocked {
		defer c.endMisdated()
		c.endMisdated = nil
	}
	for deadline := time.Now().Add(recoveryLimit); ctx.Err() == nil; c.watch(ctx, idle) {
		c.noteCrashes()
		lacks := c.unsettled(ctx)
		if len(lacks) == 0 {
			c.damaged = nil
			c.inspect(ctx)
			c.closeChanges(ctx)
			return true
		}
		if time.Now().After(deadline) {
			c.journal.fail("no progress", "%v after healing:\n  %s", recoveryLimit, strings.Join(lacks, "\n  "))
			break
		}
	}
	return false
}

// inspect fails the run for a crash, for a panic that a node has outlived, or for an alarm that accuses a provider that has not lied.
func (c *cluster) inspect(ctx context.Context) {
	c.noteCrashes()
	for _, n := range c.pool.Nodes {
		log, _ := os.ReadFile(filepath.Join(n.Dir, pool.LogFile))
		if found := pool.PanicIn(log); found != "" {
			c.journal.fail("crash", "%s has logged a panic: %.1000s", n.Name, found)
		}
	}
	for n, s := range c.statuses(ctx) {
		for _, alarm := range slices.Concat(s.Index.Alarms, s.Book.Alarms) {
			followsFork := alarm.Kind == "undone" || alarm.Kind == "charter" && c.mayHaveDropped(n, alarm.Message)
			liars := c.liar != "" && (alarm.Party == c.liar || followsFork)
			if !slices.Contains([]string{"disk", "clock", "zones"}, alarm.Kind) && !liars {
				c.journal.fail("alarm", "%s: %s of %s: %s", n.Name, alarm.Kind, alarm.Party, alarm.Message)
			}
		}
	}
}

// awaitRightTime fails the run if the alarm about pool time stays up once every clock is
// right. It is up for a moment after any pause of the whole pool, so inspect lets it pass.
func (c *cluster) awaitRightTime(ctx context.Context) {
	var message string
	right := await(ctx, recoveryLimit, func() bool {
		for n, s := range c.statuses(ctx) {
			if i := slices.IndexFunc(s.Index.Alarms, func(a client.Alarm) bool { return a.Kind == "clock" }); i >= 0 {
				message = n.Name + ": " + s.Index.Alarms[i].Message
				return false
			}
		}
		return true
	})
	if !right && ctx.Err() == nil {
		c.journal.fail("alarm", "%s", message)
	}
}

func without[T comparable](list []T, unwanted ...T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(v T) bool { return slices.Contains(unwanted, v) })
}

func shuffled[T any](random *rand.Rand, list []T) []T {
	list = slices.Clone(list)
	random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

func oneOf[T any](random *rand.Rand, list ...T) T { return list[random.IntN(len(list))] }

func names(nodes []*pool.Node) (list []string) {
	for _, n := range nodes {
		list = append(list, n.Name)
	}
	return list
}
