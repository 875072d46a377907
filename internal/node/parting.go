package node

// This file stops one side of a fork that has removed the other.
//
// A liar cuts four providers into pairs, and one pair signs the other's removal with it. That side forfeits the
// tier, and hears the removed nodes no more. Both sides would go on clearing the same sky, even once the cut has healed.
//
// So a node that has forfeited goes on asking every provider, removed or not, whom its pool lists. Each answers
// only from a log that it has just proved fresh. If this node's log is fresh afterwards, and its charter has lacked one
// of those providers throughout, there are two pools. It then stops for good, on the word of two providers, since one may lie.
//
// If the pool had three providers, the other side is the liar and the one that was removed. So that one's word alone
// is enough. A removed liar can say the same, but a stop that an administrator ends is better than one sky cleared twice.
//
// A pool that has forfeited may go on removing and admitting. Its note has only the charter from before the first
// removal, so the signed changes since then show who else has left, and from a pool of how many.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
)

const (
	partedFile           = "parted.json"            // the providers that showed this node another pool
	dismissedPartingFile = "dismissed-parting.json" // a partedFile that an administrator has renamed

	partingInterval = 3 * time.Second
	maxMembersBytes = 64 << 10
)

// parting asks and answers for one node.
type parting struct {
	removal   *removalNote
	changes   changeFolder
	steps     trail // the last that changes gave
	routes    map[string]string
	dismissed []string
	// fresh returns the log's charter, once that shows all that was acknowledged before the call.
	fresh func(context.Context) (*charter.Charter, error)
	visit func(context.Context, mesh.Peer) (net.Conn, error)
}

func errParted(by []string) error {
	return fmt.Errorf("by the word of %s, others go on clearing flights with a provider that this node has seen removed, so it must not run again: "+
		"see 'A fork that removes its other side' in docs/trust.md", strings.Join(by, " and "))
}

// readParting returns the providers whose word no longer counts, or an error if the node has been stopped.
func readParting(dir string) (dismissed []string, err error) {
	var by []string
	if err := ReadJSON(within(dir, partedFile), &by); !errors.Is(err, os.ErrNotExist) {
		return nil, errors.Join(errParted(by), err)
	}
	if err := ReadJSON(within(dir, dismissedPartingFile), &dismissed); !errors.Is(err, os.ErrNotExist) {
		return dismissed, err
	}
	return nil, nil
}

// watchParting answers peers, and asks them for as long as this node has forfeited.
func (n *node) watchParting(ctx context.Context) {
	network := n.mesh.Network(mesh.Parting)
	p := &parting{removal: n.removal, changes: n.changes(), routes: n.config.PeerRoutes, dismissed: n.dismissedParting, visit: network.Visit}
	p.fresh = func(ctx context.Context) (*charter.Charter, error) {
		resets := n.indexLog.Resets()
		err := n.indexLog.Barrier(ctx)
		c := n.index.Charter()
		if n.indexLog.Resets() != resets { // A rebuild starts from an old charter.
			return nil, replica.ErrUndone
		}
		return c, err
	}
	network.Listen(nil, nil, func(_ string, conn net.Conn) { p.answer(ctx, conn) })
	for tick := time.Tick(partingInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if by := p.witnesses(ctx); by != nil {
			n.stop(errors.Join(errParted(by), WriteJSON(n.path(partedFile), by)))
			return
		}
	}
}

// answer sends the ids of the pool's providers, or nothing.
func (p *parting) answer(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	c, err := p.fresh(ctx)
	if err != nil || conn.SetDeadline(time.Now().Add(changesTimeout(c))) != nil {
		return
	}
	var members []string
	for _, provider := range c.Providers {
		members = append(members, provider.ID)
	}
	_ = json.NewEncoder(conn).Encode(members) // The peer asks again.
}

// witnesses returns the providers that are in another pool, or nil if they are too few to be believed.
func (p *parting) witnesses(ctx context.Context) []string {
	removal := p.removal.get()
	if removal.ForfeitedAt == 0 {
		return nil
	}
	own, err := p.fresh(ctx)
	if err != nil {
		return nil
	}
	removed, ofThree := p.leavers(cmp.Or(removal.Before, own), own)
	asked := slices.Concat(own.Providers, removed)
	by := make([]string, len(asked))
	var asking sync.WaitGroup
	for i, provider := range asked {
		asking.Go(func() {
			if !slices.Contains(p.dismissed, provider.ID) && p.listsAStranger(ctx, provider, own) {
				by[i] = provider.ID
			}
		})
	}
	asking.Wait()
	by = slices.DeleteFunc(by, func(id string) bool { return id == "" })
	onlyWitness := len(by) == 1 && ofThree[by[0]]
	if len(by) < 2 && !onlyWitness {
		return nil
	}
	if now, err := p.fresh(ctx); err != nil || now.Amendments != own.Amendments { // The stranger may just have been admitted.
		return nil
	}
	return by
}

// leavers returns the providers that have left since before, each as it was last listed, and which of them left a pool of three.
func (p *parting) leavers(before, own *charter.Charter) (removed []charter.Provider, ofThree map[string]bool) {
	if len(p.steps) == 0 || p.steps[0] != before || !p.steps.last().Equal(own) {
		p.steps = p.changes.between(before, own)
	}
	ofThree = map[string]bool{}
	for _, c := range slices.Backward(slices.Concat(trail{before}, p.steps)) {
		for _, listed := range c.Providers {
			if _, found := ofThree[listed.ID]; !found && own.Provider(listed.ID) == nil {
				removed, ofThree[listed.ID] = append(removed, listed), len(c.Providers) == 3
			}
		}
	}
	return removed, ofThree
}

// listsAStranger reports whether one of a provider's nodes is in a pool with a provider that own lacks.
func (p *parting) listsAStranger(ctx context.Context, provider charter.Provider, own *charter.Charter) bool {
	ctx, cancel := context.WithTimeout(ctx, changesTimeout(own))
	defer cancel()
	listed := provider.Nodes[rand.IntN(len(provider.Nodes))]
	conn, err := p.visit(ctx, mesh.Peer{Name: listed.Name, Provider: provider.ID, Addr: cmp.Or(p.routes[listed.Name], listed.PeerAddr), Key: listed.Key})
	if err != nil {
		return false
	}
	defer conn.Close()
	var members []string
	if json.NewDecoder(io.LimitReader(conn, maxMembersBytes)).Decode(&members) != nil {
		return false
	}
	return slices.ContainsFunc(members, func(id string) bool { return own.Provider(id) == nil })
}
