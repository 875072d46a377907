package chaos

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/replica/disk"
)

const (
	// backupDir, in a node's folder, holds an old copy of its data, and diskFile says how its disk fails.
	backupDir, diskFile = "backup", "disk-fault"
)

// harmable picks nodes whose disks can be harmed with a majority of every log
// left sound: one node a provider, of a minority of providers, none of which
// has fewer than three nodes for its book.
func (c *cluster) harmable(ctx context.Context) (nodes []*pool.Node) {
	for range 1 + c.random.IntN(2) {
		sound := slices.DeleteFunc(slices.Clone(c.pool.Nodes), func(n *pool.Node) bool {
			own := c.pool.NodesOf(n.Provider)
			return len(own) < 3 || len(without(own, c.damaged...)) < len(own)
		})
		if len(sound) == 0 || len(c.damaged) >= c.minority() {
			break
		}
		n := c.playing(ctx, oneOf(c.random, leads, votes, votes, leadsBook, anything), sound)
		nodes, c.damaged = append(nodes, n), append(c.damaged, n)
	}
	return nodes
}

// harm kills nodes and changes their disks. Half the time they reboot too, and
// half the time they come straight back, to meet the round's other faults.
func (c *cluster) harm(what string, nodes []*pool.Node, change func(*pool.Node) error) {
	if len(nodes) == 0 {
		return
	}
	reboot, straightBack := c.random.IntN(2) == 0, c.random.IntN(2) == 0
	c.journal.fault("%s the disks of %v, with a reboot: %t, back at once: %t", what, names(nodes), reboot, straightBack)
	c.kill(nodes...)
	for _, n := range nodes {
		if c.must(change(n)); reboot {
			c.must(node.RemoveMarks(n.Dir))
		}
	}
	if straightBack {
		c.start(nodes...)
	}
}

func erase(n *pool.Node) error { return os.RemoveAll(filepath.Join(n.Dir, node.DataDir)) }

func (c *cluster) wipe(ctx context.Context) { c.harm("wipe", c.harmable(ctx), erase) }

// rollBack restores a copy made a moment ago or, if the node has one, in an earlier round.
func (c *cluster) rollBack(ctx context.Context) {
	nodes := c.harmable(ctx)
	for _, n := range nodes {
		backup := filepath.Join(n.Dir, backupDir)
		if _, err := os.Stat(backup); c.random.IntN(2) == 0 || err != nil {
			c.must(c.backUp(n, backup))
		}
	}
	pause(ctx, c.between(100*time.Millisecond, 2*time.Second))
	c.harm("roll back", nodes, restore)
}

// forget sets the trap that a careless return falls into. A bare majority
// acknowledges flights; then one of it is rolled back, and finds itself alone
// with the providers that never saw them.
func (c *cluster) forget(ctx context.Context) {
	if len(c.damaged) > 0 || c.minority() == 0 {
		return
	}
	seat := c.playing(ctx, func(s *client.Status) bool { return votes(s) && !leads(s) }, c.pool.Nodes)
	own, backup := c.pool.NodesOf(seat.Provider), filepath.Join(seat.Dir, backupDir)
	if len(own) < 3 {
		return
	}
	c.damaged = append(c.damaged, seat)
	behind := c.nodesOf(shuffled(c.random, without(c.providers, seat.Provider))[:c.minority()])
	c.must(c.backUp(seat, backup))
	rejoin := c.cutOff(behind)
	pause(ctx, c.between(time.Second, 2*time.Second))
	c.journal.fault("kill %v; only %s will come back", names(own), seat.Name)
	c.kill(own...)
	c.harm("roll back", []*pool.Node{seat}, restore)
	c.cutOff(without(c.pool.Nodes, slices.Concat(own, behind)...))
	rejoin()
	c.start(seat)
	pause(ctx, 2*time.Second)
}

func restore(n *pool.Node) error {
	return replace(filepath.Join(n.Dir, node.DataDir), filepath.Join(n.Dir, backupDir))
}

func (c *cluster) backUp(n *pool.Node, to string) error {
	if c.paused[n] == nil {
		c.pause(n)
		defer c.resume(n)
	}
	c.awaitPauses()
	return replace(to, filepath.Join(n.Dir, node.DataDir))
}

func replace(dir, with string) error {
	return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(with)))
}

func (c *cluster) flipBits(ctx context.Context) {
	c.harm("flip bits on", c.harmable(ctx), func(n *pool.Node) (err error) {
		for _, dir := range []string{node.IndexDir, node.BookDir} {
			err = errors.Join(err, c.flipBit(filepath.Join(n.Dir, dir, "*"), 1))
		}
		return err
	})
}

// rot flips a bit in both logs at every node of one provider, or of all. Each record keeps a good
// copy, since the places differ. It spares the end of each file, and one snapshot of each provider.
func (c *cluster) rot(ctx context.Context) {
	ids, nodes := c.someProviders(ctx, oneOf(c.random, 1, len(c.providers)))
	if len(nodes) < 3*len(ids) {
		return
	}
	c.journal.fault("flip bits at every node of %v", ids)
	c.damaged = c.pool.Nodes // No copy may be lost until these are mended.
	c.kill(nodes...)
	for _, id := range ids {
		for i, n := range shuffled(c.random, c.pool.NodesOf(id)) {
			files := "log-*"
			if i > 0 {
				files = oneOf(c.random, "log-*", "log-*", "snapshot")
			}
			c.must(errors.Join(c.flipBit(filepath.Join(n.Dir, node.IndexDir, files), 0.5), c.flipBit(filepath.Join(n.Dir, node.BookDir, files), 0.5)))
		}
	}
	c.start(nodes...)
}

// harmDisks gives disks a fault until the round ends.
func (c *cluster) harmDisks(nodes []*pool.Node, fault string) {
	for _, n := range nodes {
		c.must(setFile(n, diskFile, fault))
		delete(c.sound, n)
		c.undo = append(c.undo, func() { c.must(setFile(n, diskFile, "")) })
	}
}

// upsetDisks makes disks fail, hang or crawl. It loses nothing that they hold, so it may strike any number.
func (c *cluster) upsetDisks(ctx context.Context) {
	nodes := c.side(ctx)
	fault := oneOf(c.random, "read-error", "write-error", "sync-error", "hang", "slow "+c.between(20*time.Millisecond, 900*time.Millisecond).String())
	c.journal.fault("give the disks of %v the fault %q", names(nodes), fault)
	c.harmDisks(nodes, fault)
	if fault == "read-error" { // A node reads little but when it starts.
		running := slices.DeleteFunc(nodes, func(n *pool.Node) bool { return c.killed[n] })
		c.kill(running...)
		c.start(running...)
	}
	if c.endNoMajority == nil && len(nodes) > c.minority() {
		c.endNoMajority = c.journal.open(&c.journal.noMajority, "")
	}
}

// flipBit flips a bit in one of the files that match, within the first share of what is written there.
func (c *cluster) flipBit(pattern string, share float64) error {
	pick, place, bit := c.random.Uint64(), share*c.random.Float64(), c.random.IntN(8)
	paths, _ := filepath.Glob(pattern)
	for i := range paths {
		path := paths[(pick%uint64(len(paths))+uint64(i))%uint64(len(paths))]
		data, _ := os.ReadFile(path) // a folder reads as empty
		if written := len(bytes.TrimRight(data, "\x00")); written > 0 {
			offsets := disk.Aim(data, place)
			for _, at := range offsets {
				data[at] ^= 1 << bit
			}
			c.journal.say("  %s, bytes %d of %d", path[len(c.pool.Dir)+1:], offsets, written)
			return os.WriteFile(path, data, 0o600)
		}
	}
	return nil
}

// upsetSnapshot makes nodes catch up from nothing, and kills the first node
// that it finds writing a snapshot or, failing that, one that is catching up.
func (c *cluster) upsetSnapshot(ctx context.Context) {
	nodes := c.harmable(ctx)
	if len(nodes) == 0 {
		return
	}
	c.harm("wipe", nodes, erase)
	c.start(nodes...)
	victim := nodes[0]
	caught := await(ctx, c.between(100*time.Millisecond, 1500*time.Millisecond), func() bool {
		return slices.ContainsFunc(c.pool.Nodes, func(n *pool.Node) bool {
			drafts, _ := filepath.Glob(filepath.Join(n.Dir, node.DataDir, "*", "snapshot*.tmp"))
			if len(drafts) > 0 && !c.killed[n] {
				victim = n
			}
			return len(drafts) > 0 && !c.killed[n]
		})
	})
	c.kill(victim)
	c.journal.fault("kill %s, %s", victim.Name, map[bool]string{true: "in the middle of a snapshot", false: "just after its return"}[caught])
}
