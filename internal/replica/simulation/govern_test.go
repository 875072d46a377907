package simulation

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/airpact/airpact/internal/charter"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// learn notes a charter that this node has applied, and returns its roster.
func (n *node) learn(c *charter.Charter) *ledger.Roster {
	w := n.w
	if c.Version > n.saved.Version {
		n.saved = c
	}
	if c.Version > w.newest.Version {
		w.logf("charter %d is in force", c.Version)
		w.newest = c
		w.after(w.upTo(time.Second), w.equip)
	}
	return w.rosterOf(c)
}

// pins is the mesh's check of a sender's key.
func (n *node) pins(from *node, key ed25519.PrivateKey) bool {
	listed, _ := n.saved.Node(from.name)
	return listed == nil || n.w.trusted || listed.Key.Equal(key.Public())
}

// members returns the nodes that the newest charter lists.
func (w *world) members() []*node {
	return slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool {
		listed, _ := w.newest.Node(n.name)
		return listed == nil
	})
}

// equip starts new nodes and those with a new key, each with the newest charter.
func (w *world) equip() {
	for _, n := range w.members() {
		listed, _ := w.newest.Node(n.name)
		if key := privateKey(listed.URL); !listed.Key.Equal(n.key.Public()) {
			n.crash(false)
			n.key, n.saved = key, w.newest
			n.start()
		} else if n.saved == nil || !n.listedIn(n.saved) {
			n.crash(false)
			n.saved = w.newest
			n.start()
		}
	}
}

func (n *node) listedIn(c *charter.Charter) bool {
	listed, _ := c.Node(n.name)
	return listed != nil
}

// administer also hands out the newest charter, as the manual says to: to a node
// that has missed several changes or a change of key, or to all if there is no leader.
func (w *world) administer() {
	w.equip()
	for _, n := range w.members() {
		missed, oldKey := w.newest.Version-n.saved.Version, slices.ContainsFunc(w.members(), func(m *node) bool { return !n.pins(m, m.key) })
		if missed > 1 || oldKey || (missed > 0 && w.leader() == nil) {
			n.crash(false)
			n.saved = w.newest
		}
		n.start()
	}
}

// awaitsRetired reports whether a returning seat waits for a node that has left the charter.
func (w *world) awaitsRetired() bool {
	return w.leader() == nil && slices.ContainsFunc(w.members(), func(n *node) bool {
		return slices.ContainsFunc(w.all, func(gone *node) bool {
			return !gone.listedIn(w.newest) && strings.Contains(n.status().Waiting, " "+gone.name+",")
		})
	})
}

// mend does what the manual asks of an administrator once the faults are over.
// It reports false if waiting for ever is the right answer: a seat's node has
// left, and another's disk may have lost what only those two held.
func (x *nemesis) mend() bool {
	for seen := (*charter.Charter)(nil); seen != x.newest; { // a change may still be under way
		seen = x.newest
		x.administer()
		for step := 0; step < 250 && seen == x.newest && !x.settled(); step++ {
			if x.run(100 * time.Millisecond); step != 50 || !x.awaitsRetired() {
				continue
			}
			if len(x.damaged) > 0 {
				return false
			}
			for _, n := range x.members() {
				n.crash(false)
				n.trustDisk = true
				n.start()
			}
		}
	}
	return true
}

func (w *world) amend(through *node, edit func(*charter.Charter)) *fate {
	a := w.newest.Propose()
	edit(a.Charter)
	for _, p := range w.newest.Providers {
		a.Sign(p.ID, privateKey(p.ID))
	}
	return through.submit(&index.Amend{Amendment: a})
}

func (w *world) admit(through *node, id string) {
	w.logf("admit %s", id)
	w.amend(through, func(c *charter.Charter) { c.Providers = append(c.Providers, w.newProvider(id)) })
}

func (w *world) remove(through *node, id string) {
	w.logf("remove %s", id)
	w.amend(through, func(c *charter.Charter) {
		c.Providers = slices.DeleteFunc(c.Providers, func(p charter.Provider) bool { return p.ID == id })
	})
}

func (w *world) update(through *node, party string, edit func([]charter.Node) []charter.Node) {
	u := w.newest.ProposeUpdate(w.newest.Provider(party))
	u.Nodes = edit(u.Nodes)
	u.Sign(privateKey(party))
	through.submit(&index.Update{Update: u})
}

// rotate gives a node a new key, which equip derives from its new URL.
func (w *world) rotate(through, n *node) {
	w.logf("rotate the key of %s", n.name)
	w.update(through, n.party, func(nodes []charter.Node) []charter.Node {
		listed := &nodes[slices.IndexFunc(nodes, func(m charter.Node) bool { return m.Name == n.name })]
		listed.URL = fmt.Sprintf("https://%s-%d", n.name, w.seq)
		listed.Key = publicKey(listed.URL)
		return nodes
	})
}

func (w *world) add(through *node, party, name string) {
	w.logf("add %s", name)
	w.update(through, party, func(nodes []charter.Node) []charter.Node { return append(nodes, w.newNode(party, name)) })
}

func (w *world) retire(through, n *node) {
	w.logf("retire %s", n.name)
	w.update(through, n.party, func(nodes []charter.Node) []charter.Node {
		return slices.DeleteFunc(nodes, func(m charter.Node) bool { return m.Name == n.name })
	})
}

// seatedAsListed reports whether a node sees one seat for each provider, held by a node that is listed.
func (n *node) seatedAsListed() bool {
	c, view := n.w.newest, n.host.Ledger.View()
	return view.Roster.Version == c.Version && len(view.Seats.Outgoing) == 0 && len(view.Seats.Current) == len(c.Providers) &&
		!slices.ContainsFunc(view.Seats.Current, func(s ledger.Seat) bool { return !n.w.byName[s.Node].listedIn(c) })
}

func (w *world) settled() bool {
	return !slices.ContainsFunc(w.members(), func(n *node) bool { return !n.up() || !n.seatedAsListed() || !n.status().Ready })
}

// govern changes the roster, whatever faults are under way, once the last change has moved its seats.
func (x *nemesis) govern() {
	members := x.members()
	through, n := members[x.rand.IntN(len(members))], members[x.rand.IntN(len(members))]
	if leader := x.leader(); leader != nil && leader.listedIn(x.newest) && x.percent(30) {
		n = leader
	}
	if !through.up() || !through.seatedAsListed() {
		return
	}
	x.changes++
	parties := len(x.newest.Providers)
	spare := parties > 2 && len(x.damaged) < (parties-1)/2                       // among rivals, a seat is void from the change on
	spare = spare && (parties > 3 || x.departure == nil || x.departure.seq != 0) // a pool of two cannot lose a seat
	relieved := slices.ContainsFunc(members, func(m *node) bool { return m != n && m.party == n.party && m.up() && m.status().Ready })
	switch kind := x.rand.IntN(5); {
	case kind == 0 && parties < 6:
		x.admit(through, fmt.Sprintf("p%d-", x.changes))
	case kind == 1 && spare:
		x.remove(through, n.party)
		x.departure = x.judge.commands[len(x.judge.commands)-1]
	case kind == 2 && relieved && (spare || x.trusted):
		x.retire(through, n)
		x.departure = x.judge.commands[len(x.judge.commands)-1]
	case kind == 3:
		x.add(through, n.party, fmt.Sprintf("%sn%d", n.party, x.changes))
	case kind == 4 && !x.trusted:
		x.rotate(through, n)
	}
}
