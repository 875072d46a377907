package pool

// This file puts a trial pool's nodes in zones, and waits for its seats to spread over them.

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
)

// Zoning says how Create puts nodes in zones. There are as many as the largest provider has
// nodes. If that is fewer than three, no spread would outlast a zone, and no node names one.
type Zoning int

const (
	// NoZones has no node name a zone.
	NoZones Zoning = iota
	// ZonesInOrder puts each provider's nth node in zone n. All first seats are then in one zone, and the pool spreads them.
	ZonesInOrder
	// ZonesStaggered has each provider begin one zone further on, so that the first seats are spread and at rest.
	ZonesStaggered
)

// of returns the zone of a provider's node, given every provider's number of nodes.
func (z Zoning) of(provider, node int, counts []int) string {
	const fewest = 3
	zones := slices.Max(counts)
	if z == NoZones || zones < fewest {
		return ""
	}
	if z == ZonesStaggered {
		node += provider
	}
	return "zone-" + strconv.Itoa(node%zones+1)
}

// rezone changes the zones that another build has given. It names none where that build did not, and so would refuse to read one.
func (p *Pool) rezone(z Zoning, counts []int) error {
	for i, m := range p.members {
		for j, n := range p.NodesOf(m.ID) {
			if n.config.Zone == "" {
				continue
			}
			n.config.Zone = z.of(i, j, counts)
			if err := n.config.Write(n.Dir); err != nil {
				return err
			}
		}
	}
	return nil
}

// Zone is the one that the node's settings name, or "".
func (n *Node) Zone() string { return n.config.Zone }

// AwaitRest waits until no seat means to move to an emptier zone. It reports false if one
// still does after the longest that placement waits. A node that does not answer is left out.
func AwaitRest(ctx context.Context, providers []client.PoolProvider) bool {
	ctx, cancel := context.WithTimeout(ctx, 80*time.Second)
	defer cancel()
	spreading := func(p client.PoolProvider) bool { return isSpreading(ctx, p) }
	for slices.ContainsFunc(providers, spreading) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
	return ctx.Err() == nil
}

func isSpreading(ctx context.Context, p client.PoolProvider) bool {
	return slices.ContainsFunc(statusesOf(ctx, p, time.Second), func(status *client.Status) bool { return status.Index.Spreading })
}

// zonesHeard returns the zone that each of a provider's nodes names, if it answers.
func zonesHeard(ctx context.Context, p client.PoolProvider) map[string]string {
	zones := map[string]string{}
	for _, status := range statusesOf(ctx, p, 10*time.Second) {
		zones[status.Node] = status.Zone
	}
	return zones
}

// statusesOf returns those of a provider's nodes that answer in time.
func statusesOf(ctx context.Context, p client.PoolProvider, patience time.Duration) []*client.Status {
	c, err := client.New(client.Config{URLs: p.URLs(), TLS: p.TLS(), NoRetry: true})
	if err != nil {
		return nil
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	statuses := make([]*client.Status, len(p.Nodes))
	var asking sync.WaitGroup
	for i := range p.Nodes {
		asking.Go(func() {
			if status, err := c.At(i).Status(ctx); err == nil {
				statuses[i] = status
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(statuses, func(status *client.Status) bool { return status == nil })
}
