package chaos

// This file tells which alarms about the charter a run's own changes explain.
//
// Nodes offer an undone change again by themselves. It is lost only if another change has taken its
// number, or has replaced a key that signed it. Once every node has seen all the changes certified, none can be lost.

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

// charterChange is one that a run has tried.
type charterChange struct {
	// provider is whose key or nodes it updates. An amendment has signers instead.
	provider  string
	signers   []string
	duringLie bool
	at        time.Time
}

func (c *cluster) noteChange(change charterChange) {
	change.duringLie, change.at = c.endLie != nil, time.Now()
	c.openChanges = append(c.openChanges, change)
}

func (change charterChange) isNamedIn(message string) bool {
	if change.provider == "" {
		return strings.Contains(message, "made again: amendment ")
	}
	return strings.Contains(message, "made again: an update of the key or nodes of "+change.provider+":")
}

// mayHaveDropped reports whether two of the open changes explain a node's charter alarm.
// Only a charter from a snapshot can hide a change's fate.
func (c *cluster) mayHaveDropped(n *pool.Node, message string) bool {
	hidden := c.liar != "" && strings.Contains(message, "later ones hide whether it was")
	for i, lost := range c.openChanges {
		for k, other := range c.openChanges {
			sameAuthor := lost.provider == other.provider
			rivals := sameAuthor || slices.Contains(lost.signers, other.provider)
			forked := lost.duringLie || other.duringLie
			switch {
			case i == k:
			case hidden && sameAuthor && slices.ContainsFunc(c.reloads(n), lost.at.Before), rivals && forked && lost.isNamedIn(message):
				return true
			}
		}
	}
	return false
}

// closeChanges forgets the open changes of a whole pool, if every node is done with them.
// It ends their alarms as an administrator would, so that a later one needs a cause of its own.
func (c *cluster) closeChanges(ctx context.Context) {
	if len(c.openChanges) == 0 || slices.ContainsFunc(c.pool.Nodes, hasOpenChanges) {
		return
	}
	var alarmed []*pool.Node
	for _, n := range c.pool.Nodes {
		file := filepath.Join(n.Dir, node.DroppedFile)
		what, err := os.ReadFile(file)
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		if !c.mayHaveDropped(n, string(what)) { // Its status may not show it yet.
			c.journal.fail("alarm", "%s: charter: %s", n.Name, what)
		}
		c.must(errors.Join(err, os.Remove(file)))
		alarmed = append(alarmed, n)
	}
	for _, n := range alarmed {
		if !await(ctx, recoveryLimit, func() bool { return hasNoCharterAlarm(ctx, n) }) && ctx.Err() == nil {
			c.journal.fail("alarm", "%s: charter: it outlasts its file", n.Name)
		}
	}
	c.openChanges = nil
}

func hasOpenChanges(n *pool.Node) bool {
	standing, err := node.ReadStanding(n.Dir)
	return err != nil || len(standing.Uncertified) > 0
}

func hasNoCharterAlarm(ctx context.Context, n *pool.Node) bool {
	s, err := n.Status(ctx)
	return err == nil && !slices.ContainsFunc(s.Index.Alarms, func(a client.Alarm) bool { return a.Kind == "charter" })
}
