package node

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// This file makes the two logs' rosters from the charter, and keeps them and the mesh's peers in step with it.
// In the index's roster each provider is a party, with one vote. In a book's, a provider's own nodes
// are spread over up to three parties.

const (
	bookSeats = 3
	// bookRoundTrip is expected between one provider's nodes, unless the charter's is shorter.
	bookRoundTrip = 10 * time.Millisecond
	// memberChoreInterval spaces retries, and looks at the charter file.
	memberChoreInterval = time.Second
)

// IndexRoster returns the roster of the index's log under a charter.
func IndexRoster(c *charter.Charter) *replica.Roster {
	roster := &replica.Roster{Version: c.Version, RoundTrip: c.RoundTrip(), CertifiedOnly: c.CertifiedOnly}
	for _, p := range c.Providers {
		party := replica.Party{ID: p.ID}
		for _, n := range p.Nodes {
			party.Nodes = append(party.Nodes, replica.Node{Name: n.Name, Key: n.Key})
		}
		roster.Parties = append(roster.Parties, party)
	}
	return roster
}

// RosterOf adapts the index's charter for replica.Config.Roster, and signals
// changed, which may be nil, whenever it finds a new one.
func RosterOf(x *index.Index, changed chan<- struct{}) func() *replica.Roster {
	type pair struct {
		charter *charter.Charter
		roster  *replica.Roster
	}
	var last atomic.Pointer[pair]
	return func() *replica.Roster {
		c := x.Charter()
		if p := last.Load(); p != nil && p.charter == c {
			return p.roster
		}
		p := &pair{c, IndexRoster(c)}
		p.roster.Renumber = !x.BeforeSecondEdition()
		last.Store(p)
		select {
		case changed <- struct{}{}:
		default:
		}
		return p.roster
	}
}

// bookRoster spreads a provider's nodes over up to three parties. A node stays
// in the party that it had in old, unless another party would be left empty.
func bookRoster(old *replica.Roster, version uint64, names []string) *replica.Roster {
	parties := make([]replica.Party, bookSeats)
	for i := range parties {
		parties[i].ID = strconv.Itoa(i)
	}
	bySize := func(a, b replica.Party) int { return len(a.Nodes) - len(b.Nodes) }
	at := func(p replica.Party) *replica.Party {
		return &parties[slices.IndexFunc(parties, func(q replica.Party) bool { return q.ID == p.ID })]
	}
	var fresh []replica.Node
	for _, name := range names {
		if was, _ := old.Find(name); was != nil {
			at(*was).Nodes = append(at(*was).Nodes, replica.Node{Name: name})
		} else {
			fresh = append(fresh, replica.Node{Name: name})
		}
	}
	for _, n := range fresh {
		smallest := at(slices.MinFunc(parties, bySize))
		smallest.Nodes = append(smallest.Nodes, n)
	}
	for i := range parties {
		largest := at(slices.MaxFunc(parties, bySize))
		if last := len(largest.Nodes) - 1; len(parties[i].Nodes) == 0 && last > 0 {
			parties[i].Nodes, largest.Nodes = largest.Nodes[last:], largest.Nodes[:last]
		}
	}
	parties = slices.DeleteFunc(parties, func(p replica.Party) bool { return len(p.Nodes) == 0 })
	return &replica.Roster{Version: version, RoundTrip: old.RoundTrip, Parties: parties}
}

// firstBookRoster is the same at all of a provider's nodes, whenever they joined.
func firstBookRoster(first *charter.Charter, founders []string) *replica.Roster {
	return bookRoster(&replica.Roster{RoundTrip: min(first.RoundTrip(), bookRoundTrip)}, 1, founders)
}

// bookRosterFor returns old, or its successor if p has changed its nodes since.
func bookRosterFor(old *replica.Roster, p *charter.Provider) *replica.Roster {
	if p == nil || p.Revision < old.Version {
		return old
	}
	return bookRoster(old, p.Revision+1, p.Staying())
}

// followCharter keeps the mesh, the book's roster and the saved charter in step
// with the newest charter, until ctx ends or the node's own listing is replaced.
func (n *node) followCharter(ctx context.Context) {
	var surveying sync.WaitGroup
	defer surveying.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	surveys, asked := make(chan survey, 1), false
	for tick := time.Tick(memberChoreInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-n.charterChanged:
		case s := <-surveys:
			asked = false
			if log := n.indexLog.Status(); s.base == n.charters.Present && !log.Ready && !log.Fetching {
				n.takeTrail(n.trail.next(s.answers))
			}
		case <-tick:
			n.readSavedCharter()
			n.unsaved.tryAgain()
			n.readDropped()
			n.guideBook()
			n.bookLog.SetFit(n.indexLog.Status().Ready) // The book's leader has duties that need the pool.
			if base, contacts := n.charters.Present, n.contacts(); !asked && !n.indexLog.Status().Ready {
				asked = true
				surveying.Go(func() { surveys <- n.survey(ctx, base, contacts) })
			}
		}
		n.saveCharter(ctx)
		if len(n.trail) > 0 && n.indexLog.Status().Ready {
			n.setTrail(nil)
		}
		n.connect()
		if listed, p := n.charters.Present.Node(n.config.Name); listed != nil && (p.ID != n.config.Provider || !listed.Key.Equal(n.key.Public())) {
			n.stop(errNewKey)
			return
		}
		if n.charters.Present.BookGeneration(n.config.Provider) > n.bookGeneration {
			n.stop(errNewBook)
			return
		}
		n.updateBookRoster(ctx)
		n.passBookGate(ctx)
	}
}

// readSavedCharter notices a charter that an administrator put in the folder: a
// node whose key was replaced can be cut off before the log has told it so.
func (n *node) readSavedCharter() {
	next, err := ReadKey(n.options.given(KeyFile + NextSuffix))
	if errors.Is(err, os.ErrNotExist) || n.key.Equal(next) || n.options.takeCharters() != nil {
		return
	}
	c, err := ReadCharter(n.path(CharterFile))
	if err == nil && c.Pool == n.charters.First.Pool && c.Version > n.charters.Present.Version {
		n.adopt(c)
		n.indexLog.SetSaved(IndexRoster(c))
	}
}

func (n *node) adopt(c *charter.Charter) {
	n.charters.Present = c
	n.knownCharter.Store(c)
	n.trail = n.trail.after(c)
	n.indexLog.SetContacts(IndexRoster(n.contacts()))
	n.log.Info("the charter has changed", "version", c.Version)
	if listed, _ := c.Node(n.config.Name); listed == nil {
		n.log.Warn("the charter no longer lists this node; it will be cut off, and can then be stopped")
	}
}

// guideBook tells a book that has stopped which nodes the provider has now.
func (n *node) guideBook() {
	next := bookRosterFor(n.book.Roster(), n.charters.Present.Provider(n.config.Provider))
	if next.Version > n.bookGuided && !n.bookLog.Status().Ready {
		n.bookGuided = next.Version
		n.bookLog.SetContacts(next)
	}
}

func (n *node) updateBookRoster(ctx context.Context) {
	old := n.book.Roster()
	if next := bookRosterFor(old, n.charters.Present.Provider(n.config.Provider)); next != old {
		ctx, cancel := context.WithTimeout(ctx, memberChoreInterval)
		defer cancel()
		if err := n.book.SetRoster(ctx, next); err != nil {
			n.log.Debug("cannot update the book's roster yet", "error", err)
		}
	}
}

// connect gives the mesh the charter's nodes. One that has left the charter
// stays a peer while it may vote, since moving its seat may need that vote.
func (n *node) connect() {
	c := n.contacts()
	peers := listedPeers(n.charters.Present, c, n.config.Provider, n.config.Secret)
	for i, peer := range peers {
		route := n.config.PeerRoutes[peer.Name]
		peers[i].Addr, peers[i].Routed = cmp.Or(route, peer.Addr), route != ""
	}
	for _, peer := range n.peers {
		if !slices.ContainsFunc(peers, func(p mesh.Peer) bool { return p.Name == peer.Name }) && n.mayVote(peer.Name) {
			peers = append(peers, peer)
		}
	}
	n.peers = peers
	n.mesh.SetPeers(peers, c.RoundTrip())
}

// mayVote reports whether a node holds a seat, or could yet claim one in the book.
func (n *node) mayVote(name string) bool {
	party, _ := n.book.Roster().Find(name)
	return party != nil || n.indexLog.Status().Seated(name) || n.bookLog.Status().Seated(name)
}
