package chaos

// This file leaves two nodes of one provider without the third, after one or both have rebooted.

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
)

// wholeBook returns the nodes of a provider that the pool can do without, once all three
// are holders, or else nil. The first has an old copy of its disk, and counts as damaged.
func (c *cluster) wholeBook(ctx context.Context) []*pool.Node {
	_, own := c.someProviders(ctx, 1)
	if len(own) != 3 || c.minority() == 0 {
		return nil
	}
	own = shuffled(c.random, own)
	c.damaged = append(c.damaged, own[0])
	c.must(c.backUp(own[0], filepath.Join(own[0].Dir, backupDir)))
	pause(ctx, c.between(time.Second, 2*time.Second))
	if !await(ctx, recoveryLimit, func() bool { return c.count(ctx, own, holdsBook) == len(own) }) {
		c.journal.say("  the machine was too busy for all of %v to keep up with their book", names(own))
		return nil
	}
	return own
}

func holdsBook(s *client.Status) bool { return s.Book.Holder }

func (c *cluster) count(ctx context.Context, nodes []*pool.Node, part func(*client.Status) bool) int {
	statuses := c.statuses(ctx)
	return len(slices.DeleteFunc(slices.Clone(nodes), func(n *pool.Node) bool { return statuses[n] == nil || !part(statuses[n]) }))
}

// rebootBesideAbsent keeps one node down, and reboots one or both of its siblings. Those must then clear flights again.
func (c *cluster) rebootBesideAbsent(ctx context.Context) {
	own := c.wholeBook(ctx)
	if own == nil {
		return
	}
	left, rebooted := own[:2], own[:1+c.random.IntN(2)]
	disk := oneOf(c.random, "whole", "old", "old", "empty")
	c.journal.fault("%s loses power for good, and %v reboot; the first one's disk is %s", own[2].Name, names(rebooted), disk)
	c.reboot(slices.Concat(rebooted, own[2:])...)
	switch disk {
	case "old":
		c.must(restore(own[0]))
	case "empty":
		c.must(erase(own[0]))
	}
	c.start(rebooted...)

	// On a busy machine, one of the two may have been dropped as slow in the last moment. Then the other is right to wait.
	mustWait := func(s *client.Status) bool { return strings.Contains(s.Book.Waiting, "no other holder") }
	await(ctx, recoveryLimit, func() bool { return c.count(ctx, left, votesInBook) == len(left) || c.count(ctx, left, mustWait) > 0 })
	if c.count(ctx, left, mustWait) > 0 {
		c.journal.say("  one of %v had just ceased to be a holder", names(left))
		return
	}
	for _, n := range left {
		c.sound[n] = &client.Status{Book: client.LogStatus{Voter: true}}
	}
	c.demandProgress(ctx, 0)
}

// forgetInBook sets the trap that a careless recovery falls into. Two nodes go on without the
// third. Then one of them is rolled back, and finds itself alone with that third.
func (c *cluster) forgetInBook(ctx context.Context) {
	own := c.wholeBook(ctx)
	if own == nil {
		return
	}
	c.journal.fault("kill %s", own[2].Name)
	c.kill(own[2]) // A link that was only cut could still bring it the writes afterwards.
	pause(ctx, c.between(2*time.Second, 3*time.Second))
	c.journal.fault("%s loses power for good, and %s reboots on an old disk", own[1].Name, own[0].Name)
	c.reboot(own[:2]...)
	c.must(restore(own[0]))
	c.start(own[0], own[2])
	pause(ctx, 5*time.Second)
}
