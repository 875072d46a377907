package node

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
)

// A trail is the charters that a peer says came after this node's, oldest first.
// A node that is behind uses the last to find and check those it catches up from.
//
// Each step is well signed, yet the log may never have held it: a provider can
// sign updates to its own entry that it never submits, and leave out a rival's.
// So a trail is not saved, gives way to the log, and is replaced while it does not help.
type trail []*charter.Charter

func (t trail) last() *charter.Charter { return t[len(t)-1] }

// after returns what is left of t once the log has reached c: nothing, if c is not on it.
func (t trail) after(c *charter.Charter) trail {
	if i := slices.IndexFunc(t, c.Equal); i >= 0 {
		return t[i+1:]
	}
	return nil
}

// recall returns t's copy of c if it has one, since a charter from a snapshot lacks its changes.
func (t trail) recall(c *charter.Charter) *charter.Charter {
	if i := slices.IndexFunc(t, c.Equal); i >= 0 {
		return t[i]
	}
	return c
}

// usable shortens t to end in a charter under which this node can run, and that
// gives no one rival's word more weight than base does, as a pool of two would.
func (t trail) usable(base *charter.Charter, provider, name string, key ed25519.PublicKey) trail {
	for ; len(t) > 0; t = t[:len(t)-1] {
		c := t.last()
		listed, p := c.Node(name)
		sameProviders := slices.EqualFunc(c.Providers, base.Providers, func(a, b charter.Provider) bool { return a.ID == b.ID })
		if listed != nil && p.ID == provider && listed.Key.Equal(key) && (len(c.Providers) > 2 || sameProviders) {
			break
		}
	}
	return t
}

// next picks the trail to try after t, among peers' answers. It passes over those that are only a
// start of t, or have fewer amendments. Amendments cannot be made up, so it takes one with the most,
// at random. Length proves nothing, since one provider can sign any number of updates.
func (t trail) next(answers []trail) trail {
	answers = slices.DeleteFunc(slices.Clone(answers), func(a trail) bool {
		return len(a) == 0 || len(t) > 0 && (a.last().Amendments < t.last().Amendments || len(t.after(a.last())) > 0)
	})
	if len(answers) == 0 {
		return t
	}
	rand.Shuffle(len(answers), func(i, j int) { answers[i], answers[j] = answers[j], answers[i] })
	return slices.MaxFunc(answers, func(a, b trail) int { return int(a.last().Amendments - b.last().Amendments) })
}

// survey is one answer from each provider, on what came after base.
type survey struct {
	base    *charter.Charter
	answers []trail
}

// survey asks a random node of each provider that contacts lists.
func (n *node) survey(ctx context.Context, base, contacts *charter.Charter) survey {
	s := survey{base, make([]trail, len(contacts.Providers))}
	var asking sync.WaitGroup
	for i, p := range contacts.Providers {
		asking.Go(func() {
			answer := n.askChanges(ctx, p.Nodes[rand.IntN(len(p.Nodes))].Name, base)
			s.answers[i] = answer.usable(base, n.config.Provider, n.config.Name, n.key.Public().(ed25519.PublicKey))
		})
	}
	asking.Wait()
	return s
}

// contacts returns the newest charter that this node has heard of.
func (n *node) contacts() *charter.Charter {
	if len(n.trail) > 0 {
		return n.trail.last()
	}
	return n.charters.Present
}

// listedPeers returns the nodes of contacts that a node of provider own may talk to while its log
// is at the charter present. contacts may come from a trail, which is not to be trusted:
//
//   - Siblings are believed, and may read the book. So a new one is taken only if it has the
//     provider's seal, or if there is no rival to catch up from.
//   - A new address is taken for any node, since it must still prove its key there.
//   - A name that present gives to one provider is not taken as another's.
func listedPeers(present, contacts *charter.Charter, own string, secret []byte) (peers []mesh.Peer) {
	for _, p := range contacts.Providers {
		if was := present.Provider(own); p.ID == own && was != nil && len(present.Providers) > 1 {
			sealed := slices.DeleteFunc(slices.Clone(p.Nodes), func(n charter.Node) bool { return !n.HasSeal(secret) })
			others := slices.DeleteFunc(slices.Clone(was.Nodes), func(n charter.Node) bool {
				return slices.ContainsFunc(sealed, func(m charter.Node) bool { return m.Name == n.Name })
			})
			p.Nodes = slices.Concat(others, sealed)
		}
		for _, listed := range p.Nodes {
			if moved, _ := contacts.Node(listed.Name); moved != nil && moved.Key.Equal(listed.Key) {
				listed.PeerAddr = moved.PeerAddr
			}
			if _, holder := present.Node(listed.Name); holder == nil || holder.ID == p.ID {
				peers = append(peers, mesh.Peer{Name: listed.Name, Provider: p.ID, Addr: listed.PeerAddr, Key: listed.Key})
			}
		}
	}
	return peers
}

// takeTrail adopts a trail, unless a snapshot is being fetched. That fetch trusts the peers that it began with.
func (n *node) takeTrail(t trail) {
	old := n.trail
	n.setTrail(t)
	if n.indexLog.Status().Fetching {
		n.setTrail(old)
	}
}

func (n *node) setTrail(t trail) {
	changed := len(n.trail) > 0
	if len(t) > 0 {
		changed = !t.last().Equal(n.contacts())
	}
	n.trail = t
	if changed {
		n.log.Info("taking peers from another charter", "version", n.contacts().Version, "in_log", len(t) == 0)
		n.indexLog.SetContacts(IndexRoster(n.contacts()))
	}
}
