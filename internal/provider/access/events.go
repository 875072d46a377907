package access

// This file records whatever hands out a provider's book or changes who can read it:
// a backup, a restore, a new node, a new built-in credential. Each is saved in the
// book, so every node logs it and any node shows it to the provider.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
)

const (
	// eventPrefix is followed by an event's kind and by a name that is its alone.
	eventPrefix = "e1"
	// shownEvents is counted for each kind, so that many of one cannot hide another.
	shownEvents = 10
	// newsworthy is the age up to which an event is logged. A start replays older ones.
	newsworthy    = time.Minute
	nodesInterval = time.Second
)

// event returns an event's record. Only the first with its kind and name is kept.
func (g *Gate) event(kind, name, what string) book.Put {
	value, _ := json.Marshal(client.ProviderEvent{Time: time.UnixMicro(g.proposer.Time()).UTC(), Kind: kind, Node: g.node, What: what})
	return book.Put{Key: eventPrefix + kind + "\x00" + name, Value: value, IfAbsent: true}
}

// followEvents logs events and notes new nodes, until ctx ends and stop has been called.
func (g *Gate) followEvents(ctx context.Context) (stop func()) {
	g.duties.Every(ctx, nodesInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
		defer cancel()
		_ = g.noteNodes(ctx) // The next turn tries again.
	})
	return g.book.Watch(eventPrefix, func(change book.Event) {
		var e client.ProviderEvent
		if json.Unmarshal(change.Value, &e) == nil && g.clock().Sub(e.Time) < newsworthy {
			g.logger.Info("access to the book", "kind", e.Kind, "what", e.What, "noted_by", e.Node)
		}
	})
}

// noteNodes records each of the provider's nodes that the charter lists. A new key makes a new node.
func (g *Gate) noteNodes(ctx context.Context) error {
	self := g.index.Charter().Provider(g.id)
	if ready := g.logs.Writable() == nil && g.Unsettled() == nil; self == nil || !ready {
		return nil
	}
	var txn book.Txn
	for _, node := range self.Nodes {
		put := g.event(client.EventNode, node.Name+"\x00"+string(node.Key), fmt.Sprintf("%s at %s, with key %x", node.Name, node.PeerAddr, node.Key[:8]))
		if _, noted, _ := g.book.Get(put.Key); !noted {
			txn.Puts = append(txn.Puts, put)
		}
	}
	if len(txn.Puts) == 0 {
		return nil
	}
	return g.book.Do(ctx, txn)
}

// Events returns the latest events of each kind in the local book, newest first.
func (g *Gate) Events(c Caller) ([]client.ProviderEvent, error) {
	if err := c.MustBeProvider(); err != nil {
		return nil, err
	}
	var all, shown []client.ProviderEvent
	err := g.book.Scan(book.Prefix(eventPrefix), func(_ string, value []byte) bool {
		var e client.ProviderEvent
		if json.Unmarshal(value, &e) == nil {
			all = append(all, e)
		}
		return true
	})
	slices.SortStableFunc(all, func(a, b client.ProviderEvent) int { return b.Time.Compare(a.Time) })
	counts := map[string]int{}
	for _, e := range all {
		counts[e.Kind]++
		if counts[e.Kind] <= shownEvents || e.Kind == client.EventNode {
			shown = append(shown, e)
		}
	}
	return shown, err
}
